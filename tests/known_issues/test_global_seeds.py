import pytest

from tests.executor.test_seeding import run_executors  # noqa: F401


@pytest.mark.xfail(strict=True, reason="a draw may be for a name, which must be unique")
@pytest.mark.parametrize("weight", ["np.random.random()", "random.gauss()"])
def test_constructor_draws_from_the_seeded_global_generator(run_executors, weight):  # noqa: F811
    first, second = run_executors(f"self.weight = {weight}")

    assert first["weight"] == second["weight"]
