"""The SSTables (immutable sorted files) of the index. Each is derived from consecutive archives.

Like a checkpoint, an SSTable is no step of the commit protocol: any process may write one, and a
search reads the archives that no SSTable covers. Archives are immutable and their list only grows,
so the ids of its first and last archive determine an SSTable's content.
"""

import logging
import os
import re
import tempfile
from collections.abc import Container, Iterator
from contextlib import contextmanager
from itertools import chain as chain_iterables
from pathlib import Path
from typing import NamedTuple

import pyarrow as pa
import pyarrow.parquet as pq

from headrace.errors import StorageError
from headrace.storage.failures import retry_while_unavailable
from headrace.table.commit.record_chain import RecordChain, load_chain
from headrace.table.delta.delta_log import DeltaLog
from headrace.table.delta.layout import INDEX_DIRECTORY
from headrace.table.delta.table_store import COMMAND_TIMEOUT_S, TableStore, delete_garbage
from headrace.table.index.rows import FILE_SCHEMA, IndexRows, convert_entries
from headrace.table.index.sorted_file import (
    SortedFile,
    open_index_file,
    read_row_group,
    write_sorted_file,
)
from headrace.table.maintenance.background import run_background_task
from headrace.units import MIB

logger = logging.getLogger(__name__)

# A larger SSTable is never merged again. It has about 20 million inputs.
MAX_MERGED_SSTABLE_BYTES = 512 * MIB
# An upper estimate, which sizes the partitions of a sort.
ROWS_PER_ARCHIVE = 1 << 19


class SSTable(NamedTuple):
    """Covers `archive_ids[start:stop]`."""

    start: int
    stop: int
    inputs_path: str
    size_bytes: int = 0

    @property
    def files_path(self) -> str:
        return self.inputs_path.removesuffix(".inputs") + ".paths"


class CorruptSSTableError(Exception):
    def __init__(self, sstable: SSTable) -> None:
        super().__init__(sstable.inputs_path)
        self.sstable = sstable


@contextmanager
def discard_if_corrupt(store: TableStore, sstable: SSTable) -> Iterator[None]:
    """If the block cannot decode `sstable`, delete it, so that `update_index` writes it again.

    Raises:
        CorruptPartError: In that case. The SSTable still exists if the store is read-only.
    """
    try:
        yield
    except (StorageError, MemoryError):
        raise
    except (pa.ArrowException, OSError, ValueError) as error:
        logger.warning("discarding %s of %s: %s", sstable.inputs_path, store.display_uri, error)
        delete_garbage([lambda: store.delete([sstable.inputs_path, sstable.files_path])])
        raise CorruptSSTableError(sstable) from error


def list_sstables(
    store: TableStore, chain: RecordChain, corrupt_sstables: Container[SSTable] = ()
) -> list[SSTable]:
    """Return the fewest SSTables that cover a prefix of the archives of `chain`, in order."""
    objects = sorted(_list_objects(store, chain))
    paths = {item.inputs_path for item in objects}
    longest_sstables = {
        sstable.start: sstable
        for sstable in objects
        if sstable.inputs_path.endswith(".inputs")
        and sstable.files_path in paths
        and sstable not in corrupt_sstables
    }
    sstables: list[SSTable] = []
    while sstable := longest_sstables.get(count_covered_archives(sstables)):
        sstables.append(sstable)
    return sstables


def count_covered_archives(sstables: list[SSTable]) -> int:
    return sstables[-1].stop if sstables else 0


def read_file_rows(store: TableStore, sstable: SSTable) -> pa.Table:
    source = pa.BufferReader(store.read(sstable.files_path))
    with discard_if_corrupt(store, sstable):
        file = open_index_file(source, FILE_SCHEMA)
        tables = [read_row_group(file, index) for index in range(file.num_row_groups)]
        return pa.concat_tables(tables)


def update_index(store: TableStore, scratch_directory: Path, *, is_merging: bool = True) -> None:
    """Write an SSTable for the committed archives that have none.

    If `is_merging`, it absorbs the preceding SSTables of a similar length, so that their number
    grows logarithmically.
    """
    log = DeltaLog(store)
    log.refresh()
    chain = load_chain(store, log)
    corrupt_sstables: list[SSTable] = []
    while True:
        sstables = list_sstables(store, chain, corrupt_sstables)
        try:
            _append_sstable(store, chain, sstables, scratch_directory, is_merging)
        except CorruptSSTableError as error:
            corrupt_sstables.append(error.sstable)
            continue
        except StorageError:
            # Otherwise another process has merged the same SSTables.
            if list_sstables(store, chain, corrupt_sstables) == sstables:
                raise
        return


def _append_sstable(
    store: TableStore,
    chain: RecordChain,
    sstables: list[SSTable],
    scratch_directory: Path,
    is_merging: bool,
) -> None:
    archive_ids = chain.summary.archive_ids
    start, stop = count_covered_archives(sstables), len(archive_ids)
    if start == stop:
        return
    sources = [convert_entries(chain.iterate_archived_entries(start))]
    for sstable in reversed(sstables) if is_merging else ():
        if (
            sstable.stop - sstable.start > stop - start
            or sstable.size_bytes > MAX_MERGED_SSTABLE_BYTES
        ):
            break
        start = sstable.start
        sources.insert(0, _iterate_rows(store, sstable))
    name = f"{chain.table_id}.{archive_ids[start]:016x}-{archive_ids[-1]:016x}"
    new_sstable = SSTable(start, stop, f"{INDEX_DIRECTORY}/{name}.inputs")
    _write_sstable(store, new_sstable, chain_iterables(*sources), scratch_directory)
    absorbed_paths = [
        item.inputs_path
        for item in _list_objects(store, chain)
        if start <= item.start and item.stop < stop
    ]
    delete_garbage([lambda: store.delete(absorbed_paths)])


def _list_objects(store: TableStore, chain: RecordChain) -> Iterator[SSTable]:
    """Yield each object of an SSTable of `chain`, also of an unfinished one, as `inputs_path`."""
    indexes = {f"{value:016x}": index for index, value in enumerate(chain.summary.archive_ids)}
    pattern = re.compile(re.escape(chain.table_id) + r"\.(\w{16})-(\w{16})\.")
    for info in store.list_objects(INDEX_DIRECTORY):
        if (match := pattern.search(info.path)) and indexes.keys() >= set(match.groups()):
            yield SSTable(indexes[match[1]], indexes[match[2]] + 1, info.path, info.size_bytes)


def _iterate_rows(store: TableStore, sstable: SSTable) -> Iterator[IndexRows]:
    yield IndexRows(files=read_file_rows(store, sstable))
    with store.open_reader(sstable.inputs_path) as source, discard_if_corrupt(store, sstable):
        yield from map(IndexRows, SortedFile(source).iterate_rows())


def _write_sstable(
    store: TableStore, sstable: SSTable, batches: Iterator[IndexRows], scratch_directory: Path
) -> None:
    writer = store.backend.open_writer(sstable.inputs_path, scratch_directory)
    try:
        row_count = ROWS_PER_ARCHIVE * (sstable.stop - sstable.start)
        file_rows = write_sorted_file(batches, row_count, writer.local_path, scratch_directory)
        sink = pa.BufferOutputStream()
        pq.write_table(file_rows, sink, use_dictionary=False, write_page_checksum=True)
        # The file rows come first, because the input rows make the SSTable visible.
        store.put(sstable.files_path, sink.getvalue().to_pybytes())
        retry_while_unavailable(writer.commit, stop=store.stop)
    except BaseException:
        writer.abort()
        raise


def _update_in_background(table_uri: str) -> None:
    os.nice(10)
    with tempfile.TemporaryDirectory(prefix="headrace-index-") as directory:
        update_index(TableStore(table_uri, timeout_s=COMMAND_TIMEOUT_S), Path(directory))


if __name__ == "__main__":
    run_background_task(_update_in_background)
