"""Makes all workers of a table's jobs store files in one directory, and not only at one path.

A worker without the shared mount has no directory at that path, or one of its own. So no worker
creates the directory. The first puts a marker with a random name in it, and records that name in
the table. Every worker must then find the marker. See journal/bugs/store-files-mount.md.
"""

import hashlib
import os
from contextlib import suppress

from headrace.storage.failures import ObjectNotFoundError, StoreAccessError
from headrace.storage.mounts import identify_root_file_system
from headrace.storage.store import open_store
from headrace.table.delta.layout import PROGRESS_DIRECTORY
from headrace.table.delta.table_store import TableStore


class SharedDirectory:
    def __init__(self, path: str, table: TableStore) -> None:
        self._path = path
        self._store = open_store(path)
        self._table = table
        digest = hashlib.sha256(os.fsencode(path)).hexdigest()[:32]
        self._record_path = f"{PROGRESS_DIRECTORY}/directories/{digest}"
        self._marker_name = self._read_record()

    def create_marker(self, client_file_system: str) -> None:
        """Record this machine's directory, unless the table has a marker.

        Args:
            client_file_system: The client's `identify_root_file_system`, or "" if it is unknown.
        """
        if self._marker_name:
            return
        if not os.path.isdir(self._path):
            raise StoreAccessError(
                f"{self._path}, in which store_files stores its files, is no directory on this "
                "worker. Create it once, on a mount that every worker shares."
            )
        is_unmounted = os.stat(self._path).st_dev == os.stat("/").st_dev
        if is_unmounted and client_file_system not in ("", identify_root_file_system()):
            raise StoreAccessError(
                f"{self._path}, in which store_files stores its files, is on this worker's own "
                "root file system. Every worker needs the same shared mount, or use a bucket."
            )
        marker_name = f".headrace-{os.urandom(8).hex()}"
        self._store.put_if_absent(marker_name, b"")
        self._table.put_if_absent(self._record_path, marker_name.encode())
        self._marker_name = self._read_record()
        if self._marker_name != marker_name:
            self._store.delete([marker_name])

    def check_marker(self) -> None:
        """Raise `StoreAccessError` unless the path now leads to the recorded directory."""
        try:
            self._store.stat(self._marker_name)
        except ObjectNotFoundError:
            raise StoreAccessError(
                f"{self._path} on this machine is not the directory in which store_files has "
                f"stored the files of {self._table.display_uri}, because it lacks "
                f"{self._marker_name}. Every machine needs the same shared mount. If the directory "
                "was deleted or replaced on purpose, create an empty file of that name in it."
            ) from None

    def _read_record(self) -> str:
        with suppress(ObjectNotFoundError):
            return self._table.read(self._record_path).decode()
        return ""
