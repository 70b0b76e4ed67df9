"""The signals of the fault tests reach only the processes that they are meant for."""

import signal
from unittest.mock import patch

import psutil

from tests.support.fault_node import send_signal


def test_pid_of_an_exited_process_gets_no_signal():
    process = psutil.Popen(["true"])
    process.wait()

    with patch("os.kill") as kill:
        send_signal([process], signal.SIGSTOP)
        send_signal([process], signal.SIGKILL)

    kill.assert_not_called()
