"""Remove from a log the files that a copy of the table lacks because a job wrote them meanwhile.

A file may also be missing only for now. So none is removed unless the job recomputes its outcomes.
Modules that import pyarrow are imported only once a file is missing.
"""

import tempfile
from collections import defaultdict, deque
from collections.abc import Callable, Iterable, Iterator
from contextlib import closing
from dataclasses import replace
from functools import partial
from itertools import compress
from pathlib import Path
from typing import TYPE_CHECKING
from urllib.parse import quote

from headrace.errors import TableError
from headrace.protocol.messages.outcome import DataFile, pack_input_ids, unpack_input_ids
from headrace.protocol.messages.rewrite import RewriteFailure, RewriteTask
from headrace.storage.failures import ObjectNotFoundError
from headrace.storage.uri import redact_input_id
from headrace.table.commit.error_table import ErrorTable
from headrace.table.commit.record_chain import RecordChain, load_later_chain
from headrace.table.commit.records import RECORD_ID_TRANSACTION, Outcome, get_record_epoch
from headrace.table.delta.actions import Action, build_add_action, build_remove_action
from headrace.table.delta.constraints import check_removal_allowed
from headrace.table.delta.delta_log import FILE_COLUMNS, DeltaLog, LogState
from headrace.table.delta.layout import DATA_DIRECTORY, build_data_prefix, parse_data_epoch
from headrace.table.delta.table_store import TableStore

if TYPE_CHECKING:
    from headrace.table.index.manifest_batches import ManifestBatch

MISSING_FILE_REMEDY = (
    "If a data file is missing, restore it, or run a job whose manifest lists all its inputs. "
    "Otherwise remove it from the log with deltalake.DeltaTable(uri).repair() and run the jobs "
    "that list its inputs again."
)

# The check covers the last job, and earlier epochs while the number of files stays below this.
MAX_CHECKED_FILE_COUNT = 20_000
_NONCE_TRANSACTION = "headrace.repairNonce"


def try_remove_missing_files(
    store: TableStore,
    prefix: str,
    state: LogState,
    chain: RecordChain,
    read_manifest: "Callable[[], Iterable[ManifestBatch]]",
    deleted_ids: list[str],
) -> int | None:
    """Undo the addition of recent missing files to the log at `prefix`, as RESTORE would.

    Returns:
        Their number, or None if the table has changed, so that the check must be repeated.

    Raises:
        TableError: An input outside `read_manifest` and `deleted_ids` would lose its outcome.
    """
    if not (paths := find_missing_files(store, prefix, state, chain.summary.collected_epoch)):
        return 0
    log = DeltaLog(store, prefix, FILE_COLUMNS, _NONCE_TRANSACTION)
    log.refresh()
    if log.state.version != state.version:
        return None
    files = log.state.get_active_files()
    actions = [build_remove_action(files[path].path) for path in paths]
    if not (prefix or store.list_objects(DATA_DIRECTORY)):
        # The directory is more likely unmounted, or still being copied.
        raise TableError(
            f"{log.display_uri}/{DATA_DIRECTORY} is empty. Restore its files, or remove them "
            "from the log with deltalake.DeltaTable(uri).repair()."
        )
    source_paths = sorted(_find_sources(store, log, chain, paths) - files.keys())
    preview = DeltaLog(store, prefix, FILE_COLUMNS)
    preview.state = replace(log.state, file_actions=dict(log.state.file_actions))
    preview.apply_entry(actions)
    if prefix:  # A source also has entries that were replaced, or that another file has now.
        batches = _iterate_unlisted_losses(store, preview, chain, read_manifest(), deleted_ids)
        input_ids = {input_id for batch in batches for input_id in batch}
        epoch = get_record_epoch(chain.last_object_id)
        additions = ErrorTable(store).copy_entries(source_paths, input_ids, epoch)
    else:
        additions = [
            item for path in source_paths for item in _restore_source(store, log, chain, path)
        ]
    preview.apply_entry(additions)
    input_count, example_id = 0, ""
    for batch in _iterate_unlisted_losses(store, preview, chain, read_manifest(), deleted_ids):
        input_count, example_id = input_count + len(batch), batch[0]
    if input_count:
        raise TableError(
            f"{log.display_uri} is incomplete: it lacks {len(paths):,} files, such as {paths[0]}, "
            f"with the outcomes of {input_count:,} inputs that this job would not process again, "
            f"such as {redact_input_id(example_id)!r}. {MISSING_FILE_REMEDY}"
        )
    check_removal_allowed(log)
    if any(check_exists(store, prefix + path) for path in paths):
        return None
    return len(paths) if log.try_append("FSCK", actions + additions) else None


def _iterate_unlisted_losses(
    store: TableStore,
    log: DeltaLog,
    chain: RecordChain,
    manifest: "Iterable[ManifestBatch]",
    deleted_ids: list[str],
) -> Iterator[list[str]]:
    """Yield batches of the damaged inputs of `log` outside `manifest` and `deleted_ids`."""
    import numpy as np

    from headrace.table.index.id_join import IdJoin
    from headrace.table.index.outcomes import OUTCOME_COLUMNS, add_outcomes, resolve_outcomes
    from headrace.table.repair.reconciliation import compare_files

    columns = OUTCOME_COLUMNS | {"is_listed": np.int8, "is_lost": np.int8}
    with closing(IdJoin(columns, 2 * chain.summary.table_totals.committed_count, None)) as join:
        if log.prefix:
            error_table = ErrorTable(store)
            error_table.log = log
            add_outcomes(join, chain, error_table.iterate_ids(chain.changes))
        else:
            entries, _ = compare_files(
                store, chain, log.state, chain.summary.final_epoch, None, partial(deque, maxlen=0)
            )
            for entry in entries:
                join.add_rows(unpack_input_ids(entry.packed_input_ids), is_lost=1)
        if deleted_ids:
            join.add_rows(deleted_ids, is_listed=1)
        for _, input_ids, _ in manifest:
            join.add_rows(input_ids, is_listed=1)
        for partition in join.iterate_partitions():
            outcomes = resolve_outcomes(partition)
            is_lost = outcomes.has_failed & (outcomes.error_entry_counts == 0)
            is_lost |= partition.sum_by_id("is_lost") > 0
            lost_ids = partition.input_ids.filter(is_lost & (partition.sum_by_id("is_listed") == 0))
            if len(lost_ids):
                yield lost_ids.to_pylist()


def _find_sources(
    store: TableStore, log: DeltaLog, chain: RecordChain, missing_paths: list[str]
) -> set[str]:
    """Return the nearest existing files of which `missing_paths` are copies or merges."""
    sources_by_copy = dict(_iterate_copies(log, chain))
    paths, visited_paths, source_paths = set(missing_paths), set(), set()
    while paths:
        visited_paths.add(path := paths.pop())
        if check_exists(store, log.prefix + path):
            source_paths.add(path)
        else:
            paths |= set(sources_by_copy.get(path, ())) - visited_paths
    return source_paths


def _iterate_copies(log: DeltaLog, chain: RecordChain) -> Iterator[tuple[str, list[str]]]:
    """Yield files of `log` with the files that each has replaced."""
    if log.prefix:  # The index does not name the files of the error table.
        for actions in log.iterate_entries_backwards(log.state.version):
            removed_paths = [log.resolve_path(item.remove.path) for item in actions if item.remove]
            yield from ((item.add.path, removed_paths) for item in actions if item.add)
        return
    yield from ((path, file.source_paths) for path, file in log.state.get_active_files().items())
    for entry in chain.iterate_entries():
        if entry.is_copy:
            yield from ((path, entry.removed_paths) for path in entry.row_counts)


def _restore_source(
    store: TableStore, log: DeltaLog, chain: RecordChain, path: str
) -> list[Action]:
    """Return the action that adds the rows of `path`, except for those of deleted inputs."""
    # They import pyarrow.
    from headrace.table.maintenance.rewriting import execute_rewrite
    from headrace.table.reading.data_files import open_file
    from headrace.table.writing.retyping import needs_conversion

    with open_file(store, path) as file:
        if needs_conversion(file.schema_arrow, log.get_metadata().schema_string):
            raise TableError(
                f"{log.display_uri} lacks the copy of {path} with the table's column types. "
                "Restore that file, or return to the version before the types changed with "
                "deltalake.DeltaTable(uri).restore(version)."
            )
        row_count = file.metadata.num_rows
    if not (deleted_ids := _list_deleted_inputs(store, chain, path)):
        return [build_add_action(DataFile(quote(path), store.stat(path).size_bytes, row_count))]
    task = RewriteTask(
        paths=(path,),
        epoch=get_record_epoch(chain.last_object_id),
        schema=log.get_metadata().schema_string,
        packed_input_ids=pack_input_ids(deleted_ids),
    )
    result = execute_rewrite(store, Path(tempfile.gettempdir()), task)
    if isinstance(result, RewriteFailure):
        raise TableError(result.message)
    # The tag shows reconciliation that the replacements of rows of `path` are undone.
    return [build_add_action(result.file, source_paths=[path])] if result.file else []


def _list_deleted_inputs(store: TableStore, chain: RecordChain, path: str) -> list[str]:
    from headrace.table.reading.data_files import index_files

    entries = index_files(store, [path])
    input_ids = list(
        {item for entry in entries for item in unpack_input_ids(entry.packed_input_ids)}
    )
    return select_deleted_ids(store, chain, input_ids)


def list_unapplied_deletions(store: TableStore, log: DeltaLog, chain: RecordChain) -> list[str]:
    """Return the inputs that the records have deleted, if those are newer than `log`."""
    chain = load_later_chain(store, log, chain.head_id) or chain
    if not 0 < log.state.transactions.get(RECORD_ID_TRANSACTION, 0) < chain.head_id:
        return []
    input_ids = {
        input_id
        for entry in chain.iterate_entries()
        if entry.outcome == Outcome.NONE
        for input_id in unpack_input_ids(entry.packed_input_ids)
    }
    return select_deleted_ids(store, chain, sorted(input_ids)) if input_ids else []


def list_deleted_error_ids(
    store: TableStore, chain: RecordChain, error_table: ErrorTable
) -> list[str]:
    """Return the deleted inputs that have an entry, as in a copy whose error table is older."""
    if error_table.record_id > chain.head_id:  # An entry may follow the deletion.
        return []
    if error_table.summarize_ids()[1] == chain.summary.error_digest:
        return []
    batches = error_table.iterate_ids(chain.changes)
    input_ids = {input_id for batch in batches for input_id in batch if input_id}
    return select_deleted_ids(store, chain, sorted(input_ids)) if input_ids else []


def select_deleted_ids(store: TableStore, chain: RecordChain, input_ids: list[str]) -> list[str]:
    """Return those of the distinct `input_ids` whose last outcome in `chain` is a deletion."""
    from headrace.table.index.search import search_index

    states = search_index(store, chain, lambda index: index.find_ids(input_ids), None)
    return list(compress(input_ids, states.outcomes == Outcome.NONE))


def check_exists(store: TableStore, path: str) -> bool:
    try:
        store.stat(path)
    except ObjectNotFoundError:
        return False
    return True


def find_missing_files(
    store: TableStore, prefix: str, state: LogState, collected_epoch: int
) -> list[str]:
    paths_by_epoch, paths = defaultdict(list), set[str]()
    for path in state.iterate_active_paths():
        if (epoch := parse_data_epoch(path)) is not None:
            paths_by_epoch[epoch].append(path)
    for epoch, epoch_paths in sorted(paths_by_epoch.items(), reverse=True):
        if epoch <= collected_epoch and len(paths) + len(epoch_paths) > MAX_CHECKED_FILE_COUNT:
            break
        paths.update(epoch_paths)
        start_after = prefix + build_data_prefix(epoch)
    if not paths:
        return []
    objects = store.list_objects(prefix + DATA_DIRECTORY, start_after=start_after)
    paths.difference_update(info.path.removeprefix(prefix) for info in objects)
    return sorted(path for path in paths if not check_exists(store, prefix + path))
