"""Merge small output files, in bounded memory and without disturbing a job.

OPTIMIZE by `deltalake` needs gigabytes and commits only at its end (journal/compaction.md).
"""

import math
import tempfile
import time
from collections import Counter, defaultdict
from collections.abc import Iterator
from contextlib import closing
from functools import partial
from pathlib import Path

from msgspec import Struct

from headrace.errors import TableError
from headrace.protocol.messages.rewrite import (
    RewriteFailure,
    RewriteOutcome,
    RewriteResult,
    RewriteTask,
)
from headrace.storage.failures import ObjectNotFoundError
from headrace.table.delta.actions import Action, AddFile, FileStatistics, build_merge_actions
from headrace.table.delta.checkpoint import CHECKPOINT_INTERVAL, create_checkpoint_task
from headrace.table.delta.delta_log import FILE_COLUMNS, DeltaLog
from headrace.table.delta.layout import COMPACTION_EPOCH, parse_origin
from headrace.table.delta.table_store import (
    COMMAND_TIMEOUT_S,
    TableStore,
    run_concurrently,
)
from headrace.table.index.sstables import update_index
from headrace.table.maintenance.rewrite_pools import (
    RewriteOutcomes,
    RewritePool,
    run_in_processes,
    run_in_threads,
)
from headrace.table.reading.data_files import build_file_schema, estimate_chunk_count
from headrace.table.schema.table_schema import has_retyped_columns
from headrace.table.writing.data_file import count_leaves
from headrace.units import KIB, MIB

DEFAULT_TARGET_SIZE_BYTES = 256 * MIB
# A running job repeats the commit with which one of these conflicts, so they are rare.
COMMIT_INTERVAL_S = 60.0
# `vacuum_table` commits this time of the store before it deletes uncommitted merged files that
# are older. So no pause or clock skew lets a compaction commit a deleted file.
VACUUM_CUTOFF_TRANSACTION = "headrace.vacuumCutoff"
# Processes merge five times as fast as threads do, but take a second to start.
MIN_PARALLEL_GROUP_COUNT = 4
# A later copy of a merged file holds both footers, which take over 2 KiB per column chunk.
MAX_COLUMN_CHUNK_COUNT = 1 << 15

# Smaller clusters are merged with each other: reading one takes less time than opening a file.
_MIN_CLUSTER_BYTES = 256 * KIB
_MAX_SOURCE_COUNT = 1000
# Another name than that of jobs, which would take these commits for those of a successor.
_NONCE_TRANSACTION = "headrace.compactionNonce"


class CompactionResult(Struct, frozen=True):
    removed_file_count: int
    added_file_count: int

    def __str__(self) -> str:
        return f"Merged {self.removed_file_count:,} files into {self.added_file_count:,}."


# The result of each merge, by the paths of its sources.
_Merges = dict[tuple[str, ...], RewriteOutcome]


def compact_table(
    table_uri: str, *, target_size_bytes: int = DEFAULT_TARGET_SIZE_BYTES
) -> CompactionResult:
    """Merge small files on all cores. An interrupted call keeps what it has committed.

    `vacuum_table` deletes the replaced files.
    """
    store = TableStore(table_uri, timeout_s=COMMAND_TIMEOUT_S)
    with tempfile.TemporaryDirectory() as directory:

        def run_locally(tasks: list[RewriteTask]) -> RewriteOutcomes:
            run_tasks = (
                run_in_threads if len(tasks) < MIN_PARALLEL_GROUP_COUNT else run_in_processes
            )
            return run_tasks(store, Path(directory), tasks)

        return merge_small_files(store, target_size_bytes, run_locally, Path(directory))


def merge_small_files(
    store: TableStore, target_size_bytes: int, pool: RewritePool, scratch_directory: Path
) -> CompactionResult:
    """Like `compact_table`, with the files copied on `pool`."""
    columns = [*FILE_COLUMNS, "add.stats"]
    log = DeltaLog(store, file_columns=columns, nonce_transaction=_NONCE_TRANSACTION)
    log.refresh()
    schema = log.get_metadata().schema_string
    files = log.state.get_active_files()
    leaf_count = count_leaves(build_file_schema(schema))
    small_files = {path: file for path, file in files.items() if file.size < target_size_bytes}
    tasks = [
        RewriteTask(
            paths=tuple(group),
            epoch=COMPACTION_EPOCH,
            schema=schema,
            first_epoch=files[group[0]].first_epoch,
        )
        for paths in _cluster_files(small_files)
        for group in _group_files(paths, files, target_size_bytes, leaf_count)
        if len(group) > 1
    ]
    committed: list[tuple[str, ...]] = []
    pending: _Merges = {}
    commit_time_s = time.monotonic() + COMMIT_INTERVAL_S
    with closing(pool(tasks)) as outcomes:
        for task, outcome in zip(tasks, outcomes, strict=True):
            pending[task.paths] = outcome
            if time.monotonic() >= commit_time_s:
                committed += _commit_merges(store, log, schema, pending)
                pending, commit_time_s = {}, time.monotonic() + COMMIT_INTERVAL_S
    committed += _commit_merges(store, log, schema, pending)
    removed_file_count = sum(map(len, committed))
    if removed_file_count >= CHECKPOINT_INTERVAL:
        create_checkpoint_task(store.uri, scratch_directory).run_to_completion()
    update_index(store, scratch_directory)
    return CompactionResult(removed_file_count, len(committed))


def _cluster_files(files: dict[str, AddFile]) -> list[list[str]]:
    """Return the lists of files that may be merged, each sorted by id to keep id ranges narrow.

    A reader's filter must skip as much after compaction as before it. So a cluster has the files of
    one job and `first_epoch`, which agree in each column that has a single value in most files.
    """
    statistics = {path: file.decode_statistics() for path, file in files.items()}
    constants = {path: _find_constants(item) for path, item in statistics.items()}
    # In a file with one input, nearly every column is constant.
    name_counts = Counter(
        name for item in constants.values() if "input_id" not in item for name in item
    )
    names = [name for name, count in name_counts.items() if 2 * count >= len(files)]
    keys = {
        path: (parse_origin(path), files[path].first_epoch, *map(constants[path].get, names))
        for path in files
    }
    cluster_sizes: Counter[object] = Counter()
    for path, key in keys.items():
        cluster_sizes[key] += files[path].size
    clusters = defaultdict(list)
    for path in sorted(
        files, key=lambda path: (statistics[path].min_values or {}).get("input_id") or ""
    ):
        is_large = cluster_sizes[keys[path]] >= _MIN_CLUSTER_BYTES
        clusters[keys[path] if is_large else None].append(path)
    return list(clusters.values())


def _find_constants(statistics: FileStatistics) -> dict[str, str | int]:
    max_values = statistics.max_values or {}
    return {
        name: value
        for name, value in (statistics.min_values or {}).items()
        if isinstance(value, str | int) and value == max_values.get(name)
    }


def _group_files(
    paths: list[str], files: dict[str, AddFile], target_size_bytes: int, leaf_count: int
) -> Iterator[list[str]]:
    group: list[str] = []
    size_bytes, chunk_count = 0, 0.0
    for path in paths:
        file = files[path]
        file_chunk_count = estimate_chunk_count(file.size, file.row_count, leaf_count)
        if (
            size_bytes + file.size > target_size_bytes
            or chunk_count + file_chunk_count > MAX_COLUMN_CHUNK_COUNT
            or len(group) == _MAX_SOURCE_COUNT
        ):
            yield group
            group, size_bytes, chunk_count = [], 0, 0.0
        group.append(path)
        size_bytes += file.size
        chunk_count += file_chunk_count
    yield group


def _commit_merges(
    store: TableStore, log: DeltaLog, schema: str, merges: _Merges
) -> list[tuple[str, ...]]:
    """Commit the `merges` whose sources are still live, and return those sources."""
    files = {
        paths: outcome.file
        for paths, outcome in merges.items()
        if isinstance(outcome, RewriteResult) and outcome.file
    }
    try:
        objects = run_concurrently(partial(store.stat, file.path) for file in files.values())
        oldest_time_s = min((info.modified_s for info in objects), default=math.inf)
    except ObjectNotFoundError:
        oldest_time_s = -math.inf
    log.refresh()
    while actions := _build_actions(log, schema, merges):
        if oldest_time_s <= log.state.transactions.get(VACUUM_CUTOFF_TRANSACTION, 0):
            break
        log.check_not_rolled_back()
        if log.try_append("OPTIMIZE", actions):
            break
    return [paths for paths, file in files.items() if file.path in log.state.file_actions]


def _are_live(log: DeltaLog, paths: tuple[str, ...]) -> bool:
    return all(isinstance(log.state.file_actions.get(path), AddFile) for path in paths)


def _build_actions(log: DeltaLog, schema: str, merges: _Merges) -> list[Action]:
    if has_retyped_columns(schema, log.get_metadata().schema_string):
        raise TableError(f"a column of {log.display_uri} has changed its type; compact it again")
    actions = []
    for paths, outcome in merges.items():
        if _are_live(log, paths):
            if isinstance(outcome, RewriteFailure):
                raise TableError(f"cannot compact {log.display_uri}: {outcome.message}")
            if outcome.file:
                uris = {path: log.state.get_file_uri(path) for path in paths}
                actions += build_merge_actions(uris, outcome.file)
    return actions
