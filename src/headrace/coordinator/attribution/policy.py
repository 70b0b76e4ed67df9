"""The failure policy of a run: keeps each failed input's record, and collects the verdicts."""

from functools import partial

from msgspec.structs import replace
from pyroaring import BitMap

from headrace.coordinator.attribution.escalation import Escalation
from headrace.coordinator.attribution.evidence import StageEvidence
from headrace.coordinator.attribution.losses import Death
from headrace.coordinator.attribution.records import FailureRecord, PolicyContext
from headrace.coordinator.attribution.rounds import RESUMPTION_ADVICE, StageRounds
from headrace.coordinator.attribution.saved_failures import SavedFailures
from headrace.protocol.messages.control import AttemptOptions, AttemptRole, CanaryResult, Heartbeat
from headrace.protocol.messages.failure import (
    MIN_OUTAGE_TIMEOUT_S,
    OUTAGE_TIMEOUT_S,
    FailedInput,
    Failure,
)
from headrace.protocol.messages.outcome import Bundle
from headrace.protocol.messages.status import OpenCircuit
from headrace.protocol.stage_tree import iterate_tables
from headrace.storage.uri import redact_text

# A signal from outside is rarely an input's fault, so this many kills are retried without a check.
_UNCHECKED_KILL_COUNT = 4


class FailurePolicy:
    """A failure counts only if its stage is above all tables of the input's current turn.

    Any other one splits that turn, so an entry is due in exactly the tables of the turn. See
    journal/branches-coordinator.md.
    """

    def __init__(self, context: PolicyContext) -> None:
        self.escalation = Escalation(context)
        self._context = context
        self._tree = tree = context.hosts.membership.tree
        # By stage index, except that the write stage has one for each table, in their order.
        self._stages = [
            StageRounds(context, self.escalation, index, tree.get_table_mask(index))
            for index in range(tree.write_index)
        ] + [
            StageRounds(context, self.escalation, tree.write_index, 1 << table_index)
            for table_index in iterate_tables(tree.table_mask)
        ]
        self._saved = SavedFailures(context, [stage.inputs for stage in self._stages])
        # The inputs whose confirming attempt has started beside a stalled call.
        self._stalled = BitMap()
        # The inputs with a provisional failure, which wait for a commit or for all other attempts.
        self._postponed = BitMap()
        # The number of inputs without an outcome, and when it has last changed.
        self._outstanding_count, self._outcome_s = 0, context.start_s

    @property
    def held_positions(self) -> BitMap:
        return self._context.held

    def record_failures(self, holder_id: str, reports: list[FailedInput], time_s: float) -> None:
        """Take the worker's failed attempts, and release the leases that it still has of them."""
        context, escalation, suspects = self._context, self.escalation, self.escalation.suspects
        held = context.leases.get_positions(holder_id)
        reports = [report for report in reports if report.position in held]
        isolated = suspects.get_isolated_positions(holder_id)
        records, requeued, raised = [], BitMap(), BitMap()
        for report in reports:
            position, kind = report.position, report.failure.kind
            self._postponed.discard(position)
            if report.failure.is_provisional:
                self._postponed.add(position)
                context.scheduler.release_inputs(holder_id, BitMap([position]))
                continue
            if not self._concerns_turn(report):
                self._split_turn(report)
                requeued.add(position)
                continue
            record = self._update_record(report, time_s)
            record.has_failed_in_isolation |= position in isolated
            if kind == "killed" and record.kill_count <= _UNCHECKED_KILL_COUNT:
                requeued.add(position)
                continue
            records.append(record)
            if kind != "oversized":
                raised.add(position)
        # A broken executor also makes a fatal input raise, so its losses in isolation stay.
        escalation.deaths.discount_losses(raised, keeps_isolated=True)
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
                self._get_stage(record.report).record_failure(holder_id, record, time_s)

    def record_restarts(self, holder_id: str, input_ids: dict[int, str], time_s: float) -> None:
        """Take the ids, by position, of the inputs whose attempts a worker has given up."""
        held = self._context.leases.get_positions(holder_id)
        # An outage also restarts attempts, and `StageRounds.is_down` limits its duration.
        is_outage = any(stage.breaker.state == "open" for stage in self._stages)
        for position, input_id in input_ids.items():
            if position in held:
                if not is_outage:
                    self._context.deadline.record_restart(position, input_id, holder_id)
                self._context.deadline.end_attempt(position)
                for stage in self._stages if is_outage else ():
                    stage.record_restart(time_s)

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
        self._context.deadline.record_cluster_fault()
        self.escalation.deaths.record_join(worker_id, time_s)
        self.escalation.suspects.update_suspects()

    def record_progress(self, position: int) -> None:
        """Forget the losses and failures of an input whose stored parts have passed its attempts.

        Without a running attempt, the parts are those of the attempt that has failed last.
        """
        context = self._context
        context.advanced.add(position)
        self._saved.forget_positions(BitMap([position]))
        context.deadline.record_progress()
        self.escalation.deaths.record_progress(position)
        self.escalation.suspects.update_suspects()
        if position in context.held:
            record = context.records[position]
            for stage in self._stages:
                if position in stage.inputs.held:
                    stage.discount_failures(
                        record, keeps_latest=position not in context.leases.leased
                    )

    def record_bundle(self, bundle: Bundle, time_s: float) -> None:
        table_index, write_index = bundle.table_index, self._tree.write_index
        self._context.canaries.tables[table_index].record_bundle(bundle)
        self._context.deadline.record_progress()
        has_rows = any(file.row_count for file in bundle.files)
        is_reached = True
        for index in (*self._tree.get_path(table_index)[:-1], write_index + table_index):
            stage = self._stages[index]
            stage.inputs.record_outputs(bundle.positions)
            if is_reached:
                stage.record_outputs(bundle.positions, time_s)
            is_reached &= has_rows or stage.spec.kind not in ("filter", "flat_map")

    def record_heartbeat(self, worker_id: str, heartbeat: Heartbeat, time_s: float) -> None:
        deadline = self._context.deadline
        # Only `return_count` has the rows that pass between fused stages.
        counters = [stage.counters for stage in heartbeat.stages]
        deadline.record_row_count(worker_id, sum(i.output_rows + i.return_count for i in counters))
        if heartbeat.is_writer_stalled or heartbeat.unreachable_worker_ids:
            deadline.record_cluster_fault()
        indexes = dict(enumerate(heartbeat.stalled_stage_indexes))
        for rank, position in enumerate(heartbeat.stalled_positions):
            self._confirm_stall(worker_id, position, indexes.get(rank))

    def forget_positions(self, positions: BitMap) -> None:
        """Clear inputs that have an outcome."""
        if positions:
            self._context.deadline.record_progress()
        self.escalation.deaths.clear_losses(positions)
        self._context.advanced -= positions
        leases = self._context.leases
        if leases.exclusive.intersect(positions):
            leases.set_exclusive(leases.exclusive - positions)
        self._forget_failures(positions)

    def requeue_postponed_inputs(self) -> None:
        """Call it after a commit of outputs, which tells their workers that the stages fit."""
        if self._postponed:
            leases = self._context.leases
            leases.requeue_positions(leases.select_unleased(self._postponed))
            self._postponed.clear()

    def start_turns(self, positions: BitMap) -> None:
        """Take inputs that run for other tables from now on. A suspect goes on running alone."""
        context, deaths = self._context, self.escalation.deaths
        suspects = positions & (deaths.isolated | deaths.delayed)
        deaths.discount_losses(positions - suspects)
        self._forget_failures(positions)
        for position in suspects:
            deaths.restart_isolation(position)
        self.escalation.suspects.update_suspects()
        context.leases.requeue_positions(context.leases.select_unleased(positions))

    def issue_due_leases(self, time_s: float) -> None:
        for stage in self._stages if self._context.held else ():
            stage.issue_due_leases(time_s)

    def handle_tick(self, time_s: float) -> None:
        self._context.deadline.handle_tick(time_s)
        self._saved.handle_tick(time_s)
        self.escalation.handle_tick(time_s)
        leases = self._context.leases
        failed = self._context.held | leases.exclusive | self._stalled | self._saved.positions
        failed = failed.union(*(stage.inputs.summarized.positions for stage in self._stages))
        has_work = leases.is_open or not leases.outstanding <= failed
        if len(leases.outstanding) != self._outstanding_count:
            self._outstanding_count, self._outcome_s = len(leases.outstanding), time_s
        # No commit may follow, or it may await the postponed inputs.
        is_overdue = time_s >= self._outcome_s + MIN_OUTAGE_TIMEOUT_S
        if is_overdue and not (leases.available or leases.leased):
            self.requeue_postponed_inputs()
        for stage in self._stages:
            stage.inputs.release_deferred(time_s, self._outcome_s, has_work=has_work)
            stage.handle_tick(time_s)

    def take_rejected_records(self, time_s: float) -> list[FailureRecord]:
        """Return the records of the inputs that are due an error entry."""
        for stage in self._stages if self._context.held else ():
            self._summarize_overflow(stage.inputs)
            stage.inputs.reject_proven_inputs(time_s)
        records, self._context.rejected = self._context.rejected, []
        return records

    def take_worker_faults(self) -> dict[str, str]:
        """Return the fault of each worker on which alone a stage fails, by worker id."""
        faults, self._context.worker_faults = self._context.worker_faults, {}
        return faults

    def find_stage_fault(self, time_s: float) -> str | None:
        """Return why the job must stop."""
        context, deadline = self._context, self._context.deadline
        stages = [stage for stage in self._stages if stage.has_undecided_inputs]
        stuck_text, may_stop = None, False
        if deadline.has_expired and not context.is_watching:
            stuck_text = deadline.describe_stuck_input(context.select_retries(context.held))
        if stuck_text or (deadline.has_expired and any(stage.is_down for stage in stages)):
            check_start_s = min(stage.check_start_s for stage in self._stages)
            may_stop = deadline.prepare_stop(context.held, check_start_s, time_s)
        else:
            deadline.cancel_stop()
        # An input that is held in one stage may yet become a canary for another.
        is_exhausted = all(stage.has_exhausted_probes for stage in stages)
        # The inputs of a later stage have passed the earlier ones.
        for stage in reversed(stages):
            fault = stage.find_fault(time_s, are_probes_exhausted=is_exhausted, may_stop=may_stop)
            if fault:
                return fault
        if stuck_text and may_stop and deadline.has_expired:  # A stage may have counted failures.
            return (
                f"the job has made no progress for {OUTAGE_TIMEOUT_S:.0f} s, and {stuck_text}\n"
                f"{RESUMPTION_ADVICE}"
            )
        return None

    def check_invariants(self) -> None:
        """Assert that every input without an outcome has an attempt, or something that is due."""
        context, leases = self._context, self._context.leases
        assert BitMap(context.records) == context.recorded
        assert context.held <= context.recorded <= leases.outstanding
        assert context.held == BitMap().union(*(stage.inputs.held for stage in self._stages))
        assert all(stage.inputs.waiting <= stage.inputs.held for stage in self._stages)
        if withheld := leases.outstanding - leases.available - leases.leased - leases.exclusive:
            withheld -= self.escalation.list_deferred_positions() | self._postponed
            withheld -= BitMap([record.report.position for record in context.rejected])
            for stage in self._stages:
                withheld -= stage.list_scheduled_positions()
            assert not withheld, f"failure policy: nothing is due for {withheld}"

    def list_transient_errors(self) -> dict[str, list[str]]:
        """Return the value of `AssignPeers.transient_errors`."""
        error_types: dict[str, list[str]] = {}
        for stage in self._stages:
            if types := stage.inputs.transient_counts.keys() | stage.outage_types:
                name = stage.spec.name
                error_types[name] = sorted(types.union(error_types.get(name, ())))
        return error_types

    def list_open_circuits(self, time_s: float) -> list[OpenCircuit]:
        return [
            OpenCircuit(
                stage=stage.spec.name,
                held_input_count=len(stage.inputs.held),
                duration_s=time_s - stage.breaker.open_since_s,
                error=redact_text(stage.last_failure.format_error()),
            )
            for stage in self._stages
            if stage.breaker.state == "open"
        ]

    def _get_stage(self, report: FailedInput) -> StageRounds:
        index = self._context.hosts.membership.find_stage_index(report.failure.stage)
        if index == self._tree.write_index:
            index += self._context.pending.get_mask(report.position).bit_length() - 1
        return self._stages[index]

    def _select_failed_tables(self, report: FailedInput) -> tuple[int, bool]:
        """Return the tables of the turn that may have failed, and whether all of those have."""
        index = self._context.hosts.membership.find_stage_index(report.failure.stage)
        table_mask = self._tree.get_table_mask(index) & report.failure.table_mask
        table_mask &= self._context.pending.get_mask(report.position)
        return table_mask, index != self._tree.write_index or table_mask.bit_count() <= 1

    def _concerns_turn(self, report: FailedInput) -> bool:
        table_mask, is_certain = self._select_failed_tables(report)
        return is_certain and table_mask == self._context.pending.get_mask(report.position)

    def _split_turn(self, report: FailedInput) -> None:
        """Let the tables that have not failed go first, because a verdict can take minutes."""
        pending, position = self._context.pending, report.position
        table_mask, is_certain = self._select_failed_tables(report)
        if not is_certain:
            pending.separate_tables(position)
        elif table_mask:  # Otherwise the attempt was leased in an earlier turn.
            pending.defer_tables(position, table_mask)
        self.start_turns(BitMap([position]))

    def _summarize_overflow(self, inputs: StageEvidence) -> None:
        if inputs.overflow:
            summaries, inputs.overflow = inputs.overflow, {}
            positions = BitMap(summaries) & inputs.held
            self._forget_failures(positions)
            for position in positions:
                inputs.summarized.add_input(position, summaries[position])

    def _forget_failures(self, positions: BitMap) -> None:
        context = self._context
        for stage in self._stages:
            stage.inputs.summarized.take_summaries(positions)
        self.escalation.forget_positions(positions)
        self._saved.forget_positions(positions)
        self._stalled -= positions
        if positions := positions & context.recorded:
            context.recorded -= positions
            context.held -= positions
            context.rejected = [i for i in context.rejected if i.report.position not in positions]
            for position in positions:
                del context.records[position]
            for stage in self._stages:
                stage.inputs.forget_positions(positions)

    def _update_record(self, report: FailedInput, time_s: float) -> FailureRecord:
        context, failure = self._context, report.failure
        record, stage = context.open_record(report.position, report), self._get_stage(report)
        if failure.stage != stage.spec.name:
            report.failure = failure = replace(failure, stage=stage.spec.name)
        self._saved.restore_record(record, stage.spec, failure)
        if record.attempt_count:
            report.failure = failure = replace(failure, row_key=record.find_row_key(failure))
            stage.compare_rows(record, failure)
        record.report = report
        if stage.breaker.state != "open":  # Otherwise it is that of the stage, not of the input.
            context.deadline.record_failure(report)
        context.deadline.end_attempt(report.position)
        record.attempt_count += 1
        record.failed_ids += (failure.worker_id,)
        record.row_keys += (failure.row_key,)
        record.unhealthy_count = 0 if failure.is_executor_healthy else record.unhealthy_count + 1
        if failure.kind == "killed":
            record.kill_count += 1
            if stage.breaker.record_kill(report, stage.inputs.canaries.outputs, time_s):
                context.worker_faults[failure.worker_id] = (
                    "inputs that succeeded on other workers lost their executors: "
                    f"{failure.format_error()}"
                )
        return record

    def _add_lost_attempts(
        self, death: Death, holder_id: str, positions: BitMap, time_s: float
    ) -> None:
        self._context.deadline.record_cluster_fault()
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
            table_mask = context.pending.get_mask(position)
            context.canaries.lease_canaries(
                holder_ids[0], positions, table_mask, handle_results, options=options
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
                if self._concerns_turn(report):
                    record = self._update_record(report, time_s)
                    self._get_stage(report).record_failure(holder_id, record, time_s)
