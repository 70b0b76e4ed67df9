"""A process that constructs one stage, and passes it the rows that its parent sends."""

import os
import signal
import sys
from collections.abc import Hashable
from contextlib import suppress
from multiprocessing.connection import Connection
from typing import NamedTuple

from headrace.batch.class_state import load_values
from headrace.batch.columns import Row
from headrace.batch.pickler import pickle_value
from headrace.errors import ManifestError, MediaError, StageContractError, StorageError
from headrace.executor.failures.classification import (
    identify_error,
    involves_os_error,
    is_input_fault,
)
from headrace.executor.failures.tracebacks import RemoteError, format_message, format_traceback
from headrace.executor.process.forks import exit_if_forked, observe_forks
from headrace.executor.process.observation import exempt_imports
from headrace.executor.process.subprocesses import capture_subprocess_stderr
from headrace.executor.stages import StageChain
from headrace.memory.alarms import install_alarm_hook
from headrace.storage.failures import StoreAccessError

# The classes by which an executor classifies an error, the most specific first.
_ERROR_CLASSES = (StoreAccessError, StorageError, ManifestError, MediaError, StageContractError)


class CallFailure(NamedTuple):
    """All that an executor reads of an exception. Many exceptions cannot be unpickled."""

    error_type: str
    base_class: type[Exception]
    message: str
    traceback_text: str
    error_key: Hashable
    is_input_fault: bool

    def build_error(self) -> Exception:
        attributes = {
            "traceback_text": self.traceback_text,
            "error_key": self.error_key,
            "is_input_fault": self.is_input_fault,
        }
        error_class = type(self.error_type, (RemoteError, self.base_class), attributes)
        error: Exception = error_class(self.message)
        return error


class Reply(NamedTuple):
    """An output row of a call, or its end. Both processes count the calls, from 1."""

    call_id: int
    value: Row | CallFailure | None


def _describe_failure(error: BaseException, call_id: str) -> CallFailure:
    default_class = OSError if involves_os_error(error) else Exception
    return CallFailure(
        type(error).__name__,
        next((cls for cls in _ERROR_CLASSES if isinstance(error, cls)), default_class),
        format_message(error),
        format_traceback(error, call_id),
        identify_error(error),
        is_input_fault(error),
    )


def serve_parent() -> None:
    """Answer each row on stdin with its output rows, and then with None or a `CallFailure`.

    The first message has the working directory, `sys.path` and the stage. Its answer is None.
    """
    connection = Connection(os.dup(0))
    os.dup2(os.open(os.devnull, os.O_RDONLY), 0)
    signal.signal(signal.SIGTERM, lambda *_: None)  # Only the supervisor acts on it.
    install_alarm_hook()
    directory, sys.path[:], stage = load_values(connection.recv_bytes())
    exempt_imports()
    with suppress(FileNotFoundError):  # It has been deleted.
        os.chdir(directory)
    call_id = 0
    capture_subprocess_stderr(lambda: str(call_id))
    observe_forks()
    chain = StageChain([stage], record_return=lambda _: exit_if_forked())
    exit_if_forked()
    failure: CallFailure | None = None
    while True:
        connection.send_bytes(pickle_value(Reply(call_id, failure)))
        data, failure = connection.recv_bytes(), None
        call_id += 1
        try:
            for row in chain.transform_rows(map(load_values, [data])):
                connection.send_bytes(pickle_value(Reply(call_id, row)))
                del row
        except BaseException as error:
            exit_if_forked(error)
            failure = _describe_failure(error, str(call_id))
