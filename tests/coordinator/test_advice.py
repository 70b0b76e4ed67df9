"""The advice that a job's status derives from the workers' plans."""

import pytest
from msgspec.structs import replace

from headrace.coordinator import events
from headrace.protocol.messages.reports import PlanGains, StageCounters, StageReport
from tests.support.coordinator_harness import RUN_ID, STAGES, start_cluster


def build_reports(*busy_shares):
    """A share of None stands for a stage that the worker does not run."""
    return [
        StageReport(
            StageCounters(10 + index, (10 + index) * share, batch_count=1), executor_count=1
        )
        if share is not None
        else StageReport(StageCounters())
        for index, share in enumerate(busy_shares)
    ]


def start_measured_job(reports_by_worker, **job_options):
    cluster = start_cluster(10, reports_by_worker, **job_options)
    for worker_id, (stages, gains) in reports_by_worker.items():
        cluster.send_heartbeat(worker_id, stages=stages, gains=gains)
    cluster.advance_time(1, step_s=1)
    return cluster


def read_advice(reports_by_worker, **job_options):
    return start_measured_job(reports_by_worker, **job_options).get_status().bottleneck


def test_worker_that_lacks_cores_is_not_told_to_add_slots():
    gains = PlanGains(0.8, 0.0, {"model": 0.0}, limiting_stage=2, idle_cores=0.0)

    assert read_advice({"a": (build_reports(0.1, 0.99, 0.95, 0.1), gains)}) == (
        "Stage 'embed' is the bottleneck, with executors 95% busy: add workers, or on each worker "
        "add a core (+80%)."
    )


def test_executors_that_share_one_core_are_told_to_add_a_core():
    gains = PlanGains(1.0, 0.0, {"model": 0.0}, limiting_stage=2, idle_cores=0.0)

    assert "add a core (+100%)" in read_advice({"a": (build_reports(0.1, 0.2, 0.49, 0.1), gains)})


def test_advice_to_add_a_core_names_no_idle_cores():
    gains = PlanGains(0.38, 0.0, {}, limiting_stage=2, idle_cores=1.7)

    assert read_advice({"a": (build_reports(0.1, 0.2, 0.99, 0.1), gains)}).endswith("core (+38%).")


def test_advice_is_for_the_kind_of_worker_that_limits_the_job():
    decoder = build_reports(0.1, 0.3, None, None), PlanGains(1.0, 0.0, {}, 1, 0.0)
    model = build_reports(None, None, 1.0, 0.1), PlanGains(0.0, 0.0, {"model": 1.0}, 2, 3.0)

    assert read_advice({"a": decoder, "b": decoder, "c": model}) == (
        "Stage 'embed' is the bottleneck, with executors 100% busy: add workers, or on each worker "
        "add a slot of 'model' (+100%). It leaves 3.0 cores of each worker idle."
    )


@pytest.mark.parametrize(
    ("is_async", "max_concurrency", "expected_advice"),
    [
        (False, 2, "busy: raise its max_concurrency=2"),
        (True, 50, "busy: raise its max_concurrency=50"),
        (False, 50, "busy: add workers"),
    ],
)
def test_stage_at_its_call_limit_is_told_to_raise_it(is_async, max_concurrency, expected_advice):
    stages = list(STAGES)
    stages[1] = replace(stages[1], is_async=is_async, max_concurrency=max_concurrency)
    worker = build_reports(0.1, 0.99, 0.1, 0.1), PlanGains(0.0, 0.0, {}, 1, 0.0)

    assert expected_advice in read_advice({"a": worker, "b": worker}, stages=stages)


def test_stage_that_lacks_memory_is_not_told_to_add_workers():
    advice = read_advice({"a": (build_reports(0.1, 0.1, 1, 0.1), PlanGains(0, 0.5, {}, 2, 0))})

    assert advice.endswith("busy: on each worker add memory (+50% per GiB).")


@pytest.mark.parametrize(
    ("fetch_busy_share", "expected_start"),
    [(0.01, "No stage is saturated"), (0.9, "Stage 'fetch' is the bottleneck")],
)
def test_idle_stage_is_no_bottleneck_whatever_the_plans_predict(fetch_busy_share, expected_start):
    gains = PlanGains(0.5, 0.0, {"model": 0.5}, limiting_stage=2, idle_cores=0.0)
    reports = build_reports(fetch_busy_share, 0.01, 0.04, 0.01)

    assert read_advice({"a": (reports, gains)}).startswith(expected_start)


@pytest.mark.parametrize(
    ("event", "expected_state"),
    [
        ((events.OperationFailed, RUN_ID, "denied"), "failed"),
        ((events.StoreUnavailable, "503"), "waiting"),
    ],
)
def test_failed_or_waiting_job_gets_no_advice(event, expected_state):
    cluster = start_measured_job({"a": (build_reports(0.1, 0.1, 1.0, 0.1), None)})
    assert "add workers" in cluster.get_status().bottleneck

    cluster.send_event(*event)

    status = cluster.get_status()
    assert (status.displayed_state, status.bottleneck) == (expected_state, "")


def test_stage_whose_calls_have_never_returned_gets_no_advice():
    reports = build_reports(0.1, 0.1, 1.0, 0.1)
    reports[2].counters.batch_count = 0
    gains = PlanGains(0.0, 0.0, {"model": 1.0}, limiting_stage=2, idle_cores=0.0)

    assert read_advice({"a": (reports, gains)}) == ""


def test_async_stage_with_one_call_is_the_limit_although_its_executors_are_mostly_idle():
    stages = list(STAGES)
    stages[1] = replace(stages[1], is_async=True, max_concurrency=1)
    shares = {"a": 0.99, "b": 0.0, "c": 0.0}
    reports = {key: (build_reports(0.1, share, 0.1, 0.1), None) for key, share in shares.items()}

    assert "raise its max_concurrency=1" in read_advice(reports, stages=stages)


def test_saturated_model_is_the_limit_although_another_stage_is_near_its_call_limit():
    stages = list(STAGES)
    stages[1] = replace(stages[1], max_concurrency=1)
    reports = {"a": (build_reports(0.1, 0.86, 0.96, 0.1), None)}

    assert read_advice(reports, stages=stages).startswith("Stage 'embed' is the bottleneck")


def read_load_advice(busy_shares, loads, gains=None):
    """`loads` has further fields of the heartbeat of each worker."""
    cluster = start_cluster(10, loads)
    for worker_id, fields in loads.items():
        cluster.send_heartbeat(worker_id, stages=build_reports(*busy_shares), gains=gains, **fields)
    cluster.advance_time(1, step_s=1)
    return cluster.get_status().bottleneck


@pytest.mark.parametrize(
    ("supervisor_shares", "embed_share", "expected_start"),
    [
        ((0.9, 1.0), 0.3, "The supervisor of each worker is the bottleneck, at 95% of the one"),
        ((0.9, 1.0), 0.7, "The supervisor of each worker is the bottleneck"),
        ((0.7, 0.7), 0.99, "Stage 'embed' is the bottleneck"),
        ((0.5, 0.5), 0.3, "Stage 'decode' is the bottleneck"),
    ],
)
def test_supervisor_is_the_limit_if_it_is_saturated_and_busier_than_every_stage(
    supervisor_shares, embed_share, expected_start
):
    loads = {f"w{i}": {"supervisor_busy_share": share} for i, share in enumerate(supervisor_shares)}
    gains = PlanGains(0.25, 0.0, {}, limiting_stage=1 + (embed_share > 0.9), idle_cores=0.0)

    assert read_load_advice((0.1, 0.2, embed_share, 0.1), loads, gains).startswith(expected_start)


@pytest.mark.parametrize(
    ("computing_share", "core_gain", "expected_advice"),
    [
        (0.9, 0.0, "each worker has one writer, which encodes on one core, so run several workers"),
        (0.9, 0.5, "add workers, or on each worker add a core (+50%)"),
        (0.1, 0.0, "the writers wait for the output store or their scratch disk"),
    ],
)
def test_busy_write_stage_is_limited_by_its_encoder_or_by_the_store(
    computing_share, core_gain, expected_advice
):
    loads = {key: {"writer_computing_share": computing_share} for key in "ab"}
    gains = PlanGains(core_gain, 0.0, {}, limiting_stage=3, idle_cores=0.0)

    advice = read_load_advice((0.1, 0.1, 0.1, 0.98), loads, gains)

    assert advice.startswith(
        f"Stage 'write' is the bottleneck, with executors 98% busy: {expected_advice}"
    )
