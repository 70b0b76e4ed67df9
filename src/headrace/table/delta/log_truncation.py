"""Delete the log before a deletion, because its file statistics can hold deleted values."""

import re
from collections.abc import Iterator
from contextlib import suppress

from headrace.errors import TableError
from headrace.storage.failures import ObjectNotFoundError
from headrace.storage.uri import join_uri, redact_text
from headrace.table.delta.checkpoint import list_log, write_checkpoint
from headrace.table.delta.delta_log import DeltaLog
from headrace.table.delta.layout import LOG_DIRECTORY
from headrace.table.delta.table_store import COMMAND_TIMEOUT_S, TableStore

_VERSION_PATTERN = re.compile(rf"{LOG_DIRECTORY}/\d{{20}}\.")


def truncate_log(store: TableStore, log: DeltaLog, cutoff_s: float) -> None:
    """Checkpoint the last deletion, and delete `log` before one that was checkpointed earlier.

    A reader of any version may use the earlier entries until the checkpoint exists. So they are
    deleted only if it was written by `cutoff_s`.
    """
    if log.prefix:
        store = TableStore(join_uri(store.uri, log.prefix).rstrip("/"), timeout_s=COMMAND_TIMEOUT_S)
    _delete_entries(store, log, cutoff_s)
    _delete_derived_files(store, log)


def _delete_entries(store: TableStore, log: DeltaLog, cutoff_s: float) -> None:
    for index, version in enumerate(_iterate_deletion_versions(log)):
        if index == 0 and _needs_checkpoint(store, version):
            _write_checkpoint(store, version)
        listing = list_log(store, version)
        if listing.checkpoint_version != version:
            continue
        if not (expired_paths := list_log(store, version - 1).paths):
            return
        with suppress(ObjectNotFoundError):  # Log cleanup has passed `version`.
            if all(store.stat(path).modified_s <= cutoff_s for path in listing.checkpoint_paths):
                for path in listing.checkpoint_paths:
                    data = store.read(path)
                    log.check_not_restored()
                    store.put(path, data)  # Another program may not have synced it.
                store.delete(expired_paths, log.check_not_restored)
                return


def _delete_derived_files(store: TableStore, log: DeltaLog) -> None:
    """Delete all that other programs have derived from versions that the log no longer has.

    A log compaction file or a checksum file is named after its first version. No reader uses one
    whose version precedes the log.
    """
    log_paths = DeltaLog(store).list_files(0).paths
    paths = (info.path for info in store.list_objects(LOG_DIRECTORY))
    first_prefix = min(log_paths, default="").partition(".")[0]
    derived_paths = [path for path in paths if _VERSION_PATTERN.match(path) and path < first_prefix]
    store.delete(derived_paths, log.check_not_restored)


def _iterate_deletion_versions(log: DeltaLog) -> Iterator[int]:
    """In the error table, any removal counts: an input may be deleted after its entry is gone."""
    for version, actions in log.enumerate_entries_backwards(log.state.version):
        info = next((action.commit_info for action in actions if action.commit_info), {})
        is_deletion = (info.get("engineInfo"), info.get("operation")) == ("headrace", "DELETE")
        if is_deletion or (log.prefix and any(action.remove for action in actions)):
            yield version


def _needs_checkpoint(store: TableStore, version: int) -> bool:
    """Return whether `version` has no checkpoint, and log cleanup has left it readable."""
    listing = list_log(store, version)
    versions = range(listing.checkpoint_version + 1, version + 1)
    return bool(versions) and set(listing.entry_versions).issuperset(versions)


def _write_checkpoint(store: TableStore, version: int) -> None:
    from deltalake.exceptions import DeltaError

    try:
        write_checkpoint(store, list_log(store, version))
    except (DeltaError, OSError, ObjectNotFoundError) as error:
        if _needs_checkpoint(store, version):
            raise TableError(
                f"cannot write a checkpoint of version {version} of {store.display_uri}, so its "
                f"log may still hold values of deleted inputs: {redact_text(str(error))}"
            ) from None
