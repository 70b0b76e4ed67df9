"""Executes a compaction or a deletion as a job without inputs, whose workers rewrite the files."""

import tempfile
import time
from pathlib import Path

from headrace.coordinator import events
from headrace.coordinator.runtime.run_driver import RunDriver
from headrace.protocol.job import Deletion, JobSpec
from headrace.storage.uri import redact_input_id
from headrace.table.deletion import delete_outcomes, describe_deletion
from headrace.table.job_marker import write_marker
from headrace.table.preparation import PreparedTable

# Every status reply repeats these ids, so their number is bounded.
_MAX_UNKNOWN_ID_COUNT = 100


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
        if result := await self._run_operation(self._table_thread, self._maintain_table):
            self._handle_event(events.RunFinished(time.monotonic(), self._job_id, *result))

    def _maintain_table(self) -> tuple[str, list[str]]:
        """Return the `message` and `unknown_input_ids` of `RunFinished`."""
        from headrace.table.compaction import merge_small_files  # It imports pyarrow.

        operation, pool = self._spec.maintenance, self.worker_pool.run_tasks
        prepared = PreparedTable(self._spec.table_uri, self._stop, must_exist=True)
        if isinstance(operation, Deletion):
            deleted_ids = delete_outcomes(prepared, self._job_id, operation.input_ids, pool)
            message, unknown_ids = describe_deletion(operation.input_ids, deleted_ids)
            return message, list(map(redact_input_id, unknown_ids[:_MAX_UNKNOWN_ID_COUNT]))
        assert operation is not None
        prepared.delete_probe()
        write_marker(prepared.store, self._job_id, 0)
        with tempfile.TemporaryDirectory(prefix="headrace-job-") as directory:
            size_bytes = operation.target_size_bytes
            return str(merge_small_files(prepared.store, size_bytes, pool, Path(directory))), []
