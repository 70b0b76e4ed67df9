"""The current outcome of each input, from a scan of all index entries."""

from collections.abc import Iterable
from contextlib import closing
from typing import Any, NamedTuple

import numpy as np
import pyarrow as pa
from numpy.typing import NDArray

from headrace.protocol.messages.outcome import unpack_input_ids
from headrace.table.commit.record_chain import RecordChain
from headrace.table.commit.records import Outcome
from headrace.table.index.id_join import IdJoin, Partition

OUTCOME_COLUMNS: dict[str, Any] = {
    "outcome": np.int8,
    "version": np.uint64,
    "revision": np.int32,
    "error_entry_count": np.int8,
}


class Outcomes(NamedTuple):
    """Arrays with one element for each id of a partition."""

    has_output: NDArray[np.bool_]
    is_damaged: NDArray[np.bool_]
    # Whether the last commit of the input gave it an error entry.
    has_failed: NDArray[np.bool_]
    error_entry_counts: NDArray[np.int64]
    versions: NDArray[np.uint64]
    revisions: NDArray[np.int32]


def add_outcomes(join: IdJoin, chain: RecordChain, error_ids: Iterable[list[str]]) -> None:
    """Add the index and the ids of the error table to a join with OUTCOME_COLUMNS."""
    for entry in chain.iterate_entries():
        if entry.outcome is not None:
            join.add_rows(
                unpack_input_ids(entry.packed_input_ids),
                outcome=entry.outcome.value,
                version=np.frombuffer(entry.packed_versions, "<u8") if entry.packed_versions else 0,
                revision=entry.revision,
            )
    for input_ids in error_ids:
        join.add_rows(input_ids, error_entry_count=1)


def resolve_outcomes(partition: Partition) -> Outcomes:
    """Return the last outcome of each id. The error table decides which ids have an error entry."""
    is_indexed = partition.columns["outcome"] != 0
    outcomes = partition.select_last("outcome", is_indexed)
    return Outcomes(
        has_output=outcomes == Outcome.OUTPUT,
        is_damaged=outcomes == Outcome.DAMAGED,
        has_failed=outcomes == Outcome.ERROR,
        error_entry_counts=partition.sum_by_id("error_entry_count"),
        versions=partition.select_last("version", is_indexed),
        revisions=partition.select_last("revision", is_indexed),
    )


def list_other_inputs(
    chain: RecordChain, error_ids: Iterable[list[str]], listed_ids: Iterable[pa.Array]
) -> list[str]:
    """Return the inputs that have an outcome and are not among `listed_ids`."""
    row_count, other_ids = 2 * chain.summary.table_totals.committed_count, []
    with closing(IdJoin(OUTCOME_COLUMNS | {"is_listed": np.int8}, row_count, None)) as join:
        add_outcomes(join, chain, error_ids)
        for input_ids in listed_ids:
            join.add_rows(input_ids, is_listed=1)
        for partition in join.iterate_partitions():
            outcomes = resolve_outcomes(partition)
            has_outcome = outcomes.has_output | outcomes.is_damaged
            has_outcome |= outcomes.error_entry_counts > 0
            is_other = has_outcome & (partition.sum_by_id("is_listed") == 0)
            other_ids += partition.input_ids.filter(is_other).to_pylist()
    return other_ids
