"""Measures the bytes that S3 sends for a few frames of a 2 GB recording, with default settings.

It needs `minio` on PATH. An argument names a directory in which the encoded parts are kept.
"""

import os
import sys
import tempfile
import time
from pathlib import Path

import psutil
from deltalake import DeltaTable

import headrace
from benchmarks.harness.object_store import start_object_store
from benchmarks.video.inputs import generate_sources, join_videos
from headrace.storage.store import open_store

_RECORDING_BYTES = 2 * 10**9
_SELECTIONS = {
    "a segment of 10 s": {"start_column": "start_s", "end_column": "end_s"},
    "8 frames": {"frame_count": 8},
}


def count_sent_bytes() -> int:
    """Return what the server, a child of this process, has written to its sockets and files."""
    (server,) = (child for child in psutil.Process().children() if child.name() == "minio")
    return server.io_counters().write_chars


def main(directory: Path) -> None:
    parts = generate_sources("parts", 1, Path(sys.argv[1]) if sys.argv[1:] else directory)
    with start_object_store(directory) as bucket_uri:
        writer = open_store(bucket_uri).open_writer("recording.mp4", directory)
        join_videos(
            parts * (_RECORDING_BYTES // sum(map(os.path.getsize, parts))), writer.local_path
        )
        object_bytes, uri = writer.local_path.stat().st_size, f"{bucket_uri}/recording.mp4"
        writer.commit()
        inputs = headrace.from_items([{"uri": uri, "start_s": 3001, "end_s": 3011}])
        with headrace.LocalCluster(1, memory="1GiB", cpus=2) as cluster:
            for index, (name, options) in enumerate(_SELECTIONS.items()):
                frames = inputs.fetch().decode_video(size=(16, 16), **options)
                start_bytes, start_time = count_sent_bytes(), time.monotonic()
                cluster.client.submit(frames.write_delta(directory / str(index))).wait()
                wall_s, sent_bytes = time.monotonic() - start_time, count_sent_bytes() - start_bytes
                row_count = DeltaTable(directory / str(index)).to_pyarrow_dataset().count_rows()
                print(
                    f"{name}: {row_count} rows in {wall_s:.1f} s; {sent_bytes / 1e6:.1f} of "
                    f"{object_bytes / 1e6:.0f} MB"
                )


if __name__ == "__main__":
    with tempfile.TemporaryDirectory(prefix="bench-") as temporary_directory:
        main(Path(temporary_directory))
