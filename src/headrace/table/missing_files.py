"""Remove from a log the files that a copy of the table lacks because a job wrote them meanwhile."""

from urllib.parse import quote

from headrace.errors import TableError
from headrace.protocol.outcome import DataFile
from headrace.storage.failures import ObjectNotFoundError
from headrace.table.actions import Action, build_add_action, build_remove_action
from headrace.table.constraints import check_removal_allowed
from headrace.table.delta_log import DeltaLog, LogState
from headrace.table.layout import DATA_DIRECTORY, build_data_prefix, parse_data_epoch
from headrace.table.record_chain import RecordChain
from headrace.table.table_store import TableStore

MISSING_FILE_REMEDY = (
    "If a data file is missing, restore it, or remove it from the log with "
    "deltalake.DeltaTable(uri).repair() and run the jobs that list its inputs again."
)

_NONCE_TRANSACTION = "headrace.repairNonce"


def try_remove_missing_files(
    store: TableStore, prefix: str, state: LogState, chain: RecordChain
) -> int | None:
    """Undo the addition of the last job's missing files to the log at `prefix`, as RESTORE would.

    Returns:
        Their number, or None if `state` is no longer the latest version.
    """
    if not (paths := _find_missing_files(store, prefix, state, chain.summary.collected_epoch + 1)):
        return 0
    log = DeltaLog(store, prefix, nonce_transaction=_NONCE_TRANSACTION)
    log.set_state(state)
    actions = [build_remove_action(state.get_file_uri(path)) for path in paths]
    if not prefix:
        if not store.list_objects(DATA_DIRECTORY):
            # The directory is more likely unmounted, or still being copied.
            raise TableError(f"{log.display_uri}/{DATA_DIRECTORY} is empty. {MISSING_FILE_REMEDY}")
        source_paths = _find_sources(store, chain, paths).difference(state.iterate_active_paths())
        actions += [_build_source_action(store, log, path) for path in sorted(source_paths)]
    check_removal_allowed(log)
    log.check_not_rolled_back()
    return len(paths) if log.try_append("FSCK", actions) else None


def _find_sources(store: TableStore, chain: RecordChain, missing_paths: list[str]) -> set[str]:
    """Return the existing files of which `missing_paths` are copies, with other jobs' rows."""
    sources_by_copy = {
        path: entry.removed_paths
        for entry in chain.iterate_entries()
        if entry.is_copy
        for path in entry.row_counts
    }
    paths, source_paths = list(missing_paths), set()
    while paths:
        if _check_exists(store, path := paths.pop()):
            source_paths.add(path)
        elif path in sources_by_copy:
            paths += sources_by_copy[path]
        elif (parse_data_epoch(path) or 0) <= chain.summary.collected_epoch:
            raise TableError(
                f"{store.display_uri} lacks both {path} and its copy. {MISSING_FILE_REMEDY}"
            )
    return source_paths


def _build_source_action(store: TableStore, log: DeltaLog, path: str) -> Action:
    # They import pyarrow.
    from headrace.table.data_files import open_file
    from headrace.table.writing.retyping import needs_conversion

    with open_file(store, path) as file:
        if needs_conversion(file.schema_arrow, log.get_metadata().schema_string):
            raise TableError(
                f"{log.display_uri} lacks the copy of {path} with the table's column types. "
                "Restore that file, or return to the version before the types changed with "
                "deltalake.DeltaTable(uri).restore(version)."
            )
        row_count = file.metadata.num_rows
    return build_add_action(DataFile(quote(path), store.stat(path).size_bytes, row_count))


def _check_exists(store: TableStore, path: str) -> bool:
    try:
        store.stat(path)
    except ObjectNotFoundError:
        return False
    return True


def _find_missing_files(
    store: TableStore, prefix: str, state: LogState, first_epoch: int
) -> list[str]:
    paths = {
        path
        for path in state.iterate_active_paths()
        if (parse_data_epoch(path) or 0) >= first_epoch
    }
    if not paths:
        return []
    start_after = prefix + build_data_prefix(first_epoch)
    objects = store.list_objects(prefix + DATA_DIRECTORY, start_after=start_after)
    paths.difference_update(info.path.removeprefix(prefix) for info in objects)
    return sorted(path for path in paths if not _check_exists(store, prefix + path))
