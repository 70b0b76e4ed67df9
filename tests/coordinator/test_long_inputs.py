"""The failure policy of a job whose inputs have parts."""

import math
from collections import Counter

import pytest
from msgspec.structs import replace

from headrace.executor.runners.unit_ranges import select_omitted_ranges
from headrace.protocol.messages import control
from headrace.protocol.messages.failure import Failure
from headrace.protocol.messages.parts import PartId
from tests.support.coordinator_harness import RUN_ID, STAGES, start_cluster

SPLIT_STAGES = [replace(stage, is_splittable=stage.name == "decode") for stage in STAGES]
COMMITTED_COUNT = 8
LAST_POSITION = COMMITTED_COUNT
UNIT_COUNT = 1000


def start_last_input(stages=SPLIT_STAGES):
    """Return a cluster whose worker "a" holds the only input without an outcome."""
    cluster = start_cluster(COMMITTED_COUNT + 1, "a", stages=stages)
    cluster.request_lease("a", COMMITTED_COUNT + 1)
    cluster.report_bundle("a", range(COMMITTED_COUNT))
    cluster.advance_time(2)
    assert list(cluster.held["a"]) == [LAST_POSITION]
    return cluster


def store_part(cluster, start, worker_id="a"):
    part = PartId(LAST_POSITION, "key", "digest", start, start + 1)
    cluster.send_message(worker_id, control.ReportParts(RUN_ID, LAST_POSITION, [part]))


def wait_for_retry(cluster):
    """Return False if the job ends instead."""
    for _ in range(1000):
        if cluster.held["a"] or cluster.get_status().has_ended:
            return bool(cluster.held["a"])
        cluster.advance_time(0.5)
        cluster.request_lease("a", 1)
    raise AssertionError("the input has neither an attempt nor an outcome")


@pytest.mark.parametrize(
    ("kind", "attempt_count"),
    [
        ("error", 30),
        ("crash", 30),
        pytest.param("error", 1100, marks=pytest.mark.slow),
    ],
)
@pytest.mark.parametrize("is_report_late", [False, True])
def test_input_whose_attempts_each_store_a_part_gets_no_entry(kind, attempt_count, is_report_late):
    cluster = start_last_input()

    for index in range(attempt_count):
        if not is_report_late:
            store_part(cluster, index)
        cluster.passes_canaries = False
        cluster.report_failure("a", LAST_POSITION, kind=kind)
        if is_report_late:
            store_part(cluster, index)
        cluster.passes_canaries = True
        assert wait_for_retry(cluster), cluster.get_status().message
    cluster.report_bundle("a", [LAST_POSITION])
    cluster.advance_time(5)

    assert (cluster.get_status().state, cluster.table.errors) == ("succeeded", {})


@pytest.mark.parametrize(("kind", "expected_count"), [("error", 3), ("crash", 2), ("invalid", 2)])
def test_parts_after_a_failing_unit_do_not_delay_its_entry(kind, expected_count):
    cluster, attempt_count = start_last_input(), 0
    store_part(cluster, 0)

    while wait_for_retry(cluster):
        attempt_count += 1
        store_part(cluster, 1 + attempt_count)
        cluster.report_failure("a", LAST_POSITION, kind=kind)

    assert (list(cluster.table.errors), attempt_count) == ([LAST_POSITION], expected_count)


class CanaryRunner:
    """Runs the canaries, of `UNIT_COUNT` units each, and fails every attempt at the last input.

    Attributes:
        refused_units: The units of canaries that fail like that input.
        reaching_units: The units that have rows.
        unit_counts: How often each unit of any canary has run.
    """

    def __init__(self, cluster, **failure_fields):
        self.cluster, self.worker_id = cluster, "a"
        self.failure_fields = {"error_type": "ValueError", "success_age_s": 0.0} | failure_fields
        self.refused_units, self.reaching_units = set(), set(range(UNIT_COUNT))
        self.unit_counts = Counter()
        # The units of canaries after which each worker is lost and replaced.
        self.lifetime_count = self._remaining_count = math.inf
        cluster.passes_canaries = False

    def run_job(self, duration_s):
        cluster, end_s = self.cluster, self.cluster.time_s + duration_s
        while cluster.time_s < end_s and not cluster.get_status().has_ended:
            cluster.request_lease(self.worker_id, 1)
            if cluster.held[self.worker_id]:
                fields = self.failure_fields | {"worker_id": self.worker_id}
                cluster.report_failure(self.worker_id, LAST_POSITION, **fields)
            while requests := cluster.canaries[self.worker_id]:
                self._run_canaries(requests.pop(0))
                cluster.advance_time(0.5)
            cluster.advance_time(0.5)

    def _run_canaries(self, request):
        results = {}
        for position in request.positions:
            units = set(range(UNIT_COUNT))
            if shares := request.options.unit_shares.get(position):
                for item in select_omitted_ranges(shares, UNIT_COUNT, 1):
                    units -= set(range(item.start, item.stop))
            self._remaining_count = min(self._remaining_count, self.lifetime_count) - len(units)
            if self._remaining_count < 0:
                self.cluster.disconnect_worker(self.worker_id)
                self.worker_id, self._remaining_count = self.worker_id + "a", self.lifetime_count
                self.cluster.connect_worker(self.worker_id)
                return
            self.unit_counts.update(units)
            results[position] = "done" if units & self.reaching_units else "empty"
            if units & self.refused_units:
                fields = {"stage": "decode", "message": "", "worker_id": self.worker_id}
                results[position] = Failure(**fields | self.failure_fields)
        report = control.ReportCanaries(RUN_ID, request.group_id, results)
        self.cluster.send_message(self.worker_id, report)


@pytest.mark.parametrize(
    ("fields", "is_deterministic"),
    [
        ({"kind": "error"}, False),
        ({"kind": "crash"}, False),
        ({"kind": "timeout"}, False),
        ({"kind": "timeout", "may_be_outage": True, "is_cpu_bound": True}, False),
        ({"kind": "timeout", "may_be_outage": True}, True),
        ({"kind": "error", "may_be_outage": True}, True),
    ],
)
def test_entry_needs_only_a_few_units_of_canaries(fields, is_deterministic):
    stages = [replace(stage, is_deterministic=is_deterministic) for stage in SPLIT_STAGES]
    runner = CanaryRunner(start_last_input(stages), **fields)

    runner.run_job(60)

    assert list(runner.cluster.table.errors) == [LAST_POSITION]
    assert runner.unit_counts.total() < UNIT_COUNT / 10


def test_error_that_may_be_an_outage_needs_one_whole_check():
    runner = CanaryRunner(start_last_input(), may_be_outage=True)

    runner.run_job(60)

    assert list(runner.cluster.table.errors) == [LAST_POSITION]
    assert len(runner.unit_counts) == UNIT_COUNT
    assert runner.unit_counts.total() < 4 * UNIT_COUNT


@pytest.mark.parametrize(
    ("fields", "has_stored_part", "refused_unit"),
    [
        ({"may_be_outage": True}, False, 123),
        ({"may_be_outage": True, "kind": "timeout"}, False, 123),
        ({}, True, 123),
        ({}, False, 0),
        ({"kind": "crash"}, True, UNIT_COUNT - 1),
    ],
)
@pytest.mark.parametrize("lifetime_count", [math.inf, UNIT_COUNT // 2])
def test_outage_of_one_unit_of_each_input_creates_no_entry(
    fields, has_stored_part, refused_unit, lifetime_count
):
    runner = CanaryRunner(start_last_input(), **fields)
    runner.refused_units, runner.lifetime_count = {refused_unit}, lifetime_count
    if has_stored_part:
        store_part(runner.cluster, 0)

    runner.run_job(120)

    assert not runner.cluster.get_status().has_ended


def test_entry_follows_although_no_worker_outlives_a_whole_canary():
    runner = CanaryRunner(start_last_input(), may_be_outage=True)
    runner.lifetime_count = UNIT_COUNT // 2

    runner.run_job(120)

    assert list(runner.cluster.table.errors) == [LAST_POSITION]
    assert len(runner.unit_counts) == UNIT_COUNT


@pytest.mark.parametrize("lifetime_count", [math.inf, UNIT_COUNT // 2])
def test_canaries_run_whole_if_their_samples_do_not_reach_the_stage(lifetime_count):
    runner = CanaryRunner(start_last_input(), stage="embed", kind="crash")
    runner.reaching_units, runner.lifetime_count = {123}, lifetime_count

    runner.run_job(120)

    assert list(runner.cluster.table.errors) == [LAST_POSITION]


def test_failure_that_cannot_count_needs_no_whole_check():
    runner = CanaryRunner(start_last_input(), may_be_outage=True)
    runner.run_job(10)
    runner.failure_fields["is_executor_healthy"] = False

    runner.run_job(20)

    assert not runner.cluster.get_status().has_ended
    assert len(runner.unit_counts) < UNIT_COUNT


def test_intervals_between_concurrent_checks_double():
    cluster = start_last_input()
    for index in range(40):
        cluster.connect_worker(f"worker{index}")
    cluster.passes_canaries = False

    cluster.report_failure("a", LAST_POSITION, worker_id="a")
    cluster.advance_time(300, step_s=1)

    assert 1 < sum(map(len, cluster.canaries.values())) <= 6


@pytest.mark.parametrize("max_error_rate", [None, 1])
@pytest.mark.parametrize("row_keys", [[None, 0, 0, 7], [0] * 10], ids=["new_row", "new_part"])
def test_only_input_goes_on_while_its_crashes_move(row_keys, max_error_rate):
    cluster = start_cluster(1, "a", stages=SPLIT_STAGES, max_error_rate=max_error_rate)

    for index, row_key in enumerate([*row_keys, 8, 9, 10]):
        assert wait_for_retry(cluster), cluster.get_status().message
        if row_keys[0] is not None:
            part = PartId(0, "key", "digest", index, index + 1)
            cluster.send_message("a", control.ReportParts(RUN_ID, 0, [part]))
        cluster.report_failure("a", 0, kind="crash", row_key=row_key, success_age_s=0.0)

    assert wait_for_retry(cluster)


def test_crashes_that_stored_parts_have_passed_show_that_crashes_are_transient():
    cluster = start_last_input()

    for index, row_key in enumerate([5, 6, 7, 7, 8]):
        cluster.passes_canaries = False
        cluster.report_failure("a", LAST_POSITION, kind="crash", row_key=row_key)
        if index < 3:
            store_part(cluster, index)
        cluster.passes_canaries = True
        assert wait_for_retry(cluster)


@pytest.mark.parametrize("is_report_late", [False, True])
@pytest.mark.parametrize(
    ("row_keys", "expected_positions"),
    [([7] * 3, [LAST_POSITION]), ([key // 2 for key in range(2, 100)], [])],
    ids=["one_row", "each_row_twice"],
)
def test_parts_before_a_failing_row_do_not_delay_its_entry(
    row_keys, expected_positions, is_report_late
):
    cluster = start_last_input()

    for index, row_key in enumerate(row_keys):
        if not is_report_late:
            store_part(cluster, index)
        cluster.passes_canaries = False
        cluster.report_failure("a", LAST_POSITION, exact_row_key=row_key)
        if is_report_late:
            store_part(cluster, index)
        cluster.passes_canaries = True
        cluster.advance_time(1)
        wait_for_retry(cluster)

    assert list(cluster.table.errors) == expected_positions
