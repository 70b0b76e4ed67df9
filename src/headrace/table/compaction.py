"""Merge small output files, in bounded memory and without disturbing a job.

OPTIMIZE by `deltalake` needs gigabytes and commits only at its end (journal/compaction.md).
"""

import os
import tempfile
import threading
import time
from collections.abc import Iterator
from concurrent.futures import Executor, ProcessPoolExecutor, ThreadPoolExecutor
from contextlib import ExitStack
from functools import partial
from multiprocessing import get_context, parent_process
from multiprocessing.process import BaseProcess
from pathlib import Path
from typing import NamedTuple, cast

from msgspec import Struct

from headrace.errors import TableError
from headrace.protocol.outcome import DataFile
from headrace.storage.failures import ObjectNotFoundError
from headrace.table.actions import Action, AddFile, build_merge_actions
from headrace.table.checkpoint import CHECKPOINT_INTERVAL, Checkpointer
from headrace.table.data_files import FileRewriter
from headrace.table.delta_log import FILE_COLUMNS, DeltaLog
from headrace.table.layout import COMPACTION_EPOCH
from headrace.table.schema import has_retyped_columns
from headrace.table.table_store import COMMAND_TIMEOUT_S, TableStore, run_concurrently
from headrace.units import MIB

DEFAULT_TARGET_SIZE_BYTES = 256 * MIB
# A running job repeats the commit with which one of these conflicts, so they are rare.
COMMIT_INTERVAL_S = 60.0
# `vacuum_table` keeps an uncommitted merged file for much longer than this.
MAX_UNCOMMITTED_AGE_S = 86_400
MIN_PARALLEL_GROUP_COUNT = 4

_MAX_PROCESS_COUNT = 32
_MAX_SOURCE_COUNT = 1000
# Another name than that of jobs, which would take these commits for those of a successor.
_NONCE_TRANSACTION = "headrace.compactionNonce"


class CompactionResult(Struct, frozen=True):
    removed_file_count: int
    added_file_count: int


class _Merge(NamedTuple):
    source_paths: list[str]
    # The error if a source does not exist, which is harmless if a commit has removed it.
    result: DataFile | ObjectNotFoundError
    start_time_s: float


def compact_table(
    table_uri: str, *, target_size_bytes: int = DEFAULT_TARGET_SIZE_BYTES
) -> CompactionResult:
    """Merge small files on all cores. An interrupted call keeps what it has committed.

    `vacuum_table` deletes the replaced files.
    """
    store = TableStore(table_uri, timeout_s=COMMAND_TIMEOUT_S)
    columns = [*FILE_COLUMNS, "add.stats"]
    log = DeltaLog(store, file_columns=columns, nonce_transaction=_NONCE_TRANSACTION)
    log.refresh()
    schema = log.get_metadata().schema_string
    groups = list(_group_files(log.state.get_active_files(), target_size_bytes))
    committed: list[_Merge] = []
    with ExitStack() as cleanup:
        directory = Path(cleanup.enter_context(tempfile.TemporaryDirectory()))
        pool = _create_pool(len(groups))
        cleanup.callback(pool.shutdown, cancel_futures=True)
        pending, commit_time_s = [], time.monotonic() + COMMIT_INTERVAL_S
        for merge in pool.map(partial(_merge_files, store.uri, schema, directory), groups):
            pending.append(merge)
            if time.monotonic() >= commit_time_s:
                committed += _commit_merges(store, log, schema, pending)
                pending, commit_time_s = [], time.monotonic() + COMMIT_INTERVAL_S
        committed += _commit_merges(store, log, schema, pending)
    removed_file_count = sum(len(merge.source_paths) for merge in committed)
    if removed_file_count >= CHECKPOINT_INTERVAL:
        Checkpointer(store.uri, log).write_checkpoint()
    return CompactionResult(removed_file_count, len(committed))


def _group_files(files: dict[str, AddFile], target_size_bytes: int) -> Iterator[list[str]]:
    """Yield groups of files with adjacent ids, so that merged files have narrow id ranges."""
    paths = [path for path, file in files.items() if file.size < target_size_bytes]
    group: list[str] = []
    size_bytes = 0
    for path in sorted(paths, key=lambda path: files[path].min_input_id):
        if size_bytes + files[path].size > target_size_bytes or len(group) == _MAX_SOURCE_COUNT:
            yield from [group] if len(group) > 1 else []
            group, size_bytes = [], 0
        group.append(path)
        size_bytes += files[path].size
    yield from [group] if len(group) > 1 else []


def _create_pool(group_count: int) -> Executor:
    """Processes merge five times as fast as threads do, but take a second to start."""
    if group_count < MIN_PARALLEL_GROUP_COUNT:
        return ThreadPoolExecutor(MIN_PARALLEL_GROUP_COUNT)
    process_count = min(len(os.sched_getaffinity(0)), _MAX_PROCESS_COUNT)
    return ProcessPoolExecutor(process_count, get_context("spawn"), _exit_with_parent)


def _exit_with_parent() -> None:
    def wait_and_exit() -> None:
        cast(BaseProcess, parent_process()).join()
        os._exit(1)

    threading.Thread(target=wait_and_exit, daemon=True).start()


def _merge_files(table_uri: str, schema: str, scratch_directory: Path, paths: list[str]) -> _Merge:
    start_time_s = time.time()
    store = TableStore(table_uri, timeout_s=COMMAND_TIMEOUT_S)
    rewriter = FileRewriter(store, COMPACTION_EPOCH, schema, scratch_directory)
    try:
        return _Merge(paths, rewriter.merge_files(paths), start_time_s)
    except ObjectNotFoundError as error:
        return _Merge(paths, error, start_time_s)


def _commit_merges(
    store: TableStore, log: DeltaLog, schema: str, merges: list[_Merge]
) -> list[_Merge]:
    """Commit and return the `merges` whose sources are still live. Vacuum deletes the others."""
    files = [merge.result for merge in merges if isinstance(merge.result, DataFile)]
    run_concurrently(partial(store.stat, file.path) for file in files)
    log.refresh()
    while actions := _build_actions(log, schema, merges):
        log.check_not_rolled_back()
        if log.try_append("OPTIMIZE", actions):
            break
    return [
        merge
        for merge in merges
        if isinstance(merge.result, DataFile) and merge.result.path in log.state.file_actions
    ]


def _build_actions(log: DeltaLog, schema: str, merges: list[_Merge]) -> list[Action]:
    if has_retyped_columns(schema, log.get_metadata().schema_string):
        raise TableError(f"a column of {log.display_uri} has changed its type; compact it again")
    actions = []
    for paths, result, start_time_s in merges:
        if all(isinstance(log.state.file_actions.get(path), AddFile) for path in paths):
            if isinstance(result, ObjectNotFoundError):
                raise TableError(f"{log.display_uri} is incomplete: {result}") from result
            if time.time() < start_time_s + MAX_UNCOMMITTED_AGE_S:
                actions += build_merge_actions(paths, result)
    return actions
