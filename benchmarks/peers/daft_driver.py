"""Daft's native runner, tuned by hand. Start it only through `launcher.run_driver`."""

import os

import daft
import numpy as np
import pyarrow as pa
from daft import DataType, Series, col

from benchmarks.clips.stages import Model
from benchmarks.peers.frames import prefetch_batches, read_frame_batches
from benchmarks.peers.job import PeerJob

_INPUTS_PER_TASK = {"images": 512}


def embed_clips(job: PeerJob) -> None:
    """Run all stages inside one process per model slot, so that frames never enter the engine."""
    workload, inputs_per_task = job.workload, _INPUTS_PER_TASK.get(job.name, 1)
    embedding_type = DataType.fixed_size_list(DataType.float32(), workload.embedding_length)
    row_type = DataType.struct({"frame_index": DataType.int64(), "embedding": embedding_type})

    @daft.cls(max_concurrency=workload.count_slots(), use_process=True)
    class FusedEmbedder:
        def __init__(self) -> None:
            self.model = Model(workload.models[0], workload.embedding_length, job.run_directory)

        @daft.method.batch(return_dtype=DataType.list(row_type), batch_size=inputs_per_task)
        def embed_uris(self, uris: Series) -> pa.Array:
            frame_batches = read_frame_batches(workload, uris.to_pylist(), uris.to_pylist())
            batches = []
            for frames in prefetch_batches(frame_batches):
                values = self.model.embed_frames(frames["frame"])
                embeddings = pa.FixedSizeListArray.from_arrays(values.ravel(), values.shape[1])
                columns = {"frame_index": frames["frame_index"], "embedding": embeddings}
                batches.append(pa.record_batch(columns))
            return _group_by_input(pa.concat_batches(batches))

    start_runtime(job)
    with job.record_wall_time():
        manifest = daft.read_parquet(str(job.input_path)).into_batches(inputs_per_task)
        clips = manifest.select("id", FusedEmbedder().embed_uris(col("uri")).alias("row"))
        rows = clips.explode("row", ignore_empty_and_null=True)
        output = rows.select(col("id").alias("input_id"), col("row").unnest())
        output.write_parquet(job.output_directory)


def start_runtime(job: PeerJob) -> None:
    os.environ["DAFT_MEMORY_LIMIT"] = str(job.memory_bytes)
    daft.set_runner_native(num_threads=job.cpu_count)
    daft.set_execution_config(parquet_target_row_group_size=16 << 20)
    daft.from_pydict({"warmup": [0]}).select(col("warmup") + 1).collect()


def _group_by_input(rows: pa.RecordBatch) -> pa.Array:
    """Return one list of rows per input. Each input starts at frame_index 0."""
    offsets = np.append(np.flatnonzero(rows["frame_index"].to_numpy() == 0), len(rows))
    return pa.LargeListArray.from_arrays(offsets, rows.to_struct_array())
