"""Detection of a local file that was replaced by one of the same size and modification time.

The table stores each file's stamp: its inode and change time, which no write preserves. A new
stamp is a change unless a stored digest equals that of the file. See journal/bugs/replaced-file.md.
"""

import hashlib
import os
import time
from array import array
from collections.abc import Callable, Iterable
from contextlib import suppress
from typing import NamedTuple

import numpy as np

from headrace.errors import ManifestError, StorageError
from headrace.protocol.messages.job import OnChange
from headrace.sources.versions import (
    describe_local_file,
    get_timestamp_resolution,
    is_local,
    wait_for_timestamp_change,
)
from headrace.storage.backends.local import open_regular_file
from headrace.storage.failures import ObjectNotFoundError
from headrace.table.delta.layout import PROGRESS_DIRECTORY
from headrace.table.delta.table_store import TableStore
from headrace.units import MIB

# How long one job reads files that have no digest yet. Archives store whole seconds, and
# reproducible ones a constant time, so such files are the likeliest to be extracted again.
WHOLE_SECOND_BUDGET_S = 10.0
FRACTIONAL_BUDGET_S = 1.0
# If more files than both limits have only a new stamp, `on_change` decides whether they changed.
MAX_UNPROVEN_COUNT = 100
MAX_UNPROVEN_SHARE = 0.01

_PATH = f"{PROGRESS_DIRECTORY}/file-stamps"
_VERSION_3_PATH = f"{PROGRESS_DIRECTORY}/file-digests"
# A file is started only if it fits in the remaining time at this speed.
_READ_BYTES_PER_S = 200 * MIB


class _Entry(NamedTuple):
    # Hashes of the path, and of the size and modification time.
    key: int
    version: int
    # 0 if a later write may have kept the stamp, so that only `digest` can show it.
    stamp: int
    # The digest of the content, or 0 if no job has read it.
    digest: int = 0
    # Extends the version after a change. It is 0 while the file is as the table first saw it.
    suffix: int = 0

    def has_stamp(self, status: os.stat_result) -> bool:
        # Format version 3 stored only the change time of a file without a digest.
        return self.stamp in (_compute_stamp(status), status.st_ctime_ns or None)


_ENTRY_TYPE = np.dtype([(name, "<u8") for name in _Entry._fields])


class FirstDigests:
    """Reads files that have no digest yet, within the budgets, and once for all tables of a job."""

    def __init__(self) -> None:
        self._budgets_s = {True: WHOLE_SECOND_BUDGET_S, False: FRACTIONAL_BUDGET_S}
        # By the key and the stamp of a file.
        self._entries: dict[tuple[int, int], _Entry] = {}

    def add_digest(self, path: str, status: os.stat_result, entry: _Entry) -> _Entry:
        is_whole_second, key = status.st_mtime_ns % 10**9 == 0, (entry.key, entry.stamp)
        if key not in self._entries:
            if status.st_size >= self._budgets_s[is_whole_second] * _READ_BYTES_PER_S:
                return entry
            start_s = time.monotonic()
            self._entries[key] = _read_digest(path, status, entry)
            self._budgets_s[is_whole_second] -= time.monotonic() - start_s
        return entry._replace(stamp=self._entries[key].stamp, digest=self._entries[key].digest)


class FileStamps:
    """The stamps in the table at `table_uri`. Without a table, versions stay as they are."""

    def __init__(
        self,
        table_uri: str | None,
        on_change: OnChange = "error",
        *,
        is_read_only: bool = False,
        first_digests: FirstDigests | None = None,
    ) -> None:
        self._is_read_only = is_read_only
        self._store = TableStore(table_uri) if table_uri else None
        self._on_change = on_change
        self._entries = np.empty(0, _ENTRY_TYPE)
        self._keys: np.ndarray | None = None
        self._changed_fields = array("Q")
        self._first_digests = first_digests or FirstDigests()
        self._keeps_unproven_files: bool | None = None
        # The change time and path of the file that was written last.
        self._newest_file = (0, "")

    def refine_version(self, uri: str, version: str, list_uris: Callable[[], Iterable[str]]) -> str:
        """Return `version`, with a suffix if the file has changed since the table first saw it.

        Args:
            list_uris: Lists all files of the job again.

        Raises:
            ManifestError: Many files have only a new stamp, and `on_change` does not decide.
        """
        if not (version and is_local(uri) and self._load_entries()):
            return version
        try:
            status = os.stat(uri)
        except OSError:
            return version  # A deleted file gets its error entry when a worker reads it.
        self._newest_file = max(self._newest_file, (status.st_ctime_ns, uri))
        entry = _Entry(_hash_text(uri), _hash_text(version), _compute_stamp(status))
        stored_entry = self._find_entry(entry.key)
        if stored_entry and stored_entry.version == entry.version:
            if stored_entry.has_stamp(status):
                entry, is_changed = entry._replace(digest=stored_entry.digest), False
            elif stored_entry.digest:
                entry = _read_digest(uri, status, entry)
                is_changed = entry.digest != stored_entry.digest
            else:
                is_changed = not self._may_keep_unproven_files(list_uris)
        else:
            is_changed = stored_entry is not None
        if stored_entry:
            suffix = _compute_stamp(status) if is_changed else stored_entry.suffix
            entry = entry._replace(suffix=suffix)
        if not self._is_read_only:
            if not entry.digest:
                entry = self._first_digests.add_digest(uri, status, entry)
            if entry != stored_entry:
                self._changed_fields.extend(entry)
        return f"{version}-{entry.suffix:x}" if entry.suffix else version

    def save_entries(self) -> None:
        """Store the stamps, once any later write is certain to change them."""
        if self._store and self._changed_fields:
            with suppress(OSError):
                wait_for_timestamp_change(self._newest_file[1])
            changed = np.frombuffer(self._changed_fields, _ENTRY_TYPE)
            entries = np.concatenate([changed, self._entries])
            entries = entries[np.unique(entries["key"], return_index=True)[1]]
            self._store.put(_PATH, entries.tobytes())

    def _load_entries(self) -> bool:
        if self._store and self._keys is None:
            self._entries = _read_entries(self._store)
            self._keys = self._entries["key"].copy()
        return self._store is not None

    def _find_entry(self, key: int) -> _Entry | None:
        assert self._keys is not None
        index = self._keys.searchsorted(np.uint64(key))
        is_found = index < len(self._keys) and self._keys[index] == key
        return _Entry(*self._entries[index].item()) if is_found else None

    def _may_keep_unproven_files(self, list_uris: Callable[[], Iterable[str]]) -> bool:
        """Return whether the files with a new stamp and no digest count as unchanged."""
        if self._on_change == "reprocess":
            return False
        if self._keeps_unproven_files is None:
            file_count, unproven_count, example = 0, 0, ""
            for uri in list_uris():
                file_count += 1
                if self._is_unproven(uri):
                    unproven_count, example = unproven_count + 1, example or uri
            is_mass_change = unproven_count > max(
                MAX_UNPROVEN_COUNT, MAX_UNPROVEN_SHARE * file_count
            )
            if is_mass_change and self._on_change != "keep":
                raise ManifestError(
                    f"{unproven_count:,} of {file_count:,} files, such as {example}, have a new "
                    "inode or change time but the same size and modification time, and the table "
                    "has no digest that shows whether their content has changed. Run one job with "
                    'on_change="keep" (--on-change keep) if they were only copied, restored, '
                    'linked or given other permissions, or with "reprocess" to process them again.'
                )
            self._keeps_unproven_files = is_mass_change
        return self._keeps_unproven_files

    def _is_unproven(self, uri: str) -> bool:
        if not (entry := self._find_entry(_hash_text(uri))) or entry.digest:
            return False
        try:
            is_same_version = entry.version == _hash_text(describe_local_file(uri).version)
            return is_same_version and not entry.has_stamp(os.stat(uri))
        except OSError:
            return False


def _read_entries(store: TableStore) -> np.ndarray:
    with suppress(ObjectNotFoundError):
        data = store.read(_PATH)
        return np.frombuffer(data, _ENTRY_TYPE, len(data) // _ENTRY_TYPE.itemsize)
    try:
        data = store.read(_VERSION_3_PATH)
    except ObjectNotFoundError:
        data = b""
    # After the stamp come the first digest, the last one or a change time, and a sample.
    keys, versions, stamps, first, last, _ = (
        np.frombuffer(data, "<u8", len(data) // 48 * 6).reshape(-1, 6).T
    )
    columns = [keys, versions, stamps, last * (first != 0), last * (first != last)]
    return np.ascontiguousarray(np.stack(columns, axis=1)).view(_ENTRY_TYPE).reshape(-1)


def _read_digest(path: str, status: os.stat_result, entry: _Entry) -> _Entry:
    """Return `entry` with the digest of the file, unless that is unreadable."""
    is_recent = time.time() < status.st_ctime + get_timestamp_resolution(status.st_ctime)
    try:
        return entry._replace(stamp=0 if is_recent else entry.stamp, digest=_digest_file(path))
    except (OSError, StorageError):
        return entry


def _compute_stamp(status: os.stat_result) -> int:
    return _hash_text(f"{status.st_ino}-{status.st_ctime_ns}")


def _digest_file(path: str) -> int:
    digest = hashlib.sha256()
    with open(open_regular_file(path)[0], "rb", buffering=0) as file:
        while data := file.read(MIB // 16):
            digest.update(data)
    return int.from_bytes(digest.digest()[:8])


def _hash_text(text: str) -> int:
    return int.from_bytes(hashlib.blake2b(os.fsencode(text), digest_size=8).digest())
