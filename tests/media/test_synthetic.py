import io
import time

import numpy as np
import pytest

from headrace.errors import ConfigurationError, MediaError
from headrace.media.synthetic import Clip, ClipGenerator, Model, decode, resize

CLIP = Clip(seed=1, frame_count=5, frame_size=(90, 160), expansion=100)


@pytest.mark.parametrize("expansion", [1, 7.5, 500])
def test_blob_expands_by_the_requested_factor(expansion):
    blob = Clip(seed=1, frame_count=4, frame_size=(360, 640), expansion=expansion).encode()

    decoded_bytes = sum(row["frame"].nbytes for row in decode({"data": blob}))

    assert decoded_bytes / len(blob) == pytest.approx(expansion, rel=0.01)


def test_clip_depends_only_on_seed_and_id():
    def generate_blob(seed, input_id):
        return ClipGenerator(seed=seed)({"input_id": input_id})["data"]

    assert generate_blob(1, "a") == generate_blob(1, "a")
    assert len({generate_blob(1, "a"), generate_blob(1, "b"), generate_blob(2, "a")}) == 3


def test_generator_covers_the_expansion_range_within_the_blob_limit():
    generator = ClipGenerator(frame_size=(36, 64), max_blob_bytes=20_000)

    clips = [generator.describe_clip(str(index)) for index in range(200)]

    assert min(clip.expansion for clip in clips) < 1.5
    assert max(clip.expansion for clip in clips) > 400
    assert max(len(clip.encode()) for clip in clips) < 22_000


@pytest.mark.parametrize("data_type", [bytes, bytearray, memoryview, io.BytesIO])
def test_stages_produce_the_expected_distinct_embeddings(data_type):
    rows = [resize(row) for row in decode({"data": data_type(CLIP.encode()), "label": "x"})]

    batch = Model(1e9)({"frame": np.stack([row["frame"] for row in rows])})

    assert [set(row) for row in rows] == [{"label", "frame", "frame_index"}] * 5
    np.testing.assert_array_equal(batch["embedding"], CLIP.compute_expected_embeddings())
    assert len(np.unique(batch["embedding"], axis=0)) == 5


def test_every_truncation_and_bit_flip_is_an_error():
    blob = Clip(seed=1, frame_count=3, frame_size=(8, 8), expansion=10).encode()

    for offset in range(len(blob)):
        corrupt_blob = bytearray(blob)
        corrupt_blob[offset] ^= 1
        for data in (blob[:offset], corrupt_blob):
            with pytest.raises(MediaError):
                list(decode({"data": data}))


@pytest.mark.parametrize(("mode", "clock"), [("cpu", time.thread_time), ("sleep", time.monotonic)])
def test_model_never_exceeds_its_throughput(mode, clock):
    model = Model(1000, mode=mode, call_overhead_s=0.01)
    start_s = clock()

    model({"frame": np.zeros((20, 8, 8, 3), np.uint8)})

    assert clock() - start_s >= 0.03


def test_row_without_data_names_the_missing_stage():
    with pytest.raises(ConfigurationError, match=r"\.fetch\(\)"):
        next(decode({"uri": "clip"}))
