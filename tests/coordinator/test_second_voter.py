"""Until a table has rows, no outcome is committed while a second voter has not been asked."""

import pytest
from msgspec.structs import replace
from pyroaring import BitMap

from headrace.coordinator.replay.election import rank_worker
from headrace.coordinator.replay.job_replay import ROW_TIMEOUT_S
from headrace.coordinator.scheduling.scheduler import MAX_LEASE_COUNT
from headrace.protocol.messages import control
from tests.coordinator.test_first_commit import Cluster
from tests.coordinator.test_share_votes import start_job
from tests.support.coordinator_harness import RUN_ID
from tests.support.replay_harness import STORED_ROW


def start_job_beside_another(input_count=100):
    cluster = Cluster(input_count).start_first_job("x")
    cluster.submit_job("other", table_uri="/other")
    cluster.connect_worker("a")
    cluster.advance_time(4 * ROW_TIMEOUT_S, 0.5)  # Empty outputs are then collected for longest.
    return cluster


@pytest.mark.parametrize("worker_ids", ["xab", "xyz", "xabcdefghijk"])
def test_empty_outputs_of_a_differing_holder_are_rejected(worker_ids):
    cluster = start_job(worker_ids, 1)
    cluster.compute_row = lambda request, _: (
        None if request.options.hosts[2].worker_id == "x" else STORED_ROW
    )

    cluster.finish_input("x", row=None)
    cluster.run_workers(ROW_TIMEOUT_S + 60)
    assert not cluster.table.outputs

    positions = cluster.finish_inputs(cluster.holder_ids[-1:])
    cluster.run_workers(5)
    assert "x" not in positions
    assert list(cluster.table.outputs) == list(positions.values())


@pytest.mark.parametrize("worker_ids", ["ab", "abc", "cab", "zabcdefghijk"])
def test_share_moves_rarely_for_the_empty_outputs_of_equal_workers(worker_ids):
    cluster = start_job(worker_ids, 1)
    cluster.compute_row = lambda *_: None
    cluster.advance_time(4 * ROW_TIMEOUT_S, 0.5)

    for _ in range(10):
        cluster.finish_input(worker_ids[0], row=None)
        cluster.run_workers(5)
    assert len(cluster.holder_ids) == 1
    cluster.run_workers(ROW_TIMEOUT_S)

    assert len(cluster.table.outputs) == 10
    assert 2 <= len(cluster.holder_ids) <= 3


def test_first_rows_release_the_empty_outputs_of_a_holder_without_running_them_again():
    cluster = start_job("abc", 1)
    position = cluster.finish_input("a", row=None).bundle.positions.min()

    cluster.finish_inputs("a")
    cluster.run_workers(20)

    assert len(cluster.table.outputs) == 2
    assert not any(counts[position] for counts in cluster.replay_counts.values())


@pytest.mark.parametrize("cause", ["timeout", "idle", "drain", "last_input", "full"])
def test_only_worker_borrows_a_voter_for_its_empty_outputs(cause):
    cluster = start_job_beside_another({"last_input": 1, "full": 10**5}.get(cause, 100))
    cluster.report_empty_bundle("x", MAX_LEASE_COUNT if cause == "full" else 1)
    if cause not in ("last_input", "full"):
        cluster.run_workers(3)
        assert not cluster.take_messages("a", control.LeaveRun)

    if cause == "timeout":
        cluster.run_workers(ROW_TIMEOUT_S)
    elif cause == "idle":
        cluster.send_heartbeat("x", is_idle=True)
        cluster.advance_time(0.5)
    elif cause == "drain":
        cluster.send_message("x", control.AnnounceDrain(RUN_ID))
    cluster.run_workers(3)

    assert cluster.take_messages("a", control.LeaveRun)
    assert not cluster.table.outputs


@pytest.mark.parametrize(("loan_count", "interval_s"), [(1, 120), (2, 240), (3, 480)])
def test_job_without_a_commit_lends_again_after_an_interval_that_doubles(loan_count, interval_s):
    cluster = start_job_beside_another()
    for _ in range(loan_count):
        cluster.machine._queue.jobs["other"].record_loan(cluster.time_s)

    cluster.finish_inputs("x")
    cluster.run_workers(interval_s - 5)
    assert not cluster.take_messages("a", control.LeaveRun)
    cluster.run_workers(10)

    assert cluster.take_messages("a", control.LeaveRun)
    assert not cluster.table.outputs


def test_job_returns_a_borrowed_worker_although_it_has_further_empty_outputs():
    cluster = Cluster().start_first_job("b")
    cluster.compute_row = lambda *_: None
    cluster.submit_job("other", table_uri="/other")
    cluster.connect_worker("a")
    cluster.finish_input("b", row=None)
    cluster.run_workers(ROW_TIMEOUT_S + 3)
    assert cluster.take_messages("a", control.LeaveRun)
    cluster.send_message("a", control.Register(cluster.specs["a"], None, BitMap()))

    for _ in range(20):
        cluster.finish_input("b", row=None)
        cluster.run_workers(0.5)

    assert cluster.table.outputs
    assert cluster.take_messages("a", control.LeaveRun)


def test_job_with_a_higher_priority_gets_the_workers_of_a_vote():
    cluster = start_job_beside_another()
    cluster.finish_inputs("x")
    cluster.run_workers(3)

    cluster.submit_job("urgent", table_uri="/urgent", priority=1)
    cluster.run_workers(3)

    assert cluster.take_messages("x", control.LeaveRun)


def test_job_that_only_keeps_its_voters_blocks_no_other_loan():
    cluster = Cluster().start_first_job("x")
    cluster.machine._open_jobs[RUN_ID].run.count_missing_voters = lambda: {0: 0}
    for job_id, worker_id in [("borrower", "a"), ("lender", "b")]:
        cluster.submit_job(job_id, table_uri=f"/{job_id}")
        cluster.connect_worker(worker_id)
        cluster.run_workers(3)

    cluster.machine._open_jobs["borrower"].run.count_missing_voters = lambda: {0: 1}
    cluster.run_workers(3)

    assert [key for key in "xab" if cluster.take_messages(key, control.LeaveRun)] == ["b"]


def test_empty_outputs_are_committed_although_holders_live_for_only_a_minute():
    cluster = start_job("ab", 1)
    cluster.compute_row = lambda *_: None

    for index in range(4):
        committed_count = len(cluster.table.outputs)
        for _ in range(12):
            cluster.finish_input(cluster.worker_ids[0], row=None)
            cluster.run_workers(5)
        assert len(cluster.table.outputs) > committed_count
        cluster.disconnect_worker(cluster.worker_ids[0])
        cluster.connect_worker(str(index))


def test_worker_that_has_lost_its_share_after_failures_breaks_a_tie():
    cluster = start_job("xab", 1)
    cluster.machine._open_jobs[RUN_ID].run._limits.avoid_worker("b", 2, cluster.time_s + 1000)

    cluster.finish_inputs("x")
    cluster.run_workers(120)

    assert (cluster.get_status().state, len(cluster.table.outputs)) == ("running", 0)
    assert "b" in cluster.holder_ids


def test_held_inputs_of_a_watching_job_take_no_worker_from_another_job():
    cluster = start_job_beside_another(input_count=3)
    run = cluster.machine._open_jobs[RUN_ID].run
    run._spec = replace(run._spec, watch_s=1.0)

    cluster.report_empty_bundle("x", 2)

    assert run.count_pending_work() == 1


@pytest.mark.xfail(strict=True, reason="a single share has two voters", raises=AssertionError)
def test_two_differing_workers_of_five_confirm_no_empty_output():
    worker_ids = sorted("abcde", key=rank_worker)
    cluster = start_job(worker_ids, 1)
    cluster.compute_row = lambda request, _: (
        None if request.options.hosts[2].worker_id in worker_ids[:2] else STORED_ROW
    )

    cluster.finish_input(worker_ids[0], row=None)
    cluster.run_workers(ROW_TIMEOUT_S + 60)

    assert not cluster.table.outputs


def test_job_that_has_lent_a_worker_borrows_before_an_earlier_job():
    cluster = start_job_beside_another()
    cluster.machine._queue.jobs["other"].record_loan(cluster.time_s)

    for open_job in cluster.machine._open_jobs.values():
        open_job.run.count_missing_voters = lambda: {0: 1}
    cluster.run_workers(3)

    assert [key for key in "xa" if cluster.take_messages(key, control.LeaveRun)] == ["x"]


@pytest.mark.xfail(reason="a moving worker counts as free", raises=AssertionError)
def test_worker_that_is_borrowed_during_its_return_counts_as_a_loan():
    cluster = Cluster().start_first_job("ab")
    cluster.submit_job("other", table_uri="/other")
    cluster.run_workers(3)
    [worker_id] = [key for key in "ab" if cluster.take_messages(key, control.LeaveRun)]

    cluster.machine._open_jobs[RUN_ID].run.count_missing_voters = lambda: {0: 1}
    cluster.run_workers(2)
    cluster.send_message(worker_id, control.Register(cluster.specs[worker_id], None, BitMap()))
    cluster.run_workers(2)

    assert cluster.machine._queue.jobs["other"].loan_count
