"""Executes a compaction or a deletion as a job without inputs, whose workers rewrite the files."""

import tempfile
import time
from pathlib import Path

from headrace.coordinator import events
from headrace.coordinator.runtime.run_driver import RunDriver
from headrace.protocol.job import Deletion, JobSpec
from headrace.table.deletion import delete_outcomes, describe_deletion
from headrace.table.job_marker import write_marker
from headrace.table.preparation import PreparedTable


class MaintenanceDriver(RunDriver):
    """A run without inputs finishes at once, so `finish_run` does all the work."""

    _spec: JobSpec

    async def open_run(self, spec: JobSpec) -> None:
        self._spec = spec
        # Each rewrite task has its own epoch. That of the run only must not be 0.
        snapshot = events.RunSnapshot(run_id=f"{self._job_id}-run", input_count=0, epoch=1)
        if not self._stop.is_set():
            self._handle_event(events.RunOpened(time.monotonic(), self._job_id, snapshot))

    async def finish_run(self) -> None:
        if message := await self._run_operation(self._table_thread, self._maintain_table):
            self._handle_event(events.RunFinished(time.monotonic(), self._job_id, message))

    def _maintain_table(self) -> str:
        from headrace.table.compaction import merge_small_files  # It imports pyarrow.

        operation, pool = self._spec.maintenance, self.worker_pool.run_tasks
        prepared = PreparedTable(self._spec.table_uri, self._stop, must_exist=True)
        if isinstance(operation, Deletion):
            deleted_count = delete_outcomes(prepared, self._job_id, operation.input_ids, pool)
            return describe_deletion(deleted_count, len(operation.input_ids))
        assert operation is not None
        prepared.delete_probe()
        write_marker(prepared.store, self._job_id, 0)
        with tempfile.TemporaryDirectory(prefix="headrace-job-") as directory:
            size_bytes = operation.target_size_bytes
            return str(merge_small_files(prepared.store, size_bytes, pool, Path(directory)))
