"""How a worker keeps its cores busy with the parts of long inputs."""

import pytest

from headrace.batch.splits import RowSplit
from headrace.executor.runners.splitting import list_rest_ranges
from headrace.protocol.messages.control import StartRun
from headrace.protocol.messages.executor import RunTask, ShareTask
from headrace.protocol.messages.job import StageSpec, TableTarget, WorkerSpec
from headrace.protocol.messages.segment import Segment
from headrace.units import GIB, KIB, MIB
from headrace.worker.context import RunContext
from headrace.worker.exchange.links import LinkTable
from headrace.worker.exchange.transfers import Sender
from headrace.worker.execution.attempts.dataflow import Attempt, Dataflow
from headrace.worker.execution.pools.pool_set import PoolSet
from headrace.worker.planning.plan import StagePlan

ROWS_PER_S = 20


@pytest.fixture
def decoders():
    """The pool of a decoder on 2 cores, between a fetch and a model."""
    spec = WorkerSpec(
        worker_id="w", address="w", memory_bytes=4 * GIB, cpu_count=2, resources={"model": 1}
    )
    stages = [
        StageSpec(name="fetch", kind="fetch"),
        StageSpec(name="decode", kind="flat_map", is_splittable=True),
        StageSpec(name="embed", kind="map_batches", resources={"model": 1}),
        StageSpec(name="write", kind="write"),
    ]
    run = StartRun("run", stages, b"", [TableTarget("/out", 1)], 0.0, "job")
    context = RunContext(spec, run, first_id=2, now_s=0.0)
    flow = Dataflow(context)
    flow.add_attempt(Attempt(1, 1, context.peer))
    pool = PoolSet(context, flow).pools[1]
    pool.add_executor().is_ready = True
    pool.monitor.record_dispatch(1, KIB)
    context.now_s = 10.0
    return pool


def build_segments(row_count, row_bytes=KIB):
    return [Segment(1, 1, "a", (i,), 1, 0, row_bytes) for i in range(row_count)]


def measure_run_ahead(decoders, row_bytes):
    """Return how many rows fill the model's queue."""
    queue = decoders.flow.queues[2]
    queue.extend(build_segments(1, row_bytes))
    queue.take_batch(1, GIB, set())
    queue.local_drain.rate = ROWS_PER_S
    decoders.handle_tick(0.1)
    while decoders.has_output_room():
        queue.extend(build_segments(1, row_bytes))
    return len(queue.remove_attempts({1}))


def test_decoders_run_ahead_of_a_model_only_if_cores_were_lately_the_limit(decoders):
    context = decoders.context
    assert measure_run_ahead(decoders, 150 * KIB) == ROWS_PER_S

    context.has_free_cores = False
    assert measure_run_ahead(decoders, 150 * KIB) == 13 * ROWS_PER_S
    context.now_s, context.has_free_cores = context.now_s + 60, True
    assert measure_run_ahead(decoders, 150 * KIB) == 13 * ROWS_PER_S
    context.now_s += 600
    assert measure_run_ahead(decoders, 150 * KIB) == ROWS_PER_S


def test_large_rows_run_ahead_by_a_bounded_size(decoders):
    decoders.context.has_free_cores = False

    assert measure_run_ahead(decoders, 4 * MIB) == ROWS_PER_S + 12


@pytest.mark.parametrize(
    ("has_inputs", "queued_count", "executor_count", "is_requested", "is_shared"),
    [
        (False, 0, 2, False, True),
        (False, 0, 1, True, True),
        (False, 0, 1, False, False),
        (False, 1, 2, True, False),
        (True, 0, 2, True, False),
    ],
)
def test_running_part_is_shared_once_if_an_executor_may_lack_rows(
    decoders, has_inputs, queued_count, executor_count, is_requested, is_shared
):
    context = decoders.context
    context.is_out_of_inputs, context.has_peers = not has_inputs, True
    decoders.plan = StagePlan(executor_count=executor_count)
    decoders.executors[0].add_task(RunTask(7, build_segments(1), 1))
    decoders.queue.extend(build_segments(queued_count))

    for _ in range(2):
        decoders.handle_tick(0.1)
        if is_requested:
            decoders.share_tasks()

    assert [command.message for command in context.commands] == [ShareTask(7)] * is_shared


@pytest.mark.parametrize(
    ("row_count", "expected_ranges"),
    [(3, [(1, 6), (6, 10)]), (4, []), (24, [(8, 9), (9, 10)]), (27, []), (30, [])],
)
def test_rest_of_a_part_starts_with_a_unit(row_count, expected_ranges):
    split = RowSplit([1.0] * 10, [3] * 10, lambda start, stop: {}, can_stop_early=True)

    assert list_rest_ranges(split, row_count) == expected_ranges
    assert not list_rest_ranges(split._replace(can_stop_early=False), row_count)
    assert not list_rest_ranges(split._replace(costs_s=[0.1] * 10), row_count)


@pytest.mark.parametrize(
    ("queued_count", "is_steady", "has_inputs", "expected_count"),
    [
        (100, True, True, 0),
        (160, True, True, 60),
        (100, False, True, 96),
        (100, True, False, 96),
    ],
)
def test_busy_worker_keeps_a_burst_of_rows_from_peers_until_its_last_part(
    decoders, queued_count, is_steady, has_inputs, expected_count
):
    context, flow = decoders.context, decoders.flow
    context.has_free_cores, context.is_steady = False, is_steady
    context.is_out_of_inputs = not has_inputs
    decoders.executors[0].add_task(RunTask(7, build_segments(1), 1))
    measure_run_ahead(decoders, 150 * KIB)
    flow.queues[2].extend(build_segments(queued_count, 150 * KIB))
    links = LinkTable(context, flow, frozenset(range(4)))
    sender = Sender(context, flow, links, [decoders, *decoders.later_pools])

    assert sender.compute_offered_rows(2) == expected_count


@pytest.mark.parametrize("is_steady", [False, True])
def test_grant_tells_a_decoder_whether_the_cores_are_the_limit(decoders, is_steady):
    decoders.context.is_steady = is_steady

    assert decoders.build_grant(0, MIB).is_steady == is_steady
