"""The failure policy of a run: passes events to each stage's rounds, and collects the verdicts."""

from pyroaring import BitMap

from headrace.coordinator.attribution.held_inputs import FailureHistory
from headrace.coordinator.attribution.rounds import RoundContext, StageRounds
from headrace.protocol.messages.failure import FailedInput
from headrace.protocol.messages.outcome import Bundle
from headrace.protocol.messages.reports import StageReport
from headrace.protocol.messages.status import OpenCircuit
from headrace.storage.uri import redact_text


class FailurePolicy:
    """Takes failed attempts that are neither "oversized" nor accepted by the quarantine."""

    def __init__(self, context: RoundContext) -> None:
        self._context = context
        self._stages = {
            spec.name: StageRounds(context, index) for index, spec in enumerate(context.stages)
        }
        self._copied = BitMap()

    def record_failure(self, holder_id: str, report: FailedInput, time_s: float) -> None:
        """Take an input that `holder_id` has released."""
        self._context.held.add(report.position)
        stage = self._stages.get(report.failure.stage) or next(iter(self._stages.values()))
        stage.record_failure(holder_id, report, time_s)

    def record_bundle(self, bundle: Bundle, time_s: float) -> None:
        self._context.canaries.record_bundle(bundle)
        retried = bundle.positions & self._context.held
        has_rows = any(file.row_count for file in bundle.files)
        is_reached = True
        for stage in self._stages.values():
            stage.inputs.record_outputs(retried)
            if is_reached:
                stage.record_outputs(bundle.positions, time_s)
            is_reached &= has_rows or stage.spec.kind not in ("filter", "flat_map")

    def record_reports(self, worker_id: str, reports: list[StageReport], time_s: float) -> None:
        for stage, report in zip(self._stages.values(), reports, strict=False):
            stage.record_row_count(worker_id, report.counters.output_rows, time_s)

    def take_worker_faults(self) -> dict[str, str]:
        """Return the fault of each worker on which alone a stage fails, by worker id."""
        faults, self._context.worker_faults = self._context.worker_faults, {}
        return faults

    def copy_stalled_input(self, holder_id: str, position: int) -> None:
        """Near the end, start the second attempt at a hanging input before the first times out."""
        leases, scheduler = self._context.leases, self._context.scheduler
        positions = BitMap([position]) - self._copied - self._context.held - leases.exclusive
        if leases.available or not positions.intersect(leases.leased):
            return
        holder_ids = {holder_id, *leases.find_holders(positions)}
        for worker_id in scheduler.list_retry_candidates():
            if worker_id not in holder_ids:
                self._copied.add(position)
                scheduler.retry_inputs(worker_id, positions, "urgent")
                return

    def forget_positions(self, positions: BitMap) -> None:
        if positions := positions & self._context.held:
            self._context.held -= positions
            for stage in self._stages.values():
                stage.inputs.forget_positions(positions)

    def issue_due_leases(self, time_s: float) -> None:
        for stage in self._stages.values() if self._context.held else ():
            stage.issue_due_leases(time_s)

    def handle_tick(self, time_s: float) -> None:
        leases = self._context.leases
        has_work = leases.is_open or not leases.outstanding <= self._context.held | leases.exclusive
        is_ending = self._context.scheduler.is_ending
        for stage in self._stages.values():
            stage.inputs.release_deferred(time_s, has_work=has_work, is_ending=is_ending)
            stage.handle_tick(time_s)

    def take_invalid_inputs(self, time_s: float) -> list[FailureHistory]:
        """Return the inputs that are due an error entry."""
        return [
            history
            for stage in (self._stages.values() if self._context.held else ())
            for history in stage.inputs.take_invalid(self._context.leases.leased, time_s)
        ]

    def find_stage_fault(self, time_s: float) -> str | None:
        """Return why the job must stop, if a stage has been down for too long."""
        stages = [stage for stage in self._stages.values() if stage.has_undecided_inputs]
        # An input that is held in one stage may yet become a canary for another.
        is_exhausted = all(stage.has_exhausted_probes for stage in stages)
        # The inputs of a later stage have passed the earlier ones.
        for stage in reversed(stages):
            if fault := stage.find_fault(time_s, are_probes_exhausted=is_exhausted):
                return fault
        return None

    def list_transient_errors(self) -> dict[str, list[str]]:
        """Return the value of `AssignPeers.transient_errors`."""
        return {
            name: sorted(stage.inputs.transient_counts.keys() | stage.outage_types)
            for name, stage in self._stages.items()
            if stage.inputs.transient_counts or stage.outage_types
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
