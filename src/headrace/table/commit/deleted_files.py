"""The lists of deleted inputs whose objects of `store_files` await a vacuum."""

import os

import msgspec

from headrace.table.delta.layout import STORED_FILE_DIRECTORY
from headrace.table.delta.table_store import TableStore
from headrace.table.writing.stored_files import list_owners

DELETION_DIRECTORY = f"{STORED_FILE_DIRECTORY}/deletions"


def record_deleted_files(table: TableStore, input_ids: list[str]) -> None:
    """Call this before the commit. A vacuum ignores those of `input_ids` that have an outcome."""
    if list_owners(table):
        table.put(f"{DELETION_DIRECTORY}/{os.urandom(16).hex()}", msgspec.json.encode(input_ids))


def read_deleted_ids(table: TableStore, paths: list[str]) -> set[str]:
    lists = (msgspec.json.decode(data, type=list[str]) for data in table.read_all(paths))
    return set[str]().union(*lists)
