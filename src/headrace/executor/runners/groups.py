"""The iterator over the rows of one input that a `flat_map_groups` function gets."""

import os
import threading
from collections.abc import Callable, Iterator

from headrace.batch.columns import Row
from headrace.errors import StageContractError


class UpstreamError(BaseException):
    """Unwinds a grouped function whose input has failed. `except Exception` does not catch it."""


class GroupIterator(Iterator[Row]):
    """Any thread may read it. Reading runs earlier stages, and closes and opens output segments.

    Attributes:
        lock: Hold it while a row that the function has yielded is passed on.
        errors: What `rows` has raised.
        is_closed: Set it, with `lock`, once the function has ended.
    """

    def __init__(self, first_row: Row, rows: Iterator[Row], begin_step: Callable[[], None]) -> None:
        self.lock = threading.Lock()
        self.errors: list[BaseException] = []
        self.is_closed = False
        self._held_rows = [first_row]
        self._rows = rows
        self._begin_step = begin_step
        self._pid, self._thread_id = os.getpid(), threading.get_ident()

    def __next__(self) -> Row:
        if os.getpid() != self._pid:
            raise StageContractError(
                "flat_map_groups: rows cannot be read in a forked process; pass it list(rows)"
            )
        with self.lock:
            if not (self._held_rows or self.is_closed or self.errors):
                try:
                    self._held_rows.append(next(self._rows))
                except StopIteration:
                    self.is_closed = True
                except BaseException as error:
                    self.errors.append(error)
                    # The function would wait for ever for a thread that this exception has ended.
                    if threading.get_ident() == self._thread_id:
                        raise UpstreamError from None
                    raise StopIteration from None
                self._begin_step()
            if not self._held_rows:
                raise StopIteration
            return self._held_rows.pop()
