"""The executor of the write stage."""

from pathlib import Path
from typing import NoReturn

from headrace.errors import ProtocolError
from headrace.executor.context import ExecutorContext
from headrace.protocol.executor import (
    BundleReplaced,
    BundleWritten,
    CloseBundle,
    Configure,
    DiscardAttempts,
    RewriteBundle,
    RunTask,
)
from headrace.table.writing.writer import (
    AttemptRejected,
    BundleClosed,
    BundleRewritten,
    BundleWriter,
)
from headrace.units import MIB


def _open_writer(config: Configure) -> BundleWriter:
    return BundleWriter(
        config.table_uri,
        job_id=config.job_id,
        epoch=config.epoch,
        schema=config.schema,
        scratch_directory=Path(config.scratch_directory),
        scratch_limit_bytes=config.scratch_limit_bytes,
        buffer_limit_bytes=max(8 * MIB, min(config.budget_bytes // 128, 64 * MIB)),
    )


class WriteRunner:
    """Connects a `BundleWriter` to the supervisor."""

    def __init__(self, context: ExecutorContext) -> None:
        self._context = context
        self._writer = _open_writer(context.config)

    def serve_forever(self) -> NoReturn:
        while True:
            match self._context.receive_message(self._writer.fileno()):
                case RunTask() as task:
                    self._write_task(task)
                case DiscardAttempts(attempt_ids):
                    self._writer.discard_attempts(attempt_ids)
                case CloseBundle():
                    self._writer.close_bundle()
                case RewriteBundle(bundle, conflicts):
                    self._writer.rewrite_bundle(bundle, conflicts)
                case Configure() as config:
                    self._writer.close()
                    self._writer = _open_writer(config)
            self._forward_events()

    def _write_task(self, task: RunTask) -> None:
        context = self._context
        context.status.begin_step(0)
        for segment in task.segments:
            try:
                records = list(context.read_records(segment))
            except ProtocolError as error:
                context.fail_attempt(segment.attempt_id, error)
            else:
                self._writer.add_segment(
                    segment.attempt_id, segment.position, segment.input_id, segment.path, records
                )
        context.status.set_idle()
        context.retain_abandoned()
        context.finish_task(task, len(task.segments))

    def _forward_events(self) -> None:
        for event in self._writer.collect():
            match event:
                case BundleClosed(bundle, attempt_ids):
                    self._context.send_message(BundleWritten(bundle, attempt_ids))
                case BundleRewritten(previous_bundle_id, replacement):
                    self._context.send_message(BundleReplaced(previous_bundle_id, replacement))
                case AttemptRejected(attempt_id, error):
                    self._context.fail_attempt(attempt_id, error)
        self._context.flush_messages()
