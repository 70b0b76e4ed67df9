"""What each format implements."""

from abc import ABC, abstractmethod
from collections.abc import Callable
from pathlib import Path
from typing import ClassVar

import pyarrow as pa

from headrace.errors import TableError
from headrace.export.records import ExportRecord, ExportSchema
from headrace.export.source_file import SourceFile
from headrace.storage.store import ObjectInfo
from headrace.table.delta.table_store import TableStore

# The objects of a target, by path.
Listing = dict[str, ObjectInfo]


class ForeignWriteError(TableError):
    """The target is not as the last export has left it."""

    def __init__(self, target: TableStore, finding: str) -> None:
        super().__init__(
            f"another program has written {target.display_uri}: {finding}. Undo that change, or "
            "export to an empty directory."
        )


class TargetFormat(ABC):
    """A target shows a record or its predecessor. Any number of processes may publish a record."""

    # Whether readers can open earlier versions, whose files must then remain.
    has_versions: ClassVar[bool] = True
    # Whether readers give null for a column that only some files have.
    can_add_columns: ClassVar[bool] = True
    has_fixed_size_lists: ClassVar[bool] = False
    # An export replaces the copies of another version.
    file_version: ClassVar[int] = 0

    def __init__(self, target: TableStore) -> None:
        self._target = target

    @property
    def location(self) -> str:
        """The URI that the target's metadata contains, or "" if it has only relative paths."""
        return ""

    def has_current_copies(self, record: ExportRecord) -> bool:
        """Return whether this release would write the same copies as those of `record`."""
        return record.file_version == self.file_version

    @abstractmethod
    def build_path(self, name: str) -> str:
        """Return where a new copy is written. No reader uses it before it is published."""

    @abstractmethod
    def write_file(self, source: SourceFile, local_path: Path) -> None:
        """Write the rows of `source` to `local_path`."""

    @abstractmethod
    def plan_publication(self, record: ExportRecord, listing: Listing) -> Callable[[], None] | None:
        """Return what makes the target show `record`, or None if it does.

        The function runs only if `record` was still the last one after this call. It may be
        delayed for any time, and must then not change what readers see.

        Raises:
            ForeignWriteError: The target shows neither `record` nor its predecessor.
        """

    def plan_schema(
        self,
        record: ExportRecord,
        listing: Listing,
        schema: ExportSchema,
        added_columns: list[str] | None,
    ) -> str:
        """Return what `write_file` needs of the schema that the successor of `record` will have.

        `added_columns` is None if all files are new.
        """
        return ""

    def list_commits(self, listing: Listing) -> frozenset[str]:
        """Return the paths that show the progress of a publication with several commits."""
        return frozenset()

    def check_schema(self, schema: pa.Schema) -> None:  # noqa: B027
        """Raise `TableError` if the format cannot hold `schema`."""

    def erase_versions(self, record: ExportRecord, listing: Listing) -> set[str]:
        """Delete the metadata of the versions before `record.first_generation`.

        Returns:
            The names of the copies in versions that the user has pinned.
        """
        return set()

    def _check_copies(self, record: ExportRecord, listing: Listing) -> None:
        for copy in record.copies.values():
            info = listing.get(path := self.build_path(copy.name))
            if info is None or info.size_bytes != copy.size_bytes:
                problem = "changed" if info else "deleted"
                raise ForeignWriteError(self._target, f"it has {problem} {path!r}")
