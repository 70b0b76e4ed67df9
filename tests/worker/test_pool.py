"""How a pool with two model slots follows memory, peers and its share of calls."""

import pytest
from msgspec.structs import replace

from headrace.protocol.messages.control import StartRun
from headrace.protocol.messages.executor import TaskDone
from headrace.protocol.messages.job import StageSpec, TableTarget, WorkerSpec
from headrace.protocol.messages.segment import Segment
from headrace.units import MIB
from headrace.worker.context import RunContext
from headrace.worker.exchange.links import LinkTable
from headrace.worker.exchange.transfers import Receiver
from headrace.worker.execution.attempts.attempt import Attempt
from headrace.worker.execution.attempts.dataflow import Dataflow
from headrace.worker.execution.grants import GrantQueue
from headrace.worker.execution.pools.pool_set import PoolSet


@pytest.fixture
def pool_set():
    """A decoder pool, a model pool and a write pool. Each has one ready executor."""
    spec = WorkerSpec(
        worker_id="w", address="w", memory_bytes=2048 * MIB, cpu_count=4, resources={"model": 2}
    )
    stages = [
        StageSpec(name="decode", kind="flat_map"),
        StageSpec(name="embed", kind="map_batches", resources={"model": 1}),
        StageSpec(name="write", kind="write"),
    ]
    run = StartRun("run", stages, b"", [TableTarget("/out", 1)], 0.0, "job")
    context = RunContext(spec, run, first_id=1, now_s=0.0)
    pool_set = PoolSet(context, Dataflow(context))
    for pool in pool_set.pools:
        pool.add_executor().is_ready = True
    return pool_set


@pytest.mark.parametrize("row_bytes", [0, 31 * MIB, 200 * MIB, 1024 * MIB])
def test_batches_and_segments_have_a_row_at_any_row_size(pool_set, row_bytes):
    models = pool_set.pools[1]
    (executor,) = models.executors
    executor.warm_heap_bytes = MIB
    for _ in range(20):
        row_count = models.batch_rows
        models.queue.extend([Segment(1, 1, "a", (), row_count, 0, row_count * row_bytes)])
        with models.accept_partial_batches():
            models.dispatch_tasks()
        (task_id,) = executor.tasks
        done = TaskDone(task_id, busy_s=1.0, heap_bytes=MIB)
        models.record_task(executor, executor.remove_task(task_id), done)
        pool_set.update_plan(1.0)

        assert models.batch_rows >= 1
        assert models.queue.compute_segment_rows(is_ending=False) >= 1


def test_rows_from_peers_cannot_postpone_a_memory_request_indefinitely(pool_set):
    pools = decoders, models, _ = pool_set.pools
    context, flow = models.context, models.flow
    grants = GrantQueue(context, flow, pools)
    receiver = Receiver(context, flow, LinkTable(context, flow, frozenset({0, 1, 2})), pools)

    grants.submit_request("heap", decoders, decoders.executors[0], 2040 * MIB)
    assert receiver.get_deficit_rows(models) > 0

    context.now_s += 5
    grants.grant_requests()
    assert receiver.get_deficit_rows(models) == 0

    grants.cancel_requests(decoders.executors[0])
    assert receiver.get_deficit_rows(models) > 0


@pytest.mark.parametrize(("model_mib", "expected_limited"), [(1200, True), (500, False)])
def test_pool_reports_that_memory_limits_its_executors(pool_set, model_mib, expected_limited):
    models = pool_set.pools[1]
    models.executors[0].ready_heap_bytes = model_mib * MIB
    decoders = pool_set.pools[0]
    decoders.monitor.record_dispatch(1, 1)
    models.context.now_s = 1.0

    pool_set.update_plan(1.0)

    assert models.is_memory_limited == expected_limited


def test_queues_leave_room_for_a_model_that_the_plan_will_start(pool_set):
    models = pool_set.pools[1]
    models.executors[0].ready_heap_bytes = 800 * MIB
    models.context.ledger.set_heap(models.executors[0].executor_id, 800 * MIB)

    pool_set.update_plan(1.0)

    assert models.flow.get_arena_limit() < (2048 - 2 * 800) * MIB


def test_rows_from_peers_move_on_once_the_share_of_calls_is_zero(pool_set):
    models = pool_set.pools[1]
    segment = Segment(1, 1, "a", (0,), 3, 0, 10, is_forwarded=True)
    models.queue.extend([segment])

    models.context.stages[1] = replace(models.stages[0], max_concurrency=1)
    models.context.call_shares.limits = {models.stage_index: 0}
    models.handle_tick(0.1)

    assert models.queue.take_for_peer(3, MIB) == [segment]


def test_task_of_mixed_shapes_leaves_the_other_executors_their_share_of_the_last_rows(pool_set):
    models = pool_set.pools[1]
    (executor,) = models.executors
    executor.warm_heap_bytes = MIB
    pool_set.update_plan(1.0)
    models.monitor.batches_per_task = 8
    models.context.is_out_of_inputs = True
    models.queue.extend([Segment(n, n, "a", (), 1, 0, 10) for n in range(1, 9)])

    with models.accept_partial_batches():
        models.dispatch_tasks()

    assert executor.task_rows == 4


def test_task_says_whether_a_running_input_has_restarted_for_memory(pools):
    pool, flow = pools[1], pools[1].flow

    def take_task(attempt_id):
        flow.enqueue_segments(1, [Segment(attempt_id, 1, "input", (), 1, 0, 0)])
        return pool._take_task(pool.executors[0], 1)

    assert not take_task(1).is_memory_short

    flow.retry_with_smaller_windows(1)
    flow.add_attempt(Attempt(3, 1, pool.context.peer))

    assert take_task(3).is_memory_short
