"""Blocking operations on the manifest and table of one job. Importing this loads pyarrow."""

import hashlib
import tempfile
import threading
import time
from contextlib import ExitStack, closing
from pathlib import Path

from msgspec.structs import replace
from pyroaring import BitMap

from headrace.coordinator.commands import Commit
from headrace.coordinator.events import RunSnapshot
from headrace.errors import JobFailedError
from headrace.protocol.job import JobSpec
from headrace.protocol.outcome import ErrorEntry
from headrace.sources.audit import find_duplicates, find_positions
from headrace.sources.manifest import open_manifest
from headrace.storage.uri import redact_text
from headrace.table.committer import Progress, TableCommitter
from headrace.table.preparation import TablePrefetch

# A larger manifest is audited while its first inputs run, if the table has no outcomes to skip.
BLOCKING_AUDIT_MAX_INPUT_COUNT = 100_000

# Opening a table fences its owner, so a cancelled job must not open it after the next job has.
_table_open_lock = threading.Lock()


class RunStorage:
    """The constructor opens the manifest and table. Setting `stop` ends any wait for a store."""

    def __init__(self, job_id: str, spec: JobSpec, stop: threading.Event) -> None:
        self._job_id = job_id
        self._spec = spec
        self._uncommitted_progress: Progress | None = None
        with ExitStack() as cleanup:
            directory = cleanup.enter_context(tempfile.TemporaryDirectory(prefix="headrace-job-"))
            self._scratch_directory = Path(directory)
            with closing(TablePrefetch(spec.table_uri, stop)) as prefetch:
                self.manifest = open_manifest(spec.source, self._scratch_directory)
                cleanup.enter_context(closing(self.manifest))
                with _table_open_lock:
                    if stop.is_set():
                        raise JobFailedError(f"job {job_id} was stopped before it opened its table")
                    self.committer = TableCommitter.open(
                        prefetch.take_table(),
                        job_id=job_id,
                        manifest_fingerprint=self.manifest.fingerprint,
                        stage_names=[stage.name for stage in spec.stages],
                        version=spec.version,
                    )
            cleanup.enter_context(closing(self.committer))
            self._cleanup = cleanup.pop_all()

    def load_snapshot(self) -> RunSnapshot:
        """Return the run's initial state. Call `commit_progress` before any other commit."""
        committer = self.committer
        progress, job_errors = committer.progress, committer.job_errors
        is_small = self.manifest.input_count <= BLOCKING_AUDIT_MAX_INPUT_COUNT
        if progress is None and (
            is_small or committer.has_outcomes or self._spec.limit is not None
        ):
            progress = self._uncommitted_progress = self._audit_manifest()
            job_errors = BitMap()  # They were positions in the previous manifest.
        identity = "\n".join([self._job_id, self.manifest.fingerprint, committer.generation])
        has_restarted = committer.job_totals.committed_count or committer.job_errors
        return RunSnapshot(
            run_id=hashlib.sha256(identity.encode()).hexdigest()[:24],
            input_count=self.manifest.input_count,
            epoch=committer.epoch,
            schema=committer.schema,
            outputs=progress.outputs if progress else BitMap(),
            errors=progress.errors if progress else BitMap(),
            duplicates=progress.duplicates if progress else BitMap(),
            is_audited=progress is not None,
            committed_count=committer.job_totals.committed_count,
            job_errors=job_errors,
            row_count=committer.job_totals.row_count,
            elapsed_s=max(time.time() - committer.read_job_start_time(), 0) if has_restarted else 0,
        )

    def commit_progress(self) -> Progress:
        """Return the manifest's initial progress. Audit and commit it, unless that is done."""
        if (progress := self.committer.progress) is None:
            progress = self._uncommitted_progress or self._audit_manifest()
            self.committer.initialize_progress(progress)
        return progress

    def commit_outcomes(self, commit: Commit) -> list[ErrorEntry]:
        """Commit, and return `commit.errors` as they were stored."""
        errors = [
            entry if entry.input_id else self._identify_input(entry) for entry in commit.errors
        ]
        self.committer.commit(commit.bundles, errors, is_final=commit.is_final)
        return errors

    def close(self) -> None:
        self._cleanup.close()

    def _audit_manifest(self) -> Progress:
        """Return the positions of the repeated rows and of the ids that have an outcome."""
        manifest, committer, directory = self.manifest, self.committer, self._scratch_directory
        duplicates = find_duplicates(manifest, directory)
        outputs, errors = BitMap(), BitMap()
        if committer.has_outcomes:
            outputs = find_positions(manifest, committer.iterate_output_ids(), directory)
            errors = find_positions(manifest, committer.iterate_error_ids(), directory)
        return Progress(outputs - duplicates, errors - duplicates, duplicates)

    def _identify_input(self, entry: ErrorEntry) -> ErrorEntry:
        [record] = self.manifest.read_inputs(BitMap([entry.position]))
        return replace(entry, input_id=record.input_id, uri=redact_text(record.uri))
