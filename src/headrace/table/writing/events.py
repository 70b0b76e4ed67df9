"""What a BundleWriter reports, and the queue that carries it to the caller's thread."""

import os
from collections import deque
from contextlib import suppress
from dataclasses import dataclass

from headrace.errors import StageOutputError
from headrace.protocol.messages.executor import (
    AttemptDropped,
    BundleReplaced,
    BundleWritten,
    PartsRejected,
    PartStored,
    RewriteDone,
    ScanDone,
)


@dataclass(frozen=True, slots=True)
class AttemptRejected:
    """The attempt's output cannot be stored. None of its rows is in any file."""

    attempt_id: int
    error: Exception
    # Its rows for other tables are part of the cause.
    is_shared: bool = False


WriterEvent = (
    BundleWritten
    | BundleReplaced
    | AttemptRejected
    | AttemptDropped
    | RewriteDone
    | ScanDone
    | PartStored
    | PartsRejected
)


class EventQueue:
    """A queue with any number of producer threads and one consumer, which polls `fileno()`."""

    def __init__(self) -> None:
        self.failure: Exception | None = None
        self._events: deque[WriterEvent] = deque()
        self._event_fd = os.eventfd(0, os.EFD_CLOEXEC | os.EFD_NONBLOCK)

    def fileno(self) -> int:
        return self._event_fd

    def put_event(self, event: WriterEvent) -> None:
        self._events.append(event)
        self.wake_consumer()

    def wake_consumer(self) -> None:
        os.eventfd_write(self._event_fd, 1)

    def put_failure(self, error: Exception) -> None:
        """Report an error of a background thread, which no input has caused."""
        self.failure = error
        self.wake_consumer()

    def raise_failure(self) -> None:
        if self.failure is not None:
            raise self.failure

    def put_rejection(self, attempt_id: int, cause: Exception, *, is_shared: bool = False) -> None:
        """Report a StageOutputError. It has no traceback, which would keep the rows in memory."""
        self.put_event(AttemptRejected(attempt_id, StageOutputError(str(cause)), is_shared))

    def take_events(self) -> list[WriterEvent]:
        """Remove and return all events without blocking."""
        with suppress(BlockingIOError):
            os.eventfd_read(self._event_fd)
        return [self._events.popleft() for _ in range(len(self._events))]

    def close(self) -> None:
        os.close(self._event_fd)
