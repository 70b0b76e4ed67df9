"""The entry point of an executor process. The fork server imports this module once."""

import contextlib
import mmap
import os
import socket
import sys
from pathlib import Path
from typing import NoReturn, Protocol

# Imported once here, so that no executor spends time or memory on them.
import cloudpickle  # noqa: F401
import numpy.random  # noqa: F401

from headrace.errors import HeadraceError
from headrace.executor.failures.classification import is_permanent_fault
from headrace.executor.failures.tracebacks import format_traceback
from headrace.executor.process.allocator import postpone_full_collections, retain_large_blocks
from headrace.executor.process.child_processes import share_stages
from headrace.executor.process.code_references import observe_references
from headrace.executor.process.context import ExecutorContext, sanitize_text
from headrace.executor.process.decoder_steps import observe_decoders
from headrace.executor.process.forks import exit_if_forked, observe_forks
from headrace.executor.process.logs import capture_output
from headrace.executor.process.observation import (
    ImportObserver,
    exempt_imports,
    exempt_library_sources,
    observe_missing_files,
    report_construction_opens,
    report_opens,
)
from headrace.executor.process.share_watchdog import start_share_watchdog
from headrace.executor.runners.batch_runner import BatchRunner
from headrace.executor.runners.fetch_runner import FetchRunner
from headrace.executor.runners.row_runner import RowRunner
from headrace.libc import PR_SET_NAME, set_process_option
from headrace.memory.pages import release_library_pages
from headrace.protocol.messages.executor import ExecutorFault, Ready
from headrace.sources.webdataset import use_range_cache
from headrace.storage.failures import StoreFullError, outage_waits
from headrace.storage.object_copies import set_copy_cache
from headrace.storage.range_cache import RangeCache
from headrace.storage.store import set_input_mounts
from headrace.storage.uri import is_object_store

# Every executor waits for the supervisor, so the supervisor must not wait for a core.
_NICENESS = 5
# A quarter of a contended core: less could make a healthy step exceed its timeout.
_BACKGROUND_NICENESS = 10


class _Runner(Protocol):
    def serve_forever(self) -> NoReturn: ...


def run_executor(channel: socket.socket, arena: mmap.mmap) -> None:
    """Construct the stages that the supervisor names, and serve it until it ends this process."""
    context = ExecutorContext(channel, arena)
    sys.path.insert(0, context.config.module_directory)
    set_input_mounts(context.mounts)
    use_range_cache(context.config)
    copy_directory = Path(context.config.scratch_directory).with_name("copies")
    set_copy_cache(RangeCache(copy_directory, context.config.scratch_limit_bytes // 4))
    capture_output(context)
    observe_forks()
    set_process_option(PR_SET_NAME, f"hr:{context.config.stages[0].name}".encode(errors="replace"))
    os.nice(_BACKGROUND_NICENESS if context.config.is_background else _NICENESS)
    if runs_user_code := context.config.stages[0].kind not in ("fetch", "write"):
        context.network.install_audit_hook()
        outage_waits.observe_stages(context.status.set_awaits_store)
        observe_decoders(context.status, context.config.stages)
    if context.config.reports_imports:
        context.imports = ImportObserver(context.config.module_directory)
        exempt_imports()
    if any(stage.observes_files for stage in context.config.stages):
        observe_missing_files()
        observe_references()
    if context.config.reports_opens:
        report_opens(context.status, context.channel.send)
    open_reports = (
        report_construction_opens(context.status, context.channel.send)
        if context.config.reports_construction_opens
        else contextlib.nullcontext()
    )
    sharing = contextlib.ExitStack()
    sharing.enter_context(share_stages(context.config.stages))
    try:
        with (
            postpone_full_collections(),
            exempt_library_sources(context.config.stages),
            open_reports,
        ):
            runner = _construct_runner(context)
            exit_if_forked()
        if runs_user_code:
            retain_large_blocks(context.config.budget_bytes)
            context.reused_files.install_audit_hook()
        if any(stage.max_concurrency for stage in context.config.stages):
            start_share_watchdog(context.status)
        context.network.observe_children()
        context.status.set_idle()
        context.take_cpu_time()
        context.send_message(Ready(context.measure_heap()))
        runner.serve_forever()
    except BaseException as error:
        exit_if_forked(error)
        if not isinstance(error, HeadraceError):
            print(format_traceback(error), file=sys.stderr)
        message = f"stage {context.stage_name!r} raised {type(error).__name__}: {error}"
        is_missing_file = isinstance(error, FileNotFoundError)
        may_be_outage = context.network.may_be_outage(error) and not is_missing_file
        fault = ExecutorFault(
            sanitize_text(message),
            may_be_outage,
            is_permanent=is_permanent_fault(error),
            is_disk_full=isinstance(error, StoreFullError),
        )
        context.channel.send(fault)
        # The supervisor ends this process, so that the exit cannot overtake the message.
        while True:
            context.receive_message()


def _construct_runner(context: ExecutorContext) -> _Runner:
    match context.config.stages[0].kind:
        case "fetch":
            if is_object_store(context.config.tables[0].uri):
                # The inputs are probably remote too, and this import would delay them by 0.2 s.
                import headrace.storage.fetch.remote  # noqa: F401
            return FetchRunner(context)
        case "map_batches":
            return BatchRunner(context)
        case "write":
            # Only the writer pays for importing pyarrow.
            from headrace.executor.runners.write_runner import WriteRunner

            release_library_pages()
            return WriteRunner(context)
        case _ if context.config.stages[0].is_async:
            from headrace.executor.runners.async_runner import AsyncRunner

            return AsyncRunner(context)
        case _:
            return RowRunner(context)
