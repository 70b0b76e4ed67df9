import io
import wave

import av
import numpy as np
import pytest

from headrace.errors import ConfigurationError, MediaError
from headrace.media.audio import AudioDecoder
from tests.support.media_files import build_tone, encode_audio, open_output


def decode_audio(data, window_s=1.0):
    return list(AudioDecoder(16_000, window_s)({"data": data, "label": "a"}))


@pytest.mark.parametrize(
    ("container_format", "codec", "sample_rate", "channel_count"),
    [
        ("wav", "pcm_u8", 8_000, 1),
        ("wav", "pcm_s16le", 44_100, 2),
        ("wav", "pcm_s24le", 96_000, 6),
        ("wav", "pcm_f32le", 16_000, 1),
        ("flac", "flac", 48_000, 2),
        ("mp3", "libmp3lame", 44_100, 2),
        ("ogg", "libopus", 48_000, 2),
        ("mp4", "aac", 48_000, 1),
    ],
)
def test_windows_have_the_original_phase_and_amplitude(
    container_format, codec, sample_rate, channel_count
):
    channels = build_tone(1.25, sample_rate).repeat(channel_count, axis=0)

    rows = decode_audio(encode_audio(channels, sample_rate, container_format, codec), window_s=0.5)

    windows = [row.pop("samples") for row in rows]
    assert rows == [{"label": "a", "timestamp_s": time_s} for time_s in (0, 0.5, 1)]
    assert [window.shape for window in windows] == [(8000,), (8000,), (4000,)]
    assert windows[1].dtype == np.float32
    np.testing.assert_allclose(windows[1], build_tone(1, 16_000)[0, 8000:], atol=0.04)


@pytest.mark.parametrize("codec", ["adpcm_ms", "adpcm_ima_wav"])
def test_adpcm_windows_are_contiguous(codec):
    channels = build_tone(3.5, 44_100).repeat(2, axis=0)

    rows = decode_audio(encode_audio(channels, 44_100, "wav", codec))

    assert [row["timestamp_s"] for row in rows] == [0, 1, 2, 3]


@pytest.mark.parametrize("sample_type", ["uint8", "int16", "int32"])
@pytest.mark.parametrize("channel_count", [9, 11, 32, 64])
def test_channels_that_ffmpeg_cannot_mix_are_averaged(channel_count, sample_type):
    limits = np.iinfo(sample_type)
    samples = np.full((16_000, channel_count), (limits.min + limits.max + 1) // 2, sample_type)
    samples[:, 3] = limits.min
    file = io.BytesIO()
    with wave.open(file, "wb") as writer:
        writer.setparams((channel_count, samples.itemsize, 16_000, 0, "NONE", ""))
        writer.writeframes(samples.tobytes())

    (row,) = decode_audio(file.getvalue())

    np.testing.assert_allclose(row["samples"], np.full(16_000, -1 / channel_count), atol=1e-6)


def encode_constant_channels(container_format, layout_name):
    """Channel `index` has the value 100 * 2 ** `index`."""
    file, layout = io.BytesIO(), av.AudioLayout(layout_name)
    samples = np.tile(100 * 2 ** np.arange(layout.nb_channels, dtype=np.int16), (1, 16_000))
    frame = av.AudioFrame.from_ndarray(samples, "s16", layout)
    frame.sample_rate, frame.pts = 16_000, 0
    with open_output(file, container_format) as container:
        stream = container.add_stream("pcm_s16le", rate=16_000, layout=layout)
        container.mux(stream.encode(frame) + stream.encode())
    return file.getvalue()


@pytest.mark.parametrize("container_format", ["matroska", "nut"])
@pytest.mark.parametrize("layout_name", ["2.1", "4.0", "5.0", "5.1", "6.1", "7.1"])
def test_channels_without_a_layout_are_mixed_as_the_default_layout(layout_name, container_format):
    (row,) = decode_audio(encode_constant_channels(container_format, layout_name))
    (expected_row,) = decode_audio(encode_constant_channels("wav", layout_name))

    np.testing.assert_allclose(row["samples"], expected_row["samples"], atol=1e-6)


@pytest.mark.parametrize("layout_name", ["5.1", "5.1.2"])
def test_low_frequency_channel_is_not_in_the_mix(layout_name):
    data = encode_constant_channels("wav", layout_name)
    changed_data = data.replace(np.int16([400, 800]).tobytes(), np.int16([400, 0]).tobytes())

    assert changed_data != data
    np.testing.assert_equal(decode_audio(changed_data), decode_audio(data))


def test_sample_rate_and_layout_change_in_mid_stream():
    data = encode_audio(build_tone(1, 48_000), 48_000, "adts", "aac") + encode_audio(
        build_tone(1, 32_000).repeat(2, axis=0), 32_000, "adts", "aac"
    )

    rows = decode_audio(data)

    assert [row["timestamp_s"] for row in rows] == [0, 1, 2]
    assert [np.abs(np.fft.rfft(row["samples"])).argmax() for row in rows[:2]] == [440, 440]


def test_gap_in_recording_starts_a_window_at_the_right_time():
    file = io.BytesIO()
    with open_output(file, "matroska") as container:
        stream = container.add_stream("pcm_f32le", rate=16_000, layout="mono")
        for start_s in (0, 3600):
            frame = av.AudioFrame.from_ndarray(build_tone(1.5, 16_000), "flt", "mono")
            frame.sample_rate, frame.pts = 16_000, start_s * 16_000
            container.mux(stream.encode(frame))

    rows = decode_audio(file.getvalue())

    assert [row["timestamp_s"] for row in rows] == [0, 1, 3600, 3601]
    assert [len(row["samples"]) for row in rows] == [16_000, 8000, 16_000, 8000]


def test_wav_file_of_undeclared_length_is_read_to_its_end():
    data = bytearray(encode_audio(build_tone(1, 16_000), 16_000))
    size_offset = data.index(b"data") + 4
    data[4:8] = data[size_offset : size_offset + 4] = b"\xff" * 4

    assert [len(row["samples"]) for row in decode_audio(data)] == [16_000]


def test_implausible_sample_rate_in_header_is_refused():
    data = bytearray(encode_audio(build_tone(1, 16_000), 16_000))
    data[24:28] = (1).to_bytes(4, "little")

    with pytest.raises(MediaError, match="1 Hz"):
        decode_audio(data)


@pytest.mark.parametrize("options", [{"sample_rate": 16}, {"window_s": 0}])
def test_invalid_option_is_refused(options):
    with pytest.raises(ConfigurationError, match=next(iter(options))):
        AudioDecoder(**options)
