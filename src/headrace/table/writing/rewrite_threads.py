"""The threads on which a writer runs rewrite tasks, beside its own rows and uploads."""

from pathlib import Path

from headrace.protocol.rewrite import RewriteTask
from headrace.storage.threads import SmallStackPool
from headrace.table.job_marker import MarkerCheck
from headrace.table.table_store import TableStore
from headrace.table.writing.events import EventQueue, RewriteFinished


class RewriteThreads:
    def __init__(
        self,
        events: EventQueue,
        marker: MarkerCheck,
        table_uri: str,
        scratch_directory: Path,
        thread_count: int,
    ) -> None:
        self._events = events
        self._marker = marker
        self._store = TableStore(table_uri)
        self._scratch_directory = scratch_directory
        self._pool = SmallStackPool(thread_count, "rewrite")
        self._error: Exception | None = None

    def submit_task(self, task_id: str, task: RewriteTask) -> None:
        self._pool.submit(self._run_task, task_id, task)

    def raise_failure(self) -> None:
        """Raise an error that is this worker's, and not the task's."""
        if self._error is not None:
            raise self._error

    def close(self) -> None:
        self._store.stop.set()
        self._pool.shutdown(cancel_futures=True)

    def _run_task(self, task_id: str, task: RewriteTask) -> None:
        try:
            # It imports `pyarrow.compute`, which a job that only adds rows does not need.
            from headrace.table.rewriting import execute_rewrite

            self._marker.verify_table(self._store.stop)
            outcome = execute_rewrite(self._store, self._scratch_directory, task)
            self._marker.verify_table(self._store.stop)
        except Exception as error:
            self._error = error
            self._events.wake_consumer()
        else:
            self._events.put_event(RewriteFinished(task_id, outcome))
