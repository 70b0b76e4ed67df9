"""Detection of a local file that was replaced by one of the same size and modification time.

The table stores a digest of each file's content. A file is read again only if its inode or change
time differs, so a copy of a collection costs a read and reprocesses nothing. A file keeps its
plain version while it has the content that was first seen. For a file without a digest, a new
change time is a replacement unless it looks like a copy. See journal/bug-replaced-file.md.
"""

import hashlib
import os
import time
from array import array
from collections.abc import Callable, Iterable
from contextlib import suppress
from typing import NamedTuple

import numpy as np

from headrace.errors import StorageError
from headrace.sources.versions import describe_local_file, get_timestamp_resolution, is_local
from headrace.storage.backends.local import open_regular_file
from headrace.storage.failures import ObjectNotFoundError
from headrace.table.delta.layout import PROGRESS_DIRECTORY
from headrace.table.delta.table_store import TableStore
from headrace.units import MIB

# How long one job reads files that have no digest yet. Archives store whole seconds, and
# reproducible ones a constant time, so such files are the likeliest to collide.
WHOLE_SECOND_BUDGET_S = 10.0
FRACTIONAL_BUDGET_S = 1.0

_PATH = f"{PROGRESS_DIRECTORY}/file-digests"
# Files without a digest may fill only the first half.
_MAX_FILE_COUNT = 2_000_000
# A file is started only if it fits in the remaining time at this speed.
_READ_BYTES_PER_S = 200 * MIB
_BLOCK_BYTES = MIB // 16
_SAMPLE_BLOCK_COUNT = 16
# New change times are taken for a copy if they exceed both, or affect most files.
_MAX_REPLACED_COUNT = 100
_MAX_REPLACED_SHARE = 0.01


class _Entry(NamedTuple):
    # Hashes of the path and of the plain version.
    key: int
    version: int
    # The result of `_compute_stamp`, or without a first digest the change time.
    stamp: int
    first: int = 0
    # The latest digest, or without a first one the change time of the latest replacement.
    last: int = 0
    sample: int = 0


_ENTRY_TYPE = np.dtype([(name, "<u8") for name in _Entry._fields])


class FileDigests:
    """The digests in the table at `table_uri`. Without a table, versions stay as they are."""

    def __init__(self, table_uri: str | None) -> None:
        self._store = TableStore(table_uri) if table_uri else None
        self._entries = np.empty(0, _ENTRY_TYPE)
        self._keys: np.ndarray | None = None
        self._changed_fields = array("Q")
        self._budgets_s = {True: WHOLE_SECOND_BUDGET_S, False: FRACTIONAL_BUDGET_S}
        self._sample_budgets_s = self._budgets_s.copy()
        self._is_copy: bool | None = None

    def refine_version(self, uri: str, version: str, list_uris: Callable[[], Iterable[str]]) -> str:
        """Return `version`, with a suffix if the file had another content under that version.

        Args:
            list_uris: Lists all files of the job again.
        """
        if not (version and is_local(uri) and self._load_entries()):
            return version
        key, version_hash = _hash_text(uri), _hash_text(version)
        stored_entry = self._find_entry(key)
        entry = stored_entry if stored_entry and stored_entry.version == version_hash else None
        # An unreadable file gets its error entry when a worker reads it.
        with suppress(OSError, StorageError):
            status = os.stat(uri)
            entry = entry or _Entry(key, version_hash, _get_change_time(status))
            if entry.first:
                entry = _check_digest(uri, status, entry)
            else:
                entry = self._check_change_time(uri, status, entry, list_uris)
                entry = self._add_digest(uri, status, entry)
        if entry and entry != stored_entry:
            count = len(self._entries) + len(self._changed_fields) // len(entry)
            if stored_entry or count < _MAX_FILE_COUNT // (1 if entry.first else 2):
                self._changed_fields.extend(entry)
        return f"{version}-{entry.last:x}" if entry and entry.first != entry.last else version

    def save_entries(self) -> None:
        if self._store and self._changed_fields:
            changed = np.frombuffer(self._changed_fields, _ENTRY_TYPE)
            entries = np.concatenate([changed, self._entries])
            _, indexes = np.unique(entries["key"], return_index=True)
            with suppress(StorageError):  # Opening the table reports an unusable store.
                self._store.put(_PATH, entries[indexes].tobytes())

    def _load_entries(self) -> bool:
        if self._store and self._keys is None:
            try:
                data = self._store.read(_PATH)
                self._entries = np.frombuffer(data, _ENTRY_TYPE, len(data) // _ENTRY_TYPE.itemsize)
            except ObjectNotFoundError:
                pass
            except StorageError:
                self._store = None
            self._keys = self._entries["key"].copy()
        return self._store is not None

    def _find_entry(self, key: int) -> _Entry | None:
        if self._keys is None:
            return None
        index = self._keys.searchsorted(np.uint64(key))
        is_found = index < len(self._keys) and self._keys[index] == key
        return _Entry(*self._entries[index].item()) if is_found else None

    def _check_change_time(
        self,
        path: str,
        status: os.stat_result,
        entry: _Entry,
        list_uris: Callable[[], Iterable[str]],
    ) -> _Entry:
        if (changed_ns := _get_change_time(status)) == entry.stamp:
            return entry
        if self._is_copy is None:
            self._is_copy = self._detect_copy(list_uris())
        if self._is_copy and not (entry.sample and entry.sample != _sample_file(path)):
            return entry._replace(stamp=changed_ns)
        return entry._replace(stamp=changed_ns, last=changed_ns, sample=0)

    def _detect_copy(self, uris: Iterable[str]) -> bool:
        """Return whether many files have only a new change time, and no digest shows a change."""
        known_count = touched_count = 0
        for uri in uris:
            with suppress(OSError, StorageError):
                entry = self._find_entry(_hash_text(uri))
                if not entry or entry.version != _hash_text(describe_local_file(uri).version):
                    continue
                status = os.stat(uri)
                if entry.first and _check_digest(uri, status, entry).last != entry.last:
                    return False
                stamp = _compute_stamp(status) if entry.first else _get_change_time(status)
                if entry.stamp:
                    known_count += 1
                    touched_count += stamp != entry.stamp
        max_count = max(_MAX_REPLACED_COUNT, _MAX_REPLACED_SHARE * known_count)
        return touched_count > min(known_count / 2, max_count)

    def _add_digest(self, path: str, status: os.stat_result, entry: _Entry) -> _Entry:
        is_whole_second = status.st_mtime_ns % 10**9 == 0
        if (budget_s := self._budgets_s[is_whole_second]) <= 0:
            return entry
        is_sampled = entry.last or status.st_size >= budget_s * _READ_BYTES_PER_S
        budgets_s = self._sample_budgets_s if is_sampled else self._budgets_s
        if budgets_s[is_whole_second] <= 0:
            return entry
        start_s = time.monotonic()
        try:
            if is_sampled:
                return entry._replace(sample=entry.sample or _sample_file(path))
            stamp, digest = _compute_stamp(status), _digest_file(path)
            return _Entry(entry.key, entry.version, stamp, digest, digest)
        finally:
            budgets_s[is_whole_second] -= time.monotonic() - start_s


def _check_digest(path: str, status: os.stat_result, entry: _Entry) -> _Entry:
    if (stamp := _compute_stamp(status)) == entry.stamp and stamp:
        return entry
    return entry._replace(stamp=stamp, last=_digest_file(path))


def _get_change_time(status: os.stat_result) -> int:
    """The inode is ignored, because some network file systems renumber them."""
    return status.st_ctime_ns % 2**64


def _compute_stamp(status: os.stat_result) -> int:
    """Return a number that any later write changes, or 0 if the file is too new for that."""
    if time.time() < status.st_ctime + get_timestamp_resolution(status.st_ctime):
        return 0
    return _hash_text(f"{status.st_ino}-{status.st_ctime_ns}")


def _digest_file(path: str) -> int:
    digest = hashlib.sha256()
    with open(open_regular_file(path)[0], "rb", buffering=0) as file:
        while data := file.read(_BLOCK_BYTES):
            digest.update(data)
    return int.from_bytes(digest.digest()[:8])


def _sample_file(path: str) -> int:
    """Return a digest of evenly spaced blocks, including the first and the last."""
    digest = hashlib.sha256()
    with open(open_regular_file(path)[0], "rb", buffering=0) as file:
        last_offset = max(0, file.seek(0, os.SEEK_END) - _BLOCK_BYTES)
        for offset in np.linspace(0, last_offset, _SAMPLE_BLOCK_COUNT, dtype=np.int64):
            digest.update(os.pread(file.fileno(), _BLOCK_BYTES, offset))
    return int.from_bytes(digest.digest()[:8])


def _hash_text(text: str) -> int:
    return int.from_bytes(hashlib.blake2b(os.fsencode(text), digest_size=8).digest())
