"""Measure each kind of source and store through the public interface.

    python -m benchmarks.sources start --input-count 40000000 --kinds parquet delta
    python -m benchmarks.sources fetch --input-count 5000 --size-bytes 10000 --kinds s3 gs az
    python -m benchmarks.sources segment --size-bytes 2000000000

`start` is the time of `take`, and from building a pipeline to its first commit. `fetch` is the time
of `take` and of a whole job, and the CPU time of its worker. `segment` counts the bytes that S3
sends for 10 s of a video.
Buckets are in MinIO and the emulators of .ci/install-emulators, which must be on PATH.
"""

import argparse
import json
import os
import shutil
import subprocess
import tempfile
import time
from concurrent.futures import ThreadPoolExecutor
from contextlib import ExitStack, closing, suppress
from functools import partial
from pathlib import Path

import numpy as np
import psutil
import pyarrow as pa
import pyarrow.compute as pc
import pyarrow.csv
import pyarrow.parquet as pq
from deltalake import write_deltalake

import headrace as hr
from headrace.storage.store import open_store
from tests.support.cloud_emulators import AzureEmulator, GcsEmulator
from tests.support.minio_server import MinioServer

REPEAT_COUNT = 3
CHUNK_ROW_COUNT = 1_000_000
FILES_PER_DIRECTORY = 1000
SEGMENT_S = 10
VIDEO_BYTES_PER_S = 1_000_000


def generate_rows(input_count):
    for start in range(0, input_count, CHUNK_ROW_COUNT):
        row_count = min(CHUNK_ROW_COUNT, input_count - start)
        text = os.urandom(12 * row_count).hex().encode()
        ids = pa.array(np.frombuffer(text, "S24")).cast(pa.string())
        uris = pc.binary_join_element_wise("s3://studio/clips/", ids, ".mp4", "")
        yield pa.table({"id": ids, "uri": uris, "duration_s": np.random.random(row_count)})


def create_source(kind, input_count, directory):
    """Write `input_count` inputs, and return a function that starts a pipeline from them."""
    path = directory / f"inputs.{kind}"
    for index, rows in enumerate(generate_rows(input_count)):
        if kind == "partitioned-delta":
            rows = rows.append_column("day", pa.repeat(index, len(rows)))
        if kind.endswith("delta"):
            write_deltalake(path, rows, mode="append", partition_by=rows.column_names[3:] or None)
            continue
        path.mkdir(exist_ok=True)
        part_path = path / f"{index}.{kind}"
        if kind == "parquet":
            pq.write_table(rows, part_path, compression="zstd")
        elif kind == "csv":
            pyarrow.csv.write_csv(rows, part_path)
        elif kind == "jsonl":
            part_path.write_text("\n".join(map(json.dumps, rows.to_pylist())))
        else:
            for row_index, name in enumerate(rows["id"].to_pylist()):
                parent = part_path / str(row_index // FILES_PER_DIRECTORY)
                parent.mkdir(parents=True, exist_ok=True)
                (parent / name).touch()
    if kind == "files":
        return partial(hr.read_files, path)
    return partial(hr.read_delta if "delta" in kind else hr.read_manifest, path, id_column="id")


def create_bucket(kind, directory, cleanup):
    if kind == "local":
        return str(directory / "bucket")
    server_type, program = {
        "s3": (MinioServer, "minio"),
        "gs": (GcsEmulator, "fake-gcs-server"),
        "az": (AzureEmulator, "azurite-blob"),
    }[kind]
    server = cleanup.enter_context(closing(server_type(shutil.which(program), directory)))
    os.environ |= server.environment if kind == "s3" else server.build_environment(server.endpoint)
    return server.create_bucket()


def wait_for_model(row):
    time.sleep(0.001)
    return {"score": 1.0}


def measure_take(pipeline):
    start_s = time.monotonic()
    assert len(pipeline.take(5)) == 5
    return {"take_s": round(time.monotonic() - start_s, 2)}


def measure_start(kind, options, directory, cleanup):
    start_pipeline = create_source(kind, options.input_count, directory)
    for index in range(REPEAT_COUNT):
        yield measure_take(start_pipeline().map(wait_for_model))
        with hr.LocalCluster(1, memory="2GiB", cpus=2) as cluster:
            start_s = time.monotonic()
            pipeline = start_pipeline().map(wait_for_model).write_delta(directory / str(index))
            job = cluster.client.submit(pipeline)
            while not (status := job.get_status()).committed_count:
                assert status.state != "failed", status
                time.sleep(0.05)
            yield {"first_commit_s": round(time.monotonic() - start_s, 1)}
            job.cancel()


def measure_cpu_time(process_id):
    root, cpu_s = psutil.Process(process_id), 0.0
    for process in [root, *root.children(recursive=True)]:
        with suppress(psutil.NoSuchProcess):
            cpu_s += sum(process.cpu_times()[:4])
    return cpu_s


def measure_fetch(kind, options, directory, cleanup):
    bucket_uri = create_bucket(kind, directory, cleanup)
    store, content = open_store(f"{bucket_uri}/inputs"), os.urandom(options.size_bytes)
    with ThreadPoolExecutor(8) as pool:
        list(pool.map(lambda index: store.put(str(index), content), range(options.input_count)))
    source = hr.read_files(f"{bucket_uri}/inputs").fetch()
    pipeline = source.map(lambda row: {"is_correct": row["data"] == content or 1 / 0})
    for index in range(REPEAT_COUNT):
        yield measure_take(pipeline)
        with hr.LocalCluster(1, memory="2GiB", cpus=2) as cluster:
            start_s, start_cpu_s = time.monotonic(), measure_cpu_time(cluster.process_ids[1])
            status = cluster.client.submit(pipeline.write_delta(f"{bucket_uri}/{index}")).wait()
            assert status.committed_count == options.input_count, status
            cpu_s = measure_cpu_time(cluster.process_ids[1]) - start_cpu_s
            yield {"wall_s": round(time.monotonic() - start_s, 1), "worker_cpu_s": round(cpu_s, 1)}


def write_video(path, size_bytes):
    """Write H.264 with audio by repeating one minute, and return its duration."""
    minute_path, minute_count = path.with_stem("minute"), size_bytes // (60 * VIDEO_BYTES_PER_S)
    commands = [
        "-f lavfi -i testsrc2=size=320x180:rate=25,noise=alls=60:allf=t -f lavfi -i sine -t 60 "
        f"-c:v libx264 -preset ultrafast -g 50 -b:v {8 * VIDEO_BYTES_PER_S} {minute_path}",
        f"-stream_loop {minute_count - 1} -i {minute_path} -c copy {path}",
    ]
    for command in commands:
        subprocess.run(["ffmpeg", "-v", "error", *command.split()], check=True)
    return 60 * minute_count


def measure_segment(kind, options, directory, cleanup):
    bucket_uri = create_bucket("s3", directory, cleanup)
    (server,) = [child for child in psutil.Process().children() if "minio" in child.name()]
    duration_s = write_video(directory / "video.mp4", options.size_bytes)
    size_bytes = (directory / "video.mp4").stat().st_size
    writer = open_store(bucket_uri).open_writer("video.mp4", directory)
    (directory / "video.mp4").replace(writer.local_path)
    writer.commit()
    for index, start_s in enumerate(np.random.uniform(0, duration_s - SEGMENT_S, REPEAT_COUNT)):
        item = {"uri": f"{bucket_uri}/video.mp4", "start": start_s, "end": start_s + SEGMENT_S}
        frames = hr.from_items([item]).fetch().decode_video(start_column="start", end_column="end")
        pipeline = frames.map(lambda row: {"mean": row["frame"].mean()})
        sent_bytes = server.io_counters().write_chars
        status = pipeline.write_delta(directory / str(index)).run(memory="1GiB", cpus=2)
        yield {
            "object_bytes": size_bytes,
            "segment_bytes": size_bytes * SEGMENT_S // duration_s,
            "sent_bytes": server.io_counters().write_chars - sent_bytes,
            "row_count": status.row_count,
        }


def main():
    measurements = {"start": measure_start, "fetch": measure_fetch, "segment": measure_segment}
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("measurement", choices=measurements)
    parser.add_argument("--kinds", nargs="+", default=["s3"])
    parser.add_argument("--input-count", type=int, default=1000)
    parser.add_argument("--size-bytes", type=int, default=10_000)
    parser.add_argument("--directory", help="where to create the inputs")
    options = parser.parse_args()
    for kind in options.kinds:
        with ExitStack() as cleanup:
            directory = cleanup.enter_context(tempfile.TemporaryDirectory(dir=options.directory))
            for result in measurements[options.measurement](
                kind, options, Path(directory), cleanup
            ):
                print(json.dumps({"kind": kind, **result}), flush=True)


if __name__ == "__main__":
    main()
