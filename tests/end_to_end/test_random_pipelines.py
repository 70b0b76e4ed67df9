"""Seeded random pipelines on a real cluster, compared with a serial loop.

Each stage derives a row's "key" from the checksum of its input row, so a value that is corrupted
between any two stages changes the output. `HEADRACE_TEST_SEEDS=START:STOP` selects other seeds.
"""

import os
import random

import psutil
import pytest

import headrace as hr
from tests.support.random_pipelines import (
    OBJECT_SIZES,
    compute_expected_outcomes,
    generate_job,
    read_outcomes,
    wait_for_job,
)

SEEDS = range(*map(int, os.environ.get("HEADRACE_TEST_SEEDS", "4:9").split(":")))


@pytest.mark.parametrize("seed", SEEDS)
def test_random_pipeline_matches_a_serial_loop(mixed_cluster, tmp_path, seed):
    client, worker_pids = mixed_cluster
    for size in OBJECT_SIZES:
        (tmp_path / f"{size}.bin").write_bytes(random.Random(size).randbytes(size))
    items, stages = generate_job(seed, tmp_path)
    print(f"{len(items)} inputs", *stages, sep="\n")
    pipeline = hr.from_items(items)
    for stage in stages:
        pipeline = stage.add_to_pipeline(pipeline)

    job = client.submit(pipeline.write_delta(tmp_path / "table", max_error_rate=1))
    status = wait_for_job(job, worker_pids, random.Random(f"kills {seed}"))

    assert status.state == "succeeded", status
    assert all(psutil.Process(pid).status() != psutil.STATUS_ZOMBIE for pid in worker_pids)
    assert read_outcomes(tmp_path / "table") == compute_expected_outcomes(items, stages)
