"""Ray Data, tuned by hand. Start it only through `launcher.run_driver`."""

import os
from collections.abc import Iterator
from dataclasses import dataclass

import pyarrow as pa
import pyarrow.parquet as pq
import ray
from ray.data import ActorPoolStrategy, DataContext, TaskPoolStrategy
from ray.data._internal.execution import streaming_executor_state

from benchmarks.clips.stages import Model
from benchmarks.peers.frames import BATCH_ROWS, Batch, prefetch_batches, read_frame_batches
from benchmarks.peers.job import PeerJob


@dataclass(frozen=True)
class Tuning:
    # Run fetch, decode and resize inside the model actors.
    is_fused: bool = False
    inputs_per_task: int = 2
    decode_task_count: int = 3
    tasks_in_flight: int = 2
    object_store_share: float = 0.1


_TUNINGS = {
    "disaggregated": Tuning(decode_task_count=12, tasks_in_flight=4, object_store_share=0.2),
    "images": Tuning(is_fused=True, inputs_per_task=512),
}


class Embedder:
    def __init__(self, job: PeerJob) -> None:
        self._workload = job.workload
        self._model = Model(
            job.workload.models[0], job.workload.embedding_length, job.run_directory
        )

    def __call__(self, batch: Batch) -> Iterator[pa.Table]:
        values = self._model.embed_frames(batch["frame"])
        embeddings = pa.FixedSizeListArray.from_arrays(values.ravel(), values.shape[1])
        yield pa.table(
            {"input_id": batch["id"], "frame_index": batch["frame_index"], "embedding": embeddings}
        )


class FusedEmbedder(Embedder):
    def __call__(self, batch: Batch) -> Iterator[pa.Table]:
        frame_batches = read_frame_batches(self._workload, batch["id"], batch["uri"])
        for frames in prefetch_batches(frame_batches):
            yield from super().__call__(frames)


def embed_clips(job: PeerJob) -> None:
    def decode_batch(batch: Batch) -> Iterator[Batch]:
        yield from read_frame_batches(job.workload, batch["id"], batch["uri"])

    tuning = _TUNINGS.get(job.name, Tuning())
    start_runtime(job, tuning.object_store_share)
    with job.record_wall_time():
        manifest, block_rows = pq.read_table(job.input_path), tuning.inputs_per_task
        offsets = range(0, len(manifest), block_rows)
        dataset = ray.data.from_blocks([manifest.slice(offset, block_rows) for offset in offsets])
        if not tuning.is_fused:
            decode_pool = TaskPoolStrategy(size=tuning.decode_task_count)
            dataset = dataset.map_batches(
                decode_batch, batch_size=None, compute=decode_pool, num_cpus=0.5
            )
        dataset.map_batches(
            FusedEmbedder if tuning.is_fused else Embedder,
            fn_constructor_args=[job],
            batch_size=None if tuning.is_fused else BATCH_ROWS,
            compute=ActorPoolStrategy(
                size=job.workload.count_slots(),
                max_tasks_in_flight_per_actor=tuning.tasks_in_flight,
            ),
            num_cpus=0.25,  # A request that differs from decode's prevents operator fusion.
        ).write_parquet(
            str(job.output_directory),
            min_rows_per_file=2048,
            concurrency=1,
            ray_remote_args={"num_cpus": 0.5},
            compression="none",
            use_dictionary=False,
        )


def start_runtime(job: PeerJob, object_store_share: float) -> None:
    os.environ["ARROW_DEFAULT_MEMORY_POOL"] = "system"
    object_store_bytes = int(job.memory_bytes * object_store_share)
    ray.init(
        address="local",
        num_cpus=job.cpu_count,
        num_gpus=0,
        object_store_memory=object_store_bytes,
        object_spilling_directory=str(job.run_directory / "spill"),
        include_dashboard=False,
        _memory=job.memory_bytes - object_store_bytes,
        _node_ip_address="127.0.0.1",
        _temp_dir=str(job.run_directory),
    )
    context = DataContext.get_current()
    context.target_max_block_size = 8 << 20
    context.override_object_store_memory_limit_fraction = 0.9
    # A private constant. With the shipped 0.1 s, small blocks leave the models idle.
    streaming_executor_state.WAIT_FOR_TASK_COMPLETION_TIMEOUT_S = 0.01
    # Start Ray Data's service actors and import it in the idle workers before timing.
    ray.data.range(64, override_num_blocks=16).materialize()
