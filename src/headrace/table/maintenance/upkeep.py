"""The checkpoints and the sorted index, which keep a table fast to open while it grows."""

from pathlib import Path

from headrace.storage.uri import join_uri
from headrace.table.commit.record_chain import RecordChain
from headrace.table.delta import checkpoint
from headrace.table.delta.delta_log import DeltaLog
from headrace.table.delta.table_store import TableStore
from headrace.table.maintenance.background import BackgroundTask

# The index of a table with fewer outputs is sorted in less time than a process takes to start.
MIN_BACKGROUND_OUTPUT_COUNT = 200_000
# Every search reads the archives that the sorted index lacks.
MAX_UNSORTED_ARCHIVE_COUNT = 4


class Upkeep:
    def __init__(self, store: TableStore, logs: list[DeltaLog], scratch_directory: Path) -> None:
        self._store = store
        self._scratch_directory = scratch_directory
        self._checkpoints = {
            log: checkpoint.create_checkpoint_task(
                join_uri(store.uri, log.prefix).rstrip("/"), scratch_directory
            )
            for log in logs
        }
        self._indexing = BackgroundTask(
            "index update", "headrace.table.index.sstables", store.uri, scratch_directory
        )
        self._sorted_archive_count = 0

    def update_lagging_index(self, chain: RecordChain) -> None:
        """Sort the archives that an earlier release or a series of short jobs has left."""
        archive_count = len(chain.summary.archive_ids)
        if archive_count <= MAX_UNSORTED_ARCHIVE_COUNT:
            return
        from headrace.table.index.sstables import (
            count_covered_archives,
            list_sstables,
            update_index,
        )

        self._sorted_archive_count = count_covered_archives(list_sstables(self._store, chain))
        if archive_count - self._sorted_archive_count > MAX_UNSORTED_ARCHIVE_COUNT:
            update_index(self._store, self._scratch_directory, is_merging=not _is_large(chain))
            self._sorted_archive_count = archive_count

    def start_due_tasks(self, chain: RecordChain) -> None:
        for log, task in self._checkpoints.items():
            task.start_if_due(
                log.state.version, log.checkpoint_version, checkpoint.CHECKPOINT_INTERVAL
            )
        if _is_large(chain):
            self._indexing.start_if_due(
                len(chain.summary.archive_ids), self._sorted_archive_count, 1
            )

    def wait_for_checkpoints(self) -> None:
        for task in self._checkpoints.values():
            task.wait_if_overdue()

    def close(self) -> None:
        for task in (*self._checkpoints.values(), self._indexing):
            task.close()


def _is_large(chain: RecordChain) -> bool:
    return chain.summary.table_totals.committed_count >= MIN_BACKGROUND_OUTPUT_COUNT
