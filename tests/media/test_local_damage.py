"""A part that meets damage reports it, because an unsplit decode uses one core."""

import io
import itertools
import random
from functools import partial

import av
import pytest

from headrace.batch.splits import SplitMismatchError
from headrace.errors import MediaError
from headrace.media.container.packets import StreamDecoder
from headrace.media.video import VideoDecoder
from headrace.storage.reader import open_version
from tests.media.test_sampling import (
    ENCODINGS,
    JOINED_ENCODINGS,
    build_motion,
    draw_joined_video,
    draw_video,
    silence_av1_encoder,  # noqa: F401
)
from tests.support.media_files import copy_packets, encode_video
from tests.support.media_parts import StoredObject, build_parts

CONTAINERS = {
    "mp4": {},
    "fragmented": {"container_options": {"movflags": "frag_keyframe+empty_moov"}},
    "matroska": {"container_format": "matroska"},
    "live": {"container_format": "matroska", "container_options": {"live": "1"}},
}


def encode_motion(name, frame_count, **container):
    codec, options, _ = ENCODINGS[name]
    options = {key: value.format(gop=10) for key, value in options.items()}
    pictures = build_motion(frame_count, random.Random(0))
    return encode_video(pictures, codec=codec, codec_attributes={"options": options}, **container)


def list_packets(data):
    """Return the offset, the size and the keyframe flag of each packet."""
    with av.open(io.BytesIO(data)) as container:
        packets = (packet for packet in container.demux(video=0) if packet.size)
        return [(data.index(bytes(p), p.pos), p.size, p.is_keyframe) for p in packets]


def overwrite_packets(data, packets):
    data = bytearray(data)
    for offset, size_bytes, _ in packets:
        data[offset : offset + size_bytes] = b"\xff" * size_bytes
    return bytes(data)


def list_part_outcomes(data):
    """Return the exception type or None for each of about five parts."""
    decoder, outcomes = VideoDecoder(size=(8, 8)), []
    row = {"data": open_version(StoredObject(data))}
    for part in build_parts(decoder, row, lambda cuts: cuts[:: len(cuts) // 4]):
        try:
            list(decoder(part))
            outcomes.append(None)
        except (MediaError, SplitMismatchError) as error:
            outcomes.append(type(error))
    return outcomes


@pytest.fixture
def checked_packets(monkeypatch):
    """The packets that a decoder with the checks of a full decode has received."""
    packets, send_packet = [], StreamDecoder._send_packet

    def record_packet(decoder, packet):
        packets.append(packet)
        return send_packet(decoder, packet)

    monkeypatch.setattr(StreamDecoder, "_send_packet", record_packet)
    return packets


@pytest.mark.parametrize("name", ["h264-pyramid", "h264-open"])
def test_part_reports_damage_without_an_unsplit_decode(name):
    data = bytearray(encode_motion(name, 100))
    offset, size_bytes, _ = [packet for packet in list_packets(data) if packet[2]][6]
    start, stop = offset + size_bytes // 2, offset + size_bytes
    data[start:stop] = bytes(stop - start)
    decoder, row = VideoDecoder(size=(8, 8)), {"data": open_version(StoredObject(bytes(data)))}

    with pytest.raises(MediaError):
        for part in build_parts(decoder, row, list):
            list(decoder(part))


@pytest.mark.parametrize("container", CONTAINERS)
@pytest.mark.parametrize("name", ["h264-open", "hevc-open", "vp9", "av1"])
def test_proof_of_damage_decodes_only_nearby_packets(name, container, checked_packets):
    data = encode_motion(name, 600, **CONTAINERS[container])
    data = overwrite_packets(data, list_packets(data)[503:505])

    assert set(list_part_outcomes(data)) == {None, MediaError}
    assert len(checked_packets) < 200


@pytest.mark.parametrize("name", ["h264-open", "hevc-open", "mpeg2"])
def test_part_that_starts_within_a_long_damaged_range_reports_it(name):
    data = encode_motion(name, 600)
    data = overwrite_packets(data, list_packets(data)[203:550])

    outcomes = list_part_outcomes(data)

    assert SplitMismatchError not in outcomes and outcomes.count(MediaError) >= 3


@pytest.mark.parametrize("container", ["matroska", "live"])
def test_damage_that_the_demuxer_finds_needs_no_decoding(container, checked_packets):
    data = bytearray(encode_motion("h264-open", 200, **CONTAINERS[container]))
    data[len(data) // 2 : len(data) // 2 + 2000] = b"\1" * 2000
    row = {"data": open_version(StoredObject(bytes(data))), "end": 2}

    with pytest.raises(MediaError):
        VideoDecoder().plan_split(row)

    assert not checked_packets
    assert len(list(VideoDecoder(end_column="end")(row))) == 50
    assert list(VideoDecoder(fps=1, tolerate_damage=True)(row))[-1]["is_damaged"]


def check_every_gop(data):
    """Attempt the proof at each keyframe of a file that a full decode accepts."""
    decoder, row = VideoDecoder(size=(8, 8)), {"data": open_version(StoredObject(data))}
    try:
        list(decoder({"data": data}))
    except MediaError:
        return
    sampler = decoder._build_sampler(row)[0]
    if whole := sampler.plan_recording():
        table = whole.decoding.table
        for pts in table.pts[table.is_keyframe].tolist():
            sampler._check_damage(pts)


@pytest.fixture
def shorten_warmup(monkeypatch):
    """Let the warm-up start after the first GOP of a short file."""
    monkeypatch.setattr("headrace.media.video.local_damage._REPORT_DELAY_PACKETS", 2)


@pytest.mark.usefixtures("shorten_warmup")
@pytest.mark.parametrize("seeds", [range(2), pytest.param(range(2, 25), marks=pytest.mark.slow)])
@pytest.mark.parametrize("name", ENCODINGS)
def test_valid_file_is_never_proven_damaged(name, seeds):
    for seed in seeds:
        generator = random.Random(f"{name}-{seed}")
        check_every_gop(draw_video(name, generator))
        if name in JOINED_ENCODINGS:
            check_every_gop(draw_joined_video(name, generator))


@pytest.mark.usefixtures("shorten_warmup")
@pytest.mark.parametrize("name", ["h264-open", "h264-open-no-b", "hevc-open", "mpeg2"])
def test_removed_gops_are_not_proven_damaged(name):
    def remove_gops(packets, gop_count, closes_gap):
        indices = [index for index, packet in enumerate(packets) if packet.is_keyframe]
        start, stop = indices[4], indices[4 + gop_count]
        shift = (packets[stop].dts - packets[start].dts) * closes_gap
        for packet in packets[stop:]:
            packet.pts, packet.dts = packet.pts - shift, packet.dts - shift
        return packets[:start] + packets[stop:]

    source = encode_motion(name, 120)
    for gop_count, closes_gap in itertools.product(range(1, 5), [False, True]):
        select_packets = partial(remove_gops, gop_count=gop_count, closes_gap=closes_gap)
        check_every_gop(copy_packets(source, "mp4", select_packets))
