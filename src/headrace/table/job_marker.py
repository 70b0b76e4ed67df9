"""The object that a job writes before it first opens a table.

It has two uses:

- A job that resumes finds in it the epoch that it started from, and so notices a later writer.
- A worker that can read it writes to the coordinator's storage. One URI can name different storage
  on two machines: a missing mount, a directory that is not shared, or another S3 endpoint.
"""

import threading
from functools import partial

from headrace.storage.failures import ObjectNotFoundError, StoreAccessError, retry_while_unavailable
from headrace.storage.store import open_store
from headrace.storage.uri import normalize_uri, redact_text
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
    """Looks for the marker of `job_id`, and retries through store outages until `stop` is set."""

    def __init__(self, table_uri: str, job_id: str | None) -> None:
        self._table_uri = normalize_uri(table_uri)
        self._store = open_store(table_uri)
        self._path = build_marker_path(job_id) if job_id else None

    def verify_table(self, stop: threading.Event) -> None:
        """Raise `StoreAccessError` unless the table URI resolves to the coordinator's table."""
        if self._path is None:
            return
        try:
            retry_while_unavailable(partial(self._store.read, self._path), stop=stop)
        except ObjectNotFoundError:
            raise StoreAccessError(
                f"{redact_text(self._table_uri)} on this worker is not the table that the "
                f"coordinator opened, because {self._path} is missing. Every machine needs the "
                "same shared mount or S3 endpoint."
            ) from None
        if not self._table_uri.startswith("/"):
            self._path = None  # Unlike a mount, an endpoint cannot change while a process runs.
