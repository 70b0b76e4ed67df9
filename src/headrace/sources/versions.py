"""Detection of changes to the objects that a job reads in place."""

import os
import time
from typing import BinaryIO, NamedTuple

from headrace.errors import ManifestError
from headrace.storage.failures import retry_while_unavailable
from headrace.storage.reader import get_pinned_etag
from headrace.storage.store import ObjectInfo, open_store
from headrace.storage.uri import redact_text

# The longest interval in which two writes can get the same timestamp, on file systems with and
# without fractional seconds.
FINE_TIMESTAMP_RESOLUTION_S = 0.02
COARSE_TIMESTAMP_RESOLUTION_S = 2.0
# The tag of an HTTP object that has neither an ETag nor a modification time.
MISSING_VALIDATOR_TAG = "0.0"


class ObjectVersion(NamedTuple):
    """`tag` changes whenever the content does."""

    size_bytes: int
    tag: str


class ListedFile(NamedTuple):
    """A file as a listing shows it. `version` is the same for a copy that preserves times.

    Both `size_bytes` and `version` are empty if they would have needed a request of their own.
    `write_time_ns` is the time of the last write, which no copy preserves, or 0 if it is unknown.
    """

    uri: str
    size_bytes: int = 0
    version: str = ""
    write_time_ns: int = 0


def describe_local_file(path: str) -> ListedFile:
    status = os.stat(path)
    version = f"{status.st_size}-{status.st_mtime_ns}"
    return ListedFile(path, status.st_size, version, status.st_ctime_ns)


def describe_object(uri: str, version: ObjectVersion, write_time_ns: int = 0) -> ListedFile:
    # Some services quote an ETag in a header and not in a listing.
    etag = version.tag.strip('"')
    return ListedFile(uri, version.size_bytes, f"{version.size_bytes}-{etag}", write_time_ns)


def describe_info(uri: str, info: ObjectInfo) -> ListedFile:
    return describe_object(uri, build_version(info), int(info.modified_s * 1e9))


def build_version(info: ObjectInfo) -> ObjectVersion:
    return ObjectVersion(info.size_bytes, info.etag or str(info.modified_s))


def is_local(uri: str) -> bool:
    """Return whether the normalized `uri` is a path."""
    return uri.startswith("/")


def is_http(uri: str) -> bool:
    return uri.startswith(("http://", "https://"))


def get_version(uri: str) -> ObjectVersion:
    if is_local(uri):
        # `cp -p` and `rsync` restore st_mtime. No program can set st_ctime.
        status = os.stat(uri)
        return ObjectVersion(status.st_size, f"{status.st_ino}-{status.st_ctime_ns}")
    return build_version(retry_while_unavailable(lambda: open_store(uri).stat("")))


def get_timestamp_resolution(time_s: float) -> float:
    return FINE_TIMESTAMP_RESOLUTION_S if time_s % 1 else COARSE_TIMESTAMP_RESOLUTION_S


def wait_for_timestamp_change(uri: str) -> None:
    """Block until a further write to `uri` is certain to change its version."""
    if is_local(uri):
        changed_s = os.stat(uri).st_ctime
        resolution_s = get_timestamp_resolution(changed_s)
        if time.time() < changed_s + resolution_s:
            time.sleep(resolution_s)


def check_version(
    uri: str, expected_version: tuple[int, str], file: BinaryIO | None = None
) -> None:
    """Raise `ManifestError` if `uri` has changed. A call validates all reads before it.

    If those were reads of `file`, which a bucket pins to one version, it needs no request.
    """
    if ((file and get_pinned_etag(file)) or get_version(uri)) != expected_version:
        raise ManifestError(f"{redact_text(uri)} changed during the job; submit the job again")


def remove_query(uri: str) -> str:
    """Return `uri` without its query. In a path or an S3 key, "?" is an ordinary character."""
    return uri.partition("?")[0] if is_http(uri) else uri
