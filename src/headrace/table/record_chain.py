"""The committed records of a table: a snapshot, the changes since, and archives of older ids."""

from collections.abc import Iterator
from functools import partial
from typing import Literal, TypeVar

from msgspec.structs import replace

from headrace.protocol.outcome import unpack_input_ids
from headrace.table.delta_log import DeltaLog
from headrace.table.layout import PROGRESS_DIRECTORY
from headrace.table.records import (
    RECORD_ID_TRANSACTION,
    Change,
    Record,
    Summary,
    apply_change,
    decode_object,
    encode_object,
    get_record_epoch,
)
from headrace.table.table_store import TableStore, run_concurrently
from headrace.units import MIB

T = TypeVar("T")
ObjectKind = Literal["record", "ids", "files"]

# A chain that reaches either limit is replaced by a snapshot. They bound recovery time and memory.
MAX_CHAIN_LENGTH = 300
MAX_CHAIN_BYTES = 16 * MIB


class RecordChain:
    """The records that `log.state` points to.

    Reads raise `ObjectNotFoundError` if a later commit has pruned the object.
    """

    def __init__(self, store: TableStore, log: DeltaLog) -> None:
        self.summary = Summary()
        # The changes since the snapshot by record id, in commit order.
        self.changes: dict[int, Change] = {}
        self._store = store
        self._path_prefix = f"{PROGRESS_DIRECTORY}/{log.get_metadata().id}."
        self._size_bytes = 0
        if head_id := log.state.transactions.get(RECORD_ID_TRANSACTION):
            head = self.read_record(head_id)
            base_ids = head.base if isinstance(head.base, list) else []
            records = run_concurrently(partial(self.read_record, base_id) for base_id in base_ids)
            for record_id, record in zip([*base_ids, head_id], [*records, head], strict=True):
                self.apply_record(record_id, record)

    @property
    def head_id(self) -> int:
        return next(reversed(self.changes), 0)

    def read_record(self, record_id: int) -> Record:
        return self._read_object(record_id, "record", Record)

    def write_record(self, record_id: int, change: Change) -> Record:
        """Make a record of `change` durable. It has no effect until a log entry points to it."""
        objects: dict[ObjectKind, object] = {}
        if 0 < len(self.changes) < MAX_CHAIN_LENGTH and self._size_bytes < MAX_CHAIN_BYTES:
            record = Record(change, base=list(self.changes))
        elif packed_input_ids := self._get_packed_input_ids():
            objects = {"ids": packed_input_ids, "files": self._get_file_paths()}
            archive_ids = [*self.summary.archive_ids, record_id]
            record = Record(change, base=replace(self.summary, archive_ids=archive_ids))
        else:
            record = Record(change, base=self.summary)
        objects["record"] = record
        run_concurrently(
            partial(self._store.put, self._build_path(record_id, kind), encode_object(value))
            for kind, value in objects.items()
        )
        return record

    def apply_record(self, record_id: int, record: Record) -> None:
        """Advance the chain by a committed `record`."""
        if isinstance(record.base, Summary):
            self.summary, self.changes, self._size_bytes = record.base, {}, 0
        change = self.changes[record_id] = record.change
        apply_change(self.summary, record_id, change)
        self._size_bytes += sum(map(len, change.packed_input_ids))
        self._size_bytes += sum(
            len(error.message) + len(error.traceback) for error in change.errors
        )

    def iterate_output_ids(self) -> Iterator[list[str]]:
        """Yield the id of every input that has an output, under any manifest."""
        recent_ids = self._get_packed_input_ids()
        for archive_id in self.summary.archive_ids:
            yield from map(unpack_input_ids, self._read_object(archive_id, "ids", list[bytes]))
        yield from map(unpack_input_ids, recent_ids)

    def iterate_file_paths(self) -> Iterator[str]:
        """Yield at least every file ever committed with an epoch above `collected_epoch`."""
        for archive_id in self._get_file_archive_ids():
            yield from self._read_object(archive_id, "files", list[str])
        yield from self._get_file_paths()

    def prune_objects(self) -> None:
        """Delete the objects that precede the head and that it does not refer to.

        This is safe even after fencing: every later chain descends from this one, and the objects
        that it adds have higher ids.
        """
        referenced_paths = {
            *(self._build_path(record_id, "record") for record_id in self.changes),
            *(self._build_path(archive_id, "ids") for archive_id in self.summary.archive_ids),
            *(self._build_path(archive_id, "files") for archive_id in self._get_file_archive_ids()),
        }
        head_path = self._build_path(self.head_id, "record")
        paths = {info.path for info in self._store.list_objects(PROGRESS_DIRECTORY)}
        self._store.delete(
            [path for path in paths - referenced_paths if self._path_prefix < path < head_path]
        )

    def _get_packed_input_ids(self) -> list[bytes]:
        return [packed for change in self.changes.values() for packed in change.packed_input_ids]

    def _get_file_paths(self) -> list[str]:
        return [path for change in self.changes.values() for path in change.file_paths]

    def _get_file_archive_ids(self) -> list[int]:
        return [
            archive_id
            for archive_id in self.summary.archive_ids
            if get_record_epoch(archive_id) > self.summary.collected_epoch
        ]

    def _read_object(self, record_id: int, kind: ObjectKind, object_type: type[T]) -> T:
        path = self._build_path(record_id, kind)
        uri = f"{self._store.display_uri}/{path}"
        return decode_object(self._store.read(path), object_type, uri)

    def _build_path(self, record_id: int, kind: ObjectKind) -> str:
        return f"{self._path_prefix}{record_id:016x}.{kind}"
