"""Files that a stage writes or reads, whose role the engine cannot know."""

import subprocess

import pytest

import headrace as hr
from tests.end_to_end.test_stage_processes import read_columns


@pytest.mark.slow
@pytest.mark.xfail(strict=False, raises=AssertionError, reason="only the gate sees its opens")
def test_next_stage_reads_a_reused_file_as_it_was_at_the_yield(tmp_path):
    def write_frames(_row):
        for index in range(20):
            path = tmp_path / "frame"
            subprocess.run(["sh", "-c", f'printf {index} > "$0"', path], check=True)
            yield {"path": str(path)}

    def read_frame(row):
        with open(row["path"]) as file:
            return {"text": file.read()}

    # `max_concurrency` keeps the two stages from being fused.
    rows = hr.from_items([0]).flat_map(write_frames).map(read_frame, max_concurrency=1)
    with hr.LocalCluster(memory="768MiB", cpus=1, memory_enforcement="poll") as cluster:
        cluster.client.submit(rows.write_delta(tmp_path / "table")).wait(120)

    assert sorted(read_columns(tmp_path / "table")["text"]) == sorted(map(str, range(20)))
