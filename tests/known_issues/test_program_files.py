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


@pytest.mark.slow
@pytest.mark.xfail(strict=False, raises=AssertionError, reason="see journal/bugs/reused-file.md")
@pytest.mark.parametrize("variant", ["directory", "open file", "unsampled", "many files", "nested"])
def test_reused_file_never_gives_a_row_other_content(tmp_path, variant):
    (frame_directory := tmp_path / "frames").mkdir()
    path = frame_directory / "0"
    value = {"directory": str(frame_directory), "nested": [[str(path)]]}.get(variant, str(path))
    padding = " " * 20_000 * (variant == "unsampled")

    def write_frames(_row):
        with path.open("a") as file:
            for index in range(20):
                if variant == "open file":
                    file.truncate(0)
                    print(index, file=file, flush=True)
                elif variant == "many files":
                    command = f"for name in $(seq 0 300); do echo {index} > $name; done"
                    subprocess.run(["sh", "-c", command], cwd=frame_directory, check=True)
                else:
                    path.write_text(f"{padding}{index:2}{padding * 4}")
                yield {"path": value}

    def read_frame(_row):
        return {"text": path.read_text().strip()}

    rows = hr.from_items([0]).flat_map(write_frames).map(read_frame, max_concurrency=1)
    with hr.LocalCluster(memory="768MiB", cpus=1) as cluster:
        try:
            cluster.client.submit(rows.write_delta(tmp_path / "table")).wait(120)
        except hr.JobFailedError:
            return

    assert sorted(read_columns(tmp_path / "table")["text"]) == sorted(map(str, range(20)))
