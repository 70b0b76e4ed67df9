import pytest

from tests.executor.test_instances import module, open_chain  # noqa: F401


@pytest.mark.xfail(strict=True, reason="all instances of a stage share its imported modules")
@pytest.mark.parametrize("name", ["ClassAttribute", "check_variable", "check_last_key"])
def test_filter_state_in_a_local_module_loses_no_row(module, name):  # noqa: F811
    with open_chain(lambda rows: rows.filter(getattr(module, name))) as run:
        assert [run(attempt_id, 0, [1, 1]) for attempt_id in (1, 2)] == [[1], [1]]
