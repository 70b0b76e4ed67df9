import itertools

import pytest

from headrace.executor.instances import CurrentAttempt, StageInstance, StageInstances
from tests.executor.test_instances import (
    CachingFilter,
    CachingGenerator,
    Deduplicator,
    LoggingFilter,
    StageDriver,
    open_chain,
)
from tests.support.expected_failures import build_xfail_param


@pytest.mark.slow
@pytest.mark.xfail(strict=True, reason="no sample of calls tells a cache from a set of seen keys")
@pytest.mark.parametrize(
    ("stage_class", "max_load_count"),
    [(CachingFilter, 2), (CachingGenerator, 2), (LoggingFilter, 3)],
)
def test_model_with_a_cache_is_not_loaded_for_each_failure(stage_class, max_load_count):
    driver = StageDriver(stage_class, has_resources=True)

    assert [driver.count_output_rows(key, key % 2) for key in range(20)] == [1] * 20
    assert len(driver.references) <= max_load_count


@pytest.mark.xfail(strict=True, raises=ConnectionError, reason="each repetition has a new instance")
def test_filter_that_switches_to_a_fallback_after_its_first_error_recovers():
    class FallbackFilter:
        backend = "primary"

        def __call__(self, _row):
            if self.backend == "primary":
                self.backend = "fallback"
                raise ConnectionError
            return True

    with open_chain(lambda rows: rows.flat_map(lambda row: [row]).filter(FallbackFilter)) as run:
        assert run(1, 0, [1]) == [1]


@pytest.mark.parametrize(
    "has_client", [False, build_xfail_param(True, reason="a native object has no digest")]
)
@pytest.mark.slow
def test_model_with_a_native_client_is_not_loaded_for_each_failure(tmp_path, has_client):
    class Model:
        def __init__(self):
            with (tmp_path / "loads").open("a") as file:
                file.write("x")
            self.client = has_client and itertools.repeat("response")  # It is implemented in C.

        def __call__(self, row):
            if not (path := tmp_path / str(row["key"])).exists():
                path.touch()
                raise ConnectionError
            return True

    def build_stages(rows):
        return rows.flat_map(lambda row: [row]).filter(Model, resources={"gpu": 1})

    with open_chain(build_stages) as run:
        assert run(1, 0, range(3)) == [0, 1, 2]

    assert (tmp_path / "loads").read_text() == "x"


@pytest.mark.parametrize(
    "is_start", [True, build_xfail_param(False, reason="later segments share the main instance")]
)
def test_filter_keeps_a_row_whose_key_only_a_control_has_had(is_start):
    def call_stage(attempt, key):
        attempts.append(attempt)
        return stage.call_function({"key": key})

    attempts = []
    stage = StageInstances(
        lambda _: StageInstance(Deduplicator()), lambda: attempts[-1], has_resources=True
    )

    assert call_stage(CurrentAttempt(1, 0, is_control=True), "key")
    assert call_stage(CurrentAttempt(2, 1, is_control=False, is_start=is_start), "key")
