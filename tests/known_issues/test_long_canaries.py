"""An invalid input in a job whose committed inputs are all long."""

import pytest

import headrace as hr
from tests.support.split_stages import count_up, split_range

ROW_COUNT = 2000


@pytest.mark.slow
@pytest.mark.xfail(strict=False, raises=AssertionError, reason="a canary runs its whole input")
def test_invalid_input_does_not_repeat_a_whole_committed_input(tmp_path):
    def check_row(row):
        if row["index"] < 0:
            raise ValueError(f"index={row['index']} is negative")
        with (tmp_path / "calls").open("a") as file:
            file.write("x")
        return row

    items = [{"start": 0, "stop": ROW_COUNT}, {"start": -1, "stop": 0}]
    rows = hr.from_items(items).flat_map(count_up, split=split_range).map(check_row)

    with hr.LocalCluster(memory="768MiB", cpus=1) as cluster:
        cluster.client.submit(rows.write_delta(tmp_path / "table", max_error_rate=0.9)).wait(120)

    assert (tmp_path / "calls").stat().st_size < 2 * ROW_COUNT
