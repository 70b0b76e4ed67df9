import os
from contextlib import nullcontext
from pathlib import Path
from unittest.mock import Mock

import numpy as np
import pytest

from headrace.batch.columns import Columns
from headrace.errors import StageContractError
from headrace.executor.failures.retries import RetryBudget, start_generator
from headrace.executor.state_checks.reused_files import ReusedFileGuard
from headrace.protocol.messages.executor import RunTask
from headrace.protocol.messages.job import StageSpec
from headrace.protocol.truncated_paths import TRUNCATED_PATHS_BYTES, TruncatedPaths


def create_guard(directory, *stage_names):
    """Return the guard of an executor whose last stage is running."""
    stages = [StageSpec(name=name, kind="map") for name in stage_names]
    return ReusedFileGuard(directory / "markers", stages, lambda: stage_names[-1], lambda _: None)


def write_file(guard, path, text):
    guard.observe_open(str(path), os.O_WRONLY | os.O_TRUNC)
    path.write_text(text)
    return {"path": path}


@pytest.mark.parametrize(
    ("text", "input_id", "attempt_id", "is_refused"),
    [("b", "x", 1, True), ("b", "y", 2, True), ("b", "x", 2, False), ("a", "y", 2, False)],
    ids=["same-attempt", "other-input", "retry", "same-content"],
)
def test_second_write_is_refused_if_it_changes_the_file_of_another_row(
    tmp_path, text, input_id, attempt_id, is_refused
):
    writer, path = create_guard(tmp_path, "write"), tmp_path / "file"
    writer.record_output(write_file(writer, path, "a"), "x", 1)
    writer.record_output(write_file(writer, path, text), input_id, attempt_id)

    with pytest.raises(StageContractError) if is_refused else nullcontext():
        create_guard(tmp_path, "read").observe_open(str(path), os.O_RDONLY)


def test_fused_stage_may_read_a_reused_file_until_its_rows_are_diverted(tmp_path):
    guard, path = create_guard(tmp_path, "write", "read"), tmp_path / "file"
    for text in "ab":
        guard.record_output(write_file(guard, path, text), "x", 1)
    guard.observe_open(str(path), os.O_RDONLY)

    guard.record_output(write_file(guard, path, "c"), "x", 1, stage_count=1)

    with pytest.raises(StageContractError):
        create_guard(tmp_path, "read").observe_open(str(path), os.O_RDONLY)


def test_generator_of_a_restarted_input_does_not_run_ahead_of_a_file_that_it_yields(tmp_path):
    guard = create_guard(tmp_path, "write")
    budget = RetryBudget(names_written_file=lambda row: bool(guard.list_written_paths(row)))
    budget.begin_task(RunTask(0, [], 1, is_retry=True))

    def write_frames(_row):
        return (write_file(guard, tmp_path / "file", text) for text in "abc")

    rows = start_generator(write_frames, budget, lambda: None, {})

    assert [row["path"].read_text() for row in rows] == ["a", "b", "c"]


def test_truncation_by_a_subprocess_counts_once_and_only_for_its_path(tmp_path, monkeypatch):
    monkeypatch.chdir(tmp_path)
    paths = TruncatedPaths(memoryview(bytearray(TRUNCATED_PATHS_BYTES)))
    guard = ReusedFileGuard(tmp_path / "markers", [], lambda: "write", lambda _: None, paths)
    row = {"path": "frame", "other_path": "other/frame", "text": "\ud800"}

    paths.add_path(os.path.abspath("frame"))

    assert guard.list_written_paths(row) == ["frame"]
    guard.record_output(row, "x", 1)
    assert guard.list_written_paths(row) == []


def test_stage_may_read_a_marked_file_that_its_subprocess_has_written(tmp_path):
    writer, path = create_guard(tmp_path, "write"), tmp_path / "file"
    for text in "ab":
        writer.record_output(write_file(writer, path, text), "x", 1)
    paths = TruncatedPaths(memoryview(bytearray(TRUNCATED_PATHS_BYTES)))
    reader = ReusedFileGuard(tmp_path / "markers", [], lambda: "read", lambda _: None, paths)

    paths.add_path(str(path))

    reader.observe_open(str(path), os.O_RDONLY)


@pytest.mark.parametrize(
    "convert_path",
    [lambda path: [path], lambda path: {"index": 0, "path": str(path)}, Path.as_uri],
    ids=["list", "dict", "uri"],
)
def test_path_is_found_in_a_list_a_dict_or_a_uri(tmp_path, convert_path):
    guard, path = create_guard(tmp_path, "write"), tmp_path / "frame 1"
    write_file(guard, path, "a")

    assert guard.list_written_paths({"value": convert_path(path), "empty": []}) == [str(path)]


def test_file_with_an_equal_start_and_end_is_compared_by_its_middle(tmp_path):
    writer, path = create_guard(tmp_path, "write"), tmp_path / "file"
    for text in "ab":
        writer.record_output(write_file(writer, path, text.center(100_000)), "x", 1)

    with pytest.raises(StageContractError):
        create_guard(tmp_path, "read").observe_open(str(path), os.O_RDONLY)


@pytest.mark.parametrize(("input_ids", "is_refused"), [("yx", False), ("zx", True)])
def test_batch_may_rewrite_the_files_of_retried_inputs(tmp_path, input_ids, is_refused):
    writer = create_guard(tmp_path, "write")
    for attempt_id, (names, batch_ids) in enumerate([("xy", "xy"), ("yx", input_ids)]):
        paths = [write_file(writer, tmp_path / name, str(attempt_id))["path"] for name in names]
        segments = [Mock(input_id=item, attempt_id=attempt_id, row_count=1) for item in batch_ids]
        columns = Columns(path=np.array(list(map(str, paths))), empty=np.empty((2, 0), object))
        writer.record_batch(columns, segments)

    with pytest.raises(StageContractError) if is_refused else nullcontext():
        create_guard(tmp_path, "read").observe_open(str(tmp_path / "y"), os.O_RDONLY)
