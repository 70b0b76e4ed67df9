"""The stage that loads a WebDataset sample. It runs in executors and imports no pyarrow."""

import functools
from typing import Any, BinaryIO

import msgspec

from headrace.errors import StorageError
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


def load_sample(row: dict[str, Any]) -> dict[str, Any]:
    """Replace the reference in `row` with the bytes of each member, keyed by its extension."""
    try:
        if is_http(row["uri"]):
            return retry_while_unavailable(lambda: _read_http_sample(row))
        return _read_sample(row)
    except (ObjectNotFoundError, OSError) as error:
        # The coordinator has indexed the shard, so its absence is never the fault of a sample.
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


@functools.lru_cache(maxsize=2)
def _open_shard(uri: str, version: tuple[int, str]) -> BinaryIO:
    """Keep the reader, whose buffer holds the next samples. A remote one is pinned to `version`."""
    file = open_object(uri)
    check_version(uri, version)
    return file
