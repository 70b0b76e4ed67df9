"""The job in each peer, tuned by hand. Start them only through `benchmarks.peers.launcher`."""

import importlib
import math
from collections.abc import Iterable, Iterator
from concurrent.futures import ThreadPoolExecutor

import numpy as np
import pyarrow as pa
import pyarrow.parquet as pq

from benchmarks.comparison.stages import (
    EMBEDDING_LENGTH,
    SAMPLE_RATE,
    WINDOW_S,
    Batch,
    ComparisonJob,
    SleepingModel,
    join_rows,
    read_inputs,
)
from benchmarks.video.readers import FRAME_RATE, FRAME_SIZE

_PARQUET_OPTIONS = {"compression": "none", "use_dictionary": False}


def run_dataloader(job: ComparisonJob) -> None:
    """Each worker takes the next task when it is free, and batches arrive in any order."""
    import torch

    # Its workers are forked with the libraries loaded.
    job.decode_file(next(read_inputs(str(min(job.input_path.iterdir()))))[1])
    importlib.import_module("obstore")
    tasks, task_count = job.split_tasks(), torch.multiprocessing.Value("i", 0)

    def iterate_uris() -> Iterator[str]:
        while True:
            with task_count.get_lock():
                index, task_count.value = task_count.value, task_count.value + 1
            if index >= len(tasks):
                return
            yield from tasks[index]

    class Dataset(torch.utils.data.IterableDataset):
        def __iter__(self) -> Iterator:
            for ids, values in job.iterate_batches(iterate_uris()):
                yield ids, torch.from_numpy(values)

    options = {"batch_size": None, "num_workers": job.cpu_count + 1, "in_order": False}
    with job.record_wall_time():
        _embed_and_write(job, torch.utils.data.DataLoader(Dataset(), **options))


def run_spdl(job: ComparisonJob) -> None:
    """It decodes with its own binding of FFmpeg, in threads."""
    import spdl.io
    from spdl.pipeline import PipelineBuilder

    media, (height, width) = job.media, FRAME_SIZE
    scale = f"scale=w={width}:h={height}:flags=bilinear,format=pix_fmts=rgb24"
    resample = (
        f"aresample={SAMPLE_RATE}:rematrix_maxval=1,aformat=sample_fmts=fltp:channel_layouts=mono"
    )

    def decode_input(item: tuple[str, bytes]) -> Batch:
        input_id, data = item
        if media.kind == "audio":
            samples = spdl.io.to_numpy(spdl.io.load_audio(data, filter_desc=resample))
            return [input_id], samples.reshape(1, -1)[:, : WINDOW_S * SAMPLE_RATE]
        if media.kind == "image":
            return [input_id], spdl.io.to_numpy(spdl.io.load_image(data, filter_desc=scale))[None]
        packets = spdl.io.demux_video(data)
        if media.fps:
            indices = list(range(0, len(packets), FRAME_RATE // media.fps))
            frames = spdl.io.sample_decode_video(packets, indices, filter_desc=scale)
        else:
            frames = spdl.io.decode_packets(packets, filter_desc=scale)
        values = spdl.io.to_numpy(spdl.io.convert_frames(frames))
        return [input_id] * len(values), values

    def join_batches(batches: list[Batch]) -> Batch:
        return [key for ids, _ in batches for key in ids], join_rows([item for _, item in batches])

    read_count = 2 if media.data_name == "shards" else 4
    input_count = media.batch_rows if media.kind != "video" else 4 if media.fps else 1
    with job.record_wall_time():
        pipeline = (
            PipelineBuilder()
            .add_source(job.uris)
            .pipe(lambda uri: list(read_inputs(uri)), concurrency=read_count)
            .disaggregate()
            .pipe(decode_input, concurrency=job.cpu_count)
            .aggregate(input_count)
            .pipe(join_batches)
            .add_sink(4)
            .build(num_threads=job.cpu_count + 5)
        )
        with pipeline.auto_stop():
            _embed_and_write(job, pipeline)


def run_ray(job: ComparisonJob) -> None:
    """Tasks fetch and decode, and one actor has the model."""
    import ray

    from benchmarks.peers.ray_driver import start_runtime

    start_runtime(job, object_store_share=0.2)
    context = ray.data.DataContext.get_current()
    context.target_max_block_size, context.op_resource_reservation_enabled = 16 << 20, False

    def decode_batch(batch: dict) -> Iterator[dict]:
        for ids, values in job.iterate_batches(batch["uri"]):
            yield {"id": np.array(ids), "values": values}

    class Embedder(SleepingModel):
        def __call__(self, batch: dict) -> pa.Table:
            return _build_table(batch["id"], self.embed_rows(batch["values"]))

    tasks = ray.data.TaskPoolStrategy(size=job.cpu_count)
    actors = ray.data.ActorPoolStrategy(size=1, max_tasks_in_flight_per_actor=4)
    with job.record_wall_time():
        (
            ray.data.from_blocks([pa.table({"uri": uris}) for uris in job.split_tasks()])
            .map_batches(decode_batch, batch_size=None, num_cpus=0.5, compute=tasks)
            .map_batches(
                Embedder, batch_size=None, compute=actors, num_cpus=0.25, zero_copy_batch=True
            )
            .write_parquet(
                str(job.output_directory),
                min_rows_per_file=2048,
                concurrency=1,
                ray_remote_args={"num_cpus": 0.5},
                **_PARQUET_OPTIONS,
            )
        )


def run_daft(job: ComparisonJob) -> None:
    """Functions in threads fetch and decode, which is faster than processes or its own decoders."""
    import daft
    from daft import DataType, col

    from benchmarks.peers.daft_driver import start_runtime

    is_audio = job.media.kind == "audio"
    shape = (WINDOW_S * SAMPLE_RATE,) if is_audio else (*FRAME_SIZE, 3)
    value_type = DataType.float32() if is_audio else DataType.uint8()
    rows_type = DataType.list(DataType.fixed_size_list(value_type, math.prod(shape)))
    embedding_type = DataType.fixed_size_list(DataType.float32(), EMBEDDING_LENGTH)

    @daft.func.batch(return_dtype=rows_type, batch_size=job.media.task_inputs, use_process=False)
    def decode_uris(uris: daft.Series) -> pa.Array:
        parts = [
            join_rows([job.decode_file(data) for _, data in read_inputs(uri)])
            for uri in uris.to_pylist()
        ]
        rows = pa.FixedSizeListArray.from_arrays(join_rows(parts).ravel(), math.prod(shape))
        return pa.LargeListArray.from_arrays(np.cumsum([0, *map(len, parts)]), rows)

    @daft.cls(max_concurrency=1, use_process=False)
    class Embedder:
        def __init__(self) -> None:
            self.model = SleepingModel()

        @daft.method.batch(return_dtype=embedding_type, batch_size=128)
        def embed_rows(self, rows: daft.Series) -> pa.Array:
            column = rows.to_arrow()
            values = getattr(column, "storage", column).flatten().to_numpy()
            return _build_column(self.model.embed_rows(values.reshape(len(rows), *shape)))

    start_runtime(job)
    with job.record_wall_time():
        uris = daft.from_pydict({"uri": job.uris}).into_batches(job.media.task_inputs)
        rows = uris.select("uri", decode_uris(col("uri")).alias("row")).explode("row")
        output = rows.select("uri", Embedder().embed_rows(col("row")).alias("embedding"))
        output.write_parquet(job.output_directory)


def _build_column(embeddings: np.ndarray) -> pa.Array:
    return pa.FixedSizeListArray.from_arrays(embeddings.ravel(), EMBEDDING_LENGTH)


def _build_table(ids: Iterable[str], embeddings: np.ndarray) -> pa.Table:
    return pa.table({"input_id": ids, "embedding": _build_column(embeddings)})


def _embed_and_write(job: ComparisonJob, batches: Iterable[Batch]) -> None:
    model = SleepingModel()
    schema = _build_table([""], np.zeros(EMBEDDING_LENGTH, np.float32)).schema
    job.output_directory.mkdir()
    with (
        pq.ParquetWriter(job.output_directory / "0.parquet", schema, **_PARQUET_OPTIONS) as writer,
        ThreadPoolExecutor(1) as pool,
    ):
        for ids, values in batches:
            pool.submit(writer.write_table, _build_table(ids, model.embed_rows(np.asarray(values))))
