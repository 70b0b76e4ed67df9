"""Blocking operations on one table of a job. Importing this loads pyarrow."""

import math
import threading
import time
from collections.abc import Callable, Iterable, Iterator
from contextlib import ExitStack, closing
from dataclasses import dataclass, field
from functools import cache, partial
from pathlib import Path

import pyarrow as pa
import pyarrow.compute as pc
from msgspec.structs import replace
from pyroaring import BitMap

from headrace.coordinator.commands import ApplyVerdict, Commit
from headrace.coordinator.commit.input_spool import InputSpool
from headrace.coordinator.commit.versions import VersionCache
from headrace.coordinator.events import ManifestExtension, RunSnapshot
from headrace.coordinator.replay.job_replay import needs_replay
from headrace.coordinator.runtime.error_retries import ErrorRetries
from headrace.coordinator.runtime.manifest_extender import ManifestExtender
from headrace.coordinator.runtime.part_directory import PartDirectory
from headrace.coordinator.runtime.replay_inputs import ReplayInputs
from headrace.coordinator.runtime.source_tables import check_withdrawn_ids
from headrace.errors import TableError
from headrace.protocol.messages.admission import Admission
from headrace.protocol.messages.failure import OUTAGE_TIMEOUT_S
from headrace.protocol.messages.job import InputRecord, JobSpec
from headrace.protocol.messages.outcome import ErrorEntry, TypeCheck
from headrace.protocol.messages.scan import ScanResult
from headrace.protocol.messages.source import ResultSource
from headrace.protocol.truncation import OMITTED_URI
from headrace.sources.manifest import Manifest, open_manifest
from headrace.sources.rewrites import RewriteDetector, invalidate_version
from headrace.sources.unique_keys import find_key_duplicates
from headrace.sources.watching import list_current_ids
from headrace.storage.reachability import DigestCache
from headrace.storage.uri import redact_text, redact_uri
from headrace.table.commit.committer import Progress, TableCommitter
from headrace.table.commit.job_marker import write_marker
from headrace.table.commit.job_order import build_marker
from headrace.table.commit.pipelines import PipelineFingerprint, build_replay_refusal
from headrace.table.commit.preparation import PreparedTable
from headrace.table.index.manifest_batches import ManifestBatch
from headrace.table.maintenance.rewrite_pools import RewritePool

# A larger manifest is audited while its first inputs run, if the table has no outcomes to skip.
BLOCKING_AUDIT_MAX_INPUT_COUNT = 100_000


@dataclass
class TableContext:
    """What the storage of each table has from that of the run."""

    job_id: str
    spec: JobSpec
    stop: threading.Event
    scratch_directory: Path
    # Returns the positions that repeat an earlier row. It reads the manifest only once.
    find_duplicates: Callable[[], BitMap]
    digests: DigestCache = field(default_factory=DigestCache)
    # The rows that only an earlier run of a watching job has found in the source.
    restored_positions: BitMap = field(default_factory=BitMap)
    # Set by each commit that has an outcome of another version than the listed one.
    has_rewritten_inputs: threading.Event = field(default_factory=threading.Event)


class TableStorage:
    """The constructor opens the table. `manifest` has the versions of the inputs for this table."""

    def __init__(
        self,
        context: TableContext,
        table_index: int,
        manifest: Manifest,
        table: PreparedTable,
        rewrite_pool: RewritePool | None,
        admission: Admission | None,
    ) -> None:
        self._context = context
        self._table_index = table_index
        self._spec = spec = context.spec.select_table(table_index)
        self._options = spec.tables[0]
        self._input_count_without_output = 0
        self._uncommitted_progress: Progress | None = None
        self._scratch_directory = context.scratch_directory / f"table-{table_index}"
        self._scratch_directory.mkdir()
        self.manifest = manifest
        self.store = table.store
        self.parts = PartDirectory(table.store, context.job_id, table_index, spec)
        if admission:
            marker = build_marker(table.log, admission.select_table(table_index), is_tentative=True)
            write_marker(table.store, context.job_id, marker)
        with ExitStack() as cleanup:
            self.committer = TableCommitter.open(
                table,
                job_id=context.job_id,
                manifest_fingerprint=manifest.fingerprint,
                pipeline=PipelineFingerprint.from_job(spec),
                on_change=self._options.on_change,
                declared_schema=self._options.declared_schema,
                scratch_directory=self._scratch_directory,
                rewrite_pool=rewrite_pool,
                read_manifest=self._iterate_expected_inputs,
            )
            cleanup.enter_context(closing(self.committer))
            self._withdrawn_ids = self._list_withdrawn_ids()
            self._inputs = InputSpool(manifest, self._scratch_directory)
            cleanup.enter_context(closing(self._inputs))
            self._cleanup = cleanup.pop_all()
        self.store.full_timeout_s = OUTAGE_TIMEOUT_S
        self.oldest_revision = self.committer.oldest_revision
        self._extender = ManifestExtender(self.manifest, self.committer, self._scratch_directory)
        self._retries = ErrorRetries(self.committer.read_error_rows)
        self._versions = VersionCache(self._inputs)
        self._rewrites = RewriteDetector(spec, manifest)
        self.replay_inputs = ReplayInputs(
            spec, self.manifest, self.committer, self.store, context.digests
        )

    @property
    def awaits_sample_object(self) -> bool:
        """Whether the manifest still lacks the inputs of `GrowingSource.sample_uri`."""
        source = self.manifest.growing_source
        return bool(source and source.sample_uri)

    def load_snapshot(self) -> RunSnapshot:
        """Return the table's initial state. Call `commit_progress` before any other commit.

        Its `run_id` covers only this table.
        """
        committer = self.committer
        progress = committer.progress
        is_small = self.manifest.input_count <= BLOCKING_AUDIT_MAX_INPUT_COUNT
        if progress is None and committer.has_outcomes:
            progress = self.commit_progress()  # It changes the generation, and so the run id.
        elif progress is None and (is_small or self._spec.limit is not None):
            progress = self._uncommitted_progress = self._audit_manifest()
        is_audited, progress = progress is not None, progress or Progress()
        progress = self._keep_restored_outcomes(progress)
        # After a restart, an input that has failed in this job still counts as its error.
        duplicates = progress.duplicates | (
            find_key_duplicates(
                self.manifest, progress, self._scratch_directory, self._context.stop
            )
            - committer.job_errors
        )
        self._input_count_without_output = self.manifest.input_count - len(
            progress.outputs | duplicates
        )
        replaced_positions = progress.stale & progress.outputs
        groups = committer.group_replacements(self.manifest.iterate_versions, replaced_positions)
        self._inputs.copy_scattered_inputs(groups)
        identity = "\n".join(
            [self._context.job_id, self.manifest.fingerprint, committer.generation]
        )
        totals, errors = committer.job_totals, progress.errors - progress.stale
        has_restarted = totals.committed_count or committer.job_errors
        snapshot = RunSnapshot(
            run_id=identity,
            input_count=self.manifest.input_count,
            position_limit=self.manifest.position_limit,
            scan_tasks=source.scan_tasks if (source := self.manifest.growing_source) else [],
            epoch=committer.epoch,
            notices=list(committer.notices),
            observations=committer.recorded_files,
            schema=committer.schema,
            outputs=progress.outputs - progress.stale,
            errors=errors,
            due_errors=self._retries.select_due_inputs(
                self.manifest.iterate_versions, errors - committer.job_errors
            ),
            stale_errors=progress.errors & progress.stale,
            duplicates=duplicates,
            is_audited=is_audited,
            has_unaccepted_pipeline=committer.has_unaccepted_pipeline,
            has_outdated_fingerprint=committer.has_outdated_fingerprint,
            changed_count=committer.job_changed_count + len(progress.stale - duplicates),
            replacement_groups=groups,
            committed_count=committer.job_totals.committed_count,
            job_errors=committer.job_errors,
            job_error_count=totals.error_count,
            row_count=committer.job_totals.row_count,
            elapsed_s=max(time.time() - committer.read_job_start_time(), 0) if has_restarted else 0,
        )
        is_needed = partial(needs_replay, self._context.spec, self._table_index, snapshot)
        snapshot.needs_replay = is_needed(has_rows=committer.has_rows) or (
            committer.has_outcomes
            and is_needed(has_stored_inputs=True)
            and self.replay_inputs.load_unlisted_inputs()
        )
        # The rows that "keep" has accepted may differ, but those of the job itself must not.
        snapshot.needs_sample = bool(snapshot.committed_count) and committer.has_rows
        return snapshot

    def commit_progress(self) -> Progress:
        """Return the manifest's initial progress. Audit and commit it, unless that is done."""
        if (progress := self.committer.progress) is None:
            progress = self._uncommitted_progress or self._audit_manifest()
            self.committer.initialize_progress(progress)
        return progress

    def extend_manifest(self, results: list[ScanResult]) -> ManifestExtension:
        return self._complete_extension(self._extender.extend_manifest(results))

    def add_polled_inputs(self, start: int, duplicates: BitMap) -> ManifestExtension:
        self._retries.reload_entries()
        return self._complete_extension(self._extender.add_polled_inputs(start, duplicates))

    def select_sample(self) -> tuple[list[int], dict[int, int]]:
        """Return the fields of `SampleSelected`."""
        progress = self.commit_progress()
        return self.replay_inputs.select_sample(progress.outputs - progress.stale)

    def apply_verdict(self, verdict: ApplyVerdict) -> None:
        if not verdict.differences:
            self.committer.accept_pipeline(verdict.observations)
        elif self._options.on_change == "reprocess":
            self.committer.invalidate_outcomes()
        else:
            raise build_replay_refusal(list(verdict.differences))

    def read_inputs(
        self, positions: BitMap, max_bytes: float = math.inf, *, is_repetition: bool = False
    ) -> list[InputRecord]:
        """Return the inputs of a lease, and keep their versions while their blocks are decoded."""
        unlisted_records = self.replay_inputs.read_unlisted_inputs(positions, is_repetition)
        positions = positions - BitMap(record.position for record in unlisted_records)
        records = self._inputs.read_inputs(positions, max_bytes)
        self.load_versions(BitMap(record.position for record in records))
        return self.replay_inputs.restore_source_schemas(records, is_repetition) + unlisted_records

    def read_versions(self, positions: BitMap) -> list[int]:
        return list(self._inputs.read_versions(positions).tolist())

    def load_versions(self, positions: BitMap) -> None:
        self._versions.load_versions(positions)
        self._rewrites.record_lease(positions)

    def commit_outcomes(self, commit: Commit) -> list[ErrorEntry]:
        """Commit, and return `commit.errors` as they were stored."""
        if upcoming := commit.upcoming_positions:
            self.committer.prepare_replacement(self.manifest.iterate_versions(), upcoming)
            return []
        errors = [
            entry if entry.input_id and entry.uri != OMITTED_URI else self._identify_input(entry)
            for entry in commit.errors
        ]
        errors = list(map(self._retries.stamp_entry, errors))
        positions = BitMap(entry.position for entry in errors)
        positions = BitMap.union(positions, *(bundle.positions for bundle in commit.bundles))
        versions = dict(zip(positions, self._versions.take_versions(positions), strict=True))
        rewritten_positions = self._rewrites.find_rewritten_positions(positions)
        for position in rewritten_positions:
            versions[position] = invalidate_version(versions[position])
        is_final = commit.is_final and not self._withdrawn_ids
        if commit.bundles or is_final:
            self._check_declaration()
        if positions or not commit.type_check:
            self.replay_inputs.prepare_commit(commit.bundles, is_final=commit.is_final)
            self.committer.commit(
                commit.bundles,
                errors,
                versions,
                is_final=is_final,
                observations=commit.observations,
            )
        if rewritten_positions:
            self._context.has_rewritten_inputs.set()
        if commit.type_check:
            self._resolve_type_conflicts(commit.type_check)
        return errors

    def finish_run(self) -> str:
        """Delete the withdrawn inputs, make the final commit, and return the job's message."""
        withdrawn_ids = self._withdrawn_ids
        deleted_count = self.committer.delete_outcomes(withdrawn_ids) if withdrawn_ids else 0
        self._check_declaration()
        if not self.committer.has_finished:
            self.replay_inputs.prepare_commit([], is_final=True)
        self.committer.finish()
        if self.committer.has_foreign_changes:
            self._check_outcomes()
        if not deleted_count:
            return ""
        return f"deleted {deleted_count:,} inputs that no longer have an output in the source table"

    def _keep_restored_outcomes(self, progress: Progress) -> Progress:
        """A file that was deleted just before its commit has an outcome, and cannot run again."""
        if not (positions := progress.stale & self._context.restored_positions):
            return progress

        def iterate_inputs() -> Iterable[ManifestBatch]:
            for start, input_ids, versions in self.manifest.iterate_versions():
                yield start, input_ids, invalidate_version(versions)

        found = self.committer.find_progress(iterate_inputs, positions)
        return replace(progress, stale=(progress.stale - positions) | found.stale)

    def _complete_extension(self, extension: ManifestExtension) -> ManifestExtension:
        extension.due_errors = self._retries.select_due_inputs(
            partial(self.manifest.iterate_versions, extension.start), extension.errors
        )
        self._input_count_without_output += len(
            extension.list_positions() - extension.stale_outputs
        )
        return extension

    def _check_declaration(self) -> None:
        """Replace the inferred types that conflict with `schema=`, or raise `TableError`."""
        if self.committer.has_conflicting_declaration:
            # Only the inputs without an output can be those that the stored type has blocked.
            input_count = max(self._input_count_without_output, 1)
            check = TypeCheck({self.committer.schema or "": input_count}, may_reject=False)
            self._resolve_type_conflicts(check)

    def _resolve_type_conflicts(self, check: TypeCheck) -> None:
        """An input that has left a watched source keeps its rows, since it cannot run again."""
        spec = self._context.spec
        read_ids = cache(partial(list_current_ids, spec, self._scratch_directory))

        def iterate_inputs() -> Iterable[ManifestBatch]:
            for start, input_ids, versions in self._iterate_processed_inputs():
                if spec.watch_s:
                    is_listed = pc.is_in(input_ids, read_ids())
                    # With a null scalar, `if_else` corrupts a slice of strings before pyarrow 24.
                    nulls = pa.nulls(len(input_ids), input_ids.type)
                    input_ids = pc.if_else(is_listed, input_ids, nulls)
                yield start, input_ids, versions

        self.committer.resolve_type_conflicts(iterate_inputs, check)

    def _iterate_processed_inputs(self) -> Iterable[ManifestBatch]:
        """Return the inputs that the job is certain to process if they lose their outcome."""
        return self.manifest.iterate_versions() if self._spec.limit is None else ()

    def _iterate_expected_inputs(self) -> Iterator[ManifestBatch]:
        """Like `_iterate_processed_inputs`, but index the shards that await their scans."""
        spec = self._spec
        if self.manifest.growing_source is None or spec.limit is not None:
            yield from self._iterate_processed_inputs()
            return
        directory, uri = self._scratch_directory, self._options.uri
        with closing(open_manifest(spec.source, directory, uri, is_read_only=True)) as manifest:
            yield from manifest.iterate_versions()

    def _list_withdrawn_ids(self) -> list[str]:
        """Return the inputs to delete, so that the table has only those of its source table."""
        source = self._spec.source
        if not (isinstance(source, ResultSource) and self.committer.has_outcomes):
            return []
        input_ids = self.committer.list_other_inputs(self.manifest.iterate_versions())
        check_withdrawn_ids(self._spec, self.manifest, input_ids)
        return input_ids

    def _check_outcomes(self) -> None:
        """Raise `TableError` if an input has lost its outcome during the job."""
        progress = self._audit_manifest()
        valid_positions = (progress.outputs | progress.errors) - progress.stale
        valid_positions |= self._rewrites.rewritten_positions
        if lost_count := len(self.committer.finished_positions - valid_positions):
            raise TableError(
                f"another program changed or overwrote the outcomes of {lost_count} inputs in "
                f"{redact_text(self._options.uri)} during the job. Run the job again to "
                "restore them."
            )

    def close(self) -> None:
        self._cleanup.close()

    def _audit_manifest(self) -> Progress:
        manifest = self.manifest
        duplicates = self._context.find_duplicates() | self._extender.duplicates
        return self.committer.compare_manifest(
            manifest.iterate_versions, manifest.input_count, duplicates
        )

    def _identify_input(self, entry: ErrorEntry) -> ErrorEntry:
        [record] = self.manifest.read_inputs(BitMap([entry.position]))
        return replace(entry, input_id=record.input_id, uri=redact_uri(record.uri))
