"""Passes the coordinator's rewrite and scan tasks to the local writer, and their outcomes back."""

from headrace.protocol.messages.control import GrantRewrite, GrantScan, ReportRewrite, ReportScan
from headrace.protocol.messages.executor import RewriteDone, RunRewrite, RunScan, ScanDone
from headrace.worker.commands import SendToExecutor
from headrace.worker.context import RunContext
from headrace.worker.execution.pools.executor_state import ExecutorState


class RewriteRelay:
    """The writer runs the tasks on threads, so the gate keeps them within the budget."""

    def __init__(self, context: RunContext) -> None:
        self._context = context
        self._writer: ExecutorState | None = None
        # The tasks that arrived while no writer was ready.
        self._waiting: list[GrantRewrite | GrantScan] = []
        # Those of a writer's `rewrite_ids` that are scans.
        self._scan_ids: set[str] = set()

    def start_task(self, grant: GrantRewrite | GrantScan) -> None:
        if (writer := self._writer) is None or writer.is_stopping:
            self._waiting.append(grant)
        elif grant.task_id not in writer.rewrite_ids:  # It is leased again after a reconnection.
            writer.rewrite_ids.append(grant.task_id)
            message: RunRewrite | RunScan
            if isinstance(grant, GrantScan):
                self._scan_ids.add(grant.task_id)
                message = RunScan(grant.task_id, grant.task, grant.keeps_data)
            else:
                message = RunRewrite(grant.task_id, grant.task, grant.table_index)
            self._context.emit(SendToExecutor(writer.executor_id, message))

    def set_writer(self, writer: ExecutorState) -> None:
        self._writer, grants, self._waiting = writer, self._waiting, []
        for grant in grants:
            self.start_task(grant)

    def finish_task(self, writer: ExecutorState, done: RewriteDone | ScanDone) -> None:
        writer.rewrite_ids.remove(done.task_id)
        self._scan_ids.discard(done.task_id)
        context = self._context
        if isinstance(done, ScanDone):
            context.send_to_coordinator(ReportScan(context.run_id, done.task_id, done.outcome))
        else:
            context.send_to_coordinator(ReportRewrite(context.run_id, done.task_id, done.outcome))

    def handle_writer_exit(self, writer: ExecutorState) -> None:
        for task_id in writer.rewrite_ids:
            report_type = ReportScan if task_id in self._scan_ids else ReportRewrite
            self._scan_ids.discard(task_id)
            self._context.send_to_coordinator(report_type(self._context.run_id, task_id, None))
