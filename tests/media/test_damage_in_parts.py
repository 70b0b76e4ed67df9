"""Differential test: the parts of a changed file give the error or the frames of a full decode."""

import itertools
import random
from functools import partial

import pytest

from headrace.batch.splits import SplitMismatchError
from headrace.errors import MediaError
from headrace.media.video import VideoDecoder
from headrace.storage.reader import open_version
from tests.media.test_sampling import ENCODINGS, build_motion, draw_joined_video
from tests.support.media_files import encode_video
from tests.support.media_parts import StoredObject, build_parts, decode_parts


def change_bytes(data, generator):
    offset, size_bytes = generator.randrange(len(data)), generator.choice([1, 4, 50, 1000])
    head, tail = data[:offset], data[offset + size_bytes :]
    size_bytes = len(data) - len(head) - len(tail)
    return generator.choice(
        [
            head + bytes(size_bytes) + tail,
            head + generator.randbytes(size_bytes) + tail,
            head + generator.randbytes(size_bytes) + tail,
            head + tail,
            head,
            data + data,
        ]
    )


def list_labels(decode):
    """Return None for a damaged file. Undetected damage leaves pixels of earlier frames."""
    try:
        return [(row["frame_index"], row["timestamp_s"]) for row in decode()]
    except MediaError:
        return None


@pytest.mark.parametrize("seeds", [range(10), pytest.param(range(10, 100), marks=pytest.mark.slow)])
@pytest.mark.parametrize("container_format", ["mp4", "matroska"])
@pytest.mark.parametrize("name", ["h264-pyramid", "h264-open", "hevc-closed", "vp9", "mpeg2"])
def test_parts_have_the_outcome_of_a_full_decode(name, container_format, seeds):
    codec, options, _ = ENCODINGS[name]
    options = {key: value.format(gop=10) for key, value in options.items()}
    original = encode_video(
        build_motion(40, random.Random(0)),
        container_format=container_format,
        codec=codec,
        codec_attributes={"options": options},
    )
    decoder, differences = VideoDecoder(size=(8, 8)), []
    for seed in seeds:
        data = change_bytes(original, random.Random(seed))
        row = {"data": open_version(StoredObject(data))}
        select_cuts = list if seed % 2 else lambda _: []

        labels = list_labels(
            lambda: decode_parts(decoder, row, build_parts(decoder, row, select_cuts))  # noqa: B023
        )

        if labels != (expected_labels := list_labels(lambda: decoder({"data": data}))):  # noqa: B023
            differences.append(
                (seed, labels and len(labels), expected_labels and len(expected_labels))
            )
    assert not differences


def decode_with_early_stops(decoder, row):
    """Stop each part at the first row of its second unit, as an executor that shares it does."""
    rows, part = [], row
    try:
        while (split := decoder.plan_split(part)) and len(split.row_counts) > 1:
            first_rows = decoder(split.build_part(0, len(split.row_counts)))
            rows += list(itertools.islice(first_rows, split.row_counts[0] + 1))[:-1]
            part = split.build_part(1, len(split.row_counts))
        return rows + list(decoder(part))
    except SplitMismatchError:
        return list(decoder(row))


@pytest.mark.parametrize("fps", [None, 2])
@pytest.mark.parametrize("name", ["h264-pyramid", "h264-open", "hevc-open", "mpeg2"])
def test_parts_that_stop_early_have_the_outcome_of_one_pass(name, fps):
    codec, options, _ = ENCODINGS[name]
    options = {key: value.format(gop=10) for key, value in options.items()}
    pictures = build_motion(50, random.Random(0))
    files = [original := encode_video(pictures, codec=codec, codec_attributes={"options": options})]
    files += [change_bytes(original, random.Random(seed)) for seed in range(20)]
    files += [draw_joined_video(name, random.Random(seed)) for seed in range(4)]
    decoder = VideoDecoder(fps, (8, 8))

    for data in files:
        row = {"data": open_version(StoredObject(data))}

        labels = list_labels(partial(decode_with_early_stops, decoder, row))

        assert labels == list_labels(partial(decoder, {"data": data}))
