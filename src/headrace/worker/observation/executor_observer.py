"""Observes what the stages of one executor read, and suspends it until that is accepted."""

import asyncio
import os
import re
from collections.abc import Callable, Iterable
from functools import partial
from typing import NamedTuple

from msgspec.structs import replace

from headrace.memory.opens import OpenCall
from headrace.memory.procfs import read_working_directory
from headrace.protocol.messages.executor import ModulesImported
from headrace.protocol.messages.job import StageSpec
from headrace.protocol.messages.observation import (
    GATE_CONSTRUCTION,
    INSTALLED_CONSTRUCTION,
    PYTHON_CONSTRUCTION,
    FileDigest,
    FileRole,
    Observation,
    is_volatile,
)
from headrace.protocol.messages.segment import Segment
from headrace.protocol.status_cell import BACKOFF
from headrace.worker.observation.call_files import CallFiles
from headrace.worker.observation.executor_waits import ExecutorWaits
from headrace.worker.observation.exemptions import Exemptions, was_observed
from headrace.worker.observation.file_reader import EMPTY_DIGEST, Stamp
from headrace.worker.observation.input_names import RunningInput
from headrace.worker.observation.installed_files import InstalledFiles
from headrace.worker.observation.open_files import OpenFiles
from headrace.worker.observation.opened_file import WRITE_FLAGS, OpenedFile
from headrace.worker.observation.run_observer import RunObserver, describe_file, describe_libraries
from headrace.worker.observation.source_files import SourceFiles, describe_code, describe_sources
from headrace.worker.observation.written_files import compute_path_id

_BYTECODE_PATTERN = re.compile(rb"__pycache__/([^/.]+)\.[^/]+\.pyc$")
# Such files are generated for a compiler or by a local server, and differ between executors.
_SCRATCH_SUFFIXES = (".c", ".cpp", ".cu", ".h", ".hpp", ".i", ".o", ".s", ".log", ".pid")
# SQLite keeps the latest transactions of a database in a file with this suffix.
_DATABASE_LOG_SUFFIX = "-wal"
# NAME_MAX of Linux.
_MAX_NAME_BYTES = 255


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
        module_directory: str,
    ) -> None:
        self.is_constructed = self.uses_network = False
        # The gate reports each `connect` of the executor and its descendants, of any family.
        self.may_have_connected = not run_observer.is_gated
        self._run = run_observer
        self._files = run_observer.files
        self._stages = dict(enumerate(stages, first_index))
        self._first_index = first_index
        self._exemptions = {
            index: Exemptions(exempt_paths, stage.named_paths)
            for index, stage in self._stages.items()
        }
        self._user_indexes = [key for key, stage in self._stages.items() if stage.observes_files]
        self._directory = os.fsencode(read_working_directory())
        # By stage index and normal path: what the constructors have read, and have written.
        self._loaded_files: dict[tuple[int, str], _LoadedFile] = {}
        self._written_files: dict[tuple[int, str], OpenedFile] = {}
        # Under the gate: the keys of `_loaded_files` that Python code has opened.
        self._python_keys: set[tuple[int, str]] = set()
        # The exempt files of the constructors that a record of release ab58ba4 may require.
        self._exempt_paths: set[str] = set()
        self._has_voted = False
        self._waits = ExecutorWaits(run_observer)
        self._open_files = OpenFiles(self._files, self._waits.read_digest)
        self._call_files = CallFiles(
            run_observer, self._waits, self._open_files, lambda: self.uses_network
        )
        self._installed_files = {
            index: InstalledFiles(run_observer, self._waits) for index in self._user_indexes
        }
        source_paths = (path for stage in stages for path in stage.source_paths)
        self._source_files = SourceFiles(source_paths, module_directory)
        for index in self._user_indexes:
            run_observer.begin_construction(index)

    @property
    def observes_files(self) -> bool:
        return bool(self._user_indexes)

    @property
    def is_waiting(self) -> bool:
        return self._waits.is_waiting

    @property
    def needs_output_check(self) -> bool:
        return bool(self._open_files or self._source_files) or self._call_files.needs_output_check

    def select_file(
        self, call: OpenCall, activity: int, *, is_main_thread: bool, is_passed: bool = False
    ) -> OpenedFile | None:
        """Return the file of `call`, unless it is exempt. `activity` is from the status cell.

        `is_passed` means that the path comes from the job's own code.
        """
        index = self._first_index + (activity if activity < BACKOFF else activity - BACKOFF)
        if index not in self._user_indexes:
            if index in self._stages and is_main_thread:
                return None
            index = self._user_indexes[0]
        # Python reads a module's bytecode in place of its source, if it has any.
        if not call.flags & WRITE_FLAGS:
            call = call._replace(name=_BYTECODE_PATTERN.sub(rb"\1.py", call.name))
        if max(map(len, call.name.split(b"/"))) > _MAX_NAME_BYTES:
            return None  # No file has this name, which may be a text that the stage has tested.
        path = os.fsdecode(call.path)
        if call.is_program and os.path.dirname(path) in os.get_exec_path():
            return None  # It is installed, like a library.
        normal_path, is_write = os.path.normpath(path), bool(call.flags & WRITE_FLAGS)
        patterns = self._stages[index].volatile_files
        is_observed = not (is_write or (patterns and is_volatile(normal_path, patterns)))
        if self._source_files.add_file(index, normal_path, is_observed=is_observed):
            return None
        if self._exemptions[index].is_exempt(normal_path):
            if not self.is_constructed and was_observed(normal_path):
                self._exempt_paths.add(normal_path)
            if is_write:  # It may be read through a symlink.
                self._run.written_files.add_file((compute_path_id(normal_path),))
            elif is_observed and not (self.is_constructed or call.is_program):
                self._installed_files[index].add_file(normal_path, is_passed=is_passed)
            return None
        name = os.path.normpath(os.fsdecode(call.name))
        name = name if call.directory == self._directory else normal_path
        is_partly_volatile = is_volatile(normal_path, self._stages[index].partly_volatile_files)
        volatile_path = normal_path if is_partly_volatile else ""
        is_in_code = self._exemptions[index].is_named(normal_path)
        return OpenedFile(index, path, normal_path, name, call.flags, volatile_path, is_in_code)

    async def check_file(self, file: OpenedFile, inputs: list[RunningInput]) -> bool:
        """Return True once the open may proceed, or False if the executor must be replaced."""
        if file.is_probe and not self.is_constructed:
            return True
        if is_volatile(file.normal_path, self._stages[file.stage_index].volatile_files):
            await self._check_volatile_file(file._replace(volatile_path=""))
            return True
        if file.volatile_path:
            await self._check_volatile_file(file)
        if self._is_log_of_observed_database(file):
            await self._call_files.check_database_log(file, is_in_call=self.is_constructed)
            if self.is_constructed:
                return True
        elif file.is_write:
            await self._call_files.check_write(file, inputs)
        if not file.is_read:
            if not self.is_constructed:
                self._written_files[file.stage_index, file.normal_path] = file
        elif not (self.is_constructed or file.is_library):
            await self._load_file(file)
        elif loaded := self._find_loaded_file(file.normal_path):
            if (role := await self._select_role(loaded, uses_network=False)) == "required":
                self._watch_file(loaded)
            return role is not None
        elif not any({item.uri, item.input_id} & {file.path, file.normal_path} for item in inputs):
            await self._call_files.check_read(file, inputs)
        return True

    async def check_modules(self, message: ModulesImported) -> bool:
        """Return True once the libraries and the code of `message` are accepted for all stages."""
        self._source_files.add_imports(message.sent_names)
        keys = [(index, name) for index in self._stages for name in message.names]
        await self._waits.wait_for_acceptance(
            await self._files.run_call(partial(describe_libraries, keys, self._run.job_paths))
        )
        # No worker votes on code that it has not reached, so its libraries are compared first.
        digests = message.code_digests.items()
        await self._waits.wait_for_acceptance(
            [describe_code(index, *item) for index in self._user_indexes for item in digests]
        )
        return True

    def record_task(self, segments: list[Segment]) -> None:
        if self._user_indexes:
            self._run.written_files.add_attempts({segment.attempt_id for segment in segments})

    def set_python_files(self, files: Iterable[OpenedFile]) -> None:
        self._python_keys = {(f.stage_index, f.normal_path) for f in files if f.is_read}

    async def check_construction(self) -> bool:
        """Return True once the constructors' files are accepted, or False if one has changed."""
        self.is_constructed = True
        observations, earlier_files = [], await self._list_exempt_digests()
        for index in self._user_indexes:
            if (files := await self._list_digests(index)) is None:
                return False
            observations += self._describe_construction(index, files, earlier_files)
            # Without fusion, a later stage may read them itself, such as at a shared import.
            earlier_files += [replace(file, role="optional") for file in files]
            if installed := await self._installed_files.pop(index).list_digests():
                observations.append(
                    Observation(index, "construction", INSTALLED_CONSTRUCTION, files=(*installed,))
                )
            else:
                self._run.abstain((index, "construction", INSTALLED_CONSTRUCTION))
        self._end_construction(has_failed=False)
        await self._waits.wait_for_acceptance(observations)
        await self._check_source_files()
        return True

    async def check_output(
        self, pid: int, segments: list[Segment], list_inputs: Callable[[], list[RunningInput]]
    ) -> bool:
        """Return True once process `pid` may emit `segments`, or False if it must be replaced."""
        await self._check_source_files()
        if self._call_files.needs_output_check:
            input_ids = {segment.input_id for segment in segments}
            if not await self._call_files.check_output(pid, input_ids, list_inputs()):
                return False
        return not await self._open_files.has_changed_file(pid)

    def close(self) -> None:
        self._end_construction(has_failed=True)
        for file in self._loaded_files.values():
            file.digest.cancel()

    async def _check_source_files(self) -> None:
        if paths := self._source_files.take_paths():
            observations = await self._files.run_call(partial(describe_sources, paths))
            await self._waits.wait_for_acceptance(observations)

    def _describe_construction(
        self, index: int, files: list[FileDigest], earlier_files: list[FileDigest]
    ) -> list[Observation]:
        files_by_identifier = {PYTHON_CONSTRUCTION: files}
        if self._run.is_gated:
            python_files = [
                file if (index, file.path) in self._python_keys else replace(file, role="optional")
                for file in files
            ]
            files_by_identifier = {PYTHON_CONSTRUCTION: python_files, GATE_CONSTRUCTION: files}
        return [
            Observation(index, "construction", identifier, files=(*own_files, *earlier_files))
            for identifier, own_files in files_by_identifier.items()
        ]

    def _end_construction(self, *, has_failed: bool) -> None:
        for index in () if self._has_voted else self._user_indexes:
            self._run.end_construction(index, has_failed=has_failed)
        self._has_voted = True

    def _is_log_of_observed_database(self, file: OpenedFile) -> bool:
        if not (file.is_read and file.path.endswith(_DATABASE_LOG_SUFFIX)):
            return False
        loaded = self._find_loaded_file(file.normal_path.removesuffix(_DATABASE_LOG_SUFFIX))
        if loaded:
            return not self._run.is_written_in_run(loaded.stamp)
        return file.path.removesuffix(_DATABASE_LOG_SUFFIX) in self._open_files

    def _watch_file(self, loaded: _LoadedFile) -> None:
        if loaded.digest.done() and (digest := loaded.digest.result()):
            self._open_files.add_file(loaded.path, loaded.stamp, digest, is_in_call=True)

    async def _load_file(self, file: OpenedFile) -> None:
        """Start the digest of a file, which runs beside the constructor."""
        loaded = self._loaded_files.get(key := (file.stage_index, file.normal_path))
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
                await self._waits.wait_for_digest(digest)

    def _find_loaded_file(self, normal_path: str) -> _LoadedFile | None:
        files = (self._loaded_files.get((index, normal_path)) for index in self._user_indexes)
        return next(filter(None, files), None)

    async def _select_role(self, loaded: _LoadedFile, uses_network: bool) -> FileRole | None:
        """Return None if another process has changed the file since the constructor opened it."""
        if self._run.is_written_in_run(loaded.stamp):
            keys = [(index, os.path.normpath(loaded.path)) for index in self._user_indexes]
            is_computed = not uses_network and any(key in self._written_files for key in keys)
            is_scratch = (
                is_computed or loaded.is_writable or loaded.path.endswith(_SCRATCH_SUFFIXES)
            )
            return "optional" if is_scratch else "download"
        if await self._files.read_stamp(loaded.path) == loaded.stamp:
            return "required"
        return "optional" if loaded.is_writable else None

    async def _list_digests(self, index: int) -> list[FileDigest] | None:
        files = []
        for key, loaded in list(self._loaded_files.items()):
            if key[0] == index:
                digest = await self._waits.wait_for_digest(loaded.digest)
                if (role := await self._select_role(loaded, self.uses_network)) is None:
                    return None
                digest = digest if loaded.stamp.size_bytes else None
                if not digest and role == "download":  # Another process was writing or touching it.
                    digest = await self._waits.read_digest(loaded.path)
                if digest and digest != EMPTY_DIGEST:
                    files.append(FileDigest(key[1], digest, role, loaded.relative_path))
                    if role != "optional":
                        self._open_files.add_file(
                            loaded.path, loaded.stamp, digest, is_in_call=False
                        )
        # A later construction may read these, as it does with a warm cache.
        listed_paths = {file.path for file in files}
        for key, file in list(self._written_files.items()):
            if key[0] != index or key[1] in listed_paths or file.flags & os.O_APPEND:
                continue
            if (stamp := await self._files.read_stamp(file.path)) and stamp.size_bytes:
                digest = await self._waits.wait_for_digest(
                    self._files.compute_digest(file.path, stamp)
                )
                files += [FileDigest(key[1], digest, "optional")] if digest else []
        return sorted(files, key=lambda file: file.path)

    async def _list_exempt_digests(self) -> list[FileDigest]:
        files = []
        paths = sorted(self._exempt_paths)
        for path, stamp in zip(paths, await self._files.read_stamps(paths), strict=True):
            if stamp and stamp.size_bytes:
                digest = await self._waits.wait_for_digest(self._files.compute_digest(path, stamp))
                files += [FileDigest(path, digest, "exempt")] if digest else []
        return files

    async def _check_volatile_file(self, file: OpenedFile) -> None:
        observation = describe_file(file.stage_index, file.name)
        observation = replace(
            observation, kind="volatile", name="", volatile_path=file.volatile_path
        )
        if file.is_read and self._run.needs_volatile_file(observation.key):
            stamp = await self._files.read_stamp(file.path)
            value = f"{stamp.size_bytes} {stamp.modified_ns}" if stamp else ""
            self._run.add_volatile_file(replace(observation, value=value))
