"""Runs the examples as their docstrings describe. Those with a model download it, and are slow."""

import json
import runpy
import subprocess
import sys
import threading
import zlib
from http.server import BaseHTTPRequestHandler, ThreadingHTTPServer
from pathlib import Path

import av
import numpy as np
import pytest
from deltalake import DeltaTable
from PIL import Image

import headrace as hr
from tests.support.commands import run_headrace
from tests.support.exports import read_table
from tests.support.media_files import build_tone, encode_audio, encode_video
from tests.support.programs import require_program

EXAMPLES_DIRECTORY = Path(__file__).parents[2] / "examples"


def run_example(directory, name):
    """Return the columns of the example's table, in input and row order."""
    run_headrace(directory, "run", str(EXAMPLES_DIRECTORY / f"{name}.py"), "--cpus", "2")
    table = DeltaTable(directory / name.replace("_", "-")).to_pyarrow_dataset().to_table()
    return table.sort_by([("input_id", "ascending"), ("row_index", "ascending")]).to_pydict()


def load_example(name):
    return runpy.run_path(str(EXAMPLES_DIRECTORY / f"{name}.py"))


def write_videos(directory):
    """Write videos of several lengths, and return two frames per second of each, by plain PyAV."""
    (directory / "videos").mkdir()
    videos = []
    for seed, frame_count in enumerate([20, 130, 260]):
        tiles = np.random.default_rng(seed).integers(0, 256, (frame_count, 7, 7, 3), np.uint8)
        path = directory / "videos" / f"{seed}.mp4"
        path.write_bytes(encode_video(list(tiles.repeat(32, axis=1).repeat(32, axis=2))))
        frames_by_interval = {}
        with av.open(str(path)) as container:
            for frame in container.decode(video=0):
                interval_index = int((frame.time + 0.001) * 2)
                frames_by_interval.setdefault(interval_index, frame.to_ndarray(format="rgb24"))
        videos.append(np.stack(list(frames_by_interval.values())))
    return videos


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


def decode_frames(path):
    with av.open(str(path)) as container:
        return np.stack([frame.to_ndarray(format="rgb24") for frame in container.decode(video=0)])


def test_scene_example_stores_the_scenes_that_a_serial_loop_finds(tmp_path):
    levels = [*range(40, 52), *range(200, 193, -1), 90]
    (tmp_path / "videos").mkdir()
    path = tmp_path / "videos" / "clip.mp4"
    path.write_bytes(encode_video([np.full((360, 640, 3), level, np.uint8) for level in levels]))

    columns = run_example(tmp_path, "scene_clips")

    means = decode_frames(path).mean(axis=(1, 2, 3))
    expected_scenes = np.split(means, np.flatnonzero(np.abs(np.diff(means)) > 30) + 1)
    assert columns["frame_count"] == [12, 7, 1]
    assert columns["start_s"] == pytest.approx([0, 12 / 25, 19 / 25])
    for uri, scene in zip(columns["clip"], expected_scenes, strict=True):
        np.testing.assert_allclose(decode_frames(uri).mean(axis=(1, 2, 3)), scene, atol=3)


def test_audiovisual_example_equals_a_serial_loop(tmp_path):
    pictures = [np.full((224, 224, 3), 3 * index, np.uint8) for index in range(75)]
    (tmp_path / "videos").mkdir()
    path = tmp_path / "videos" / "clip.mp4"
    path.write_bytes(encode_video(pictures, audio_s=2.9))

    columns = run_example(tmp_path, "frames_and_audio")

    with av.open(str(path)) as container:
        samples = np.concatenate([frame.to_ndarray()[0] for frame in container.decode(audio=0)])
    windows = np.split(samples, [48_000, 96_000])
    # Of four frames per second, the one at 0.28 s is the last before the middle of its second.
    expected_brightness = decode_frames(path)[7::25].mean(axis=(1, 2, 3))
    np.testing.assert_allclose(columns["brightness"], expected_brightness, atol=1.5)
    np.testing.assert_allclose(columns["rms"], [np.sqrt(np.mean(w**2)) for w in windows], atol=0.01)


def test_lance_example_finds_the_neighbors_that_a_serial_loop_finds(tmp_path):
    vectors = np.random.default_rng(0).normal(size=(20, 10, 16)).astype(np.float32)
    rows = hr.from_items(range(20)).flat_map(
        lambda r: [{"timestamp_s": t, "embedding": v} for t, v in enumerate(vectors[r["item"]])]
    )
    rows.write_delta(tmp_path / "table").run(cpus=2)
    hr.export_table(tmp_path / "table", tmp_path / "frames.lance", "lance")

    frames = load_example("lance_search")["find_frames"](tmp_path / "frames.lance", vectors[7, 3])

    similarities = vectors @ vectors[7, 3] / np.linalg.norm(vectors, axis=2)
    expected_rows = [divmod(index, 10) for index in np.argsort(-similarities.ravel())[:5]]
    assert [(int(frame["input_id"]), frame["timestamp_s"]) for frame in frames] == expected_rows


def save_random_clip_model(directory):
    """Save a small model with random weights, and return it with its processor."""
    transformers = pytest.importorskip("transformers")
    pytest.importorskip("torch").manual_seed(0)
    tokens = ["<|startoftext|>", "<|endoftext|>", *"abcdefg", *(f"{c}</w>" for c in "abcdefg")]
    tokenizer = transformers.CLIPTokenizer({token: i for i, token in enumerate(tokens)}, [])
    processor = transformers.CLIPProcessor(transformers.CLIPImageProcessor(), tokenizer)
    sizes = {"hidden_size": 32, "intermediate_size": 32, "num_attention_heads": 2}
    text_config = sizes | {"vocab_size": len(tokens), "bos_token_id": 0, "eos_token_id": 1}
    config = transformers.CLIPConfig(text_config=text_config, vision_config=sizes)
    model = transformers.CLIPModel(config).eval().requires_grad_(False)
    model.save_pretrained(directory)
    processor.save_pretrained(directory)
    return model, processor


@pytest.mark.slow
def test_lance_example_ranks_frames_by_text_and_by_image_as_the_model_does(tmp_path):
    model, processor = save_random_clip_model(tmp_path / load_example("lance_search")["MODEL_NAME"])
    videos = write_videos(tmp_path)
    Image.fromarray(videos[2][6]).save(tmp_path / "query.png")

    columns = run_example(tmp_path, "lance_search")
    run_headrace(tmp_path, "export", "lance-search", "frames.lance", "--format", "lance")

    def search_frames(query):
        command = [sys.executable, EXAMPLES_DIRECTORY / "lance_search.py", "frames.lance", query]
        lines = subprocess.check_output(command, text=True, cwd=tmp_path).splitlines()
        return [line.split("\t")[1:] for line in lines]

    keys = zip(columns["timestamp_s"], columns["input_id"], strict=True)
    rows = [[f"{timestamp_s:.2f}", input_id] for timestamp_s, input_id in keys]
    frames = [frame for video in videos for frame in video[::2]]
    scores = model(**processor(text=["a bad cafe"], images=frames, return_tensors="pt"))
    expected_indexes = scores.logits_per_text[0].argsort(descending=True)[:5]
    assert search_frames("a bad cafe") == [rows[index] for index in expected_indexes]
    assert search_frames("query.png")[0] == ["3.00", str(tmp_path / "videos" / "2.mp4")]


def test_caption_example_equals_a_serial_loop(tmp_path, monkeypatch):
    class CaptionHandler(BaseHTTPRequestHandler):
        def do_POST(self):
            checksum = zlib.crc32(self.rfile.read(int(self.headers["Content-Length"])))
            self.send_response(200)
            self.send_header("Content-Type", "application/json")
            self.end_headers()
            self.wfile.write(json.dumps({"caption": f"image {checksum}"}).encode())

    class CaptionServer(ThreadingHTTPServer):
        request_queue_size = 256

    images = [f"image {index}".encode() for index in range(150)]
    (tmp_path / "images").mkdir()
    for index, image in enumerate(images):
        (tmp_path / "images" / f"{index:03}.jpg").write_bytes(image)

    with CaptionServer(("127.0.0.1", 0), CaptionHandler) as server:
        threading.Thread(target=server.serve_forever, daemon=True).start()
        monkeypatch.setenv("CAPTION_URL", f"http://127.0.0.1:{server.server_port}/caption")
        columns = run_example(tmp_path, "image_captions")
        server.shutdown()

    assert columns["caption"] == [f"image {zlib.crc32(image)}" for image in images]


@pytest.mark.slow
def test_frame_embedding_example_equals_a_serial_loop(tmp_path):
    pytest.importorskip("transformers")
    videos = write_videos(tmp_path)

    columns = run_example(tmp_path, "video_embeddings")

    model = load_example("video_embeddings")["Embedder"]()
    batches = [{"frame": frame[None], "timestamp_s": [0]} for video in videos for frame in video]
    expected_embeddings = [model(batch)["embedding"][0] for batch in batches]
    # The order of floating-point additions depends on the batch size.
    np.testing.assert_allclose(columns["embedding"], expected_embeddings, rtol=0, atol=1e-4)


@pytest.mark.slow
def test_clip_embedding_example_equals_a_serial_loop(tmp_path):
    pytest.importorskip("transformers")
    videos = write_videos(tmp_path)

    columns = run_example(tmp_path, "clip_embeddings")

    model = load_example("clip_embeddings")["WindowEmbedder"]()
    for video, embedding in zip(videos, columns["embedding"], strict=True):
        windows = [video[None, start : start + 8] for start in range(0, len(video), 4)]
        expected_embedding = np.mean([model({"frame": w})["embedding"][0] for w in windows], axis=0)
        np.testing.assert_allclose(embedding, expected_embedding, rtol=0, atol=1e-3)


@pytest.mark.slow
def test_transcript_example_equals_a_serial_loop(tmp_path):
    pytest.importorskip("transformers")
    sentences = ["The weather is nice today", "Please close the door behind you"]
    (tmp_path / "audio").mkdir()
    paths = [tmp_path / "audio" / f"{index}.wav" for index in range(len(sentences))]
    for path, sentence in zip(paths, sentences, strict=True):
        source = f"flite=text='{sentence}':voice=slt"
        subprocess.run(["ffmpeg", "-f", "lavfi", "-i", source, "-ar", "16000", path], check=True)

    columns = run_example(tmp_path, "transcripts")

    model = load_example("transcripts")["Transcriber"]()
    for path, sentence, text in zip(paths, sentences, columns["text"], strict=True):
        pcm = subprocess.check_output(["ffmpeg", "-i", path, "-f", "f32le", "-"])
        batch = {"samples": np.frombuffer(pcm, np.float32)[None], "timestamp_s": [0]}
        assert [text] == model(batch)["text"]
        assert text.rstrip(".") == sentence


@pytest.mark.slow
def test_several_models_example_equals_a_serial_loop_for_each_table(tmp_path):
    pytest.importorskip("transformers")
    videos, sentence = write_videos(tmp_path), "Please close the door behind you"
    path, speech_path = tmp_path / "videos" / "1.mp4", tmp_path / "speech.wav"
    espeak = require_program("espeak-ng", "the system package espeak-ng")
    subprocess.run([espeak, "-s", "140", "-v", "en-us", "-w", speech_path, sentence], check=True)
    inputs = ["-i", path.rename(tmp_path / "silent.mp4"), "-i", speech_path]
    subprocess.run(["ffmpeg", *inputs, "-c:v", "copy", "-c:a", "aac", path], check=True)

    run_headrace(tmp_path, "run", str(EXAMPLES_DIRECTORY / "several_models.py"), "--cpus", "3")

    names = ("dino", "resnet", "speech", "metadata")
    tables = {name: read_table(str(tmp_path / "tables" / name)) for name in names}
    for name, model_name in [("dino", "facebook/dinov2-small"), ("resnet", "microsoft/resnet-50")]:
        model = load_example("several_models")["Embedder"](model_name)
        expected = model({"frame": np.concatenate(videos), "timestamp_s": None})["embedding"]
        embeddings = [row["embedding"] for row in tables[name]]
        np.testing.assert_allclose(embeddings, expected, rtol=0, atol=1e-3)
    [row] = tables["speech"]
    assert (row["input_id"], row["text"].rstrip(".")) == (str(path), sentence)
    assert [(row["duration_s"], row["audio_codec"]) for row in tables["metadata"]] == [
        (0.8, None),
        (5.2, "aac"),
        (10.4, None),
    ]
