import pytest

from tests.executor.test_seeding import run_executors  # noqa: F401


@pytest.mark.xfail(strict=True, reason="a drawn integer may be a name, which must be unique")
def test_integer_from_the_seeded_generator_is_equal_in_all_executors(run_executors):  # noqa: F811
    first, second = run_executors("self.salt = random.getrandbits(64)")

    assert first["salt"] == second["salt"]
