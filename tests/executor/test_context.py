import mmap
import socket

from headrace.executor.process.context import ExecutorContext
from headrace.protocol.messages.executor import (
    AttemptsFailed,
    Configure,
    ExecutorMessage,
    RunTask,
    TrimHeap,
)
from headrace.protocol.messages.job import StageSpec, TableTarget
from headrace.protocol.transport.blocking import BlockingChannel


def test_task_that_arrives_together_with_a_trim_is_received(tmp_path):
    config = Configure(
        [], 0, "", str(tmp_path), 0, 0, "job", [TableTarget("", 1)], is_background=False
    )
    task = RunTask(1, [], 1)
    supervisor_socket, executor_socket = socket.socketpair()
    with supervisor_socket, executor_socket:
        BlockingChannel(supervisor_socket, ExecutorMessage).send(config, TrimHeap(), task)
        context = ExecutorContext(executor_socket, mmap.mmap(-1, mmap.PAGESIZE))

        assert context.wait_for_message(timeout_s=0)
        assert context.receive_message() == task


def test_first_failures_are_sent_before_the_next_call_can_crash(tmp_path):
    stages = [StageSpec(name="decode", kind="map")]
    config = Configure(
        stages, 0, "", str(tmp_path), 0, 0, "job", [TableTarget("", 1)], is_background=False
    )
    supervisor_socket, executor_socket = socket.socketpair()
    with supervisor_socket, executor_socket:
        channel = BlockingChannel(supervisor_socket, ExecutorMessage)
        channel.send(config)
        context = ExecutorContext(executor_socket, mmap.mmap(-1, mmap.PAGESIZE))

        for attempt_id in (1, 2, 3):
            context.fail_attempt(attempt_id, ValueError())

            message = channel.receive(1)
            assert isinstance(message, AttemptsFailed) and attempt_id in message.failures
