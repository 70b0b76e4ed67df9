import mmap
import socket
import threading

from headrace.executor import context
from headrace.protocol.blocking import BlockingChannel
from headrace.protocol.executor import Configure, ExecutorMessage


def test_executor_waits_for_a_late_configuration(monkeypatch, tmp_path):
    monkeypatch.setattr(context, "_TRIM_DELAY_S", 0.01)
    config = Configure([], 0, "", str(tmp_path), 0, 0, "job", "", 1, None, is_background=False)
    supervisor_socket, executor_socket = socket.socketpair()
    with supervisor_socket, executor_socket:
        supervisor = BlockingChannel(supervisor_socket, ExecutorMessage)
        threading.Timer(0.2, supervisor.send, [config]).start()

        executor = context.ExecutorContext(executor_socket, mmap.mmap(-1, mmap.PAGESIZE))

    assert executor.config == config
