"""The main loop of an executor that runs user code."""

import time
from abc import ABC, abstractmethod
from typing import NoReturn

from headrace.executor.context import ExecutorContext
from headrace.executor.output import SegmentWriter
from headrace.protocol.executor import RunTask


class TaskRunner(ABC):
    """Runs tasks one at a time, in the order in which they arrive."""

    def __init__(self, context: ExecutorContext) -> None:
        self.context = context
        self.output = SegmentWriter(context)

    @abstractmethod
    def run_task(self, task: RunTask) -> int:
        """Process a prefix of the task's segments and return its length."""

    def serve_forever(self) -> NoReturn:
        while True:
            task = self.context.receive_message()
            if isinstance(task, RunTask):
                self.output.prefetch_block()
                start_s, self.output.blocked_s = time.monotonic(), 0.0
                segment_count = self.run_task(task)
                self.output.emit_block()
                busy_s = time.monotonic() - start_s - self.output.blocked_s
                self.context.finish_task(task, segment_count, busy_s)
