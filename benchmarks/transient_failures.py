"""Time each kind of stage without failures, and with a share of its calls raising at random.

Usage: python -m benchmarks.transient_failures [--failed-share S] [--repeats N]
"""

import argparse
import asyncio
import random
import tempfile
import time

import numpy as np

import headrace as hr

_CALL_S = 0.05
_ROWS_PER_INPUT = 20
# The inputs of a job of about 12 s.
_INPUT_COUNTS = {"map": 48, "map_batches": 750, "async": 1200}


def measure_job(stage_kind, failed_share):
    def generate_frames(row):
        return ({"frame": np.full(64, index)} for index in range(_ROWS_PER_INPUT))

    def check_response(rows):
        if random.SystemRandom().random() < failed_share:
            raise ConnectionError("connection reset by peer")
        return rows

    def call_service(rows):
        time.sleep(_CALL_S)
        return check_response(rows)

    async def await_service(row):
        await asyncio.sleep(_CALL_S)
        return check_response(row)

    input_count = _INPUT_COUNTS[stage_kind]
    frames = hr.from_items(range(input_count)).flat_map(generate_frames)
    pipeline = {
        "map": frames.map(call_service, max_concurrency=4),
        "map_batches": frames.map_batches(call_service, batch_size=64, max_concurrency=1),
        "async": frames.map(await_service, max_concurrency=100),
    }[stage_kind]
    with (
        tempfile.TemporaryDirectory() as directory,
        hr.LocalCluster(1, memory="2GiB", cpus=4) as cluster,
    ):
        start_s = time.monotonic()
        job = cluster.client.submit(pipeline.write_delta(f"{directory}/table"))
        status = job.wait(on_log=lambda record: None)
        elapsed_s = time.monotonic() - start_s
    assert (status.row_count, status.error_count) == (input_count * _ROWS_PER_INPUT, 0)
    return elapsed_s


def main():
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--failed-share", type=float, default=0.03)
    parser.add_argument("--repeats", type=int, default=3)
    arguments = parser.parse_args()
    for _ in range(arguments.repeats):
        for stage_kind in _INPUT_COUNTS:
            reference_s = measure_job(stage_kind, 0)
            elapsed_s = measure_job(stage_kind, arguments.failed_share)
            print(
                f"{stage_kind}: {reference_s:.1f} s, with failures {elapsed_s:.1f} s: "
                f"{1 - reference_s / elapsed_s:.1%} less throughput",
                flush=True,
            )


if __name__ == "__main__":
    main()
