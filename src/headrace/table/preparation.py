"""The first step of opening a table, which neither creates it nor disturbs a running job."""

import threading
import time
from concurrent.futures import Future, ThreadPoolExecutor
from functools import partial

from headrace.table.delta_log import DeltaLog
from headrace.table.error_table import ErrorTable
from headrace.table.table_store import TableStore, delete_garbage, run_concurrently

# An older log state is loaded again, because the table may have been deleted meanwhile.
MAX_PREFETCH_AGE_S = 1.0


class PreparedTable:
    """A table whose logs are loaded and valid, in a store that has an atomic put-if-absent.

    Pass it to `TableCommitter.open` without delay, or else call `delete_probe`.

    Raises:
        TableError: Headrace cannot write to the table or its store.
    """

    def __init__(self, table_uri: str, stop: threading.Event | None = None) -> None:
        self.store = TableStore(table_uri, stop=stop)
        self.log = DeltaLog(self.store)
        self.error_table = ErrorTable(self.store)
        logs = [self.log, self.error_table.log]
        run_concurrently(log.refresh for log in logs)
        for log in logs:
            if log.state.version >= 0:
                log.get_metadata()
        self._probe_path = self.store.probe_put_if_absent()
        self.prepared_time_s = time.monotonic()

    def delete_probe(self) -> None:
        delete_garbage([lambda: self.store.delete([self._probe_path])])


class TablePrefetch:
    """Prepares a remote table in the background, while the caller opens the job's manifest."""

    def __init__(self, table_uri: str, stop: threading.Event) -> None:
        self._prepare_table = partial(PreparedTable, table_uri, stop)
        self._pool = ThreadPoolExecutor(1)
        self._future: Future[PreparedTable] | None = None
        if table_uri.startswith("s3://"):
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
