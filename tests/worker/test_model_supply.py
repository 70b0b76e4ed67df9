"""How a worker shares cores and memory between its decoders and its models."""

import pytest

from headrace.protocol.control import StartRun
from headrace.protocol.executor import RunTask, TaskDone
from headrace.protocol.job import StageSpec, WorkerSpec
from headrace.protocol.peer import RequestCredit
from headrace.protocol.segment import Segment
from headrace.units import MIB
from headrace.worker.context import RunContext
from headrace.worker.events import ExecutorSample
from headrace.worker.exchange.links import LinkTable
from headrace.worker.exchange.transfers import Receiver
from headrace.worker.execution.bundles import BundleTracker
from headrace.worker.execution.dataflow import Dataflow
from headrace.worker.execution.fusion import build_pools
from headrace.worker.execution.supervision import Supervision
from headrace.worker.memory.grants import GrantQueue
from headrace.worker.memory.reclaimer import MemoryReclaimer


@pytest.fixture
def pools():
    """A decoder pool and a model pool with two slots. Each has one ready executor."""
    spec = WorkerSpec(
        worker_id="w", address="w", memory_bytes=2048 * MIB, cpu_count=4, resources={"model": 2}
    )
    stages = [
        StageSpec(name="decode", kind="flat_map"),
        StageSpec(name="embed", kind="map_batches", resources={"model": 1}),
        StageSpec(name="write", kind="write"),
    ]
    run = StartRun("run", stages, b"", "/out", 1, None, 0.0, "job")
    context = RunContext(spec, run, first_id=1, now_s=0.0)
    pools = build_pools(context, Dataflow(context))[:2]
    for pool in pools:
        pool.add_executor().is_ready = True
    return pools


def build_supervision(pools, grants):
    context, flow = pools[0].context, pools[0].flow
    bundles = BundleTracker(context, flow, LinkTable(context, flow, frozenset()), None)
    supervision = Supervision(context, flow, pools, grants, bundles)
    supervision.executors = {e.executor_id: e for pool in pools for e in pool.executors}
    return supervision


def build_segment(row_count=1, row_bytes=1):
    return Segment(1, 1, "a", (), row_count, 0, row_count * row_bytes)


@pytest.mark.parametrize(
    ("overhead_s", "min_mib", "max_mib"),
    [(0.005, 90, 102), (1, 200, 2048)],
    ids=["overlapped stacking", "largest"],
)
def test_batch_exceeds_the_overlap_limit_only_for_a_high_cost_per_call(
    pools, overhead_s, min_mib, max_mib
):
    _, models = pools
    (executor,) = models.executors
    executor.warm_heap_bytes = MIB
    for _ in range(20):
        segments = [build_segment(row_count := models.batch_rows, MIB)]
        models.record_dispatch(segments)
        busy_s = overhead_s + 0.001 * row_count
        done = TaskDone(task_id=1, busy_s=busy_s, heap_bytes=MIB, call_count=1)
        models.record_task(executor, segments, done)

    assert min_mib <= models.batch_rows <= max_mib


@pytest.mark.parametrize("row_bytes", [0, 31 * MIB, 200 * MIB, 1024 * MIB])
def test_batches_and_segments_have_a_row_at_any_row_size(pools, row_bytes):
    _, models = pools
    (executor,) = models.executors
    executor.warm_heap_bytes = MIB
    for _ in range(20):
        models.queue.extend([build_segment(models.batch_rows, row_bytes)])
        models.dispatch_tasks()
        task_id, task = executor.tasks.popitem()
        models.record_task(executor, task.segments, TaskDone(task_id, busy_s=1.0, heap_bytes=MIB))

        assert models.batch_rows >= 1
        assert models.queue.segment_rows >= 1


def test_decoding_resumes_when_the_offered_rows_do_not_arrive(pools):
    decoders, models = pools
    models.used_cores.rate = 4
    models.flow.supplied_indexes.add(models.stage_index)
    assert not decoders.find_free_executor()

    models.handle_tick(0.1)

    assert decoders.find_free_executor()


@pytest.mark.parametrize(
    ("model_cores", "has_spare_cores", "expected_decoding"),
    [(4, True, False), (3, True, True), (4, False, True)],
    ids=["saturated", "free core", "saturated peer"],
)
def test_decoding_is_left_to_a_peer_with_spare_cores(
    pools, model_cores, has_spare_cores, expected_decoding
):
    decoders, models = pools
    models.used_cores.rate = model_cores
    models.queue.extend([build_segment()])
    links = LinkTable(models.context, models.flow, frozenset({0, 1, 2}))
    links.handle_open(1, None)
    links.links[1].received_requests[1].append(RequestCredit(1, 1, MIB, has_spare_cores))
    receiver = Receiver(models.context, models.flow, links, pools)

    receiver.grant_credit()
    assert bool(decoders.find_free_executor()) == expected_decoding

    links.handle_close(1)
    receiver.grant_credit()
    assert decoders.find_free_executor()


@pytest.mark.parametrize("is_ending", [False, True])
def test_last_input_starts_although_the_window_is_full(pools, is_ending):
    decoders, models = pools
    decoders.executors[0].tasks[1] = RunTask(1, [build_segment()], 1)
    decoders.queue.extend([build_segment()])
    models.queue.extend([build_segment(100)])

    decoders.queue.is_ending = is_ending

    assert decoders.needs_executor() == is_ending


@pytest.mark.parametrize(
    ("model_mib", "regrow_s", "expected_reserve"),
    [(800, 0, True), (800, 1, False), (1000, 0, False)],
    ids=["fits", "backoff", "too large"],
)
def test_memory_is_reserved_for_an_evicted_model(pools, model_mib, regrow_s, expected_reserve):
    decoders, models = pools
    models.eviction_count, models.regrow_s, models.peak_heap_bytes = 1, regrow_s, model_mib * MIB
    models.context.ledger.set_heap(models.executors[0].executor_id, model_mib * MIB)

    models.flow.restart_bytes = models.compute_restart_bytes()

    remaining_bytes = models.context.ledger.available_bytes - model_mib * MIB
    assert (decoders.get_spare_bytes() < remaining_bytes) == expected_reserve
    assert (models.flow.get_arena_limit() < remaining_bytes) == expected_reserve


def test_idle_decoder_that_retains_memory_is_stopped_before_a_model(pools):
    decoders, models = pools
    context, flow, (decoder,) = models.context, models.flow, decoders.executors
    models.add_executor().is_ready = True
    for executor in (decoder, *models.executors):
        executor.is_launched = True
    decoder.idle_heap_bytes = 100 * MIB
    context.ledger.set_heap(decoder.executor_id, decoder.idle_heap_bytes)
    grants = GrantQueue(context, flow, pools)
    supervision = build_supervision(pools, grants)
    pressure = MemoryReclaimer(context, flow, pools, grants, supervision)
    grants.submit_request("heap", models, models.executors[0], context.ledger.available_bytes + MIB)

    for _ in range(2):
        pressure.handle_tick()

    assert (len(decoders.executors), len(models.executors)) == (0, 2)


@pytest.mark.parametrize(
    ("available_mib", "peak_mib", "expected_count"),
    [(8, 50, 3), (100, 50, 4), (8, 500, 4)],
    ids=["admits a task", "enough memory", "would admit no task"],
)
def test_one_idle_decoder_is_stopped_if_that_lets_another_run(
    pools, available_mib, peak_mib, expected_count
):
    decoders, models = pools
    ledger = decoders.context.ledger
    decoders.executors[0].tasks[1] = RunTask(1, [build_segment()], 1)
    idle_executors = [decoders.add_executor() for _ in range(3)]
    for executor in decoders.executors:
        executor.is_launched = executor.is_ready = True
        ledger.set_heap(executor.executor_id, 50 * MIB)
    ledger.set_heap(models.executors[0].executor_id, ledger.available_bytes - available_mib * MIB)
    decoders.peak_heap_bytes = peak_mib * MIB
    decoders.queue.extend([build_segment()])
    decoders.context.now_s = 2.0
    supervision = build_supervision(pools, GrantQueue(decoders.context, decoders.flow, pools))

    for executor in idle_executors:
        sample = ExecutorSample(executor.status, 50 * MIB, "sleeping")
        supervision.handle_sample(executor.executor_id, sample, 0.1)

    assert len(decoders.executors) == expected_count


@pytest.mark.parametrize("pool_index", [0, 1], ids=["decoders", "models"])
def test_pool_reports_that_memory_limits_its_executors(pools, pool_index):
    pool = pools[pool_index]
    pool.executors[0].tasks[1] = RunTask(1, [build_segment()], 1)
    pool.queue.extend([build_segment()])
    pool.context.ledger.set_overhead(2000 * MIB)

    pool.handle_tick(0.1)
    assert not pool.needs_executor()
    assert pool.is_memory_limited

    pool.context.ledger.set_overhead(0)
    assert pool.needs_executor()
    pool.add_executor()
    pool.handle_tick(0.1)
    assert not pool.is_memory_limited


def test_rows_from_peers_cannot_postpone_a_memory_request_indefinitely(pools):
    decoders, models = pools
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
