"""The object that a job writes before it first opens a table.

It has two uses:

- It records which writers may precede the job, so that the job notices a later one.
- A worker that can read it writes to the coordinator's storage. One URI can name different storage
  on two machines: a missing mount, a directory that is not shared, or another S3 endpoint.
"""

import msgspec

from headrace.errors import TableError
from headrace.storage.failures import (
    ObjectNotFoundError,
    StoreAccessError,
)
from headrace.table.delta.layout import PROGRESS_DIRECTORY
from headrace.table.delta.table_store import TableStore

MARKER_DIRECTORY = f"{PROGRESS_DIRECTORY}/jobs"


class Marker(msgspec.Struct, frozen=True):
    # The table's epoch when the job was submitted.
    epoch: int
    # The owner digests of the jobs that were submitted earlier, and may have later epochs.
    predecessors: list[int] = []
    # The owner digest of `epoch`, if it is known.
    last_owner: int | None = None
    # Unix times of the coordinator: of the job's submission, and of the write of this marker.
    submit_time_s: float | None = None
    write_time_s: float = 0.0


def build_marker_path(job_id: str) -> str:
    return f"{MARKER_DIRECTORY}/{job_id}"


def write_marker(store: TableStore, job_id: str, marker: Marker) -> Marker:
    """Store `marker` unless the job has one, and return the job's marker."""
    path, data = build_marker_path(job_id), msgspec.json.encode(marker)
    if store.put_if_absent(path, data):
        return marker
    if stored := read_marker(store, path):
        return stored
    store.put(path, data)
    return marker


def read_marker(store: TableStore, path: str) -> Marker | None:
    """Earlier releases wrote only the epoch, or an empty marker, for which this returns None."""
    if not (stored_data := store.read(path)):
        return None
    try:
        stored: Marker | int = msgspec.json.decode(stored_data, type=Marker | int)
    except msgspec.DecodeError as error:
        raise TableError(f"{path} in {store.display_uri} is corrupt: {error}") from error
    return Marker(stored) if isinstance(stored, int) else stored


class MarkerCheck:
    def __init__(self, store: TableStore, job_id: str | None) -> None:
        self._store = store
        self._path = build_marker_path(job_id) if job_id else None

    def verify_table(self) -> None:
        """Raise `StoreAccessError` unless the table URI resolves to the coordinator's table."""
        if (path := self._path) is None:
            return
        try:
            self._store.read_through_gateway_outage(path)
        except ObjectNotFoundError:
            raise StoreAccessError(
                f"{self._store.display_uri} on this worker is not the table that the "
                f"coordinator opened, because {path} is missing. Every machine needs the "
                "same shared mount or S3 endpoint."
            ) from None
        if not self._store.uri.startswith("/"):
            self._path = None  # Unlike a mount, an endpoint cannot change while a process runs.
