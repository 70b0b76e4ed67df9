"""Detection of a local file that was replaced by one of the same size and modification time.

The table stores a digest of each file's content. A file is read again only if its inode or change
time differs, so a copy of a collection costs a read and reprocesses nothing. A file keeps its
plain version while it has the content that was first seen. See journal/bug-replaced-file.md.
"""

import hashlib
import os
import time
from contextlib import suppress

import numpy as np

from headrace.errors import StorageError
from headrace.sources.versions import get_timestamp_resolution, is_local
from headrace.storage.backends.local import open_regular_file
from headrace.storage.failures import ObjectNotFoundError
from headrace.table.layout import PROGRESS_DIRECTORY
from headrace.table.table_store import TableStore
from headrace.units import MIB

# How long one job reads files that have no digest yet. Archives store whole seconds, and
# reproducible ones a constant time, so such files are the likeliest to collide.
WHOLE_SECOND_BUDGET_S = 10.0
FRACTIONAL_BUDGET_S = 1.0

_PATH = f"{PROGRESS_DIRECTORY}/file-digests"
_MAX_FILE_COUNT = 1_000_000
# A file is started only if it fits in the remaining time at this speed.
_READ_BYTES_PER_S = 200 * MIB
# Hashes of the path, the plain version, and the inode with the change time; then two digests.
_ENTRY_TYPE = np.dtype([(name, "<u8") for name in ("key", "version", "stamp", "first", "last")])

_Entry = tuple[int, int, int, int, int]


class FileDigests:
    """The digests in the table at `table_uri`. Without a table, versions stay as they are."""

    def __init__(self, table_uri: str | None) -> None:
        self._store = TableStore(table_uri) if table_uri else None
        self._entries = np.empty(0, _ENTRY_TYPE)
        self._keys: np.ndarray | None = None
        self._changed_entries: dict[int, _Entry] = {}
        self._budgets_s = {True: WHOLE_SECOND_BUDGET_S, False: FRACTIONAL_BUDGET_S}

    def refine_version(self, uri: str, version: str) -> str:
        """Return `version`, with a digest if the file had another content under that version."""
        if not (version and is_local(uri) and self._load_entries()):
            return version
        key, version_hash = _hash_text(uri), _hash_text(version)
        entry = self._find_entry(key)
        if entry and entry[1] != version_hash:
            entry = None
        # An unreadable file gets its error entry when a worker reads it.
        with suppress(OSError, StorageError):
            entry = self._check_file(uri, entry) if entry else self._add_file(uri, version)
        return f"{version}-{entry[4]:x}" if entry and entry[3] != entry[4] else version

    def save_entries(self) -> None:
        if self._store and self._changed_entries:
            changed = np.array(list(self._changed_entries.values()), _ENTRY_TYPE)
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
        if key in self._changed_entries or self._keys is None:
            return self._changed_entries.get(key)
        index = self._keys.searchsorted(np.uint64(key))
        is_found = index < len(self._keys) and self._keys[index] == key
        return self._entries[index].item() if is_found else None

    def _check_file(self, path: str, entry: _Entry) -> _Entry:
        key, version_hash, stamp, first_digest, _ = entry
        if (new_stamp := _compute_stamp(os.stat(path))) != stamp or not stamp:
            entry = (key, version_hash, new_stamp, first_digest, _digest_file(path))
            self._changed_entries[key] = entry
        return entry

    def _add_file(self, path: str, version: str) -> _Entry | None:
        size_bytes, _, modified_ns = version.partition("-")
        is_whole_second = int(modified_ns) % 10**9 == 0
        key = _hash_text(path)
        is_full = len(self._entries) + len(self._changed_entries) >= _MAX_FILE_COUNT
        is_too_large = int(size_bytes) >= self._budgets_s[is_whole_second] * _READ_BYTES_PER_S
        if is_too_large or (is_full and not self._find_entry(key)):
            return None
        start_s = time.monotonic()
        try:
            stamp, digest = _compute_stamp(os.stat(path)), _digest_file(path)
        finally:
            self._budgets_s[is_whole_second] -= time.monotonic() - start_s
        self._changed_entries[key] = (key, _hash_text(version), stamp, digest, digest)
        return self._changed_entries[key]


def _compute_stamp(status: os.stat_result) -> int:
    """Return a number that any later write changes, or 0 if the file is too new for that."""
    if time.time() < status.st_ctime + get_timestamp_resolution(status.st_ctime):
        return 0
    return _hash_text(f"{status.st_ino}-{status.st_ctime_ns}")


def _digest_file(path: str) -> int:
    digest = hashlib.sha256()
    with open(open_regular_file(path)[0], "rb", buffering=0) as file:
        while data := file.read(MIB // 16):
            digest.update(data)
    return int.from_bytes(digest.digest()[:8])


def _hash_text(text: str) -> int:
    return int.from_bytes(hashlib.blake2b(os.fsencode(text), digest_size=8).digest())
