"""Copies of the `--state` of a running coordinator."""

import shutil

import pytest

from headrace.coordinator.runtime.fenced_state import FencedState
from tests.support.expected_failures import build_xfail_param


@pytest.mark.parametrize(
    "has_older_index", [False, build_xfail_param(True, reason="only the index confirms a record")]
)
def test_copy_has_the_jobs_of_its_records(tmp_path, has_older_index):
    directory, backup = tmp_path / "state", tmp_path / "backup"
    values = {f"jobs/{index:010}.msgpack": b"record" for index in range(2)}
    (state := FencedState(str(directory))).take_over()
    state.write_values({min(values): b"record"})
    if has_older_index:
        shutil.copytree(directory / "terms", backup / "terms")
    state.write_values({max(values): b"record"})
    skipped_names = ["terms"] * has_older_index
    shutil.copytree(
        directory, backup, ignore=shutil.ignore_patterns(*skipped_names), dirs_exist_ok=True
    )

    (copy := FencedState(str(backup))).take_over()

    assert copy.read_values() == values
