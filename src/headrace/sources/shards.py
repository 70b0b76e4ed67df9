"""Indexing of WebDataset shards: one reference per sample, from the tar headers."""

import hashlib
from collections.abc import Callable, Iterator
from typing import TYPE_CHECKING, BinaryIO, cast

import msgspec

from headrace.sources.columns import VERSION_COLUMN
from headrace.sources.tar import iterate_members
from headrace.sources.versions import (
    ObjectVersion,
    check_version,
    describe_local_file,
    describe_object,
    get_version,
    is_local,
    wait_for_timestamp_change,
)
from headrace.sources.webdataset import KEY_COLUMN, REFERENCE_COLUMN, Members, SampleReference
from headrace.storage.store import open_object
from headrace.units import MIB

if TYPE_CHECKING:
    import pyarrow as pa

# The name of the part, which messages and stored fingerprints have.
SHARDS_NAME = "the shards"


class ShardIndex(msgspec.Struct):
    """The samples of a shard.

    Attributes:
        references: The `SampleReference` of each key, as JSON.
        version: The shard's size, and its ETag or modification time.
        digest: That of the whole content, if it was requested.
    """

    uri: str
    references: dict[str, str]
    version: str
    digest: str = ""

    def build_batch(self, shard_id: str, version: str) -> "pa.RecordBatch":
        """Return a row for each sample, for `load_sample`."""
        import pyarrow as pa  # The processes of `shard_pool` start faster without it.

        columns = {
            # Keys are unique only within a shard.
            "input_id": [f"{shard_id}/{key}" for key in self.references],
            "uri": [self.uri] * len(self.references),
            KEY_COLUMN: list(self.references),
            REFERENCE_COLUMN: list(self.references.values()),
            VERSION_COLUMN: [version] * len(self.references),
        }
        return pa.record_batch(columns, schema=pa.schema(dict.fromkeys(columns, pa.string())))


def index_shard(
    uri: str, needs_digest: Callable[[ObjectVersion], bool] = lambda _: False
) -> ShardIndex:
    """Read the headers of the shard at `uri`, and all its content if `needs_digest` says so."""
    version = get_version(uri)
    wait_for_timestamp_change(uri)
    encode_json = msgspec.json.Encoder().encode
    with open_object(uri) as file:
        reader = _DigestingReader(file) if needs_digest(version) else None
        references = {
            key: encode_json(SampleReference(version, members)).decode()
            for key, members in _iterate_samples(cast(BinaryIO, reader or file))
        }
    # A header does not show whether the content of a member has changed.
    shard = describe_local_file(uri) if is_local(uri) else describe_object(uri, version)
    check_version(uri, version)
    digest = reader.digest.hexdigest()[:32] if reader else ""
    return ShardIndex(uri, references, shard.version, digest)


class _DigestingReader:
    """Digests `file` from its start. A seek must go forward, and reads the bytes that it skips."""

    def __init__(self, file: BinaryIO) -> None:
        self.digest = hashlib.sha256()
        self._file = file
        self._offset = 0

    def read(self, size_bytes: int) -> bytes:
        self.digest.update(data := self._file.read(size_bytes))
        self._offset += len(data)
        return data

    def seek(self, offset: int) -> None:
        while self.read(min(MIB, offset - self._offset)):
            pass


def _iterate_samples(file: BinaryIO) -> Iterator[tuple[str, Members]]:
    """Group adjacent members by key: the path up to the first dot of the file name."""
    seen_keys = set()
    sample_key = ""
    members: Members = {}
    for path, offset, size_bytes in iterate_members(file):
        directory, separator, name = path.removeprefix("./").rpartition("/")
        stem, _, extension = name.partition(".")
        if not stem or not extension:
            continue
        key = directory + separator + stem
        if key != sample_key:
            if members:
                yield sample_key, members
            if key in seen_keys:
                raise ValueError(
                    f"the members of sample {key!r} are not adjacent; "
                    "create the shard with tar --sort=name"
                )
            seen_keys.add(key)
            sample_key, members = key, {}
        extension = extension.lower()
        if extension in members:
            raise ValueError(f"member {path!r} appears twice")
        members[extension] = (offset, size_bytes)
    if members:
        yield sample_key, members
