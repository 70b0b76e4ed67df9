"""Read the rows of given inputs from only the files that the index names."""

import os
from collections.abc import Iterable
from functools import partial
from itertools import chain, compress
from typing import TYPE_CHECKING

from headrace.protocol.outcome import unpack_input_ids
from headrace.table.deletion import convert_input_ids
from headrace.table.inspection import TableSnapshot
from headrace.table.records import iterate_file_contents
from headrace.table.table_store import run_concurrently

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

    from headrace.table.data_files import build_file_schema, read_input_rows
    from headrace.table.reconciliation import iterate_merge_entries

    selected_ids = convert_input_ids(input_ids)
    snapshot = TableSnapshot(os.fspath(uri), tracks_files=True)
    files = snapshot.log.state.get_active_files()
    file_numbers: dict[str, list[int]] = {}
    entries = chain(snapshot.chain.iterate_entries(), iterate_merge_entries(files, file_numbers))
    selected_numbers = {
        number
        for number, entry, row_counts in iterate_file_contents(entries, file_numbers)
        if not selected_ids.isdisjoint(
            compress(unpack_input_ids(entry.packed_input_ids), row_counts)
        )
    }
    schema = snapshot.log.get_metadata().schema_string
    id_array = pa.array(list(selected_ids), pa.string())
    tables: list[list[pa.Table]] = run_concurrently(
        partial(list, read_input_rows(snapshot.store, path, id_array, schema))
        for path in files
        # The index does not know the files that other programs have written since the last job.
        if path not in file_numbers or not selected_numbers.isdisjoint(file_numbers[path])
    )
    rows = pa.concat_tables([build_file_schema(schema).empty_table(), *chain.from_iterable(tables)])
    return rows.sort_by([("input_id", "ascending"), ("row_index", "ascending")])
