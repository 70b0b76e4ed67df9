"""Fetch, decode, resize, embed and write, checked against a serial loop."""

import contextlib
import os
import signal
import subprocess
import sys

import deltalake
import duckdb
import numpy as np
import polars

import headrace as hr
from headrace.media import synthetic
from headrace.worker.runtime.options import MINIMUM_MEMORY_BYTES
from tests.support.memory_sampler import MemorySampler


def build_pipeline(clips, directory):
    for input_id, clip in clips.items():
        (directory / f"{input_id}.clip").write_bytes(clip.encode())
    manifest_path = directory / "manifest.csv"
    manifest_path.write_text("id,uri\n" + "".join(f"{key},{key}.clip\n" for key in clips))
    return (
        hr.read_manifest(manifest_path, id_column="id", uri_column="uri")
        .fetch()
        .flat_map(synthetic.decode)
        .map(synthetic.resize)
        .map_batches(
            synthetic.Model, name="embed", resources={"model": 1}, fn_constructor_args=(20_000,)
        )
        .write_delta(directory / "table")
    )


def describe_clips(count):
    generator = synthetic.ClipGenerator(seed=1, frame_size=(90, 160))
    return {f"{index:03}": generator.describe_clip(str(index)) for index in range(count)}


def verify_table(table, clips):
    table = table.sort_by([("input_id", "ascending"), ("row_index", "ascending")])
    expected_ids = [key for key in sorted(clips) for _ in range(clips[key].frame_count)]
    expected = np.concatenate([clips[key].compute_expected_embeddings() for key in sorted(clips)])
    assert table["input_id"].to_pylist() == expected_ids
    assert np.array_equal(table["embedding"].to_pylist(), expected)


def test_other_tools_read_the_output(tmp_path):
    clips = describe_clips(40)

    status = build_pipeline(clips, tmp_path).run(workers=2, memory="768MiB")

    assert (status.committed_count, status.error_count) == (40, 0)
    dataset = deltalake.DeltaTable(tmp_path / "table").to_pyarrow_dataset()
    verify_table(dataset.to_table(), clips)
    verify_table(polars.read_delta(str(tmp_path / "table")).to_arrow(), clips)
    verify_table(duckdb.from_arrow(dataset).to_arrow_table(), clips)


def test_clip_of_twenty_budgets_passes_five_workers_with_one_stage_each(tmp_path):
    clips = describe_clips(20)
    frame_count = 20 * MINIMUM_MEMORY_BYTES // (720 * 1280 * 3) + 1
    clips["long"] = synthetic.Clip(
        seed=2, frame_count=frame_count, frame_size=(720, 1280), expansion=500
    )
    pipeline = build_pipeline(clips, tmp_path)

    with hr.LocalCluster() as cluster, contextlib.ExitStack() as cleanup:
        os.kill(cluster.process_ids[1], signal.SIGINT)
        client = hr.Client(cluster.address, token=cluster.token)
        samplers = []
        for stage_name in pipeline.stage_names:
            options = f"--memory={MINIMUM_MEMORY_BYTES} --cpus=1 --resource=model=1"
            command = f"worker --coordinator={cluster.address} --stages={stage_name} {options}"
            process = subprocess.Popen(
                [sys.executable, "-m", "headrace", *command.split()],
                env=os.environ | {"HEADRACE_TOKEN": cluster.token},
            )
            cleanup.enter_context(process)
            cleanup.callback(process.send_signal, signal.SIGINT)
            samplers.append(MemorySampler(process.pid, 0.05))
            cleanup.callback(samplers[-1].close)
        client.wait_for_workers(5)
        status = client.submit(pipeline).wait()
        workers = client.get_cluster_status().workers

    assert [len(worker.spec.stage_names) for worker in workers] == [1] * 5
    assert status.error_count == 0
    assert all(0 < sampler.peak_bytes <= MINIMUM_MEMORY_BYTES for sampler in samplers)
    verify_table(deltalake.DeltaTable(tmp_path / "table").to_pyarrow_dataset().to_table(), clips)
