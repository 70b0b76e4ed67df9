"""What every store implements."""

from collections.abc import Iterable, Iterator
from pathlib import Path
from typing import BinaryIO, NamedTuple, Protocol


class ObjectInfo(NamedTuple):
    """An object's metadata. `path` is relative to the root of its store."""

    path: str
    size_bytes: int
    modified_s: float
    etag: str


class ObjectWriter(Protocol):
    """An object under construction. The caller creates, fills and closes `local_path`."""

    local_path: Path

    def upload_prefix(self) -> None:
        """Free the scratch space of what `local_path` has so far, which must not change again.

        From then on, a `StoreUnavailableError` of any method means that the object is lost.
        """

    def commit(self) -> None:
        """Publish the object atomically and durably, in bounded memory. Safe to repeat."""

    def abort(self) -> None:
        """Remove `local_path`. A committed object is not affected."""


class Store(Protocol):
    """The objects under one root. Paths are relative to it; "" names the root itself.

    Methods block and are thread-safe. Only `open_reader` retries, and `stat` over HTTP; the others
    raise `StoreUnavailableError` and leave the decision to the caller.
    """

    def read(self, path: str) -> bytes:
        """Return the whole object."""

    def put(self, path: str, data: bytes) -> None:
        """Create or replace an object atomically and durably."""

    def put_if_absent(self, path: str, data: bytes) -> None:
        """Create an object atomically and durably, or raise `ObjectExistsError`."""

    def stat(self, path: str) -> ObjectInfo:
        """Return the object's metadata. A directory is not an object."""

    def list_objects(
        self, prefix: str = "", *, start_after: str | None = None
    ) -> Iterator[ObjectInfo]:
        """Yield the objects at any depth under the directory `prefix`, in any order.

        An object may be yielded twice. Azure's hierarchical namespace sorts "/" before all other
        characters, so `start_after` is exact only among names of a fixed width.
        """

    def list_names(self, directory: str) -> list[str]:
        """Return the names of the objects directly in `directory`, in any order."""

    def delete(self, paths: Iterable[str]) -> None:
        """Delete objects. Missing ones are ignored."""

    def move(self, path: str, new_path: str) -> None:
        """Rename an object durably. It appears at `new_path` atomically, and replaces any there."""

    def open_reader(self, path: str) -> BinaryIO:
        """Return a seekable file with a bounded buffer that reads one version of the object."""

    def open_writer(self, path: str, scratch_directory: Path) -> ObjectWriter:
        """Start an object that is too large for `put`."""
