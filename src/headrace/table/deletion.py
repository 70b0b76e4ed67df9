"""Delete the outcomes of given inputs."""

import os
import secrets
from collections.abc import Iterable
from contextlib import closing
from numbers import Integral

from headrace.errors import ConfigurationError
from headrace.protocol.outcome import pack_input_ids, unpack_input_ids
from headrace.table.ownership import Draft, OwnedTable
from headrace.table.preparation import PreparedTable
from headrace.table.records import Change, IndexEntry, Outcome
from headrace.table.table_store import COMMAND_TIMEOUT_S


def delete_inputs(uri: str | os.PathLike[str], input_ids: Iterable[str | int]) -> int:
    """Remove the rows and error entries of `input_ids` from the table at `uri`, in one commit.

    A job that is writing the table fails, and resumes when it is submitted again. A later job
    processes a deleted input again if its manifest lists it. The rows remain in the files of
    earlier table versions until `headrace vacuum` deletes those.

    Returns:
        The number of `input_ids` that had an outcome.

    Raises:
        TableError: There is no table at `uri`, or a job has opened it meanwhile.
    """
    deleted_ids = convert_input_ids(input_ids)
    prepared = PreparedTable(os.fspath(uri), timeout_s=COMMAND_TIMEOUT_S, must_exist=True)
    if not deleted_ids:
        prepared.delete_probe()
        return 0
    job_id = f"delete-{secrets.token_hex(6)}"
    with closing(OwnedTable(prepared, "START DELETE", job_id)) as table:
        outcomes, error_ids = table.retry_on_missing_object(
            lambda: _find_outcomes(table, deleted_ids)
        )
        output_ids = {name for name, outcome in outcomes.items() if outcome == Outcome.OUTPUT}
        found_ids = error_ids | {name for name in outcomes if outcomes[name] != Outcome.NONE}
        summary = table.chain.summary
        table.chain.update_summary(
            is_progress_outdated=True,
            table_totals=summary.table_totals.add_counts(-len(output_ids), -len(error_ids), 0),
        )
        entry = IndexEntry(packed_input_ids=pack_input_ids(sorted(found_ids)), outcome=Outcome.NONE)
        change = Change(job_id=job_id, entries=[entry], replaced_ids=list(error_ids))
        table.commit_draft(
            "DELETE", lambda: Draft(change, rewrites=table.rewrite_files(deleted_ids))
        )
        table.wait_for_checkpoints()
    return len(output_ids | error_ids)


def convert_input_ids(input_ids: Iterable[str | int]) -> set[str]:
    """Return a user's `input_ids` as the table stores them."""
    if isinstance(input_ids, str | bytes):
        raise ConfigurationError(f"input_ids={input_ids!r} must be a list of ids, not one id")
    converted_ids = set()
    for input_id in input_ids:
        if not isinstance(input_id, str | Integral):
            raise ConfigurationError(f"input_ids has {input_id!r}; expected a string or an integer")
        converted_ids.add(str(input_id))
    return converted_ids


def _find_outcomes(table: OwnedTable, input_ids: set[str]) -> tuple[dict[str, Outcome], set[str]]:
    """Return what the index says about `input_ids`, and those that have an error entry."""
    outcomes: dict[str, Outcome] = {}
    for entry in table.chain.iterate_entries():
        if entry.outcome is not None:
            found_ids = input_ids.intersection(unpack_input_ids(entry.packed_input_ids))
            outcomes.update(dict.fromkeys(found_ids, entry.outcome))
    batches = table.error_table.iterate_ids(table.chain.changes)
    return outcomes, {name for batch in batches for name in input_ids.intersection(batch)}
