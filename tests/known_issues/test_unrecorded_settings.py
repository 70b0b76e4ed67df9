"""Settings that the fingerprint cannot tell from others. See journal/bugs/unnamed-code.md."""

import datetime

import pytest

import headrace as hr
from tests.executor.test_seeding import run_executors  # noqa: F401


@pytest.mark.xfail(strict=False, reason="it has the type and value of a start time")
def test_setting_that_is_the_current_date_is_compared():
    cutoff = datetime.date.today().isoformat()

    pipeline = hr.from_items([1]).filter(lambda row: row["day"] < cutoff).write_delta("table")

    assert "process" not in pipeline.build_job_spec().stages[0].fingerprint["state of value cutoff"]


@pytest.mark.slow
@pytest.mark.xfail(strict=True, reason="an augmentation must differ between executors")
def test_weights_that_a_call_draws_are_equal_in_all_executors(run_executors):  # noqa: F811
    first, second = run_executors("pass")

    assert first["call_value"] == second["call_value"]
