"""The lists of deleted inputs whose objects of `store_files` await a vacuum."""

import os
from contextlib import suppress

import msgspec

from headrace.storage.failures import ObjectNotFoundError
from headrace.table.delta.layout import STORED_FILE_DIRECTORY
from headrace.table.delta.table_store import TableStore
from headrace.table.writing.stored_files import list_owners

DELETION_DIRECTORY = f"{STORED_FILE_DIRECTORY}/deletions"


class DeletedIds(msgspec.Struct):
    # A failed job may have stored objects for an input without an outcome.
    requested_ids: set[str]
    # Those that had an outcome, whose rows remain in earlier versions for the retention.
    found_ids: set[str]


def record_deleted_files(table: TableStore, ids: DeletedIds) -> None:
    """Call this before the commit. A vacuum keeps the objects that current rows name."""
    if list_owners(table):
        table.put(f"{DELETION_DIRECTORY}/{os.urandom(16).hex()}", msgspec.json.encode(ids))


def read_erasable_ids(table: TableStore, expired_paths: set[str]) -> dict[str, float]:
    """Return the time of the last deletion of each id at `expired_paths`.

    An id is omitted if a later deletion had to remove its outcome.
    """
    times_s: dict[str, float] = {}
    retained_ids: set[str] = set()
    for info in sorted(table.list_objects(DELETION_DIRECTORY), key=lambda info: info.modified_s):
        with suppress(ObjectNotFoundError):  # Another vacuum has finished with it.
            ids = msgspec.json.decode(table.read(info.path), type=DeletedIds)
            if info.path in expired_paths:
                times_s |= dict.fromkeys(ids.requested_ids, info.modified_s)
            else:
                retained_ids |= ids.found_ids
    return {key: time_s for key, time_s in times_s.items() if key not in retained_ids}
