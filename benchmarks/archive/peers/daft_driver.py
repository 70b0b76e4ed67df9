"""Daft, natively or on Ray. Start it only through `benchmarks.peers.launcher`.

Both models are columns of one query, and a partition column gives two tables.
"""

import math
import os
from dataclasses import replace

import daft
import numpy as np
import pyarrow as pa
from daft import DataFrame, DataType, Series, col

from benchmarks.archive.model import EMBEDDING_LENGTH, embed_frames
from benchmarks.archive.peers.ray_cluster import RayCluster
from benchmarks.archive.peers.stages import ArchivePeerJob
from benchmarks.peers.daft_driver import start_runtime
from benchmarks.video.readers import FRAME_SIZE

_FRAME_BYTES = math.prod(FRAME_SIZE) * 3
_EMBEDDING_TYPE = DataType.fixed_size_list(DataType.float32(), EMBEDDING_LENGTH)


def embed_recordings(job: ArchivePeerJob) -> None:
    """The native runner has all cores and slots as one machine, which it cannot lose."""
    # A call of a function or of a model occupies one of the runner's threads.
    thread_count = math.ceil(job.cpu_count * job.tuning.decoders_per_core)
    if job.tuning.uses_processes:
        thread_count += len(job.model_names) * len(job.machine_cores) + 1
    start_runtime(replace(job, cpu_count=thread_count))
    with job.record_wall_time():
        tasks = daft.from_arrow(job.plan_tasks()).into_batches(1)
        _run_query(tasks, job, len(job.machine_cores))


def embed_recordings_on_ray(job: ArchivePeerJob) -> None:
    cluster = RayCluster(job)
    daft.set_runner_ray(noop_if_initialized=True)
    daft.from_pydict({"warmup": [0]}).select(col("warmup") + 1).collect()
    with cluster.preempt_nodes(), job.record_wall_time():
        tasks = job.plan_tasks()
        _run_query(daft.from_arrow(tasks).into_partitions(len(tasks)), job, 1)


def _run_query(tasks: DataFrame, job: ArchivePeerJob, process_slot_count: int) -> None:
    daft.set_execution_config(maintain_order=False)
    tasks = tasks.select("number", daft.functions.to_struct(*tasks.columns).alias("task"))
    if job.tuning.is_fused:
        rows = _add_fused_stage(tasks, job, process_slot_count)
    else:
        rows = _add_separate_stages(tasks, job)
    s3_config = daft.io.S3Config(
        endpoint_url=os.environ["AWS_ENDPOINT_URL"],
        region_name=os.environ["AWS_REGION"],
        key_id=os.environ["AWS_ACCESS_KEY_ID"],
        access_key=os.environ["AWS_SECRET_ACCESS_KEY"],
        use_ssl=False,
    )
    io_config = daft.io.IOConfig(s3=s3_config)
    rows.write_parquet(job.table_uri, partition_cols=["model"], io_config=io_config)


def _add_fused_stage(tasks: DataFrame, job: ArchivePeerJob, slot_count: int) -> DataFrame:
    row_type = DataType.struct(
        {
            "model": DataType.string(),
            "number": DataType.int64(),
            "frame_index": DataType.int64(),
            "embedding": _EMBEDDING_TYPE,
        }
    )

    @daft.func.batch(return_dtype=DataType.list(row_type), batch_size=1, use_process=False)
    def embed_task(tasks: Series) -> pa.Array:
        (task,) = tasks.to_pylist()
        return _build_list(job.embed_task(task, slot_count).to_struct_array().combine_chunks())

    rows = tasks.select(embed_task(col("task")).alias("row")).explode("row")
    return rows.select(col("row").unnest())


def _add_separate_stages(tasks: DataFrame, job: ArchivePeerJob) -> DataFrame:
    def decode_task(tasks: Series) -> pa.Array:
        (task,) = tasks.to_pylist()
        indices, frames = map(np.concatenate, zip(*job.decode_batches(task), strict=True))
        buffers = [None, pa.py_buffer(frames)]
        columns = [indices, pa.Array.from_buffers(pa.binary(_FRAME_BYTES), len(frames), buffers)]
        return _build_list(pa.StructArray.from_arrays(columns, ["frame_index", "frame"]))

    row_type = DataType.struct(
        {"frame_index": DataType.int64(), "frame": DataType.fixed_size_binary(_FRAME_BYTES)}
    )
    options = {"return_dtype": DataType.list(row_type), "batch_size": 1}

    @daft.cls(max_concurrency=math.ceil(job.cpu_count * job.tuning.decoders_per_core))
    class Decoder:
        @daft.method.batch(**options)
        def decode_in_process(self, tasks: Series) -> pa.Array:
            return decode_task(tasks)

    @daft.cls(max_concurrency=len(job.machine_cores), cpus=0)
    class Embedder:
        @daft.method.batch(return_dtype=_EMBEDDING_TYPE, batch_size=job.tuning.batch_rows)
        def embed_rows(self, frames: Series) -> pa.Array:
            embeddings = embed_frames(frames.to_pylist(), job.model_row_s)
            return pa.FixedSizeListArray.from_arrays(embeddings.ravel(), EMBEDDING_LENGTH)

    decode_in_thread = daft.func.batch(**options, use_process=False)(decode_task)
    decode = Decoder().decode_in_process if job.tuning.uses_processes else decode_in_thread
    rows = tasks.select("number", decode(col("task")).alias("row")).explode("row")
    rows = rows.select("number", col("row").unnest())
    for name in job.model_names:
        rows = rows.with_column(name, Embedder().embed_rows(col("frame")))
    return rows.unpivot(["number", "frame_index"], list(job.model_names), "model", "embedding")


def _build_list(rows: pa.StructArray) -> pa.Array:
    return pa.LargeListArray.from_arrays([0, len(rows)], rows)
