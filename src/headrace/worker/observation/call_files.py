"""Observes the files of one executor that are compared by their paths: mainly those of its calls.

Such a file is binding unless the input names it, or the job's stages keep rewriting it.
"""

import os
from collections import OrderedDict
from collections.abc import Callable
from functools import partial
from typing import Literal, NamedTuple, TypeVar

from msgspec.structs import replace

from headrace.protocol.messages.observation import MISSING_VALUE, Observation, ObservationKey
from headrace.protocol.messages.parts import encode_sidecar
from headrace.units import GIB, MIB
from headrace.worker.observation.executor_waits import ExecutorWaits
from headrace.worker.observation.file_reader import EMPTY_DIGEST, Stamp
from headrace.worker.observation.input_names import NamedFiles, RunningInput, find_naming_inputs
from headrace.worker.observation.open_files import OpenFiles, list_held_inodes
from headrace.worker.observation.opened_file import OpenedFile
from headrace.worker.observation.run_observer import RunObserver, describe_file, is_snapshot

K = TypeVar("K")
V = TypeVar("V")

# A larger file that a source row names is hashed only once a second input reads it.
_MAX_ROW_FILE_BYTES = 4 * GIB
_MAX_RECENT_FILE_COUNT = 4096
# A larger sidecar, such as a recording, is identified by its size and time.
_MAX_HASHED_SIDECAR_BYTES = 16 * MIB

_OwnState = Literal["written", "read", "rewritten"]
# What a call has done with a file whose role shows only after that call.
# missing:  it has looked for the file, and may create it.
# created:  its open for update has created the file, or has found it empty.
# appended: it has opened the file for reading and appending.
# own:      it has read a file that a stage has written, and that may be temporary.
_PendingKind = Literal["missing", "created", "appended", "own"]


class _PendingFile(NamedTuple):
    kind: _PendingKind
    file: OpenedFile
    stamp: Stamp | None
    inputs: list[RunningInput]


class CallFiles:
    """`uses_network` returns whether the executor has made a connection."""

    def __init__(
        self,
        run_observer: RunObserver,
        waits: ExecutorWaits,
        open_files: OpenFiles,
        uses_network: Callable[[], bool],
    ) -> None:
        self._run = run_observer
        self._files = run_observer.files
        self._waits = waits
        self._open_files = open_files
        self._uses_network = uses_network
        self._pending_files: dict[tuple[str, ObservationKey], _PendingFile] = {}
        self._named_files = NamedFiles[tuple[OpenedFile, list[RunningInput]]]()
        self._inputs: dict[int, RunningInput] = {}
        # The last two inputs that have opened a file, by id.
        self._recent_inputs: OrderedDict[str, RunningInput] = OrderedDict()
        # What this executor has last done with each of the job's own files. "rewritten" is final.
        self._own_files: OrderedDict[ObservationKey, _OwnState] = OrderedDict()
        # The first files of a stage's calls. Each is a sidecar, or a model that stays in memory.
        self._first_files: dict[ObservationKey, Observation] = {}

    @property
    def needs_output_check(self) -> bool:
        return bool(self._pending_files or self._named_files or self._first_files)

    async def check_write(self, file: OpenedFile, inputs: list[RunningInput]) -> None:
        """Record whether the later versions of a file that is opened for writing are the job's own.

        An open for update, as by SQLite, and an exclusive creation leave foreign content as it is.
        After an open for appending, it is foreign for as long as it has the same stamp.
        """
        if not (file.is_read or file.flags & (os.O_EXCL | os.O_APPEND)):
            return await self._record_write(file)
        stamp = await self._files.read_stamp(file.path)
        may_create = bool(file.flags & os.O_CREAT)
        if not (stamp and stamp.size_bytes):
            if may_create and file.flags & (os.O_ACCMODE | os.O_EXCL) == os.O_RDWR:
                self._add_pending_file("created", file, stamp, inputs)
            return await self._record_write(file) if stamp or may_create else None
        observation = _describe(file)
        # Whether such an open writes shows after its call.
        if is_readable_log := bool(file.flags & os.O_APPEND and file.flags & os.O_RDWR):
            await self._run.record_append(file.path, stamp)
        # Without the gate, the write may have happened already.
        attempt_ids = [] if file.is_read else [item.attempt_id for item in inputs]
        is_own = self._run.written_files.may_have_missed_write(stamp, attempt_ids)
        if is_own or await self._run.is_scratch_file(file.path, observation, stamp, None):
            if file.flags & os.O_APPEND:
                self._run.retract_file(observation)
            await self._record_write(file)
        elif is_readable_log:
            self._add_pending_file("appended", file, stamp, inputs)
        elif file.flags & os.O_APPEND or (file.is_read and self._run.is_retractable(observation)):
            await self._run.record_append(file.path, stamp)

    async def check_read(
        self, file: OpenedFile, inputs: list[RunningInput], *, may_be_named: bool = True
    ) -> None:
        """Return once the content of a file is accepted, or is known to need no comparison."""
        observation = self._describe_read(file, inputs, may_be_named)
        # Without the gate, the check of the next write may start before this one ends.
        if self._own_files.get(observation.key) == "written":
            self._own_files[observation.key] = "read"
        if observation.readers and not observation.is_unnamed:
            self._add_first_file(observation)
        can_record = self._run.can_record(observation)
        # The program has chosen such a file, so a full record of computed names cannot hide it.
        is_chosen = observation.is_unnamed and (file.is_in_code or is_snapshot(file.name))
        if is_chosen and not can_record:
            observation = replace(observation, readers=frozenset())
            can_record = self._run.can_record(observation)
        # Another attempt may find no room in the table for a file that this one records.
        if self._run.has_parts and not (can_record and observation.is_unnamed):
            await self._report_sidecar(file, observation, inputs)
        if not can_record:
            observation = self._run.narrow_readers(observation)
            if observation.readers or not self._run.can_record(observation):
                return
        if file.is_probe or not (stamp := await self._files.read_stamp(file.path)):
            return self._add_pending_file("missing", file, None, inputs)
        is_new = self._run.get_known(observation.key) is None
        is_large = is_new and observation.is_in_row and stamp.size_bytes > _MAX_ROW_FILE_BYTES
        if is_large and (observation := self._run.narrow_readers(observation)).readers:
            return
        if self._has_appeared(observation, stamp):
            return self._run.retract_file(observation)
        attempt_ids = [item.attempt_id for item in inputs]
        with self._waits.count_acceptance_wait():
            is_scratch = await self._run.is_scratch_file(file.path, observation, stamp, attempt_ids)
        if is_scratch:
            await self._check_own_file(file, observation, stamp, inputs)
        elif digest := await self._waits.read_digest(file.path, stamp):
            self._open_files.add_file(file.path, stamp, digest, is_in_call=True)
            await self._compare_value(observation, digest, inputs)

    async def check_database_log(self, file: OpenedFile, *, is_in_call: bool) -> None:
        """Observe the write-ahead log of an observed database, whose reader creates it empty."""
        stamp = await self._files.read_stamp(file.path)
        digest = (stamp and await self._waits.read_digest(file.path, stamp)) or EMPTY_DIGEST
        self._open_files.add_file(file.path, stamp, digest, is_in_call=True)
        if is_in_call:
            await self._compare_value(replace(_describe(file), readers=frozenset()), digest, [])

    async def check_output(self, pid: int, input_ids: set[str], inputs: list[RunningInput]) -> bool:
        """Return True once rows of `input_ids` may be emitted, or False to replace the executor.

        `inputs` are all that the executor is running.
        """
        other_ids = {item.input_id for item in inputs} - input_ids
        pending_files = [
            self._pending_files.pop(key)
            for key, pending in list(self._pending_files.items())
            if not (ids := {item.input_id for item in pending.inputs}) & other_ids
            or ids & input_ids
        ]
        stamps = await self._files.read_stamps([pending.file.path for pending in pending_files])
        for pending, stamp in zip(pending_files, stamps, strict=True):
            await self._resolve_file(pending, stamp, pid)
        # An input that names the file of another one may have used it without an open.
        for item in inputs if self._named_files else ():
            if item.input_id in input_ids:
                for file, readers in self._named_files.take_files(item):
                    await self.check_read(file, readers, may_be_named=False)
        return not self._acquire_restart([item for item in inputs if item.input_id in input_ids])

    def _describe_read(
        self, file: OpenedFile, inputs: list[RunningInput], may_be_named: bool = True
    ) -> Observation:
        observation = _describe(file)
        known = self._run.get_known(observation.key)
        readers = inputs
        is_named = False
        if may_be_named and not (known and (known.is_unnamed or not known.readers)):
            # A batch opens a file for each of its inputs, and each input caches its names.
            self._inputs = {i.attempt_id: self._inputs.get(i.attempt_id, i) for i in inputs}
            inputs = list(self._inputs.values())
            if namers := find_naming_inputs(file.name, inputs, self._recent_inputs.values()):
                readers, is_named = [item for item, _ in namers], True
            if len(namers) == 1:
                names, input_id = namers[0][1], readers[0].input_id
                self._named_files.add_file(names, input_id, file.path, (file, readers))
            for item in readers[-1:]:
                _add_recent_item(self._recent_inputs, item.input_id, item, 2)
        return replace(
            observation,
            readers=frozenset(item.checksum for item in readers),
            is_unnamed=not is_named,
            is_own=file.is_library,  # A stage of an earlier job may have compiled it.
            position=readers[0].position if is_named and len(readers) == 1 else None,
            is_in_row=not known and any(os.fsencode(file.path) in item.row for item in readers),
        )

    async def _report_sidecar(
        self, file: OpenedFile, observation: Observation, inputs: list[RunningInput]
    ) -> None:
        """Report the version of a file for its inputs, unless the job's stages have written it."""
        attempt_ids = [i.attempt_id for i in inputs if i.checksum in (observation.readers or ())]
        value: str | None = MISSING_VALUE
        if stamp := await self._files.read_stamp(file.path):
            if self._run.is_written_in_run(stamp) and (
                self._run.written_files.may_have_missed_write(stamp, attempt_ids)
                or await self._run.is_scratch_file(file.path, observation, stamp, None)
            ):
                return
            value = f"{stamp.size_bytes} {stamp.modified_ns}"
            if stamp.size_bytes <= _MAX_HASHED_SIDECAR_BYTES:
                value = await self._waits.read_digest(file.path, stamp)
        sidecar = encode_sidecar(observation.identifier, value or MISSING_VALUE)
        self._run.report_sidecars(attempt_ids, sidecar)

    def _has_appeared(self, observation: Observation, stamp: Stamp) -> bool:
        """Return whether an input reads a new file that only it has looked for, as after a poll."""
        if not self._run.is_written_in_run(stamp):
            return False
        known = self._run.get_known(observation.key) or self._run.find_pending(observation.key)
        return bool(known and known.is_missing_once and _has_common_reader(known, observation))

    async def _compare_value(
        self, observation: Observation, value: str, inputs: list[RunningInput]
    ) -> None:
        if observation.readers and self._run.has_changed(observation.key, value):
            # Only an input that gets a new outcome may have changed with its file.
            readers = observation.readers - {item.checksum for item in inputs if item.is_canary}
            observation = replace(observation, readers=readers)
        await self._waits.wait_for_acceptance([replace(observation, value=value)])

    async def _check_own_file(
        self, file: OpenedFile, observation: Observation, stamp: Stamp, inputs: list[RunningInput]
    ) -> None:
        """A version of the job's own file that a second input reads is no temporary file."""
        state = self._own_files.get(observation.key, "read")
        _add_recent_item(self._own_files, observation.key, state, _MAX_RECENT_FILE_COUNT)
        if (
            state == "rewritten"
            or file.is_write
            or self._run.is_rewritten(file.path, observation.key)
        ):
            return
        observation = replace(observation, is_own=True)
        attempt_ids = [item.attempt_id for item in inputs]
        version = replace(observation, identifier=f"{observation.identifier} {stamp}")
        known = self._run.get_known(observation.key)
        is_shared = not (
            self._run.narrow_readers(version).readers
            or self._run.may_have_unseen_writer(file.path, stamp, attempt_ids)
        )
        if is_shared:
            observation = replace(observation, readers=frozenset())
            await self._run.record_final_version(file.path, stamp)
        # What a stage computes may differ between workers, unlike what it downloads.
        is_model = is_shared or bool(known and known.value != MISSING_VALUE and not known.readers)
        # The subprocess that compiles a library counts as a use of the network.
        if is_model and self._uses_network() and not file.is_library:
            if digest := await self._waits.read_digest(file.path, stamp):
                await self._compare_value(observation, digest, inputs)
        elif is_shared:
            await self._report_own_file(file, observation, stamp)
        else:
            self._add_pending_file("own", file, stamp, inputs)

    async def _report_own_file(
        self, file: OpenedFile, observation: Observation, stamp: Stamp
    ) -> None:
        if self._run.can_record(observation) and (
            digest := await self._waits.wait_for_digest(
                self._files.compute_digest(file.path, stamp)
            )
        ):
            self._run.report_own_file(replace(observation, value=digest))

    async def _record_write(self, file: OpenedFile) -> None:
        observation = _describe(file)
        self._pending_files.pop(("missing", observation.key), None)
        # A call that writes a file again after reading it has a cache or a temporary file.
        if not file.is_read:
            is_rewritten = self._own_files.get(observation.key, "written") != "written"
            state: _OwnState = "rewritten" if is_rewritten else "written"
            _add_recent_item(self._own_files, observation.key, state, _MAX_RECENT_FILE_COUNT)
            if is_rewritten:
                self._run.retract_file(observation)
            self._run.retract_missing_file(observation)
        await self._run.record_write(file.path)

    def _add_pending_file(
        self,
        kind: _PendingKind,
        file: OpenedFile,
        stamp: Stamp | None,
        inputs: list[RunningInput],
    ) -> None:
        if len(self._pending_files) < _MAX_RECENT_FILE_COUNT:
            pending = _PendingFile(kind, file, stamp, inputs)
            self._pending_files[kind, _describe(file).key] = pending

    async def _resolve_file(self, pending: _PendingFile, stamp: Stamp | None, pid: int) -> None:
        """Observe a file that has `stamp` after its call."""
        file, inputs = pending.file, pending.inputs
        if pending.kind == "created":
            if stamp and not stamp.size_bytes:
                await self._run.forget_writes(file.path)
        elif pending.kind == "missing":
            if not stamp:
                await self._check_missing_file(file, inputs)
        elif pending.kind == "own":
            is_rewritten = self._own_files.get(_describe(file).key) == "rewritten"
            if stamp and stamp == pending.stamp and not is_rewritten:
                await self._check_kept_file(file, stamp, inputs)
        elif stamp:
            await self._check_appended_file(file, stamp, inputs, pid)

    async def _check_missing_file(self, file: OpenedFile, inputs: list[RunningInput]) -> None:
        """A cache may lack any file, and an input its sidecar."""
        observation = replace(self._describe_read(file, inputs), value=MISSING_VALUE)
        known = self._run.get_known(observation.key)
        if file.is_library or is_snapshot(file.name) or (known and known.is_own):
            return
        # A committed input may have filled a cache on another disk, and its rows are only compared.
        is_repeated = any(item.is_canary for item in inputs) and (
            not known or _has_common_reader(known, observation)
        )
        is_recorded = (
            observation.is_unnamed and not is_repeated and self._run.can_record(observation)
        )
        if not is_recorded and (observation := self._run.narrow_readers(observation)).readers:
            return
        if not await self._run.has_own_write(file.path):
            await self._compare_value(observation, MISSING_VALUE, inputs)
            if self._run.has_written_path(file.path):  # A stage has created it during the vote.
                self._run.retract_missing_file(observation)

    async def _check_kept_file(
        self, file: OpenedFile, stamp: Stamp, inputs: list[RunningInput]
    ) -> None:
        """Record a file that a call has written, read and left, since a later job may find it."""
        observation = replace(self._describe_read(file, inputs), is_own=True)
        if observation.is_unnamed:
            await self._report_own_file(file, observation, stamp)
            if self._uses_network():
                self._add_first_file(observation)

    async def _check_appended_file(
        self, file: OpenedFile, stamp: Stamp, inputs: list[RunningInput], pid: int
    ) -> None:
        """Observe a file that a call has only read, although a later one may append to it."""
        if await self._waits.wait_for_digest(self._run.has_grown(file.path, stamp)):
            self._run.retract_file(_describe(file))
            return await self._run.record_write(file.path)
        if stamp.inode in await self._files.run_call(partial(list_held_inodes, pid)):
            return  # It may be a log whose text is in a buffer.
        observation = replace(self._describe_read(file, inputs), is_own=True)
        if self._run.can_record(observation) and (
            digest := await self._waits.read_digest(file.path, stamp)
        ):
            await self._compare_value(observation, digest, inputs)

    def _add_first_file(self, observation: Observation) -> None:
        if not self._run.has_files_of_other_inputs(observation):
            self._first_files.setdefault(observation.key, observation)

    def _acquire_restart(self, inputs: list[RunningInput]) -> bool:
        """Return whether a new executor must compute the rows of `inputs` instead.

        A model whose path happens to match its first input, or that a call has downloaded, is then
        opened again, and so recorded as shared.
        """
        checksums = {item.checksum for item in inputs}
        for key, observation in list(self._first_files.items()) if inputs else ():
            if checksums.isdisjoint(observation.readers or ()):
                del self._first_files[key]
                if self._run.acquire_restart(observation):
                    return True
        return False


def _describe(file: OpenedFile) -> Observation:
    return replace(describe_file(file.stage_index, file.name), volatile_path=file.volatile_path)


def _has_common_reader(first: Observation, second: Observation) -> bool:
    return not (first.readers or frozenset()).isdisjoint(second.readers or ())


def _add_recent_item(items: OrderedDict[K, V], key: K, value: V, max_count: int) -> None:
    items[key] = value
    items.move_to_end(key)
    if len(items) > max_count:
        items.popitem(last=False)
