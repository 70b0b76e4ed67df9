"""What an executor observes about a failure. No exception is classified by its name or text."""

import contextlib
import functools
import math
import os
import sys
import time
import zlib
from collections.abc import Callable, Hashable, Iterable, Iterator
from typing import Any

import numpy as np

from headrace.errors import (
    ConfigurationError,
    ManifestError,
    MediaError,
    StageContractError,
    StorageError,
    TableError,
)
from headrace.executor.failures.tracebacks import RemoteError
from headrace.protocol.status_cell import NO_ATTEMPT, UNKNOWN_ATTEMPT, StatusCell
from headrace.storage.failures import StoreAccessError

_NETWORK_EVENTS = ("socket.connect", "socket.getaddrinfo", "socket.sendto")
# The sockets of a child cannot be observed. Libraries also start children while they load, so these
# count only after the stages have been constructed.
_PROCESS_EVENTS = ("os.posix_spawn", "os.system", "subprocess.Popen")
# uvloop implements these methods in C, which raises no audit event.
_LOOP_METHODS = (
    "create_connection",
    "create_datagram_endpoint",
    "subprocess_exec",
    "subprocess_shell",
)
_SOCKET_SCAN_INTERVAL_S = 1.0
_SAMPLE_SIZE = 256
_MAX_TRACKED_ATTEMPT_COUNT = 4096


def is_input_fault(error: BaseException) -> bool:
    """Return whether `error` is the input's fault by construction."""
    return isinstance(error, MediaError) or getattr(error, "is_input_fault", False) is True


def is_job_fault(error: BaseException) -> bool:
    """Return whether `error` is a fault of the worker or the job, which no input can cause."""
    return isinstance(error, StoreAccessError | ManifestError | StageContractError)


def is_permanent_fault(error: BaseException) -> bool:
    """Return whether the job itself causes `error`, so that no worker can recover from it."""
    job_types = (ConfigurationError, ManifestError, StageContractError, TableError)
    return isinstance(error, job_types) or getattr(error, "is_permanent", False) is True


def may_be_transient(error: BaseException) -> bool:
    return not (is_input_fault(error) or is_job_fault(error))


class NetworkObserver:
    """Notices that the stages use the network, and says so in the status cell.

    An audit hook sees every connection from Python code, however short. The connections of native
    libraries are seen among the open file descriptors.
    """

    def __init__(self, status: StatusCell) -> None:
        self.uses_network = False
        self._status = status
        self._events = set(_NETWORK_EVENTS)
        self._scan_time_s = -math.inf

    def install_audit_hook(self) -> None:
        events = self._events

        def observe_event(event: str, _: object) -> None:
            if event in events:
                self._record_use()

        sys.addaudithook(observe_event)

    def observe_loop(self, loop: object) -> None:
        """See the connections and children of an event loop too."""

        def call_method(method: Callable[..., Any], /, *args: Any, **kwargs: Any) -> Any:
            self._record_use()
            return method(*args, **kwargs)

        for name in _LOOP_METHODS:
            setattr(loop, name, functools.partial(call_method, getattr(loop, name)))

    def observe_children(self) -> None:
        self._events.update(_PROCESS_EVENTS)

    @contextlib.contextmanager
    def ignore_children(self) -> Iterator[None]:
        """Do not count a process that the engine itself starts in this block."""
        self._events.difference_update(_PROCESS_EVENTS)
        try:
            yield
        finally:
            self.observe_children()

    def scan_sockets(self) -> None:
        if self.uses_network or time.monotonic() < self._scan_time_s + _SOCKET_SCAN_INTERVAL_S:
            return
        self._scan_time_s = time.monotonic()
        with contextlib.suppress(OSError):  # The stage may have used up all file descriptors.
            if any(map(_is_network_socket, os.listdir("/proc/self/fd"))):
                self._record_use()

    def may_be_outage(self, error: BaseException) -> bool:
        if isinstance(error, StorageError):  # `Failure.is_storage_error` needs fewer failures.
            return False
        self.scan_sockets()
        return self.uses_network or involves_os_error(error)

    def _record_use(self) -> None:
        self.uses_network = True
        self._status.set_uses_network()


class CallHistory:
    """Whether an earlier failure may have broken this executor, so that all later calls fail.

    An error is harmless once a call that started after it has succeeded. Errors are told apart by
    their type and the line that raised them. Fused stages share a process, and so one history.

    `set_failed_attempt` gets each new `ExecutorStatus.failed_attempt_id`, for the case of a crash.
    """

    def __init__(
        self,
        stage_count: int,
        get_time_s: Callable[[], float] = time.monotonic,
        set_failed_attempt: Callable[[int], None] = lambda _: None,
    ) -> None:
        self._set_failed_attempt = set_failed_attempt
        # By stage offset: the first attempt that has failed since the stage's last success.
        self._failed_ids: dict[int, int] = {}
        self._get_time_s = get_time_s
        self._success_times_s: list[float | None] = [None] * stage_count
        self._harmless_errors: set[Hashable] = set()
        # The stage offset and first time of each other error, and the attempt that had the first.
        self._open_errors: dict[Hashable, tuple[int, float]] = {}
        self._first_attempt_id = NO_ATTEMPT

    def record_success(self, stage_offset: int = 0, start_s: float = math.inf) -> None:
        """Record a successful call. `start_s` is needed only if calls overlap."""
        self._success_times_s[stage_offset] = self._get_time_s()
        if stage_offset in self._failed_ids:
            del self._failed_ids[stage_offset]
            self._publish_failed_attempt()
        if self._open_errors:
            for key, (offset, time_s) in list(self._open_errors.items()):
                if offset == stage_offset and time_s < start_s:
                    self._harmless_errors.add(key)
                    self._open_errors.pop(key, None)

    def record_failure(self, stage_offset: int, error: BaseException, attempt_id: int) -> bool:
        """Return whether the executor was healthy when it began the attempt."""
        self._failed_ids.setdefault(stage_offset, attempt_id or UNKNOWN_ATTEMPT)
        self._publish_failed_attempt()
        key = (stage_offset, identify_error(error))
        if is_input_fault(error) or key in self._harmless_errors:
            return True
        if not self._open_errors:
            self._first_attempt_id = attempt_id
        self._open_errors.setdefault(key, (stage_offset, self._get_time_s()))
        return attempt_id == self._first_attempt_id

    def get_success_age(self, stage_offset: int) -> float | None:
        time_s = self._success_times_s[stage_offset]
        return None if time_s is None else self._get_time_s() - time_s

    def _publish_failed_attempt(self) -> None:
        self._set_failed_attempt(next(iter(self._failed_ids.values()), NO_ATTEMPT))


class RowTracker:
    """Writes the `Failure.row_key` of each row to the status cell, where it survives a crash."""

    def __init__(self, status: StatusCell) -> None:
        self._status = status
        self._attempt_ids: set[int] = set()

    def begin_row(self, attempt_id: int, values: Iterable[Any]) -> int:
        """Identify a row by a checksum of its values, and return that.

        An attempt's first row in this executor has the key 0. Otherwise an input whose rows all
        fail would seem to fail at another row each time. A random value only delays an entry.
        """
        row_key = 0
        if attempt_id in self._attempt_ids:
            row_key = zlib.crc32(b"".join(map(_sample_value, values)))
        elif len(self._attempt_ids) >= _MAX_TRACKED_ATTEMPT_COUNT:
            self._attempt_ids.clear()
        self._attempt_ids.add(attempt_id)
        self._status.set_row_key(row_key)
        return row_key


def _sample_value(value: object) -> bytes:
    """Return about `_SAMPLE_SIZE` evenly spaced elements of a scalar or an array."""
    if isinstance(value, np.ndarray) and not value.dtype.hasobject:
        return value.flat[:: 1 + value.size // _SAMPLE_SIZE].tobytes()
    if isinstance(value, str | bytes):
        return ascii(value[:: 1 + len(value) // _SAMPLE_SIZE]).encode()
    return repr(value).encode() if isinstance(value, int | float | np.number) else b""


def involves_os_error(error: BaseException) -> bool:
    """Return whether `error`, or any exception that it wraps or groups, is an `OSError`."""
    errors, seen_ids = [error], set()
    while errors and not isinstance(errors[-1], OSError):
        if id(current := errors.pop()) not in seen_ids:
            seen_ids.add(id(current))
            errors += filter(None, (current.__cause__, current.__context__))
            errors += current.exceptions if isinstance(current, BaseExceptionGroup) else ()
    return bool(errors)


def identify_error(error: BaseException) -> Hashable:
    """Return the name of the error's type, and the line that raised it."""
    if isinstance(error, RemoteError):
        return error.error_key
    entry = error.__traceback__
    while entry and entry.tb_next:
        entry = entry.tb_next
    return type(error).__name__, entry and (entry.tb_frame.f_code.co_filename, entry.tb_lineno)


def _is_network_socket(name: str) -> bool:
    try:
        if not os.readlink(f"/proc/self/fd/{name}").startswith("socket:"):
            return False
        protocol = os.getxattr(f"/proc/self/fd/{name}", "system.sockprotoname")
    except OSError:
        return False
    return protocol.startswith((b"TCP", b"UDP"))
