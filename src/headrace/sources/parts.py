"""Parts: the Parquet files to which every source is reduced, in place or in the spool."""

import hashlib
from collections.abc import Callable, Generator, Iterable
from dataclasses import dataclass, field
from itertools import chain
from typing import IO, BinaryIO

import pyarrow as pa
import pyarrow.parquet as pq
from pyroaring import BitMap

from headrace.partitions import group_batches
from headrace.sources.columns import KeyColumns
from headrace.sources.failures import translate_errors
from headrace.sources.hive import Partition
from headrace.sources.spool import Spool
from headrace.sources.url_ids import UrlIds
from headrace.sources.versions import ObjectVersion, check_version, wait_for_timestamp_change
from headrace.storage.store import open_object
from headrace.storage.uri import is_object_store, redact_text
from headrace.units import MIB

MAX_BLOCK_ROW_COUNT = 65536
BLOCK_BYTES = 8 * MIB
READ_BUFFER_BYTES = MIB


class SpooledFile:
    """A private, immutable file. Its `version` is the digest of its content."""

    pins_version = True

    def __init__(self, spool: Spool, write_content: Callable[[IO[bytes]], object]) -> None:
        self._spool = spool
        self._extent = spool.append(write_content)
        digest = hashlib.sha256()
        with self.open() as file:
            while data := file.read(READ_BUFFER_BYTES):
                digest.update(data)
        self.version = digest.hexdigest()

    def open(self) -> BinaryIO:
        return self._spool.open_extent(self._extent)

    def check_unchanged(self) -> None:
        """Do nothing, because no other process can write to the spool."""


class ExternalFile:
    """A file of the user's that is read in place, and may be overwritten at any time.

    Attributes:
        pins_version: Reads of an open file fail rather than return bytes of another version.
    """

    def __init__(self, uri: str, version: ObjectVersion) -> None:
        wait_for_timestamp_change(uri)
        self._uri = uri
        self.version = version
        self.pins_version = is_object_store(uri)

    def open(self) -> BinaryIO:
        return open_object(self._uri)

    def check_unchanged(self) -> None:
        check_version(self._uri, self.version)


@dataclass(frozen=True)
class RowGroup:
    """A Parquet row group, which is decoded from its start in blocks of `block_row_count`."""

    index: int
    row_count: int
    block_row_count: int


@dataclass(frozen=True, kw_only=True)
class Part:
    """A Parquet file and how to interpret its rows.

    Attributes:
        name: The user's file or source, for messages.
        version_column: The column that alone decides the version of a row.
        base_uri: The directory that relative paths resolve against. None if URIs are final.
        renames: The name that rows have for a column, where the file spells it differently.
        row_numbers: The number of each row in the user's file. None if they count from 1.
        partition: The columns that the file lacks because its directories name their values.
        withdrawn_ids: Inputs that the source no longer has, and whose outcomes the job deletes.
        url_ids: Converts the ids if they are the URIs by default.
    """

    name: str
    file: SpooledFile | ExternalFile
    row_groups: list[RowGroup]
    keys: KeyColumns
    version_column: str | None = None
    base_uri: str | None = None
    renames: dict[str, str] = field(default_factory=dict)
    row_numbers: BitMap | None = None
    partition: Partition = field(default_factory=dict)
    withdrawn_ids: list[str] = field(default_factory=list)
    url_ids: UrlIds | None = None

    def describe_row(self, row_index: int) -> str:
        row_number = row_index + 1 if self.row_numbers is None else self.row_numbers[row_index]
        return f"row {row_number} of {redact_text(self.name)}"

    def iterate_batches(
        self, row_groups: Iterable[RowGroup], column_names: list[str] | None
    ) -> Generator[pa.RecordBatch, None, None]:
        """Yield the rows of `row_groups`. No batch comes from another version of the file."""
        stored_names = column_names and [
            name for name in column_names if name not in self.partition
        ]
        with translate_errors(self.name), self.file.open() as file:
            try:
                reader = _open_parquet(file)
                self.file.check_unchanged()
                for row_group in row_groups:
                    row_count = 0
                    for batch in reader.iter_batches(
                        row_group.block_row_count,
                        [row_group.index],
                        stored_names,
                        use_threads=False,
                    ):
                        if not self.file.pins_version:
                            self.file.check_unchanged()
                        row_count += len(batch)
                        for name, value in self.partition.items():
                            batch = batch.append_column(name, pa.repeat(value, len(batch)))
                        yield batch
                    if row_count != row_group.row_count:
                        raise ValueError(
                            f"row group {row_group.index} has {row_count} rows, "
                            f"but the footer declares {row_group.row_count}"
                        )
            except Exception:
                # An overwritten file looks corrupt, so report the overwrite if there was one.
                self.file.check_unchanged()
                raise


def read_footer(file: SpooledFile | ExternalFile) -> tuple[pa.Schema, list[RowGroup]]:
    """Return the schema of `file` and its row groups that are not empty."""
    with file.open() as stream:
        reader = _open_parquet(stream)
    file.check_unchanged()
    row_groups = []
    for index in range(reader.num_row_groups):
        metadata = reader.metadata.row_group(index)
        if metadata.num_rows:
            fitting_count = metadata.num_rows * BLOCK_BYTES // max(1, metadata.total_byte_size)
            block_row_count = min(fitting_count + 1, MAX_BLOCK_ROW_COUNT)
            row_groups.append(RowGroup(index, metadata.num_rows, block_row_count))
    return reader.schema_arrow, row_groups


def build_spooled_part(
    name: str, batches: Iterable[pa.RecordBatch], id_column: str | None, spool: Spool
) -> Part:
    """Return a part with the rows of `batches`, which have the column "uri"."""
    with translate_errors(name):
        file = spool_batches(spool, batches)
        _, row_groups = read_footer(file)
    return Part(name=name, file=file, row_groups=row_groups, keys=KeyColumns(id_column, "uri"))


def spool_batches(
    spool: Spool, batches: Iterable[pa.RecordBatch], compression: str = "lz4"
) -> SpooledFile:
    """Store `batches`, which have one schema, as a Parquet file in `spool`."""

    def write_content(file: IO[bytes]) -> None:
        tables = group_batches(batches, BLOCK_BYTES)
        first_table = next(tables, pa.table({}))
        options = {"use_dictionary": False, "write_statistics": False, "compression": compression}
        with pq.ParquetWriter(file, first_table.schema, **options) as writer:
            for table in chain([first_table], tables):
                writer.write_table(table, row_group_size=MAX_BLOCK_ROW_COUNT)

    return SpooledFile(spool, write_content)


def _open_parquet(file: BinaryIO) -> pq.ParquetFile:
    # Spark writes timestamps as INT96. As nanoseconds, those outside 1677 to 2262 would overflow.
    return pq.ParquetFile(
        file, buffer_size=READ_BUFFER_BYTES, pre_buffer=False, coerce_int96_timestamp_unit="us"
    )
