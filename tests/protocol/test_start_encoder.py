"""The frames that start a run on many workers share the job's code."""

from headrace.protocol.control import StartRun
from headrace.protocol.framing import encode_frame
from headrace.protocol.job import StageSpec
from headrace.protocol.start_encoder import StartRunEncoder
from headrace.units import MIB


def build_messages(code, worker_count):
    stages = [StageSpec(name="embed", kind="map", factory=code)]
    return [
        StartRun("run", stages, code if index % 2 else b"", "/out", 1, None, index / 2, "job")
        for index in range(worker_count)
    ]


def test_chunks_equal_the_ordinary_frame_for_successive_jobs():
    encoder = StartRunEncoder()

    for message in build_messages(b"first", 4) + build_messages(b"second" * 1000, 4):
        assert b"".join(encoder.encode_frame(message)) == encode_frame(message)


def test_memory_does_not_grow_with_the_worker_count():
    encoder = StartRunEncoder()

    frames = [encoder.encode_frame(message) for message in build_messages(bytes(MIB), 300)]

    sizes = {id(chunk): len(chunk) for chunks in frames for chunk in chunks}
    assert 2 * MIB < sum(sizes.values()) < 2.1 * MIB
