"""No outage exempts a joining worker from its check, and no failing sample stalls a job."""

import pytest

from headrace.coordinator import events
from headrace.protocol.messages.failure import OUTAGE_TIMEOUT_S, Failure
from tests.coordinator.test_first_commit import OUTAGE, Cluster
from tests.support.coordinator_harness import RUN_ID
from tests.support.replay_harness import STORED_ROW

ERROR = Failure(stage="embed", error_type="RuntimeError", message="")


def start_job_with_failing_checks(failure, worker_id, *, has_other_worker):
    cluster = Cluster().start_first_job("a")
    cluster.finish_inputs("a")
    cluster.compute_row = lambda *_: failure
    cluster.connect_worker(worker_id)
    cluster.run_workers(3)
    if has_other_worker:
        cluster.finish_inputs("a")  # It was computed before the outage.
    else:
        cluster.disconnect_worker("a")
    return cluster


@pytest.mark.parametrize("has_other_worker", [False, True])
@pytest.mark.parametrize("failure", [OUTAGE, ERROR])
@pytest.mark.parametrize("duration_s", [10, 400])
def test_differing_worker_that_joins_in_an_outage_commits_no_row(
    failure, duration_s, has_other_worker
):
    cluster = start_job_with_failing_checks(failure, "x", has_other_worker=has_other_worker)
    cluster.run_workers(duration_s)
    del cluster.compute_row

    positions = cluster.finish_inputs("x")
    cluster.run_workers(30)

    assert positions["x"] not in cluster.table.outputs
    assert cluster.list_excluded_ids() == ["x"]


@pytest.mark.parametrize("failure", [OUTAGE, ERROR])
@pytest.mark.parametrize("is_part", [False, True])
def test_output_without_rows_does_not_show_the_end_of_an_outage(failure, is_part):
    cluster = start_job_with_failing_checks(failure, "x", has_other_worker=True)

    cluster.store_part("x") if is_part else cluster.finish_input("x", row=None)
    cluster.run_workers(30)

    assert (len(cluster.table.outputs), cluster.get_status().unchecked_worker_count) == (2, 1)


@pytest.mark.parametrize(
    ("worker_id", "has_other_worker"), [("b", False), ("b", True), ("x", True)]
)
def test_empty_outputs_of_a_worker_that_cannot_run_the_sample_are_confirmed(
    worker_id, has_other_worker
):
    cluster = start_job_with_failing_checks(OUTAGE, worker_id, has_other_worker=has_other_worker)
    committed = cluster.table.outputs.copy()
    row = STORED_ROW if worker_id == "x" else None
    cluster.compute_row = lambda _, position: OUTAGE if position in committed else row

    positions = cluster.finish_input(worker_id, row=None).bundle.positions
    if not has_other_worker:
        cluster.run_workers(OUTAGE_TIMEOUT_S - 10)
        assert not positions <= cluster.table.outputs
        cluster.run_workers(20)
    cluster.run_workers(10)

    assert (positions <= cluster.table.outputs) == (worker_id == "b")
    assert cluster.get_admission(worker_id).unmatched_mask


@pytest.mark.parametrize("has_other_worker", [False, True])
@pytest.mark.parametrize("failure", [OUTAGE, ERROR])
def test_worker_that_cannot_run_the_sample_commits_after_its_own_rows(failure, has_other_worker):
    cluster = start_job_with_failing_checks(failure, "b", has_other_worker=has_other_worker)

    positions = cluster.finish_inputs("b")
    cluster.run_workers(5)

    assert positions["b"] in cluster.table.outputs
    assert cluster.get_status().unchecked_worker_count == 2


@pytest.mark.xfail(
    strict=True, reason="it looks like a sample that cannot run", raises=AssertionError
)
def test_outage_that_resumes_right_after_a_workers_first_rows_does_not_exempt_it():
    cluster = start_job_with_failing_checks(OUTAGE, "x", has_other_worker=True)

    positions = cluster.finish_inputs("x")
    cluster.run_workers(60)

    assert positions["x"] not in cluster.table.outputs


@pytest.mark.parametrize("cause", ["service", "store", "backlog"])
def test_first_election_outlasts_a_long_outage_or_a_slow_store(cause):
    cluster = Cluster().start_first_job("xab")
    positions = cluster.finish_inputs("xa")
    if cause == "service":
        cluster.compute_row = lambda *_: OUTAGE
    else:
        cluster.hanging_ids.update("ab")
    for index in range(200):
        if cause == "store":
            cluster.send_heartbeat("b", overdue_upload_s=1.0)
        elif cause == "backlog" and index % 40 == 0:
            cluster.finish_inputs("b")
        cluster.run_workers(2)
    vars(cluster).pop("compute_row", None)
    cluster.hanging_ids.clear()

    cluster.run_workers(30)

    assert [key for key in "xa" if positions[key] in cluster.table.outputs] == ["a"]


def test_only_worker_commits_nothing_while_no_worker_is_lent():
    cluster = Cluster().start_first_job("x")
    cluster.submit_job("other", table_uri="/other")
    cluster.connect_worker("a")
    cluster.run_workers(3)

    cluster.finish_inputs("x")
    cluster.run_workers(150)

    assert not cluster.table.outputs


@pytest.mark.parametrize("worker_ids", [["x"], ["x1", "x2"]])
def test_differing_workers_confirm_no_empty_output_of_their_own_in_an_outage(worker_ids):
    cluster = start_job_with_failing_checks(OUTAGE, worker_ids[0], has_other_worker=False)
    for worker_id in worker_ids[1:]:
        cluster.connect_worker(worker_id)
    committed = cluster.table.outputs.copy()
    cluster.compute_row = lambda _, position: OUTAGE if position in committed else None
    cluster.run_workers(3)

    cluster.finish_input(worker_ids[0], row=None)
    cluster.run_workers(60)
    del cluster.compute_row
    cluster.run_workers(30)

    assert cluster.table.outputs == committed


class ResumedCluster(Cluster):
    def _build_snapshot(self, job_id):
        snapshot = super()._build_snapshot(job_id)
        snapshot.needs_sample = bool(snapshot.committed_count)
        return snapshot


@pytest.mark.parametrize("failure", [OUTAGE, ERROR])
@pytest.mark.parametrize("worker_id", ["b", "x"])
def test_outage_after_a_coordinator_restart_exempts_no_worker(worker_id, failure):
    cluster = ResumedCluster().start_first_job("a")
    [position] = cluster.finish_inputs("a").values()
    cluster.disconnect_worker("a")
    cluster.restart_coordinator()
    cluster.compute_row = lambda *_: failure
    cluster.connect_worker(worker_id)
    cluster.run_workers(1)
    cluster.send_event(events.SampleSelected, RUN_ID, [position], {position: 1})
    cluster.run_workers(40)
    del cluster.compute_row

    cluster.finish_inputs(worker_id)
    cluster.run_workers(30)

    assert len(cluster.table.outputs) == 1 + (worker_id == "b")


def test_workers_are_compared_if_the_sample_of_a_table_has_no_rows():
    cluster = Cluster()
    cluster.compute_row = lambda *_: None
    cluster._read_row = lambda files: Cluster._read_row(cluster, files) if files else {}
    cluster.table.outputs.add(0)
    cluster.needs_replay = True
    cluster.start_first_job("a").send_event(events.SampleSelected, RUN_ID, [0], {})
    cluster.run_workers(5)
    del cluster.compute_row
    for worker_id in "bx":
        cluster.connect_worker(worker_id)
    cluster.run_workers(2)

    positions = cluster.finish_inputs("xab")
    cluster.run_workers(20)

    assert [key for key in "abx" if positions[key] in cluster.table.outputs] == ["a", "b"]


@pytest.mark.parametrize("worker_ids", [["x", "y", "z"], ["a", "b", "x"], ["x1", "x2"]])
def test_replay_after_an_outage_refuses_the_pipeline_only_if_most_workers_differ(worker_ids):
    cluster = Cluster()
    cluster.compute_row = lambda *_: OUTAGE
    cluster.start_later_job(worker_ids).run_workers(10)
    del cluster.compute_row

    cluster.finish_inputs(worker_ids)
    cluster.run_workers(60)

    if worker_ids == ["x1", "x2"]:
        assert any(cluster.verdicts)
    else:
        assert (cluster.verdicts, cluster.list_excluded_ids()) == ([], ["x"])
        assert (len(cluster.table.outputs), cluster.get_status().message) == (18, "")


@pytest.mark.parametrize("has_other_worker", [False, True])
@pytest.mark.parametrize("row_positions", [range(100, 116), []])
def test_worker_without_rows_for_inputs_that_the_manifest_lacks(row_positions, has_other_worker):
    cluster, sample = Cluster(), list(range(100, 116))
    cluster.compute_row = lambda request, position: (
        STORED_ROW
        if request.options.hosts[0].worker_id != "x" and position in row_positions
        else None
    )
    cluster.needs_replay = True
    cluster.start_first_job("a").send_event(
        events.SampleSelected, RUN_ID, sample, dict.fromkeys(sample, 1)
    )
    cluster.run_workers(20)
    if not has_other_worker:
        cluster.disconnect_worker("a")

    cluster.connect_worker("x")
    cluster.run_workers(60)

    is_refused = "x" in cluster.list_excluded_ids()
    assert (is_refused, cluster.is_admitted("x")) == (bool(row_positions), not row_positions)


@pytest.mark.xfail(strict=True, reason="its error may be an outage", raises=AssertionError)
def test_empty_outputs_of_a_worker_whose_sample_is_gone_are_committed_within_a_minute():
    cluster = start_job_with_failing_checks(OUTAGE, "b", has_other_worker=False)
    committed = cluster.table.outputs.copy()
    cluster.compute_row = lambda _, position: OUTAGE if position in committed else None

    positions = cluster.finish_input("b", row=None).bundle.positions
    cluster.run_workers(60)

    assert positions <= cluster.table.outputs
