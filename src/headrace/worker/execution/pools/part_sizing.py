"""What the executor of a splittable stage needs to know to choose the parts of its rows."""

import math

from headrace.protocol.messages.executor import RunTask, TaskDone
from headrace.protocol.messages.parts import INITIAL_PART_ROWS, PART_S
from headrace.worker.context import RunContext
from headrace.worker.execution.attempts.dataflow import Dataflow

# The last rows are divided until each core has this many tasks, so that all end together.
_ENDING_TASKS_PER_CORE = 2


def add_split_options(context: RunContext, flow: Dataflow, stage_index: int, task: RunTask) -> None:
    """Complete `task` for an executor that has the splittable stage at `stage_index`."""
    attempts = (flow.attempts[segment.attempt_id] for segment in task.segments)
    task.split_options = {a.attempt_id: a.split_options for a in attempts if a.split_options}
    rate = context.split_row_rate
    # The first rows only fill a queue, at any speed, so a short measurement is not extrapolated.
    row_count = math.ceil(rate.mean * min(PART_S, rate.weight))
    task.part_rows = row_count if rate.weight >= PART_S else max(row_count, INITIAL_PART_ROWS)
    if context.is_out_of_inputs:
        row_count = sum([queue.row_count for queue in flow.queues[: stage_index + 1]])
        task_count = _ENDING_TASKS_PER_CORE * context.spec.cpu_count
        task.min_part_count = math.ceil(task_count / (row_count + len(task.segments)))


def record_split_rows(context: RunContext, done: TaskDone) -> None:
    """Measure an executor's rate with its waits for credit, so that a slow model shortens parts."""
    if done.split_row_count and done.busy_s:
        rate = context.split_row_rate
        rate.weight = min(rate.weight, 2 * PART_S)
        rate.add(done.split_row_count / done.busy_s, done.busy_s)
