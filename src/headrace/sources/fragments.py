"""Fragments: the Parquet files to which every source is reduced, in place or in the spool."""

import hashlib
from collections.abc import Callable, Generator, Iterable
from dataclasses import dataclass, field
from itertools import chain
from typing import IO, BinaryIO

import numpy as np
import pyarrow as pa
import pyarrow.parquet as pq
from numpy.typing import NDArray
from pyroaring import BitMap

from headrace.partitions import group_batches
from headrace.sources.block_decoder import BLOCK_BYTES, BlockDecoder
from headrace.sources.columns import KeyColumns
from headrace.sources.failures import translate_errors
from headrace.sources.hive import Partition
from headrace.sources.spool import Spool
from headrace.sources.url_ids import UrlIds
from headrace.sources.versions import ObjectVersion, check_version, wait_for_timestamp_change
from headrace.storage.reader import is_remote_file
from headrace.storage.store import open_object
from headrace.storage.uri import is_object_store, redact_text
from headrace.units import MIB

MAX_BLOCK_ROW_COUNT = 65536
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
    """A Parquet row group, which is decoded from its start.

    Attributes:
        row_count: The number of its selected rows.
        start: The index in the file of its first row.
        mask: Whether each of its rows is selected. None if all are.
    """

    index: int
    row_count: int
    start: int
    mask: pa.BooleanArray | None = None


@dataclass(frozen=True, kw_only=True)
class Fragment:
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
        columns: The columns or JSON keys that blocks have. None if they have all.
        hidden_columns: Those of `columns` that neither a row nor its default version includes.
        unique_columns: The columns of `unique_by`.
        unique_types: The type of each of `unique_columns`. It is null for a partition column,
            for a column without values in the selected rows, and for a JSON key without finite
            floats or with a string such as "1.10".
        is_json: The file has `JSON_COLUMN`. Only a fragment with a selection sets this.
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
    columns: list[str] | None = None
    hidden_columns: list[str] = field(default_factory=list)
    unique_columns: list[str] = field(default_factory=list)
    unique_types: list[pa.DataType] = field(default_factory=list)
    is_json: bool = False

    @property
    def is_delimited(self) -> bool:
        """Whether the user's file is text in which every value is a string."""
        return self.row_numbers is not None and not self.is_json

    def describe_selection(self) -> list[object]:
        """Return what a selection adds to the identity of this fragment, if it has one."""
        masks = [
            (group.index, hashlib.sha256(np.packbits(np.asarray(group.mask)).data).hexdigest())
            for group in self.row_groups
            if group.mask is not None
        ]
        if self.columns is None:
            return [masks] if masks else []
        return [masks, self.columns, self.hidden_columns, sorted(self.renames.items())]

    def describe_row(self, row_index: int) -> str:
        for group in self.row_groups:
            if row_index < group.row_count:
                if group.mask is not None:
                    row_index = int(np.flatnonzero(group.mask)[row_index])
                row_index += group.start
                break
            row_index -= group.row_count
        row_number = row_index + 1 if self.row_numbers is None else self.row_numbers[row_index]
        return f"row {row_number} of {redact_text(self.name)}"

    def iterate_batches(
        self, row_groups: Iterable[RowGroup], column_names: list[str] | None
    ) -> Generator[pa.RecordBatch, None, None]:
        """Yield the rows of `row_groups`. No batch comes from another version of the file."""
        names = self.columns if column_names is None else column_names
        stored_names, partition = None, self.partition
        if names is not None:
            partition = {name: value for name, value in partition.items() if name in names}
            stored_names = sorted(set(names).difference(partition))
            if self.is_json:
                stored_names = None
        with translate_errors(self.name), self.file.open() as file:
            try:
                reader = _open_parquet(file)
                self.file.check_unchanged()
                # Ids rarely repeat. Remote URIs are not measured either, because a second read of
                # each dictionary would end the readahead of the passes over the keys.
                keys = self.keys
                short_columns = keys if is_remote_file(file) else [keys.id or keys.uri]
                decoder = BlockDecoder(file, reader, stored_names, short_columns)
                for row_group in row_groups:
                    row_count = 0
                    for batch in decoder.iterate_blocks(row_group.index, MAX_BLOCK_ROW_COUNT):
                        if not self.file.pins_version:
                            self.file.check_unchanged()
                        start, row_count = row_count, row_count + len(batch)
                        if row_group.mask is not None:
                            indices = np.flatnonzero(row_group.mask[start:row_count])
                            if not len(indices):
                                continue
                            batch = take_rows(batch, indices)
                        for name, value in partition.items():
                            batch = batch.append_column(name, pa.repeat(value, len(batch)))
                        yield batch
                    mask = row_group.mask
                    declared_count = row_group.row_count if mask is None else len(mask)
                    if row_count != declared_count:
                        raise ValueError(
                            f"row group {row_group.index} has {row_count} rows, "
                            f"but the footer declares {declared_count}"
                        )
            except Exception:
                # An overwritten file looks corrupt, so report the overwrite if there was one.
                self.file.check_unchanged()
                raise


def take_rows(batch: pa.RecordBatch, row_indices: NDArray[np.integer]) -> pa.RecordBatch:
    """Return the rows at `row_indices`, which are strictly increasing and not empty."""
    if row_indices[-1] - row_indices[0] < len(row_indices):
        return batch.slice(row_indices[0], len(row_indices))
    try:
        return batch.take(row_indices)
    except pa.ArrowNotImplementedError:
        # There is no take kernel for string and binary views.
        runs = np.split(row_indices, np.flatnonzero(np.diff(row_indices) > 1) + 1)
        return pa.concat_batches([batch.slice(run[0], len(run)) for run in runs])


def read_footer(file: SpooledFile | ExternalFile) -> tuple[pa.Schema, list[RowGroup]]:
    """Return the schema of `file` and its row groups that are not empty."""
    with file.open() as stream:
        reader = _open_parquet(stream)
    file.check_unchanged()
    row_groups, start = [], 0
    for index in range(reader.num_row_groups):
        metadata = reader.metadata.row_group(index)
        if metadata.num_rows:
            row_groups.append(RowGroup(index, metadata.num_rows, start))
            start += metadata.num_rows
    return reader.schema_arrow, row_groups


def build_spooled_fragment(
    name: str, batches: Iterable[pa.RecordBatch], id_column: str | None, spool: Spool
) -> Fragment:
    """Return a fragment with the rows of `batches`, which have the column "uri"."""
    with translate_errors(name):
        file = spool_batches(spool, batches)
        _, row_groups = read_footer(file)
    return Fragment(name=name, file=file, row_groups=row_groups, keys=KeyColumns(id_column, "uri"))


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
