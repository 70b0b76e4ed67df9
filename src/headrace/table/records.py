"""Commit records: the immutable objects that say which inputs each commit covers."""

from typing import Any, TypeVar

import msgspec
import zstandard
from msgspec import Struct, field
from pyroaring import BitMap

from headrace.errors import TableError
from headrace.protocol.outcome import ErrorEntry

T = TypeVar("T")

# The `txn` actions of the output table. The error table has only the record id.
EPOCH_TRANSACTION = "headrace.epoch"
RECORD_ID_TRANSACTION = "headrace.recordId"
OUTPUT_COUNT_TRANSACTION = "headrace.outputCount"


class Progress(Struct, frozen=True):
    """The manifest positions that have an output, have an error entry or repeat another row."""

    outputs: BitMap = field(default_factory=BitMap)
    errors: BitMap = field(default_factory=BitMap)
    duplicates: BitMap = field(default_factory=BitMap)

    def copy(self) -> "Progress":
        """Return a copy whose bitmaps are run-length encoded."""
        bitmaps = [self.outputs.copy(), self.errors.copy(), self.duplicates.copy()]
        for bitmap in bitmaps:
            bitmap.run_optimize()
        return Progress(*bitmaps)


class Totals(Struct, frozen=True):
    """The numbers of inputs with an output, of error entries and of output rows."""

    committed_count: int = 0
    error_count: int = 0
    row_count: int = 0

    def add_counts(self, committed_count: int, error_count: int, row_count: int) -> "Totals":
        return Totals(
            self.committed_count + committed_count,
            self.error_count + error_count,
            self.row_count + row_count,
        )


class Summary(Struct, kw_only=True):
    """The result of applying a sequence of records."""

    manifest_fingerprint: str | None = None
    progress: Progress = field(default_factory=Progress)
    table_totals: Totals = Totals()
    # The job that committed last.
    job_id: str | None = None
    job_totals: Totals = Totals()
    job_errors: BitMap = field(default_factory=BitMap)
    # The epoch of the last final commit. No later commit adds a file of this or an earlier epoch.
    final_epoch: int = 0
    # The value of `final_epoch` when the job began. The job collects the orphans of later epochs.
    collected_epoch: int = 0
    # The archives that hold the input ids and file paths of pruned records.
    archive_ids: list[int] = []


class ManifestChange(Struct, frozen=True):
    """The progress of a manifest that replaces the previous one."""

    fingerprint: str
    progress: Progress
    # The number of rows in the error table, including those of inputs outside this manifest.
    error_count: int


class Change(Struct, frozen=True, kw_only=True, omit_defaults=True):
    """What one commit adds."""

    job_id: str
    outputs: BitMap = field(default_factory=BitMap)
    packed_input_ids: list[bytes] = []
    file_paths: list[str] = []
    row_count: int = 0
    errors: list[ErrorEntry] = []
    # The inputs whose earlier error entries this commit replaces.
    replaced_ids: list[str] = []
    manifest: ManifestChange | None = None
    is_final: bool = False


class Record(Struct, frozen=True):
    """A change and the state that it applies to."""

    change: Change
    # Either a snapshot, or the ids of the records from the last one with a snapshot onward.
    base: Summary | list[int]


def build_record_id(epoch: int, previous_id: int) -> int:
    """Return the id that follows `previous_id`. No two epochs use the same id."""
    return max(epoch << 32, previous_id) + 1


def get_record_epoch(record_id: int) -> int:
    return record_id >> 32


def apply_change(summary: Summary, record_id: int, change: Change) -> None:
    """Update `summary` in place. Commits and recovery both use this function."""
    if change.job_id != summary.job_id:
        summary.job_id, summary.job_totals, summary.job_errors = change.job_id, Totals(), BitMap()
        summary.collected_epoch = summary.final_epoch
    if change.manifest:
        summary.manifest_fingerprint = change.manifest.fingerprint
        summary.progress = change.manifest.progress.copy()
        summary.job_errors = BitMap()
        summary.table_totals = msgspec.structs.replace(
            summary.table_totals, error_count=change.manifest.error_count
        )
    if change.is_final:
        summary.final_epoch = get_record_epoch(record_id)
    outputs = summary.progress.outputs
    outputs |= change.outputs
    summary.table_totals = summary.table_totals.add_counts(
        len(change.outputs), _update_errors(summary.progress.errors, change), change.row_count
    )
    summary.job_totals = summary.job_totals.add_counts(
        len(change.outputs), _update_errors(summary.job_errors, change), change.row_count
    )


def _update_errors(positions: BitMap, change: Change) -> int:
    """Apply `change` to the error `positions` and return the difference in their number."""
    previous_count = len(positions)
    positions -= change.outputs
    positions |= BitMap(entry.position for entry in change.errors)
    return len(positions) - previous_count


def encode_object(value: object) -> bytes:
    """Return `value` as MessagePack in a Zstandard frame with a checksum."""
    packed = msgspec.msgpack.encode(value, enc_hook=BitMap.serialize)
    return zstandard.ZstdCompressor(level=1, write_checksum=True).compress(packed)


def decode_object(data: bytes, object_type: type[T], uri: str) -> T:
    """Invert `encode_object`. `uri` names the object in the error for corrupt `data`."""
    try:
        packed = zstandard.decompress(data)
        return msgspec.msgpack.decode(packed, type=object_type, dec_hook=_decode_bitmap)
    except (zstandard.ZstdError, msgspec.DecodeError) as error:
        raise TableError(f"{uri} is corrupt: {error}") from error


def _decode_bitmap(_: type, data: Any) -> BitMap:
    return BitMap.deserialize(data)
