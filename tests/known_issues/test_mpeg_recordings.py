"""Open bugs of MPEG recordings that are joined or truncated."""

import contextlib

import pytest

from headrace.errors import MediaError
from headrace.media.video import VideoDecoder
from tests.media.test_last_packets import list_frames, list_packet_ranges
from tests.media.test_lost_recordings import DURATION_S, encode_tracks, list_audio_times
from tests.support.media_files import build_noise, encode_video


@pytest.mark.xfail(reason="FFmpeg probes only both ends", strict=True, raises=AssertionError)
def test_audio_of_only_a_middle_recording_is_not_skipped():
    silent = encode_tracks("mpegts", "mpeg2video")
    intro = encode_video(build_noise(400), container_format="mpegts", codec="mpeg2video")
    # Null packets move the audio beyond the probed bytes at both ends.
    padding = (b"\x47\x1f\xff\x10" + bytes(184)) * 30_000
    data = intro + padding + encode_tracks("mpegts", "mpeg2video", "mp2") + padding + silent

    with contextlib.suppress(MediaError):
        assert list_audio_times(data, if_missing="skip")


@pytest.mark.xfail(reason="it looks like two sparse tracks", strict=True, raises=AssertionError)
def test_program_stream_with_a_later_clock_and_another_audio_codec_is_not_lost():
    data = encode_tracks("vob", "mpeg2video", "mp2")
    data += encode_tracks("vob", "mpeg2video", "ac3", start_s=100)

    with contextlib.suppress(MediaError):
        assert len(list_audio_times(data)) >= 2 * DURATION_S


@pytest.mark.xfail(reason="it looks like a track that ends", strict=True, raises=AssertionError)
def test_recording_with_only_the_other_audio_track_is_not_lost():
    data = encode_tracks("vob", "mpeg2video", "mp2", "ac3")

    with contextlib.suppress(MediaError):
        for codec in ("mp2", "ac3"):
            joined_data = data + encode_tracks("vob", "mpeg2video", codec)
            assert len(list_audio_times(joined_data)) >= 2 * DURATION_S


@pytest.mark.xfail(reason="the previous frame is lost", strict=True, raises=MediaError)
def test_truncated_mpeg1_in_fragmented_mp4_gives_its_complete_frames():
    container_options = {"movflags": "frag_keyframe+empty_moov"}
    data = encode_video(build_noise(10), codec="mpeg1video", container_options=container_options)
    offset, size_bytes = list_packet_ranges(data)[7]

    assert len(list_frames(data[: offset + size_bytes // 2])) == 7


@pytest.mark.xfail(reason="it looks like late audio", strict=True, raises=AssertionError)
def test_audio_after_a_very_short_silent_recording_starts_with_its_frames():
    silent = encode_video(build_noise(10), container_format="vob", codec="mpeg2video")
    data = silent + encode_tracks("vob", "mp2", "mpeg2video")

    assert list_audio_times(data)[0] == pytest.approx(0.4, abs=0.1)


@pytest.mark.xfail(reason="the late start looks like a gap", strict=True, raises=AssertionError)
def test_late_track_of_a_short_middle_recording_shifts_no_frames():
    outer = encode_tracks("mpegts", "mpeg2video", "mp2", ranges_s=((0,), (0,)))
    middle = encode_tracks("mpegts", "mpeg2video", "mp2", ranges_s=(range(DURATION_S), (2, 3)))

    *_, last_row = VideoDecoder()({"data": outer + middle + outer})

    assert last_row["timestamp_s"] == pytest.approx(DURATION_S + 2, abs=0.5)
