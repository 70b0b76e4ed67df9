"""The state of an export, which is in `_headrace/export/` of its target.

Each *generation* of an export is one record, which is created with put-if-absent. A file's name has
the only generation that can add it. So once that record exists without it, the file is garbage.
"""

import hashlib
import os
import re
from contextlib import suppress

from msgspec import Struct

from headrace.errors import TableError
from headrace.storage.failures import ObjectNotFoundError
from headrace.table.commit.records import decode_object, encode_object
from headrace.table.delta.layout import PROGRESS_DIRECTORY
from headrace.table.delta.table_store import TableStore

STATE_DIRECTORY = f"{PROGRESS_DIRECTORY}/export"
RECORD_DIRECTORY = f"{STATE_DIRECTORY}/records"
RECEIPT_DIRECTORY = f"{STATE_DIRECTORY}/receipts"
STAGING_DIRECTORY = f"{STATE_DIRECTORY}/staging"
JOB_DIRECTORY = f"{STATE_DIRECTORY}/jobs"

_RECORD_VERSION = 1
_NAME_PATTERN = re.compile(r"(?:^|/)(?P<name>part-(?P<generation>\d{8})-[0-9a-f]{32})(?:$|[./])")

# The length of a column whose lists differ in length.
VARIABLE_LENGTH = 0


class ExportSchema(Struct, frozen=True):
    """The columns of all files of one generation."""

    # A Delta schema with only the types, and which columns have had no value so far.
    delta_schema: str = ""
    # The columns that become lists of a fixed size.
    vector_lengths: dict[str, int] = {}


class FileCopy(Struct, frozen=True, gc=False):
    """A durable copy of one data file of the table."""

    name: str
    size_bytes: int
    row_count: int


class Receipt(Struct, frozen=True, gc=False):
    """The result of a `CopyTask`. `copy` is None if the lists did not fit the schema."""

    copy: FileCopy | None
    # For each column of vectors that has a value in the file.
    vector_lengths: dict[str, int] = {}


class Retirement(Struct, frozen=True):
    """The files that a generation has removed, which only earlier versions of the target use."""

    generation: int
    time_s: float
    copies: list[FileCopy]


class ExportRecord(Struct, frozen=True, kw_only=True):
    """The target's content in one generation. Generation 0 only claims an empty target."""

    format: str
    table_id: str
    record_version: int = _RECORD_VERSION
    # The `TargetFormat.file_version` of `copies`.
    file_version: int = 0
    generation: int = 0
    table_version: int = -1
    deletion_marker: str = ""
    location: str = ""
    follows_deletion: bool = False
    schema: ExportSchema = ExportSchema()
    # Whether the schema has changed so that all files are new.
    has_new_schema: bool = False
    # Otherwise, the columns that are new or have their first type. Earlier files have no value.
    added_columns: list[str] = []
    # By the path of the data file in the table.
    copies: dict[str, FileCopy] = {}
    vector_lengths: dict[str, dict[str, int]] = {}
    # Those of the previous generation that this one lacks.
    removed_copies: list[FileCopy] = []
    # The target keeps the versions from this generation on, and the files that they need.
    first_generation: int = 0
    retirements: list[Retirement] = []

    def list_added_copies(self) -> list[FileCopy]:
        copies = self.copies.values()
        return [copy for copy in copies if get_generation(copy.name) == self.generation]

    def list_retained_names(self) -> set[str]:
        retired = (copy for retirement in self.retirements for copy in retirement.copies)
        return {copy.name for copy in (*self.copies.values(), *retired)}


class CopyTask(Struct, frozen=True, kw_only=True):
    """The copying of any of the table's files for one generation."""

    table_uri: str
    target_uri: str
    format: str
    generation: int
    schema: ExportSchema
    # The result of `TargetFormat.plan_schema`.
    target_schema: str = ""
    file_version: int = 0

    def build_receipt_path(self, source_path: str) -> str:
        key = repr((source_path, self.schema.delta_schema, self.schema.vector_lengths))
        key += self.target_schema + str(self.file_version or "")
        return f"{RECEIPT_DIRECTORY}/{build_name(self.generation, key)}"


def build_name(generation: int, key: str | None = None) -> str:
    """Return a name that is a function of `key`, or else random."""
    digest = os.urandom(16) if key is None else hashlib.sha256(key.encode()).digest()[:16]
    return f"part-{generation:08d}-{digest.hex()}"


def find_name(path: str) -> str | None:
    """Return the result of `build_name` that is in `path`, if there is one."""
    match = _NAME_PATTERN.search(path)
    return match["name"] if match else None


def get_generation(name: str) -> int:
    return int(name.split("-")[1])


def find_last_generation(target: TableStore) -> int | None:
    return max(_list_generations(target), default=None)


def load_record(target: TableStore) -> ExportRecord | None:
    """Return the record of the last generation, or None if `target` has none."""
    while (generation := find_last_generation(target)) is not None:
        path = build_record_path(generation)
        with suppress(ObjectNotFoundError):  # A later generation has replaced it.
            record = decode_object(target.read(path), ExportRecord, f"{target.display_uri}/{path}")
            if record.record_version > _RECORD_VERSION:
                raise TableError(
                    f"a later release has written the export at {target.display_uri}. "
                    "Upgrade Headrace."
                )
            return record
    return None


def propose_record(target: TableStore, record: ExportRecord) -> None:
    """Create `record` unless its generation exists. Only `load_record` shows which one counts."""
    target.put_if_absent(build_record_path(record.generation), encode_object(record))


def delete_earlier_records(target: TableStore, generation: int) -> None:
    generations = _list_generations(target)
    target.delete([build_record_path(item) for item in generations if item < generation])


def _list_generations(target: TableStore) -> list[int]:
    return [int(name) for name in target.list_names(RECORD_DIRECTORY) if name.isdecimal()]


def build_record_path(generation: int) -> str:
    return f"{RECORD_DIRECTORY}/{generation:08d}"
