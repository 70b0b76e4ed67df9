"""Runs of regular packets give the rows and the errors of a check of each packet."""

import io
import random
from fractions import Fraction

import av
import numpy as np
import pytest

from headrace.errors import MediaError
from headrace.media.audio import AudioDecoder
from headrace.media.container import audio_runs
from headrace.media.container.audio_runs import AudioRunDecoder
from headrace.media.container.streams import open_stream
from headrace.media.validation.damage import DamageLog
from tests.support.media_files import build_tone, encode_audio, open_output

FORMATS = [("mp3", "libmp3lame"), ("flac", "flac"), ("ogg", "libopus"), ("mp4", "aac")]


def decode_rows(data):
    try:
        rows = AudioDecoder(window_s=0.7)({"data": data})
        return [(row["timestamp_s"], row["samples"].tobytes()) for row in rows]
    except MediaError as error:
        return str(error)


def decode_each_packet(data):
    with pytest.MonkeyPatch.context() as patch:
        patch.setattr(audio_runs, "BLOCK_LENGTH", 0)
        return decode_rows(data)


def encode_packets(timestamps, packet_length, container_format):
    """Return 16 kHz noise whose packets have `timestamps`, in samples."""
    file, generator = io.BytesIO(), random.Random(0)
    with open_output(file, container_format) as container:
        stream = container.add_stream("pcm_s16le", rate=16_000, layout="mono")
        container.start_encoding()
        for timestamp in timestamps:
            packet = av.Packet(generator.randbytes(2 * packet_length))
            packet.stream, packet.time_base = stream, Fraction(1, 16_000)
            packet.pts, packet.dts, packet.duration = timestamp, timestamp, packet_length
            container.mux(packet)
    return file.getvalue()


def draw_timestamps(generator, packet_length):
    """Yield 20 s with gaps, overlaps and bursts."""
    true_time, timestamp, burst_length = 0, -16, 0
    for _ in range(320_000 // packet_length):
        if generator.random() < packet_length / 40_000:
            true_time += generator.choice([-1, 1]) * generator.choice([16, 1600, 1700, 30_000])
        if generator.random() < packet_length / 200_000:
            burst_length = generator.randrange(3, 60)
        timestamp = max(timestamp + 16, true_time if burst_length <= 0 else 0)
        yield timestamp
        true_time, burst_length = true_time + packet_length, burst_length - 1


@pytest.mark.parametrize(("container_format", "codec"), FORMATS)
def test_regular_file_is_decoded_in_few_frames(container_format, codec):
    data = encode_audio(build_tone(10, 48_000), 48_000, container_format, codec)
    damage = DamageLog(is_tolerated=False)

    with open_stream(io.BytesIO(data), "audio", damage) as source:
        lengths = [frame.samples for frame, _ in AudioRunDecoder(source, damage).decode_frames()]

    assert sum(length for length in lengths if length > 16_000) > sum(lengths) / 2
    assert decode_rows(data) == decode_each_packet(data)


@pytest.mark.parametrize("seed", range(30))
def test_irregular_timestamps_give_the_same_windows(seed):
    generator = random.Random(seed)
    length, container_format = generator.choice([320, 1024, 4000]), ["nut", "matroska"][seed % 2]
    data = encode_packets(draw_timestamps(generator, length), length, container_format)

    assert decode_rows(data) == decode_each_packet(data)


def test_long_frame_after_a_gap_keeps_its_time():
    timestamps = [*range(0, 64, 16), *range(196_000, 260_000, 4000)]
    data = encode_packets(timestamps, 4000, "nut")

    assert 12.25 in dict(decode_rows(data))
    assert decode_rows(data) == decode_each_packet(data)


@pytest.mark.parametrize("packet_count", [7, 23, 50, 111, 400])
@pytest.mark.parametrize(("gap_length", "section_count"), [(1600, 1), (1616, 2)])
def test_only_a_gap_above_the_limit_starts_a_window(packet_count, gap_length, section_count):
    timestamps = [320 * index + gap_length * (index >= packet_count) for index in range(500)]

    rows = AudioDecoder(window_s=60)({"data": encode_packets(timestamps, 320, "nut")})

    assert len(list(rows)) == section_count


@pytest.mark.parametrize(("container_format", "codec"), FORMATS)
def test_damage_gives_the_same_error(container_format, codec):
    data = encode_audio(build_tone(4, 48_000), 48_000, container_format, codec)
    generator, results = np.random.default_rng(0), []

    for offset in generator.integers(len(data), size=8):
        damaged = data[:offset] + generator.bytes(600) + data[offset + 600 :]
        results.append(decode_rows(damaged))
        assert results[-1] == decode_each_packet(damaged)

    assert any(isinstance(result, str) for result in results)
