"""How the pools of a tree start, throttle and bound one another."""

import pytest
from pyroaring import BitMap

from headrace.protocol.messages import control
from headrace.protocol.messages.executor import BundleWritten, RunTask
from headrace.protocol.messages.job import InputRecord, StageSpec, TableTarget, WorkerSpec
from headrace.protocol.messages.outcome import Bundle
from headrace.protocol.messages.segment import Segment
from headrace.units import MIB
from headrace.worker.context import RunContext
from headrace.worker.execution.attempts.attempt import Attempt
from headrace.worker.execution.attempts.dataflow import Dataflow
from headrace.worker.execution.grants import GrantQueue
from headrace.worker.execution.pools.pool_set import PoolSet
from tests.support.worker_driver import WorkerDriver

STAGES = [
    StageSpec(name="decode", kind="flat_map"),
    StageSpec(name="resize", kind="map"),
    StageSpec(name="first", kind="map_batches"),
    StageSpec(name="crop", kind="map", parent_index=1),
    StageSpec(name="second", kind="map_batches"),
    StageSpec(name="write", kind="write", leaf_indexes=(2, 4)),
]


def build_pools(table_mask=0b11):
    """Return the pool set, and its pools by the name of their first stage."""
    spec = WorkerSpec(worker_id="w", address="w", memory_bytes=8192 * MIB, cpu_count=4)
    tables = [TableTarget("/a", 1), TableTarget("/b", 1)]
    run = control.StartRun("run", STAGES, b"", tables, 0.0, "job", table_mask=table_mask)
    context = RunContext(spec, run, first_id=1, now_s=0.0)
    pool_set = PoolSet(context, Dataflow(context))
    return pool_set, {pool.stages[0].name: pool for pool in pool_set.pools}


def test_fusion_ends_at_a_fork_and_not_before_it():
    _, pools = build_pools()
    assert [stage.name for stage in pools["decode"].stages] == ["decode", "resize"]


def test_fork_shares_a_block_until_the_last_branch_releases_it():
    _, pools = build_pools()
    flow, context = pools["decode"].flow, pools["decode"].context
    flow.add_attempt(Attempt(1, 0, context.peer, table_mask=0b11))
    block = context.ledger.allocate_block(MIB)
    segments = [Segment(1, 0, "a", (), 1, block, MIB, block, table_mask=0b11)]
    flow.share_block(block, segments)

    flow.emit_segments(1, segments)

    copies = [*pools["first"].queue, *pools["crop"].queue]
    assert [(item.offset, item.table_mask) for item in copies] == [(block, 0b01), (block, 0b10)]
    assert context.ledger.arena.get_reference_counts() == {block: 2}
    flow.settle_attempts([1], "retry")
    assert context.ledger.arena.get_reference_counts() == {}


@pytest.mark.parametrize(("table_mask", "has_room"), [(0b11, False), (0b01, False), (0b10, True)])
def test_full_queue_blocks_only_the_rows_of_its_own_table(table_mask, has_room):
    _, pools = build_pools()
    pools["first"].queue.extend([Segment(1, 0, "a", (), 1000, 0, 4096 * MIB)])
    task = RunTask(1, [], 1, table_mask=table_mask)
    assert pools["decode"].has_output_room([task]) == has_room


def test_waiting_request_throttles_its_ancestors_and_no_sibling():
    pool_set, pools = build_pools()
    pool = pools["second"]
    grants = GrantQueue(pool.context, pool.flow, pool_set.pools)

    grants.submit_request("heap", pool, pool.add_executor(), 9000 * MIB)

    throttled_names = {name for name, pool in pools.items() if pool.is_throttled}
    assert throttled_names == {"decode", "resize", "crop", "second"}


def test_branch_without_work_starts_no_executor_until_an_input_needs_it():
    _, pools = build_pools(table_mask=0b01)
    assert {name for name, pool in pools.items() if pool.needs_executor()} == {
        "decode",
        "first",
        "write",
    }

    pools["decode"].flow.add_attempt(Attempt(1, 0, pools["decode"].context.peer, table_mask=0b10))

    assert pools["second"].needs_executor()


def test_model_that_gets_no_rows_leaves_the_threads_to_its_sibling():
    pool_set, pools = build_pools()
    for pool in pools.values():
        pool.add_executor().is_ready = True
        if pool is not pools["second"]:
            pool.monitor.record_dispatch(100, MIB)
    pools["first"].monitor.meter.cpu_s = pools["first"].monitor.meter.busy_s = 10.0
    pools["first"].context.now_s = 10.0

    pool_set.update_plan(1.0)

    assert pools["first"].plan.thread_count == 4


def test_unmeasured_cpu_models_divide_the_cores():
    pool_set, pools = build_pools()
    models = [pools["first"], pools["second"]]
    for model in models:
        model.add_executor()
        model.monitor.meter.start_s = 5.0
    pool_set.update_plan(1.0)

    for model in models:
        while model.needs_executor():
            model.add_executor()

    assert [len(model.executors) for model in models] == [2, 2]


@pytest.mark.parametrize(("table_mask", "expected_positions"), [(0b11, []), (0b10, [BitMap([7])])])
def test_attempt_ends_with_its_last_table_and_returns_an_input_that_may_need_another(
    table_mask, expected_positions
):
    stages = [
        StageSpec(name="map", kind="map"),
        StageSpec(name="write", kind="write", leaf_indexes=(0, 0)),
    ]
    worker = WorkerDriver(stages, None)
    worker.send_event(
        control.GrantLease("run", [InputRecord(7, "a", "", b"row", table_mask=table_mask)])
    )
    attempt_id = worker.list_messages(RunTask)[0].segments[0].attempt_id

    for index in (index for index in range(2) if table_mask >> index & 1):
        assert worker.state.has_attempts
        bundle = Bundle(
            bundle_id=str(index),
            positions=BitMap([7]),
            packed_input_ids=b"",
            files=[],
            schema=None,
            table_index=index,
        )
        worker.send_executor_message("write", BundleWritten(bundle, [attempt_id]))
        worker.send_event(control.ResolveBundle("run", str(index), BitMap()))

    assert not worker.state.has_attempts
    returns = worker.list_messages(control.ReturnInputs)
    assert [message.positions for message in returns] == expected_positions
