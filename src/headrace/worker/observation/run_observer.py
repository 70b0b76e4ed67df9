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

from headrace.memory.procfs import make_absolute
from headrace.protocol.messages.control import ReportObservations, StartRun, UpdateObservations
from headrace.protocol.messages.observation import (
    GATE_CONSTRUCTION,
    INSTALLED_CONSTRUCTION,
    MAX_INPUT_FILE_COUNT,
    MISSING_VALUE,
    PYTHON_CONSTRUCTION,
    RETRACTED_VALUE,
    FileIds,
    FileQuota,
    Observation,
    ObservationKey,
    get_file_quota,
)
from headrace.protocol.messages.parts import Sidecars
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


def is_snapshot(name: str) -> bool:
    """Return whether `name` is in the Hugging Face cache."""
    return bool(_SNAPSHOT_PATTERN.match(name))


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
        report_sidecars: Takes attempt ids, and files on which the parts of those attempts depend.
        is_gated: Whether this worker also sees the opens of native code and subprocesses.
        job_paths: The directories of the job's requirements.
    """

    def __init__(
        self,
        run: StartRun,
        send_message: Callable[[ReportObservations], None],
        construct_stage: Callable[[int], None],
        start_task: Callable[[Coroutine[Any, Any, None]], object],
        report_sidecars: Callable[[list[int], Sidecars], None],
        *,
        is_gated: bool,
        job_paths: Sequence[str] = (),
    ) -> None:
        self.job_paths = job_paths
        self.run = run
        self.is_gated = is_gated
        self.files = FileReader()
        self.written_files = WrittenFiles(is_gated=is_gated)
        self.has_parts = any(stage.is_splittable for stage in run.stages)
        self.report_sidecars = report_sidecars
        self._send_message = send_message
        self._construct_stage = construct_stage
        self._start_task = start_task
        self._start_ns = time.time_ns()
        self._accepted: dict[ObservationKey, Observation] = {}
        # The accepted observations, and those of the table's record that none has replaced.
        self._known: dict[ObservationKey, Observation] = {}
        # Tables that share a stage may have recorded different contents of one file.
        self._recorded_values: set[tuple[ObservationKey, str]] = set()
        self._file_counts: Counter[FileQuota] = Counter()
        # The stages that have looked for a missing file.
        self._missing_stage_indexes: set[int] = set()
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
        # By device and inode: the first version that a stage has opened for appending.
        self._appended_stamps: dict[tuple[int, int], Stamp] = {}
        # Own versions that several inputs have read. The writes that made them are forgotten.
        self._final_stamps: OrderedDict[Stamp, None] = OrderedDict()
        # The reports of own files that the coordinator has not answered.
        self._own_reports: dict[ObservationKey, Observation] = {}
        self._updated = asyncio.Event()

    def is_written_in_run(self, stamp: Stamp) -> bool:
        return stamp.changed_ns >= self._start_ns

    async def is_scratch_file(
        self, path: str, observation: Observation, stamp: Stamp, attempt_ids: Iterable[int] | None
    ) -> bool:
        """Return whether a file of a call is the job's own output, and may differ from the record.

        `attempt_ids` are those that open it. It is None for a vote, which starts no write query,
        because that would cost a message per pair of workers.
        """
        if not self._may_be_scratch(observation.key) or is_snapshot(observation.name):
            return False
        path_id = compute_path_id(os.path.normpath(path))
        is_scratch = path_id in self._inherited_ids or stamp in self._final_stamps
        if not is_scratch and self.is_written_in_run(stamp):
            is_scratch = (
                self.written_files.has_file((path_id,))
                or self.written_files.may_have_missed_write(stamp, attempt_ids or ())
                or await self._find_writer(path, stamp, asks_workers=attempt_ids is not None)
            )
        if is_scratch and attempt_ids is not None:
            self._read_scratch_ids.append(path_id)
        # The file may have become known meanwhile.
        return is_scratch and self._may_be_scratch(observation.key)

    def may_have_unseen_writer(self, path: str, stamp: Stamp, attempt_ids: list[int]) -> bool:
        """Return whether a subprocess or native code of these attempts may have written a file."""
        is_seen = self.written_files.has_file((compute_path_id(os.path.normpath(path)),))
        return not is_seen and self.written_files.may_have_missed_write(stamp, attempt_ids)

    def is_retractable(self, observation: Observation) -> bool:
        known = self._own_reports.get(observation.key) or self._known.get(observation.key)
        return bool(known and known.is_retractable)

    def is_rewritten(self, path: str, key: ObservationKey) -> bool:
        """Return whether the job's stages are known to write a scratch file repeatedly."""
        known = self._own_reports.get(key) or self._known.get(key)
        is_retracted = known is not None and known.value == RETRACTED_VALUE
        return is_retracted or compute_path_id(os.path.normpath(path)) in self._inherited_ids

    async def has_grown(self, path: str, stamp: Stamp) -> bool:
        """Return whether data was appended to a file since a stage first opened it for that."""
        first_stamp = self._appended_stamps.get(stamp[:2], stamp)
        is_longer = first_stamp.size_bytes < stamp.size_bytes
        return is_longer and await self.files.may_start_with(path, first_stamp)

    async def has_own_write(self, path: str) -> bool:
        """Return whether a stage has written a path that has no file, or it is a directory."""
        if self.has_written_path(path):
            return True
        return await self.files.run_call(partial(os.path.exists, path))

    def has_written_path(self, path: str) -> bool:
        return self.written_files.has_file((compute_path_id(os.path.normpath(path)),))

    async def record_final_version(self, path: str, stamp: Stamp) -> None:
        """From now on, another version of the job's own file is foreign without another write."""
        if stamp not in self._final_stamps:
            self._final_stamps[stamp] = None
            if len(self._final_stamps) > _MAX_RECENT_FILE_COUNT:
                self._final_stamps.popitem(last=False)
            await self.forget_writes(path)

    async def forget_writes(self, path: str) -> None:
        file_ids = await self.files.run_call(partial(read_file_ids, path))
        self.written_files.remove_file(file_ids)

    def report_own_file(self, observation: Observation) -> None:
        known = self._own_reports.get(observation.key) or self._accepted.get(observation.key)
        if known and known.value == RETRACTED_VALUE:
            return
        if not (known and known.value == observation.value and _covers_readers(known, observation)):
            self._own_reports[observation.key] = observation
            if len(self._own_reports) > _MAX_RECENT_FILE_COUNT:
                del self._own_reports[next(iter(self._own_reports))]
            self._send_report(observed=[replace(observation, kind="own")])

    def retract_file(self, observation: Observation) -> None:
        if self.is_retractable(observation):
            self.report_own_file(
                replace(observation, value=RETRACTED_VALUE, readers=frozenset(), is_own=True)
            )

    def retract_missing_file(self, observation: Observation) -> None:
        """Take the creation of a file, which any stage may have looked for."""
        for stage_index in self._missing_stage_indexes:
            known = self._known.get((stage_index, "file", observation.identifier))
            if known and known.value == MISSING_VALUE:
                self.retract_file(replace(observation, stage_index=stage_index))

    async def record_write(self, path: str) -> None:
        path_id = compute_path_id(os.path.normpath(path))
        self.written_files.add_file((path_id,))  # Without the gate, reads do not wait.
        is_new = path_id in self._read_scratch_ids and path_id not in self._rewritten_ids
        if is_new and len(self._rewritten_ids) < _MAX_REWRITTEN_FILE_COUNT:
            self._rewritten_ids.add(path_id)
            self._send_report(rewritten_ids=[path_id])
        self.written_files.add_file(await self.files.run_call(partial(read_file_ids, path)))

    async def record_append(self, path: str, stamp: Stamp) -> None:
        """Take an open for appending. Only the file's later versions are then the job's own."""
        self._appended_stamps.setdefault(stamp[:2], stamp)
        if len(self._appended_stamps) > _MAX_RECENT_FILE_COUNT:
            del self._appended_stamps[next(iter(self._appended_stamps))]
        file_ids = await self.files.run_call(partial(read_file_ids, path))
        self.written_files.add_file(derive_append_ids(file_ids, stamp))

    def get_known(self, key: ObservationKey) -> Observation | None:
        return self._known.get(key)

    def find_pending(self, key: ObservationKey) -> Observation | None:
        """Return the observation of `key` for whose acceptance an executor waits."""
        pending = (item for items in self._pending.values() for item in items)
        return next((item for item in pending if item.key == key), None)

    def has_changed(self, key: ObservationKey, value: str) -> bool:
        """Return whether `key` is known, and neither the job nor any table has `value` for it."""
        is_recorded = (key, value) in self._recorded_values
        return not is_recorded and key in self._known and self._known[key].value != value

    def can_record(self, observation: Observation) -> bool:
        """Return whether `observation` is known, or the table has room for it."""
        if observation.kind != "file" or observation.key in self._known:
            return True
        quota = get_file_quota(observation)
        return self._file_counts[quota] < quota.limit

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
            if moved := [item for item in observations if self._has_other_position(item)]:
                self._send_report(observed=moved)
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
            identifiers = (PYTHON_CONSTRUCTION, GATE_CONSTRUCTION, INSTALLED_CONSTRUCTION)
            self._send_report(abstentions=[(stage_index, "construction", i) for i in identifiers])

    def abstain(self, key: ObservationKey) -> None:
        self._send_report(abstentions=[key])

    def repeat_reports(self) -> None:
        """Call it on each new connection, and when a provisional run is confirmed."""
        observed = [item for items in self._pending.values() for item in items]
        observed += self._volatile_files.values()
        observed += (replace(item, kind="own") for item in self._own_reports.values())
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
            if (report := self._own_reports.get(observation.key)) and (
                observation.value in (report.value, RETRACTED_VALUE)
                or not observation.is_retractable
            ):
                del self._own_reports[observation.key]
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
        if answers := [(key, self.written_files.has_version(key)) for key in update.write_queries]:
            self._send_report(write_answers=answers)

    async def _find_writer(self, path: str, stamp: Stamp, *, asks_workers: bool) -> bool:
        """Return whether a stage has written the file under any path."""
        file_ids = await self.files.run_call(partial(read_file_ids, path))
        version = file_ids + derive_append_ids(file_ids, stamp)
        if self.written_files.has_version(version):
            return True
        if not asks_workers:
            return False
        if version not in self._write_queries:
            self._write_queries[version] = asyncio.get_running_loop().create_future()
            self._send_report(write_queries=[version])
        if await asyncio.shield(self._write_queries[version]):
            self.written_files.add_file(file_ids)
        return self.written_files.has_version(version)

    def _set_known(self, observation: Observation) -> None:
        if observation.kind == "file":
            if previous := self._known.get(observation.key):
                self._file_counts[get_file_quota(previous)] -= 1
            self._file_counts[get_file_quota(observation)] += 1
            if observation.value == MISSING_VALUE:
                self._missing_stage_indexes.add(observation.stage_index)
            if observation.readers and (observation.is_own or not observation.is_unnamed):
                self._input_files[observation.stage_index][observation.key] = observation.readers
            else:
                self._input_files[observation.stage_index].pop(observation.key, None)
        self._known[observation.key] = observation

    def _list_unaccepted(self, observations: list[Observation]) -> list[Observation]:
        def is_accepted(observation: Observation) -> bool:
            if (accepted := self._accepted.get(observation.key)) is None:
                return not self.can_record(observation)
            return _covers_readers(accepted, observation) and accepted.agrees_with(observation)

        return [observation for observation in observations if not is_accepted(observation)]

    def _has_other_position(self, observation: Observation) -> bool:
        accepted = self._accepted.get(observation.key, observation)
        return observation.position not in (None, accepted.position)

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
            if query.kind == "file" and (value := await self._read_vote(query)):
                observed.append(replace(query, value=value, readers=None))
        unknown_keys = {item.key for item in queries} - {item.key for item in observed}
        self._send_report(observed=observed, abstentions=sorted(unknown_keys))

    async def _read_vote(self, query: Observation) -> str | None:
        """A stage here may yet download a file that is missing, or delete one that is new."""
        stamp = await self.files.read_stamp(path := make_absolute(query.name))
        if not stamp:
            return query.value if query.value == MISSING_VALUE else None
        if (query.value == MISSING_VALUE or not stamp.size_bytes) and self.is_written_in_run(stamp):
            return None
        if await self.is_scratch_file(path, query, stamp, None):
            return None
        return await self.files.compute_digest(path, stamp)

    def _may_be_scratch(self, key: ObservationKey) -> bool:
        return key not in self._known or self._known[key].is_retractable

    def _send_report(self, **fields: Any) -> None:
        if not self.run.is_provisional:
            self._send_message(ReportObservations(self.run.run_id, **fields))


def _covers_readers(known: Observation, observation: Observation) -> bool:
    """Return whether `observation` does not make the file of `known` more binding."""
    if not known.readers:
        return True
    is_narrower = observation.is_unnamed and not known.is_unnamed
    return not is_narrower and known.readers <= (observation.readers or set())
