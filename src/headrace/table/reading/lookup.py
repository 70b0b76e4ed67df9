"""Read the rows of given inputs from only the files that the index names."""

import os
from collections.abc import Iterable
from functools import partial
from itertools import chain
from typing import TYPE_CHECKING

from headrace.table.commit.deletion import convert_input_ids
from headrace.table.delta.table_store import run_concurrently
from headrace.table.index.stored_urls import find_stored_ids
from headrace.table.reading.inspection import TableSnapshot

if TYPE_CHECKING:
    import pyarrow as pa


def read_outputs(uri: str | os.PathLike[str], input_ids: Iterable[str | int]) -> "pa.Table":
    """Return the rows of `input_ids` in the table at `uri`, ordered by input and `row_index`.

    Other Delta readers open every file whose range of ids includes one of them, which for unordered
    ids is every file.

    Raises:
        TableError: There is no table at `uri`.
    """
    # `from headrace import *` loads this module.
    import pyarrow as pa

    from headrace.table.reading.data_files import build_file_schema, read_input_rows, sort_rows

    given_ids = convert_input_ids(input_ids)
    snapshot = TableSnapshot(os.fspath(uri), is_columnar=True)
    matches = find_stored_ids(snapshot.store, given_ids)
    selected_ids = list(set(matches.values()))
    schema = snapshot.log.get_metadata().schema_string
    id_array = pa.array(selected_ids, pa.string())
    tables: list[list[pa.Table]] = run_concurrently(
        partial(list, read_input_rows(snapshot.store, path, id_array, schema))
        for path in find_input_paths(snapshot, selected_ids)
    )
    rows = pa.concat_tables([build_file_schema(schema).empty_table(), *chain.from_iterable(tables)])
    return sort_rows(rows)


def find_input_paths(snapshot: TableSnapshot, input_ids: list[str]) -> set[str]:
    """Return the live files of a columnar `snapshot` that may have rows of `input_ids`."""
    from headrace.table.delta.live_files import LiveFiles
    from headrace.table.index.lineage import FileLineage
    from headrace.table.index.search import SortedIndex, search_index

    def find_paths(index: SortedIndex) -> set[str]:
        lineage = FileLineage(index.read_file_rows(), LiveFiles(snapshot.log.state))
        paths = lineage.group_ids(input_ids, index.find_ids(input_ids))
        # The index does not know the files that other programs have written since the last job.
        return {*paths, *lineage.unknown_paths}

    return search_index(snapshot.store, snapshot.chain, find_paths, None, set(input_ids))
