"""Compares a manifest with a table as a job does, but without fencing or writing the table."""

from functools import partial
from pathlib import Path

from pyroaring import BitMap

from headrace.table.commit.manifest_join import ErrorEntries, compare_inputs
from headrace.table.commit.records import Progress
from headrace.table.index.manifest_batches import ManifestReader
from headrace.table.index.search import search_index
from headrace.table.reading.inspection import TableSnapshot


def read_progress(
    snapshot: TableSnapshot,
    read_manifest: ManifestReader,
    positions: BitMap,
    scratch_directory: Path,
    revisions: list[int] | None = None,
) -> Progress:
    """Return the outcomes of the inputs at `positions`.

    Args:
        revisions: The revisions whose outcomes are current. Default: those of the table.
    """
    chain = snapshot.chain
    compare = partial(
        compare_inputs,
        read_manifest=read_manifest,
        positions=positions,
        error_entries=ErrorEntries(snapshot.iterate_error_ids()),
        revisions=chain.summary.list_current_revisions() if revisions is None else revisions,
        scratch_directory=scratch_directory,
    )
    return search_index(snapshot.store, chain, compare, scratch_directory)[0]
