"""Finds out whether the stages of any worker have written a file, which workers may share."""

from collections import OrderedDict
from collections.abc import Callable, Iterable
from dataclasses import dataclass, field

from headrace.protocol.messages.control import ReportObservations, UpdateObservations
from headrace.protocol.messages.observation import FileIds

# A poll sends a message to each worker, and a job may write a shared file for each input.
MAX_SCRATCH_POLL_COUNT = 1024
_MAX_REWRITTEN_ID_COUNT = 4096


@dataclass(slots=True)
class _Poll:
    awaited_ids: set[str]
    requester_ids: set[str] = field(default_factory=set)
    deadline_s: float | None = None
    is_written: bool = False


class WritePolls:
    """Answers `ReportObservations.write_queries`. See journal/observed-files.md.

    The answer is False, so that the file is observed, after `timeout_s` and once
    `MAX_SCRATCH_POLL_COUNT` polls have found a writer.
    """

    def __init__(
        self, run_id: str, send_message: Callable[[str, UpdateObservations], None], timeout_s: float
    ) -> None:
        self._run_id = run_id
        self._send_message = send_message
        self._timeout_s = timeout_s
        self._polls: dict[FileIds, _Poll] = {}
        self._scratch_poll_count = 0
        # An LRU set. These files outlive the workers that have written them.
        self._rewritten_ids: OrderedDict[int, None] = OrderedDict()

    def add_worker(self, worker_id: str) -> None:
        """Send the rewritten files, and the queries that an earlier connection may have lost."""
        queries = [key for key, poll in self._polls.items() if worker_id in poll.awaited_ids]
        if queries or self._rewritten_ids:
            update = UpdateObservations(
                self._run_id, write_queries=queries, rewritten_ids=list(self._rewritten_ids)
            )
            self._send_message(worker_id, update)

    def remove_worker(self, worker_id: str) -> None:
        for poll in self._polls.values():
            poll.requester_ids.discard(worker_id)
            poll.awaited_ids.discard(worker_id)

    def handle_report(
        self, worker_id: str, report: ReportObservations, worker_ids: Iterable[str]
    ) -> None:
        for path_id in report.rewritten_ids:
            self._rewritten_ids[path_id] = None
            self._rewritten_ids.move_to_end(path_id)
            if len(self._rewritten_ids) > _MAX_REWRITTEN_ID_COUNT:
                self._rewritten_ids.popitem(last=False)
        for file_ids, is_written in report.write_answers:
            if poll := self._polls.get(file_ids):
                poll.awaited_ids.discard(worker_id)
                poll.is_written |= is_written
        for file_ids in report.write_queries:
            if file_ids not in self._polls:
                self._polls[file_ids] = self._open_poll(file_ids, set(worker_ids) - {worker_id})
            self._polls[file_ids].requester_ids.add(worker_id)

    def advance(self, time_s: float) -> None:
        for file_ids, poll in list(self._polls.items()):
            if poll.deadline_s is None:
                poll.deadline_s = time_s + self._timeout_s
            if poll.awaited_ids and not poll.is_written and time_s < poll.deadline_s:
                continue
            del self._polls[file_ids]
            self._scratch_poll_count += poll.is_written
            update = UpdateObservations(self._run_id, write_answers=[(file_ids, poll.is_written)])
            for worker_id in sorted(poll.requester_ids):
                self._send_message(worker_id, update)

    def _open_poll(self, file_ids: FileIds, worker_ids: set[str]) -> _Poll:
        is_rewritten = any(file_id in self._rewritten_ids for file_id in file_ids)
        if is_rewritten or self._scratch_poll_count >= MAX_SCRATCH_POLL_COUNT:
            return _Poll(set(), is_written=is_rewritten)
        query = UpdateObservations(self._run_id, write_queries=[file_ids])
        for worker_id in sorted(worker_ids):
            self._send_message(worker_id, query)
        return _Poll(worker_ids)
