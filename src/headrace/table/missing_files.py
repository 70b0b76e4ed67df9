"""Remove from a log the files that a copy of the table lacks because a job wrote them meanwhile."""

from itertools import filterfalse

from headrace.errors import TableError
from headrace.storage.failures import ObjectNotFoundError
from headrace.table.actions import build_remove_action
from headrace.table.constraints import check_removal_allowed
from headrace.table.delta_log import DeltaLog, LogState
from headrace.table.layout import DATA_DIRECTORY, build_data_prefix, parse_data_epoch
from headrace.table.table_store import TableStore

MISSING_FILE_REMEDY = (
    "If a data file is missing, restore it, or remove it from the log with "
    "deltalake.DeltaTable(uri).repair() and run the jobs that list its inputs again."
)

_NONCE_TRANSACTION = "headrace.repairNonce"


def try_remove_missing_files(
    store: TableStore, prefix: str, state: LogState, first_epoch: int
) -> int | None:
    """Remove the missing files of the log at `prefix`, from `first_epoch` on, as DELETE would.

    Returns:
        Their number, or None if `state` is no longer the latest version.
    """
    if not (paths := _find_missing_files(store, prefix, state, first_epoch)):
        return 0
    log = DeltaLog(store, prefix, nonce_transaction=_NONCE_TRANSACTION)
    log.set_state(state)
    if not (prefix or store.list_objects(DATA_DIRECTORY)):
        # The directory is more likely unmounted, or still being copied.
        raise TableError(f"{log.display_uri}/{DATA_DIRECTORY} is empty. {MISSING_FILE_REMEDY}")
    check_removal_allowed(log)
    log.check_not_rolled_back()
    actions = [build_remove_action(state.get_file_uri(path)) for path in paths]
    return len(paths) if log.try_append("FSCK", actions) else None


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

    def check_exists(path: str) -> bool:
        try:
            store.stat(prefix + path)
        except ObjectNotFoundError:
            return False
        return True

    return sorted(filterfalse(check_exists, paths))
