"""Finds the files of `read_files` that were written between their listing and their commit.

A stage may have read other content than the listed version, which a later write can restore. So
the outcome gets a version that no listing has. See journal/bugs/read-of-another-version.md.
"""

import time
from collections import defaultdict
from contextlib import suppress
from typing import TypeVar

from pyroaring import BitMap

from headrace.digests import Digests
from headrace.errors import ManifestError
from headrace.protocol.messages.job import JobSpec
from headrace.protocol.messages.source import FileSource
from headrace.sources.failures import translate_errors
from headrace.sources.listing import expand_pattern, map_files
from headrace.sources.loading import iterate_listed_files
from headrace.sources.manifest import Manifest
from headrace.sources.versions import ListedFile, describe_info, describe_local_file, is_local
from headrace.storage.failures import retry_while_unavailable
from headrace.storage.store import open_store

# A listing returns about this many objects in the time of one of several concurrent lookups.
_LISTED_COUNT_PER_LOOKUP = 10
# Lease times are rounded down to this, and a file server's clock may be as much behind.
_LEASE_TIME_RESOLUTION_NS = 60 * 10**9

_Version = TypeVar("_Version", int, Digests)


def invalidate_version(version: _Version) -> _Version:
    """Return another nonzero 64-bit version."""
    return version % (2**64 - 1) + 1


class RewriteDetector:
    """For one table. In a job without `watch_s`, objects of a bucket are assumed to be constant.

    Attributes:
        rewritten_positions: All that `find_rewritten_positions` has returned.
    """

    def __init__(self, spec: JobSpec, manifest: Manifest) -> None:
        self.rewritten_positions = BitMap()
        self._manifest = manifest
        self._is_watching = spec.watch_s is not None
        pattern = spec.source.pattern if isinstance(spec.source, FileSource) else ""
        self._pattern = pattern if self._is_watching or is_local(pattern) else ""
        # By a time before which no worker has read them.
        self._leased_positions: dict[int, BitMap] = defaultdict(BitMap)

    def record_lease(self, positions: BitMap) -> None:
        """One thread may call this while another calls `find_rewritten_positions`."""
        if self._pattern and not self._is_watching:
            time_ns = (time.time_ns() // _LEASE_TIME_RESOLUTION_NS - 1) * _LEASE_TIME_RESOLUTION_NS
            self._leased_positions[time_ns] |= positions

    def find_rewritten_positions(self, positions: BitMap) -> BitMap:
        """Call it after the last read of the inputs at `positions`. A missing file counts."""
        if not (self._pattern and positions):
            return BitMap()
        blocks = (block for _, block in self._manifest.iterate_rows(positions))
        files = [file for block in blocks for file in iterate_listed_files(block.batch)]
        listed = {key: file for key, file in zip(positions, files, strict=True) if file.version}
        if is_local(self._pattern):
            rewritten = BitMap(key for key in listed if self._is_file_rewritten(key, listed[key]))
        else:
            rewritten = self._find_rewritten_objects(listed)
        self.rewritten_positions = self.rewritten_positions | rewritten
        return rewritten

    def _is_file_rewritten(self, position: int, listed: ListedFile) -> bool:
        try:
            current = describe_local_file(listed.uri)
        except OSError:
            return True
        if not _has_version(listed, current):
            return True
        if current.write_time_ns == listed.write_time_ns:
            return False
        # A `chmod` or a new link during a long job must not cost the outcomes of its whole backlog.
        # Whether the content is the same is then for the next job's `FileStamps` to decide.
        leases = list(self._leased_positions.items())
        lease_time_ns = min((key for key, leased in leases if position in leased), default=0)
        return current.write_time_ns >= lease_time_ns

    def _find_rewritten_objects(self, listed: dict[int, ListedFile]) -> BitMap:
        """Only a listing refutes a listing: a lookup has coarser times, and may be forbidden."""
        uris = [file.uri for file in listed.values()]
        if len(uris) * _LISTED_COUNT_PER_LOOKUP < self._manifest.input_count:
            with suppress(ManifestError):
                if all(map(_is_unchanged, listed.values(), map_files(_look_up_object, uris))):
                    return BitMap()
        current, uri_set = {}, set(uris)
        with suppress(ManifestError), translate_errors(self._pattern):
            current = {f.uri: f for f in expand_pattern(self._pattern) if f.uri in uri_set}
        return BitMap(
            position
            for position, file in listed.items()
            if not (file.uri in current and _is_unchanged(file, current[file.uri]))
        )


def _look_up_object(uri: str) -> ListedFile:
    return describe_info(uri, retry_while_unavailable(lambda: open_store(uri).stat("")))


def _is_unchanged(listed: ListedFile, current: ListedFile) -> bool:
    return _has_version(listed, current) and current.write_time_ns <= listed.write_time_ns


def _has_version(listed: ListedFile, current: ListedFile) -> bool:
    """`listed` may have a suffix from `FileStamps`."""
    return f"{listed.version}-".startswith(f"{current.version}-")
