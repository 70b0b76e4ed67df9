"""Copies data files, in threads of this process or as a job on a cluster.

Each copy leaves a receipt in the target. So an export continues the work of one that was killed,
and shares the work with one that runs at the same time.
"""

import math
import threading
from collections.abc import Callable, Iterator
from concurrent.futures import ThreadPoolExecutor, as_completed
from contextlib import contextmanager, nullcontext, suppress
from pathlib import Path
from typing import TYPE_CHECKING, Any

from headrace.client.machine import LOCAL_MEMORY_SHARE, compute_memory_budget, detect_cpu_count
from headrace.errors import TableError
from headrace.export.formats import load_format
from headrace.export.records import (
    JOB_DIRECTORY,
    CopyTask,
    FileCopy,
    Receipt,
    build_name,
    find_last_generation,
)
from headrace.export.source_file import SourceFile, VectorLengthError
from headrace.storage.failures import ObjectNotFoundError, StoreAccessError, retry_while_unavailable
from headrace.storage.uri import is_object_store
from headrace.table.commit.records import decode_object, encode_object
from headrace.table.delta.layout import LOG_DIRECTORY
from headrace.table.delta.table_store import COMMAND_TIMEOUT_S, TableStore
from headrace.table.reading.data_files import open_file
from headrace.table.writing.data_file import translate_disk_errors
from headrace.worker.runtime.scratch import create_scratch_directory

if TYPE_CHECKING:
    from headrace.client.client import Client
    from headrace.protocol.messages.status import JobStatus

_MAX_THREAD_COUNT = 32
# Decoding is about half of a conversion, so more threads for one file would wait for its writer.
_MAX_DECODER_COUNT = 3
# The time limit of a stage's call, here the copy of one file of any size.
_COPY_TIMEOUT_S = 6 * 3600.0


class SupersededError(TableError):
    """Another export has created the record of this task's generation."""

    def __init__(self, task: CopyTask) -> None:
        super().__init__(f"another export has committed generation {task.generation}")


class MemoryBudget:
    """Admits copies while their sum fits, and a larger one alone."""

    def __init__(self, limit_bytes: float = math.inf) -> None:
        self.limit_bytes = limit_bytes
        self._used_bytes = 0
        self._condition = threading.Condition()

    @contextmanager
    def reserve_bytes(self, size_bytes: int) -> Iterator[None]:
        with self._condition:
            while self._used_bytes and self._used_bytes + size_bytes > self.limit_bytes:
                self._condition.wait()
            self._used_bytes += size_bytes
        try:
            yield
        finally:
            with self._condition:
                self._used_bytes -= size_bytes
                self._condition.notify_all()


class FileCopier:
    """Executes `task` for one file at a time. It is thread-safe."""

    def __init__(
        self,
        task: CopyTask,
        stop: threading.Event | None = None,
        timeout_s: float | None = None,
        *,
        budget: MemoryBudget | None = None,
        decoder_count: int = 1,
    ) -> None:
        self._task = task
        self._budget = budget or MemoryBudget()
        self._decoder_count = decoder_count
        self._table = TableStore(task.table_uri, stop=stop, timeout_s=timeout_s)
        self._target = TableStore(task.target_uri, stop=stop, timeout_s=timeout_s)
        self._format = load_format(task.format)(self._target)

    def copy_file(self, source_path: str) -> Receipt:
        """Return the receipt for `source_path`, after copying the file if there was none.

        Raises:
            SupersededError: The target keeps no copy, which might have the rows of a deleted input.
        """
        receipt_path = self._task.build_receipt_path(source_path)
        with suppress(ObjectNotFoundError):
            return read_receipt(self._target, receipt_path)
        _check_generation(self._target, self._task)
        # A local target stages its own files. A later export deletes an abandoned directory.
        is_remote = is_object_store(self._target.uri)
        with (
            create_scratch_directory(None) if is_remote else nullcontext(Path()) as directory,
            open_file(self._table, source_path) as file,
        ):
            source = SourceFile(source_path, file, self._task, self._decoder_count)
            if source.estimate_memory() > self._budget.limit_bytes:
                source.decoder_count = 1
            try:
                with self._budget.reserve_bytes(source.estimate_memory()):
                    copy = self._write_copy(source, directory)
            except VectorLengthError:
                copy = None
        try:
            # Whoever publishes the record then lists this copy, which has no receipt yet.
            _check_generation(self._target, self._task)
        except SupersededError:
            self._target.delete([self._format.build_path(copy.name)] if copy else [])
            raise
        receipt = Receipt(copy, source.vector_lengths)
        self._target.put_if_absent(receipt_path, encode_object(receipt))
        return receipt

    def _write_copy(self, source: SourceFile, scratch_directory: Path) -> FileCopy:
        name = build_name(self._task.generation)
        writer = self._target.backend.open_writer(self._format.build_path(name), scratch_directory)
        try:
            self._format.write_file(source, writer.local_path)
            size_bytes = writer.local_path.stat().st_size
            # As in a job, there is no limit: on a slow link, each attempt has a longer timeout.
            retry_while_unavailable(writer.commit, stop=self._target.stop)
        except OSError as error:
            if error.errno is None:  # Arrow reports a corrupt page in this way.
                raise
            with translate_disk_errors(writer.local_path):
                raise
        finally:
            writer.abort()
        return FileCopy(name, size_bytes, source.row_count)


def _check_generation(target: TableStore, task: CopyTask) -> None:
    if (find_last_generation(target) or 0) >= task.generation:
        raise SupersededError(task)


def read_receipt(target: TableStore, path: str) -> Receipt:
    return decode_object(target.read(path), Receipt, f"{target.display_uri}/{path}")


def copy_in_threads(task: CopyTask, paths: list[str], on_count: Callable[[int], None]) -> None:
    """Copy the files at `paths`, or stop early once one does not fit the schema."""
    stop = threading.Event()
    cpu_count = detect_cpu_count()
    copier = FileCopier(
        task,
        stop,
        COMMAND_TIMEOUT_S,
        budget=MemoryBudget(compute_memory_budget(LOCAL_MEMORY_SHARE)),
        decoder_count=max(1, min(cpu_count // len(paths) - 1, _MAX_DECODER_COUNT)),
    )
    # A thread waits for a sync or a transfer during about half of its time.
    thread_count = min(2 * cpu_count, _MAX_THREAD_COUNT)
    pool = ThreadPoolExecutor(thread_count)
    try:
        futures = [pool.submit(copier.copy_file, path) for path in paths]
        for count, future in enumerate(as_completed(futures), 1):
            if future.result().copy is None:
                return
            on_count(count)
    finally:
        stop.set()
        pool.shutdown(cancel_futures=True)


def copy_on_cluster(
    client: "Client", task: CopyTask, paths: list[str], on_count: Callable[[int], None]
) -> None:
    """Run a job whose inputs are `paths`. Its table is in the target, which workers must share."""
    from headrace.pipeline.readers import from_items
    from headrace.pipeline.stage import build_stage
    from headrace.table.reading.inspection import TableSnapshot

    job_uri = f"{task.target_uri}/{JOB_DIRECTORY}/{build_name(task.generation)}"
    options = {"timeout_s": _COPY_TIMEOUT_S}
    stage = build_stage("filter", _CopyStage(task), options, default_name="export")
    inputs = from_items([{"path": path} for path in paths], id_column="path")
    job = client.submit(inputs._add_stage(stage).write_delta(job_uri, max_error_rate=0))
    target = TableStore(task.target_uri, timeout_s=COMMAND_TIMEOUT_S)

    def follow_status(status: "JobStatus") -> None:
        _check_generation(target, task)  # The other export also deletes this job's table.
        on_count(status.committed_count)

    try:
        status = job.wait(on_status=follow_status)
    except (KeyboardInterrupt, SupersededError):
        job.cancel()
        raise
    # A worker with an older copy of the target has passed its own check.
    if not TableStore(job_uri, timeout_s=COMMAND_TIMEOUT_S).list_names(LOG_DIRECTORY):
        raise StoreAccessError(_describe_unshared_target(task))
    if status.error_count:
        entry = next(TableSnapshot(job_uri).iterate_error_entries())
        raise TableError(f"cannot export {entry['input_id']}: {entry['message']}")


def _describe_unshared_target(task: CopyTask) -> str:
    return (
        f"{task.target_uri} is another directory on the cluster than on the client. Export to a "
        "bucket or a shared mount, or without the cluster."
    )


class _CopyStage:
    """A filter that drops every row, because the results are the receipts."""

    def __init__(self, task: CopyTask) -> None:
        self.task = task

    def __call__(self, row: dict[str, Any]) -> bool:
        if find_last_generation(TableStore(self.task.target_uri)) is None:
            raise StoreAccessError(_describe_unshared_target(self.task))
        with suppress(SupersededError):  # Its client may have been killed long ago.
            FileCopier(self.task).copy_file(row["path"])
        return False
