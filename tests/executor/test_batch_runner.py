"""A model keeps its batch buffers only until the supervisor is short of memory."""

import mmap
import os
import socket

import numpy as np

import headrace as hr
from headrace.executor.process.context import ExecutorContext
from headrace.executor.runners.batch_runner import BatchRunner
from headrace.protocol.messages.executor import Configure, ExecutorMessage, RunTask, TrimHeap
from headrace.protocol.messages.job import TableTarget
from headrace.protocol.transport.blocking import BlockingChannel
from headrace.units import GIB, MIB


def test_trim_releases_the_buffers_and_ends_their_reuse_by_partial_batches(tmp_path):
    spec = hr.from_items([0]).map_batches(lambda batch: batch).write_delta("table").build_job_spec()
    config = Configure(
        spec.stages[:1], 0, "", str(tmp_path), 0, GIB, "job", [TableTarget("", 1)], False
    )
    supervisor_socket, executor_socket = socket.socketpair()
    with supervisor_socket, executor_socket:
        channel = BlockingChannel(supervisor_socket, ExecutorMessage)
        channel.send(config)
        context = ExecutorContext(executor_socket, mmap.mmap(-1, mmap.PAGESIZE))
        runner = BatchRunner(context)
        os.close(runner._caller.result_fd)
        buffers = runner._caller.buffers

        def allocate_partial_batch():
            runner._read_task(RunTask(1, [], batch_rows=64))
            buffers.find_array((8, MIB), np.dtype("u1"))
            return buffers.count_bytes()

        assert allocate_partial_batch() == 8 * MIB

        channel.send(TrimHeap())
        assert not context.wait_for_message(timeout_s=0)

        assert buffers.count_bytes() == 0
        assert allocate_partial_batch() == 0
