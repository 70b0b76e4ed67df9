"""A worker's part in the agreement on the files and libraries of one run."""

import asyncio
import hashlib
import os
import re
import time
from collections import Counter, OrderedDict, defaultdict, deque
from collections.abc import Callable, Coroutine, Iterable, Sequence
from functools import partial
from typing import Any

from msgspec.structs import replace

from headrace.protocol.messages.control import ReportObservations, StartRun, UpdateObservations
from headrace.protocol.messages.observation import (
    GATE_CONSTRUCTION,
    MAX_INPUT_FILE_COUNT,
    PYTHON_CONSTRUCTION,
    FileIds,
    Observation,
    ObservationKey,
    get_file_limit,
)
from headrace.worker.observation.file_reader import FileReader, Stamp
from headrace.worker.observation.libraries import find_library
from headrace.worker.observation.written_files import (
    WrittenFiles,
    compute_path_id,
    derive_append_ids,
    read_file_ids,
)

_MAX_RECENT_FILE_COUNT = 4096
# The second restart is for a new executor that begins with a retry of the same input.
_MAX_RESTART_COUNT = 2
_MAX_REWRITTEN_FILE_COUNT = 64
# In the Hugging Face cache, the path of a file depends on the machine and on the commit.
_SNAPSHOT_PATTERN = re.compile(r".*/(models--[^/]+/)snapshots/[^/]+/")


def describe_file(stage_index: int, name: str) -> Observation:
    """Return the observation of the file that a call opens as `name`, as yet without a value."""
    stable_name = _SNAPSHOT_PATTERN.sub(r"\1", name)
    identifier = hashlib.sha256(os.fsencode(stable_name)).hexdigest()[:24]
    return Observation(stage_index, "file", identifier, name)


def describe_libraries(
    keys: Iterable[tuple[int, str]], job_paths: Sequence[str]
) -> list[Observation]:
    """Return the observation of each stage index and module name that has a library. It blocks."""
    keys = list(keys)
    libraries = {name: find_library(name, job_paths) for name in {name for _, name in keys}}
    return [
        Observation(stage_index, "library", name, *library)
        for stage_index, name in keys
        if (library := libraries[name])
    ]


class RunObserver:
    """Reports observations to the coordinator, waits for their acceptance, and answers queries.

    Args:
        construct_stage: Starts an executor of the stage with that index, if it fits at once.
        start_task: Runs a coroutine until it ends or the run stops.
        is_gated: Whether this worker also sees the opens of native code and subprocesses.
        job_paths: The directories of the job's requirements.
    """

    def __init__(
        self,
        run: StartRun,
        send_message: Callable[[ReportObservations], None],
        construct_stage: Callable[[int], None],
        start_task: Callable[[Coroutine[Any, Any, None]], object],
        *,
        is_gated: bool,
        job_paths: Sequence[str] = (),
    ) -> None:
        self.job_paths = job_paths
        self.run = run
        self.is_gated = is_gated
        self.files = FileReader()
        self.written_files = WrittenFiles(is_gated=is_gated)
        self._send_message = send_message
        self._construct_stage = construct_stage
        self._start_task = start_task
        self._start_ns = time.time_ns()
        self._accepted: dict[ObservationKey, Observation] = {}
        # The accepted observations, and those of the table's record that none has replaced.
        self._known: dict[ObservationKey, Observation] = {}
        # Tables that share a stage may have recorded different contents of one file.
        self._recorded_values: set[tuple[ObservationKey, str]] = set()
        # The known files by stage index and limit.
        self._file_counts: Counter[tuple[int, int]] = Counter()
        # By stage index: the readers of each known file that has any.
        self._input_files = defaultdict[int, dict[ObservationKey, frozenset[int]]](dict)
        # By file: how many executors were replaced to see whether another input opens it.
        self._restart_counts: Counter[ObservationKey] = Counter()
        # The observations for which executors wait, by the identity of their lists.
        self._pending: dict[int, list[Observation]] = {}
        self._volatile_files: dict[ObservationKey, Observation] = {}
        # The readers of recent files that the table does not record.
        self._recent_readers: OrderedDict[ObservationKey, frozenset[int]] = OrderedDict()
        # By stage index: how many executors have yet to report their construction.
        self._construction_counts: Counter[int] = Counter()
        # By file: whether another worker's stages have written it, until that is answered.
        self._write_queries: dict[FileIds, asyncio.Future[bool]] = {}
        # Path ids of scratch files: those that calls have read lately, those of them that calls
        # have then written again, and what the job's earlier workers have reported as such.
        self._read_scratch_ids: deque[int] = deque(maxlen=_MAX_REWRITTEN_FILE_COUNT)
        self._rewritten_ids: set[int] = set()
        self._inherited_ids: set[int] = set()
        # Versions of files that this worker's stages have opened for appending, but not written.
        self._foreign_stamps: deque[Stamp] = deque(maxlen=_MAX_REWRITTEN_FILE_COUNT)
        self._updated = asyncio.Event()

    def is_written_in_run(self, stamp: Stamp) -> bool:
        return stamp.changed_ns >= self._start_ns

    async def is_scratch_file(
        self, path: str, observation: Observation, stamp: Stamp, attempt_ids: Iterable[int] | None
    ) -> bool:
        """Return whether a file of a call is unknown, and is empty or the job's own output.

        `attempt_ids` are those that open it. It is None for a vote, which starts no write query,
        because that would cost a message per pair of workers.
        """
        if observation.key in self._known or _SNAPSHOT_PATTERN.match(observation.name):
            return False
        path_id = compute_path_id(os.path.normpath(path))
        is_scratch = not stamp.size_bytes or path_id in self._inherited_ids
        if not is_scratch and self.is_written_in_run(stamp):
            is_scratch = (
                self.written_files.has_file((path_id,))
                or self.written_files.may_have_missed_write(stamp, attempt_ids or ())
                or await self._find_writer(path, stamp, asks_workers=attempt_ids is not None)
            )
        if is_scratch and attempt_ids is not None:
            self._read_scratch_ids.append(path_id)
        # The file may have become known meanwhile.
        return is_scratch and observation.key not in self._known

    async def record_write(self, path: str) -> None:
        path_id = compute_path_id(os.path.normpath(path))
        self.written_files.add_file((path_id,))  # Without the gate, reads do not wait.
        is_new = path_id in self._read_scratch_ids and path_id not in self._rewritten_ids
        if is_new and len(self._rewritten_ids) < _MAX_REWRITTEN_FILE_COUNT:
            self._rewritten_ids.add(path_id)
            self._send_report(rewritten_ids=[path_id])
        self.written_files.add_file(await self.files.run_call(partial(read_file_ids, path)))

    async def record_append(self, path: str, stamp: Stamp) -> None:
        """Take an open for appending to a file that this worker's stages have not written."""
        self._foreign_stamps.append(stamp)
        file_ids = await self.files.run_call(partial(read_file_ids, path))
        self.written_files.add_file(derive_append_ids(file_ids))

    def get_known_value(self, key: ObservationKey) -> str | None:
        return self._known[key].value if key in self._known else None

    def has_changed(self, key: ObservationKey, value: str) -> bool:
        """Return whether `key` is known, and neither the job nor any table has `value` for it."""
        is_recorded = (key, value) in self._recorded_values
        return not is_recorded and self.get_known_value(key) not in (None, value)

    def can_record(self, observation: Observation) -> bool:
        """Return whether `observation` is known, or the table has room for it."""
        if observation.kind != "file" or observation.key in self._known:
            return True
        limit = get_file_limit(observation)
        return self._file_counts[observation.stage_index, limit] < limit

    def narrow_readers(self, observation: Observation) -> Observation:
        """Return a file that is not recorded with the readers of its recent opens too."""
        readers = observation.readers or frozenset()
        readers &= self._recent_readers.pop(observation.key, readers)
        self._recent_readers[observation.key] = readers
        if len(self._recent_readers) > _MAX_RECENT_FILE_COUNT:
            self._recent_readers.popitem(last=False)
        return replace(observation, readers=readers)

    def has_files_of_other_inputs(self, observation: Observation) -> bool:
        """Return whether the stage has a known file that only other inputs have read."""
        files = self._input_files[observation.stage_index]
        return any(readers.isdisjoint(observation.readers or ()) for readers in files.values())

    def acquire_restart(self, observation: Observation) -> bool:
        """Return whether to replace an executor that may be using this file for another input.

        A restart counts against `_MAX_RESTART_COUNT` until a second input has opened its file.
        """
        files = self._input_files[observation.stage_index]
        restart_count = sum(self._restart_counts[key] for key in files)
        if observation.key not in files or restart_count >= _MAX_RESTART_COUNT:
            return False
        self._restart_counts[observation.key] += 1
        return True

    async def wait_for_acceptance(self, observations: list[Observation]) -> None:
        """Return once rows may be computed from `observations`. Otherwise the run is stopped."""
        if not (pending := self._list_unaccepted(observations)):
            return
        self._pending[id(pending)] = pending
        self._send_report(observed=list(pending))
        try:
            while pending:
                await self._updated.wait()
                pending[:] = self._list_unaccepted(pending)
        finally:
            del self._pending[id(pending)]

    def needs_volatile_file(self, key: ObservationKey) -> bool:
        return key not in self._volatile_files and len(self._volatile_files) < MAX_INPUT_FILE_COUNT

    def add_volatile_file(self, observation: Observation) -> None:
        self._volatile_files[observation.key] = observation
        self._send_report(observed=[observation])

    def begin_construction(self, stage_index: int) -> None:
        self._construction_counts[stage_index] += 1

    def end_construction(self, stage_index: int, *, has_failed: bool) -> None:
        """The coordinator may be waiting for the vote of this construction."""
        self._construction_counts[stage_index] -= 1
        if has_failed and not self._construction_counts[stage_index]:
            identifiers = (PYTHON_CONSTRUCTION, GATE_CONSTRUCTION)
            self._send_report(abstentions=[(stage_index, "construction", i) for i in identifiers])

    def repeat_reports(self) -> None:
        """Call it on each new connection, and when a provisional run is confirmed."""
        observed = [item for items in self._pending.values() for item in items]
        observed += self._volatile_files.values()
        if observed or self._accepted:
            self._send_report(observed=observed, accepted=list(self._accepted.values()))
        rewritten_ids = [*self._inherited_ids, *self._rewritten_ids]
        if self._write_queries or rewritten_ids:
            self._send_report(write_queries=list(self._write_queries), rewritten_ids=rewritten_ids)

    def handle_update(self, update: UpdateObservations) -> None:
        for observation in update.recorded:
            self._recorded_values.add((observation.key, observation.value))
            if observation.key not in self._accepted:
                self._set_known(observation)
        for observation in update.accepted:
            self._accepted[observation.key] = observation
            self._set_known(observation)
        self._updated.set()
        self._updated = asyncio.Event()
        if queries := [query for query in update.queries if not self._will_report(query)]:
            self._start_task(self._answer_queries(queries))
        if update.rewritten_ids:
            self._inherited_ids = set(update.rewritten_ids)
        for file_ids, is_written in update.write_answers:
            if future := self._write_queries.pop(file_ids, None):
                future.set_result(is_written)
        if answers := [(key, self.written_files.has_file(key)) for key in update.write_queries]:
            self._send_report(write_answers=answers)

    async def _find_writer(self, path: str, stamp: Stamp, *, asks_workers: bool) -> bool:
        """Return whether a stage has written the file under any path."""
        file_ids = await self.files.run_call(partial(read_file_ids, path))
        if stamp not in self._foreign_stamps:
            file_ids += derive_append_ids(file_ids)
        if asks_workers and not self.written_files.has_file(file_ids):
            if file_ids not in self._write_queries:
                self._write_queries[file_ids] = asyncio.get_running_loop().create_future()
                self._send_report(write_queries=[file_ids])
            if await asyncio.shield(self._write_queries[file_ids]):
                self.written_files.add_file(file_ids)
        return self.written_files.has_file(file_ids)

    def _set_known(self, observation: Observation) -> None:
        if observation.kind == "file":
            if previous := self._known.get(observation.key):
                self._file_counts[previous.stage_index, get_file_limit(previous)] -= 1
            self._file_counts[observation.stage_index, get_file_limit(observation)] += 1
            if observation.readers:
                self._input_files[observation.stage_index][observation.key] = observation.readers
            else:
                self._input_files[observation.stage_index].pop(observation.key, None)
        self._known[observation.key] = observation

    def _list_unaccepted(self, observations: list[Observation]) -> list[Observation]:
        def is_accepted(observation: Observation) -> bool:
            if (accepted := self._accepted.get(observation.key)) is None:
                return not self.can_record(observation)
            has_readers = (accepted.readers or set()) <= (observation.readers or set())
            return has_readers and accepted.agrees_with(observation)

        return [observation for observation in observations if not is_accepted(observation)]

    def _will_report(self, query: Observation) -> bool:
        """Only a construction answers for itself, because each worker may load its own paths."""
        if query.kind != "construction" or (
            query.identifier == GATE_CONSTRUCTION and not self.is_gated
        ):
            return False
        if not self._construction_counts[query.stage_index]:
            self._construct_stage(query.stage_index)
        return self._construction_counts[query.stage_index] > 0

    async def _answer_queries(self, queries: list[Observation]) -> None:
        modules = [
            (item.stage_index, item.identifier) for item in queries if item.kind == "library"
        ]
        observed = await self.files.run_call(partial(describe_libraries, modules, self.job_paths))
        for query in queries:
            if query.kind == "file":
                stamp = await self.files.read_stamp(path := os.path.abspath(query.name))
                if not stamp or await self.is_scratch_file(path, query, stamp, None):
                    continue
                if digest := await self.files.compute_digest(path, stamp):
                    observed.append(replace(query, value=digest, readers=None))
        unknown_keys = {item.key for item in queries} - {item.key for item in observed}
        self._send_report(observed=observed, abstentions=sorted(unknown_keys))

    def _send_report(self, **fields: Any) -> None:
        if not self.run.is_provisional:
            self._send_message(ReportObservations(self.run.run_id, **fields))
