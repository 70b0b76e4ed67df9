import pytest

from tests.pipeline.test_program_values import build_job  # noqa: F401


@pytest.mark.xfail(strict=True, reason="each executor has its own global generators")
def test_constructor_draws_from_the_seeded_global_generator(build_job):  # noqa: F811
    run_stages = build_job(
        """
        np.random.seed(0)
        class stage:
            def __init__(self): self.weight = np.random.random()
            def __call__(self, row): return self.weight
        """
    )

    assert run_stages() == run_stages()
