import socket
import subprocess
import sys

import pytest

from headrace.errors import MediaError
from headrace.executor.failures.classification import CallHistory

OBSERVER_SCRIPT = """
import socket, subprocess, sys
from headrace.executor.failures.classification import NetworkObserver
from headrace.protocol.status_cell import STATUS_CELL_BYTES, StatusCell

status = StatusCell(memoryview(bytearray(STATUS_CELL_BYTES)), 0)
observer = NetworkObserver(status)
observer.install_audit_hook()
observer.observe_children()
error = ValueError()
{statement}
print(observer.may_be_outage(error), status.read_status().uses_network)
"""


@pytest.mark.parametrize(
    ("statement", "expected_output"),
    [
        ("pair = socket.socketpair()", "False False"),
        ("error.__cause__ = OSError()", "True False"),
        ("error.__context__ = ExceptionGroup('', [KeyError(), OSError()])", "True False"),
        ("socket.create_connection(('127.0.0.1', int(sys.argv[1]))).close()", "True True"),
        ("unaudited_socket = socket.socket()", "True True"),
        ("subprocess.run(['true'])", "True True"),
    ],
)
def test_outage_is_possible_after_network_use_or_an_os_error(statement, expected_output):
    with socket.create_server(("127.0.0.1", 0)) as server:
        script, port = OBSERVER_SCRIPT.format(statement=statement), server.getsockname()[1]
        output = subprocess.check_output([sys.executable, "-c", script, str(port)], text=True)

    assert output.strip() == expected_output


def test_only_the_first_of_consecutive_failed_attempts_had_a_healthy_executor():
    history = CallHistory(stage_count=1)

    results = [history.record_failure(0, RuntimeError(), attempt_id) for attempt_id in (1, 1, 2)]

    assert results == [True, True, False]


def test_error_that_a_success_has_followed_is_known_to_break_nothing():
    history = CallHistory(stage_count=1)
    history.record_failure(0, ValueError(), 1)
    history.record_success()

    errors = [ValueError("a"), MediaError(), ValueError("b"), RuntimeError(), RuntimeError()]
    results = [history.record_failure(0, error, index) for index, error in enumerate(errors, 2)]

    assert results == [True, True, True, True, False]


def test_success_of_another_stage_or_of_an_earlier_call_shows_nothing():
    history = CallHistory(stage_count=2, get_time_s=lambda: 5)
    history.record_failure(1, RuntimeError(), 1)

    history.record_success(0)
    history.record_success(1, start_s=4)

    assert not history.record_failure(1, RuntimeError(), 2)


def test_failed_attempt_is_published_until_its_stage_succeeds():
    failed_ids = []
    history = CallHistory(2, set_failed_attempt=failed_ids.append)

    history.record_failure(1, ValueError(), 7)
    history.record_success(0)
    assert failed_ids[-1] == 7
    history.record_success(1)
    assert failed_ids[-1] == 0
