"""Open bugs of the failure policy and of scheduling."""

import fcntl
import time

import numpy as np
import pytest

import headrace as hr
from headrace.coordinator.commands import SaveHistory
from headrace.protocol.messages import control
from headrace.protocol.messages.failure import FailedInput, Failure
from tests.coordinator.test_broken_workers import restart_with_history
from tests.support.coordinator_harness import RUN_ID, start_cluster
from tests.support.expected_failures import build_xfail_param
from tests.support.measured_cluster import read_errors


def expect_failure(reason):
    return pytest.mark.xfail(reason=reason, strict=True, raises=AssertionError)


def run_fatal_input(cluster, worker_ids, on_death=lambda: None):
    """Kill each worker that holds input 0, and let the others commit, for 60 s."""
    for _ in range(120):
        for worker_id in list(worker_ids):
            cluster.request_lease(worker_id, 1)
            if 0 in cluster.held[worker_id]:
                cluster.disconnect_worker(worker_id)
                worker_ids.remove(worker_id)
                on_death()
            elif positions := list(cluster.held[worker_id]):
                cluster.report_bundle(worker_id, positions)
        cluster.advance_time(0.5, step_s=0.5)


@expect_failure("a WorkerLost entry needs five deaths, so four workers without restarts all die")
def test_input_that_kills_its_worker_leaves_one_of_four_alive():
    worker_ids = list("abcd")
    cluster = start_cluster(20, worker_ids)

    run_fatal_input(cluster, worker_ids)

    assert worker_ids and list(cluster.table.errors) == [0]


@expect_failure("without another worker, five unrelated kills look like an input that kills")
def test_five_unrelated_kills_of_the_only_worker_create_no_entry():
    cluster = start_cluster(1, "")
    for worker_id in "abcde":
        cluster.connect_worker(worker_id)
        cluster.request_lease(worker_id, 1)
        cluster.disconnect_worker(worker_id)
        cluster.advance_time(30, step_s=1)

    assert cluster.table.errors == {}


@pytest.mark.slow
@pytest.mark.xfail(
    reason="the attempt that decides about an entry waits only 5 s for a refused call",
    strict=False,  # On a loaded machine the attempts can outlast the window.
)
def test_quota_that_refuses_only_a_long_input_for_a_minute_creates_no_entry(tmp_path):
    def call_service(row):
        with (tmp_path / "calls").open("a+") as log:
            fcntl.flock(log, fcntl.LOCK_EX)
            log.seek(0)
            times_s = [float(line) for line in log if float(line) > time.time() - 60]
            if row["index"] and len(times_s) >= 10:
                raise ConnectionError("quota exceeded")
            log.write(f"{time.time()}\n" * bool(row["index"]))
        return row

    items = [{"input_id": str(i), "row_count": n} for i, n in enumerate([1] * 8 + [15])]
    rows = hr.from_items(items).flat_map(
        lambda row: ({"index": i} for i in range(row["row_count"]))
    )
    with hr.LocalCluster(1, memory="512MiB", cpus=1) as cluster:
        cluster.client.submit(rows.map(call_service).write_delta(tmp_path / "table")).wait()

    assert read_errors(tmp_path / "table") == {}


@expect_failure("an input whose rows cannot leave a small worker's fused stages gets an entry")
def test_input_gets_no_entry_before_it_has_failed_on_the_larger_worker():
    cluster = start_cluster(1, ["small"])
    cluster.connect_worker("large", memory_bytes=4000, stage_names=["decode"])
    cluster.request_lease("small", 1)
    failure = Failure(kind="oversized", stage="decode", error_type="", message="")

    for _ in range(10):
        report = FailedInput(0, "id-0", "", failure, has_hosts=True)
        cluster.send_message("small", control.ReportFailures(RUN_ID, [report]))

    assert cluster.table.errors == {}


@expect_failure("an error without a socket or OSError gets no delay while canaries skip its call")
def test_short_outage_of_a_call_that_all_canaries_skip_creates_no_entry():
    cluster = start_cluster(8, "a")
    cluster.report_bundle("a", cluster.request_lease("a", 4))

    while cluster.time_s < 10:
        cluster.request_lease("a", 4)
        cluster.fail_held_inputs("a", error_type="RuntimeError")
        cluster.advance_time(0.5)

    assert cluster.table.errors == {}


@pytest.mark.slow
@pytest.mark.xfail(
    reason="each worker finds the windows that an ordered input needs by restarting it",
    strict=False,  # The queues do not fill in every run.
)
def test_ordered_input_with_large_rows_starts_once(tmp_path):
    def decode(row):
        with (tmp_path / "starts").open("a") as file:
            file.write("x")
        for _ in range(400):
            yield {"frame": np.ones(4 << 20, np.uint8)}

    def count_rows(rows):
        yield {"row_count": sum(1 for _ in rows)}

    rows = hr.from_items([0]).flat_map(decode).window(4)
    rows = rows.map_batches(lambda batch: batch, resources={"model": 1}).window(4)
    pipeline = rows.flat_map_groups(count_rows).write_delta(tmp_path / "table")
    pipeline.run(workers=2, memory="512MiB", cpus=2)

    assert (tmp_path / "starts").read_text() == "x"


@expect_failure("six unrelated deaths of the larger worker look like an input that kills it")
def test_six_unrelated_kills_of_the_larger_worker_create_no_entry():
    cluster = start_cluster(1, ["small"])
    for worker_id in map(str, range(7)):
        cluster.connect_worker(worker_id, memory_bytes=4000)
        cluster.request_lease("small", 1)
        cluster.fail_held_inputs("small", kind="oversized")
        cluster.advance_time(30, step_s=1)
        cluster.disconnect_worker(worker_id)

    assert cluster.table.errors == {}


@pytest.mark.parametrize(
    "kill_count", [4, build_xfail_param(5, reason="the kills look like an input that kills")]
)
def test_unrelated_kills_between_coordinator_restarts_create_no_entry(kill_count):
    cluster = start_cluster(1, "")
    cluster.paused_types.add(SaveHistory)
    for worker_id in map(str, range(kill_count)):
        cluster.connect_worker(worker_id)
        cluster.advance_time(30, step_s=1)
        cluster.request_lease(worker_id, 1)
        cluster.disconnect_worker(worker_id)
        cluster.advance_time(30, step_s=1)
        restart_with_history(cluster)

    assert cluster.table.errors == {}


@pytest.mark.parametrize(
    "is_death_seen", [True, build_xfail_param(False, reason="no coordinator has seen the deaths")]
)
def test_input_that_kills_five_workers_at_coordinator_restarts_gets_an_entry(is_death_seen):
    cluster = start_cluster(1, "")
    cluster.paused_types.add(SaveHistory)
    for worker_id in "abcde":
        cluster.connect_worker(worker_id)
        cluster.advance_time(30, step_s=1)
        cluster.request_lease(worker_id, 1)
        if is_death_seen:
            cluster.disconnect_worker(worker_id)
        cluster.advance_time(30, step_s=1)
        restart_with_history(cluster)

    assert list(cluster.table.errors) == [0]


@pytest.mark.parametrize(
    "outage_s", [8, build_xfail_param(60, reason="a long 404 for all inputs looks like wrong URLs")]
)
def test_job_that_starts_while_all_inputs_get_404_succeeds(outage_s):
    cluster = start_cluster(5, "a")
    while not cluster.get_status().has_ended:
        cluster.request_lease("a", 5)
        if cluster.time_s < outage_s:
            cluster.fail_held_inputs("a", stage="fetch", is_storage_error=True)
        elif positions := list(cluster.held["a"]):
            cluster.report_bundle("a", positions)
        cluster.advance_time(0.5, step_s=0.5)

    assert (cluster.get_status().state, cluster.table.errors) == ("succeeded", {})
