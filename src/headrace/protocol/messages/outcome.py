"""What becomes of an input: rows in a bundle, or failures that lead to an error entry."""

import struct
import threading
from itertools import compress

import msgspec
import zstandard
from msgspec import Struct
from msgspec.structs import replace
from pyroaring import BitMap

# The field path under which a comparison of two outputs reports another number of rows.
ROW_COUNT_PATH = ("row_index",)


class DataFile(Struct, frozen=True):
    """A durable Parquet file. `path` is relative to the table."""

    path: str
    size_bytes: int
    row_count: int
    # The `stats` of its action in the Delta log, by which readers skip the file.
    statistics: str = ""
    # If its rows replace earlier ones, the epoch that first wrote their inputs.
    first_epoch: int = 0


class Bundle(Struct, frozen=True, kw_only=True):
    """Durable files that hold all rows of the inputs at `positions`, and no other rows."""

    bundle_id: str
    positions: BitMap
    # The result of `pack_input_ids`, in ascending order of position.
    packed_input_ids: bytes
    files: list[DataFile]
    # The Delta schema of `files` as JSON, or None if there are no files.
    schema: str | None
    # For each of `files`, its number of rows of each input, in the order of `packed_input_ids`.
    row_counts: list[list[int]] = []
    # The rank of each input in the order of the stored rows, as a little-endian uint32, or empty.
    packed_ranks: bytes = b""
    # Whether each input has exactly `schema`. Otherwise it may have types of other inputs too.
    has_exact_schema: bool = False
    table_index: int = 0

    @property
    def row_count(self) -> int:
        return sum(map(sum, self.row_counts))

    def list_ranks(self) -> list[int]:
        return [rank for (rank,) in struct.iter_unpack("<I", self.packed_ranks)]

    def select_inputs(self, positions: BitMap) -> "Bundle":
        """Return the part at `positions`. Files that also hold other rows must then be copied."""
        if self.positions <= positions:
            return self
        is_selected = [position in positions for position in self.positions]
        input_ids = compress(unpack_input_ids(self.packed_input_ids), is_selected)
        row_counts = [list(compress(counts, is_selected)) for counts in self.row_counts]
        ranks = list(compress(self.list_ranks(), is_selected))
        new_ranks = {rank: index for index, rank in enumerate(sorted(ranks))}
        return replace(
            self,
            positions=self.positions & positions,
            packed_input_ids=pack_input_ids(list(input_ids)),
            files=list(compress(self.files, map(any, row_counts))),
            row_counts=list(filter(any, row_counts)),
            packed_ranks=struct.pack(f"<{len(ranks)}I", *map(new_ranks.get, ranks)),
        )

    def locate_output(self, position: int) -> "OutputFiles":
        index = self.positions.rank(position) - 1
        pairs = zip(self.files, self.row_counts, strict=True)
        sizes = {file.path: file.size_bytes for file, counts in pairs if counts[index]}
        return OutputFiles(self.schema, tuple(sizes), size_bytes=sum(sizes.values()))


class OutputFiles(Struct, frozen=True, tag=True, array_like=True):
    """Where the rows of one input are: their Delta schema and their files."""

    schema: str | None
    paths: tuple[str, ...]
    # The input has further rows, which a replay with `max_row_count` has omitted.
    is_prefix: bool = False
    # For a replay: the SHA-256 of each file. The coordinator reads equal files only once.
    file_digests: tuple[bytes, ...] = ()
    # The size of all its files, or 0 if that is unknown. A small file then takes one request.
    size_bytes: int = 0


class TypeCheck(Struct, frozen=True):
    """The inputs that the table's schema cannot hold, as their number for each Delta schema."""

    input_counts: dict[str, int]
    # Whether they may get error entries if more inputs have the table's types.
    may_reject: bool
    # Whether the table may take their types if fewer inputs have its own.
    may_retype: bool = True


class ErrorEntry(Struct, frozen=True, kw_only=True):
    """A row of the error table, and the manifest position of its input."""

    position: int
    input_id: str
    uri: str
    stage: str
    error_type: str
    message: str
    traceback: str
    attempt_count: int
    # Whether an outage or a lost worker could explain it.
    is_retryable: bool = False
    # The later jobs in which the input has failed again, and the Unix time of its last failure.
    retry_count: int = 0
    failure_time_s: int | None = None


class _Decompressors(threading.local):
    """One context per thread, because creating one takes longer than unpacking a bundle."""

    def __init__(self) -> None:
        self.context = zstandard.ZstdDecompressor()


_decompressors = _Decompressors()
_ID_DECODER = msgspec.msgpack.Decoder(list[str])


def pack_input_ids(input_ids: list[str]) -> bytes:
    """Compress `input_ids`, so that the coordinator can store them without parsing them."""
    return zstandard.compress(msgspec.msgpack.encode(input_ids), 1)


def unpack_input_ids(packed: bytes) -> list[str]:
    """Invert `pack_input_ids`."""
    return _ID_DECODER.decode(_decompressors.context.decompress(packed))
