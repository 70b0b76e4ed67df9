"""The triggers of bugs that have lost rows or stalled jobs, each with an exact expected table."""

import contextlib
import random
import shutil
import time
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path

import pyarrow.fs

import headrace as hr
from benchmarks.promise_check.targeted.cluster import CheckedCluster, build_inputs
from tests.support.minio_server import ACCESS_KEY, REGION, SECRET_KEY, MinioServer
from tests.support.node_processes import wait_until
from tests.support.shards import build_shard
from tests.support.tcp_proxy import Direction, TcpProxy

FRAME_COUNT = 6
# Above the 16 s after which a worker moves the inputs behind a call to another executor.
SLOW_CALL_S = 20
INVALID_INDEXES = range(50, 300, 40)


def decode_frames(row: dict):
    for frame_index in range(row.get("first", 0), row.get("stop", FRAME_COUNT)):
        yield {"index": row["index"], "value": row["index"] * 1000 + frame_index}


def list_frames(indexes, frame_count: int = FRAME_COUNT) -> dict[str, list[int]]:
    return {str(index): list(range(index * 1000, index * 1000 + frame_count)) for index in indexes}


def create_marker(path: Path) -> bool:
    """Return whether this call, of those in all processes, has created `path`."""
    with contextlib.suppress(FileExistsError):
        path.mkdir()
        return True
    return False


class SlowDeduplicator:
    """Drops the rows that it has seen, which are none unless it gets an input twice."""

    def __init__(self, directory: Path) -> None:
        self._directory, self._seen_values = directory, set()
        self._last_call_s = self._adjacent_count = 0

    def __call__(self, row: dict) -> bool:
        # Adjacent calls belong to one task, so other inputs precede the slow call in its task.
        is_adjacent = time.monotonic() - self._last_call_s < 0.0002
        self._adjacent_count = self._adjacent_count + 1 if is_adjacent else 0
        time.sleep(0.001)
        marker_path = self._directory / f"slow-{len(self._seen_values) // 2000}"
        if self._adjacent_count > 2 * FRAME_COUNT and create_marker(marker_path):
            time.sleep(SLOW_CALL_S)
        is_new = row["value"] not in self._seen_values
        self._seen_values.add(row["value"])
        self._last_call_s = time.monotonic()
        return is_new


def check_slow_calls(cluster: CheckedCluster) -> None:
    cluster.start_nodes()
    frames = build_inputs(1000).flat_map(decode_frames)
    options = {"fn_constructor_args": (cluster.directory,), "max_concurrency": 1}
    cluster.run_job("P1", frames.filter(SlowDeduplicator, **options))
    cluster.compare_values("a call was slow", any(cluster.directory.glob("slow-*")), True)
    cluster.compare_table("P1: a stage remembers rows", list_frames(range(1000)))


def fail_once(row: dict, directory: Path, period: int) -> list[dict]:
    if row["value"] % period == 0 and create_marker(directory / f"failed-{row['value']}"):
        raise RuntimeError("the service is overloaded")
    return [row]


def validate_row(row: dict) -> dict:
    if row["index"] in INVALID_INDEXES:
        raise ValueError("the row is invalid")
    return row


def validate_on_thread(row: dict) -> dict:
    """Raise an exception that forms a reference cycle with `future`."""
    with ThreadPoolExecutor(1) as pool:
        future = pool.submit(validate_row, row)
        return future.result()


def check_child_retries(cluster: CheckedCluster) -> None:
    """A `flat_map` repeats a call in a second process, and the next stage fails for its rows."""
    cluster.start_nodes()
    frames = build_inputs(300).flat_map(decode_frames)
    retried = frames.flat_map(fail_once, fn_args=(cluster.directory, 2000))
    cluster.run_job("P1", retried.map(validate_on_thread))
    expected = list_frames(index for index in range(300) if index not in INVALID_INDEXES)
    cluster.compare_table("P2: retries in a child", expected, map(str, INVALID_INDEXES))


def split_frames(row: dict):
    return ({**row, "first": first, "stop": first + 1} for first in range(400))


def decode_unreliably(row: dict):
    if random.SystemRandom().random() < 0.05:
        raise RuntimeError("the service is overloaded")
    yield from decode_frames(row)


def check_failing_parts(cluster: CheckedCluster) -> None:
    cluster.start_nodes()
    cluster.run_job("P4", build_inputs(3).flat_map(decode_unreliably, split=split_frames))
    cluster.compare_table("P1: transient errors in parts", list_frames(range(3), 400))


def copy_label(row: dict, directory: Path) -> dict:
    """Block for a label other than "old" until the directory "resume-LABEL" exists."""
    label = bytes(row["txt"]).decode()
    if label != "old":
        create_marker(directory / f"started-{label}")
        wait_until((directory / f"resume-{label}").is_dir)
    return {"value": label}


def check_changed_shards(cluster: CheckedCluster) -> None:
    """A shard is rewritten, and all workers reconnect while they deliver its samples."""
    directory, outbound = cluster.directory, Direction()
    (directory / "shards").mkdir()
    proxy = TcpProxy(cluster.address, outbound, Direction())
    cluster.callback(proxy.close)
    cluster.start_nodes(3, f"--coordinator={proxy.address}")
    samples = hr.read_webdataset(str(directory / "shards")).map(copy_label, fn_args=(directory,))
    expected = {}
    for name, label in zip("01111", ("old", "old", "first", "second", "third"), strict=True):
        path = directory / "shards" / f"{name}.tar"
        path.write_bytes(build_shard({f"{index}.txt": label.encode() for index in range(3)}))
        expected |= {f"{path}/{index}": [label] for index in range(3)}
        job = cluster.submit_job(samples)
        if label != "old":
            wait_until((directory / f"started-{label}").is_dir)
            wait_until(lambda job=job: not job.get_status().message)
            outbound.block_traffic()
            proxy.reset_connections()
            create_marker(directory / f"resume-{label}")
            time.sleep(1.5)
            outbound.allow_traffic()
        cluster.wait_for_job("P4", job)
        cluster.compare_table(f"P1: a changed shard with label {label}", expected)


def check_restored_store(cluster: CheckedCluster) -> None:
    """A bucket returns to a backup before a job's first commit, and later jobs must resume."""
    directory = cluster.directory
    store = MinioServer(shutil.which("minio"), directory)
    cluster.callback(store.close)
    cluster.table_uri = f"{store.create_bucket()}/table"
    cluster.storage_options = store.environment
    cluster.environment |= store.environment
    file_system = pyarrow.fs.S3FileSystem(
        endpoint_override=store.endpoint,
        access_key=ACCESS_KEY,
        secret_key=SECRET_KEY,
        region=REGION,
    )
    table_path = cluster.table_uri.removeprefix("s3://")

    def list_paths() -> list[str]:
        entries = file_system.get_file_info(pyarrow.fs.FileSelector(table_path, recursive=True))
        return [entry.path for entry in entries if entry.is_file]

    def build_stages(*labels: str) -> hr.Pipeline:
        items = [{"id": label, "txt": label.encode()} for label in labels]
        return hr.from_items(items, id_column="id").map(copy_label, fn_args=(directory,))

    cluster.start_nodes()
    cluster.run_job("P1", build_stages("old"))
    backup = {path: file_system.open_input_stream(path).read() for path in list_paths()}
    job = cluster.submit_job(build_stages("old", "new"))
    wait_until(lambda: (directory / "started-new").is_dir() and not job.get_status().message)
    for path in list_paths():
        file_system.delete_file(path)
    for path, content in backup.items():
        with file_system.open_output_stream(path) as stream:
            stream.write(content)
    create_marker(directory / "resume-new")
    cluster.wait_for_job("a job fails if its table is restored without its ticket", job, "failed")
    cluster.run_job("P4: the job after a restore", build_stages("old", "new"))
    cluster.compare_table("P1: a restored store", {"old": ["old"], "new": ["new"]})
    cluster.run_command("a restored table is valid", "verify", cluster.table_uri)


def embed_slowly(batch: dict) -> dict:
    time.sleep(0.002 * len(batch["value"]))
    return {"value": batch["value"]}


def check_mass_losses(cluster: CheckedCluster) -> None:
    """A third of the workers is killed and replaced five times, 10 s apart."""
    options, input_count = ("--resource=model=1", "--memory=512MiB"), 40_000
    workers = cluster.start_nodes(6, *options)
    frames = build_inputs(input_count).flat_map(decode_frames)
    job = cluster.submit_job(frames.map_batches(embed_slowly, resources={"model": 1}))
    wait_until(lambda: job.get_status().committed_count)
    generator = random.Random(0)
    for _ in range(5):
        cluster.compare_values("the job runs at a loss", job.get_status().state, "running")
        for index in generator.sample(range(len(workers)), len(workers) // 3):
            workers[index].kill()
            workers[index] = cluster.start_worker(*options)
        time.sleep(10)
    cluster.wait_for_job("P4", job)
    cluster.compare_table("P1: repeated mass loss", list_frames(range(input_count)))
    lost_count = sum(event.kind == "worker_lost" for event in job.get_history().events)
    cluster.compare_values("P4: workers lost beyond the killed ones", max(lost_count - 10, 0), 0)
