"""The first step of opening a table, which neither creates it nor disturbs a running job."""

import threading
import time
from concurrent.futures import Future, ThreadPoolExecutor
from functools import partial

from headrace.errors import TableError
from headrace.storage.uri import is_object_store
from headrace.table.commit.error_table import ErrorTable
from headrace.table.delta.constraints import check_constraints
from headrace.table.delta.delta_log import DeltaLog
from headrace.table.delta.layout import LOG_DIRECTORY, PROGRESS_DIRECTORY
from headrace.table.delta.probe import probe_put_if_absent
from headrace.table.delta.table_store import TableStore, delete_garbage, run_concurrently

# An older log state is loaded again, because the table may have been deleted meanwhile.
MAX_PREFETCH_AGE_S = 1.0


class PreparedTable:
    """A table whose logs are loaded and valid, in a store that has an atomic put-if-absent.

    Pass it to `OwnedTable` without delay, or else call `delete_probe`. If `is_read_only`, the store
    is not probed, and no owner may use the table.

    Raises:
        TableError: Headrace cannot write to the table or its store.
    """

    def __init__(
        self,
        table_uri: str,
        stop: threading.Event | None = None,
        *,
        timeout_s: float | None = None,
        must_exist: bool = False,
        is_read_only: bool = False,
    ) -> None:
        self.store = TableStore(table_uri, stop=stop, timeout_s=timeout_s)
        self.log = DeltaLog(self.store)
        self.error_table = ErrorTable(self.store)
        logs = [self.log, self.error_table.log]
        run_concurrently(log.refresh for log in logs)
        for log in logs:
            if log.state.version >= 0 or (must_exist and log is self.log):
                log.get_metadata()
        if self.log.state.version < 0:
            self._check_no_remains()
        self._probe_path = None if is_read_only else probe_put_if_absent(self.store)
        self.prepared_time_s = time.monotonic()

    def delete_probe(self) -> None:
        if path := self._probe_path:
            delete_garbage([lambda: self.store.delete([path])])

    def check_constraints(self) -> None:
        """Raise `TableError` if new rows or error entries must satisfy a constraint."""
        for log in (self.log, self.error_table.log):
            if log.state.metadata:
                check_constraints(log)

    def _check_no_remains(self) -> None:
        """Refuse to create a table whose orphan collection would delete an earlier one's files."""
        names = self.store.list_names(PROGRESS_DIRECTORY)
        has_remains = self.error_table.record_id or any(name.endswith(".record") for name in names)
        if has_remains and not self.log.refresh_if_behind():
            raise TableError(
                f"{self.store.display_uri} holds the files of a table whose {LOG_DIRECTORY} was "
                "deleted. Restore the log, delete the whole directory, or use another table URI."
            )


class TablePrefetch:
    """Prepares a remote table in the background, while the caller opens the job's manifest."""

    def __init__(self, table_uri: str, stop: threading.Event) -> None:
        self._prepare_table = partial(PreparedTable, table_uri, stop)
        self._pool = ThreadPoolExecutor(1)
        self._future: Future[PreparedTable] | None = None
        if is_object_store(table_uri):
            self._future = self._pool.submit(self._prepare_table)

    def take_table(self) -> PreparedTable:
        if self._future is not None:
            table = self._future.result()
            if time.monotonic() < table.prepared_time_s + MAX_PREFETCH_AGE_S:
                self._future = None
                return table
        return self._prepare_table()

    def close(self) -> None:
        """Discard an unused result, without waiting for the store."""
        if future := self._future:
            self._pool.submit(lambda: future.result().delete_probe())
        self._pool.shutdown(wait=False)
