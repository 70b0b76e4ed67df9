"""Admits a worker to a run once it has passed the check of each table that has work.

Until then it is a candidate: it gets no lease and no rows of other inputs, so nothing that it
computes can be committed. For a table without rows it is admitted on probation instead.
"""

import itertools
from collections.abc import Callable

from msgspec.structs import replace

from headrace.coordinator.history import EventHistory
from headrace.coordinator.replay.worker_checks import CheckResult, WorkerChecks
from headrace.coordinator.scheduling.concurrency import CallLimits
from headrace.coordinator.scheduling.membership import Membership
from headrace.protocol.messages.control import Admission
from headrace.protocol.messages.job import WorkerSpec


class Admissions:
    """Call `advance` after each event. `admit_worker` is called when a candidate may take part.

    Attributes:
        checks: By table index, for the tables that have work. The caller adds them.
        is_awaited: A stage has candidates, but no admitted worker.
    """

    def __init__(
        self,
        membership: Membership,
        limits: CallLimits,
        history: EventHistory,
        admit_worker: Callable[[str, Admission], None],
        epoch: int,
    ) -> None:
        self.checks: dict[int, WorkerChecks] = {}
        self.is_awaited = False
        self._membership = membership
        self._limits = limits
        self._history = history
        self._admit_worker = admit_worker
        # By the id of a candidate and the index of a table. None while that check runs.
        self._results: dict[str, dict[int, CheckResult | None]] = {}
        # By the id of an admitted worker: its `Admission.unchecked_indexes`, if it has any.
        self._unchecked_indexes: dict[str, frozenset[int]] = {}
        # By worker id: the admissions that have an `unmatched_mask`.
        self._probations: dict[str, Admission] = {}
        # The workers that count as unchecked already, for another table.
        self._counted_ids: set[str] = set()
        # Each run of a job has another epoch, so it repeats no id of an earlier one.
        self._probation_ids = itertools.count((epoch << 32) + 1)
        self._is_tick_due = False

    def add_worker(self, spec: WorkerSpec, admission: Admission | None) -> Admission:
        """Return the state of a worker that joins. `admission` is that which it has reported."""
        worker_id = spec.worker_id
        if admission and admission.is_admitted:
            return self._record_admission(spec, admission, is_resumed=True)
        self._results[worker_id] = results = {
            table_index: checks.add_worker(spec, is_candidate=admission is not None)
            for table_index, checks in self.checks.items()
        }
        if None not in results.values():
            return self._end_checks(spec)
        self._membership.candidate_ids.add(worker_id)
        return Admission(is_admitted=False)

    def remove_worker(self, worker_id: str) -> None:
        self._results.pop(worker_id, None)
        self._membership.candidate_ids.discard(worker_id)
        self._unchecked_indexes.pop(worker_id, None)
        self._probations.pop(worker_id, None)
        self._counted_ids.discard(worker_id)
        for checks in self.checks.values():
            checks.remove_worker(worker_id)

    def remove_table(self, table_index: int) -> None:
        """Stop checking a table that has no work left."""
        self.checks.pop(table_index).waive_checks()

    def finish_check(self, table_index: int, worker_id: str, result: CheckResult) -> None:
        if (results := self._results.get(worker_id)) is None:
            self._finish_probation(table_index, worker_id, result)
            return
        results[table_index] = result
        for index, earlier in results.items():
            # The worker may have got a share while it was checked for another table.
            if (
                earlier
                and index in self.checks
                and self._has_share(worker_id, earlier.unchecked_indexes)
            ):
                spec = self._membership.workers[worker_id]
                results[index] = self.checks[index].add_worker(spec, is_candidate=True)
        if None not in results.values():
            self._admit_worker(worker_id, self._end_checks(self._membership.workers[worker_id]))

    def is_on_probation(self, worker_id: str) -> bool:
        return worker_id in self._probations

    def awaits_comparison(self, worker_id: str) -> bool:
        return any(checks.probation.awaits_comparison(worker_id) for checks in self.checks.values())

    def has_unchecked_share(self, worker_id: str) -> bool:
        """Return whether an admitted worker may now run a stage that its check has omitted."""
        return self._has_share(worker_id, self._unchecked_indexes.get(worker_id, frozenset()))

    def list_partly_checked_workers(self) -> list[str]:
        return list(self._unchecked_indexes)

    def get_fault(self, worker_id: str) -> str | None:
        faults = (checks.get_fault(worker_id) for checks in self.checks.values())
        return next(filter(None, faults), None)

    def describe_wait(self) -> tuple[str, bool] | None:
        """Return the status message if a stage has only candidates, and whether they differ."""
        waits = filter(None, map(WorkerChecks.describe_wait, self.checks.values()))
        return max(waits, key=lambda wait: wait[1], default=None)

    def request_advance(self) -> None:
        """Let the next `advance` visit all candidates. Call it at each tick."""
        self._is_tick_due = True
        for checks in self.checks.values():
            checks.request_advance()

    def advance(self) -> None:
        for checks in self.checks.values():
            checks.advance()
        if self._is_tick_due or self.is_awaited:
            self._is_tick_due = False
            indexes = self._membership.needed_indexes[:-1] if self._results else []
            self.is_awaited = any(map(self._awaits_candidate, indexes))

    def _awaits_candidate(self, stage_index: int) -> bool:
        worker_ids = self._membership.workers_by_stage[stage_index].keys()
        return not worker_ids.isdisjoint(self._results) and not any(
            key not in self._results and self._limits.has_share(key, stage_index)
            for key in worker_ids
        )

    def _has_share(self, worker_id: str, stage_indexes: frozenset[int]) -> bool:
        indexes = stage_indexes and stage_indexes & self._list_checked_stages()
        return any(self._limits.has_share(worker_id, index) for index in indexes)

    def _list_checked_stages(self) -> set[int]:
        return set(self._membership.tree.list_stages(sum(1 << index for index in self.checks)))

    def _end_checks(self, spec: WorkerSpec) -> Admission:
        worker_id = spec.worker_id
        items = self._results[worker_id].items()
        unmatched_mask = sum(
            1 << index for index, result in items if result and result.is_unmatched
        )
        results = [result for result in self._results.pop(worker_id).values() if result]
        # Under the next coordinator a finished table may have work again, such as a due retry.
        skipped_indexes = (
            set(range(self._membership.tree.write_index)) - self._list_checked_stages()
        )
        results.append(CheckResult(frozenset(skipped_indexes)))
        self._membership.candidate_ids.discard(worker_id)
        if any(result.is_unchecked for result in results):
            self._count_unchecked_worker(worker_id)
        indexes = frozenset(index for result in results for index in result.unchecked_indexes)
        probation_id = next(self._probation_ids) if unmatched_mask else 0
        admission = Admission(True, indexes, unmatched_mask, probation_id)
        return self._record_admission(spec, admission, is_resumed=False)

    def _record_admission(
        self, spec: WorkerSpec, admission: Admission, *, is_resumed: bool
    ) -> Admission:
        if admission.unchecked_indexes:
            self._unchecked_indexes[spec.worker_id] = admission.unchecked_indexes
        if admission.unmatched_mask:
            self._probations[spec.worker_id] = admission
        for index, checks in self.checks.items() if admission.probation_id else ():
            if admission.unmatched_mask >> index & 1:
                checks.probation.add_worker(spec, admission.probation_id, is_resumed=is_resumed)
            else:
                checks.probation.add_matched_worker(spec, admission.probation_id)
        return admission

    def _finish_probation(self, table_index: int, worker_id: str, result: CheckResult) -> None:
        previous = self._probations.pop(worker_id)
        admission = replace(
            previous,
            unchecked_indexes=previous.unchecked_indexes | result.unchecked_indexes,
            unmatched_mask=previous.unmatched_mask & ~(1 << table_index),
        )
        if admission.unchecked_indexes:
            self._unchecked_indexes[worker_id] = admission.unchecked_indexes
        if admission.unmatched_mask:
            self._probations[worker_id] = admission
        if result.is_unchecked:
            self._count_unchecked_worker(worker_id)
        self._admit_worker(worker_id, admission)

    def _count_unchecked_worker(self, worker_id: str) -> None:
        if worker_id not in self._counted_ids:
            self._counted_ids.add(worker_id)
            self._history.record_unchecked_worker()
