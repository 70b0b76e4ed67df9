import mmap
import socket

from headrace.executor.context import ExecutorContext
from headrace.protocol.blocking import BlockingChannel
from headrace.protocol.executor import Configure, ExecutorMessage, RunTask, TrimHeap


def test_task_that_arrives_together_with_a_trim_is_received(tmp_path):
    config = Configure([], 0, "", str(tmp_path), 0, 0, "job", "", 1, None, is_background=False)
    task = RunTask(1, [], 1)
    supervisor_socket, executor_socket = socket.socketpair()
    with supervisor_socket, executor_socket:
        BlockingChannel(supervisor_socket, ExecutorMessage).send(config, TrimHeap(), task)
        context = ExecutorContext(executor_socket, mmap.mmap(-1, mmap.PAGESIZE))

        assert context.wait_for_message(timeout_s=0)
        assert context.receive_message() == task
