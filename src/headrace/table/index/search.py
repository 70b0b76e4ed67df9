"""Find the outcomes and the files of given inputs."""

import tempfile
from collections.abc import Callable, Set
from contextlib import ExitStack
from functools import partial
from pathlib import Path
from typing import Any, NamedTuple, TypeVar

import numpy as np
import pyarrow as pa
from numpy.typing import NDArray

from headrace.digests import Digests
from headrace.errors import StorageError
from headrace.table.commit.record_chain import RecordChain
from headrace.table.commit.records import Outcome
from headrace.table.delta.table_store import TableStore, run_concurrently
from headrace.table.index.rows import IndexRows, convert_entries, hash_ids
from headrace.table.index.sorted_file import Indexes, SortedFile, write_sorted_file
from headrace.table.index.sstables import (
    ROWS_PER_ARCHIVE,
    CorruptSSTableError,
    SSTable,
    count_covered_archives,
    discard_if_corrupt,
    list_sstables,
    read_file_rows,
)

T = TypeVar("T")


class InputStates(NamedTuple):
    """The last outcome of each input of a search, or zeros if it has none."""

    outcomes: NDArray[np.int8]
    versions: NDArray[np.uint64]
    revisions: NDArray[np.int32]
    # Triples of an input, a file that has (or whose copies have) rows of it, and their number.
    input_indexes: Indexes
    file_keys: Digests
    row_counts: NDArray[np.uint32]
    # Whether each input's last outcome has rows. If not, copies may lack the rows of its triples.
    has_rows: NDArray[np.bool_]

    @property
    def has_output(self) -> NDArray[np.bool_]:
        """Whether each input has an output, even a damaged one."""
        return np.isin(self.outcomes, [Outcome.OUTPUT, Outcome.DAMAGED])


class SortedIndex:
    """The stored `sstables`, and a temporary one with the later entries of `chain`."""

    def __init__(
        self,
        store: TableStore,
        chain: RecordChain,
        sstables: list[SSTable],
        scratch_directory: Path,
        selected_ids: Set[str] | None,
        cleanup: ExitStack,
    ) -> None:
        def open_sstable(sstable: SSTable) -> SortedFile:
            source = cleanup.enter_context(store.open_reader(sstable.inputs_path))
            with discard_if_corrupt(store, sstable):
                return SortedFile(source)

        self._store = store
        self._sstables = sstables
        # The paths of the SSTables in which no search has found an input.
        self.unmatched_paths = {sstable.inputs_path for sstable in sstables}
        files = run_concurrently(partial(open_sstable, sstable) for sstable in sstables)
        self._files = dict(zip(sstables, files, strict=True))
        start = count_covered_archives(sstables)
        row_count = ROWS_PER_ARCHIVE * (len(chain.summary.archive_ids) - start)
        recent_file = cleanup.enter_context(tempfile.TemporaryFile(dir=scratch_directory))  # noqa: SIM115
        self._recent_file_rows = write_sorted_file(
            convert_entries(chain.iterate_entries(start), selected_ids),
            row_count,
            recent_file,
            scratch_directory,
        )
        self._recent_file = SortedFile(recent_file)

    def skip_sstables(self, paths: Set[str]) -> None:
        """Do not search the SSTables at `paths`, which have none of the inputs of interest."""
        self._files = {
            sstable: file
            for sstable, file in self._files.items()
            if sstable.inputs_path not in paths
        }

    def read_file_rows(self) -> pa.Table:
        """Return every addition and removal of a file, in commit order."""
        tables = run_concurrently(partial(read_file_rows, self._store, p) for p in self._sstables)
        return pa.concat_tables([*tables, self._recent_file_rows])

    def visit_keys(self, visit: Callable[[Digests], object]) -> None:
        """Call `visit` with the keys of all inputs that the index has ever had."""
        for sstable, file in self._files.items():
            with discard_if_corrupt(self._store, sstable):
                for keys in file.iterate_keys():
                    visit(keys)
        for keys in self._recent_file.iterate_keys():
            visit(keys)

    def find_ids(self, input_ids: list[str]) -> InputStates:
        return self.find_keys(*hash_ids(pa.array(input_ids, pa.large_string())))

    def find_keys(self, keys: Digests, checks: Digests) -> InputStates:
        order = keys.argsort()
        search = partial(SortedFile.find_rows, keys=keys[order], checks=checks[order])

        def search_sstable(sstable: SSTable) -> list[tuple[Indexes, pa.Table]]:
            with discard_if_corrupt(self._store, sstable):
                return search(self._files[sstable])

        results = run_concurrently(partial(search_sstable, sstable) for sstable in self._files)
        matches = [(np.zeros(0, np.int64), IndexRows().inputs)]
        for sstable, result in zip(self._files, results, strict=True):
            matches += result
            if result:
                self.unmatched_paths.discard(sstable.inputs_path)
        matches += search(self._recent_file)
        sorted_indexes, tables = zip(*matches, strict=True)
        input_indexes = order[np.concatenate(sorted_indexes)]
        return _resolve_rows(pa.concat_tables(tables), input_indexes, len(keys))


def search_index(
    store: TableStore,
    chain: RecordChain,
    search: Callable[[SortedIndex], T],
    scratch_directory: Path | None = None,
    selected_ids: Set[str] | None = None,
) -> T:
    """Return the result of `search`, which is repeated if an SSTable is corrupt or deleted.

    It is faster to pass `selected_ids` if `search` looks for no others.
    """
    scratch_directory = scratch_directory or Path(tempfile.gettempdir())
    sstables = list_sstables(store, chain) if chain.summary.archive_ids else []
    corrupt_sstables: list[SSTable] = []
    while True:
        try:
            with ExitStack() as cleanup:
                return search(
                    SortedIndex(store, chain, sstables, scratch_directory, selected_ids, cleanup)
                )
        except StorageError:
            previous_sstables, sstables = sstables, list_sstables(store, chain, corrupt_sstables)
            if sstables == previous_sstables:
                raise
        except CorruptSSTableError as error:
            corrupt_sstables.append(error.sstable)
            sstables = list_sstables(store, chain, corrupt_sstables)


def _resolve_rows(rows: pa.Table, input_indexes: Indexes, input_count: int) -> InputStates:
    """Return the effect of `rows`, of which those of one input are in commit order."""

    def select_last(values: NDArray[Any], is_selected: NDArray[np.bool_]) -> NDArray[Any]:
        last_values = np.zeros(input_count, values.dtype)
        last_values[input_indexes[is_selected]] = values[is_selected]
        return last_values

    columns = {name: rows[name].to_numpy() for name in rows.column_names}
    has_outcome, row_indexes = columns["outcome"] != 0, np.arange(len(rows))
    first_row_indexes = select_last(row_indexes, columns["replaces_files"])
    has_file = (columns["row_count"] > 0) & (row_indexes >= first_row_indexes[input_indexes])
    return InputStates(
        outcomes=select_last(columns["outcome"], has_outcome),
        versions=select_last(columns["version"], has_outcome),
        revisions=select_last(columns["revision"], has_outcome),
        input_indexes=input_indexes[has_file],
        file_keys=columns["file_key"][has_file],
        row_counts=columns["row_count"][has_file],
        has_rows=select_last(columns["replaces_files"], has_outcome),
    )
