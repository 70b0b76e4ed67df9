"""Where rewrite tasks run. A coordinator's pool is its workers; these are for other processes."""

import os
import threading
from collections.abc import Callable, Generator
from concurrent.futures import Executor, ProcessPoolExecutor, ThreadPoolExecutor
from contextlib import closing
from functools import partial
from multiprocessing import get_context, parent_process
from multiprocessing.process import BaseProcess
from pathlib import Path
from typing import cast

from headrace.errors import TableError
from headrace.protocol.messages.rewrite import (
    RewriteFailure,
    RewriteOutcome,
    RewriteResult,
    RewriteTask,
)
from headrace.storage.failures import ObjectNotFoundError
from headrace.table.delta.table_store import COMMAND_TIMEOUT_S, TableStore

# The outcomes in the order of their tasks. Closing the generator abandons the remaining tasks.
RewriteOutcomes = Generator[RewriteOutcome, None, None]
RewritePool = Callable[[list[RewriteTask]], RewriteOutcomes]

_THREAD_COUNT = 8
_MAX_PROCESS_COUNT = 32


class RewriteCache:
    """The results that await a commit. Its retry after a conflict uses them again."""

    def __init__(self, pool: RewritePool) -> None:
        self._pool = pool
        self._results: dict[RewriteTask, RewriteResult] = {}
        self._collected_tasks: set[RewriteTask] = set()

    def run_tasks(self, tasks: list[RewriteTask]) -> None:
        """Run those of `tasks` that have no result yet.

        Raises:
            ObjectNotFoundError: The file of a task does not exist.
            TableError: A task has failed for another reason.
        """
        if new_tasks := [task for task in tasks if task not in self._results]:
            with closing(self._pool(new_tasks)) as outcomes:
                for task, outcome in zip(new_tasks, outcomes, strict=True):
                    if isinstance(outcome, RewriteFailure):
                        error_type = ObjectNotFoundError if outcome.is_file_missing else TableError
                        raise error_type(outcome.message)
                    self._results[task] = outcome

    def collect_results(self, tasks: list[RewriteTask]) -> dict[str, RewriteResult]:
        """Return the results of `tasks` by their distinct paths, except for unchanged files."""
        self.run_tasks(tasks)
        self._collected_tasks.update(tasks)
        results = ((task.paths[0], self._results[task]) for task in tasks)
        return {path: item for path, item in results if not (item.file and item.file.path == path)}

    def discard_collected_results(self) -> None:
        while self._collected_tasks:
            del self._results[self._collected_tasks.pop()]


def run_in_threads(
    store: TableStore, scratch_directory: Path, tasks: list[RewriteTask]
) -> RewriteOutcomes:
    from headrace.table.maintenance.rewriting import execute_rewrite

    execute = partial(execute_rewrite, store, scratch_directory)
    return _map_tasks(ThreadPoolExecutor(_THREAD_COUNT), execute, tasks)


def run_in_processes(
    store: TableStore, scratch_directory: Path, tasks: list[RewriteTask]
) -> RewriteOutcomes:
    process_count = min(len(os.sched_getaffinity(0)), _MAX_PROCESS_COUNT)
    pool = ProcessPoolExecutor(process_count, get_context("spawn"), _exit_with_parent)
    return _map_tasks(pool, partial(_execute_in_process, store.uri, scratch_directory), tasks)


def _map_tasks(
    pool: Executor, execute: Callable[[RewriteTask], RewriteOutcome], tasks: list[RewriteTask]
) -> RewriteOutcomes:
    try:
        yield from pool.map(execute, tasks)
    finally:
        pool.shutdown(cancel_futures=True)


def _execute_in_process(
    table_uri: str, scratch_directory: Path, task: RewriteTask
) -> RewriteOutcome:
    from headrace.table.maintenance.rewriting import execute_rewrite

    store = TableStore(table_uri, timeout_s=COMMAND_TIMEOUT_S)
    return execute_rewrite(store, scratch_directory, task)


def _exit_with_parent() -> None:
    def wait_and_exit() -> None:
        cast(BaseProcess, parent_process()).join()
        os._exit(1)

    threading.Thread(target=wait_and_exit, daemon=True).start()
