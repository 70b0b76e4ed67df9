"""Runs the trials of all stages, and holds inputs back while a stage is down."""

import itertools
import math
from collections import Counter
from dataclasses import dataclass, field

from pyroaring import BitMap

from headrace.coordinator.attribution.breaker import MAX_BACKOFF_S, CircuitBreaker, Suspect, Trial
from headrace.coordinator.attribution.design import StageDesign, TrialDesigner
from headrace.coordinator.attribution.worker_faults import WorkerFaultDetector
from headrace.coordinator.history import EventHistory
from headrace.coordinator.scheduling.concurrency import CallLimits
from headrace.coordinator.scheduling.intervals import compute_heartbeat_interval
from headrace.coordinator.scheduling.leases import LeaseTable
from headrace.coordinator.scheduling.membership import Membership
from headrace.coordinator.scheduling.scheduler import Scheduler
from headrace.protocol.control import HEARTBEAT_INTERVAL_S, ReportTrial
from headrace.protocol.failure import INITIAL_OUTAGE_TIMEOUT_S, OUTAGE_TIMEOUT_S, FailedInput
from headrace.protocol.outcome import Bundle
from headrace.protocol.reports import StageReport

# A stage that has never succeeded gets this many inputs from all of the manifest before the job
# stops, because the manifest's start may be invalid.
SAMPLE_COUNT = 100
# Failing is faster than working, so a worker gets no new inputs after this many failures in a row.
MAX_FAILURE_STREAK = 32
# Suspects wait for up to this share of the run's duration, so that they share their controls.
_INTERVAL_SHARE = 0.05
_MAX_INTERVAL_S = 30.0


@dataclass(slots=True)
class _StageTrials:
    breaker: CircuitBreaker
    design: StageDesign
    last_start_s: float = -math.inf
    sample: BitMap = field(default_factory=BitMap)
    # The stage has never succeeded, and `max_error_rate=1` asks for error entries all the same.
    accepts_failures: bool = False
    streaks: Counter[str] = field(default_factory=Counter)
    held_worker_ids: dict[str, None] = field(default_factory=dict)


@dataclass(kw_only=True)
class TrialRunner:
    """Takes the "error" and "invalid" failures, and yields the inputs that are due an entry."""

    run_id: str
    leases: LeaseTable
    membership: Membership
    scheduler: Scheduler
    limits: CallLimits
    history: EventHistory
    # Inputs that earlier jobs have committed. They are controls until this run has better ones.
    earlier_outputs: BitMap
    earlier_errors: BitMap
    has_succeeded: bool
    accepts_all_errors: bool
    start_s: float

    def __post_init__(self) -> None:
        self.invalid_inputs: list[Suspect] = []
        self._worker_faults = WorkerFaultDetector(len(self.membership.stages))
        self._stages = [
            _StageTrials(
                CircuitBreaker(has_succeeded=self.has_succeeded),
                StageDesign(is_batched=spec.kind == "map_batches"),
            )
            for spec in self.membership.stages
        ]
        self._stages[-1].breaker.has_succeeded |= bool(self.earlier_outputs)
        self._designer = TrialDesigner(self.run_id, self.leases, self.earlier_outputs)
        self._suspected = BitMap()
        self._overlapped = BitMap()
        self._trials: dict[int, Trial] = {}
        self._last_tick_s = self.start_s

    def add_worker(self, worker_id: str) -> None:
        self._worker_faults.add_worker(worker_id)

    def diagnose_worker(
        self, worker_id: str, reports: list[StageReport], time_s: float
    ) -> str | None:
        """Take the stage reports of a heartbeat, and return the worker's fault if it has one."""
        if (failure := self._worker_faults.diagnose_worker(worker_id, reports, time_s)) is None:
            return None
        index = self.membership.find_stage_index(failure.stage)
        # Others may have used up a rate limit.
        is_throttled = self._stages[index].breaker.concurrency_fraction < 1
        if is_throttled or len(self.membership.workers_by_stage[index]) < 2:
            return None
        return (
            f"inputs failed in stage {failure.stage!r} and succeeded on other workers: "
            f"{failure.error_type}: {failure.message}"
        )

    def record_failure(self, holder_id: str, report: FailedInput, time_s: float) -> None:
        """Take an input that `holder_id` has released."""
        position, failure = report.position, report.failure
        index = self.membership.find_stage_index(failure.stage)
        stage = self._stages[index]
        breaker = stage.breaker
        suspect = breaker.record_failure(report, time_s)
        self._suspected.add(position)
        self._worker_faults.record_failure(index, failure, time_s)
        if self._needs_no_control(index, report):
            if suspect.failure_count > 1:
                self.invalid_inputs.append(suspect)
            else:
                breaker.waiting[position] = None
            return
        for trial in self._trials.values():
            is_member = trial.worker_id == holder_id and position in trial.positions
            if is_member and trial.stage_index in (index, None):
                trial.stage_index = index
                trial.failures[position] = failure
                return
        breaker.waiting[position] = None
        stage.streaks[holder_id] = 1 if failure.follows_success else stage.streaks[holder_id] + 1
        if (
            stage.streaks[holder_id] >= MAX_FAILURE_STREAK
            and holder_id not in stage.held_worker_ids
        ):
            stage.held_worker_ids[holder_id] = None
            self.scheduler.vacate_worker(holder_id, "failures")

    def finish_trial(self, report: ReportTrial, time_s: float) -> None:
        trial = self._trials.pop(report.trial_id, None)
        if trial is None or (index := trial.stage_index) is None:
            return
        stage, name = self._stages[index], self.membership.stages[index].name
        breaker = stage.breaker
        report.control_failures = [
            item for item in report.control_failures if item.stage == name and item.kind == "error"
        ]
        # A worker takes a suspect that is cancelled because of its error entry for a success.
        rejected = (
            trial.positions
            - self.leases.outstanding
            - self._designer.outputs
            - BitMap(trial.failures)
        )
        report.suspect_count = max(report.suspect_count - len(rejected), 0)
        # A control without rows may have ended before the stage.
        if all(spec.kind not in ("filter", "flat_map") for spec in self.membership.stages[:index]):
            report.control_count += report.empty_control_count
        for failure in report.control_failures:
            self._worker_faults.record_failure(index, failure, time_s)
            self._worker_faults.record_refutation(index, failure.worker_id)
        positions = breaker.judge_trial(trial, report, time_s)
        self.invalid_inputs += [breaker.suspects[position] for position in positions]
        stage.design.record_trial(trial, report, time_s, is_open=breaker.is_open)
        if not breaker.is_open:
            self._resume_stage(index)
        elif not (report.has_only_successful_controls or self._has_recent_output(index, time_s)):
            text = f"stage {name!r} fails for every input, and is probed: "
            self.history.report_incident(
                "circuit_open", text + _describe_failure(breaker), stage=name
            )

    def record_successes(self, bundle: Bundle, time_s: float) -> None:
        positions, has_rows = bundle.positions, any(file.row_count for file in bundle.files)
        self._designer.record_bundle(bundle)
        for spec, stage in zip(self.membership.stages, self._stages, strict=True):
            stage.breaker.has_succeeded, stage.accepts_failures = True, False
            stage.breaker.success_count += len(positions)
            if not has_rows and spec.kind in ("filter", "flat_map"):
                break
        for index, suspect in self._pop_suspects(positions):
            self._stages[index].breaker.record_refutation(suspect, time_s)
            for worker_id in suspect.worker_ids:
                self._worker_faults.record_refutation(index, worker_id)

    def forget_positions(self, positions: BitMap) -> None:
        self._pop_suspects(positions)

    def remove_worker(self, worker_id: str) -> None:
        self._worker_faults.remove_worker(worker_id)
        for stage in self._stages:
            stage.streaks.pop(worker_id, None)
            stage.held_worker_ids.pop(worker_id, None)
        for trial_id, trial in list(self._trials.items()):
            if trial.worker_id == worker_id:
                self._requeue_failures(self._trials.pop(trial_id))

    def start_trials(self, time_s: float) -> None:
        """Start the trials that are due."""
        for index, stage in enumerate(self._stages):
            if stage.breaker.waiting and time_s >= stage.breaker.next_probe_s:
                interval_s = min(_INTERVAL_SHARE * (time_s - self.start_s), _MAX_INTERVAL_S)
                is_urgent = (
                    stage.held_worker_ids or stage.breaker.is_open or not self.leases.available
                )
                is_full = len(stage.breaker.waiting) >= stage.design.size
                if is_urgent or is_full or time_s >= stage.last_start_s + interval_s:
                    self._start_trial(index, time_s)

    def overlap_trial(self, holder_id: str, position: int, time_s: float) -> None:
        """Near the end, start the trial of an input that seems to hang before it times out."""
        leases, positions = self.leases, BitMap([position])
        is_new = position not in self._overlapped and position not in self._suspected
        if leases.available or not is_new or not positions <= leases.leased - leases.exclusive:
            return
        excluded_ids = {holder_id, *leases.find_holders(positions)}
        for worker_id in self.scheduler.list_retry_candidates():
            if worker_id not in excluded_ids:
                self._overlapped.add(position)
                message = self._designer.design_minimal_trial(position)
                self._trials[message.trial_id] = Trial(worker_id, None, time_s, positions=positions)
                self.scheduler.grant_trial(worker_id, message)
                return

    def handle_tick(self, time_s: float) -> None:
        for trial in self._trials.values():
            # The worker may be stalled, so what has failed in the trial gets another one.
            if time_s > trial.start_s + MAX_BACKOFF_S:
                self._requeue_failures(trial)
        indexes = {t.stage_index for t in self._trials.values() if _is_recent(t, time_s)}
        elapsed_s, self._last_tick_s = time_s - self._last_tick_s, time_s
        for index, stage in enumerate(self._stages):
            if stage.breaker.deferred:  # Waiting costs nothing while the job has other work.
                has_work = self.leases.available or self._is_any_input_running()
                delay_s = OUTAGE_TIMEOUT_S if has_work else INITIAL_OUTAGE_TIMEOUT_S
                stage.breaker.release_deferred(time_s - delay_s)
            stage.breaker.recover_concurrency(elapsed_s)
            self.limits.set_throttle(index, stage.breaker.concurrency_fraction)
            if not stage.breaker.waiting and index not in indexes:
                self._resume_stage(index)
                if all(trial.stage_index != index for trial in self._trials.values()):
                    stage.breaker.close_circuit()

    def find_stage_fault(self, time_s: float) -> str | None:
        """Return why the job must stop, if a stage has been down for too long."""
        for index, stage in enumerate(self._stages):
            breaker, name = stage.breaker, self.membership.stages[index].name
            if breaker.is_open and time_s >= breaker.down_since_s + OUTAGE_TIMEOUT_S:
                return (
                    f"stage {name!r} has failed for every input for {OUTAGE_TIMEOUT_S:.0f} s: "
                    f"{_describe_failure(breaker)}\nThe failed inputs have no error entry. Fix the "
                    "cause and submit the job again to resume it."
                )
            if breaker.is_open and self._has_never_succeeded(index, time_s):
                if not self.accepts_all_errors or self.earlier_outputs:
                    return (
                        f"stage {name!r} has not succeeded for any input: "
                        f"{_describe_failure(breaker)}\nThe failed inputs have no error entry. If "
                        "they are invalid, pass max_error_rate=1 to write_delta() to record them."
                    )
                stage.accepts_failures = True
                breaker.close_circuit()
                self._resume_stage(index)
        return None

    def _needs_no_control(self, index: int, report: FailedInput) -> bool:
        if report.position in self.earlier_errors and not self._designer.outputs:
            return True
        # A control's rows are discarded before the write stage, whose errors are about values.
        stage = self._stages[index]
        is_conversion = stage is self._stages[-1] and stage.breaker.has_succeeded
        return report.failure.kind == "invalid" or is_conversion or stage.accepts_failures

    def _needs_sample(self, stage: _StageTrials) -> bool:
        """Return whether inputs are available that the stage should try before the job stops."""
        available = self.leases.available
        is_sampled = bool(stage.sample) and not stage.sample.intersect(available)
        return (
            stage.breaker.is_open
            and bool(available)
            and not (stage.breaker.has_succeeded or is_sampled)
        )

    def _has_never_succeeded(self, index: int, time_s: float) -> bool:
        """Return whether the stage has had every chance of a first success."""
        stage = self._stages[index]
        breaker = stage.breaker
        if breaker.has_succeeded or self.leases.leased or self.leases.exclusive:
            return False
        # A later stage's suspects have passed this one, and an earlier stage's may yet reach it.
        if self._trials or any(
            other.breaker.waiting
            and (other_index > index or not other.breaker.has_exhausted_probes(time_s))
            for other_index, other in enumerate(self._stages)
        ):
            return False
        if stage.design.is_searching:
            return False
        return not self._needs_sample(stage) and breaker.has_exhausted_probes(time_s)

    def _start_trial(self, index: int, time_s: float) -> None:
        stage = self._stages[index]
        breaker = stage.breaker
        running = [trial for trial in self._trials.values() if trial.stage_index == index]
        recent_ids = {trial.worker_id for trial in running if _is_recent(trial, time_s)}
        is_full = len(breaker.waiting) >= stage.design.size and not breaker.is_open
        # At the end, waiting for another trial would prolong the job. While the stage has output
        # elsewhere, more probes show which workers are faulty.
        may_overlap = (
            self._has_recent_output(index, time_s) if breaker.is_open else not self.leases.available
        )
        if recent_ids and not (is_full or may_overlap):
            return
        position = next(iter(breaker.waiting))
        # The first commit brings controls, unless nothing is running that could succeed.
        if not (
            self._designer.outputs
            or stage.held_worker_ids
            or self._needs_no_control(index, breaker.suspects[position].report)
            or not self._is_any_input_running()
        ):
            return
        failed_id = breaker.suspects[position].report.failure.worker_id
        busy_ids = {trial.worker_id for trial in running}
        excluded_ids = busy_ids.copy() if breaker.is_open else recent_ids
        busy_ids.update(self.leases.find_holders(BitMap([position])))
        worker_id = min(
            (key for key in self.scheduler.list_retry_candidates() if key not in excluded_ids),
            key=lambda key: (key in busy_ids, key == failed_id, key in stage.held_worker_ids),
            default=None,
        )
        if worker_id is None:
            return
        avoided_id = None if worker_id == failed_id else worker_id
        if not (suspects := self._take_suspects(stage, worker_id, avoided_id)):
            return
        trial = Trial(
            worker_id, index, time_s, positions=BitMap(s.report.position for s in suspects)
        )
        if self._needs_sample(stage):
            stage.sample = self.leases.select_sample(SAMPLE_COUNT)
            trial.positions |= stage.sample
            trial.sample_count = len(stage.sample)
        suspects = [item for item in suspects if not self._needs_no_control(index, item.report)]
        message = self._designer.design_trial(trial, suspects, stage.design, breaker)
        if breaker.is_open:
            breaker.next_probe_s = time_s + HEARTBEAT_INTERVAL_S
        stage.last_start_s, self._trials[message.trial_id] = time_s, trial
        self.scheduler.grant_trial(worker_id, message)

    def _has_recent_output(self, index: int, time_s: float) -> bool:
        interval_s = compute_heartbeat_interval(len(self.membership.workers))
        return self._worker_faults.has_output_since(index, time_s - 3 * interval_s)

    def _is_any_input_running(self) -> bool:
        return not self.leases.leased <= self._suspected

    def _take_suspects(
        self, stage: _StageTrials, worker_id: str, avoided_id: str | None
    ) -> list[Suspect]:
        """Remove waiting suspects for the worker, except those that failed on `avoided_id`."""
        breaker, held = stage.breaker, self.leases.get_positions(worker_id)
        size = min(1 if breaker.is_open else stage.design.size, self.scheduler.max_lease_count)
        suspects = []
        for position in list(itertools.islice(breaker.waiting, size)):
            del breaker.waiting[position]
            suspect = breaker.suspects[position]
            if position in self.leases.exclusive:
                continue  # It has since been lost with workers.
            if position in held or suspect.report.failure.worker_id == avoided_id:
                breaker.waiting[position] = None
            else:
                suspects.append(suspect)
        return suspects

    def _requeue_failures(self, trial: Trial) -> None:
        if trial.stage_index is None:
            return
        breaker = self._stages[trial.stage_index].breaker
        failed = trial.positions & BitMap(trial.failures)
        trial.positions -= failed
        breaker.waiting.update({key: None for key in failed if key in breaker.suspects})

    def _resume_stage(self, index: int) -> None:
        stage = self._stages[index]
        self.history.end_incident("circuit_open", stage=self.membership.stages[index].name)
        worker_ids, stage.held_worker_ids = stage.held_worker_ids, {}
        for worker_id in worker_ids:
            del stage.streaks[worker_id]
            if not any(worker_id in other.held_worker_ids for other in self._stages):
                self.scheduler.resume_worker(worker_id, "failures")

    def _pop_suspects(self, positions: BitMap) -> list[tuple[int, Suspect]]:
        """Forget the suspects at `positions`, and return them with their stage indexes."""
        positions = positions & self._suspected
        self._suspected -= positions
        suspects = []
        for index, stage in enumerate(self._stages):
            for position in positions if stage.breaker.suspects else ():
                if suspect := stage.breaker.suspects.pop(position, None):
                    stage.breaker.waiting.pop(position, None)
                    stage.breaker.deferred.pop(position, None)
                    suspects.append((index, suspect))
        return suspects


def _is_recent(trial: Trial, time_s: float) -> bool:
    return time_s <= trial.start_s + MAX_BACKOFF_S


def _describe_failure(breaker: CircuitBreaker) -> str:
    assert breaker.last_failure is not None
    return f"{breaker.last_failure.error_type}: {breaker.last_failure.message}"
