"""Ray Data. Start it only through `benchmarks.peers.launcher`.

A dataset has no branches, so the models form a chain, and a partition column gives two tables.
"""

import math
from collections.abc import Iterator

import numpy as np
import pyarrow as pa
import ray
from ray.data import Dataset

from benchmarks.archive.model import embed_frames
from benchmarks.archive.peers.ray_cluster import RayCluster
from benchmarks.archive.peers.stages import ArchivePeerJob, build_rows, open_filesystem


class Embedder:
    def __init__(self, job: ArchivePeerJob, name: str) -> None:
        self._names, self._name, self._row_s = job.model_names, name, job.model_row_s

    def __call__(self, batch: dict) -> dict | pa.Table:
        batch = batch | {self._name: embed_frames(batch["frame"], self._row_s)}
        if self._name != self._names[-1]:
            return batch
        return pa.concat_tables(
            build_rows(name, batch["number"], batch["frame_index"], batch[name])
            for name in self._names
        )


class FusedEmbedder:
    def __init__(self, job: ArchivePeerJob) -> None:
        self._job = job

    def __call__(self, tasks: pa.Table) -> pa.Table:
        return pa.concat_tables(self._job.embed_task(task, 1) for task in tasks.to_pylist())


def embed_recordings(job: ArchivePeerJob) -> None:
    cluster, context = RayCluster(job), ray.data.DataContext.get_current()
    # One batch of frames is one block.
    context.target_max_block_size = job.tuning.batch_rows * 140_000
    context.op_resource_reservation_enabled = False
    context.override_object_store_memory_limit_fraction = 0.9
    context.enable_progress_bars = False
    # Start Ray Data's service actors and import it in the idle workers before timing.
    ray.data.range(64, override_num_blocks=4 * job.cpu_count).materialize()
    add_stages = _add_fused_stage if job.tuning.is_fused else _add_separate_stages
    with cluster.preempt_nodes(), job.record_wall_time():
        tasks = job.plan_tasks()
        dataset = ray.data.from_blocks([tasks.slice(index, 1) for index in range(len(tasks))])
        decoder_count = math.ceil(len(job.machine_cores[0]) * job.tuning.decoders_per_core)
        add_stages(dataset, job, decoder_count).write_parquet(
            job.table_uri.removeprefix("s3://"),
            filesystem=open_filesystem(),
            partition_cols=["model"],
            min_rows_per_file=job.tuning.file_rows or None,
            concurrency=2,
            ray_remote_args={"num_cpus": 0.005},
            compression="none",
            use_dictionary=False,
        )


def _add_fused_stage(dataset: Dataset, job: ArchivePeerJob, decoder_count: int) -> Dataset:
    actors = ray.data.ActorPoolStrategy(
        size=len(job.machine_cores),
        max_tasks_in_flight_per_actor=decoder_count,
        max_concurrent_calls_per_actor=decoder_count,
        enable_true_multi_threading=True,
    )
    return dataset.map_batches(
        FusedEmbedder,
        fn_constructor_args=[job],
        batch_size=None,
        batch_format="pyarrow",
        compute=actors,
        num_cpus=0,
        resources=dict.fromkeys(job.model_names, 1),
    )


def _add_separate_stages(dataset: Dataset, job: ArchivePeerJob, decoder_count: int) -> Dataset:
    def decode_tasks(tasks: pa.Table) -> Iterator[dict]:
        for task in tasks.to_pylist():
            for indices, frames in job.decode_batches(task):
                numbers = np.full(len(indices), task["number"])
                yield {"number": numbers, "frame_index": indices, "frame": frames}

    machine_count = len(job.machine_cores)
    dataset = dataset.map_batches(
        decode_tasks,
        batch_size=None,
        batch_format="pyarrow",
        # A hundredth of each machine stays free for writing.
        num_cpus=round(0.99 * len(job.machine_cores[0]) / decoder_count, 3),
        compute=ray.data.TaskPoolStrategy(size=decoder_count * machine_count),
    )
    for name in job.model_names:
        dataset = dataset.map_batches(
            Embedder,
            fn_constructor_args=[job, name],
            batch_size=None,
            zero_copy_batch=True,
            compute=ray.data.ActorPoolStrategy(size=machine_count, max_tasks_in_flight_per_actor=2),
            num_cpus=0,
            resources={name: 1},
        )
    return dataset
