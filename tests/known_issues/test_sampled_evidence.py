"""Verdicts of the failure policy that rest on a part of a job's inputs, units or rows."""

import pytest

from headrace.coordinator.attribution.error_rate import MINIMUM_OUTCOME_COUNT
from tests.coordinator.test_long_inputs import CanaryRunner, start_last_input
from tests.coordinator.test_row_identity import count_attempts
from tests.support.coordinator_harness import start_cluster
from tests.support.expected_failures import build_xfail_param


@pytest.mark.parametrize(
    "error_count", [100, build_xfail_param(300, reason="the first outcomes are the only sample")]
)
def test_invalid_first_inputs_do_not_exceed_the_error_rate_of_the_whole_job(error_count):
    cluster = start_cluster(10 * MINIMUM_OUTCOME_COUNT, "a", max_error_rate=0.2)
    cluster.report_bundle("a", cluster.request_lease("a", MINIMUM_OUTCOME_COUNT - error_count))

    cluster.request_lease("a", error_count)
    for _ in range(10):
        cluster.fail_held_inputs("a", kind="invalid")
        cluster.advance_time(0.1)

    assert cluster.get_status().state == "running"


# Not strict, since a sample can draw that unit.
@pytest.mark.xfail(strict=False, raises=AssertionError, reason="canaries run a sample of units")
@pytest.mark.parametrize("kind", ["crash", "timeout"])
def test_passing_crash_or_hang_of_one_unit_of_each_input_creates_no_entry(kind):
    runner = CanaryRunner(start_last_input(), kind=kind)
    runner.refused_units = {123}

    runner.run_job(60)

    assert not runner.cluster.table.errors


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="an input has at most 256 barriers")
def test_sixty_crashes_of_threads_at_different_rows_create_no_entry():
    def build_fields(count):
        return {"kind": "crash", "running_rows": (1000 * count, 1000 * count + 256)}

    assert count_attempts(build_fields) > 60
