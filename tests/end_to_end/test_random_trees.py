"""Seeded random trees on a real cluster. Each table must be the one that its pipeline writes alone.

`HEADRACE_TEST_SEEDS=START:STOP` selects other seeds.
"""

import dataclasses
import os
import random

import pytest

import headrace as hr
from tests.support.random_pipelines import (
    OBJECT_SIZES,
    compute_expected_outcomes,
    generate_job,
    read_outcomes,
    wait_for_job,
)

SEEDS = range(*map(int, os.environ.get("HEADRACE_TEST_SEEDS", "0:6").split(":")))
MAX_INPUT_COUNT = 60
# A long path multiplies the rows of its flat_map stages.
MAX_FLAT_MAP_COUNT = 3


def draw_tree(seed, directory):
    """Return the items, and the stages and pipeline of each table. Some trees are refused."""
    rng = random.Random(f"tree {seed}")
    items, first_stages = generate_job(seed, directory)
    items = items[:MAX_INPUT_COUNT]
    source = hr.from_items(items)
    # The stages and the pipeline of each prefix of a path.
    prefixes, branches = [([], source)], []
    table_count = rng.randint(2, 4)
    while len(branches) < table_count:
        stages, pipeline = rng.choice(prefixes)
        # Seeds that are equal modulo 4 have the same profile.
        _, suffix = generate_job(seed + 4 * rng.randrange(1, 1000), directory)
        new_prefixes = []
        for stage in suffix[: rng.randint(0, 3)] if branches else first_stages[:4]:
            stage.options["name"] = f"stage{len(stages)}"
            stage.payload_sizes = [min(size, 300_000) for size in stage.payload_sizes]
            if any(earlier.kind == "flat_map" for earlier in stages):
                stage.max_row_count = 3
            stages, pipeline = [*stages, stage], stage.add_to_pipeline(pipeline)
            new_prefixes.append((stages, pipeline))
        table_path = directory / f"table{len(branches)}"
        branch = stages, pipeline.write_delta(table_path, max_error_rate=1)
        try:
            hr.combine(*(pipeline for _, pipeline in [*branches, branch]))
        except hr.ConfigurationError as error:
            assert "in order" in str(error)
            continue
        if not branches or sum(stage.kind == "flat_map" for stage in stages) <= MAX_FLAT_MAP_COUNT:
            prefixes += new_prefixes
            branches.append(branch)
    return items, branches


def run_job(mixed_cluster, pipeline, rng, **options):
    client, worker_pids = mixed_cluster
    status = wait_for_job(client.submit(pipeline, **options), worker_pids, rng)
    assert status.state == "succeeded", status
    return status


@pytest.mark.parametrize("seed", SEEDS)
def test_each_table_of_a_random_tree_matches_its_pipeline_alone(mixed_cluster, tmp_path, seed):
    for size in OBJECT_SIZES:
        (tmp_path / f"{size}.bin").write_bytes(random.Random(size).randbytes(size))
    items, branches = draw_tree(seed, tmp_path)
    pipelines = [pipeline for _, pipeline in branches]
    print(f"{len(items)} inputs", *pipelines, hr.combine(*pipelines).stage_names, sep="\n")
    rng = random.Random(f"order {seed}")
    first, last = rng.sample(pipelines, 2)

    run_job(mixed_cluster, first, rng, limit=1 + len(items) // 2)
    run_job(mixed_cluster, hr.combine(*pipelines), rng, limit=1 + len(items) // 3)
    run_job(mixed_cluster, last, rng, limit=1 + len(items) // 4)
    run_job(mixed_cluster, hr.combine(*pipelines), rng)

    for stages, pipeline in branches:
        copies = [dataclasses.replace(stage) for stage in stages]
        if stages:
            expected_outcomes = compute_expected_outcomes(items, copies)
            assert read_outcomes(tmp_path / pipeline.table_uri) == expected_outcomes
        assert run_job(mixed_cluster, pipeline, rng).skipped_count == len(items)
