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
    """Call this before the commit. A vacuum ignores those of `ids` that have an outcome."""
    if list_owners(table):
        table.put(f"{DELETION_DIRECTORY}/{os.urandom(16).hex()}", msgspec.json.encode(ids))


def read_erasable_ids(table: TableStore, expired_paths: set[str]) -> set[str]:
    """Return the ids at `expired_paths`, unless a later deletion had to remove an outcome."""
    paths = {info.path for info in table.list_objects(DELETION_DIRECTORY)}
    expired_ids: set[str] = set()
    retained_ids: set[str] = set()
    for path in paths:
        with suppress(ObjectNotFoundError):  # Another vacuum has finished with it.
            ids = msgspec.json.decode(table.read(path), type=DeletedIds)
            if path in expired_paths:
                expired_ids |= ids.requested_ids
            else:
                retained_ids |= ids.found_ids
    return expired_ids - retained_ids
