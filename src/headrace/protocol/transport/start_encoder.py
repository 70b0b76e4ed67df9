"""Sending a job's code without a copy per worker in the coordinator, or any in a supervisor.

A pickled stage can hold a model's weights. A large one therefore precedes its `StartRun` in chunks,
which the worker appends to a file, and each executor unpickles it from there.
"""

import pickle
import secrets
from collections.abc import Callable
from pathlib import Path

from msgspec import Struct
from msgspec.structs import replace

from headrace.protocol.codec import encode_message
from headrace.protocol.messages.code import FactoryChunk
from headrace.protocol.messages.control import StartRun
from headrace.protocol.messages.job import StageSpec
from headrace.protocol.transport.framing import encode_frame, encode_header
from headrace.units import MIB

CHUNK_BYTES = MIB
# In field order.
_SHARED_FIELDS = ("stages", "module_archive")


class StartRunEncoder:
    """Frames share the encoding of a field for as long as its value is the same object."""

    def __init__(self) -> None:
        self._marker = secrets.token_bytes(16)
        self._cache: dict[str, tuple[object, bytes]] = {}
        self._stages: list[StageSpec] = []
        self._small_stages: list[StageSpec] = []
        self._chunk_frames: list[bytes] = []

    def encode_frame(self, message: StartRun) -> list[bytes]:
        """Return the frames of the large factories in `message`, then the parts of its own."""
        if message.stages is not self._stages:
            self._split_stages(message)
        message = replace(message, stages=self._small_stages)
        template = replace(message, **dict.fromkeys(_SHARED_FIELDS, self._marker))
        head, *tails = encode_message(template).split(encode_message(self._marker))
        chunks = [head]
        for name, tail in zip(_SHARED_FIELDS, tails, strict=True):
            chunks += [self._encode_field(name, getattr(message, name)), tail]
        header = encode_header(message, sum(map(len, chunks)))
        return [*self._chunk_frames, header, *filter(None, chunks)]

    def _split_stages(self, message: StartRun) -> None:
        stages = message.stages
        self._stages, self._small_stages, self._chunk_frames = stages, list(stages), []
        for index, stage in enumerate(stages):
            if len(stage.factory) > CHUNK_BYTES:
                self._small_stages[index] = replace(stage, factory=b"")
                for offset in range(0, len(stage.factory), CHUNK_BYTES):
                    data = stage.factory[offset : offset + CHUNK_BYTES]
                    chunk = FactoryChunk(_format_name(message, index), offset, data)
                    self._chunk_frames.append(encode_frame(chunk))

    def _encode_field(self, name: str, value: object) -> bytes:
        if not value:
            return encode_message(value)
        if name not in self._cache or self._cache[name][0] is not value:
            self._cache[name] = (value, encode_message(value))
        return self._cache[name][1]


class FactorySpool:
    """Stores the large factories of a worker's latest job in `directory`.

    `create_parent` is called with the parent of `directory` before each file, and may raise
    `OSError`.
    """

    def __init__(
        self, directory: Path, create_parent: Callable[[Path], None] = lambda _: None
    ) -> None:
        self._directory = directory
        self._create_parent = create_parent
        # By the name of each factory for the next `StartRun`: why its file is incomplete, or "".
        self._errors: dict[str, str] = {}

    def add_chunk(self, chunk: FactoryChunk) -> None:
        try:
            if not chunk.offset:
                self._errors[chunk.name] = ""
                self._create_parent(self._directory.parent)
            elif self._errors.get(chunk.name):
                return
            self._directory.mkdir(exist_ok=True)
            path = self._directory / f"{chunk.name}.partial"
            with path.open("ab" if chunk.offset else "wb") as file:
                file.write(chunk.data)
        except OSError as error:
            self._errors[chunk.name] = str(error)

    def restore_factories(self, message: StartRun) -> StartRun:
        """Return `message` with factories that load the files, and delete those of other jobs."""
        stages, paths = list(message.stages), set()
        for index, stage in enumerate(stages):
            if (error := self._errors.get(name := _format_name(message, index))) is not None:
                paths.add(path := self._directory / name)
                if not error:
                    (self._directory / f"{name}.partial").replace(path)
                stages[index] = replace(stage, factory=pickle.dumps(_FactoryFile(path, error)))
        self._errors.clear()
        for path in set(self._directory.glob("*")) - paths:
            path.unlink()
        return replace(message, stages=stages)


class _FactoryFile(Struct):
    """Unpickles as the factory in the file."""

    path: Path
    error: str

    def __reduce__(self) -> tuple[object, ...]:
        return _load_factory, (self.path, self.error)


def _load_factory(path: Path, error: str) -> object:
    if error:
        raise OSError(f"cannot write the stage to the scratch directory: {error}")
    with path.open("rb") as file:
        return pickle.load(file)


def _format_name(message: StartRun, stage_index: int) -> str:
    return f"{message.job_id}-{stage_index}"
