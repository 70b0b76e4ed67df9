"""Runs the examples that need no model, as their docstrings describe."""

from pathlib import Path

import numpy as np
import pytest
from deltalake import DeltaTable
from PIL import Image

from tests.support.commands import run_headrace
from tests.support.media_files import build_tone, encode_audio, encode_video

EXAMPLES_DIRECTORY = Path(__file__).parents[2] / "examples"


def run_example(directory, name):
    """Return the columns of the example's table, in input and row order."""
    run_headrace(directory, "run", str(EXAMPLES_DIRECTORY / f"{name}.py"), "--cpus", "2")
    table = DeltaTable(directory / name.replace("_", "-")).to_pyarrow_dataset().to_table()
    return table.sort_by([("input_id", "ascending"), ("row_index", "ascending")]).to_pydict()


def test_video_example_reports_two_colors_per_second(tmp_path):
    red, blue = (200, 40, 40), (40, 40, 200)
    pictures = [np.full((48, 64, 3), color, np.uint8) for color in [red] * 25 + [blue] * 25]
    (tmp_path / "videos").mkdir()
    (tmp_path / "videos" / "clip.mp4").write_bytes(encode_video(pictures))

    columns = run_example(tmp_path, "video_colors")

    assert columns["timestamp_s"] == pytest.approx([0, 0.52, 1, 1.52])
    np.testing.assert_allclose(columns["color"], [red, red, blue, blue], atol=5)


def test_image_example_gives_a_scaled_copy_the_same_hash(tmp_path):
    gradient = Image.fromarray(np.tile(np.arange(256, dtype=np.uint8), (128, 1)))
    (tmp_path / "images").mkdir()
    gradient.save(tmp_path / "images" / "a-original.png")
    gradient.resize((128, 64)).save(tmp_path / "images" / "b-scaled.jpg")
    gradient.rotate(180).save(tmp_path / "images" / "c-rotated.png")

    columns = run_example(tmp_path, "image_hashes")

    assert columns["hash"] == ["f" * 16, "f" * 16, "0" * 16]


def test_audio_example_measures_a_tone_and_omits_silence(tmp_path):
    tone = build_tone(1, 16_000)
    samples = np.concatenate([tone, np.zeros_like(tone), tone / 2], axis=1)
    (tmp_path / "audio").mkdir()
    (tmp_path / "audio" / "tones.wav").write_bytes(encode_audio(samples, 16_000))

    columns = run_example(tmp_path, "audio_levels")

    assert columns["timestamp_s"] == pytest.approx([0, 2])
    assert columns["frequency_hz"] == [440, 440]
    assert columns["rms"] == pytest.approx([0.354, 0.177], abs=0.001)
