"""Checks, before a job's first commit, that its pipeline computes the rows that the table holds."""

import math
from collections.abc import Callable

from headrace.coordinator.commands import ApplyVerdict
from headrace.coordinator.commit.progress import TableProgress
from headrace.coordinator.events import RunSnapshot
from headrace.coordinator.logs import name_table, redact_and_truncate
from headrace.coordinator.replay.routes import Route
from headrace.coordinator.replay.runner import TrialContext
from headrace.coordinator.replay.samples import Sample
from headrace.coordinator.replay.trial import Trial, TrialGroup, Verdict
from headrace.coordinator.scheduling.jobs import Job
from headrace.protocol.messages.failure import MIN_OUTAGE_TIMEOUT_S, Failure
from headrace.protocol.messages.job import JobSpec
from headrace.protocol.messages.outcome import Bundle

# The inputs that always run: this share of the job's own inputs, and at least the minimum.
_FIRST_GROUP_SHARE = 0.01
_MIN_FIRST_GROUP_COUNT = 2
# The rest of the sample runs as far as it is expected to fit in this time.
_SECOND_GROUP_S = 10.0
_MAX_LOSS_COUNT = 20
# A sample that has failed waits this long for the job's own outputs to have a row.
ROW_TIMEOUT_S = 120.0

_NO_SAMPLE = (
    "no committed input could be run again, so only the fingerprint has shown that this pipeline "
    "wrote the table"
)
_NO_FILES = (
    "no committed input could be run again, so the table keeps its record of the stages' files. If "
    'one has changed, pass "keep" to a job with new inputs'
)
_UNPROVEN_CHANGE = (
    'on_change="replay" cannot accept the changed pipeline, because {}. Use a manifest that lists '
    'committed inputs whose sources exist. Otherwise pass on_change="reprocess" (--on-change '
    'reprocess) to replace the output, or "keep" if the change is certain not to affect it'
)
_NOT_ADOPTED = (
    "the table keeps the fingerprint of an earlier release and records no files, because a replay "
    "has not reproduced its rows: {}. A job with new inputs may be refused"
)
_LOST_SAMPLE = (
    "the committed inputs that the job compares with the table have lost their worker or executor "
    f"{_MAX_LOSS_COUNT} times without storing a part, and nothing was committed. Run the job "
    'again, or pass on_change="keep" (--on-change keep) if the pipeline and its models are '
    "unchanged"
)


def needs_replay(
    spec: JobSpec,
    table_index: int,
    snapshot: RunSnapshot,
    *,
    has_rows: bool = False,
    has_stored_inputs: bool = False,
) -> bool:
    """A job that has committed an output has passed its replay before a restart.

    A table without work gets no row, so its branch runs only if `on_change` asks for a comparison.
    """
    on_change = spec.tables[table_index].on_change
    if snapshot.has_unaccepted_pipeline:
        return True
    # If no input of the table's outputs is known, the replay only reports that.
    has_outputs = snapshot.outputs or has_stored_inputs or (has_rows and not snapshot.changed_count)
    if snapshot.committed_count or not has_outputs:
        return False
    if on_change == "keep":  # Without an output, only a replay shows the files that it adopts.
        has_files = any(
            item.files or item.kind in ("file", "code") for item in snapshot.observations
        )
        return has_files and not _has_work(spec, snapshot)
    # The first output upgrades a fingerprint too, so a job for other tables need not.
    if on_change == "reprocess" or (snapshot.has_outdated_fingerprint and len(spec.tables) == 1):
        return True
    return _has_work(spec, snapshot)


def _has_work(spec: JobSpec, snapshot: RunSnapshot) -> bool:
    return bool(spec.watch_s or snapshot.scan_tasks or TableProgress(spec, snapshot).remaining)


class JobReplay:
    """Call `advance` after each event, and commit nothing while `is_running`.

    Attributes:
        has_invalidated_table: The rows differ, and `on_change="reprocess"` has made all outcomes
            stale. The run must be opened again. Without that option, `ApplyVerdict` fails the job.
        notice: Set if it has ended without a comparison, or with a difference that refuses nothing.
        fault: Set if a stage's failures prevent a verdict. The job must fail with this message.
        restart_checks: Returns True if unchecked workers may have caused a difference. They then
            count as candidates, and the replay is repeated without them.
    """

    def __init__(
        self, job: Job, context: TrialContext, snapshot: RunSnapshot, input_count: int
    ) -> None:
        self.is_running = snapshot.needs_replay
        self.has_invalidated_table = False
        self.notice = self.fault = ""
        self.sample: Sample | None = None
        self.restart_checks: Callable[[], bool] = lambda: False
        self._job = job
        self._context = context
        self._first_count = max(_MIN_FIRST_GROUP_COUNT, int(_FIRST_GROUP_SHARE * input_count))
        self._trials = TrialGroup(context)
        self._start_s = math.inf
        # The losses since the last progress, and the most outputs that any loss has left.
        self._loss_count = self._output_count = 0
        self._has_lost_trial = False
        # Either the sources of the first group are gone, or a stage is down for now.
        self._has_failed = False
        # When the whole sample then runs, for the last time.
        self._last_run_s = math.inf
        self._is_strict = snapshot.has_unaccepted_pipeline
        context.record.is_replaying = lambda: not self.has_verdict
        # A job without inputs has no output with which the table would adopt its fingerprint.
        self._is_adopting = snapshot.has_outdated_fingerprint and not (
            input_count or snapshot.scan_tasks or job.get_spec().watch_s
        )
        # The sample runs only so that the stages open their files. Its rows may differ.
        self._is_keeping = context.record.on_change == "keep"
        # The differences of the `ApplyVerdict` that was issued, if one was.
        self._differences: tuple[str, ...] | None = None

    @property
    def has_verdict(self) -> bool:
        return not self.is_running or self._differences is not None or bool(self.fault)

    @property
    def is_invalidating(self) -> bool:
        """Whether an `ApplyVerdict` with differences is in flight."""
        return bool(self._differences) and not self.has_invalidated_table

    def record_bundle(self, bundle: Bundle, time_s: float) -> None:
        """Only rows show that all stages work, but outputs without rows can fill the workers."""
        self._last_run_s = min(self._last_run_s, time_s + (0.0 if bundle.files else ROW_TIMEOUT_S))

    def record_progress(self, position: int, time_s: float) -> None:
        """Take an input of which more parts are stored than ever before."""
        if self.is_running and self.sample and position in self.sample.positions:
            self._loss_count = 0
            del self.sample.loss_counts[position], self.sample.death_counts[position]
            self._trials.record_progress(time_s)

    def advance(self, *, is_complete: bool) -> None:
        """`is_complete` says whether all of the job's own inputs have an outcome."""
        if is_complete:
            self._last_run_s = self._context.time_s
        while self.sample and not self.has_verdict:
            if not self.sample.positions:
                self._skip_comparison(None)
                return
            is_due = not self._has_failed or self._context.time_s >= self._last_run_s
            if is_due and self._trials.needs_trial:
                self._start_trial(self.sample)
            if not (verdict := self._trials.advance()):
                return
            if self._context.record.has_code_change and not self._is_strict:
                self._is_strict = True  # The next trial compares the whole sample.
            else:
                self._handle_verdict(verdict)

    def reject_pipeline(self, verdict: Verdict) -> None:
        """Apply the table's `on_change` to the differences of `verdict`."""
        is_required = self._is_strict or self._context.record.on_change == "reprocess"
        if self._is_keeping:
            self._adopt_files()
        elif self._is_adopting and not is_required:  # The job commits no row, so it need not fail.
            cause = verdict.failure.format_error() if verdict.failure else verdict.differences[0]
            self._finish_with_notice(redact_and_truncate(_NOT_ADOPTED.format(cause)))
        elif failure := verdict.failure:
            self.fault = (
                "the committed inputs that the job compares with the table have failed for "
                f"{MIN_OUTAGE_TIMEOUT_S:g} s, and nothing was committed: stage {failure.stage!r} "
                f"raised {failure.format_error()}"
            )
        else:
            self._apply_verdict(verdict.differences)

    def finish_verdict(self) -> None:
        if not self._differences:
            text = "recorded the changed files" if self._is_keeping else "upgraded the fingerprint"
            text = "accepted the changed pipeline" if self._is_strict else text
            self._record_event(f"{text} by replay")
            self.is_running = False
            return
        text = f"processing all inputs again, because {self._differences[0]}"
        self._record_event(text)
        self.has_invalidated_table = True

    def _adopt_files(self) -> None:
        """A new revision has no rows to replay, so only a changed file starts one."""
        if self._context.record.has_binding_change:
            self._apply_verdict(())
        else:
            self.is_running = False

    def _apply_verdict(self, differences: tuple[str, ...]) -> None:
        self._differences = differences
        context = self._context
        observations = context.record.list_observations()
        command = ApplyVerdict(context.job_id, differences, observations, context.table_index)
        context.outbox.add_command(command)

    def _start_trial(self, sample: Sample) -> None:
        context, job = self._context, self._job
        if route := context.routes.plan_admitted_route(self._trials.start_count):
            has_parts = any(stage.is_splittable for stage in context.hosts.membership.stages)
            sample.may_resume = has_parts and (job.is_recovered or self._trials.start_count > 0)
            positions = sample.list_safe_positions() or sample.positions
            is_whole = self._has_failed or self._is_strict
            first_count = len(positions) if is_whole else min(self._first_count, len(positions))
            if not sample.replayed_outputs:
                # An earlier coordinator may have leased the first group when the job started.
                age_s = job.is_recovered * job.history.get_age("job_started")
                self._start_s = context.time_s - age_s
            trial = Trial(
                context=context,
                route=route,
                sample=sample,
                positions=positions,
                first_count=first_count,
                variant=self._trials.start_count,
                is_copy=self._trials.is_running,
                has_single_leases=self._has_lost_trial,
                start_s=self._start_s,
                second_group_s=_SECOND_GROUP_S,
                is_strict=self._is_strict,
            )
            self._trials.add_trial(trial)

    def _handle_verdict(self, verdict: Verdict) -> None:
        if self._is_keeping and verdict.kind != "lost":
            self._adopt_files()
        elif verdict.kind == "equal" and (self._is_strict or self._is_adopting):
            self._apply_verdict(())
        elif verdict.kind == "equal":
            self.is_running = False
        elif verdict.kind == "different" and self.sample and self.restart_checks():
            self.sample.replayed_outputs.clear()
        elif verdict.kind == "different":
            self.reject_pipeline(verdict)
        elif verdict.kind == "lost":
            self._record_loss(verdict.route)
        elif verdict.failure and not self._has_failed:
            self._has_failed = True
        else:
            self._skip_comparison(verdict.failure)

    def _record_loss(self, route: Route) -> None:
        assert self.sample is not None
        self._has_lost_trial = True
        if (output_count := len(self.sample.replayed_outputs)) > self._output_count:
            self._loss_count, self._output_count = 0, output_count
        # A worker that leaves for another job says nothing about these inputs.
        self._loss_count += not any(map(self._job.history.has_moved, route.values()))
        if self._loss_count >= _MAX_LOSS_COUNT and self._is_keeping:
            self._adopt_files()
        else:
            self.fault = _LOST_SAMPLE if self._loss_count >= _MAX_LOSS_COUNT else ""

    def _skip_comparison(self, failure: Failure | None) -> None:
        if self._is_strict:
            cause = failure and f"stage {failure.stage!r} raised {failure.format_error()}"
            reason = f"{cause} for a committed input" if cause else "no committed input can run"
            self.fault = _UNPROVEN_CHANGE.format(reason)
            return
        self._finish_with_notice(_NO_FILES if self._is_keeping else _NO_SAMPLE)

    def _finish_with_notice(self, notice: str) -> None:
        self.is_running, self.notice = False, notice
        self._record_event(notice)

    def _record_event(self, text: str) -> None:
        text = name_table(self._job.get_spec(), self._context.table_index, text)
        self._job.history.record_event("replay", text)
