"""Erase the objects that `store_files` has stored for inputs that were deleted since."""

import logging
import math
import os
from functools import partial
from itertools import chain, compress

from headrace.storage.interface import ObjectInfo
from headrace.table.commit.deleted_files import DELETION_DIRECTORY, read_erasable_ids
from headrace.table.commit.job_order import find_cancelled_owner
from headrace.table.commit.job_owner import fence_job, get_last_epoch
from headrace.table.commit.records import Outcome
from headrace.table.delta.table_store import COMMAND_TIMEOUT_S, TableStore, run_concurrently
from headrace.table.index.search import search_index
from headrace.table.maintenance.named_objects import find_named_paths
from headrace.table.reading.inspection import TableSnapshot
from headrace.table.writing.shared_directory import SharedDirectory
from headrace.table.writing.stored_files import (
    Owner,
    advance_generation,
    build_input_directory,
    list_owners,
    parse_generation,
)

logger = logging.getLogger(__name__)


def erase_stored_objects(table: TableStore, cutoff_s: float, *, dry_run: bool) -> list[str]:
    """Delete the objects of the inputs that were last deleted by `cutoff_s`, and return their URIs.

    A job that opened the table before the snapshot below has ended, so it commits no further row.
    A job that opens it later uses the next generation. So no row can name a deleted object.
    Of an input that has an outcome again, only objects from before its deletion are deleted.
    """
    return _erase_generations(table, cutoff_s, 0, dry_run)


def _erase_generations(
    table: TableStore, cutoff_s: float, min_generation: int, dry_run: bool
) -> list[str]:
    lists = table.list_objects(DELETION_DIRECTORY)
    if not (expired_paths := [info.path for info in lists if info.modified_s <= cutoff_s]):
        return []
    generation = math.inf if dry_run else advance_generation(table, min_generation)
    if (snapshot := _load_idle_snapshot(table, dry_run)) is None:
        logger.warning(
            "the stored files of deleted inputs remain, because a job on %s is unfinished. Run "
            "vacuum again after a job or a deletion has succeeded, or the job is cancelled.",
            table.display_uri,
        )
        return []
    deletion_times_s = read_erasable_ids(table, set(expired_paths))
    input_ids = list(deletion_times_s)
    states = search_index(
        table, snapshot.chain, lambda index: index.find_ids(input_ids), None, set(input_ids)
    )
    deletion_times_s |= dict.fromkeys(
        compress(input_ids, states.outcomes <= Outcome.NONE), math.inf
    )
    may_have_rows = (states.has_output & states.has_rows) | (states.outcomes == Outcome.DAMAGED)
    ids_with_rows = set(compress(input_ids, may_have_rows))
    uris: list[str] = []
    is_complete, last_generation = True, 0
    for owner in list_owners(table) if input_ids else ():
        if _resolve_uri(owner.table_uri) != _resolve_uri(table.uri):
            logger.warning(
                "the files under %s/%s remain, because they belong to the table at %s. Repeat the "
                "deletion there, or move this table back if it is that table.",
                *(owner.root_uri, owner.name, owner.table_uri),
            )
            is_complete = False
            continue
        if owner.root_uri.startswith("/"):
            SharedDirectory(owner.root_uri, table).check_marker()
        root = TableStore(owner.root_uri, timeout_s=COMMAND_TIMEOUT_S)
        listings = _list_objects(root, owner, input_ids)
        paths = _select_erasable_paths(table, owner, listings, deletion_times_s, ids_with_rows)
        last_generation = max([last_generation, *map(parse_generation, paths)])
        paths = [path for path in paths if parse_generation(path) <= generation]
        uris += (f"{owner.root_uri}/{path}" for path in paths)
        if not dry_run:
            root.delete(paths, snapshot.check_not_restored)
    if last_generation > generation:  # A job has started since, or the table was restored.
        return uris + _erase_generations(table, cutoff_s, last_generation, dry_run)
    if is_complete and not dry_run:
        table.delete(expired_paths, snapshot.check_not_restored)
    return uris


def _load_idle_snapshot(table: TableStore, dry_run: bool) -> TableSnapshot | None:
    """Return a snapshot unless the last writer that opened the table can still commit."""
    snapshot = TableSnapshot(table.uri)
    closed_epoch = snapshot.chain.summary.final_epoch
    if closed_epoch < get_last_epoch(snapshot.log, snapshot.chain) and (
        job_id := find_cancelled_owner(table)
    ):
        if dry_run:
            return snapshot
        # No coordinator opens the table for that job again, but one may have a commit in flight.
        closed_epoch = fence_job(table, job_id, 0)
        snapshot = TableSnapshot(table.uri)
    is_closed = closed_epoch >= get_last_epoch(snapshot.log, snapshot.chain)
    return snapshot if is_closed and snapshot.has_committed_head else None


def _resolve_uri(uri: str) -> str:
    return os.path.realpath(uri) if uri.startswith("/") else uri.rstrip("/")


def _list_objects(
    root: TableStore, owner: Owner, input_ids: list[str]
) -> dict[str, list[ObjectInfo]]:
    listings = run_concurrently(
        partial(root.list_objects, build_input_directory(owner, input_id)) for input_id in input_ids
    )
    return dict(zip(input_ids, listings, strict=True))


def _select_erasable_paths(
    table: TableStore,
    owner: Owner,
    listings: dict[str, list[ObjectInfo]],
    deletion_times_s: dict[str, float],
    ids_with_rows: set[str],
) -> list[str]:
    """Return the objects that precede the deletion of their input, and that no row names.

    `deletion_times_s` is infinite for an input without an outcome.
    """
    paths_by_id = {
        input_id: [info.path for info in listings[input_id]]
        for input_id, time_s in deletion_times_s.items()
        if any(info.modified_s <= time_s < math.inf for info in listings[input_id])
    }
    paths = chain.from_iterable(paths_by_id.values())
    named_paths = find_named_paths(table.uri, list(paths_by_id), paths) if paths_by_id else set()
    # Their rows may have the names in another encoding.
    unknown_ids = {key for key, items in paths_by_id.items() if named_paths.isdisjoint(items)}
    unknown_ids &= ids_with_rows
    if unknown_ids:
        logger.warning(
            "the stored files of %d deleted inputs remain, such as those under %s/%s, because the "
            "inputs have rows again that name none of them. Delete those inputs again, and run "
            "vacuum before a job lists them.",
            *(len(unknown_ids), owner.root_uri, build_input_directory(owner, min(unknown_ids))),
        )
    return [
        info.path
        for input_id, listing in listings.items()
        if input_id not in unknown_ids
        for info in listing
        if info.modified_s <= deletion_times_s[input_id] and info.path not in named_paths
    ]
