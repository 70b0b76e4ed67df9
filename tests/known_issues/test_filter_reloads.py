import pytest

from tests.executor.test_instances import (
    CachingFilter,
    CachingGenerator,
    LoggingFilter,
    StageDriver,
    open_chain,
)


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
