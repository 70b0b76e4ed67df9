"""The formats that are plain files in one directory."""

from collections.abc import Callable
from contextlib import suppress
from functools import partial
from typing import ClassVar

from headrace.export.formats.base import ForeignWriteError, Listing, TargetFormat
from headrace.export.records import STAGING_DIRECTORY, ExportRecord, find_name, get_generation
from headrace.storage.failures import ObjectNotFoundError
from headrace.table.delta.table_store import run_concurrently


class DirectoryFormat(TargetFormat):
    """Copies are staged, so that only a move can make one visible, and only once."""

    has_versions = False
    suffix: ClassVar[str]

    def build_path(self, name: str) -> str:
        return f"{STAGING_DIRECTORY}/{name}"

    def plan_publication(self, record: ExportRecord, listing: Listing) -> Callable[[], None] | None:
        expected_paths = {copy.name + self.suffix for copy in record.copies.values()}
        removed_paths = []
        for path in listing.keys() - expected_paths:
            if path.endswith(self.suffix) and not path.startswith(("_", ".")):
                name = find_name(path)
                if path != f"{name}{self.suffix}" or get_generation(path) > record.generation:
                    raise ForeignWriteError(self._target, f"it has added {path!r}")
                removed_paths.append(path)
        staged_names = []
        for copy in record.copies.values():
            path = copy.name + self.suffix
            is_whole = path in listing and listing[path].size_bytes == copy.size_bytes
            if not is_whole and self.build_path(copy.name) in listing:
                staged_names.append(copy.name)
                continue
            try:
                # A listing can miss a file that another export is moving.
                info = listing.get(path) or self._target.stat(path)
            except ObjectNotFoundError:
                raise ForeignWriteError(self._target, f"it has deleted {path!r}") from None
            if info.size_bytes != copy.size_bytes:
                raise ForeignWriteError(self._target, f"it has changed {path!r}")
        if not (staged_names or removed_paths):
            return None
        return partial(self._replace_files, removed_paths, staged_names)

    def _replace_files(self, removed_paths: list[str], staged_names: list[str]) -> None:
        # In this order, a reader never lists a row twice.
        self._target.delete(removed_paths)
        run_concurrently(partial(self._publish_file, name) for name in staged_names)

    def _publish_file(self, name: str) -> None:
        with suppress(ObjectNotFoundError):  # Another export has moved it.
            self._target.move(self.build_path(name), name + self.suffix)
