"""The stage that loads a WebDataset sample. It runs in executors and imports no pyarrow."""

import functools
from typing import Any, BinaryIO

import msgspec

from headrace.errors import StorageError
from headrace.protocol.messages.executor import Configure
from headrace.sources.cached_shards import CachedShardReader, open_range_cache
from headrace.sources.versions import check_version, is_http, is_local
from headrace.storage.failures import (
    ObjectNotFoundError,
    StoreAccessError,
    UnexpectedResponseError,
    retry_while_unavailable,
)
from headrace.storage.store import open_object

KEY_COLUMN = "__key__"
REFERENCE_COLUMN = "__headrace_sample"
# An HTTP gateway without a backend answers 404, which looks like a deleted shard for this long.
NOT_FOUND_TIMEOUT_S = 120.0

# The offset and size in the shard of each member, by extension.
Members = dict[str, tuple[int, int]]


class SampleReference(msgspec.Struct, array_like=True, gc=False):
    """The location of a sample, which is valid for one version of its shard."""

    version: tuple[int, str]
    members: Members


_REFERENCE_DECODER = msgspec.json.Decoder(SampleReference)
# None outside of a worker.
_cached_shards: CachedShardReader | None = None


def use_range_cache(config: Configure) -> None:
    """Let the stages of sources, which have no context, read through the worker's cache."""
    global _cached_shards
    _cached_shards = CachedShardReader(open_range_cache(config))


def get_cached_reader() -> CachedShardReader | None:
    return _cached_shards


def load_sample(row: dict[str, Any]) -> dict[str, Any]:
    """Replace the reference in `row` with the bytes of each member, keyed by its extension."""
    try:
        if is_http(row["uri"]):
            return retry_while_unavailable(lambda: _read_http_sample(row))
        return _read_sample(row)
    except (ObjectNotFoundError, OSError) as error:
        # A scan has indexed the shard, so its absence is never the fault of a sample.
        raise StoreAccessError(f"a shard is unmounted, deleted or unreadable: {error}") from error


def decode_reference(row: dict[str, Any]) -> SampleReference:
    return _REFERENCE_DECODER.decode(row[REFERENCE_COLUMN])


def _read_http_sample(row: dict[str, Any]) -> dict[str, Any]:
    try:
        return _read_sample(row)
    except ObjectNotFoundError as error:
        failure = UnexpectedResponseError(f"a shard is deleted or unavailable: {error}")
        failure.timeout_s = NOT_FOUND_TIMEOUT_S
        raise failure from None


def _read_sample(row: dict[str, Any]) -> dict[str, Any]:
    sample, reference = dict(row), decode_reference(row)
    del sample[REFERENCE_COLUMN]
    if members := _read_cached_members(row["uri"], reference):
        return sample | members
    file = _open_shard(row["uri"], reference.version)
    try:
        for extension, (offset, size_bytes) in reference.members.items():
            file.seek(offset)
            sample[extension] = file.read(size_bytes)
    except StorageError:
        check_version(row["uri"], reference.version)
        raise
    if is_local(row["uri"]):
        check_version(row["uri"], reference.version)
    return sample


def _read_cached_members(uri: str, reference: SampleReference) -> dict[str, bytes] | None:
    if _cached_shards is None or is_local(uri):
        return None
    return _cached_shards.read_members(uri, reference.version, reference.members)


@functools.lru_cache(maxsize=2)
def _open_shard(uri: str, version: tuple[int, str]) -> BinaryIO:
    """Keep the reader, whose buffer holds the next samples. A remote one is pinned to `version`."""
    file = open_object(uri)
    check_version(uri, version, file)
    return file
