"""Proof that a worker writes to the storage to which the coordinator commits.

One URI can name different storage on two machines: a missing mount, a directory that is not shared,
or another S3 endpoint. A commit of such a worker's files would refer to data that no reader has.
"""

import threading
from functools import partial

from headrace.storage.failures import ObjectNotFoundError, StoreAccessError, retry_while_unavailable
from headrace.storage.store import open_store
from headrace.storage.uri import normalize_uri, redact_text
from headrace.table.layout import PROGRESS_DIRECTORY


def build_marker_path(job_id: str) -> str:
    """Return the path of the empty object that the coordinator writes before a job starts."""
    return f"{PROGRESS_DIRECTORY}/jobs/{job_id}"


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
