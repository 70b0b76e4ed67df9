"""Observes what the stages of one executor read, and suspends it until that is accepted."""

import asyncio
import os
import re
import zlib
from collections.abc import Awaitable, Iterable, Iterator
from contextlib import contextmanager
from functools import partial
from typing import NamedTuple

from msgspec.structs import replace

from headrace.memory.opens import OpenCall
from headrace.protocol.messages.job import StageSpec
from headrace.protocol.messages.observation import (
    GATE_CONSTRUCTION,
    PYTHON_CONSTRUCTION,
    FileDigest,
    FileRole,
    Observation,
    ObservationKey,
    is_volatile,
)
from headrace.protocol.messages.segment import Segment
from headrace.protocol.status_cell import BACKOFF
from headrace.units import GIB
from headrace.worker.observation.exemptions import Exemptions
from headrace.worker.observation.file_reader import Stamp
from headrace.worker.observation.run_observer import RunObserver, describe_file, describe_libraries
from headrace.worker.observation.written_files import compute_path_id

_WRITE_FLAGS = os.O_WRONLY | os.O_TRUNC | os.O_EXCL | os.O_APPEND
# A larger file that a source row names is hashed only once a second input reads it.
_MAX_ROW_FILE_BYTES = 4 * GIB
_BYTECODE_PATTERN = re.compile(rb"__pycache__/([^/.]+)\.[^/]+\.pyc$")
# Such files are generated for a compiler or by a local server, and differ between executors.
_SCRATCH_SUFFIXES = (".c", ".cpp", ".cu", ".h", ".hpp", ".i", ".o", ".s", ".log", ".pid")


class RunningInput(NamedTuple):
    attempt_id: int
    input_id: str
    # Its URI and pickled source row are empty unless this worker holds its lease.
    uri: str
    row: bytes
    is_canary: bool


class OpenedFile(NamedTuple):
    stage_offset: int
    # The absolute path as it was opened, and in normal form.
    path: str
    normal_path: str
    # What identifies it in a call: `normal_path`, or a path relative to the worker's directory.
    name: str
    flags: int

    @property
    def is_read(self) -> bool:
        return not self.flags & _WRITE_FLAGS


class _LoadedFile(NamedTuple):
    path: str
    stamp: Stamp
    digest: asyncio.Future[str | None]
    is_writable: bool
    relative_path: str


class ExecutorObserver:
    """`first_index` is the index of the first of `stages` in the pipeline."""

    def __init__(
        self,
        run_observer: RunObserver,
        stages: list[StageSpec],
        first_index: int,
        exempt_paths: list[str],
    ) -> None:
        self.is_constructed = False
        self._run = run_observer
        self._files = run_observer.files
        self._stages = stages
        self._first_index = first_index
        self._exemptions = [
            Exemptions(exempt_paths, stage.named_paths, stage.source_paths) for stage in stages
        ]
        self._user_offsets = [index for index, stage in enumerate(stages) if stage.observes_files]
        self._directory = os.getcwdb()
        # By stage offset and normal path: what the constructors have read, and have written.
        self._loaded_files: dict[tuple[int, str], _LoadedFile] = {}
        self._written_files: dict[tuple[int, str], OpenedFile] = {}
        # Under the gate: the keys of `_loaded_files` that Python code has opened.
        self._python_keys: set[tuple[int, str]] = set()
        # The first files of a stage's calls. Each is a sidecar, or a model that stays in memory.
        self._first_files: dict[ObservationKey, Observation] = {}
        self._has_voted = False
        self._digest_wait_count = self._acceptance_wait_count = 0
        for offset in self._user_offsets:
            run_observer.begin_construction(first_index + offset)

    @property
    def observes_files(self) -> bool:
        return bool(self._user_offsets)

    @property
    def is_waiting(self) -> bool:
        """Whether the executor waits for a reason that must count against no timeout."""
        is_hashing = self._digest_wait_count > 0 and self._files.is_progressing
        return is_hashing or self._acceptance_wait_count > 0

    def select_file(
        self, call: OpenCall, activity: int, *, is_main_thread: bool
    ) -> OpenedFile | None:
        """Return the file of `call`, unless it is exempt. `activity` is from the status cell."""
        offset = activity if activity < BACKOFF else activity - BACKOFF
        if offset not in self._user_offsets:
            if offset < len(self._stages) and is_main_thread:
                return None
            offset = self._user_offsets[0]
        # Python reads a module's bytecode in place of its source, if it has any.
        if not call.flags & _WRITE_FLAGS:
            call = call._replace(name=_BYTECODE_PATTERN.sub(rb"\1.py", call.name))
        path = os.fsdecode(call.path)
        if call.is_program and os.path.dirname(path) in os.get_exec_path():
            return None  # It is installed, like a library.
        if self._exemptions[offset].is_exempt(normal_path := os.path.normpath(path)):
            if call.flags & _WRITE_FLAGS:  # It may be read through a symlink.
                self._run.written_files.add_file((compute_path_id(normal_path),))
            return None
        name = os.path.normpath(os.fsdecode(call.name))
        name = name if call.directory == self._directory else normal_path
        return OpenedFile(offset, path, normal_path, name, call.flags)

    async def check_file(self, file: OpenedFile, inputs: list[RunningInput]) -> bool:
        """Return True once the open may proceed, or False if the executor must be replaced."""
        if is_volatile(file.normal_path, self._stages[file.stage_offset].volatile_files):
            await self._check_volatile_file(file)
            return True
        if volatile_path := self._get_volatile_path(file):
            await self._check_volatile_file(file, volatile_path)
        if await self._is_write(file, inputs):
            await self._run.record_write(file.path)
        if not file.is_read:
            if not self.is_constructed:
                self._written_files[file.stage_offset, file.normal_path] = file
        elif not self.is_constructed:
            await self._load_file(file)
        elif loaded := self._find_loaded_file(file.normal_path):
            return await self._select_role(loaded, uses_network=False) is not None
        elif not any({item.uri, item.input_id} & {file.path, file.normal_path} for item in inputs):
            await self._check_call_file(file, inputs)
        return True

    async def check_modules(self, module_names: list[str]) -> bool:
        """Return True once the libraries of `module_names` are accepted for all stages."""
        indexes = range(self._first_index, self._first_index + len(self._stages))
        keys = [(index, name) for index in indexes for name in module_names]
        await self._wait_for_acceptance(
            await self._files.run_call(partial(describe_libraries, keys, self._run.job_paths))
        )
        return True

    def record_task(self, segments: list[Segment]) -> None:
        if self._user_offsets:
            self._run.written_files.add_attempts({segment.attempt_id for segment in segments})

    def set_python_files(self, files: Iterable[OpenedFile]) -> None:
        self._python_keys = {(f.stage_offset, f.normal_path) for f in files if f.is_read}

    async def check_construction(self, *, uses_network: bool) -> bool:
        """Return True once the constructors' files are accepted, or False if one has changed."""
        self.is_constructed = True
        observations, earlier_files = [], list[FileDigest]()
        for offset in self._user_offsets:
            if (files := await self._list_digests(offset, uses_network)) is None:
                return False
            observations += self._describe_construction(offset, files, earlier_files)
            # Without fusion, a later stage may read them itself, such as at a shared import.
            earlier_files += [replace(file, role="optional") for file in files]
        self._end_construction(has_failed=False)
        await self._wait_for_acceptance(observations)
        return True

    def check_output(self, segments: list[Segment]) -> bool:
        """Return False if a new executor must compute `segments` instead.

        A file that one input has opened may be in memory for the next. A new executor then opens
        it again, so that it is recorded as shared, and cannot change with the first input.
        """
        if not (self._first_files and segments):
            return True
        checksums = _compute_checksums(segment.input_id for segment in segments)
        for key, observation in list(self._first_files.items()):
            if checksums.isdisjoint(observation.readers or ()):
                del self._first_files[key]
                if self._run.acquire_restart(observation):
                    return False
        return True

    def close(self) -> None:
        self._end_construction(has_failed=True)
        for file in self._loaded_files.values():
            file.digest.cancel()

    def _describe_construction(
        self, offset: int, files: list[FileDigest], earlier_files: list[FileDigest]
    ) -> list[Observation]:
        files_by_identifier = {PYTHON_CONSTRUCTION: files}
        if self._run.is_gated:
            python_files = [
                file if (offset, file.path) in self._python_keys else replace(file, role="optional")
                for file in files
            ]
            files_by_identifier = {PYTHON_CONSTRUCTION: python_files, GATE_CONSTRUCTION: files}
        index = self._first_index + offset
        return [
            Observation(index, "construction", identifier, files=(*own_files, *earlier_files))
            for identifier, own_files in files_by_identifier.items()
        ]

    def _end_construction(self, *, has_failed: bool) -> None:
        for offset in () if self._has_voted else self._user_offsets:
            self._run.end_construction(self._first_index + offset, has_failed=has_failed)
        self._has_voted = True

    async def _is_write(self, file: OpenedFile, inputs: list[RunningInput]) -> bool:
        """Return whether the file's later versions are the stage's own.

        An open for update, as by SQLite, and an exclusive creation leave foreign content as it is.
        After an open for appending, it is foreign for as long as it has the same stamp.
        """
        flags = file.flags
        is_update = file.is_read and flags & (os.O_RDWR | os.O_CREAT)
        if not (is_update or flags & (os.O_EXCL | os.O_APPEND)):
            return not file.is_read
        if not (stamp := await self._files.read_stamp(file.path)):
            return bool(flags & os.O_CREAT)
        observation = describe_file(self._first_index + file.stage_offset, file.name)
        # Without the gate, the write may have happened already.
        attempt_ids = [] if is_update else [item.attempt_id for item in inputs]
        is_own = self._run.written_files.may_have_missed_write(stamp, attempt_ids)
        if is_own or await self._run.is_scratch_file(file.path, observation, stamp, None):
            return True
        if flags & os.O_APPEND:
            await self._run.record_append(file.path, stamp)
        return False

    async def _load_file(self, file: OpenedFile) -> None:
        """Start the digest of a file, which runs beside the constructor."""
        loaded = self._loaded_files.get(key := (file.stage_offset, file.normal_path))
        # The first stamp of a file that is older than the run shows whether it changes.
        if loaded and not self._run.is_written_in_run(loaded.stamp):
            return
        stamp = await self._files.read_stamp(file.path)
        if stamp and (stamp.size_bytes or self._run.is_written_in_run(stamp)):
            digest = asyncio.ensure_future(self._files.compute_digest(file.path, stamp))
            is_writable = bool(file.flags & os.O_ACCMODE)
            name = "" if os.path.isabs(file.name) else file.name
            self._loaded_files[key] = _LoadedFile(file.path, stamp, digest, is_writable, name)
            if self._run.is_written_in_run(stamp):  # The constructor may delete it soon.
                await self._wait_for_digest(digest)

    def _find_loaded_file(self, normal_path: str) -> _LoadedFile | None:
        files = (self._loaded_files.get((offset, normal_path)) for offset in self._user_offsets)
        return next(filter(None, files), None)

    async def _select_role(self, loaded: _LoadedFile, uses_network: bool) -> FileRole | None:
        """Return None if another process has changed the file since the constructor opened it."""
        if self._run.is_written_in_run(loaded.stamp):
            keys = [(offset, os.path.normpath(loaded.path)) for offset in self._user_offsets]
            is_computed = not uses_network and any(key in self._written_files for key in keys)
            is_scratch = (
                is_computed or loaded.is_writable or loaded.path.endswith(_SCRATCH_SUFFIXES)
            )
            return "optional" if is_scratch else "download"
        if await self._files.read_stamp(loaded.path) == loaded.stamp:
            return "required"
        return "optional" if loaded.is_writable else None

    async def _list_digests(self, offset: int, uses_network: bool) -> list[FileDigest] | None:
        files = []
        for key, loaded in list(self._loaded_files.items()):
            if key[0] == offset:
                digest = await self._wait_for_digest(loaded.digest)
                if (role := await self._select_role(loaded, uses_network)) is None:
                    return None
                digest = digest if loaded.stamp.size_bytes else None
                if not digest and role == "download":  # Another process was writing or touching it.
                    digest = await self._read_changing_digest(loaded.path)
                files += [FileDigest(key[1], digest, role, loaded.relative_path)] if digest else []
        # A later construction may read these, as it does with a warm cache.
        listed_paths = {file.path for file in files}
        for key, file in list(self._written_files.items()):
            if key[0] != offset or key[1] in listed_paths or file.flags & os.O_APPEND:
                continue
            if (stamp := await self._files.read_stamp(file.path)) and stamp.size_bytes:
                digest = await self._wait_for_digest(self._files.compute_digest(file.path, stamp))
                files += [FileDigest(key[1], digest, "optional")] if digest else []
        return sorted(files, key=lambda file: file.path)

    async def _check_call_file(self, file: OpenedFile, inputs: list[RunningInput]) -> None:
        observation = describe_file(self._first_index + file.stage_offset, file.name)
        readers = _compute_checksums(item.input_id for item in inputs)
        observation = replace(
            observation, readers=readers, volatile_path=self._get_volatile_path(file)
        )
        if not self._run.has_files_of_other_inputs(observation):
            self._first_files.setdefault(observation.key, observation)
        is_recordable = self._run.can_record(observation)
        is_new = is_recordable and self._run.get_known_value(observation.key) is None
        if is_new and any(os.fsencode(file.path) in item.row for item in inputs):
            observation = replace(observation, is_in_row=True)
            stamp = await self._files.read_stamp(file.path)
            is_recordable = not stamp or stamp.size_bytes <= _MAX_ROW_FILE_BYTES
        if not is_recordable:
            observation = self._run.narrow_readers(observation)
            if observation.readers or not self._run.can_record(observation):
                return
        if not (digest := await self._read_digest(file.path, observation, inputs)):
            return
        if self._run.has_changed(observation.key, digest):
            # Only an input that gets a new outcome may have changed with its file.
            readers = _compute_checksums(item.input_id for item in inputs if not item.is_canary)
            observation = replace(observation, readers=readers)
        await self._wait_for_acceptance([replace(observation, value=digest)])

    async def _read_digest(
        self, path: str, observation: Observation, inputs: list[RunningInput]
    ) -> str | None:
        """Return None for a scratch file, and for one that is missing or unreadable."""
        stamp = await self._files.read_stamp(path)
        attempt_ids = [item.attempt_id for item in inputs]
        with self._count_acceptance_wait():
            if not stamp or await self._run.is_scratch_file(path, observation, stamp, attempt_ids):
                return None
        digest = await self._wait_for_digest(self._files.compute_digest(path, stamp))
        return digest or await self._read_changing_digest(path)

    async def _read_changing_digest(self, path: str) -> str | None:
        """Return None if the file is missing or empty by now."""
        stamp = await self._files.read_stamp(path)
        if not (stamp and stamp.size_bytes):
            return None
        return await self._wait_for_digest(self._files.compute_unchecked_digest(path, stamp))

    def _get_volatile_path(self, file: OpenedFile) -> str:
        """Return the `Observation.volatile_path` of `file`."""
        patterns = self._stages[file.stage_offset].partly_volatile_files
        return file.normal_path if is_volatile(file.normal_path, patterns) else ""

    async def _check_volatile_file(self, file: OpenedFile, volatile_path: str = "") -> None:
        observation = describe_file(self._first_index + file.stage_offset, file.name)
        observation = replace(observation, kind="volatile", name="", volatile_path=volatile_path)
        if file.is_read and self._run.needs_volatile_file(observation.key):
            stamp = await self._files.read_stamp(file.path)
            value = f"{stamp.size_bytes} {stamp.modified_ns}" if stamp else ""
            self._run.add_volatile_file(replace(observation, value=value))

    async def _wait_for_digest(self, digest: Awaitable[str | None]) -> str | None:
        self._digest_wait_count += 1
        try:
            return await digest
        finally:
            self._digest_wait_count -= 1

    async def _wait_for_acceptance(self, observations: list[Observation]) -> None:
        with self._count_acceptance_wait():
            await self._run.wait_for_acceptance(observations)

    @contextmanager
    def _count_acceptance_wait(self) -> Iterator[None]:
        self._acceptance_wait_count += 1
        try:
            yield
        finally:
            self._acceptance_wait_count -= 1


def _compute_checksums(input_ids: Iterable[str]) -> frozenset[int]:
    return frozenset(zlib.crc32(input_id.encode(errors="replace")) for input_id in input_ids)
