import pytest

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
