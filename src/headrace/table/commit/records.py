"""Commit records: the immutable objects that say which inputs each commit covers."""

import hashlib
import itertools
import struct
from collections.abc import Iterable, Iterator, Sequence
from enum import IntEnum
from typing import Any, TypeVar

import msgspec
import zstandard
from msgspec import Struct, field
from pyroaring import BitMap

from headrace.errors import TableError
from headrace.protocol.messages.outcome import ErrorEntry, pack_input_ids
from headrace.table.commit.pipelines import PipelineFingerprint

T = TypeVar("T")

# The `txn` actions of the output table. The error table has only the record id.
EPOCH_TRANSACTION = "headrace.epoch"
RECORD_ID_TRANSACTION = "headrace.recordId"
OWNER_TRANSACTION = "headrace.owner"
OUTPUT_COUNT_TRANSACTION = "headrace.outputCount"
# Each deletion draws a new one, by which an export knows when to erase its older versions. A
# restored table would repeat a counter.
DELETION_TRANSACTION = "headrace.deletionId"
# `Summary.replacement_count`. Unlike a transaction, a property is reverted by RESTORE.
REPLACEMENT_COUNT_PROPERTY = "headrace.replacementCount"


class Outcome(IntEnum):
    """What the index says about an input."""

    NONE = 1
    OUTPUT = 2
    ERROR = 3
    # Another program added or removed rows of the input, so the table may have any part of them.
    DAMAGED = 4


class IndexEntry(Struct, frozen=True, kw_only=True, omit_defaults=True, gc=False):
    """Facts about a group of inputs. The index is the sequence of all committed entries."""

    packed_input_ids: bytes = pack_input_ids([])
    # Supersedes the earlier outcome of each input. None leaves it unchanged.
    outcome: Outcome | None = None
    # The version of each input as a little-endian uint64. Empty or 0 means unknown.
    packed_versions: bytes = b""
    # The index in `Summary.pipelines` of the pipeline that produced the outcome.
    revision: int = 0
    # The rows of each input that each file gains. A file can have several entries.
    row_counts: dict[str, list[int]] = {}
    # `Bundle.packed_ranks`. If it is empty, readers assume the order of the ids.
    packed_ranks: bytes = b""
    removed_paths: list[str] = []
    # The only file of `row_counts` starts with the rows of the removed ones, and may lose some.
    is_copy: bool = False
    # Whether the files were added and removed by a commit that replaced or deleted rows.
    is_replacement: bool = False
    # In the first entry of such a commit, `Summary.replacement_count` after it.
    replacement_number: int = 0


class Progress(Struct, frozen=True):
    """The manifest positions that have an output, have an error entry or repeat another row."""

    outputs: BitMap = field(default_factory=BitMap)
    errors: BitMap = field(default_factory=BitMap)
    duplicates: BitMap = field(default_factory=BitMap)
    # Those of `outputs` and `errors` whose outcome is outdated or damaged, and must be replaced.
    stale: BitMap = field(default_factory=BitMap)

    def copy(self) -> "Progress":
        """Return a copy whose bitmaps are run-length encoded."""
        bitmaps = [bitmap.copy() for bitmap in msgspec.structs.astuple(self)]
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
    # Whether the index has changed in a way that `progress` does not reflect.
    is_progress_outdated: bool = False
    # The number of times that `progress` was computed from the index.
    audit_count: int = 0
    # The pipelines that have written the table, and the index of the current one.
    pipelines: list[PipelineFingerprint] = []
    revision: int = 0
    # The digest of the files that are live according to the index. None in format version 1.
    file_digest: int | None = None
    # The number of commits that have replaced or deleted rows.
    replacement_count: int = 0
    # False if a release whose deletions could leave rows behind has written a snapshot since the
    # last `mark_leftover_rows`. Such a release omits this field.
    has_checked_deletions: bool = False
    table_totals: Totals = Totals()
    # `compute_file_digest` of the input ids in the error table.
    error_digest: int = 0
    # The last record that has changed error entries, or 0 if an earlier release has omitted this.
    error_record_id: int = 0
    # The last `ErrorTable.find_missed_record` for which the entries have been made stale.
    missed_record_id: int = 0
    # The job that committed last.
    job_id: str | None = None
    job_totals: Totals = Totals()
    job_errors: BitMap = field(default_factory=BitMap)
    job_changed_count: int = 0
    # The id, totals and changed count of the last earlier job with outcomes, which may continue.
    previous_job: tuple[str | None, Totals, int] = (None, Totals(), 0)
    # The epoch of the last final commit. No later commit adds a file of this or an earlier epoch.
    final_epoch: int = 0
    # The value of `final_epoch` when the job began. The job collects the orphans of later epochs.
    collected_epoch: int = 0
    # The archives that hold the index entries and file paths of pruned records.
    archive_ids: list[int] = []
    # The object with the stored inputs. 0 stands for the `replay.json` of earlier releases.
    stored_inputs_id: int = 0

    def set_job(self, job_id: str) -> None:
        """Make the fields of the last job describe `job_id`."""
        if job_id == self.job_id:
            return
        counts = self.previous_job[1:] if self.previous_job[0] == job_id else (Totals(), 0)
        if self.job_totals != Totals():
            self.previous_job = (self.job_id, self.job_totals, self.job_changed_count)
        self.job_id, self.job_errors, self.collected_epoch = job_id, BitMap(), self.final_epoch
        self.job_totals, self.job_changed_count = counts

    def list_current_revisions(self) -> list[int]:
        """Return `revision` and those that it has kept. Outcomes of any other one are stale."""
        revisions = {self.revision}
        for index in reversed(range(len(self.pipelines))):
            if index in revisions:
                revisions.update(self.pipelines[index].kept_revisions)
        return sorted(revisions, reverse=True)


class ManifestChange(Struct, frozen=True):
    """The progress of a manifest that replaces the previous one."""

    fingerprint: str
    progress: Progress
    # The number of rows in the error table, including those of inputs outside this manifest.
    error_count: int
    error_digest: int = 0


class Change(Struct, frozen=True, kw_only=True, omit_defaults=True):
    """What one commit adds."""

    job_id: str
    outputs: BitMap = field(default_factory=BitMap)
    entries: list[IndexEntry] = []
    # Format version 1 has these instead of `entries`.
    packed_input_ids: list[bytes] = []
    file_paths: list[str] = []
    # The numbers of rows of `outputs`, and of the rows that the commit replaces or deletes.
    row_count: int = 0
    removed_row_count: int = 0
    # The `deletionTimestamp` of the commit's remove actions, which identifies them.
    removal_time_ms: int = 0
    errors: list[ErrorEntry] = []
    # The inputs whose earlier error entries this commit replaces.
    replaced_ids: list[str] = []
    manifest: ManifestChange | None = None
    # The earlier outcomes of the positions that a growing manifest has gained.
    appended_progress: Progress | None = None
    is_final: bool = False


class Record(Struct, frozen=True):
    """A change and the state that it applies to."""

    change: Change
    # Either a snapshot, or the ids of the records from the last one with a snapshot onward.
    base: Summary | list[int]
    # The record that this one follows. Format version 1 did not store it.
    parent_id: int | None = None


def get_record_epoch(record_id: int) -> int:
    return record_id >> 32


def apply_change(summary: Summary, record_id: int, change: Change) -> None:
    """Update `summary` in place. Commits and recovery both use this function."""
    summary.set_job(change.job_id)
    if change.manifest:
        previous, progress = summary.progress, change.manifest.progress.copy()
        # An upgrade can change the fingerprint of a manifest whose positions stay the same.
        is_unmoved = (previous.outputs, previous.errors) == (progress.outputs, progress.errors)
        if is_unmoved or summary.manifest_fingerprint == change.manifest.fingerprint:
            stale_count = len(summary.job_errors & progress.stale)
            summary.job_totals = summary.job_totals.add_counts(0, -stale_count, 0)
        summary.manifest_fingerprint = change.manifest.fingerprint
        summary.progress = progress
        summary.is_progress_outdated = False
        summary.job_errors = summary.job_errors - progress.stale if is_unmoved else BitMap()
        summary.error_digest = change.manifest.error_digest
        summary.table_totals = msgspec.structs.replace(
            summary.table_totals, error_count=change.manifest.error_count
        )
    if appended := change.appended_progress:
        for name in appended.__struct_fields__:
            getattr(summary.progress, name).update(getattr(appended, name))
    summary.error_digest ^= compute_file_digest(
        [*change.replaced_ids, *(entry.input_id for entry in change.errors)]
    )
    if change.errors or change.replaced_ids:
        summary.error_record_id = record_id
    summary.replacement_count = count_replacements(summary, change)
    if change.is_final:
        summary.final_epoch = get_record_epoch(record_id)
    if summary.file_digest is not None:
        summary.file_digest ^= compute_file_digest(
            path for entry in change.entries for path in (*entry.row_counts, *entry.removed_paths)
        )
    outputs, stale = summary.progress.outputs, summary.progress.stale
    error_positions = BitMap(entry.position for entry in change.errors)
    added_output_count, stale_count = count_added_outputs(summary, change), len(stale)
    outputs |= change.outputs
    outputs -= error_positions
    stale -= change.outputs | error_positions
    summary.job_changed_count += stale_count - len(stale)
    summary.table_totals = summary.table_totals.add_counts(
        added_output_count,
        _update_errors(summary.progress.errors, change),
        change.row_count - change.removed_row_count,
    )
    totals = summary.job_totals.add_counts(
        len(change.outputs), _update_errors(summary.job_errors, change), change.row_count
    )
    # `job_errors` lacks the entries whose positions have moved, so it misses their replacement.
    error_count = min(totals.error_count, summary.progress.errors.difference_cardinality(stale))
    summary.job_totals = msgspec.structs.replace(totals, error_count=error_count)


def iterate_file_contents(
    entries: Iterable[IndexEntry], file_numbers: dict[str, list[int]]
) -> Iterator[tuple[int, IndexEntry, list[int]]]:
    """Yield a file number, an entry and its row counts for that file.

    A copy takes over the numbers of its sources, and the rows in a file are the sum over its
    numbers. `file_numbers` holds those of the files that are live after the entries so far.
    """
    new_numbers = itertools.count()
    for entry in entries:
        freed = [number for path in entry.removed_paths for number in file_numbers.pop(path, ())]
        for path, row_counts in entry.row_counts.items():
            if path not in file_numbers:
                file_numbers[path] = freed if entry.is_copy else [next(new_numbers)]
            yield file_numbers[path][0], entry, row_counts


def count_added_outputs(summary: Summary, change: Change) -> int:
    """Return the effect of `change` on the number of inputs with an output."""
    outputs = summary.progress.outputs
    return len(change.outputs - outputs) - sum(entry.position in outputs for entry in change.errors)


def count_replacements(summary: Summary, change: Change) -> int:
    """Return `summary.replacement_count` after `change`."""
    return max([summary.replacement_count, *(entry.replacement_number for entry in change.entries)])


def compute_file_digest(paths: Iterable[str]) -> int:
    """Return a digest of a set of files. XOR with that of a subset adds or removes the subset."""
    digest = 0
    for path in paths:
        digest ^= int.from_bytes(hashlib.blake2b(path.encode(), digest_size=8).digest())
    return digest


def pack_versions(versions: Sequence[int]) -> bytes:
    return struct.pack(f"<{len(versions)}Q", *versions)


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
