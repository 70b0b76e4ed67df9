"""Decide between a column's stored type and a conflicting one, by the inputs that have each.

Otherwise the input that happened to be committed first would decide.
See docs/reference/column-types.md.
"""

from collections.abc import Callable, Iterable, Iterator
from dataclasses import dataclass
from itertools import compress, islice

import numpy as np
import pyarrow as pa
import pyarrow.compute as pc
from msgspec.structs import replace
from numpy.typing import NDArray
from pyroaring import BitMap

from headrace.errors import TableError
from headrace.protocol.messages.outcome import (
    ErrorEntry,
    TypeCheck,
    pack_input_ids,
    unpack_input_ids,
)
from headrace.storage.uri import redact_input_id
from headrace.table.commit.ownership import Draft, OwnedTable
from headrace.table.commit.records import Change, IndexEntry, Outcome, pack_versions
from headrace.table.delta.layout import parse_data_epoch
from headrace.table.index.manifest_batches import ManifestBatch
from headrace.table.reading.data_files import iterate_rows, open_file
from headrace.table.replay.stored_inputs import stage_input_removal
from headrace.table.schema.conflicts import (
    ColumnPath,
    ColumnRetypedError,
    Conflict,
    count_conflicts,
    is_new_type_preferred,
    replace_type,
)

# Outputs of a finished job give way only on request, and to this many times as many inputs,
# because readers find no rows of them until they are processed again.
_MIN_MAJORITY_RATIO = 10
_EXAMPLE_COUNT = 3
_MAX_BATCH_SIZE = 1 << 19


@dataclass(kw_only=True)
class TypeMajority:
    """`is_reprocessing` allows the job to replace any outcome of its manifest."""

    table: OwnedTable
    job_id: str
    read_manifest: Callable[[], Iterable[ManifestBatch]]
    is_reprocessing: bool

    def resolve_conflicts(self, check: TypeCheck) -> None:
        """Return if the inputs of `check` should get error entries.

        Raises:
            ColumnRetypedError: The table has their type now. It must be opened again.
            TableError: Neither type can be preferred.
        """
        table, refusals = self.table, []
        changes: list[tuple[Conflict, set[str]]] = []
        schema = table.log.get_metadata().schema_string
        for conflict, new_count, agreeing_count in count_conflicts(schema, check.input_counts):
            path, net_count = conflict.path, new_count - agreeing_count
            if any(path[: len(other.path)] == other.path[: len(path)] for other, _ in changes):
                continue  # The type that it conflicts with will be replaced.
            stored_ids = self._find_inputs(path, new_count + 1, set)
            # Only the last check may reject inputs, so only its counts can show a tie.
            wins_tie = check.may_reject and is_new_type_preferred(schema, conflict)
            is_minority = len(stored_ids) < net_count + wins_tie
            if check.may_retype and is_minority and self._may_replace(stored_ids, net_count):
                changes.append((conflict, stored_ids))
                continue
            keeps_tie = len(stored_ids) == net_count and self._may_replace(stored_ids, net_count)
            if not (check.may_reject and self._has_current_inputs(path, net_count + 1 - keeps_tie)):
                refusals.append(_describe_refusal(conflict, new_count, sorted(stored_ids)))
        deleted_ids: set[str] = set()
        for conflict, stored_ids in changes:
            self._change_type(conflict, stored_ids - deleted_ids)
            deleted_ids |= stored_ids
        if changes:
            causes = "; ".join(conflict.description for conflict, _ in changes)
            raise ColumnRetypedError(
                f"took the type of most inputs, and processes {len(deleted_ids):,} committed "
                f"inputs of the previous type again: {causes}"
            )
        if refusals or not check.may_reject:
            raise TableError(" ".join(refusals) or "most outputs do not match the table's schema")

    def _has_current_inputs(self, column_path: ColumnPath, min_count: int) -> bool:
        """Return whether this pipeline has given `min_count` inputs a value at `column_path`.

        Otherwise the pipeline's change of the type is at fault, and not the conflicting inputs.
        """
        revision = self.table.chain.summary.revision

        def select_current(input_ids: list[str]) -> Iterable[str]:
            states = self.table.search_index(lambda index: index.find_ids(input_ids))
            return compress(input_ids, states.revisions == revision)

        return len(self._find_inputs(column_path, min_count, select_current)) >= min_count

    def _find_inputs(
        self,
        column_path: ColumnPath,
        max_count: int,
        select_ids: Callable[[list[str]], Iterable[str]],
    ) -> set[str]:
        """Return the selected inputs with a value at `column_path`, or at least `max_count`."""

        def scan_files() -> set[str]:
            found_ids, input_ids, batch_size = set[str](), self._iterate_ids(column_path), max_count
            while len(found_ids) < max_count and (batch := set(islice(input_ids, batch_size))):
                found_ids.update(select_ids(list(batch)))
                batch_size = min(4 * batch_size, _MAX_BATCH_SIZE)
            return found_ids

        return self.table.retry_on_missing_object(scan_files)

    def _iterate_ids(self, column_path: ColumnPath) -> Iterator[str]:
        """Yield the inputs with a value at `column_path`, starting with the newest epoch."""
        paths, name = self.table.load_live_files().paths.to_pylist(), column_path[0] or ""
        for path in sorted(paths, key=lambda path: -(parse_data_epoch(path) or 0)):
            with open_file(self.table.store, path) as file:
                has_column = name in file.schema_arrow.names
                for rows in iterate_rows(file, None, ["input_id", name]) if has_column else ():
                    indexes = np.unique(_find_values(rows[name], column_path[1:]))
                    yield from rows["input_id"].cast(pa.string()).take(indexes).unique().to_pylist()

    def _select_unfinished(self, input_ids: set[str]) -> set[str]:
        """Return those of `input_ids` whose rows were committed after the last final commit.

        Those of another pipeline count only if the job is reprocessing.
        """
        chain, selected_ids = self.table.chain, set[str]()
        for entry in chain.iterate_entries() if input_ids else ():
            if entry.revision != chain.summary.revision and not self.is_reprocessing:
                continue
            if entry.outcome == Outcome.OUTPUT and any(
                (parse_data_epoch(path) or 0) > chain.summary.final_epoch
                for path in entry.row_counts
            ):
                selected_ids |= input_ids.intersection(unpack_input_ids(entry.packed_input_ids))
        return selected_ids

    def _may_replace(self, stored_ids: set[str], new_count: int) -> bool:
        """Return whether this job lists all `stored_ids`, and may replace their outputs."""
        is_rare = len(stored_ids) * _MIN_MAJORITY_RATIO <= new_count
        is_requested = is_rare and self.is_reprocessing
        if not (is_requested or self._select_unfinished(stored_ids) == stored_ids):
            return False
        return len(self._locate_inputs(stored_ids)) == len(stored_ids)

    def _locate_inputs(self, input_ids: set[str]) -> dict[str, tuple[int, int]]:
        """Return the position and the version of each of `input_ids` that the manifest lists."""
        id_array, locations = pa.array(list(input_ids), pa.string()), {}
        for start, listed_ids, versions in self.read_manifest() if input_ids else ():
            for index in np.flatnonzero(pc.is_in(listed_ids, id_array)).tolist():
                if start + index not in self.table.chain.summary.progress.duplicates:
                    locations[listed_ids[index].as_py()] = start + index, int(versions[index])
        return locations

    def _change_type(self, conflict: Conflict, stored_ids: set[str]) -> None:
        """Commit the new type, and error entries in place of the outputs of `stored_ids`."""
        own_ids, input_ids = sorted(self._select_unfinished(stored_ids)), sorted(stored_ids)
        table, summary = self.table, self.table.chain.summary
        row_count = int(table.search_index(lambda index: index.find_ids(own_ids)).row_counts.sum())
        # An earlier job that did not finish may have committed some of them.
        totals = summary.job_totals
        totals = totals.add_counts(
            -min(len(own_ids), totals.committed_count), 0, -min(row_count, totals.row_count)
        )
        change = self._build_change(conflict, stored_ids)
        schema = replace_type(table.log.get_metadata().schema_string, conflict)
        stage_input_removal(table.store, table.chain, input_ids)
        table.chain.update_summary(
            is_progress_outdated=True,
            job_totals=totals,
            # The stale entries count as changed inputs, in place of the outputs of finished jobs.
            progress=replace(summary.progress, stale=BitMap()),
            job_changed_count=summary.job_changed_count - len(own_ids),
        )

        def build_draft() -> Draft:
            rewrites = table.rewrites.collect_results(table.plan_rewrites(input_ids, schema))
            return Draft(change, rewrites=rewrites, schema=schema)

        table.commit_draft("CHANGE COLUMN", build_draft)

    def _build_change(self, conflict: Conflict, input_ids: set[str]) -> Change:
        """Return error entries that are stale, because their versions are not the manifest's."""
        summary, locations = self.table.chain.summary, self._locate_inputs(input_ids)
        errors = [
            ErrorEntry(
                position=position,
                input_id=input_id,
                uri="",
                stage="write",
                error_type="StageOutputError",
                message=f"the column took the type of most inputs: {conflict.description}. The "
                "next job that lists this input processes it again.",
                traceback="",
                attempt_count=1,
            )
            for input_id, (position, _) in locations.items()
        ]
        entry = IndexEntry(
            packed_input_ids=pack_input_ids(list(locations)),
            outcome=Outcome.ERROR,
            packed_versions=pack_versions([1 + (item == 1) for _, item in locations.values()]),
            revision=summary.revision,
        )
        replaced_ids = [e.input_id for e in errors if e.position in summary.progress.errors]
        return Change(job_id=self.job_id, entries=[entry], errors=errors, replaced_ids=replaced_ids)


def _find_values(array: pa.Array, path: ColumnPath) -> NDArray[np.int64]:
    """Return the index in `array` of each value at `path` that is not null."""
    if not path:
        return np.flatnonzero(array.is_valid())
    if path[0] is None and hasattr(array, "value_lengths"):
        parent_indexes = np.arange(len(array)).repeat(array.value_lengths().fill_null(0))
        return parent_indexes[_find_values(array.flatten(), path[1:])]
    if pa.types.is_struct(array.type) and path[0] in array.type.names:
        return _find_values(pc.struct_field(array, [path[0]]), path[1:])
    return np.zeros(0, np.int64)


def _describe_refusal(conflict: Conflict, new_count: int, stored_ids: list[str]) -> str:
    examples = ", ".join(repr(redact_input_id(item)) for item in stored_ids[:_EXAMPLE_COUNT])
    stored_count = f"over {new_count:,}" if len(stored_ids) > new_count else f"{len(stored_ids):,}"
    remedy = "remove them with `headrace delete`"
    if len(stored_ids) * _MIN_MAJORITY_RATIO <= new_count:
        remedy += ", or list them in the manifest and pass --on-change reprocess and no --limit"
    return (
        f"the output does not match the table's schema: {conflict.description}. The first type is "
        f"that of {new_count:,} inputs, and the second that of {stored_count} committed ones, such "
        f"as {examples}. If those are wrong, {remedy}. Otherwise convert the values to their type "
        "in the last stage, or write to a new table."
    )
