"""Commits the outcomes of one job. docs/reference/table-format.md describes the protocol."""

from collections.abc import Callable, Iterable, Iterator, Mapping
from concurrent.futures import ThreadPoolExecutor
from contextlib import suppress
from copy import copy
from functools import partial
from itertools import chain as chain_iterables
from itertools import repeat
from pathlib import Path
from typing import TYPE_CHECKING, Self

import msgspec
from msgspec.structs import replace
from pyroaring import BitMap

from headrace.errors import FencedError, TableError
from headrace.protocol.messages.job import OnChange
from headrace.protocol.messages.observation import Observation
from headrace.protocol.messages.outcome import (
    Bundle,
    ErrorEntry,
    TypeCheck,
    pack_input_ids,
    unpack_input_ids,
)
from headrace.protocol.messages.rewrite import ReplacementGroup, RewriteResult, RewriteTask
from headrace.table.commit.deletion import commit_deletion, repeat_deletions
from headrace.table.commit.error_table import ErrorRow
from headrace.table.commit.job_marker import build_marker_path
from headrace.table.commit.ownership import Draft, OwnedTable
from headrace.table.commit.pipelines import (
    PipelineFingerprint,
    list_differences,
    record_files,
    relax_for_replay,
    select_revision,
    update_fingerprint,
)
from headrace.table.commit.preparation import PreparedTable
from headrace.table.commit.record_chain import RecordChain
from headrace.table.commit.records import (
    Change,
    IndexEntry,
    ManifestChange,
    Outcome,
    Progress,
    Summary,
    Totals,
    pack_versions,
)
from headrace.table.delta.actions import HAS_SCHEMA_PROPERTY
from headrace.table.delta.delta_log import DeltaLog, LogState, load_snapshot
from headrace.table.delta.layout import DATA_DIRECTORY, build_data_prefix, parse_data_epoch
from headrace.table.delta.table_store import delete_garbage
from headrace.table.maintenance.rewrite_pools import RewriteCache, RewritePool
from headrace.table.repair.missing_files import check_exists
from headrace.table.schema.conflicts import list_conflicts, replace_type
from headrace.table.schema.table_schema import (
    apply_declaration,
    get_declaration,
    has_retyped_columns,
    merge_schemas,
)

if TYPE_CHECKING:
    from headrace.digests import Digests
    from headrace.table.index.manifest_batches import ManifestBatch
    from headrace.table.replay.samples import ReplaySample

__all__ = ["Progress", "TableCommitter", "Totals", "check_pipeline"]

# Format version 1 stored its pipeline here.
_PIPELINE_PROPERTY = "headrace.pipeline"


class TableCommitter:
    """Commits a job's outcomes under one epoch.

    Methods block, retry through store outages until the `stop` of the `PreparedTable` is set, and
    must be called from one thread at a time. After an exception the outcome of the call is unknown:
    close the committer and open the table again. It refuses to commit after a failed commit.
    """

    @classmethod
    def open(
        cls,
        prepared: PreparedTable,
        *,
        job_id: str,
        manifest_fingerprint: str,
        pipeline: PipelineFingerprint,
        on_change: OnChange = "error",
        declared_schema: str | None = None,
        scratch_directory: Path | None = None,
        rewrite_pool: RewritePool | None = None,
        read_manifest: "Callable[[], Iterable[ManifestBatch]]" = tuple,
    ) -> Self:
        """Create, validate or migrate the table, fence its previous owner and load its progress.

        Raises:
            FencedError: The job has opened the table before, and another writer has since.
            TableError: The table cannot accept this job's output.
        """
        check_chain = partial(check_pipeline, prepared.log, pipeline, on_change, declared_schema)
        try:
            prepared.check_constraints()
            table = OwnedTable(
                prepared,
                "START JOB",
                job_id,
                check_chain,
                scratch_directory,
                read_manifest=read_manifest,
            )
        except TableError:
            prepared.delete_probe()
            raise
        # Workers execute the tasks of `rewrite_pool` only once the table is open.
        repeat_deletions(table, job_id)
        if rewrite_pool:
            table.rewrites = RewriteCache(rewrite_pool)
        return cls(table, job_id, manifest_fingerprint, pipeline, on_change, declared_schema)

    def __init__(
        self,
        table: OwnedTable,
        job_id: str,
        manifest_fingerprint: str,
        pipeline: PipelineFingerprint,
        on_change: OnChange,
        declared_schema: str | None,
    ) -> None:
        self.epoch = table.epoch
        self.notices = table.notices
        # Set by the final commit if another program has changed an outcome during the job.
        self.has_foreign_changes = False
        self._table = table
        self._job_id = job_id
        self._manifest_fingerprint = manifest_fingerprint
        self._pipeline = pipeline
        self._declared_schema = declared_schema
        self._is_reprocessing = on_change == "reprocess"
        self._positions_by_first_epoch: dict[int, BitMap] = {}
        # The SSTables of the sorted index that have no input of the manifest. Only a search for
        # such inputs may skip them.
        self._unmatched_sstables: set[str] = set()
        # Replay samples only the current revision. So unless it must accept another fingerprint,
        # "keep" starts its revision with the first output, and a job without work starts none.
        self._is_keep_deferred = on_change == "keep" and self._has_current_fingerprint()
        if not self._is_keep_deferred:
            self._stage_revision(on_change)

    @property
    def schema(self) -> str | None:
        """The Delta schema for new rows, or None if there is neither a declaration nor a file.

        A new declaration is committed with the first rows that fit it, or when the job succeeds.
        """
        table = self._table
        return _declare_schema(
            table.log, table.chain, self._declared_schema, may_retype=self._is_reprocessing
        )

    @property
    def has_conflicting_declaration(self) -> bool:
        """If so, pass `schema` to `resolve_type_conflicts` before any outcome is committed."""
        stored_schema, schema = self._stored_schema, self.schema
        if not (stored_schema and schema and self._summary.file_digest):
            return False
        return schema != stored_schema and bool(list_conflicts(stored_schema, schema))

    @property
    def chain(self) -> RecordChain:
        return self._table.chain

    @property
    def has_unaccepted_pipeline(self) -> bool:
        """Whether the job's pipeline differs from the table's, so that a replay must accept it."""
        summary = self._summary
        return bool(list_differences(summary.pipelines[summary.revision], self._pipeline))

    @property
    def has_outdated_fingerprint(self) -> bool:
        """Whether an earlier release stored the fingerprint, without state digests and files."""
        stored = self._summary.pipelines[self._summary.revision]
        return self._pipeline.has_state_digests and not stored.has_state_digests

    @property
    def recorded_files(self) -> list[Observation]:
        """What the stages have read for the outputs of the current revision."""
        summary = self._summary
        if not summary.table_totals.committed_count:
            return []
        files = update_fingerprint(summary.pipelines[summary.revision], self._pipeline).files
        return relax_for_replay(files) if self.has_unaccepted_pipeline else files

    @property
    def has_rows(self) -> bool:
        return self._summary.table_totals.row_count > 0

    @property
    def has_finished(self) -> bool:
        """Whether this run has made its final commit."""
        return self._summary.final_epoch == self.epoch

    @property
    def generation(self) -> str:
        """Files of another generation may have been deleted, or committed and then replaced."""
        table_id = self._table.log.get_metadata().id
        return f"{table_id}/{self._summary.final_epoch}/{self._summary.audit_count}"

    @property
    def oldest_revision(self) -> int:
        """The first revision whose outcomes are current. `invalidate_outcomes` increases it."""
        return min(self._summary.list_current_revisions())

    @property
    def progress(self) -> Progress | None:
        """A copy of the committed progress, or None if `initialize_progress` must be called."""
        summary = self._summary
        is_current = (
            summary.manifest_fingerprint == self._manifest_fingerprint
            and not summary.is_progress_outdated
            and not self._has_foreign_error_changes()
        )
        return summary.progress.copy() if is_current else None

    @property
    def finished_positions(self) -> BitMap:
        """The positions that had a current outcome when they were last audited or committed."""
        progress = self._summary.progress
        return (progress.outputs | progress.errors) - progress.stale

    @property
    def job_totals(self) -> Totals:
        """What this job has committed, across restarts and refused later jobs."""
        return self._job_summary.job_totals

    @property
    def job_errors(self) -> BitMap:
        """The positions of the error entries that `job_totals` counts."""
        return self._job_summary.job_errors.copy()

    @property
    def job_changed_count(self) -> int:
        """How many of the outcomes that `job_totals` counts have replaced a stale one."""
        return self._job_summary.job_changed_count

    @property
    def has_outcomes(self) -> bool:
        """Whether any input of any manifest has ever had an output or an error entry."""
        return self._table.chain.has_entries or self._summary.table_totals != Totals()

    def read_job_start_time(self) -> float:
        """Return the Unix time, on the store's clock, at which this job first opened the table."""
        return self._table.store.stat(build_marker_path(self._job_id)).modified_s

    def compare_manifest(
        self,
        read_manifest: "Callable[[], Iterable[ManifestBatch]]",
        input_count: int,
        duplicates: BitMap,
    ) -> Progress:
        """Return the argument for `initialize_progress`, from the inputs' ids and versions."""
        if not self.has_outcomes:
            return Progress(duplicates=duplicates)
        from headrace.table.commit.manifest_join import compare_manifest

        positions = duplicates.flip(0, input_count)
        compare = partial(compare_manifest, self._table, read_manifest, positions)
        progress, self._unmatched_sstables = self._table.retry_on_missing_object(compare)
        progress.duplicates.update(duplicates)
        return progress

    def find_progress(
        self, read_manifest: "Callable[[], Iterable[ManifestBatch]]", positions: BitMap
    ) -> Progress:
        """Return the outcomes of `positions` in another manifest than the job's."""
        from headrace.table.commit.manifest_join import compare_manifest

        compare = partial(compare_manifest, self._table, read_manifest, positions)
        return self._table.retry_on_missing_object(compare)[0] if self.has_outcomes else Progress()

    def extend_progress(
        self, read_manifest: "Callable[[], Iterable[ManifestBatch]]", positions: BitMap
    ) -> Progress:
        """Commit and return the outcomes of `positions`, which the manifest has gained."""
        from headrace.table.commit.manifest_join import compare_manifest

        compare = partial(compare_manifest, self._table, read_manifest, positions)
        progress, unmatched_sstables = self._table.retry_on_missing_object(compare)
        self._unmatched_sstables &= unmatched_sstables
        if progress.outputs or progress.errors:
            draft = Draft(Change(job_id=self._job_id, appended_progress=progress.copy()))
            self._table.commit_draft("EXTEND MANIFEST", lambda: draft)
        return progress

    def visit_keys(self, visit: "Callable[[Digests], object]") -> None:
        """Call `visit` with the key of at least every id that has an outcome."""
        from headrace.table.commit.manifest_join import visit_keys

        self._table.retry_on_missing_object(partial(visit_keys, self._table, visit))

    def group_replacements(
        self, read_manifest: "Callable[[], Iterable[ManifestBatch]]", positions: BitMap
    ) -> list[ReplacementGroup]:
        """Divide those of `positions` that have rows by the files that hold these."""
        from headrace.table.commit.manifest_join import group_replacements

        if not positions:
            return []
        group = partial(
            group_replacements, self._table, read_manifest, positions, self._unmatched_sstables
        )
        groups, self._positions_by_first_epoch = self._table.retry_on_missing_object(group)
        return groups

    def read_error_rows(self, columns: list[str]) -> list[list[ErrorRow]]:
        """Return the current error entries in batches, with at least `columns`."""
        table = self._table
        return table.retry_on_missing_object(
            lambda: list(table.error_table.iterate_rows(table.chain.changes, columns))
        )

    def list_other_inputs(self, manifest: "Iterable[ManifestBatch]") -> list[str]:
        """Return the inputs with an outcome that `manifest` lacks. This reads the whole index."""
        from headrace.table.index.outcomes import list_other_inputs
        from headrace.table.repair.leftover_rows import mark_leftover_rows

        self._table.retry_on_missing_object(partial(mark_leftover_rows, self._table))
        chain = self._table.chain
        error_ids = self._table.error_table.iterate_ids(chain.changes)
        return list_other_inputs(chain, error_ids, (input_ids for _, input_ids, _ in manifest))

    def initialize_progress(self, progress: Progress) -> None:
        """Commit which positions of this job's manifest have an outcome.

        If `has_outcomes`, this starts a new generation.
        """
        if self.has_outcomes:
            self._table.chain.update_summary(audit_count=self._summary.audit_count + 1)
        errors = self._summarize_errors()
        manifest = ManifestChange(self._manifest_fingerprint, progress.copy(), *errors)
        draft = Draft(Change(job_id=self._job_id, manifest=manifest))
        self._table.commit_draft("SET MANIFEST", lambda: draft)

    def select_sample(
        self,
        input_ids: Mapping[int, str],
        *,
        includes_kept: bool,
        preferred_positions: BitMap | None = None,
    ) -> "ReplaySample":
        """Return those of `input_ids`, which have a current output, that the job should replay."""
        from headrace.table.replay.samples import ReplaySample

        if self.has_conflicting_declaration:
            input_ids = {}  # The run is opened again, and replays, before it commits an output.
        summary = self._summary
        revisions = summary.list_current_revisions() if includes_kept else [summary.revision]
        table = self._table
        return table.retry_on_missing_object(
            lambda: ReplaySample(
                table.store,
                table.chain,
                self.schema,
                input_ids,
                revisions,
                set(preferred_positions or ()),
            )
        )

    def accept_pipeline(self, observations: list[Observation]) -> None:
        """Commit the job's pipeline, and what its stages have read, for the current revision."""
        self._adopt_pipeline(observations)
        self._table.commit_draft("SET PIPELINE", lambda: Draft(Change(job_id=self._job_id)))

    def invalidate_outcomes(self) -> None:
        """Commit a new revision, for which all outcomes are stale. Then open the table again."""
        self._stage_invalidation()
        self._table.commit_draft("SET PIPELINE", lambda: Draft(Change(job_id=self._job_id)))

    def prepare_replacement(self, manifest: "Iterable[ManifestBatch]", positions: BitMap) -> None:
        """Make the copies that a later `commit` of `positions` needs. This commits nothing."""
        from headrace.table.commit.manifest_join import select_rows

        table, batches = self._table, select_rows(manifest, positions)
        input_ids = [input_id for ids, _, _ in batches for input_id in ids.to_pylist()]
        plan_rewrites = partial(table.plan_rewrites, input_ids, None, self._unmatched_sstables)
        table.retry_on_missing_object(lambda: table.rewrites.run_tasks(plan_rewrites()))

    def commit(
        self,
        bundles: list[Bundle],
        errors: list[ErrorEntry],
        versions: Mapping[int, int] | None = None,
        *,
        is_final: bool = False,
        observations: list[Observation] | None = None,
    ) -> None:
        """Commit `bundles` and `errors`, in place of stale outcomes and error entries.

        Each outcome is committed atomically. Those of inputs without rows get a log entry that
        removes no file, because a streaming reader may skip every other entry.

        Args:
            versions: The input version at each of their positions.
            is_final: Also end the generation, check the table and delete its orphan files.
            observations: What the stages have read for `bundles`.

        Raises:
            FencedError: A newer job owns the table. It sees each outcome entirely or not at all.
            TableError: A bundle has an incompatible schema or belongs to another generation, or
                a position would get a second outcome. Nothing was committed.
        """
        self._check_outcomes(bundles, errors)
        if bundles:
            self._adopt_pipeline(observations or [])
        schemas = list(dict.fromkeys(bundle.schema for bundle in bundles if bundle.schema))
        build_draft = partial(self._build_draft, schemas, versions or {})
        if self._merge_schemas(schemas)[1]:
            self._table.commit_draft("CHANGE COLUMN", partial(build_draft, [], [], False))
        *steps, last_step = _separate_replacements(bundles, errors, self._summary.progress.outputs)
        for step in steps:
            self._table.commit_draft("WRITE", partial(build_draft, *step, False))
        operation = "FINISH JOB" if is_final else "WRITE"
        self._table.commit_draft(operation, partial(build_draft, *last_step, is_final))
        if is_final:
            self._close_generation()

    def resolve_type_conflicts(
        self, read_manifest: "Callable[[], Iterable[ManifestBatch]]", check: TypeCheck
    ) -> None:
        """See `TypeMajority.resolve_conflicts`."""
        from headrace.table.schema.type_majority import TypeMajority

        majority = TypeMajority(
            table=self._table,
            job_id=self._job_id,
            read_manifest=read_manifest,
            is_reprocessing=self._is_reprocessing,
        )
        majority.resolve_conflicts(check)

    def delete_outcomes(self, input_ids: list[str]) -> int:
        """Delete `input_ids`, which the manifest lacks, and return how many had an outcome."""
        return len(commit_deletion(self._table, self._job_id, input_ids))

    def finish(self) -> None:
        """Make the final commit unless `commit` has, and wait for overdue checkpoints.

        Raises:
            TableError: The store has lost that commit since.
        """
        if not self.has_finished:
            self.commit([], [], is_final=True)
        self._table.upkeep.wait_for_checkpoints()
        self._table.check_last_commit()

    def check_not_fenced(self) -> None:
        self._table.check_not_fenced()

    def poll_error_changes(self) -> bool:
        """Return whether another program has changed the error entries since the table's audit."""
        self._table.error_table.log.refresh()
        return self._has_foreign_error_changes()

    def close(self) -> None:
        """Stop the background processes. This does not access the store."""
        self._table.close()

    @property
    def _summary(self) -> Summary:
        return self._table.chain.summary

    @property
    def _job_summary(self) -> Summary:
        (summary := copy(self._summary)).set_job(self._job_id)
        return summary

    @property
    def _stored_schema(self) -> str | None:
        return _get_stored_schema(self._table.log)

    def _summarize_errors(self) -> tuple[int, int]:
        return self._table.retry_on_missing_object(self._table.error_table.summarize_ids)

    def _has_foreign_error_changes(self) -> bool:
        """Return whether another program has deleted error entries, or restored earlier ones."""
        summary, table = self._summary, self._table
        if table.error_table.record_id > table.chain.head_id:
            return False  # A newer job has written them, which the next commit reports.
        return (summary.table_totals.error_count, summary.error_digest) != self._summarize_errors()

    def _has_current_fingerprint(self) -> bool:
        pipelines, revision = self._summary.pipelines, self._summary.revision
        return bool(pipelines) and pipelines[revision] == update_fingerprint(
            pipelines[revision], self._pipeline
        )

    def _stage_revision(self, on_change: OnChange) -> None:
        summary, table = self._summary, self._table
        pipelines, revision = _select_revision(table.log, self._pipeline, on_change, table.chain)
        if (pipelines, revision) != (summary.pipelines, summary.revision):
            table.chain.update_summary(pipelines=pipelines, revision=revision)
            old_revisions = set(summary.list_current_revisions())
            new_revisions = set(self._summary.list_current_revisions())
            # A new revision has no outcomes yet.
            if (old_revisions ^ new_revisions) - {len(summary.pipelines)}:
                table.chain.update_summary(is_progress_outdated=True)

    def _stage_invalidation(self) -> None:
        pipelines = self._summary.pipelines
        self._table.chain.update_summary(
            pipelines=[*pipelines, self._pipeline.remove_legacy_digests()],
            revision=len(pipelines),
            is_progress_outdated=True,
            # A changed file may show only after commits, whose inputs the job then runs again.
            job_totals=Totals(),
            job_errors=BitMap(),
            job_changed_count=0,
        )

    def _adopt_pipeline(self, observations: list[Observation]) -> None:
        """Replace the digests of an earlier release, now that replay has accepted this job."""
        if self._is_keep_deferred:
            self._is_keep_deferred = False
            self._stage_revision("keep")
        pipelines, revision = list(self._summary.pipelines), self._summary.revision
        pipeline = update_fingerprint(pipelines[revision], self._pipeline)
        pipelines[revision] = record_files(pipeline, observations)
        if pipelines != self._summary.pipelines:
            self._table.chain.update_summary(pipelines=pipelines)

    def _check_outcomes(self, bundles: list[Bundle], errors: list[ErrorEntry]) -> None:
        summary = self._summary
        if (bundles or errors) and summary.manifest_fingerprint != self._manifest_fingerprint:
            raise TableError("initialize_progress must precede the first commit for a manifest")
        if self.has_finished:
            raise TableError(f"epoch {self.epoch} has already made its final commit")
        positions, progress = BitMap(), summary.progress
        error_groups = [BitMap([entry.position for entry in errors])]
        if len(error_groups[0]) < len(errors):
            error_groups = [BitMap([entry.position]) for entry in errors]
        for added in [*(bundle.positions for bundle in bundles), *error_groups]:
            if repeated := (added & positions) | ((added & progress.outputs) - progress.stale):
                raise TableError(f"manifest position {repeated.min()} already has an outcome")
            positions |= added
        for file in (file for bundle in bundles for file in bundle.files):
            epoch = parse_data_epoch(file.path)
            if epoch is None or epoch <= summary.final_epoch:
                raise TableError(
                    f"{file.path} was not written after the final commit of epoch "
                    f"{summary.final_epoch}, so it may have been deleted"
                )

    def _merge_schemas(self, schemas: list[str], is_final: bool = False) -> tuple[str | None, bool]:
        """Return the table's schema extended by `schemas`, and whether that affects all files."""
        old_schema = self._stored_schema
        schema = self.schema if schemas or is_final else old_schema
        for bundle_schema in schemas:
            schema = merge_schemas(schema, bundle_schema)
        if not (old_schema and schema) or schema == old_schema:
            return schema, False
        is_declared = get_declaration(schema) != get_declaration(old_schema)
        return schema, is_declared or has_retyped_columns(old_schema, schema)

    def _build_draft(
        self,
        schemas: list[str],
        versions: Mapping[int, int],
        bundles: list[Bundle],
        errors: list[ErrorEntry],
        is_final: bool,
    ) -> Draft:
        table, progress, old_schema = self._table, self._summary.progress, self._stored_schema
        schema, affects_all_files = self._merge_schemas(schemas, is_final)
        # Once another program has added rows during the job, any input may have some.
        positions_with_rows = None if self._summary.is_progress_outdated else progress.outputs
        removed_ids = _select_input_ids(bundles, errors, positions_with_rows)
        new_schema = schema if affects_all_files else None
        tasks = table.plan_rewrites(removed_ids, new_schema, self._unmatched_sstables)
        if self._stored_schema != old_schema:  # Another program has changed it meanwhile.
            return self._build_draft(schemas, versions, bundles, errors, is_final)
        bundles = [part for bundle in bundles for part in self._split_by_first_epoch(bundle)]
        bundle_tasks = [list(_plan_bundle_copies(item, schema, self.epoch)) for item in bundles]
        table.rewrites.run_tasks(list(chain_iterables(tasks, *bundle_tasks)))
        rewrites, *copies = map(table.rewrites.collect_results, [tasks, *bundle_tasks])
        bundles = list(map(_substitute_copies, bundles, copies))

        def build_entry(
            positions: Iterable[int], packed_ids: bytes, outcome: Outcome
        ) -> IndexEntry:
            return IndexEntry(
                packed_input_ids=packed_ids,
                outcome=outcome,
                packed_versions=pack_versions([versions.get(key, 0) for key in positions]),
                revision=self._summary.revision,
            )

        entries = []
        if errors:
            packed_ids = pack_input_ids([entry.input_id for entry in errors])
            entries.append(build_entry((e.position for e in errors), packed_ids, Outcome.ERROR))
        for bundle in bundles:
            entry = build_entry(bundle.positions, bundle.packed_input_ids, Outcome.OUTPUT)
            paths = [file.path for file in bundle.files]
            row_counts = dict(zip(paths, bundle.row_counts, strict=True))
            entry = replace(entry, row_counts=row_counts, packed_ranks=bundle.packed_ranks)
            entries.append(replace(entry, is_replacement=bool(rewrites)))
        files = [file for bundle in bundles for file in bundle.files]
        change = Change(
            job_id=self._job_id,
            outputs=BitMap.union(BitMap(), *(bundle.positions for bundle in bundles)),
            entries=entries,
            row_count=sum(file.row_count for file in files),
            errors=list(errors),
            replaced_ids=_select_input_ids(bundles, errors, progress.errors),
            is_final=is_final,
        )
        return Draft(change, files, rewrites, schema)

    def _split_by_first_epoch(self, bundle: Bundle) -> Iterator[Bundle]:
        """Keep the inputs of different jobs in different files, so that readers can skip files."""
        new_positions = bundle.positions
        for epoch, positions in self._positions_by_first_epoch.items():
            if positions.intersect(new_positions):
                new_positions, part = new_positions - positions, bundle.select_inputs(positions)
                yield replace(part, files=[replace(file, first_epoch=epoch) for file in part.files])
        if new_positions:
            yield bundle.select_inputs(new_positions)

    def _close_generation(self) -> None:
        """Check both tables against the index, and delete the files that no commit added."""
        table, load_files = self._table, partial(load_snapshot, is_columnar=True)
        with ThreadPoolExecutor(1) as pool:
            error_log = pool.submit(table.error_table.log.reload)
            snapshot = table.load_checked_snapshot()
        error_log.result()
        snapshots = chain_iterables([snapshot], map(load_files, repeat(table.store)))
        # A job that starts after the final commit checks the table itself.
        with suppress(FencedError):
            table.retry_on_missing_object(lambda: table.reconcile_snapshot(next(snapshots)))
            if table.chain.has_staged_state:
                table.commit_draft("UPDATE INDEX", lambda: Draft(Change(job_id=self._job_id)))
            self.has_foreign_changes = self.progress is None
        delete_garbage([partial(self._delete_orphans, snapshot), table.prune_records])

    def _delete_orphans(self, snapshot: LogState) -> None:
        """Delete this generation's data files that neither a record nor `snapshot` names.

        A newer job's files have a higher epoch, and OPTIMIZE writes outside the data directory.
        """
        store, chain = self._table.store, self._table.chain
        epochs = range(chain.summary.collected_epoch + 1, self.epoch + 1)
        objects = store.list_objects(DATA_DIRECTORY, start_after=build_data_prefix(epochs[0]))
        orphans = {info.path for info in objects if (parse_data_epoch(info.path) or 0) in epochs}
        self._check_files_exist(snapshot, epochs, orphans)
        orphans.difference_update(snapshot.file_actions, chain.iterate_file_paths())
        if orphans:
            orphans.difference_update(snapshot.iterate_active_paths())
            # This read fails if the listing was of a new table at the same URI.
            chain.read_record(chain.head_id)
            store.delete(sorted(orphans))

    def _check_files_exist(self, snapshot: LogState, epochs: range, listed_paths: set[str]) -> None:
        """Raise `TableError` if the store has lost a live file of `epochs` since its commit."""
        store = self._table.store
        unlisted_paths = {
            path
            for path in snapshot.iterate_active_paths()
            if path not in listed_paths and (parse_data_epoch(path) or 0) in epochs
        }
        if unlisted_paths:  # A later commit may have replaced them, and a vacuum deleted them.
            for path in load_snapshot(store, is_columnar=True).iterate_active_paths():
                if path in unlisted_paths and not check_exists(store, path):
                    raise self._table.build_loss_error(path)


def check_pipeline(
    log: DeltaLog,
    pipeline: PipelineFingerprint,
    on_change: OnChange,
    declared_schema: str | None,
    chain: RecordChain,
) -> list[int]:
    """Return the revisions whose outcomes are current for a job, or raise `TableError`."""
    pipelines, revision = _select_revision(log, pipeline, on_change, chain)
    _declare_schema(log, chain, declared_schema, may_retype=on_change == "reprocess")
    return Summary(pipelines=pipelines, revision=revision).list_current_revisions()


def _select_revision(
    log: DeltaLog, pipeline: PipelineFingerprint, on_change: OnChange, chain: RecordChain
) -> tuple[list[PipelineFingerprint], int]:
    summary = chain.summary
    pipelines = summary.pipelines
    if not pipelines and (text := log.get_metadata().configuration.get(_PIPELINE_PROPERTY)):
        pipelines = [msgspec.json.decode(text, type=PipelineFingerprint)]
    if on_change in ("error", "replay") and not summary.table_totals.committed_count:
        on_change = "reprocess"  # Only error entries are replaced.
    return select_revision(pipelines, summary.revision, pipeline, on_change)


def _get_stored_schema(log: DeltaLog) -> str | None:
    metadata = log.get_metadata()
    return metadata.schema_string if HAS_SCHEMA_PROPERTY in metadata.configuration else None


def _declare_schema(
    log: DeltaLog, chain: RecordChain, declared_schema: str | None, *, may_retype: bool
) -> str | None:
    """Return the table's schema with `declared_schema` applied, or raise `TableError`.

    With `may_retype`, it may conflict with types that were inferred.
    """
    stored_schema = _get_stored_schema(log)
    if not declared_schema or get_declaration(stored_schema) == get_declaration(declared_schema):
        return stored_schema
    if not stored_schema or chain.summary.file_digest == 0:
        return declared_schema
    if may_retype and not get_declaration(stored_schema):
        for conflict in list_conflicts(stored_schema, declared_schema):
            stored_schema = replace_type(stored_schema, conflict)
    return apply_declaration(stored_schema, declared_schema)


def _separate_replacements(
    bundles: list[Bundle], errors: list[ErrorEntry], outputs: BitMap
) -> list[tuple[list[Bundle], list[ErrorEntry]]]:
    """Return the outcomes outside of `outputs`, and then, if there are both, those within."""
    positions = BitMap(entry.position for entry in errors)
    positions = BitMap.union(positions, *(bundle.positions for bundle in bundles))
    parts = [positions - outputs, positions & outputs]
    if not all(parts):
        return [(bundles, errors)]
    return [
        (
            [bundle.select_inputs(part) for bundle in bundles if bundle.positions.intersect(part)],
            [entry for entry in errors if entry.position in part],
        )
        for part in parts
    ]


def _plan_bundle_copies(bundle: Bundle, schema: str | None, epoch: int) -> Iterator[RewriteTask]:
    """Yield a task for each file that has other types than `schema`, or rows of other inputs."""
    for file, row_counts in zip(bundle.files, bundle.row_counts, strict=True):
        assert bundle.schema and schema
        task = RewriteTask(
            paths=(file.path,),
            epoch=epoch,
            schema=schema,
            first_epoch=file.first_epoch,
            is_table_file=False,
        )
        if sum(row_counts) < file.row_count:
            yield replace(task, packed_input_ids=bundle.packed_input_ids, keeps_inputs=True)
        elif has_retyped_columns(bundle.schema, schema):
            yield task


def _substitute_copies(bundle: Bundle, copies: dict[str, RewriteResult]) -> Bundle:
    files = [copies[file.path].file if file.path in copies else file for file in bundle.files]
    return replace(bundle, files=list(filter(None, files)))


def _select_input_ids(
    bundles: list[Bundle], errors: list[ErrorEntry], positions: BitMap | None
) -> list[str]:
    """Return the ids of the outcomes at `positions`, or of all outcomes if that is None."""
    input_ids = [e.input_id for e in errors if positions is None or e.position in positions]
    for bundle in bundles:
        if selected := bundle.positions if positions is None else bundle.positions & positions:
            bundle_ids = unpack_input_ids(bundle.packed_input_ids)
            input_ids += [bundle_ids[bundle.positions.rank(key) - 1] for key in selected]
    return input_ids
