import socket
import threading

import numpy as np
import pytest

from headrace.units import MIB
from tests.end_to_end.test_stage_state import build_rows, cluster, fail_once, run_job  # noqa: F401


@pytest.mark.slow
@pytest.mark.xfail(strict=True, raises=AssertionError, reason="its state has no checkpoint")
def test_transient_error_of_an_ordered_class_restarts_no_input(run_job, tmp_path):  # noqa: F811
    class Tracker:
        def __call__(self, row):
            if row["key"] == 3:
                fail_once(tmp_path / "failed")
            return [row]

    run_job(build_rows(tmp_path).flat_map(Tracker))

    assert (tmp_path / "attempts").read_text() == "x"


@pytest.mark.slow
@pytest.mark.xfail(strict=True, raises=AssertionError, reason="a repeated call needs a new process")
@pytest.mark.parametrize("method", ["filter", "flat_map"])
def test_transient_error_of_a_stage_that_binds_an_address_restarts_no_input(
    run_job,  # noqa: F811
    tmp_path,
    method,
):
    address = f"\0headrace-test-{hash(tmp_path)}"

    class ExclusiveStage:
        def __init__(self):
            self.server = socket.socket(socket.AF_UNIX)
            self.server.bind(address)

        def __call__(self, row):
            if row["key"] == 3:
                fail_once(tmp_path / "failed")
            return True if method == "filter" else [row]

    run_job(getattr(build_rows(tmp_path), method)(ExclusiveStage))

    assert (tmp_path / "attempts").read_text() == "x"


@pytest.mark.slow
@pytest.mark.xfail(strict=True, raises=AssertionError, reason="the row cannot be restored or sent")
@pytest.mark.parametrize("method", ["filter", "map"])
def test_transient_error_at_a_row_that_cannot_be_pickled_restarts_no_input(
    run_job,  # noqa: F811
    tmp_path,
    method,
):
    def add_value(row):
        return row | {"value": threading.Lock() if method == "filter" else (i for i in range(3))}

    def call_service(row):
        if row["key"] == 3:
            fail_once(tmp_path / "failed")
        return True if method == "filter" else row

    rows = getattr(build_rows(tmp_path).map(add_value), method)(call_service)
    run_job(rows.map(lambda row: {"key": row["key"]}))

    assert (tmp_path / "attempts").read_text() == "x"


@pytest.mark.slow
@pytest.mark.xfail(strict=True, raises=AssertionError, reason="the row exceeds `max_copy_bytes`")
def test_transient_error_at_a_large_row_does_not_restart_its_input_again(
    run_job,  # noqa: F811
    tmp_path,
):
    def add_frame(row):
        return row | {"frame": np.zeros(70 * MIB, np.uint8)}  # Over 1/16 of the budget of 1 GiB.

    def call_service(row):
        fail_once(tmp_path / f"failed-{row['key']}")
        return {"key": row["key"]}

    run_job(
        build_rows(tmp_path, row_count=2).map(add_frame).map(call_service, resources={"slot": 1})
    )

    assert (tmp_path / "attempts").read_text() in ("x", "xx")
