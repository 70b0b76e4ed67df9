"""Makes all workers of a table's jobs store files in one directory, and not only at one path.

A worker without the shared mount has a directory of its own at that path. So the first worker puts
a marker with a random name in its directory, and records that name in the table. Every worker
must then find the marker. See journal/bug-store-files-mount.md.
"""

import hashlib
import os
from contextlib import suppress
from pathlib import Path
from time import monotonic, sleep

from headrace.storage.failures import ObjectNotFoundError, StoreAccessError
from headrace.storage.store import open_store
from headrace.table.commit.job_marker import MarkerCheck
from headrace.table.delta.layout import PROGRESS_DIRECTORY
from headrace.table.delta.table_store import TableStore

# How long a worker leaves the choice of a missing directory to workers that may have the mount.
_MISSING_DIRECTORY_DELAY_S = 2.0
_EMPTY_PARENT_DELAY_S = 8.0
_POLL_INTERVAL_S = 0.2

# The table URI and the job id of this process, if it is an executor.
_current_job: tuple[str, str] | None = None


def set_current_job(table_uri: str, job_id: str) -> None:
    """Set the job of `open_shared_directory`, whose caller is a stage without a context."""
    global _current_job
    _current_job = (table_uri, job_id)


def open_shared_directory(path: str) -> "SharedDirectory | None":
    """Return the directory at `path` for the current job, or None if there is no job."""
    if _current_job is None:
        return None
    table_uri, job_id = _current_job
    table = TableStore(table_uri)
    MarkerCheck(table, job_id).verify_table()
    return SharedDirectory(path, table)


class SharedDirectory:
    """The constructor blocks until `table` records a marker for `path`."""

    def __init__(self, path: str, table: TableStore) -> None:
        self._path = Path(path)
        self._store = open_store(path)
        self._table = table
        digest = hashlib.sha256(os.fsencode(path)).hexdigest()[:32]
        self._record_path = f"{PROGRESS_DIRECTORY}/directories/{digest}"
        start_s = monotonic()
        while (marker_name := self._read_record()) is None:
            if monotonic() - start_s >= self._choose_delay():
                self._propose_directory()
            else:
                sleep(_POLL_INTERVAL_S)
        self._marker_name = marker_name

    def check_marker(self) -> None:
        """Raise `StoreAccessError` unless the path now leads to the recorded directory."""
        try:
            self._store.stat(self._marker_name)
        except ObjectNotFoundError:
            raise StoreAccessError(
                f"{self._path} on this worker is not the directory in which store_files has stored "
                f"the files of {self._table.display_uri}, because it lacks {self._marker_name}. "
                "Every worker needs the same shared mount. If the directory was deleted or "
                "replaced on purpose, create an empty file of that name in it."
            ) from None

    def _read_record(self) -> str | None:
        with suppress(ObjectNotFoundError):
            return self._table.read(self._record_path).decode()
        return None

    def _choose_delay(self) -> float:
        """An unused mount point is an empty directory on a local file system."""
        if self._path.is_dir():
            return 0.0
        parent = next(filter(Path.exists, self._path.parents))
        with suppress(OSError):
            if not (os.path.ismount(parent) or any(parent.iterdir())):
                return _EMPTY_PARENT_DELAY_S
            table_path = Path(self._table.uri)
            if parent in table_path.parents and parent.stat().st_dev == table_path.stat().st_dev:
                return 0.0
        return _MISSING_DIRECTORY_DELAY_S

    def _propose_directory(self) -> None:
        marker_name = f".headrace-{os.urandom(8).hex()}"
        self._store.put_if_absent(marker_name, b"")
        self._table.put_if_absent(self._record_path, marker_name.encode())
        if self._read_record() != marker_name:
            self._store.delete([marker_name])
