"""Before a table's first commit, the shares of `max_concurrency` move to each voter in turn."""

import itertools

import pytest
from msgspec.structs import replace

from headrace.protocol.messages import control
from tests.coordinator.test_first_commit import OUTAGE, WRONG_ROW, Cluster
from tests.support.coordinator_harness import RUN_ID, STAGES
from tests.support.replay_harness import STORED_ROW


def start_job(worker_ids, limit, stage_names=("embed",)):
    stages = [replace(s, max_concurrency=limit) if s.name in stage_names else s for s in STAGES]
    return Cluster().start_first_job(worker_ids, stages=stages)


@pytest.mark.parametrize("stage_names", [["embed"], ["decode", "embed"]])
@pytest.mark.parametrize(
    ("worker_ids", "limit"),
    [("xab", 1), ("xab", 2), ("xabcd", 1), (["x1", "x2", *"abc"], 2), ("xabcdefghijk", 3)],
)
def test_differing_holder_commits_nothing_and_the_job_continues(worker_ids, limit, stage_names):
    cluster = start_job(worker_ids, limit, stage_names)

    cluster.finish_inputs(worker_ids[:1])
    cluster.run_workers(60)
    assert (len(cluster.table.outputs), cluster.get_status().state) == (0, "running")

    holder_id = next(key for key in reversed(cluster.holder_ids) if key[0] != "x")
    cluster.finish_inputs([holder_id])
    cluster.run_workers(5)
    assert len(cluster.table.outputs) == 1


@pytest.mark.parametrize(
    ("worker_count", "limit", "move_count"),
    [(2, 1, 1), (3, 1, 1), (3, 2, 0), (40, 1, 3), (40, 3, 1), (40, 4, 0), (40, 10, 0)],
)
def test_equal_workers_move_only_the_shares_that_a_majority_needs(worker_count, limit, move_count):
    cluster = start_job(list(map(str, range(worker_count))), limit)

    cluster.finish_inputs("0")
    cluster.run_workers(20)

    assert (len(cluster.table.outputs), cluster.get_status().unchecked_worker_count) == (1, 0)
    assert len(cluster.holder_ids) == limit + move_count


def test_random_column_is_found_with_one_share():
    cluster, numbers = start_job("abc", 1), itertools.count()
    cluster.compute_row = lambda *_: STORED_ROW | {"noise": next(numbers)}

    cluster.finish_inputs("a")
    cluster.run_workers(30)

    assert (len(cluster.table.outputs), cluster.get_status().unchecked_worker_count) == (1, 0)


def test_share_moves_past_a_voter_whose_calls_fail():
    cluster = start_job("xabc", 1)
    cluster.compute_row = lambda request, position: (
        OUTAGE
        if request.options.hosts[0].worker_id == "a"
        else Cluster.compute_row(cluster, request, position)
    )

    cluster.finish_inputs("x")
    cluster.run_workers(100)
    assert not cluster.table.outputs

    cluster.finish_inputs(cluster.holder_ids[-1:])
    cluster.run_workers(5)
    assert len(cluster.table.outputs) == 1


def test_job_fails_if_the_two_workers_of_one_share_differ():
    cluster = start_job("xa", 1)

    cluster.finish_inputs("x")
    cluster.run_workers(90)

    assert (cluster.get_status().state, len(cluster.table.outputs)) == ("failed", 0)


@pytest.mark.parametrize("row", [WRONG_ROW, None])
def test_draining_holder_of_the_only_share_exits_at_once_and_commits_no_row(row):
    cluster = start_job("xab", 1)
    cluster.compute_row = lambda *_: row
    for worker_id in "xa":
        cluster.request_lease(worker_id, 1)
    cluster.send_message("x", control.AnnounceDrain(RUN_ID))

    cluster.finish_input("x", row=row)
    cluster.send_message("x", control.RequestExit(RUN_ID))
    cluster.run_workers(3)

    assert cluster.take_messages("x", control.AllowExit)
    assert row is None or not cluster.table.outputs


def test_holder_of_the_only_share_commits_no_empty_output_for_an_input_with_rows():
    cluster = start_job("xab", 1)
    cluster.compute_row = lambda request, _: (
        None if request.options.hosts[2].worker_id == "x" else STORED_ROW
    )

    cluster.finish_input("x", row=None)
    cluster.run_workers(30)

    assert not cluster.table.outputs
