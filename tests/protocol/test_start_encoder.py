"""The frames that start a run on many workers share the job's code."""

import functools
import pickle

import pytest

from headrace.protocol.messages.control import StartRun
from headrace.protocol.messages.job import StageSpec, TableTarget
from headrace.protocol.transport.framing import FrameParser, encode_frame
from headrace.protocol.transport.start_encoder import (
    CHUNK_BYTES,
    FactoryChunk,
    FactorySpool,
    StartRunEncoder,
)
from headrace.units import MIB


def build_messages(code, worker_count):
    stages = [StageSpec(name="embed", kind="map", factory=code)]
    return [
        StartRun(
            "run", stages, code if index % 2 else b"", [TableTarget("/out", 1)], index / 2, "job"
        )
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


def transmit_factory(factory, spool):
    """Return the pickled factory that an executor gets."""
    parser = FrameParser(StartRun | FactoryChunk)
    (message,) = build_messages(pickle.dumps(factory), 1)
    parser.feed_bytes(b"".join(StartRunEncoder().encode_frame(message)))
    while isinstance(received := parser.parse_frame()[0], FactoryChunk):
        spool.add_chunk(received)
    return spool.restore_factories(received).stages[0].factory


def test_large_factory_is_loaded_from_a_file_until_the_next_job(tmp_path):
    spool, weights = FactorySpool(tmp_path), bytes(range(256)) * (CHUNK_BYTES // 100)

    reference = transmit_factory(functools.partial(bytes, weights), spool)

    assert len(reference) < 1000
    assert pickle.loads(reference)() == weights
    assert pickle.loads(transmit_factory(dict, spool))() == {}
    assert list(tmp_path.iterdir()) == []


def test_factory_that_cannot_be_stored_names_the_scratch_directory(tmp_path):
    spool = FactorySpool(tmp_path / "missing" / "factories")

    reference = transmit_factory(functools.partial(bytes, bytes(2 * CHUNK_BYTES)), spool)

    with pytest.raises(OSError, match="scratch directory"):
        pickle.loads(reference)()
