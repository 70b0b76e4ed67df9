"""A Lance dataset with one fragment for each data file."""

import shutil
from collections.abc import Callable, Iterator
from functools import partial
from pathlib import Path
from typing import Any

import lance
import pyarrow as pa
from lance.file import LanceFileWriter
from lance.fragment import DataFile, FragmentMetadata, write_fragments

from headrace.errors import StorageError
from headrace.export.formats.base import ForeignWriteError, Listing, TargetFormat
from headrace.export.records import ExportRecord, FileCopy
from headrace.export.source_file import SourceFile, build_arrow_schema
from headrace.storage.store import get_delta_location
from headrace.storage.uri import redact_text
from headrace.units import MIB

_FILE_VERSION = "2.1"
_SUFFIX = ".lance"
# What the writer buffers for all columns together. By default, each column has 8 MiB.
_CACHE_BYTES = 16 * MIB
_GENERATION_PROPERTY = "headrace.generation"
_VERSION_PROPERTY = "headrace.version"


class LanceFormat(TargetFormat):
    has_fixed_size_lists = True

    def build_path(self, name: str) -> str:
        return f"data/{name}{_SUFFIX}"

    def write_file(self, source: SourceFile, local_path: Path) -> None:
        # Lance writes to a temporary name of its own, which must be recognizable as garbage.
        directory = local_path.with_name(f"{local_path.name}.d")
        directory.mkdir()
        try:
            writer = LanceFileWriter(
                str(directory / "rows"),
                source.schema,
                data_cache_bytes=_CACHE_BYTES,
                version=_FILE_VERSION,
            )
            for rows in source.iterate_rows():
                writer.write_batch(rows)
            writer.close()
            (directory / "rows").replace(local_path)
        finally:
            shutil.rmtree(directory, ignore_errors=True)

    def plan_publication(self, record: ExportRecord, listing: Listing) -> Callable[[], None] | None:
        if not any(path.startswith("_versions/") for path in listing):
            if record.generation > 1:
                raise ForeignWriteError(self._target, "it has deleted _versions/")
            return partial(self._commit, record, None, {}) if record.generation else None
        try:
            dataset = self._open_dataset()
        except StorageError:
            if record.generation == 1 and not any(path.endswith(".manifest") for path in listing):
                return partial(self._commit, record, None, {})  # The first commit was interrupted.
            raise
        fragments: dict[str, FragmentMetadata] = {}
        for fragment in (item.metadata for item in dataset.get_fragments()):
            name = fragment.files[0].path.removesuffix(_SUFFIX)
            has_changes = fragment.deletion_file or fragment.overlays or fragment.files[1:]
            if has_changes or name in fragments:
                raise ForeignWriteError(self._target, f"it has changed fragment {fragment.id}")
            fragments[name] = fragment
        names = {copy.name for copy in record.copies.values()}
        has_schema = record.generation and dataset.schema == build_arrow_schema(record.schema)
        if has_schema and fragments.keys() == names:
            if missing_paths := {self.build_path(name) for name in names} - listing.keys():
                raise ForeignWriteError(self._target, f"it has deleted {min(missing_paths)!r}")
            return None
        names ^= {copy.name for copy in (*record.list_added_copies(), *record.removed_copies)}
        is_previous = fragments.keys() == names and (has_schema or record.has_new_schema)
        _, last_generation = next(self._iterate_commits(dataset), (0, 0))
        if not is_previous or record.generation <= max(1, last_generation):
            finding = f"version {dataset.version} has other fragments or columns than the export"
            raise ForeignWriteError(self._target, finding)
        return partial(self._commit, record, dataset.version, fragments)

    def erase_versions(self, record: ExportRecord, listing: Listing) -> None:
        dataset = self._open_dataset()
        commits = self._iterate_commits(dataset)
        first_version = next(
            (version for version, generation in commits if generation <= record.first_generation), 0
        )
        if versions := [item for item in self._list_versions(dataset) if item < first_version]:
            self._call_lance(dataset.cleanup_old_versions, versions=versions)

    def _iterate_commits(self, dataset: lance.LanceDataset) -> Iterator[tuple[int, int]]:
        """Yield the version and generation of each export's commit, from the last one."""
        for version in sorted(self._list_versions(dataset), reverse=True):
            transaction = self._call_lance(dataset.read_transaction, version)
            properties = (transaction and transaction.transaction_properties) or {}
            if _GENERATION_PROPERTY in properties:
                yield version, int(properties[_GENERATION_PROPERTY])

    def _list_versions(self, dataset: lance.LanceDataset) -> list[int]:
        versions = (item["version"] for item in self._call_lance(dataset.version_refs))
        return [version for version in versions if version <= dataset.version]

    def _commit(
        self, record: ExportRecord, read_version: int | None, fragments: dict[str, FragmentMetadata]
    ) -> None:
        schema = build_arrow_schema(record.schema)
        new_fragments = _build_fragments(schema, record.list_added_copies())
        operation: lance.LanceOperation.BaseOperation
        if record.has_new_schema or not fragments:
            operation = lance.LanceOperation.Overwrite(schema, new_fragments)
        else:
            # Lance rebases a commit unless another one has touched the same fragment. Without one
            # in common, two exports would both add theirs. Unlike Overwrite, this keeps indexes.
            removed_ids = [fragments[copy.name].id for copy in record.removed_copies]
            operation = lance.LanceOperation.Update(
                removed_fragment_ids=removed_ids,
                updated_fragments=[] if removed_ids else [fragments[min(fragments)]],
                new_fragments=new_fragments,
            )
        properties = {
            _GENERATION_PROPERTY: str(record.generation),
            _VERSION_PROPERTY: str(record.table_version),
        }
        transaction = lance.Transaction(
            read_version or 0, operation, transaction_properties=properties
        )
        url, options = get_delta_location(self._target.uri)
        # With retries, Overwrite would replace whatever version is the latest.
        commit = lance.LanceDataset.commit
        self._call_lance(commit, url, transaction, storage_options=options, max_retries=0)

    def _open_dataset(self) -> lance.LanceDataset:
        url, options = get_delta_location(self._target.uri)
        dataset: lance.LanceDataset = self._call_lance(lance.dataset, url, storage_options=options)
        return dataset

    def _call_lance(self, function: Callable[..., Any], *args: Any, **kwargs: Any) -> Any:
        try:
            return function(*args, **kwargs)
        except (OSError, ValueError, RuntimeError) as error:
            reason = redact_text(str(error))
            raise StorageError(f"Lance failed on {self._target.display_uri}: {reason}") from error


def _build_fragments(schema: pa.Schema, copies: list[FileCopy]) -> list[FragmentMetadata]:
    # Which fields have a column depends on the file version, so Lance derives that from a sample.
    sample = pa.table([pa.nulls(1, field.type) for field in schema], schema=schema)
    [template] = write_fragments(
        sample, "memory://sample", mode="create", data_storage_version=_FILE_VERSION
    )[0].files
    return [
        FragmentMetadata(
            id=0,
            files=[
                DataFile(
                    copy.name + _SUFFIX,
                    template.fields,
                    template.column_indices,
                    template.file_major_version,
                    template.file_minor_version,
                    copy.size_bytes,
                )
            ],
            physical_rows=copy.row_count,
        )
        for copy in copies
    ]
