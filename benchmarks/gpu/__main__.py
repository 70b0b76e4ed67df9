"""Runs a torch model on a GPU with default settings, and checks every embedding.

python -m benchmarks.gpu [SCENARIO ...] needs torch. With --device cpu it tests itself.
"""

import json
import multiprocessing
import os
import secrets
import tempfile
import time
from concurrent.futures import ProcessPoolExecutor
from pathlib import Path

import click
import numpy as np
import pyarrow.parquet as pq
from PIL import Image

import headrace as hr
from benchmarks.gpu import baselines
from benchmarks.gpu.model import IMAGE_SIZE, POISONED_INDEX, Encoder
from headrace.units import MIB
from tests.support.memory_sampler import MemorySampler

_IMAGE_COUNT = 64
_JOB_TIMEOUT_S = 150
_FEATURE_ROW_COUNT = 3000
# The options of `Encoder` in each scenario that checks results only.
_FEATURES = {
    "out-of-memory": {"max_rows": 5},
    "sticky-error": {"is_poisoned": True},
    "pinned": {"is_pinned": True},
    "compiled": {"is_compiled": True},
    "tensors": {"returns_tensors": True},
}
_SCENARIOS = ["budget", *_FEATURES, "shared-device", "model-bound", "decode-bound"]


def run_in_process(function, *arguments):
    with ProcessPoolExecutor(1, multiprocessing.get_context("spawn")) as pool:
        return pool.submit(function, *arguments).result()


def write_images(directory):
    """Write JPEG files of 500 x 375 pixels, the usual size in ImageNet, with distinct colors."""
    generator = np.random.default_rng(secrets.randbits(32))
    paths = [directory / f"{index}.jpg" for index in range(_IMAGE_COUNT)]
    for index, path in enumerate(paths):
        color = 32 + 64 * np.array(np.unravel_index(index, (4, 4, 4)))
        texture = (color + generator.integers(-30, 30, (94, 125, 3))).astype(np.uint8)
        Image.fromarray(texture).resize((500, 375)).save(path, quality=90)
    return [str(path) for path in paths]


class Runner:
    def __init__(self, directory, device):
        self.directory, self.device = directory, device
        self.paths = write_images(directory)
        self._references = {}

    def select_shape(self, shape):
        return shape if self.device == "cuda" else "tiny"

    def run_job(self, shape, row_count, *, share=1, memory=None, is_sampled=False, **options):
        """Return the figures of one job. With `is_sampled`, they include its resident peak."""
        shape = self.select_shape(shape)
        items = [{"uri": self.paths[i % _IMAGE_COUNT], "index": i} for i in range(row_count)]
        items = [item | {"id": str(item["index"])} for item in items]
        table_path = Path(tempfile.mkdtemp(dir=self.directory)) / "table"
        images = hr.from_items(items, id_column="id").fetch().decode_image(IMAGE_SIZE)
        pipeline = images.map_batches(
            Encoder,
            fn_constructor_args=(shape, self.device),
            fn_constructor_kwargs=options,
            resources={"gpu": share},
        ).write_delta(table_path)
        with hr.LocalCluster(memory=memory, resources={"gpu": 1}) as cluster:
            sampler = MemorySampler(cluster.process_ids[1], 0.02 if is_sampled else 1e6)
            started_s = time.monotonic()
            status = cluster.client.submit(pipeline).wait(_JOB_TIMEOUT_S)
            elapsed_s = time.monotonic() - started_s
            sampler.close()
        table = pq.read_table(list(table_path.glob("_data/**/*.parquet")))
        failed_indexes = {POISONED_INDEX} if options.get("is_poisoned") else set()
        assert status.error_count == len(failed_indexes), f"{status.error_count=}"
        assert sorted(table["index"].to_pylist()) == sorted({*range(row_count)} - failed_indexes)
        self._verify_embeddings(shape, table)
        return {
            "job_s": round(elapsed_s, 1),
            "rows_per_s": round(baselines.compute_steady_rate(table["finished_s"].to_numpy())),
            "median_batch_rows": np.median(table["batch_rows"]),
            "process_count": len(table["pid"].unique()),
        } | ({"peak_mib": sampler.peak_bytes // MIB} if is_sampled else {})

    def _verify_embeddings(self, shape, table):
        if shape not in self._references:
            arguments = self.paths, shape, self.device
            self._references[shape] = run_in_process(baselines.compute_references, *arguments)
        references = self._references[shape]
        embeddings = (
            table["embedding"].combine_chunks().flatten().to_numpy().reshape(len(table), -1)
        )
        image_indexes = table["index"].to_numpy() % _IMAGE_COUNT
        distances = (references**2).sum(1) - 2 * embeddings @ references.T
        assert (distances.argmin(1) == image_indexes).all(), "an embedding is of another image"


def run_scenario(runner, name, scale):
    """Yield the figures of each job and baseline of the scenario `name`."""
    if name in _FEATURES:
        yield runner.run_job(
            "small", int(_FEATURE_ROW_COUNT * scale), is_sampled=True, **_FEATURES[name]
        )
    elif name == "shared-device":
        yield runner.run_job("large", int(10_000 * scale), share=0.5)
    elif name == "budget":
        figures = runner.run_job("small", _FEATURE_ROW_COUNT, memory="8GiB", is_sampled=True)
        yield figures | {"budget_mib": 8192}
        budget_mib = int(figures["peak_mib"] * 1.1)
        figures = runner.run_job(
            "small", int(20_000 * scale), memory=budget_mib * MIB, is_sampled=True
        )
        yield figures | {"budget_mib": budget_mib}
        assert figures["peak_mib"] <= budget_mib
    else:
        shape, row_count = ("large", 40_000) if name == "model-bound" else ("small", 100_000)
        shape, row_count = runner.select_shape(shape), int(row_count * scale)
        yield {
            "bare_rows_per_s": run_in_process(baselines.measure_bare_rate, shape, runner.device, 1)
        }
        arguments = runner.paths, shape, runner.device, row_count // 2, len(os.sched_getaffinity(0))
        yield {"loader_rows_per_s": run_in_process(baselines.measure_loader_rate, *arguments)}
        for _ in range(3):
            yield runner.run_job(shape, row_count)


@click.command(help=__doc__)
@click.argument("scenarios", nargs=-1, type=click.Choice(_SCENARIOS))
@click.option("--device", type=click.Choice(["cuda", "cpu"]), default="cuda")
@click.option("--scale", default=1.0, help="Multiplies the row counts.")
def main(scenarios, device, scale):
    with tempfile.TemporaryDirectory() as directory:
        runner = Runner(Path(directory), device)
        for name in scenarios or _SCENARIOS:
            for figures in run_scenario(runner, name, scale):
                click.echo(json.dumps({"scenario": name, **figures}))


if __name__ == "__main__":
    main()
