"""The stored parts of the sorted index. Each is derived from consecutive archives.

Like a checkpoint, a part is no step of the commit protocol: any process may write one, and a search
reads the archives that no part covers. Archives are immutable and their list only grows, so the ids
of its first and last archive determine a part's content.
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

# A larger part is never merged again. It has about 20 million inputs.
MAX_MERGED_PART_BYTES = 512 * MIB
# An upper estimate, which sizes the partitions of a sort.
ROWS_PER_ARCHIVE = 1 << 19


class Part(NamedTuple):
    """Covers `archive_ids[start:stop]`."""

    start: int
    stop: int
    inputs_path: str
    size_bytes: int = 0

    @property
    def files_path(self) -> str:
        return self.inputs_path.removesuffix(".inputs") + ".paths"


class CorruptPartError(Exception):
    def __init__(self, part: Part) -> None:
        super().__init__(part.inputs_path)
        self.part = part


@contextmanager
def discard_if_corrupt(store: TableStore, part: Part) -> Iterator[None]:
    """If the block cannot decode `part`, delete it, so that `update_index` writes it again.

    Raises:
        CorruptPartError: In that case. The part still exists if the store is read-only.
    """
    try:
        yield
    except (StorageError, MemoryError):
        raise
    except (pa.ArrowException, OSError, ValueError) as error:
        logger.warning("discarding %s of %s: %s", part.inputs_path, store.display_uri, error)
        delete_garbage([lambda: store.delete([part.inputs_path, part.files_path])])
        raise CorruptPartError(part) from error


def list_parts(
    store: TableStore, chain: RecordChain, corrupt_parts: Container[Part] = ()
) -> list[Part]:
    """Return the fewest parts that cover a prefix of the archives of `chain`, in order."""
    objects = sorted(_list_objects(store, chain))
    paths = {item.inputs_path for item in objects}
    longest_parts = {
        part.start: part
        for part in objects
        if part.inputs_path.endswith(".inputs")
        and part.files_path in paths
        and part not in corrupt_parts
    }
    parts: list[Part] = []
    while part := longest_parts.get(count_covered_archives(parts)):
        parts.append(part)
    return parts


def count_covered_archives(parts: list[Part]) -> int:
    return parts[-1].stop if parts else 0


def read_file_rows(store: TableStore, part: Part) -> pa.Table:
    source = pa.BufferReader(store.read(part.files_path))
    with discard_if_corrupt(store, part):
        file = open_index_file(source, FILE_SCHEMA)
        tables = [read_row_group(file, index) for index in range(file.num_row_groups)]
        return pa.concat_tables(tables)


def update_index(store: TableStore, scratch_directory: Path, *, is_merging: bool = True) -> None:
    """Write a part for the committed archives that have none.

    If `is_merging`, it absorbs the preceding parts of a similar length, so that their number grows
    logarithmically.
    """
    log = DeltaLog(store)
    log.refresh()
    chain = load_chain(store, log)
    corrupt_parts: list[Part] = []
    while True:
        parts = list_parts(store, chain, corrupt_parts)
        try:
            _append_part(store, chain, parts, scratch_directory, is_merging)
        except CorruptPartError as error:
            corrupt_parts.append(error.part)
            continue
        except StorageError:
            # Otherwise another process has merged the same parts.
            if list_parts(store, chain, corrupt_parts) == parts:
                raise
        return


def _append_part(
    store: TableStore,
    chain: RecordChain,
    parts: list[Part],
    scratch_directory: Path,
    is_merging: bool,
) -> None:
    archive_ids = chain.summary.archive_ids
    start, stop = count_covered_archives(parts), len(archive_ids)
    if start == stop:
        return
    sources = [convert_entries(chain.iterate_archived_entries(start))]
    for part in reversed(parts) if is_merging else ():
        if part.stop - part.start > stop - start or part.size_bytes > MAX_MERGED_PART_BYTES:
            break
        start = part.start
        sources.insert(0, _iterate_rows(store, part))
    name = f"{chain.table_id}.{archive_ids[start]:016x}-{archive_ids[-1]:016x}"
    new_part = Part(start, stop, f"{INDEX_DIRECTORY}/{name}.inputs")
    _write_part(store, new_part, chain_iterables(*sources), scratch_directory)
    absorbed_paths = [
        item.inputs_path
        for item in _list_objects(store, chain)
        if start <= item.start and item.stop < stop
    ]
    delete_garbage([lambda: store.delete(absorbed_paths)])


def _list_objects(store: TableStore, chain: RecordChain) -> Iterator[Part]:
    """Yield each object of a part of `chain`, also of an unfinished one, as `inputs_path`."""
    indexes = {f"{value:016x}": index for index, value in enumerate(chain.summary.archive_ids)}
    pattern = re.compile(re.escape(chain.table_id) + r"\.(\w{16})-(\w{16})\.")
    for info in store.list_objects(INDEX_DIRECTORY):
        if (match := pattern.search(info.path)) and indexes.keys() >= set(match.groups()):
            yield Part(indexes[match[1]], indexes[match[2]] + 1, info.path, info.size_bytes)


def _iterate_rows(store: TableStore, part: Part) -> Iterator[IndexRows]:
    yield IndexRows(files=read_file_rows(store, part))
    with store.open_reader(part.inputs_path) as source, discard_if_corrupt(store, part):
        yield from map(IndexRows, SortedFile(source).iterate_rows())


def _write_part(
    store: TableStore, part: Part, batches: Iterator[IndexRows], scratch_directory: Path
) -> None:
    writer = store.backend.open_writer(part.inputs_path, scratch_directory)
    try:
        row_count = ROWS_PER_ARCHIVE * (part.stop - part.start)
        file_rows = write_sorted_file(batches, row_count, writer.local_path, scratch_directory)
        sink = pa.BufferOutputStream()
        pq.write_table(file_rows, sink, use_dictionary=False, write_page_checksum=True)
        # The file rows come first, because the input rows make the part visible.
        store.put(part.files_path, sink.getvalue().to_pybytes())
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
