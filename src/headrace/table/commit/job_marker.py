"""The object that a job writes before it first opens a table.

It has two uses:

- It gives the ticket of a job id, which is all that the table's records have.
- A worker that can read it writes to the coordinator's storage. One URI can name different storage
  on two machines: a missing mount, a directory that is not shared, or another S3 endpoint.
"""

import msgspec

from headrace.errors import TableError
from headrace.storage.failures import ObjectNotFoundError, StoreAccessError
from headrace.table.commit.job_owner import Writer
from headrace.table.delta.layout import PROGRESS_DIRECTORY
from headrace.table.delta.table_store import TableStore


class Marker(msgspec.Struct, frozen=True, omit_defaults=True):
    ticket: int = 0
    # A lower ticket may open the table again if this job ends without committing an outcome.
    is_tentative: bool = False
    # In place of a ticket, from earlier releases: the table's epoch at the job's submission, the
    # owner of that epoch, and the owners of the jobs that were queued before this one.
    epoch: int | None = None
    last_owner: int | None = None
    predecessors: list[int] = []

    def precedes_writer(self, writer: Writer, owner: int) -> bool:
        """Without tickets, return whether `writer` may be later than the job of `owner`."""
        if self.epoch is None or writer.owner in (0, owner, self.last_owner, *self.predecessors):
            return False
        # With another owner, the table was restored from a backup, and has reused its epochs.
        return writer.epoch > self.epoch or self.last_owner is not None


def build_marker_path(job_id: str) -> str:
    return f"{PROGRESS_DIRECTORY}/jobs/{job_id}"


def write_marker(store: TableStore, job_id: str, marker: Marker) -> None:
    """Store `marker` unless the job has one."""
    store.put_if_absent(build_marker_path(job_id), msgspec.json.encode(marker))


def read_marker(store: TableStore, job_id: str) -> Marker | None:
    """Releases before 187154c wrote only the epoch, or an empty marker."""
    path = build_marker_path(job_id)
    try:
        stored: Marker | int = msgspec.json.decode(store.read(path) or b"0", type=Marker | int)
    except ObjectNotFoundError:
        return None
    except msgspec.DecodeError as error:
        raise TableError(f"{path} in {store.display_uri} is corrupt: {error}") from error
    return Marker(epoch=stored) if isinstance(stored, int) else stored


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
