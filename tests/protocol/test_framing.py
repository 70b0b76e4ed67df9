import contextlib
import random
import tracemalloc

import msgspec
import pytest
from hypothesis import given, settings
from hypothesis import strategies as st
from pyroaring import BitMap

from headrace.errors import ConfigurationError, ProtocolError
from headrace.protocol.codec import decode_message, encode_message
from headrace.protocol.messages import control
from headrace.protocol.messages.job import InputRecord, JobSpec, StageSpec, TableSpec, WorkerSpec
from headrace.protocol.messages.requests import GetJob, Request, SubmitJob
from headrace.protocol.messages.source import ManifestSource
from headrace.protocol.messages.status import LogRecord
from headrace.protocol.transport import framing
from headrace.protocol.transport.address import format_address, is_loopback, parse_address
from headrace.protocol.transport.framing import HEADER, KEEPALIVE_FRAME, FrameParser, encode_frame

AnyMessage = control.WorkerMessage | control.CoordinatorMessage | Request


def build_sample_messages():
    runs = BitMap([*range(10, 5000), *range(6000, 7000), *range(200_000, 200_500)])
    runs.run_optimize()
    worker = WorkerSpec(worker_id="w", address="h:1", memory_bytes=1 << 34, cpu_count=4)
    stages = [StageSpec(name="embed", kind="map_batches", factory=b"\x80", resources={"gpu": 1})]
    return [
        control.Register(worker, "run", BitMap([1, 5, 70_000])),
        control.CancelInputs("run", runs),
        control.ReturnInputs("run", BitMap(range(0, 20_000, 3))),
        control.ResolveBundle("run", "bundle", BitMap()),
        control.GrantLease("run", [InputRecord(3, "é", "/clip", b"row")]),
        SubmitJob(
            "job",
            JobSpec(source=ManifestSource(["/m"]), stages=stages, tables=[TableSpec(uri="/t")]),
        ),
        GetJob("job", 0.5, 7),
    ]


def parse_chunks(chunks, message_type=AnyMessage):
    parser, messages = FrameParser(message_type), []
    for chunk in chunks:
        parser.feed_bytes(chunk)
        while frame := parser.parse_frame():
            messages.append(frame[0])
    return messages


@settings(deadline=None)
@given(st.lists(st.integers(0, 9000)))
def test_messages_survive_any_fragmentation(offsets):
    messages = build_sample_messages()
    stream = KEEPALIVE_FRAME.join(map(encode_frame, messages))
    offsets = sorted(offsets)

    chunks = map(stream.__getitem__, map(slice, [0, *offsets], [*offsets, None]))

    assert parse_chunks(chunks) == messages


@settings(deadline=None)
@given(st.binary(min_size=1, max_size=16))
def test_random_message_bytes_raise_protocol_error(data):
    with pytest.raises(ProtocolError):
        parse_chunks([HEADER.pack(len(data), -1) + data])


def test_mutated_frames_yield_valid_messages_or_protocol_errors():
    generator = random.Random(0)
    frames = [encode_frame(message) for message in build_sample_messages()]
    accepted_count = 0
    for _ in range(20_000):
        frame = bytearray(generator.choice(frames))
        for _ in range(generator.randint(1, 3)):
            index = generator.randrange(min(len(frame), 300))
            frame[index : index + 1] = generator.randbytes(generator.choice([0, 1, 1, 1, 2]))
        messages = []
        with contextlib.suppress(ProtocolError):
            messages = parse_chunks([frame])
        for message in messages:
            accepted_count += 1
            assert isinstance(message, AnyMessage)
            positions = getattr(message, "positions", BitMap())
            assert BitMap(positions.to_array()).to_array() == positions.to_array()
    assert 0 < accepted_count < 10_000


@pytest.mark.parametrize("positions", [b"", b"\0", b"\x3a\x30\0\0\xff\xff\xff\x7f", 7, None])
def test_invalid_bitmap_raises_protocol_error(positions):
    data = msgspec.msgpack.encode({"type": "CancelInputs", "run_id": "", "positions": positions})
    with pytest.raises(ProtocolError, match="positions"):
        decode_message(data, AnyMessage)


def test_deep_nesting_raises_protocol_error():
    with pytest.raises(ProtocolError):
        decode_message(b"\x81\xa1x" + b"\x91" * 1_000_000, AnyMessage)


@pytest.mark.parametrize("header", [(framing.MAX_MESSAGE_BYTES + 1, -1), (1, -2), (0, 5)])
def test_invalid_header_is_refused_before_its_message_arrives(header):
    with pytest.raises(ProtocolError):
        parse_chunks([HEADER.pack(*header)])


def test_header_alone_allocates_nothing():
    tracemalloc.start()
    try:
        assert parse_chunks([HEADER.pack(framing.MAX_MESSAGE_BYTES, 1 << 60)]) == []
        assert tracemalloc.get_traced_memory()[1] < 1 << 20
    finally:
        tracemalloc.stop()


def test_lone_surrogates_are_escaped():
    data = encode_message(LogRecord(text="cannot open clip\udcff.mp4"))
    assert decode_message(data, LogRecord).text == "cannot open clip\\udcff.mp4"


@pytest.mark.parametrize(
    ("address", "expected"),
    [
        ("node-1.example:80", ("node-1.example", 80)),
        ("node0", ("node0", 7400)),
        (":0", ("127.0.0.1", 0)),
        ("[::1]:9", ("::1", 9)),
    ],
)
def test_address_round_trips(address, expected):
    assert parse_address(address) == parse_address(format_address(*expected)) == expected


@pytest.mark.parametrize("address", ["7400", "host:port", "host:70000", "tcp://host:1", "::1"])
def test_invalid_address_is_refused(address):
    with pytest.raises(ConfigurationError, match="HOST:PORT"):
        parse_address(address)


def test_only_loopback_addresses_are_loopback():
    assert all(map(is_loopback, ["127.0.0.1", "127.8.0.1", "::1", "::ffff:127.0.0.1"]))
    assert not any(map(is_loopback, ["10.0.0.1", "fe80::1%eth0", "::ffff:10.0.0.1"]))
