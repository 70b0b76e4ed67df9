"""A pipeline for each source, which together have every built-in stage. $JOB selects one.

Earlier releases have saved this text in their archives, so an edit needs new archives.
"""

import functools
import os
import pickle
import random

import released_state

import headrace as hr
from headrace.media.audio import AudioDecoder
from headrace.media.image import ImageDecoder
from headrace.media.video import VideoDecoder

# Each process has a link to the data in its working directory.
DATA = "/proc/self/cwd/data"

if hasattr(hr, "read_outputs"):
    from headrace import read_outputs


class Video(VideoDecoder):
    def __call__(self, row):
        return [{"value": item["frame"].size} for item in super().__call__(row)]


class Audio(AudioDecoder):
    def __call__(self, row):
        return [{"value": len(item["samples"])} for item in super().__call__(row)]


class Image(ImageDecoder):
    def __call__(self, row):
        return {"value": super().__call__(row)["image"].size}


class Scaler:
    def __init__(self, factor):
        self.factor = factor

    def __call__(self, batch, offset):
        return {"value": batch["value"] * self.factor + offset}


@functools.cache
def load_offsets():
    return [7]


def count_up(row):
    return [{"value": value} for value in range(int(row["count"]))]


def measure_column(row, column):
    return {"value": row[column].size if hasattr(row[column], "size") else len(row[column])}


def is_odd(row):
    return row["value"] % 2 == 1


def add_windows(rows):
    yield {"value": sum(int(row["value"].sum()) for row in rows)}


def count_outputs(row):
    return {"value": read_outputs(f"{DATA}/manifest", [row["input_id"]]).num_rows}


def read_state(row):
    offset = pickle.loads(pickle.dumps(load_offsets()))[0] + int(random.random())
    return {"value": released_state.scale_value(int(row["count"])) + offset}


def fetch_files(suffix, **options):
    return hr.read_files(f"{DATA}/inputs/*.{suffix}").fetch(**options)


def read_manifest(**options):
    return hr.read_manifest(f"{DATA}/inputs/manifest.csv", id_column="id", **options)


def measure_rows(rows, column):
    return rows.map(measure_column, fn_args=(column,))


def build_state_pipeline():
    released_state.SETTINGS["scale"] = 10
    load_offsets()
    return read_manifest().map(read_state)


ITEMS = [{"input_id": "a", "count": 2}, {"input_id": "b", "count": 4}]
BUILDERS = {
    "manifest": lambda: read_manifest().flat_map(count_up).filter(is_odd),
    "items": lambda: (
        hr.from_items(ITEMS)
        .flat_map(count_up)
        .map_batches(Scaler, fn_constructor_args=(3,), fn_kwargs={"offset": 1})
    ),
    "shards": lambda: measure_rows(hr.read_webdataset(f"{DATA}/inputs/*.tar"), "txt"),
    "video": lambda: measure_rows(fetch_files("mkv").decode_video(fps=2, size=(2, 3)), "frame"),
    "audio": lambda: measure_rows(fetch_files("wav").decode_audio(4000, 0.5), "samples"),
    "image": lambda: measure_rows(fetch_files("png", mode="file").decode_image((2, 3)), "image"),
    "video_subclass": lambda: fetch_files("mkv").flat_map(Video(2, (2, 3))),
    "audio_subclass": lambda: fetch_files("wav").flat_map(Audio(4000, 0.5)),
    "image_subclass": lambda: fetch_files("png").map(Image((2, 3))),
    # From 52cf5c4 on.
    "delta": lambda: (
        hr.read_delta(f"{DATA}/inputs/delta", "id")
        .flat_map(count_up)
        .window(2, 1)
        .flat_map_groups(add_windows)
    ),
    "lookup": lambda: read_manifest().map(count_outputs),
    # From a55ee90 on.
    "state": build_state_pipeline,
    "results": lambda: hr.read_results(f"{DATA}/manifest", ["value"]).filter(is_odd),
    "similar": lambda: measure_rows(
        fetch_files("mkv").decode_video(size=(2, 3)).drop_similar_frames(0.1), "frame"
    ),
    "stored": lambda: (
        read_manifest()
        .map(lambda row: {"value": int(row["count"]), "file": b"1"})
        .store_files("file", f"{DATA}/files")
    ),
    # From ab58ba4 on.
    "checksum": lambda: (
        read_manifest(columns=["count", "sum"], unique_by="count")
        .fetch(checksum_column="sum")
        .flat_map(count_up, split=lambda row: [row])
    ),
}
pipeline = BUILDERS[os.environ["JOB"]]().write_delta(f"{DATA}/{os.environ['JOB']}")
