"""The fused fetch, decode and resize step of the tuned peers."""

from collections.abc import Iterable, Iterator
from concurrent.futures import ThreadPoolExecutor
from itertools import islice
from pathlib import Path

import numpy as np

from benchmarks.clips.spec import Workload
from benchmarks.clips.stages import decode_frames, resize_frame

BATCH_ROWS = 64

Batch = dict[str, np.ndarray]


def read_frame_batches(
    workload: Workload, input_ids: Iterable[str], uris: Iterable[str]
) -> Iterator[Batch]:
    """Fetch, decode and resize `uris` lazily, in batches of at most BATCH_ROWS frames."""
    rows = (
        (input_id, frame_index, resize_frame(frame, workload.model_input_size))
        for input_id, uri in zip(input_ids, uris, strict=True)
        for frame_index, frame in enumerate(decode_frames(Path(uri).read_bytes(), workload))
    )
    while batch := list(islice(rows, BATCH_ROWS)):
        columns = map(np.array, zip(*batch, strict=True))
        yield dict(zip(("id", "frame_index", "frame"), columns, strict=True))


def prefetch_batches(batches: Iterator[Batch]) -> Iterator[Batch]:
    """Yield `batches` while a background thread computes the next one."""
    with ThreadPoolExecutor(1) as executor:
        future = executor.submit(next, batches, None)
        while batch := future.result():
            future = executor.submit(next, batches, None)
            yield batch
