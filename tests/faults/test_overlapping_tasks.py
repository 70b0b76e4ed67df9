"""A model whose speed changes, so that the calls of consecutive tasks finish together."""

import mmap
import multiprocessing
import socket
import time

import headrace as hr
from headrace.batch.layout import decode_records, encode_record
from headrace.executor.process.main import run_executor
from headrace.protocol.messages import executor as messages
from headrace.protocol.messages.job import TableTarget
from headrace.protocol.messages.segment import Segment
from headrace.protocol.transport.blocking import BlockingChannel
from headrace.units import KIB, MIB


def delay_last_call_of_first_task(batch):
    time.sleep(0.4 if 3 in batch["value"] else 0)
    return {"value": batch["value"].copy()}


def write_task(arena, task_id, values):
    """Return a task with one segment, which takes two rows per call."""
    start = end = task_id * 64 * KIB
    for value in values:
        record = encode_record({"value": value})
        record.write_to(memoryview(arena), end)
        end += record.size_bytes
    segment = Segment(task_id, task_id, str(task_id), (), len(values), start, end - start, start)
    return messages.RunTask(task_id, [segment], 2)


def receive_task_output(channel, arena, block_offsets):
    values = []
    while not isinstance(message := channel.receive(60), messages.TaskDone):
        assert not isinstance(message, messages.ExecutorFault | None), message
        if isinstance(message, messages.RequestBlock):
            channel.send(messages.GrantBlock(next(block_offsets), 64 * KIB, 100))
        elif isinstance(message, messages.EmitBlock):
            for segment in message.segments:
                view = memoryview(arena)[segment.offset : segment.offset + segment.size_bytes]
                values += [v for record in decode_records(view, copy=True) for v in record["value"]]
    return values


def test_finishing_a_task_keeps_the_first_rows_of_the_next(tmp_path):
    pipeline = hr.from_items([0]).map_batches(delay_last_call_of_first_task).write_delta(tmp_path)
    config = messages.Configure(
        stages=pipeline.build_job_spec().stages[:1],
        status_offset=0,
        module_directory=str(tmp_path),
        scratch_directory=str(tmp_path),
        scratch_limit_bytes=MIB,
        budget_bytes=512 * MIB,
        job_id="job",
        tables=[TableTarget(str(tmp_path), 1)],
        is_background=False,
    )
    arena = mmap.mmap(-1, 2 * MIB)
    supervisor_socket, executor_socket = socket.socketpair()
    context = multiprocessing.get_context("fork")
    process = context.Process(target=run_executor, args=(executor_socket, arena))
    process.start()
    try:
        with supervisor_socket, executor_socket:
            channel = BlockingChannel(supervisor_socket, messages.ExecutorMessage)
            channel.send(config, write_task(arena, 1, range(4)), write_task(arena, 2, range(4, 8)))
            block_offsets = iter(range(MIB, 2 * MIB, 64 * KIB))
            assert receive_task_output(channel, arena, block_offsets) == [0, 1, 2, 3]
            assert receive_task_output(channel, arena, block_offsets) == [4, 5, 6, 7]
    finally:
        process.kill()
        process.join()
