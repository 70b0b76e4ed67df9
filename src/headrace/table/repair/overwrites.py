"""Find the inputs whose rows another program has deleted and inserted in one commit.

Such a commit also copies the other rows of each file, so only the values tell the inputs apart.
"""

from collections.abc import Iterator
from contextlib import closing, suppress
from typing import Any, NamedTuple

import numpy as np
import pyarrow as pa
from numpy.typing import NDArray

from headrace.digests import digest_array
from headrace.protocol.messages.outcome import unpack_input_ids
from headrace.storage.failures import ObjectNotFoundError
from headrace.table.delta.table_store import TableStore
from headrace.table.index.id_join import IdJoin
from headrace.table.reading import data_files

_OVERWRITE_OPERATIONS = ("WRITE", "REPLACE TABLE AS SELECT", "CREATE OR REPLACE TABLE AS SELECT")
# The metric of MERGE in `deltalake` and in Spark.
_UPDATE_METRICS = ("num_target_rows_updated", "numTargetRowsUpdated")


class Overwrite(NamedTuple):
    removed_paths: list[str]
    added_paths: list[str]


def is_overwrite(commit_info: dict[str, Any]) -> bool:
    """Return whether a commit that removes and adds files has updated no row."""
    metrics = commit_info.get("operationMetrics") or {}
    return commit_info.get("operation") in _OVERWRITE_OPERATIONS or any(
        str(metrics.get(name)) == "0" for name in _UPDATE_METRICS
    )


def iterate_overwritten_ids(store: TableStore, overwrites: list[Overwrite]) -> Iterator[list[str]]:
    """Yield batches of the inputs whose values `overwrites` have changed, and not changed back."""
    comparisons, row_count = [], 0
    for overwrite in overwrites:
        try:
            old_names, old_count = _read_footers(store, overwrite.removed_paths)
            new_names, new_count = _read_footers(store, overwrite.added_paths)
        except ObjectNotFoundError:  # VACUUM has deleted the values, so any may have changed.
            yield from iterate_file_ids(store, overwrite.added_paths)
        else:
            # Columns that the commit adds or drops do not count.
            comparisons.append((overwrite, old_names & new_names))
            row_count += old_count + new_count
    if not comparisons:
        return
    with closing(IdJoin({"digest": np.int64}, row_count, None)) as join:
        for overwrite, names in comparisons:
            for input_ids, digests in _iterate_row_digests(store, overwrite, names):
                join.add_rows(input_ids, digest=digests)
        for partition in join.iterate_partitions():
            yield partition.input_ids.filter(partition.sum_by_id("digest") != 0).to_pylist()


def iterate_file_ids(store: TableStore, paths: list[str]) -> Iterator[list[str]]:
    """Yield batches of the inputs in those of `paths` that exist."""
    for path in paths:
        with suppress(ObjectNotFoundError):  # It was replaced, and VACUUM has deleted it.
            for entry in data_files.index_files(store, [path]):
                yield unpack_input_ids(entry.packed_input_ids)


def _iterate_row_digests(
    store: TableStore, overwrite: Overwrite, names: set[str]
) -> Iterator[tuple[pa.Array, NDArray[np.int64]]]:
    """Yield ids and 32-bit digests of rows, whose sum is 0 for an input with unchanged values."""
    for sign, paths in zip((-1, 1), overwrite, strict=True):
        for path in paths:
            with data_files.open_file(store, path) as file:
                columns = [name for name in names if name in file.schema_arrow.names]
                for rows in data_files.iterate_rows(file, None, columns):
                    digests = digest_array(rows.to_struct_array()).astype(np.uint32)
                    input_ids = rows["input_id"].cast(pa.string()).fill_null("")
                    yield input_ids, sign * digests.astype(np.int64)


def _read_footers(store: TableStore, paths: list[str]) -> tuple[set[str], int]:
    """Return the names of all columns, and the number of rows."""
    names, row_count = set[str](), 0
    for path in paths:
        with data_files.open_file(store, path) as file:
            names.update(file.schema_arrow.names)
            row_count += file.metadata.num_rows
    return names, row_count
