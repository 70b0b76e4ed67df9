"""The failure policy of a run: passes events to each stage's rounds, and collects the verdicts."""

from typing import NamedTuple

from pyroaring import BitMap

from headrace.coordinator.attribution.held_inputs import FailureHistory
from headrace.coordinator.attribution.rounds import RoundContext, StageRounds
from headrace.coordinator.scheduling.membership import Membership
from headrace.protocol.failure import MIN_OUTAGE_TIMEOUT_S, OUTAGE_TIMEOUT_S, FailedInput
from headrace.protocol.outcome import Bundle
from headrace.protocol.reports import StageReport
from headrace.protocol.status import OpenCircuit
from headrace.storage.uri import redact_text

# An entry waits at most this long for the other inputs of its round. It exceeds a bundle's age.
_ROUND_TIMEOUT_S = 60.0


class _Verdict(NamedTuple):
    """Proven inputs. A success of an input that is still `running` may show that errors pass."""

    stage: StageRounds
    positions: BitMap
    running: BitMap
    deadline_s: float


class FailurePolicy:
    """Takes failed attempts of all kinds but "oversized" and "killed"."""

    def __init__(self, context: RoundContext, membership: Membership) -> None:
        self._context = context
        self._membership = membership
        self._stages = {
            spec.name: StageRounds(context, spec, is_proven=bool(context.controls.outputs))
            for spec in membership.stages
        }
        self._held = BitMap()
        self._copied = BitMap()
        self._verdicts: list[_Verdict] = []

    def record_failure(self, holder_id: str, report: FailedInput, time_s: float) -> None:
        """Take an input that `holder_id` has released."""
        self._held.add(report.position)
        self._context.retried.discard(report.position)
        stage = self._stages.get(report.failure.stage) or next(iter(self._stages.values()))
        stage.record_failure(holder_id, report, time_s)
        for earlier_stage in self._stages.values():
            if earlier_stage is stage:
                break
            earlier_stage.record_passed_inputs((report.position,), time_s)

    def record_bundle(self, bundle: Bundle, time_s: float) -> None:
        self._context.controls.record_bundle(bundle)
        retried = bundle.positions & self._held
        has_rows = any(file.row_count for file in bundle.files)
        is_reached = True
        for stage in self._stages.values():
            stage.inputs.record_retry_successes(retried)
            if is_reached:
                stage.record_outputs(bundle.positions, time_s)
            is_reached &= has_rows or stage.spec.kind not in ("filter", "flat_map")

    def record_reports(
        self, worker_id: str, reports: list[StageReport], time_s: float
    ) -> str | None:
        """Take the stage reports of a heartbeat, and return the worker's fault if it has one."""
        stages = zip(
            self._stages.values(), reports, self._membership.workers_by_stage, strict=False
        )
        for stage, report, workers in stages:
            failure = stage.breaker.record_output(worker_id, report.counters.output_rows, time_s)
            if failure and len(workers) > 1:
                return (
                    f"inputs failed in stage {failure.stage!r} and succeeded on other workers: "
                    f"{failure.format_error()}"
                )
        return None

    def copy_stalled_input(self, holder_id: str, position: int) -> None:
        """Near the end, start the second attempt at a hanging input before the first times out."""
        leases, scheduler = self._context.leases, self._context.scheduler
        positions = BitMap([position]) - self._copied - self._held - leases.exclusive
        if leases.available or not positions.intersect(leases.leased):
            return
        holder_ids = {holder_id, *leases.find_holders(positions)}
        for worker_id in scheduler.list_retry_candidates():
            if worker_id not in holder_ids:
                self._copied.add(position)
                scheduler.retry_inputs(worker_id, positions, "urgent")
                return

    def forget_positions(self, positions: BitMap) -> None:
        self._context.retried -= positions
        if positions := positions & self._held:
            self._held -= positions
            for stage in self._stages.values():
                stage.inputs.forget_positions(positions)

    def remove_worker(self, worker_id: str) -> None:
        for stage in self._stages.values():
            stage.remove_worker(worker_id)

    def issue_due_leases(self, time_s: float) -> None:
        for stage in self._stages.values() if self._held else ():
            stage.issue_due_leases(time_s)

    def handle_tick(self, time_s: float) -> None:
        leases = self._context.leases
        # Waiting costs nothing while the job has other work.
        has_work = not leases.outstanding <= self._held | leases.exclusive
        for stage in self._stages.values():
            stage.inputs.outage_timeout_s = OUTAGE_TIMEOUT_S if has_work else MIN_OUTAGE_TIMEOUT_S
            stage.handle_tick(time_s)

    def take_invalid_inputs(self, time_s: float) -> list[FailureHistory]:
        """Return the inputs that are due an error entry."""
        if not self._held:
            return []
        retried = self._context.retried
        for stage in self._stages.values():
            if positions := stage.inputs.take_proven():
                deadline_s = time_s + _ROUND_TIMEOUT_S
                self._verdicts.append(_Verdict(stage, positions, retried - positions, deadline_s))
        invalid = []
        verdicts, self._verdicts = self._verdicts, []
        for verdict in verdicts:
            verdict.running.intersection_update(retried)
            if verdict.running and time_s < verdict.deadline_s:
                self._verdicts.append(verdict)
            else:
                invalid += verdict.stage.inputs.take_invalid(verdict.positions)
        return invalid

    def find_stage_fault(self, time_s: float) -> str | None:
        """Return why the job must stop, if a stage has been down for too long."""
        stages = [stage for stage in self._stages.values() if stage.has_undecided_inputs]
        # An input that is held in one stage may yet become a control for another.
        is_exhausted = all(stage.has_exhausted_probes() for stage in stages)
        # The inputs of a later stage have passed the earlier ones.
        for stage in reversed(stages):
            if fault := stage.find_fault(time_s, are_probes_exhausted=is_exhausted):
                return fault
        return None

    def list_transient_errors(self) -> dict[str, dict[str, float]]:
        """Return the value of `AssignPeers.transient_errors`."""
        return {
            name: dict.fromkeys(stage.inputs.transient_counts, 0.0) | stage.outages_s
            for name, stage in self._stages.items()
            if stage.inputs.transient_counts or stage.outages_s
        }

    def list_open_circuits(self, time_s: float) -> list[OpenCircuit]:
        return [
            OpenCircuit(
                stage=name,
                held_input_count=len(stage.inputs.histories),
                duration_s=time_s - stage.breaker.open_since_s,
                error=redact_text(stage.last_failure.format_error()),
            )
            for name, stage in self._stages.items()
            if stage.breaker.state == "open"
        ]
