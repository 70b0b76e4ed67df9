"""Checks that the benchmark suite runs, and that it would notice wrong output."""

import json
import os
import subprocess
import sys
from dataclasses import replace

import pyarrow as pa
import pytest

from benchmarks.clips.dataset import generate_dataset
from benchmarks.clips.metrics import compute_lower_bound
from benchmarks.clips.spec import ClipGroup, ModelSpec, Workload
from benchmarks.clips.stages import compute_embedding, decode_frames
from benchmarks.clips.verification import count_violations
from benchmarks.harness.network import Link
from benchmarks.harness.topology import Worker
from benchmarks.harness.trial import REPOSITORY_ROOT

# Two clips of 10 frames each.
WORKLOAD = Workload(
    "",
    [Worker(4, 512, {"model": 2})],
    [ClipGroup(2, (1920, 1920), (1, 1), ((8, 8),))],
    model_input_size=(8, 8),
    embedding_length=4,
)


@pytest.fixture(scope="module")
def dataset(tmp_path_factory):
    return generate_dataset(WORKLOAD, 0, tmp_path_factory.mktemp("clips"))


@pytest.mark.parametrize(
    ("change_rows", "error_ids", "expected"),
    [
        (lambda rows: rows, [], {}),
        (lambda rows: rows[1:], [], {"partial": 1}),
        (lambda rows: rows[10:], [], {"missing": 1}),
        (lambda rows: rows + rows[:10], [], {"duplicated": 1}),
        (lambda rows: [rows[1], *rows[1:]], [], {"wrong_value": 1}),
        (lambda rows: rows, ["clip-00000000"], {"output_and_error": 1}),
        (lambda rows: rows[10:], ["clip-00000000"], {"valid_input_in_error_table": 1}),
        (lambda rows: rows, ["other"], {"unknown_input": 1}),
    ],
)
def test_verification_classifies_wrong_output(dataset, change_rows, error_ids, expected):
    rows = []
    for input_id, clip in dataset.clips.items():
        blob = (dataset.directory / clip.relative_path).read_bytes()
        rows += (
            {"input_id": input_id, "frame_index": index, "embedding": compute_embedding(frame, 4)}
            for index, frame in enumerate(decode_frames(blob, WORKLOAD))
        )
    batches = pa.Table.from_pylist(change_rows(rows)).to_batches()

    assert dict(count_violations(dataset, batches, error_ids)) == expected


@pytest.mark.parametrize(
    ("changes", "expected_s"),
    [
        ({}, 20 * 0.005 / 2),
        ({"models": (ModelSpec(load_s=1),)}, 1 + 20 * 0.005 / 2),
        ({"workers": [Worker(1, 512, {"model": 2})]}, 20 * 0.0055),
        ({"models": (ModelSpec(row_ms=0.01),)}, 10 * 0.0005),
        ({"store_link": Link(upload_bytes_per_s=16)}, 20),
    ],
)
def test_lower_bound_follows_the_most_loaded_resource(dataset, changes, expected_s):
    changed_dataset = replace(dataset, workload=replace(WORKLOAD, **changes))

    assert compute_lower_bound(changed_dataset) == pytest.approx(expected_s)


@pytest.mark.slow
@pytest.mark.skipif(len(os.sched_getaffinity(0)) < 2, reason="the smoke workload needs two cores")
def test_smoke_workload_has_no_violations(tmp_path):
    output_path = tmp_path / "results.jsonl"
    arguments = ["-m", "benchmarks", "smoke", "--repeats=1", "--seed=6", f"--output={output_path}"]

    subprocess.run([sys.executable, *arguments], cwd=REPOSITORY_ROOT, check=True, timeout=120)

    result = json.loads(output_path.read_text())
    assert (result["case"], result["violations"]) == ("smoke", {})
