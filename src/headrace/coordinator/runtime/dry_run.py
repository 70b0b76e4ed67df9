"""What a job would do, from the checks and the comparison with which it starts. Writes nothing."""

import tempfile
import threading
from contextlib import ExitStack, closing
from functools import partial
from pathlib import Path

from msgspec import Struct
from pyroaring import BitMap

from headrace.coordinator.runtime.error_retries import ErrorRetries
from headrace.coordinator.runtime.source_tables import check_other_table, check_withdrawn_ids
from headrace.coordinator.scheduling.jobs import find_spec_error
from headrace.errors import ConfigurationError, TableError
from headrace.protocol.messages.job import JobSpec
from headrace.protocol.messages.source import ResultSource
from headrace.sources.audit import run_audit
from headrace.sources.manifest import Manifest, open_manifests
from headrace.sources.unique_keys import find_key_duplicates
from headrace.table.commit.committer import check_pipeline
from headrace.table.commit.pipelines import PipelineFingerprint
from headrace.table.commit.preparation import PreparedTable
from headrace.table.commit.records import Progress, Totals
from headrace.table.delta.table_store import COMMAND_TIMEOUT_S
from headrace.table.index.outcomes import list_other_inputs
from headrace.table.reading.inspection import TableSnapshot
from headrace.table.reading.manifest_progress import read_progress


class DryRun(Struct, kw_only=True):
    """The four kinds of a manifest's inputs, regardless of the job's `limit`."""

    new_count: int = 0
    # Inputs whose outcome the job would replace, including the error entries that it retries.
    changed_count: int = 0
    skipped_count: int = 0
    duplicate_count: int = 0
    # Inputs of the table that its source table no longer has, and that the job would delete.
    withdrawn_count: int = 0
    # The table has outputs, so a replay or an observed file may still show another pipeline.
    has_outputs: bool = False
    # Why the table refuses the job. The counts are then those for the table's own pipeline.
    refusal: str = ""


def perform_dry_runs(spec: JobSpec, scratch_directory: Path | None = None) -> list[DryRun]:
    """Compare the manifest and the pipelines of `spec` with each of its tables.

    Raises:
        HeadraceError: The job would be refused before its inputs could be counted.
    """
    if message := find_spec_error(spec):
        raise ConfigurationError(message)
    with tempfile.TemporaryDirectory(dir=scratch_directory) as name, ExitStack() as cleanup:
        directory = Path(name)
        manifests = open_manifests(
            spec.source, directory, spec.tables, is_read_only=True, needs_versions=True
        )
        for manifest in manifests:
            cleanup.enter_context(closing(manifest))
        duplicates = run_audit(manifests[0], directory, threading.Event())
        return [
            _compare_table(spec.select_table(index), manifest, duplicates, directory)
            for index, manifest in enumerate(manifests)
        ]


def _compare_table(
    spec: JobSpec, manifest: Manifest, duplicates: BitMap, scratch_directory: Path
) -> DryRun:
    [options] = spec.tables
    positions, progress, result = duplicates.flip(0, manifest.input_count), Progress(), DryRun()
    table = PreparedTable(options.uri, timeout_s=COMMAND_TIMEOUT_S, is_read_only=True)
    check_other_table(spec, table)
    retried = BitMap()
    if table.log.state.metadata:
        snapshot, revisions = TableSnapshot(options.uri), None
        result.has_outputs = snapshot.totals.committed_count > 0
        try:
            table.check_constraints()
            pipeline = PipelineFingerprint.from_job(spec)
            revisions = check_pipeline(
                snapshot.log, pipeline, options.on_change, options.declared_schema, snapshot.chain
            )
            result.withdrawn_count = _count_withdrawn_inputs(spec, manifest, snapshot)
        except TableError as error:
            result.refusal = str(error)
        if snapshot.chain.has_entries or snapshot.totals != Totals():
            progress = read_progress(
                snapshot, manifest.iterate_versions, positions, scratch_directory, revisions
            )
            retries = ErrorRetries(
                partial(snapshot.error_table.iterate_rows, snapshot.chain.changes)
            )
            retried = retries.select_due_inputs(manifest.iterate_versions, progress.errors)
    progress.duplicates.update(duplicates)
    positions -= find_key_duplicates(manifest, progress, scratch_directory)
    finished = (progress.outputs | progress.errors) & positions
    changed = (progress.stale | (progress.errors if spec.retry_errors else retried)) & positions
    result.new_count = len(positions) - len(finished)
    result.changed_count, result.skipped_count = len(changed), len(finished - changed)
    result.duplicate_count = manifest.input_count - len(positions)
    return result


def _count_withdrawn_inputs(spec: JobSpec, manifest: Manifest, snapshot: TableSnapshot) -> int:
    if not isinstance(spec.source, ResultSource):
        return 0
    error_ids = snapshot.iterate_error_ids()
    input_ids = list_other_inputs(snapshot.chain, error_ids, manifest.iterate_ids())
    check_withdrawn_ids(spec, manifest, input_ids)
    return len(input_ids)
