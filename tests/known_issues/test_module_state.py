import pytest

from tests.executor.test_instances import module, open_chain  # noqa: F401


@pytest.mark.xfail(strict=True, reason="a repeated call sees what its failed try has assigned")
def test_filter_that_fails_after_assigning_its_last_key_loses_no_row(module, tmp_path):  # noqa: F811
    check_last_key, marker_path = module.check_last_key, tmp_path / "failed"

    def check_and_fail(row):
        is_new = check_last_key(row)
        if not marker_path.exists():
            marker_path.touch()
            raise ConnectionError
        return is_new

    with open_chain(lambda rows: rows.flat_map(lambda row: [row]).filter(check_and_fail)) as run:
        assert run(1, 0, [1]) == [1]
