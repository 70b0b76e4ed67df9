"""One job in one engine: python -m benchmarks.pretrained.job ENGINE JOB INPUTS OUTPUT.

Libraries are imported where they are used, because the time of the whole command counts.
"""

import functools
import itertools
import os
import sys
from collections.abc import Iterator
from dataclasses import dataclass
from pathlib import Path

import numpy as np

from benchmarks.pretrained import models
from benchmarks.pretrained.models import SAMPLE_RATE, WINDOW_S


@dataclass(frozen=True)
class Job:
    model: type
    inputs_per_core: int
    # The batch size of the pool.
    batch_rows: int
    # None if the inputs are recordings.
    image_size: tuple[int, int] | None = None


JOBS = {
    "dinov2": Job(models.ImageEmbedder, 100, 4, (224, 224)),
    "detr": Job(models.ObjectDetector, 20, 1, (480, 640)),
    "whisper": Job(models.Transcriber, 12, 4),
}


def run_headrace(job: Job, input_directory: Path, output_directory: Path) -> None:
    import headrace

    files = headrace.read_files(input_directory).fetch()
    if job.image_size:
        results = files.decode_image(size=job.image_size).map_batches(job.model)
    else:
        windows = files.decode_audio(sample_rate=SAMPLE_RATE, window_s=WINDOW_S)
        results = windows.map_batches(job.model, ragged_columns=["samples"])
    memory = f"{4 * len(os.sched_getaffinity(0))}GiB"
    results.write_delta(output_directory).run(memory=memory)


def run_pool(job: Job, input_directory: Path, output_directory: Path) -> None:
    """Give each core one process, with a decoder and a model of one thread."""
    from concurrent.futures import ProcessPoolExecutor

    import pyarrow as pa
    import pyarrow.parquet as pq

    from benchmarks.video.references import tune_process

    paths = sorted(input_directory.iterdir(), key=lambda path: -path.stat().st_size)
    tasks = [paths[i : i + job.batch_rows] for i in range(0, len(paths), job.batch_rows)]
    with ProcessPoolExecutor(len(os.sched_getaffinity(0)), initializer=tune_process) as pool:
        rows = list(itertools.chain(*pool.map(functools.partial(_process_files, job), tasks)))
    output_directory.mkdir()
    pq.write_table(pa.Table.from_pylist(rows), output_directory / "rows.parquet")


def _process_files(job: Job, paths: list[Path]) -> list[dict]:
    rows = [(str(path), value) for path in paths for value in _decode_file(job, path)]
    input_ids, values = zip(*rows, strict=True)
    batch = {"image": np.stack(values)} if job.image_size else {"samples": values}
    results = _load_model(job)(batch)["result"]
    return [{"input_id": i, "result": result} for i, result in zip(input_ids, results, strict=True)]


def _decode_file(job: Job, path: Path) -> Iterator[np.ndarray]:
    if job.image_size:
        from PIL import Image

        image = Image.open(path)
        image.draft("RGB", job.image_size[::-1])
        yield np.asarray(image.resize(job.image_size[::-1], Image.BILINEAR))
        return
    import wave

    with wave.open(str(path)) as recording:
        while data := recording.readframes(WINDOW_S * SAMPLE_RATE):
            yield np.frombuffer(data, np.int16) / np.float32(1 << 15)


@functools.cache
def _load_model(job: Job):
    return job.model()


if __name__ == "__main__":
    engine, job_name, *directories = sys.argv[1:]
    {"headrace": run_headrace, "pool": run_pool}[engine](JOBS[job_name], *map(Path, directories))
