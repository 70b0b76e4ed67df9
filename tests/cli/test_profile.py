"""`headrace profile` with a real cluster and the real py-spy."""

import asyncio
import re
import time
from collections import Counter
from concurrent.futures import ThreadPoolExecutor
from contextlib import contextmanager, suppress
from xml.etree import ElementTree

import psutil
import pytest

import headrace as hr
from headrace.cli.flame_graph import render_flame_graph
from tests.support.commands import run_headrace
from tests.support.node_processes import TIMEOUT_S, wait_until

TOKEN = "token-of-the-test-cluster-0123456789"
ITEMS = hr.from_items(range(100_000))


def build_functions():
    """Return functions that the workers get by value."""

    def resize_frame(row):
        end_s = time.monotonic() + 0.02
        while time.monotonic() < end_s:
            pass
        return row

    def score_frame(row):
        time.sleep(0.02)
        return row

    def embed_batch(batch):
        time.sleep(0.1)
        return batch

    async def caption_frame(row):
        time.sleep(0.05)
        await asyncio.sleep(0)
        return row

    return resize_frame, score_frame, embed_batch, caption_frame


RESIZE, SCORE, EMBED, CAPTION = build_functions()


@pytest.fixture(scope="module")
def cluster():
    with hr.LocalCluster(memory="1GiB", cpus=2, token=TOKEN) as cluster:
        yield cluster


@pytest.fixture
def run_profile(cluster, tmp_path):
    def run_profile(job, *arguments, token=TOKEN, **options):
        variables = {"HEADRACE_ADDRESS": cluster.address, "HEADRACE_TOKEN": token}
        return run_headrace(tmp_path, "profile", job.job_id, *arguments, **variables, **options)

    return run_profile


@contextmanager
def run_job(cluster, pipeline):
    """Yield the job once all of its tables have rows."""
    job = cluster.client.submit(pipeline)
    try:
        wait_until(lambda: all(table.row_count for table in job.get_status().tables.values()))
        yield job
    finally:
        job.cancel()


def read_function_names(path):
    """Return the functions with over 5% of the samples. py-spy can misread a stack that changes."""
    shares = Counter()
    for title in ElementTree.parse(path).iterfind(".//{*}title"):
        # A misread name can be empty or contain a line break.
        name, share = re.fullmatch(r"(?s)(\S*).* ([\d.]+)%", title.text).groups()
        shares[name.rpartition(".")[2]] += float(share)
    return {name for name, share in shares.items() if share > 5}


def test_flame_graph_of_a_fused_stage_has_only_that_stage(cluster, run_profile, tmp_path):
    pipeline = ITEMS.map(RESIZE, timeout_s=5).map(SCORE, name="score", timeout_s=5)
    with run_job(cluster, pipeline.write_delta(tmp_path / "table")) as job:
        result = run_profile(job, "--stage=resize_frame", "--duration=6")
        run_profile(job, "--stage=score", "--duration=3", "--output=score.svg")
        status = job.get_status()

    names = {"resize_frame", "score_frame"}
    assert read_function_names(tmp_path / "profile.svg") & names == {"resize_frame"}
    assert read_function_names(tmp_path / "score.svg") & names == {"score_frame"}
    assert "resize_frame (" in result.stdout
    assert (status.error_count, status.repeated_count, status.message) == (0, 0, "")
    assert status.event_counts.keys() == {"job_submitted", "job_started", "worker_joined"}
    assert status.peak_memory_share <= 1


def test_each_stage_of_a_job_with_several_tables_can_be_profiled(cluster, run_profile, tmp_path):
    frames = ITEMS.map(RESIZE)
    pipeline = hr.combine(
        # With the plan's batch size, seconds can pass between two calls.
        frames.map_batches(EMBED, batch_size=2).write_delta(tmp_path / "embeddings"),
        frames.map(CAPTION).write_delta(tmp_path / "captions"),
    )
    names = {"resize_frame", "embed_batch", "caption_frame"}

    def profile_stage(name):
        run_profile(job, f"--stage={name}", "--duration=3", f"--output={name}.svg")
        return read_function_names(tmp_path / f"{name}.svg") & names

    with run_job(cluster, pipeline) as job, ThreadPoolExecutor() as pool:
        assert list(pool.map(profile_stage, sorted(names))) == [{name} for name in sorted(names)]
        assert job.get_status().error_count == 0


def test_profile_waits_for_the_next_call_of_an_idle_stage(cluster, run_profile, tmp_path):
    def emit_rarely(_):
        while True:
            yield {"value": 1}
            yield {"value": 2}
            time.sleep(10)

    def embed_batch(batch):
        time.sleep(3)
        return batch

    rows = hr.from_items([0]).flat_map(emit_rarely).map_batches(embed_batch, batch_size=4)
    job = cluster.client.submit(rows.write_delta(tmp_path / "table"))
    try:
        wait_until(lambda: any(stage.mean_batch_rows for stage in job.get_status().stages[1:]))
        run_profile(job, "--stage=embed_batch", "--duration=1")
    finally:
        job.cancel()

    assert "embed_batch" in read_function_names(tmp_path / "profile.svg")


def test_frame_names_stay_text():
    name = "<script>a & b</script>\x00"

    image = ElementTree.fromstring(render_flame_graph(name, [((name,), 1)]))

    assert {item.tag.partition("}")[2] for item in image.iter()} == {
        "svg",
        "g",
        "rect",
        "text",
        "title",
    }


def test_invalid_request_names_its_cause(cluster, run_profile, tmp_path):
    def read_error(*arguments, expected_code=1, **options):
        return run_profile(job, *arguments, expected_code=expected_code, **options).stderr

    with run_job(cluster, ITEMS.map(SCORE).write_delta(tmp_path / "table")) as job:
        assert "has the stages ['score_frame', 'write'], not 'x'" in read_error("--stage=x")
        assert "no executor on worker 'y'" in read_error("--stage=score_frame", "--worker=y")
        assert "token" in read_error("--stage=score_frame", token=f"another-{TOKEN}")
        assert "writable" in read_error("--stage=x", "--output=no/a.svg", expected_code=2)

    assert "is not running (cancelled)" in read_error("--stage=score_frame")
    assert not (tmp_path / "profile.svg").exists()


def list_profiler_pids():
    names = {child.pid: child.as_dict(["name"])["name"] for child in list_descendants()}
    return {pid for pid, name in names.items() if name == "py-spy"}


def list_descendants():
    return psutil.Process().children(recursive=True)


def test_end_of_the_job_returns_the_samples_so_far(cluster, tmp_path):
    def count_profiler_runs():
        with suppress(psutil.NoSuchProcess):
            pids.update(list_profiler_pids())
        return len(pids)

    pids = set()
    with ThreadPoolExecutor() as pool:
        with run_job(cluster, ITEMS.map(SCORE).write_delta(tmp_path / "table")) as job:
            future = pool.submit(job.sample_stacks, "score_frame", 600)
            wait_until(lambda: count_profiler_runs() >= 3)
        samples = future.result(TIMEOUT_S)

    assert 1 <= samples.duration_s < 600
    assert any("score_frame" in stack[-1] for stack, _ in samples.stacks)
    assert not pids & {child.pid for child in list_descendants()}
