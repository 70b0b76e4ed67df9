"""The advice that a job's status derives from the workers' plans."""

from headrace.protocol.reports import PlanGains, StageCounters, StageReport
from tests.support.coordinator_harness import start_cluster


def build_reports(*busy_shares):
    """A share of None stands for a stage that the worker does not run."""
    return [
        StageReport(StageCounters(10 + index, (10 + index) * share), executor_count=1)
        if share is not None
        else StageReport(StageCounters())
        for index, share in enumerate(busy_shares)
    ]


def read_advice(reports_by_worker):
    cluster = start_cluster(10, reports_by_worker)
    for worker_id, (stages, gains) in reports_by_worker.items():
        cluster.send_heartbeat(worker_id, stages=stages, gains=gains)
    cluster.advance_time(1, step_s=1)
    return cluster.get_status().bottleneck


def test_worker_that_lacks_cores_is_not_told_to_add_slots():
    gains = PlanGains(0.8, 0.0, {"model": 0.0}, limiting_stage=2, idle_cores=0.0)

    assert read_advice({"a": (build_reports(0.1, 0.99, 0.95, 0.1), gains)}) == (
        "Stage 'embed' is the bottleneck, with executors 95% busy: add workers, or on each worker "
        "add a core (+80%)."
    )


def test_executors_that_share_one_core_are_told_to_add_a_core():
    gains = PlanGains(1.0, 0.0, {"model": 0.0}, limiting_stage=2, idle_cores=0.0)

    assert "add a core (+100%)" in read_advice({"a": (build_reports(0.1, 0.2, 0.49, 0.1), gains)})


def test_advice_is_for_the_kind_of_worker_that_limits_the_job():
    decoder = build_reports(0.1, 0.3, None, None), PlanGains(1.0, 0.0, {}, 1, 0.0)
    model = build_reports(None, None, 1.0, 0.1), PlanGains(0.0, 0.0, {"model": 1.0}, 2, 3.0)

    assert read_advice({"a": decoder, "b": decoder, "c": model}) == (
        "Stage 'embed' is the bottleneck, with executors 100% busy: add workers, or on each worker "
        "add a slot of 'model' (+100%). It leaves 3.0 cores of each worker idle."
    )
