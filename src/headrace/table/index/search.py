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
from headrace.table.index.parts import (
    ROWS_PER_ARCHIVE,
    CorruptPartError,
    Part,
    count_covered_archives,
    discard_if_corrupt,
    list_parts,
    read_file_rows,
)
from headrace.table.index.rows import IndexRows, convert_entries, hash_ids
from headrace.table.index.sorted_file import Indexes, SortedFile, write_sorted_file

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
    """The stored `parts`, and a temporary one with the later entries of `chain`."""

    def __init__(
        self,
        store: TableStore,
        chain: RecordChain,
        parts: list[Part],
        scratch_directory: Path,
        selected_ids: Set[str] | None,
        cleanup: ExitStack,
    ) -> None:
        def open_part(part: Part) -> SortedFile:
            source = cleanup.enter_context(store.open_reader(part.inputs_path))
            with discard_if_corrupt(store, part):
                return SortedFile(source)

        self._store = store
        self._parts = parts
        # The paths of the parts in which no search has found an input.
        self.unmatched_paths = {part.inputs_path for part in parts}
        files = run_concurrently(partial(open_part, part) for part in parts)
        self._files = dict(zip(parts, files, strict=True))
        start = count_covered_archives(parts)
        row_count = ROWS_PER_ARCHIVE * (len(chain.summary.archive_ids) - start)
        recent_file = cleanup.enter_context(tempfile.TemporaryFile(dir=scratch_directory))  # noqa: SIM115
        self._recent_file_rows = write_sorted_file(
            convert_entries(chain.iterate_entries(start), selected_ids),
            row_count,
            recent_file,
            scratch_directory,
        )
        self._recent_file = SortedFile(recent_file)

    def skip_parts(self, paths: Set[str]) -> None:
        """Do not search the parts at `paths`, which have none of the inputs of interest."""
        self._files = {
            part: file for part, file in self._files.items() if part.inputs_path not in paths
        }

    def read_file_rows(self) -> pa.Table:
        """Return every addition and removal of a file, in commit order."""
        tables = run_concurrently(partial(read_file_rows, self._store, p) for p in self._parts)
        return pa.concat_tables([*tables, self._recent_file_rows])

    def visit_keys(self, visit: Callable[[Digests], object]) -> None:
        """Call `visit` with the keys of all inputs that the index has ever had."""
        for part, file in self._files.items():
            with discard_if_corrupt(self._store, part):
                for keys in file.iterate_keys():
                    visit(keys)
        for keys in self._recent_file.iterate_keys():
            visit(keys)

    def find_ids(self, input_ids: list[str]) -> InputStates:
        return self.find_keys(*hash_ids(pa.array(input_ids, pa.large_string())))

    def find_keys(self, keys: Digests, checks: Digests) -> InputStates:
        order = keys.argsort()
        search = partial(SortedFile.find_rows, keys=keys[order], checks=checks[order])

        def search_part(part: Part) -> list[tuple[Indexes, pa.Table]]:
            with discard_if_corrupt(self._store, part):
                return search(self._files[part])

        results = run_concurrently(partial(search_part, part) for part in self._files)
        matches = [(np.zeros(0, np.int64), IndexRows().inputs)]
        for part, result in zip(self._files, results, strict=True):
            matches += result
            if result:
                self.unmatched_paths.discard(part.inputs_path)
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
    """Return the result of `search`, which is repeated if a part is corrupt or deleted.

    It is faster to pass `selected_ids` if `search` looks for no others.
    """
    scratch_directory = scratch_directory or Path(tempfile.gettempdir())
    parts = list_parts(store, chain) if chain.summary.archive_ids else []
    corrupt_parts: list[Part] = []
    while True:
        try:
            with ExitStack() as cleanup:
                return search(
                    SortedIndex(store, chain, parts, scratch_directory, selected_ids, cleanup)
                )
        except StorageError:
            previous_parts, parts = parts, list_parts(store, chain, corrupt_parts)
            if parts == previous_parts:
                raise
        except CorruptPartError as error:
            corrupt_parts.append(error.part)
            parts = list_parts(store, chain, corrupt_parts)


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
