"""Checks and replays of long inputs with one row each, on workers that live for few inputs."""

import itertools

import pytest

from headrace.coordinator.replay.worker_checks import CHECKED_ROW_COUNT
from tests.support.replay_harness import STORED_ROW, ReplayCluster

INPUT_S = 10.0
LIFETIME_S = 3.7 * INPUT_S


def is_replaying(cluster):
    return "comparing a sample" in cluster.get_status().message


def run_generations(cluster, count):
    for index in range(count):
        cluster.replace_workers([f"worker-{index}"])
        cluster.run_workers(LIFETIME_S)
        if cluster.verdicts or not is_replaying(cluster):
            break


@pytest.mark.parametrize(("input_s", "expected_count"), [(INPUT_S, 1), (0.01, 4)])
def test_check_runs_further_inputs_only_if_they_are_short(input_s, expected_count):
    cluster = ReplayCluster(100, input_s).start_later_job(["a"])

    cluster.run_workers(INPUT_S + 1)

    assert cluster.is_admitted("a")
    assert cluster.replay_counts["a"][CHECKED_ROW_COUNT] == expected_count


def test_random_field_that_repeats_its_value_for_one_input_refuses_no_job():
    cluster, numbers = ReplayCluster(100, INPUT_S), itertools.count()
    cluster.compute_row = lambda _, position: {"value": next(numbers) if position else "other"}

    cluster.start_later_job(["a"]).run_workers(20 * INPUT_S)

    assert (cluster.is_admitted("a"), cluster.verdicts) == (True, [])


def test_changed_pipeline_is_refused_on_short_lived_workers():
    cluster = ReplayCluster(100, INPUT_S).start_later_job([])
    cluster.compute_row = lambda *_: {"value": "wrong"}

    run_generations(cluster, 4)

    assert cluster.verdicts == [("column 'value' differs",)]


def test_workers_that_die_during_their_checks_do_not_switch_the_check_off():
    cluster = ReplayCluster(100, INPUT_S).start_later_job([], sample_count=2)
    for index in range(20):
        cluster.replace_workers([f"worker-{index}"])
        cluster.run_workers(1)
    cluster.compute_row = lambda *_: {"value": "wrong"}

    cluster.replace_workers(["last"])
    cluster.run_workers(10 * INPUT_S)

    assert not cluster.is_admitted("last")
    assert cluster.get_status().unchecked_worker_count == 0


@pytest.mark.parametrize("has_date", [False, True])
def test_replay_of_16_inputs_passes_on_short_lived_workers(has_date):
    cluster, dates = ReplayCluster(10_000, INPUT_S).start_later_job([]), itertools.count()
    if has_date:
        cluster.compute_row = lambda *_: STORED_ROW | {"date": next(dates)}

    run_generations(cluster, 12)

    assert (is_replaying(cluster), cluster.get_status().state) == (False, "running")
    assert cluster.verdicts == []


def test_replay_on_short_lived_workers_finds_a_difference_in_its_last_input():
    cluster = ReplayCluster(10_000, INPUT_S).start_later_job([])
    cluster.compute_row = lambda _, position: {"value": "wrong" if position == 15 else "right"}

    run_generations(cluster, 12)
    cluster.replace_workers(["last"])
    cluster.run_workers(60 * INPUT_S)

    assert cluster.verdicts == [("column 'value' differs",)]


def test_large_cluster_shares_the_inputs_of_its_replay():
    cluster = ReplayCluster(3000, INPUT_S).start_later_job(map(str, range(30)))

    cluster.run_workers(5 * INPUT_S + 2)

    assert not is_replaying(cluster)
    assert sum(counts[None] for counts in cluster.replay_counts.values()) >= 16


@pytest.mark.parametrize("worker_ids", ["ab", "abc"])
@pytest.mark.parametrize("hanging_id", ["a", "b"])
def test_replay_ends_although_a_worker_with_a_share_of_its_inputs_hangs(worker_ids, hanging_id):
    cluster = ReplayCluster(10_000, 1.0).start_later_job(worker_ids)
    while not all(map(cluster.is_admitted, worker_ids)):
        cluster.run_workers(0.5)
    assert is_replaying(cluster)

    cluster.hanging_ids.add(hanging_id)
    cluster.run_workers(120)

    assert (is_replaying(cluster), cluster.get_status().state) == (False, "running")
