"""What the executor of a splittable stage needs to know to choose the parts of its rows."""

import math

from headrace.protocol.messages.executor import RunTask, TaskDone
from headrace.protocol.messages.parts import INITIAL_PART_ROWS, PART_S
from headrace.worker.context import RunContext
from headrace.worker.execution.attempts.dataflow import Dataflow


def add_split_options(
    context: RunContext, flow: Dataflow, stage_index: int, task: RunTask, running_count: int
) -> None:
    """Complete `task` for an executor that has the splittable stage at `stage_index`.

    Args:
        running_count: The tasks that the other executors of its pool have.
    """
    attempts = (flow.attempts[segment.attempt_id] for segment in task.segments)
    task.split_options = {a.attempt_id: a.split_options for a in attempts if a.split_options}
    rate = context.split_row_rates[stage_index]
    # The first rows only fill a queue, at any speed, so a short measurement is not extrapolated.
    row_count = math.ceil(rate.mean * min(PART_S, rate.weight))
    task.part_rows = row_count if rate.weight >= PART_S else max(row_count, INITIAL_PART_ROWS)
    if context.is_out_of_inputs:
        indexes = (*context.tree.get_ancestors(stage_index), stage_index)
        row_count = sum([flow.queues[index].row_count for index in indexes])
        # If an offer turns out to be outdated, `ShareTask` supplies the idle core instead.
        row_count += flow.queues[stage_index].offered_rows
        idle_core_count = max(1, context.spec.cpu_count - running_count)
        task.min_part_count = math.ceil(idle_core_count / (row_count + len(task.segments)))


def record_split_rows(context: RunContext, stage_index: int, done: TaskDone) -> None:
    """Measure an executor's rate with its waits for credit, so that a slow model shortens parts."""
    if done.split_row_count and done.busy_s:
        rate = context.split_row_rates[stage_index]
        rate.weight = min(rate.weight, 2 * PART_S)
        rate.add(done.split_row_count / done.busy_s, done.busy_s)
