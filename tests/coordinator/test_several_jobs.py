"""Several jobs in one coordinator: moves, tables, restarts and limits."""

import pytest
from msgspec.structs import replace
from pyroaring import BitMap

from headrace.coordinator import commands, events
from headrace.coordinator.machine import MAX_REOPEN_COUNT
from headrace.protocol.messages import control, requests
from headrace.protocol.messages.failure import FailedInput, Failure
from headrace.protocol.messages.job import StageSpec
from headrace.protocol.messages.reports import StageCounters, StageReport
from tests.support.coordinator_harness import (
    RUN_ID,
    STAGES,
    CoordinatorHarness,
    build_heartbeat,
    start_cluster,
)
from tests.support.worker_exchange import (
    commit_input,
    finish_moves,
    list_worker_ids,
    partition_workers,
    start_two_jobs,
)

TPU_STAGES = [StageSpec(name="embed", kind="map_batches", resources={"tpu": 1}), STAGES[-1]]


def list_assignments(cluster):
    return sorted(str(worker.job_id) for worker in cluster.machine.get_status().workers)


def test_second_job_gets_half_of_the_workers_and_returns_them():
    cluster = start_cluster(100, "abcd")
    cluster.submit_job("short", table_uri="/other")
    assert list_assignments(cluster) == [RUN_ID] * 4

    finish_moves(cluster)
    assert list_assignments(cluster) == [RUN_ID] * 2 + ["short"] * 2
    assert cluster.get_status().event_counts["worker_moved"] == 2
    assert "worker_lost" not in cluster.get_status().event_counts

    cluster.send_message("client", requests.CancelJob("short"))
    assert list_assignments(cluster) == [RUN_ID] * 4


def test_job_with_a_higher_priority_takes_all_workers_and_the_other_says_why_it_waits():
    cluster = start_cluster(100, "ab")
    cluster.submit_job("urgent", table_uri="/other", priority=1)
    finish_moves(cluster)
    cluster.advance_time(60, step_s=1)

    assert list_assignments(cluster) == ["urgent"] * 2
    status = cluster.get_status()
    assert (status.state, status.worker_count) == ("running", 0)
    assert "higher priority" in status.message


def test_no_worker_moves_for_a_job_that_has_not_opened_its_table():
    cluster = start_cluster(100, "ab")
    cluster.paused_types.add(commands.OpenRun)
    cluster.submit_job("urgent", table_uri="/other", priority=1)
    cluster.advance_time(5, step_s=1)
    finish_moves(cluster)

    assert list_assignments(cluster) == [RUN_ID] * 2


def test_no_worker_moves_for_a_job_that_has_nothing_to_do():
    cluster = start_cluster(100, "ab")
    cluster.table.outputs = BitMap(range(100))
    cluster.paused_types.add(commands.FinishRun)
    cluster.submit_job("complete", table_uri="/other", priority=1)
    cluster.advance_time(3, step_s=1)
    finish_moves(cluster)

    assert list_assignments(cluster) == [RUN_ID] * 2
    assert cluster.get_status("complete").message == ""


def test_job_whose_table_does_not_open_blocks_no_later_job():
    cluster = CoordinatorHarness(100)
    cluster.connect_worker("a")
    cluster.paused_types.add(commands.OpenRun)
    cluster.submit_job(priority=1)
    cluster.paused_types.clear()

    cluster.submit_job("next", table_uri="/other")
    cluster.advance_time(7, step_s=1)

    assert list_assignments(cluster) == ["next"]
    assert (cluster.get_status().state, cluster.get_status().message) == ("starting", "")


def test_job_that_lacks_a_resource_blocks_no_later_job():
    cluster = start_cluster(100, "ab", stages=TPU_STAGES, priority=5)
    cluster.submit_job("next", table_uri="/other")
    finish_moves(cluster)

    assert list_assignments(cluster) == ["next"] * 2
    assert "--resource tpu=1" in cluster.get_status().message


def test_waiting_job_survives_a_restart_of_the_worker_that_serves_another_job():
    cluster = start_cluster(100, "abcdef", stages=TPU_STAGES)
    cluster.input_count = 1
    cluster.submit_job("urgent", table_uri="/other", stages=TPU_STAGES, priority=1)
    cluster.connect_worker("tpu", resources={"tpu": 1})
    finish_moves(cluster)
    cluster.advance_time(40, step_s=1)

    cluster.disconnect_worker("tpu")
    cluster.advance_time(5, step_s=1)

    assert cluster.get_status().state == "running"


def test_jobs_on_one_table_run_one_after_the_other_across_a_restart():
    cluster = start_cluster(100, "ab")
    cluster.submit_job("urgent", priority=1)
    for _ in range(2):
        cluster.advance_time(10, step_s=1)
        status = cluster.get_status("urgent")
        assert (status.state, cluster.get_status().state) == ("queued", "running")
        assert f"waiting for job {RUN_ID}" in status.message
        cluster.records[0] = commands.JobRecord(
            0, RUN_ID, cluster.records[0].spec, history=cluster.machine.get_history(RUN_ID)
        )
        cluster.restart_coordinator()


def test_workers_keep_their_jobs_and_leases_across_a_restart():
    cluster = start_cluster(100, "ab")
    cluster.submit_job("second", table_uri="/other")
    finish_moves(cluster)
    job_ids = {item.spec.worker_id: item.job_id for item in cluster.machine.get_status().workers}
    for number, record in list(cluster.records.items()):
        history = cluster.machine.get_history(record.job_id)
        cluster.records[number] = replace(record, history=history)

    cluster.restart_coordinator()
    cluster.paused_types.add(commands.OpenRun)
    for worker_id, job_id in job_ids.items():
        cluster.held[worker_id] = BitMap([1, 2])
        cluster.connect_worker(worker_id, job_id)
    cluster.resume_commands()
    cluster.advance_time(10, step_s=1)
    finish_moves(cluster)

    workers = cluster.machine.get_status().workers
    assert {item.spec.worker_id: item.job_id for item in workers} == job_ids
    assert [item.leased_count for item in workers] == [2, 2]


def test_worker_leaves_a_job_whose_table_does_not_open_after_a_restart():
    cluster = start_cluster(100, "a")
    cluster.restart_coordinator()
    cluster.paused_types.add(commands.OpenRun)
    cluster.connect_worker("a", RUN_ID)
    cluster.advance_time(60, step_s=1)
    assert cluster.take_messages("a", control.StopRun) == []

    cluster.paused_types.clear()
    cluster.submit_job("next", table_uri="/other")
    cluster.advance_time(3, step_s=1)

    assert list_assignments(cluster) == ["next"]


def test_outage_is_reported_only_to_the_job_whose_table_it_names():
    cluster = start_cluster(100, "ab")
    cluster.submit_job("other", table_uri="/table2")

    cluster.send_event(events.StoreUnavailable, "the store is unavailable: /table2/_delta_log")

    incidents = [job.ongoing_incidents for job in cluster.machine.get_status().jobs]
    assert incidents == [[], ["store_outage"]]


def test_table_is_taken_back_from_a_predecessor_a_bounded_number_of_times():
    cluster = start_cluster(100, "a")
    for _ in range(MAX_REOPEN_COUNT):
        cluster.send_event(events.OperationFailed, RUN_ID, "fenced", True)
        assert cluster.get_status().state == "running"
        cluster.connect_worker("a", RUN_ID)
        assert list_assignments(cluster) == [RUN_ID]

    cluster.send_event(events.OperationFailed, RUN_ID, "fenced", True)

    assert cluster.get_status().state == "failed"


def test_failure_is_reported_only_when_it_is_saved():
    cluster = start_cluster(100, "a")
    cluster.take_messages("client", requests.JobReply)
    cluster.paused_types.add(commands.SaveJob)
    cluster.send_event(events.OperationFailed, RUN_ID, "fenced")
    cluster.send_message("client", requests.GetJob(RUN_ID))
    cluster.advance_time(1)
    assert cluster.inboxes["client"] == []

    cluster.resume_commands()

    assert [reply.status.state for reply in cluster.inboxes["client"]] == ["failed"]


@pytest.mark.parametrize("is_stored", [False, True])
def test_job_that_would_not_fit_in_a_frame_with_its_run_is_refused(monkeypatch, is_stored):
    cluster = CoordinatorHarness(10)
    if is_stored:
        cluster.submit_job(module_archive=bytes(2000))
    monkeypatch.setattr(requests, "MAX_JOB_BYTES", 1000)
    cluster.restart_coordinator()
    cluster.inboxes.clear()

    cluster.submit_job(module_archive=bytes(2000))

    assert "exceeds the limit" in cluster.inboxes["client"][0].message
    assert [job.state for job in cluster.machine.get_status().jobs] == ["failed"] * is_stored


def test_two_jobs_exchange_the_workers_that_they_cannot_reach():
    cluster, job_ids, routed_ids = CoordinatorHarness(100), [RUN_ID, "other"], set()
    for index, job_id in enumerate(job_ids):
        cluster.submit_job(job_id, table_uri=f"/{job_id}")
        cluster.connect_worker(f"decoder{index}", stage_names=["fetch", "decode"])
        cluster.connect_worker(f"model{index}", stage_names=["embed", "write"])
        cluster.advance_time(2)
        assert list_worker_ids(cluster, job_id) == {f"decoder{index}", f"model{index}"}

    for _ in range(120):
        for job_id in job_ids:
            worker_ids = list_worker_ids(cluster, job_id)
            for index in (0, 1):
                if worker_ids >= {f"decoder{index}", f"model{1 - index}"}:
                    routed_ids.add(job_id)
                elif worker_ids >= {f"decoder{index}", f"model{index}"}:
                    heartbeat = build_heartbeat(unreachable_worker_ids=[f"model{index}"])
                    cluster.send_message(f"decoder{index}", replace(heartbeat, run_id=job_id))
        cluster.advance_time(1, step_s=1)
        finish_moves(cluster)

    assert routed_ids == set(job_ids)


@pytest.mark.parametrize("isolated_id", ["decoder0", "model0", "decoder1", "model1"])
def test_first_job_keeps_its_route_while_a_worker_reaches_no_other(isolated_id):
    cluster, job_ids, layouts = CoordinatorHarness(100), [RUN_ID, "other"], []
    for index, job_id in enumerate(job_ids):
        cluster.submit_job(job_id, table_uri=f"/{job_id}")
        cluster.connect_worker(f"decoder{index}", stage_names=["fetch", "decode"])
        cluster.connect_worker(f"model{index}", stage_names=["embed", "write"])
        cluster.advance_time(2)

    for _ in range(150):
        for job_id in job_ids:
            worker_ids = sorted(list_worker_ids(cluster, job_id))
            if len(worker_ids) > 1 and isolated_id in worker_ids:
                decoder_id, model_id = worker_ids[0], worker_ids[-1]
                pair = (
                    (isolated_id, model_id)
                    if "decoder" in isolated_id
                    else (decoder_id, isolated_id)
                )
                heartbeat = build_heartbeat(unreachable_worker_ids=[pair[1]])
                cluster.send_message(pair[0], replace(heartbeat, run_id=job_id))
        cluster.advance_time(2, step_s=2)
        finish_moves(cluster)
        layouts.append(frozenset(list_worker_ids(cluster, RUN_ID) - {isolated_id}))

    assert {key[:-1] for key in frozenset.intersection(*layouts[30:])} == {"decoder", "model"}


@pytest.mark.parametrize("has_route", [False, True])
def test_later_job_exchanges_another_worker_once_the_remaining_one_has_had_a_route(has_route):
    cluster = start_two_jobs()
    assert partition_workers(cluster)
    if has_route:
        commit_input(cluster, 0)

    assert partition_workers(cluster) == has_route


def test_later_job_exchanges_the_same_worker_twice():
    cluster = start_two_jobs()
    initial_ids = list_worker_ids(cluster, RUN_ID)
    for position in range(2):
        assert partition_workers(cluster)
        commit_input(cluster, position)
    assert list_worker_ids(cluster, RUN_ID) == initial_ids

    assert partition_workers(cluster)


@pytest.mark.slow
@pytest.mark.parametrize(
    ("decoder_load", "required_count", "expected_count", "max_move_count"),
    [(0.1, 1, 1, 7), (2, 1, 3, 5), (8, 1, 8, 0), (0.1, 3, 4, 10), (0.1, 8, 8, 14)],
)
def test_job_that_max_concurrency_limits_leaves_idle_workers_to_others(
    decoder_load, required_count, expected_count, max_move_count
):
    """With fewer than `required_count` workers, the model starves although no stage is busy."""
    stages = [replace(item, max_concurrency=1) if item.resources else item for item in STAGES]
    cluster = CoordinatorHarness(1000)
    for worker_id in "abcdefgh":
        cluster.connect_worker(worker_id, resources={"model": 2})
    cluster.submit_job(stages=stages, priority=1)
    cluster.submit_job("other", table_uri="/other")
    cluster.request_lease("h", 1)

    model_s = move_count = 0
    for time_s in range(300):
        model_s += min(len(list_worker_ids(cluster, RUN_ID)) / required_count, 1)
        reports = [
            StageReport(StageCounters(busy_s=busy_s, input_rows=int(100 * model_s)))
            for busy_s in (0, decoder_load * time_s, model_s, 0)
        ]
        cluster.send_heartbeat("a", stages=reports)
        cluster.advance_time(0.9)
        messages = [message for inbox in cluster.inboxes.values() for message in inbox]
        move_count += sum(isinstance(message, control.LeaveRun) for message in messages)
        finish_moves(cluster)

    assert len(worker_ids := list_worker_ids(cluster, RUN_ID)) == expected_count
    assert len(list_worker_ids(cluster, "other")) == 8 - expected_count
    assert "a" in worker_ids and move_count <= max_move_count


@pytest.mark.parametrize("is_async", [False, True])
def test_limited_job_regains_its_workers_when_its_service_becomes_faster(is_async):
    limited_stage = replace(STAGES[2], max_concurrency=8 if is_async else 1, is_async=is_async)
    cluster = start_cluster(
        1000, "abcd", stages=[*STAGES[:2], limited_stage, STAGES[3]], priority=1
    )
    cluster.submit_job("other", table_uri="/other")

    busy_s = row_count = 0
    for busy_share, row_rate, expected_count in ((1, 1, 1), (0.2, 10, 4)):
        for _ in range(90):
            busy_s, row_count = busy_s + busy_share, row_count + row_rate
            reports = [StageReport(StageCounters()) for _ in STAGES]
            counters = StageCounters(busy_s=busy_s, input_rows=row_count)
            reports[2] = StageReport(counters, queued_bytes=1)
            cluster.send_heartbeat("a", stages=reports)
            cluster.advance_time(0.9)
            finish_moves(cluster)
        assert len(list_worker_ids(cluster, RUN_ID)) == expected_count


def fail_oversized_input(cluster, job_id, worker_id, stage):
    cluster.send_message(worker_id, control.RequestLease(job_id, 1, 0))
    cluster.held[worker_id].remove(0)
    failure = Failure(kind="oversized", stage=stage, error_type="MemoryError", message="too large")
    report = control.ReportFailures(job_id, [FailedInput(0, "id", "/clip", failure)])
    cluster.send_message(worker_id, report)


def move_workers(cluster):
    for _ in range(10):
        cluster.advance_time(1, step_s=1)
        finish_moves(cluster)


def test_jobs_that_wait_for_the_larger_worker_of_each_other_get_it_in_turn():
    cluster, job_ids = CoordinatorHarness(1), [RUN_ID, "other"]
    for job_id in job_ids:
        cluster.submit_job(job_id, table_uri=f"/{job_id}")
        cluster.connect_worker(f"small-{job_id}")
        move_workers(cluster)
    cluster.connect_worker("decode", memory_bytes=4000, stage_names=["decode"])
    cluster.connect_worker("embed", memory_bytes=4000, stage_names=["embed"])
    move_workers(cluster)
    stages = [min({"decode", "embed"} - list_worker_ids(cluster, job_id)) for job_id in job_ids]
    for job_id, stage in zip(job_ids, stages, strict=True):
        fail_oversized_input(cluster, job_id, f"small-{job_id}", stage)

    for _ in range(3):  # The first job keeps the worker while its input runs.
        move_workers(cluster)
        assert stages[0] in list_worker_ids(cluster, RUN_ID)
    cluster.report_bundle(f"small-{RUN_ID}", [0])
    move_workers(cluster)

    assert stages[1] in list_worker_ids(cluster, "other")
    assert (cluster.get_status().state, cluster.table.errors) == ("succeeded", {})


def test_job_gets_a_slightly_larger_worker_that_another_job_cannot_use():
    cluster = CoordinatorHarness(1)
    cluster.connect_worker("tpu", resources={"tpu": 1})
    cluster.submit_job("other", table_uri="/other", stages=TPU_STAGES)
    cluster.disconnect_worker("tpu")
    cluster.submit_job()
    for worker_id, memory_bytes in [("a", 800), ("b", 800), ("large", 1000)]:
        cluster.connect_worker(worker_id, memory_bytes=memory_bytes)
        move_workers(cluster)
    assert list_worker_ids(cluster, "other") == {"large"}

    fail_oversized_input(cluster, RUN_ID, "a", "decode")
    move_workers(cluster)

    assert "large" in list_worker_ids(cluster, RUN_ID)


@pytest.mark.parametrize("lacks_resource", [True, False], ids=["resource", "larger_worker"])
def test_oversized_job_that_cannot_run_delays_no_other(lacks_resource):
    cluster = CoordinatorHarness(1)
    cluster.connect_worker("large", memory_bytes=8000, resources={"gpu": 1, "large": 1})
    stages = [replace(stage, resources={"large": 1}) for stage in STAGES]
    cluster.submit_job("long", table_uri="/long", stages=stages)
    cluster.connect_worker(
        "tpu", memory_bytes=1000 if lacks_resource else 4000, resources={"tpu": 1}
    )
    cluster.submit_job("first", table_uri="/first", stages=[*STAGES[:2], *TPU_STAGES])
    move_workers(cluster)
    cluster.submit_job()
    cluster.connect_worker("small", memory_bytes=1000)
    move_workers(cluster)
    fail_oversized_input(cluster, "first", "tpu", "decode")
    fail_oversized_input(cluster, RUN_ID, "small", "decode")
    move_workers(cluster)

    if lacks_resource:
        cluster.disconnect_worker("tpu")
    cluster.connect_worker("medium", memory_bytes=2000)
    move_workers(cluster)

    assert list_worker_ids(cluster, RUN_ID) & {"medium", "tpu"}


def test_queued_job_runs_while_two_others_hold_the_larger_worker_of_each_other():
    cluster = CoordinatorHarness(1)
    stages = [*STAGES[:2], replace(STAGES[2], resources={"tpu": 1}), STAGES[3]]
    for worker_id in "ab":
        cluster.connect_worker(worker_id, memory_bytes=520, resources={"tpu": 1})
    cluster.connect_worker("cpu", memory_bytes=1800)
    cluster.submit_job(stages=stages, priority=1)
    move_workers(cluster)
    cluster.submit_job("second", table_uri="/second", stages=stages)
    cluster.connect_worker("large", memory_bytes=720, resources={"tpu": 1})
    move_workers(cluster)
    cluster.submit_job("third", table_uri="/third", stages=stages)
    move_workers(cluster)
    assert list_worker_ids(cluster, "second") == {"large"}

    fail_oversized_input(cluster, RUN_ID, "a", "embed")
    fail_oversized_input(cluster, "second", "large", "decode")
    move_workers(cluster)

    assert list_worker_ids(cluster, "third")


_GOES_TO_LATER_JOB = pytest.mark.xfail(
    reason="the first trial allocation applies", strict=True, raises=AssertionError
)


@pytest.mark.parametrize("large_id", ["a", pytest.param("z", marks=_GOES_TO_LATER_JOB)])
def test_free_larger_worker_goes_to_an_earlier_job_that_waits_for_it(large_id):
    cluster, job_ids = CoordinatorHarness(1), [RUN_ID, "second"]
    cluster.connect_worker(large_id, memory_bytes=1100, resources={"model": 1, "large": 1})
    stages = [replace(stage, resources={"large": 1}) for stage in STAGES]
    cluster.submit_job("blocker", table_uri="/blocker", stages=stages)
    for job_id in job_ids:
        cluster.submit_job(job_id, table_uri=f"/{job_id}")
        cluster.connect_worker(f"small-{job_id}", memory_bytes=520)
        move_workers(cluster)
    for job_id in job_ids:
        fail_oversized_input(cluster, job_id, f"small-{job_id}", "decode")
    cluster.submit_job("long", table_uri="/long")
    cluster.disconnect_worker("small-second")
    move_workers(cluster)

    cluster.send_message("client", requests.CancelJob("blocker"))
    move_workers(cluster)

    assert large_id in list_worker_ids(cluster, RUN_ID) | list_worker_ids(cluster, "second")
