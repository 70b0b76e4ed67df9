import pytest

from tests.executor.test_instances import module, open_chain  # noqa: F401


@pytest.mark.xfail(strict=True, reason="only a module's containers of keys are reset")
def test_last_key_in_a_module_variable_loses_no_row(module):  # noqa: F811
    with open_chain(lambda rows: rows.filter(module.check_last_key)) as run:
        assert [run(attempt_id, 0, [1, 1]) for attempt_id in (1, 2)] == [[1], [1]]
