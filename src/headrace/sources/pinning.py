"""Fixes the content of a job's manifest files at its submission."""

import io
from functools import partial
from typing import BinaryIO

from headrace.errors import ManifestError
from headrace.protocol.messages.source import MAX_PINNED_BYTES, PinnedFile
from headrace.sources.listing import map_files
from headrace.sources.versions import (
    describe_local_file,
    describe_object,
    get_version,
    is_http,
    is_local,
    remove_query,
)
from headrace.storage.store import open_object
from headrace.storage.uri import redact_text
from headrace.units import KIB

# Manifests up to this total size are copied however many other jobs have a copy.
_NEGLIGIBLE_BYTES = 256 * KIB


def pin_files(patterns_by_uri: dict[str, str], *, may_copy: bool) -> list[PinnedFile]:
    uris, max_bytes = list(patterns_by_uri), MAX_PINNED_BYTES if may_copy else _NEGLIGIBLE_BYTES
    files = list(map_files(partial(_pin_file, patterns_by_uri, max_bytes // len(uris)), uris))
    if sum(file.size_bytes for file in files) > max_bytes:
        return files
    pin_remainder = partial(_pin_file, patterns_by_uri, max_bytes)
    remainder = map_files(pin_remainder, [file.uri for file in files if file.content is None])
    return [next(remainder) if file.content is None else file for file in files]


def open_pinned_file(file: PinnedFile) -> BinaryIO:
    return open_object(file.uri) if file.content is None else io.BytesIO(file.content)


def check_pinned_file(file: PinnedFile) -> None:
    """Raise `ManifestError` if the job has no copy of `file`, and that has changed."""
    if file.content is None and _describe_file(file.uri) != (file.size_bytes, file.version):
        raise ManifestError(
            f"{redact_text(remove_query(file.uri))} has changed since the job was submitted. "
            "Submit the job again to process its current rows."
        )


def _pin_file(patterns_by_uri: dict[str, str], max_bytes: int, uri: str) -> PinnedFile:
    pattern = patterns_by_uri[uri]
    # An HTTP response may have no length.
    if is_http(uri) or _describe_file(uri)[0] <= max_bytes:
        with open_object(uri) as stream:
            if len(content := stream.read(max_bytes + 1)) <= max_bytes:
                return PinnedFile(uri, pattern, len(content), "", content)
    return PinnedFile(uri, pattern, *_describe_file(uri), None)


def _describe_file(uri: str) -> tuple[int, str]:
    """Return the size, and a version that is the same on every coordinator's machine."""
    file = describe_local_file(uri) if is_local(uri) else describe_object(uri, get_version(uri))
    # The validators of an HTTP server can differ from one response to the next.
    return file.size_bytes, "" if is_http(uri) else file.version
