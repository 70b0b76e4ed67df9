"""How many blocks a slow producer emits."""

import mmap
import socket
from types import SimpleNamespace

import pytest

import headrace as hr
from headrace.executor.process.context import ExecutorContext
from headrace.executor.runners import output
from headrace.protocol.messages.executor import Configure, EmitBlock, ExecutorMessage, GrantBlock
from headrace.protocol.messages.job import TableTarget
from headrace.protocol.messages.segment import Segment
from headrace.protocol.transport.blocking import BlockingChannel
from headrace.units import GIB, KIB, MIB


@pytest.mark.parametrize(("is_steady", "expected_row_count"), [(False, 4), (True, 10)])
def test_partial_blocks_are_rarer_while_the_cores_are_the_limit(
    is_steady, expected_row_count, tmp_path, monkeypatch
):
    spec = hr.from_items([0]).flat_map(lambda row: []).write_delta("table").build_job_spec()
    config = Configure(
        spec.stages[:1], 0, "", str(tmp_path), 0, GIB, "job", [TableTarget("", 1)], False
    )
    supervisor_socket, executor_socket = socket.socketpair()
    with supervisor_socket, executor_socket:
        BlockingChannel(supervisor_socket, ExecutorMessage).send(config)
        context = ExecutorContext(executor_socket, mmap.mmap(-1, MIB))
        messages, row_index = [], 0
        context.send_message = messages.append
        context.receive_grant = lambda: GrantBlock(512 * KIB, 64 * KIB, 100, is_steady=is_steady)
        monkeypatch.setattr(output, "time", SimpleNamespace(monotonic=lambda: row_index / 8))
        writer = output.SegmentWriter(context)
        writer.begin_input(Segment(1, 1, "a", (), 1, 0, 0))

        for row_index in range(100):
            writer.append_record({"value": row_index})

    last_block = [message for message in messages if isinstance(message, EmitBlock)][-1]
    assert sum(segment.row_count for segment in last_block.segments) == expected_row_count
