"""Delete the outcomes of given inputs."""

import os
import secrets
from collections.abc import Iterable
from contextlib import closing
from functools import partial
from itertools import chain, compress
from numbers import Integral
from typing import TYPE_CHECKING

from headrace.errors import ConfigurationError
from headrace.protocol.messages.outcome import pack_input_ids
from headrace.table.commit.deleted_files import DeletedIds, record_deleted_files
from headrace.table.commit.job_result import write_end
from headrace.table.commit.ownership import Draft, OwnedTable
from headrace.table.commit.preparation import PreparedTable
from headrace.table.commit.records import Change, IndexEntry, Outcome
from headrace.table.delta.table_store import COMMAND_TIMEOUT_S
from headrace.table.index.stored_urls import find_stored_ids
from headrace.table.maintenance.rewrite_pools import RewritePool
from headrace.table.replay.stored_inputs import delete_unused_inputs, stage_input_removal
from headrace.table.writing.part_names import delete_input_parts

if TYPE_CHECKING:
    from headrace.table.index.search import InputStates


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
    return len(delete_locally(os.fspath(uri), sorted(convert_input_ids(input_ids))))


def delete_locally(uri: str, input_ids: list[str]) -> set[str]:
    """Delete the distinct `input_ids` without a cluster, and return those that had an outcome."""
    prepared = PreparedTable(uri, timeout_s=COMMAND_TIMEOUT_S, must_exist=True)
    job_id = f"delete-{secrets.token_hex(6)}"
    deleted_ids = delete_outcomes(prepared, job_id, input_ids)
    write_end(prepared.store, job_id)
    return deleted_ids


def delete_outcomes(
    prepared: PreparedTable, job_id: str, input_ids: list[str], pool: RewritePool | None = None
) -> set[str]:
    """Like `delete_locally`, but the files are copied on `pool`."""
    from headrace.table.repair.leftover_rows import mark_leftover_rows  # It imports pyarrow.

    if not input_ids:
        prepared.delete_probe()
        return set()
    with closing(OwnedTable(prepared, "START DELETE", job_id, rewrite_pool=pool)) as table:
        table.retry_on_missing_object(partial(mark_leftover_rows, table))
        matches = find_stored_ids(table.store, input_ids)
        stored_ids = list(dict.fromkeys([*matches.values(), *table.unapplied_deletion_ids]))
        deleted_ids = commit_deletion(table, job_id, stored_ids, is_final=True)
        table.upkeep.wait_for_checkpoints()
        table.check_last_commit()
    return {text for text in input_ids if matches[text] in deleted_ids}


def repeat_deletions(table: OwnedTable, job_id: str) -> None:
    """Commit the deletions that the records have and the logs lack, as in a copy of a table."""
    input_ids = table.unapplied_deletion_ids
    if input_ids and (deleted_ids := commit_deletion(table, job_id, input_ids)):
        table.notices.append(
            f"repeated the deletion of {len(deleted_ids)} inputs, which the log did not include"
        )


def commit_deletion(
    table: OwnedTable, job_id: str, input_ids: list[str], *, is_final: bool = False
) -> set[str]:
    """Remove the outcomes of the distinct `input_ids`, and return the ids that had one.

    `is_final` closes all epochs, so that a vacuum erases the uncommitted files of fenced jobs,
    which can have rows of `input_ids`.
    """
    delete_input_parts(table.store, input_ids)
    stage_input_removal(table.store, table.chain, input_ids)
    states, error_ids = table.retry_on_missing_object(lambda: _find_outcomes(table, input_ids))
    output_ids = set(compress(input_ids, states.has_output))
    found_ids = error_ids.union(compress(input_ids, states.outcomes > Outcome.NONE))
    record_deleted_files(table.store, DeletedIds(set(input_ids), found_ids))
    if not (found_ids or table.chain.has_staged_state):
        if is_final:
            table.commit_draft("DELETE", lambda: Draft(Change(job_id=job_id, is_final=True)))
        return set()
    summary = table.chain.summary
    # The totals already exclude the entries of a deletion that is being repeated.
    error_count = len(error_ids.difference(compress(input_ids, states.outcomes == Outcome.NONE)))
    table.chain.update_summary(
        is_progress_outdated=True,
        table_totals=summary.table_totals.add_counts(-len(output_ids), -error_count, 0),
    )
    entry = IndexEntry(packed_input_ids=pack_input_ids(sorted(found_ids)), outcome=Outcome.NONE)
    change = Change(job_id=job_id, entries=[entry], replaced_ids=list(error_ids), is_final=is_final)

    def build_draft() -> Draft:
        rewrites = table.rewrites.collect_results(table.plan_rewrites(input_ids))
        return Draft(change, rewrites=rewrites)

    table.commit_draft("DELETE", build_draft)
    table.chain.mark_committed()
    delete_unused_inputs(table.store, table.chain)
    return output_ids | error_ids


def describe_deletion(input_ids: list[str], deleted_ids: set[str]) -> tuple[str, list[str]]:
    """Return a summary for the user, and those of `input_ids` that had no outcome."""
    text = f"Deleted the outcomes of {len(deleted_ids):,} inputs."
    if unknown_ids := [input_id for input_id in input_ids if input_id not in deleted_ids]:
        text += f"\nIds without an outcome in the table: {len(unknown_ids):,}"
    return text, unknown_ids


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


def _find_outcomes(table: OwnedTable, input_ids: list[str]) -> "tuple[InputStates, set[str]]":
    """Return what the index says about `input_ids`, and those that have an error entry."""
    states = table.search_index(lambda index: index.find_ids(input_ids))
    error_ids = chain.from_iterable(table.error_table.iterate_ids(table.chain.changes))
    return states, set(input_ids).intersection(error_ids)
