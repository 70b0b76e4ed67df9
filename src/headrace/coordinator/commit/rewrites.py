"""Leases the rewrite tasks of a commit or a compaction to the workers that run the write stage."""

from collections import deque
from collections.abc import Callable, Collection
from dataclasses import dataclass, field

from headrace.coordinator.commands import FinishRewrite, Outbox
from headrace.protocol.messages.control import GrantRewrite, ReportRewrite
from headrace.protocol.messages.job import WorkerSpec
from headrace.protocol.messages.rewrite import (
    RewriteFailure,
    RewriteOutcome,
    RewriteTask,
    count_rewrite_slots,
)

# A task fails once this many writer processes have exited while running it.
MAX_INTERRUPTION_COUNT = 10
# A task is also leased to another worker if its holder sends no heartbeat for this long.
SILENCE_TIMEOUT_S = 5.0
# The holder may instead be cut off from the store. This timeout grows with each copy of a task.
MIN_TASK_TIMEOUT_S = 60.0
_TIMEOUT_PER_LONGEST_TASK = 4


@dataclass(slots=True)
class _Task:
    task: RewriteTask
    table_index: int
    # The workers that have been given it.
    tried_ids: set[str] = field(default_factory=set)
    interruption_count: int = 0
    # Smaller writers have failed, so it waits for the largest that the cluster has or expects.
    needs_largest_writer: bool = False


@dataclass(slots=True)
class _Writer:
    slot_count: int
    heartbeat_s: float
    memory_bytes: int
    # The start time of each task that it has not reported, by task id.
    start_times_s: dict[str, float] = field(default_factory=dict)
    # Those that were queued again. It gets no more until it has reported them.
    expired_ids: set[str] = field(default_factory=set)


class RewriteLeases:
    """The first outcome of a task counts. The file of any other is an orphan."""

    def __init__(
        self,
        job_id: str,
        run_id: str,
        outbox: Outbox,
        expects_larger_budget: Callable[[int], bool] = lambda _: False,
    ) -> None:
        self.finished_count = 0
        self._expects_larger_budget = expects_larger_budget
        self._job_id = job_id
        self._run_id = run_id
        self._outbox = outbox
        self._tasks: dict[str, _Task] = {}
        self._queued_ids: deque[str] = deque()
        self._writers: dict[str, _Writer] = {}
        # The writers with a free slot, in the order in which they get tasks.
        self._free_ids: dict[str, None] = {}
        self._longest_task_s = 0.0

    @property
    def pending_count(self) -> int:
        return len(self._tasks)

    def count_pending_files(self) -> int:
        return sum(item.task.is_table_file for item in self._tasks.values())

    def set_tasks(self, tasks: dict[str, RewriteTask], table_index: int = 0) -> None:
        """Queue `tasks`, by id, and abandon all earlier ones of the table."""
        self._tasks = {
            k: task for k, task in self._tasks.items() if task.table_index != table_index
        }
        self._queued_ids = deque([*filter(self._tasks.__contains__, self._queued_ids), *tasks])
        self._tasks |= {task_id: _Task(task, table_index) for task_id, task in tasks.items()}

    def add_writer(self, spec: WorkerSpec, time_s: float) -> None:
        # One task more than cores uses the time in which another one waits for the store.
        slot_count = min(count_rewrite_slots(spec.memory_bytes), spec.cpu_count + 1)
        self._writers[spec.worker_id] = _Writer(slot_count, time_s, spec.memory_bytes)
        self._free_ids[spec.worker_id] = None

    def remove_worker(self, worker_id: str) -> None:
        self._free_ids.pop(worker_id, None)
        if writer := self._writers.pop(worker_id, None):
            for task_id in writer.start_times_s:
                self._expire_lease(writer, task_id)

    def record_heartbeat(self, worker_id: str, time_s: float) -> None:
        if writer := self._writers.get(worker_id):
            writer.heartbeat_s = time_s
            self._offer_slot(worker_id)

    def handle_report(self, worker_id: str, report: ReportRewrite, time_s: float) -> None:
        task_id, outcome = report.task_id, report.outcome
        if (writer := self._writers.get(worker_id)) and task_id in writer.start_times_s:
            duration_s = time_s - writer.start_times_s.pop(task_id)
            if outcome is None:
                self._expire_lease(writer, task_id)
            elif task_id in self._tasks:
                self._longest_task_s = max(self._longest_task_s, duration_s)
            writer.expired_ids.discard(task_id)
            self._offer_slot(worker_id)
        if (task := self._tasks.get(task_id)) is None:
            return
        task.interruption_count += outcome is None
        is_exhausted = task.interruption_count >= MAX_INTERRUPTION_COUNT
        may_escalate = is_exhausted and not task.needs_largest_writer
        if may_escalate and writer and self._expects_larger_budget(writer.memory_bytes):
            task.needs_largest_writer, task.interruption_count = True, 0
        elif is_exhausted:
            outcome = RewriteFailure(
                f"{task.interruption_count} writers exited while rewriting {task.task.paths[0]}. "
                "If its rows are large, add a worker with more memory."
            )
        if outcome is not None:
            del self._tasks[task_id]
            self.finished_count += _has_rewritten_file(task.task, outcome)
            self._outbox.add_command(
                FinishRewrite(self._job_id, task_id, outcome, task.table_index)
            )

    def handle_tick(self, time_s: float) -> None:
        timeout_s = max(MIN_TASK_TIMEOUT_S, _TIMEOUT_PER_LONGEST_TASK * self._longest_task_s)
        for worker_id, writer in self._writers.items() if self._tasks else ():
            if is_silent := time_s > writer.heartbeat_s + SILENCE_TIMEOUT_S:
                self._free_ids.pop(worker_id, None)
            for task_id, start_s in writer.start_times_s.items():
                if (task := self._tasks.get(task_id)) and (
                    is_silent or time_s > start_s + timeout_s * len(task.tried_ids)
                ):
                    self._expire_lease(writer, task_id)

    def grant_leases(self, time_s: float) -> None:
        deferred_ids = []
        while self._queued_ids and self._free_ids:
            task_id = self._queued_ids.popleft()
            if (task := self._tasks.get(task_id)) is None:
                continue
            if (worker_id := self._select_writer(task_id, task)) is None:
                deferred_ids.append(task_id)
                continue
            task.tried_ids.add(worker_id)
            self._writers[worker_id].start_times_s[task_id] = time_s
            del self._free_ids[worker_id]
            self._offer_slot(worker_id)
            grant = GrantRewrite(self._run_id, task_id, task.task, task.table_index)
            self._outbox.send_message(worker_id, grant)
        self._queued_ids.extendleft(reversed(deferred_ids))

    def _select_writer(self, task_id: str, task: _Task) -> str | None:
        """Return a free writer that has not tried `task`, or else one that is not running it."""
        free_ids: Collection[str] = self._free_ids
        if task.needs_largest_writer:
            budget_bytes = max(self._writers[key].memory_bytes for key in free_ids)
            if self._expects_larger_budget(budget_bytes):
                return None
            free_ids = [key for key in free_ids if self._writers[key].memory_bytes == budget_bytes]
        untried_ids = (key for key in free_ids if key not in task.tried_ids)
        idle_ids = (key for key in free_ids if task_id not in self._writers[key].start_times_s)
        return next(untried_ids, None) or next(idle_ids, None)

    def _offer_slot(self, worker_id: str) -> None:
        writer = self._writers[worker_id]
        if len(writer.start_times_s) < writer.slot_count and not writer.expired_ids:
            self._free_ids[worker_id] = None

    def _expire_lease(self, writer: _Writer, task_id: str) -> None:
        if task_id not in writer.expired_ids:
            writer.expired_ids.add(task_id)
            self._queued_ids.appendleft(task_id)


def _has_rewritten_file(task: RewriteTask, outcome: RewriteOutcome) -> bool:
    if isinstance(outcome, RewriteFailure) or not task.is_table_file:
        return False
    return outcome.file is None or outcome.file.path not in task.paths
