"""Indexing of WebDataset shards: one reference per sample, from the tar headers."""

import hashlib
import math
import os
from collections.abc import Iterator
from contextlib import closing, contextmanager
from typing import TYPE_CHECKING, BinaryIO, cast

import msgspec
import zstandard

from headrace.errors import StorageError
from headrace.protocol.messages.scan import ScanTask
from headrace.sources.columns import VERSION_COLUMN
from headrace.sources.tar import compute_member_end, iterate_members
from headrace.sources.versions import (
    MISSING_VALIDATOR_TAG,
    ObjectVersion,
    check_version,
    describe_local_file,
    describe_object,
    get_version,
    is_local,
)
from headrace.sources.webdataset import KEY_COLUMN, REFERENCE_COLUMN, Members, SampleReference
from headrace.storage.reader import get_pinned_etag
from headrace.storage.store import open_object
from headrace.storage.uri import is_object_store
from headrace.units import MIB

if TYPE_CHECKING:
    import pyarrow as pa

# The name of the fragment, which messages and stored fingerprints have.
SHARDS_NAME = "the shards"


class ShardIndex(msgspec.Struct):
    """The samples of a shard, or of one range of it.

    Attributes:
        references: The `SampleReference` of each key, as JSON.
        version: The shard's size, and its ETag or modification time.
        object_version: That for which the offsets are valid.
        digest: That of the whole content, if it was requested.
    """

    uri: str
    references: dict[str, str]
    version: str
    object_version: tuple[int, str]
    digest: str = ""

    def build_batch(self, shard_id: str, version: str) -> "pa.RecordBatch":
        """Return a row for each sample, for `load_sample`."""
        import pyarrow as pa  # A client that only builds a pipeline starts faster without it.

        columns = {
            # Keys are unique only within a shard.
            "input_id": [f"{shard_id}/{key}" for key in self.references],
            "uri": [self.uri] * len(self.references),
            KEY_COLUMN: list(self.references),
            REFERENCE_COLUMN: list(self.references.values()),
            VERSION_COLUMN: [version] * len(self.references),
        }
        return pa.record_batch(columns, schema=pa.schema(dict.fromkeys(columns, pa.string())))


class OpenShard:
    """The shard at `uri` in `version`, or else in its current one."""

    def __init__(self, uri: str, version: tuple[int, str] | None) -> None:
        self.uri = uri
        if version is None and not is_object_store(uri):
            version = get_version(uri)
        self.file = open_object(uri)
        self.version = ObjectVersion(*(version or get_pinned_etag(self.file) or get_version(uri)))
        # The version of a chunked or compressed HTTP response lacks the size of the content.
        self.size_bytes = self.file.seek(0, os.SEEK_END)
        self.file.seek(0)
        # A remote file is pinned to the version that it had when it was opened.
        self._is_checked = False

    def read_index(
        self, task: ScanTask, stop: float = math.inf, file: BinaryIO | None = None
    ) -> tuple[ShardIndex, ScanTask | None]:
        """Index the samples of `task` that start before `stop`, and return the task for the rest.

        `file` has the same content as the shard's own.
        """
        file = file or self.file
        reader = _DigestingReader(file) if needs_digest(task, self.version) else None
        references, next_task = {}, None
        encode_json = msgspec.json.Encoder().encode
        with self.detect_overwrite():
            samples = _iterate_samples(cast(BinaryIO, reader or file), task.offset)
            for key, members, next_offset in samples:
                references[key] = encode_json(SampleReference(self.version, members)).decode()
                if next_offset and next_offset >= stop and not reader:
                    next_task = ScanTask(self.uri, next_offset, self.version)
                    break
        if is_local(self.uri) or not self._is_checked:
            check_version(self.uri, self.version, self.file)
            self._is_checked = True
        digest = reader.digest.hexdigest()[:32] if reader else ""
        version = describe_shard(self.uri, self.version)
        return ShardIndex(self.uri, references, version, self.version, digest), next_task

    @contextmanager
    def detect_overwrite(self) -> Iterator[None]:
        """An overwritten shard looks damaged or unreadable, so report the overwrite instead."""
        try:
            yield
        except (StorageError, ValueError):
            check_version(self.uri, self.version)
            raise

    def close(self) -> None:
        self.file.close()


def index_shard(task: ScanTask) -> ShardIndex:
    """Read all headers of a shard, and all its content if `task` needs its digest."""
    with closing(OpenShard(task.uri, task.version)) as shard:
        return shard.read_index(task)[0]


def needs_digest(task: ScanTask, version: ObjectVersion) -> bool:
    if task.digest_rule == "never":
        return False
    is_changed = describe_shard(task.uri, version) != task.known_validator
    return version.tag == MISSING_VALIDATOR_TAG or (task.digest_rule == "if_changed" and is_changed)


def describe_shard(uri: str, version: tuple[int, str]) -> str:
    """Return `ShardIndex.version`. A header does not show whether a member has changed."""
    if not is_local(uri):
        return describe_object(uri, ObjectVersion(*version)).version
    shard = describe_local_file(uri)
    check_version(uri, version)
    return shard.version


def pack_index(index: ShardIndex) -> bytes:
    return zstandard.compress(msgspec.msgpack.encode(index), 1)


def unpack_index(packed: bytes) -> ShardIndex:
    return msgspec.msgpack.decode(zstandard.decompress(packed), type=ShardIndex)


def build_adjacency_error(key: str) -> ValueError:
    return ValueError(
        f"the members of sample {key!r} are not adjacent; create the shard with tar --sort=name"
    )


class _DigestingReader:
    """Digests `file` from its start. A seek must go forward, and reads the bytes that it skips."""

    def __init__(self, file: BinaryIO) -> None:
        self.digest = hashlib.sha256()
        self._file = file
        self._offset = 0
        file.seek(0)

    def read(self, size_bytes: int) -> bytes:
        self.digest.update(data := self._file.read(size_bytes))
        self._offset += len(data)
        return data

    def seek(self, offset: int) -> None:
        while self.read(min(MIB, offset - self._offset)):
            pass


def _iterate_samples(file: BinaryIO, start: int) -> Iterator[tuple[str, Members, int | None]]:
    """Group adjacent members by key: the path up to the first dot of the file name.

    Yield each sample with the offset from which the others follow, or None after the last header.
    """
    seen_keys = set()
    sample_key = ""
    members: Members = {}
    for path, offset, size_bytes in iterate_members(file, start):
        directory, separator, name = path.removeprefix("./").rpartition("/")
        stem, _, extension = name.partition(".")
        if not stem or not extension:
            continue
        key = directory + separator + stem
        if key != sample_key:
            if members:
                yield sample_key, members, compute_member_end(*max(members.values()))
            if key in seen_keys:
                raise build_adjacency_error(key)
            seen_keys.add(key)
            sample_key, members = key, {}
        extension = extension.lower()
        if extension in members:
            raise ValueError(f"member {path!r} appears twice")
        members[extension] = (offset, size_bytes)
    if members:
        yield sample_key, members, None
