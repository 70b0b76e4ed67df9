"""The failure policy of a run: keeps each failed input's record, and collects the verdicts."""

from functools import partial

from msgspec.structs import replace
from pyroaring import BitMap

from headrace.coordinator.attribution.escalation import Escalation
from headrace.coordinator.attribution.records import Death, FailureRecord, PolicyContext
from headrace.coordinator.attribution.rounds import StageRounds
from headrace.protocol.messages.control import AttemptOptions, AttemptRole, CanaryResult, Heartbeat
from headrace.protocol.messages.failure import FailedInput, Failure
from headrace.protocol.messages.outcome import Bundle
from headrace.protocol.messages.status import OpenCircuit
from headrace.storage.uri import redact_text

# A signal from outside is rarely an input's fault, so this many kills are retried without a check.
_UNCHECKED_KILL_COUNT = 4


class FailurePolicy:
    def __init__(self, context: PolicyContext) -> None:
        self.escalation = Escalation(context)
        self._context = context
        self._stages = {
            spec.name: StageRounds(context, self.escalation, index)
            for index, spec in enumerate(context.stages)
        }
        # The inputs whose confirming attempt has started beside a stalled call.
        self._stalled = BitMap()

    def record_failures(self, holder_id: str, reports: list[FailedInput], time_s: float) -> None:
        """Take the failed attempts of inputs that the worker holds, and release their leases."""
        context, escalation, suspects = self._context, self.escalation, self.escalation.suspects
        isolated = suspects.get_isolated_positions(holder_id)
        records, requeued, raised = [], BitMap(), BitMap()
        for report in reports:
            position, kind = report.position, report.failure.kind
            record = self._update_record(report, time_s)
            record.has_failed_in_isolation |= position in isolated
            if kind == "killed" and record.kill_count <= _UNCHECKED_KILL_COUNT:
                requeued.add(position)
                continue
            records.append(record)
            if kind != "oversized":
                raised.add(position)
        # A broken executor also makes a fatal input raise, so its losses in isolation stay.
        escalation.deaths.clear_losses(raised, keeps_isolated=True)
        suspects.killed -= raised
        suspects.update_suspects()
        context.scheduler.return_inputs(holder_id, requeued, is_lost=True)
        positions = BitMap([record.report.position for record in records])
        context.scheduler.release_inputs(holder_id, positions)
        for record in records:
            if record.report.failure.kind == "oversized":
                escalation.record_shortage(record)
                escalation.retry_oversized_input(record, time_s)
            else:
                self._get_stage(record.report.failure).record_failure(holder_id, record, time_s)

    def record_lost_worker(self, worker_id: str, time_s: float, *, is_silent: bool) -> None:
        """Count a loss for the worker's started inputs. Call it before their lease is released."""
        death = self.escalation.deaths.record_death(worker_id, time_s, is_silent=is_silent)
        positions = self._context.scheduler.list_started_positions(worker_id)
        self._add_lost_attempts(death, worker_id, positions, time_s)

    def record_lost_link(
        self, holder_id: str, peer_id: str, positions: BitMap, time_s: float
    ) -> None:
        """Note that inputs had rows on `peer_id`. Call it before their lease is released."""
        death = self.escalation.deaths.open_death(peer_id, time_s)
        held = self._context.leases.get_positions(holder_id)
        self._add_lost_attempts(death, holder_id, positions & held, time_s)

    def record_join(self, worker_id: str, time_s: float) -> None:
        self.escalation.deaths.record_join(worker_id, time_s)
        self.escalation.suspects.update_suspects()

    def record_progress(self, position: int) -> None:
        """Forget the losses of an input whose stored parts have passed its earlier attempts."""
        self.escalation.deaths.record_progress(position)
        self.escalation.suspects.update_suspects()

    def record_bundle(self, bundle: Bundle, time_s: float) -> None:
        self._context.canaries.record_bundle(bundle)
        has_rows = any(file.row_count for file in bundle.files)
        is_reached = True
        for stage in self._stages.values():
            stage.inputs.record_outputs(bundle.positions)
            if is_reached:
                stage.record_outputs(bundle.positions, time_s)
            is_reached &= has_rows or stage.spec.kind not in ("filter", "flat_map")

    def record_heartbeat(self, worker_id: str, heartbeat: Heartbeat, time_s: float) -> None:
        for stage, report in zip(self._stages.values(), heartbeat.stages, strict=False):
            stage.record_row_count(worker_id, report.counters.output_rows, time_s)
        indexes = dict(enumerate(heartbeat.stalled_stage_indexes))
        for rank, position in enumerate(heartbeat.stalled_positions):
            self._confirm_stall(worker_id, position, indexes.get(rank))

    def forget_positions(self, positions: BitMap) -> None:
        """Clear inputs that have an outcome."""
        context = self._context
        self.escalation.forget_positions(positions)
        self._stalled -= positions
        if positions := positions & context.recorded:
            context.recorded -= positions
            context.held -= positions
            for position in positions:
                del context.records[position]
            for stage in self._stages.values():
                stage.inputs.forget_positions(positions)
            context.leases.set_exclusive(context.leases.exclusive - positions)

    def issue_due_leases(self, time_s: float) -> None:
        for stage in self._stages.values() if self._context.held else ():
            stage.issue_due_leases(time_s)

    def handle_tick(self, time_s: float) -> None:
        self.escalation.handle_tick(time_s)
        leases = self._context.leases
        failed = self._context.held | leases.exclusive | self._stalled
        has_work = leases.is_open or not leases.outstanding <= failed
        for stage in self._stages.values():
            stage.inputs.release_deferred(time_s, has_work=has_work)
            stage.handle_tick(time_s)

    def take_rejected_records(self, time_s: float) -> list[FailureRecord]:
        """Return the records of the inputs that are due an error entry."""
        for stage in self._stages.values() if self._context.held else ():
            stage.inputs.reject_proven_inputs(time_s)
        records, self._context.rejected = self._context.rejected, []
        return records

    def take_worker_faults(self) -> dict[str, str]:
        """Return the fault of each worker on which alone a stage fails, by worker id."""
        faults, self._context.worker_faults = self._context.worker_faults, {}
        return faults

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
                held_input_count=len(stage.inputs.held),
                duration_s=time_s - stage.breaker.open_since_s,
                error=redact_text(stage.last_failure.format_error()),
            )
            for name, stage in self._stages.items()
            if stage.breaker.state == "open"
        ]

    def _get_stage(self, failure: Failure) -> StageRounds:
        return self._stages.get(failure.stage) or next(iter(self._stages.values()))

    def _update_record(self, report: FailedInput, time_s: float) -> FailureRecord:
        context, failure = self._context, report.failure
        record, stage = context.open_record(report.position, report), self._get_stage(failure)
        if failure.stage != stage.spec.name:
            report.failure = failure = replace(failure, stage=stage.spec.name)
        if record.attempt_count:
            report.failure = failure = replace(failure, row_key=record.find_row_key(failure))
            stage.compare_rows(record, failure)
        record.report = report
        record.attempt_count += 1
        record.failed_ids += (failure.worker_id,)
        record.row_keys += (failure.row_key,)
        record.unhealthy_count = 0 if failure.is_executor_healthy else record.unhealthy_count + 1
        if failure.kind == "killed":
            record.kill_count += 1
            if stage.breaker.record_kill(report, context.canaries.outputs, time_s):
                context.worker_faults[failure.worker_id] = (
                    "inputs that succeeded on other workers lost their executors: "
                    f"{failure.format_error()}"
                )
        return record

    def _add_lost_attempts(
        self, death: Death, holder_id: str, positions: BitMap, time_s: float
    ) -> None:
        isolated = self.escalation.suspects.get_isolated_positions(holder_id)
        self.escalation.deaths.add_attempts(death, holder_id, positions, isolated, time_s)
        self.escalation.suspects.update_suspects()

    def _confirm_stall(self, host_id: str, position: int, stage_index: int | None) -> None:
        """Start the second attempt at a hanging input beside the first, once the job is ending.

        While other inputs wait, only an attempt that starts a whole outage later could decide.
        """
        context, leases = self._context, self._context.leases
        positions = BitMap([position]) - self._stalled - context.held - leases.exclusive
        if leases.available or not (holder_ids := list(leases.find_holders(positions))):
            return
        spec = context.stages[stage_index or 0]
        if spec.max_concurrency and len(leases.outstanding) > spec.max_concurrency:
            return  # It would take a share from other inputs.
        options = AttemptOptions(timeout_stage_index=stage_index)
        worker_ids = [k for k in context.scheduler.list_retry_candidates() if k not in holder_ids]
        if worker_ids:
            worker_id = min(worker_ids, key=host_id.__eq__)
            # A probe would have the executor of an async stage to itself.
            role: AttemptRole = "urgent" if spec.is_async else "probe"
            context.scheduler.retry_inputs(worker_id, positions, role, options)
        elif context.scheduler.accepts_inputs(holder_ids[0]):
            # A worker cannot hold two leases of one input.
            handle_results = partial(self._record_confirmation, holder_ids[0])
            context.canaries.lease_canaries(
                holder_ids[0], positions, handle_results, options=options
            )
        else:
            return
        self._stalled.add(position)

    def _record_confirmation(
        self, holder_id: str, results: dict[int, CanaryResult], time_s: float
    ) -> None:
        for position, result in results.items():
            is_timeout = isinstance(result, Failure) and result.kind == "timeout"
            if is_timeout and position in self._context.held:
                report = replace(self._context.records[position].report, failure=result)
                record = self._update_record(report, time_s)
                self._get_stage(report.failure).record_failure(holder_id, record, time_s)
