"""Executes a compaction or a deletion as a job without inputs, whose workers rewrite the files."""

import tempfile
import time
from pathlib import Path

from msgspec.structs import replace

from headrace.coordinator import events
from headrace.coordinator.runtime.run_driver import UNRESOLVED_COMMIT, RunDriver
from headrace.coordinator.runtime.table_access import COMMITTED_DELETION
from headrace.protocol.messages.admission import Admission
from headrace.protocol.messages.job import Deletion
from headrace.storage.uri import redact_input_id
from headrace.table.commit.deletion import delete_outcomes, describe_deletion
from headrace.table.commit.job_marker import write_marker
from headrace.table.commit.job_order import build_marker
from headrace.table.commit.job_result import list_deleted_ids
from headrace.table.commit.preparation import PreparedTable
from headrace.table.delta.table_store import CommitGuard

# Every status reply repeats these ids, so their number is bounded.
_MAX_UNKNOWN_ID_COUNT = 100


class MaintenanceDriver(RunDriver):
    """A run without inputs finishes at once, so `finish_run` does all the work."""

    _admission: Admission
    _commit_guard: CommitGuard | None = None
    _result: events.RunFinished | None = None

    async def open_run(self, admission: Admission, *, is_recovered: bool = False) -> None:
        self._admission = admission
        # Each rewrite task has its own epoch. That of the run only must not be 0.
        snapshot = events.RunSnapshot(run_id=f"{self._job_id}-run", input_count=0, epoch=1)
        if not self._stop.is_set():
            self._handle_event(events.RunOpened(time.monotonic(), self._job_id, [snapshot]))

    async def finish_run(self) -> None:
        if result := await self._run_on_table(0, self._maintain_table):
            self._handle_event(replace(result, time_s=time.monotonic()))

    def _wait_for_last_commit(self) -> events.RunAborted | events.RunFinished:
        """A deletion whose commit has taken effect succeeds, although it was cancelled."""
        guard = self._commit_guard
        if guard and not guard.wait_for_commit():
            return events.RunAborted(0.0, self._job_id, {}, UNRESOLVED_COMMIT)
        if guard and guard.has_entered:
            self._table_threads[0].submit_call(lambda: None).result()
            return self._result or events.RunAborted(0.0, self._job_id, {}, COMMITTED_DELETION)
        return self._result or events.RunAborted(0.0, self._job_id)

    def _maintain_table(self) -> events.RunFinished:
        from headrace.table.maintenance.compaction import merge_small_files  # It imports pyarrow.

        self._check_unfinished()
        operation, pool = self._spec.maintenance, self.worker_pools[0].run_tasks
        prepared = PreparedTable(self._spec.tables[0].uri, self._stop, must_exist=True)
        self._commit_guard = prepared.store.commit_guard
        marker = build_marker(prepared.log, self._admission, is_tentative=False)
        write_marker(prepared.store, self._job_id, marker)
        unknown_ids: list[str] = []
        if isinstance(operation, Deletion):
            deleted_ids = set(list_deleted_ids(prepared.store, self._job_id))
            deleted_ids |= delete_outcomes(prepared, self._job_id, operation.input_ids, pool)
            message, unknown_ids = describe_deletion(operation.input_ids, deleted_ids)
            unknown_ids = list(map(redact_input_id, unknown_ids[:_MAX_UNKNOWN_ID_COUNT]))
        else:
            assert operation is not None
            prepared.delete_probe()
            with tempfile.TemporaryDirectory(prefix="headrace-job-") as directory:
                size_bytes = operation.target_size_bytes
                message = str(merge_small_files(prepared.store, size_bytes, pool, Path(directory)))
        self._result = events.RunFinished(0.0, self._job_id, message, unknown_ids)
        return self._result
