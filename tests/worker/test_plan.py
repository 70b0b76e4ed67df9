"""How the plan divides cores and memory between a decoder and a model."""

from dataclasses import replace

import pytest
from hypothesis import given
from hypothesis import strategies as st

from headrace.units import GIB, MIB
from headrace.worker.planning.plan import Plan, StagePlan, WorkerLimits, compute_plan
from headrace.worker.planning.profile import StageBounds, StageProfile

DECODER = StageProfile(
    row_rate=1.0,
    cpu_s_per_row=0.3,
    task_s_per_row=0.3,
    start_s=0.05,
    heap_bytes=60 * MIB,
    peak_heap_bytes=60 * MIB,
)
MODEL = StageProfile(
    row_rate=100.0,
    cpu_s_per_row=0.03,
    task_s_per_row=0.03,
    start_s=3.0,
    input_bytes_per_row=150_000,
    heap_bytes=900 * MIB,
    peak_heap_bytes=900 * MIB,
)
BATCHED = StageBounds(is_batched=True)


def plan_stages(decoder=DECODER, model=MODEL, bounds=BATCHED, memory_bytes=32 * GIB, horizon_s=20):
    limits = WorkerLimits(core_count=16, memory_bytes=memory_bytes, horizon_s=horizon_s)
    current = Plan((StagePlan(),) * 2)
    return compute_plan([decoder, model], [StageBounds(), bounds], limits, current)


def test_cpu_model_gets_an_executor_of_one_thread_per_core():
    plan = plan_stages()

    decoder, model = plan.stages
    assert (decoder.running_count, model.running_count, model.executor_count) == (2, 15, 16)
    assert model.thread_count <= model.executor_count
    assert plan.is_cpu_bound
    assert plan.speedup == pytest.approx(16 / 3.3, rel=0.02)


def test_cpu_model_gets_threads_for_the_executors_that_do_not_fit():
    _, model = plan_stages(memory_bytes=8 * GIB).stages

    assert (model.executor_count, model.thread_count) == (8, 16)
    assert model.is_memory_limited


def test_slots_that_leave_cores_idle_are_the_limit():
    plan = plan_stages(bounds=replace(BATCHED, max_executors=2, has_slots=True))

    assert (plan.limiting_index, plan.is_cpu_bound) == (1, False)
    assert plan.idle_cores == pytest.approx(16 - 2.2, abs=0.1)


def test_stage_that_waits_gets_more_executors_than_cores():
    service = replace(DECODER, cpu_s_per_row=0.1, wait_s_per_row=0.3)

    assert plan_stages(decoder=service).stages[0].executor_count == 64


@pytest.mark.parametrize(("horizon_s", "expected_count"), [(5, 8), (3600, 7)])
def test_model_makes_room_for_decoders_only_if_that_repays_its_start(horizon_s, expected_count):
    decoder = replace(DECODER, cpu_s_per_row=1.0, heap_bytes=400 * MIB, peak_heap_bytes=400 * MIB)
    bounds = replace(BATCHED, executor_count=8)

    plan = plan_stages(decoder, MODEL, bounds, memory_bytes=8250 * MIB, horizon_s=horizon_s)

    assert plan.stages[1].executor_count == expected_count


@pytest.mark.parametrize(("horizon_s", "max_share"), [(20, 0.025), (3600, 0.006)])
def test_batches_amortize_the_cost_per_call(horizon_s, max_share):
    model = replace(MODEL, call_s=0.02, task_s_per_row=0.001)

    row_count = plan_stages(model=model, horizon_s=horizon_s).stages[1].batch_rows

    assert 0.02 / (0.02 + row_count * 0.001) < max_share


@pytest.mark.parametrize(
    ("bound_changes", "expected_rows"),
    [
        ({"max_batch_rows": 24}, 24),
        ({"max_call_s": 0.25}, 128),
    ],
    ids=["batch_size", "timeout"],
)
def test_limits_of_a_batch(bound_changes, expected_rows):
    model = replace(MODEL, call_s=0.1, task_s_per_row=0.001)

    plan = plan_stages(model=model, bounds=replace(BATCHED, **bound_changes))

    assert plan.stages[1].batch_rows == expected_rows


def test_fused_stages_are_split_for_the_last_input():
    bounds = StageBounds(task_count=1, split_count=1, split_share=0.9)
    limits = WorkerLimits(core_count=8, memory_bytes=GIB, horizon_s=20)

    plan = compute_plan([DECODER], [bounds], limits, Plan((StagePlan(),)))

    assert plan.stages[0].stage_count == 1


sizes = st.integers(0, 2 * GIB)
durations = st.just(0.0) | st.floats(1e-6, 100)
profiles = st.builds(
    lambda heap_bytes, **costs: StageProfile(
        heap_bytes=heap_bytes, peak_heap_bytes=heap_bytes, **costs
    ),
    row_rate=st.none() | st.floats(0, 1e6),
    cpu_s_per_row=durations,
    wait_s_per_row=durations,
    call_s=durations,
    task_s_per_row=durations,
    input_bytes_per_row=sizes,
    heap_bytes=sizes,
)


@given(st.lists(profiles, min_size=1, max_size=4), st.integers(1, 8), st.integers(0, 32 * GIB))
def test_every_stage_runs_and_further_executors_fit(profiles, core_count, memory_bytes):
    limits = WorkerLimits(core_count, memory_bytes, horizon_s=20)
    current = Plan((StagePlan(),) * len(profiles))

    stages = compute_plan(profiles, [BATCHED] * len(profiles), limits, current).stages

    assert all(1 <= s.running_count <= s.executor_count and s.batch_rows >= 1 for s in stages)
    heap_bytes = sum(p.heap_bytes * s.executor_count for p, s in zip(profiles, stages, strict=True))
    assert heap_bytes <= max(memory_bytes, sum(profile.heap_bytes for profile in profiles))


def test_small_batches_keep_their_size_when_nothing_fits():
    bounds = replace(BATCHED, max_batch_rows=7, has_batch_size=True)

    assert plan_stages(bounds=bounds, memory_bytes=900 * MIB).stages[1].batch_rows == 7


@pytest.mark.parametrize(("call_s", "expected_rows"), [(0.01, 16), (0.1, 64)])
def test_activations_limit_the_batch_of_a_cpu_model_unless_calls_cost_more(call_s, expected_rows):
    model = replace(MODEL, call_s=call_s, heap_bytes_per_row=8 * MIB)

    assert plan_stages(model=model, horizon_s=3600).stages[1].batch_rows == expected_rows


@pytest.mark.parametrize(
    ("has_slots", "wait_s", "expected_rows"),
    [(False, 0.0, 64), (True, 40e-6, 384), (True, 0.0, 384)],
    ids=["cpu", "sleeping device", "spinning device"],
)
def test_batches_of_a_fast_device_outgrow_those_of_a_cpu_model(has_slots, wait_s, expected_rows):
    model = replace(MODEL, cpu_s_per_row=50e-6 - wait_s, wait_s_per_row=wait_s)
    bounds = replace(BATCHED, has_slots=has_slots, max_executors=1)

    plan = plan_stages(model=replace(model, task_s_per_row=50e-6), bounds=bounds)

    assert plan.stages[1].batch_rows == expected_rows


def plan_device_batch(decode_s, **bound_changes):
    """Return the batch size of a device that takes 3 ms per call and 50 µs per row of 150 kB."""
    decoder = replace(DECODER, row_rate=100.0, cpu_s_per_row=decode_s, task_s_per_row=decode_s)
    model = replace(
        MODEL, cpu_s_per_row=10e-6, wait_s_per_row=40e-6, task_s_per_row=50e-6, call_s=0.003
    )
    bounds = replace(BATCHED, has_slots=True, max_executors=1, **bound_changes)
    return plan_stages(decoder, model, bounds).stages[1].batch_rows


@pytest.mark.parametrize(
    ("decode_s", "expected_rows"),
    [(0.003, 384), (0.0011, 768), (0.0001, 4096)],
    ids=["slow decoder", "slightly slower decoder", "fast decoder"],
)
def test_large_batch_is_only_as_large_as_the_throughput_needs(decode_s, expected_rows):
    assert plan_device_batch(decode_s) == expected_rows


def test_batch_size_holds_for_a_device_that_waits_for_rows():
    assert plan_device_batch(0.003, max_batch_rows=1000, has_batch_size=True) == 1000
