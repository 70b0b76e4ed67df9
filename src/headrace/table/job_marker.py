"""The object that a job writes before it first opens a table.

It has two uses:

- A job that resumes finds in it the epoch that it started from, and so notices a later writer.
- A worker that can read it writes to the coordinator's storage. One URI can name different storage
  on two machines: a missing mount, a directory that is not shared, or another S3 endpoint.
"""

from headrace.storage.failures import ObjectNotFoundError, StoreAccessError
from headrace.table.layout import PROGRESS_DIRECTORY
from headrace.table.table_store import TableStore


def build_marker_path(job_id: str) -> str:
    return f"{PROGRESS_DIRECTORY}/jobs/{job_id}"


def write_marker(store: TableStore, job_id: str, epoch: int) -> int:
    """Store the table's `epoch` unless the job has a marker, and return the marker's epoch."""
    path = build_marker_path(job_id)
    if store.put_if_absent(path, str(epoch).encode()):
        return epoch
    return int(store.read(path) or 0)  # Earlier releases wrote empty markers.


class MarkerCheck:
    def __init__(self, store: TableStore, job_id: str | None) -> None:
        self._store = store
        self._path = build_marker_path(job_id) if job_id else None

    def verify_table(self) -> None:
        """Raise `StoreAccessError` unless the table URI resolves to the coordinator's table."""
        if (path := self._path) is None:
            return
        try:
            self._store.read(path)
        except ObjectNotFoundError:
            raise StoreAccessError(
                f"{self._store.display_uri} on this worker is not the table that the "
                f"coordinator opened, because {path} is missing. Every machine needs the "
                "same shared mount or S3 endpoint."
            ) from None
        if not self._store.uri.startswith("/"):
            self._path = None  # Unlike a mount, an endpoint cannot change while a process runs.
