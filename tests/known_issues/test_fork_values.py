"""A fork copies rows through the arena, where a linear pipeline may keep them in one executor."""

import threading

import pytest

import headrace as hr

pytestmark = pytest.mark.slow


@pytest.mark.xfail(strict=True, raises=hr.JobFailedError, reason="fusion ends at a fork")
def test_value_that_cannot_be_pickled_reaches_both_branches(tmp_path):
    rows = hr.from_items(range(3)).map(lambda _: {"lock": threading.Lock()})
    pipelines = [
        rows.map(lambda row: {"is_locked": row["lock"].locked()}).write_delta(tmp_path / name)
        for name in "ab"
    ]

    assert hr.combine(*pipelines).run(cpus=1, memory="768MiB").committed_count == 3
