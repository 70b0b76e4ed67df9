"""The error entries of commits whose records are lost. Reconciliation handles their rows."""

from itertools import compress
from pathlib import Path

from headrace.protocol.messages.outcome import pack_input_ids
from headrace.table.commit.error_table import ErrorTable
from headrace.table.commit.record_chain import RecordChain
from headrace.table.commit.records import IndexEntry, Outcome, pack_versions
from headrace.table.delta.table_store import TableStore
from headrace.table.index.search import search_index

# Unlike 0, which matches every version of an input, this matches none.
_LOST_VERSION = 2**64 - 1


def stage_unrecorded_errors(
    store: TableStore, chain: RecordChain, error_table: ErrorTable, scratch_directory: Path
) -> None:
    """Make the entries stale that a lost commit may have written, for any version and pipeline."""
    if error_table.record_id > chain.head_id:
        input_ids = error_table.list_ids_since(chain.summary.final_epoch + 1)
        states = search_index(
            store, chain, lambda index: index.find_ids(input_ids), scratch_directory
        )
        # An input that also has an output is stale for that reason.
        _stage_lost_versions(chain, list(compress(input_ids, ~states.has_output)))
    totals, (error_count, error_digest) = chain.summary.table_totals, error_table.summarize_ids()
    chain.update_summary(
        table_totals=totals.add_counts(0, error_count - totals.error_count, 0),
        error_digest=error_digest,
        is_progress_outdated=True,
    )


def stage_outdated_errors(
    store: TableStore, chain: RecordChain, error_table: ErrorTable, scratch_directory: Path
) -> None:
    """Make all entries stale, since a commit that the error table has missed may replace any."""
    input_ids = error_table.list_ids_since(0)
    states = search_index(store, chain, lambda index: index.find_ids(input_ids), scratch_directory)
    _stage_lost_versions(chain, list(compress(input_ids, states.outcomes == Outcome.ERROR)))
    chain.update_summary(
        missed_record_id=error_table.find_missed_record(chain), is_progress_outdated=True
    )


def _stage_lost_versions(chain: RecordChain, input_ids: list[str]) -> None:
    entry = IndexEntry(
        packed_input_ids=pack_input_ids(input_ids),
        outcome=Outcome.ERROR,
        packed_versions=pack_versions([_LOST_VERSION] * len(input_ids)),
        revision=chain.summary.revision,
    )
    chain.stage_entries([entry] if input_ids else [])
