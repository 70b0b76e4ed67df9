"""A Lance dataset with one fragment for each data file."""

import logging
import os
import re
import shutil
import threading
from collections.abc import Callable, Iterator
from contextlib import contextmanager, nullcontext
from functools import partial
from pathlib import Path
from typing import Any, Final

import lance
import pyarrow as pa
from lance.file import LanceFileWriter
from lance.fragment import DataFile, FragmentMetadata

from headrace.errors import StorageError, TableError
from headrace.export.formats.base import ForeignWriteError, Listing, TargetFormat
from headrace.export.formats.lance_indexes import (
    is_lance_error,
    list_stale_indexes,
    list_unused_index_files,
    rebuild_index,
)
from headrace.export.records import ExportRecord, FileCopy, build_record_path, find_name
from headrace.export.source_file import SourceFile, build_arrow_schema
from headrace.storage.store import get_delta_location
from headrace.storage.uri import redact_text
from headrace.units import MIB

logger = logging.getLogger(__name__)

_FILE_VERSION: Final = "2.1"
_SUFFIX = ".lance"
# The writer's buffers. With its default of 8 MiB per column, a page leaves the CPU's cache before
# it is encoded, which doubles the time.
_COLUMN_CACHE_BYTES, _MAX_CACHE_BYTES = MIB, 32 * MIB
# More threads mostly wait for the GIL, and halve the speed. The others sync their files meanwhile.
_LOCAL_CONVERSIONS = threading.Semaphore(8)
_GENERATION_PROPERTY = "headrace.generation"
_VERSION_PROPERTY = "headrace.version"


class LanceFormat(TargetFormat):
    has_fixed_size_lists = True

    def build_path(self, name: str) -> str:
        return f"data/{name}{_SUFFIX}"

    def check_schema(self, schema: pa.Schema) -> None:
        if _find_schema_error(schema):
            for field in schema:
                if error := _find_schema_error(pa.schema([field])):
                    raise TableError(
                        f"Lance cannot hold column {field.name!r}: {error}. Write a table in which "
                        "the column has another name."
                    )

    def write_file(self, source: SourceFile, local_path: Path) -> None:
        # Lance writes to a temporary name of its own, which must be recognizable as garbage.
        directory = local_path.with_name(f"{local_path.name}.d")
        directory.mkdir()
        try:
            cache_bytes = min(len(source.schema) * _COLUMN_CACHE_BYTES, _MAX_CACHE_BYTES)
            with self._translate_write_errors():
                writer = LanceFileWriter(
                    str(directory / "rows"),
                    source.schema,
                    data_cache_bytes=cache_bytes,
                    version=_FILE_VERSION,
                )
            with _LOCAL_CONVERSIONS if source.is_local else nullcontext():
                for rows in source.iterate_rows():
                    with self._translate_write_errors():
                        writer.write_batch(_copy_structs(rows))
            with self._translate_write_errors():
                writer.close()
            (directory / "rows").replace(local_path)
        finally:
            shutil.rmtree(directory, ignore_errors=True)

    def list_commits(self, listing: Listing) -> frozenset[str]:
        return frozenset(path for path in listing if path.endswith(".manifest"))

    def plan_publication(self, record: ExportRecord, listing: Listing) -> Callable[[], None] | None:
        if not self.list_commits(listing):
            if record.generation > 1:
                raise ForeignWriteError(self._target, "it has deleted _versions/")
            return partial(self._overwrite, record, None, []) if record.generation else None
        with self._translate_errors():
            step = self._plan_step(record, listing, self._open_dataset())
        return step and self._translate_errors()(step)

    def erase_versions(self, record: ExportRecord, listing: Listing) -> set[str]:
        with self._translate_errors():
            dataset = self._open_dataset()
            versions = _list_versions(dataset)
            commits = _iterate_commits(dataset)
            first = next((item for item, number in commits if number <= record.first_generation), 0)
            if record.follows_deletion:
                while first < dataset.version and (
                    first not in versions or list_stale_indexes(dataset.checkout_version(first))
                ):
                    first += 1
            if expired_versions := [version for version in versions if version < first]:
                dataset.cleanup_old_versions(
                    versions=expired_versions, error_if_tagged_old_versions=False
                )
            pinned_versions = self._open_pinned_versions(record, dataset)
            if record.follows_deletion:
                kept = [dataset.checkout_version(item) for item in versions if item >= first]
                paths = list_unused_index_files([*kept, *pinned_versions], listing)
                # A later file has no deleted rows, and its index may be under construction.
                time_s = self._target.stat(build_record_path(record.generation)).modified_s
                self._target.delete([path for path in paths if listing[path].modified_s <= time_s])
            return set().union(*map(_list_copy_names, pinned_versions))

    def _plan_step(
        self, record: ExportRecord, listing: Listing, dataset: lance.LanceDataset
    ) -> Callable[[], None] | None:
        """Foreign writes show in the content, because a user's cleanup can delete any commit."""
        fragments: dict[str, FragmentMetadata] = {}
        for fragment in (item.metadata for item in dataset.get_fragments()):
            name = fragment.files[0].path.removesuffix(_SUFFIX)
            has_changes = fragment.deletion_file or fragment.overlays or fragment.files[1:]
            if has_changes or name in fragments:
                raise ForeignWriteError(self._target, f"it has changed fragment {fragment.id}")
            fragments[name] = fragment
        schema = build_arrow_schema(record.schema) if record.generation else pa.schema([])
        # Added columns are last in Lance, and sorted in the table.
        changed_names = {field.name for field in {*schema} ^ {*dataset.schema}}
        names = {copy.name for copy in record.copies.values()}
        if not changed_names and fragments.keys() == names:
            self._check_copies(record, listing)
            return self._plan_index_step(record, dataset) if record.follows_deletion else None
        names ^= {copy.name for copy in (*record.list_added_copies(), *record.removed_copies)}
        has_schema = record.has_new_schema or changed_names.issubset(record.added_columns)
        _, last_generation = next(_iterate_commits(dataset), (0, 0))
        if not (has_schema and fragments.keys() == names) or record.generation <= max(
            1, last_generation
        ):
            finding = f"version {dataset.version} has other fragments or columns than the export"
            raise ForeignWriteError(self._target, finding)
        if record.has_new_schema or not fragments:
            return partial(self._overwrite, record, dataset, [])
        # Only Overwrite changes columns and fragments in one commit, but it drops the indexes.
        if changed_names and not dataset.describe_indices():
            names = {copy.name for copy in record.copies.values()}
            retained = [fragment for name, fragment in fragments.items() if name in names]
            return partial(self._overwrite, record, dataset, retained)
        if retyped_names := changed_names.intersection(dataset.schema.names):
            return partial(dataset.drop_columns, sorted(retyped_names))
        if changed_names:
            return partial(dataset.add_columns, list(map(schema.field, sorted(changed_names))))
        return partial(self._update, record, dataset, fragments)

    def _plan_index_step(
        self, record: ExportRecord, dataset: lance.LanceDataset
    ) -> Callable[[], None] | None:
        """Rebuild the indexes, and then name the Delta version in a commit that is not erased."""
        if stale_names := list_stale_indexes(dataset):
            return partial(rebuild_index, dataset, stale_names[0])
        version, _ = next(_iterate_commits(dataset), (0, 0))
        if not (version and list_stale_indexes(dataset.checkout_version(version))):
            return None
        # It touches every fragment, so that it conflicts with any later commit of an export.
        fragments = [item.metadata for item in dataset.get_fragments()]
        operation = lance.LanceOperation.Update(
            removed_fragment_ids=[], updated_fragments=fragments, new_fragments=[]
        )
        return partial(self._commit, record, dataset, operation) if fragments else None

    def _overwrite(
        self,
        record: ExportRecord,
        dataset: lance.LanceDataset | None,
        retained: list[FragmentMetadata],
    ) -> None:
        """Commit the record's schema and added copies, and the `retained` old fragments."""
        with self._translate_errors():
            schema = build_arrow_schema(record.schema)
            sample = _write_sample(schema)
            template = sample.get_fragments()[0].metadata.files[0]
            fragments = _build_fragments(template, record.list_added_copies())
            if dataset is not None and retained:
                field_ids = _map_field_ids(dataset, sample)
                fragments[:0] = [_renumber_fields(item, field_ids) for item in retained]
            index_names = (
                [index.name for index in dataset.describe_indices()] if dataset is not None else []
            )
            self._commit(record, dataset, lance.LanceOperation.Overwrite(schema, fragments))
        if index_names:
            logger.warning(
                "a column has changed its type, so the export has replaced all rows of %s. Create "
                "its indexes again: %s",
                self._target.display_uri,
                ", ".join(index_names),
            )

    def _update(
        self,
        record: ExportRecord,
        dataset: lance.LanceDataset,
        fragments: dict[str, FragmentMetadata],
    ) -> None:
        new_fragments = []
        if copies := record.list_added_copies():
            template = DataFile.create(dataset, copies[0].name + _SUFFIX)
            new_fragments = _build_fragments(template, copies)
        # Lance rebases a commit unless another one has touched the same fragment. Without one in
        # common, two exports would both add theirs. Unlike Overwrite, Update keeps the indexes.
        removed_ids = [fragments[copy.name].id for copy in record.removed_copies]
        operation = lance.LanceOperation.Update(
            removed_fragment_ids=removed_ids,
            updated_fragments=[] if removed_ids else [fragments[min(fragments)]],
            new_fragments=new_fragments,
        )
        self._commit(record, dataset, operation)

    def _commit(
        self,
        record: ExportRecord,
        dataset: lance.LanceDataset | None,
        operation: lance.LanceOperation.BaseOperation,
    ) -> None:
        properties = {
            _GENERATION_PROPERTY: str(record.generation),
            _VERSION_PROPERTY: str(record.table_version),
        }
        read_version = 0 if dataset is None else dataset.version
        transaction = lance.Transaction(read_version, operation, transaction_properties=properties)
        url, options = get_delta_location(self._target.uri)
        # With retries, Overwrite would replace whatever version is the latest.
        lance.LanceDataset.commit(url, transaction, storage_options=options, max_retries=0)

    def _open_pinned_versions(
        self, record: ExportRecord, dataset: lance.LanceDataset
    ) -> list[lance.LanceDataset]:
        """Return the version of each tag and branch, unless one may have deleted rows."""
        references: dict[str, str | tuple[str, None]] = {
            **{f"tag {name!r}": name for name in dataset.tags.list()},
            **{f"branch {name!r}": (name, None) for name in dataset.branches.list()},
        }
        versions = {name: dataset.checkout_version(item) for name, item in references.items()}
        for description, version in versions.items() if record.follows_deletion else ():
            has_erased_files = not _list_copy_names(version) <= record.list_retained_names()
            if has_erased_files or list_stale_indexes(version):
                raise TableError(
                    f"{self._target.display_uri} has version {record.table_version} of the table, "
                    f"but its {description} keeps a version from before a deletion. Delete that "
                    "with Lance, and export again to erase it."
                )
        return list(versions.values())

    def _open_dataset(self) -> lance.LanceDataset:
        url, options = get_delta_location(self._target.uri)
        return lance.dataset(url, storage_options=options)

    @contextmanager
    def _translate_write_errors(self) -> Iterator[None]:
        """Lance's `OSError` has no `errno`, like that of Arrow for a corrupt file of the table."""
        try:
            with self._translate_errors():
                yield
        except StorageError as error:
            if match := re.search(r"\(os error (\d+)\)", str(error)):
                raise OSError(int(match[1]), os.strerror(int(match[1]))) from error
            raise

    @contextmanager
    def _translate_errors(self) -> Iterator[None]:
        try:
            yield
        except BaseException as error:
            if not is_lance_error(error):
                raise
            reason = redact_text(str(error))
            raise StorageError(f"Lance failed on {self._target.display_uri}: {reason}") from error


def _copy_structs(rows: pa.Table) -> pa.Table:
    """Lance's writer panics for a struct in a struct that is a slice with an offset."""
    columns = [
        pa.concat_arrays(column.chunks) if "struct<" in str(column.type) else column
        for column in rows.columns
    ]
    return pa.Table.from_arrays(columns, schema=rows.schema)


def _iterate_commits(dataset: lance.LanceDataset) -> Iterator[tuple[int, int]]:
    """Yield the version and generation of each export's commit, from the last one."""
    for version in sorted(_list_versions(dataset), reverse=True):
        transaction = dataset.read_transaction(version)
        properties = (transaction and transaction.transaction_properties) or {}
        if _GENERATION_PROPERTY in properties:
            yield version, int(properties[_GENERATION_PROPERTY])


def _list_copy_names(dataset: lance.LanceDataset) -> set[str]:
    files = (file for fragment in dataset.get_fragments() for file in fragment.metadata.files)
    return set(filter(None, (find_name(file.path) for file in files)))


def _list_versions(dataset: lance.LanceDataset) -> list[int]:
    versions = (item["version"] for item in dataset.version_refs())
    return [version for version in versions if version <= dataset.version]


def _write_sample(schema: pa.Schema) -> lance.LanceDataset:
    """Return a dataset in memory, which shows how Lance assigns the fields to columns."""
    row = pa.table([pa.nulls(1, field.type) for field in schema], schema=schema)
    return lance.write_dataset(row, "memory://", data_storage_version=_FILE_VERSION)


def _find_schema_error(schema: pa.Schema) -> str:
    try:
        _write_sample(schema).to_table()
    except (OSError, ValueError, RuntimeError) as error:
        return str(error).partition(", /")[0]  # The location in Lance's source follows.
    return ""


def _map_field_ids(old: lance.LanceDataset, new: lance.LanceDataset) -> dict[int, int]:
    """Return the id in `new` of each field of `old` whose column has the same type in both."""

    def list_ids(field: Any) -> list[int]:
        return [field.id(), *(key for child in field.children() for key in list_ids(child))]

    old_fields, new_fields = (
        {field.name(): field for field in dataset.lance_schema.fields()} for dataset in (old, new)
    )
    field_ids: dict[int, int] = {}
    for name in (field.name for field in {*old.schema} & {*new.schema}):
        field_ids.update(zip(list_ids(old_fields[name]), list_ids(new_fields[name]), strict=True))
    return field_ids


def _renumber_fields(fragment: FragmentMetadata, field_ids: dict[int, int]) -> FragmentMetadata:
    """Return `fragment` with the new ids of its fields. Lance reads the others as nulls."""
    [file] = fragment.files
    pairs = zip(file.fields, file.column_indices, strict=True)
    columns = {field_ids[key]: index for key, index in pairs if key in field_ids}
    versions = (file.file_major_version, file.file_minor_version)
    file = DataFile(file.path, [*columns], [*columns.values()], *versions, file.file_size_bytes)
    return FragmentMetadata(id=0, files=[file], physical_rows=fragment.physical_rows)


def _build_fragments(template: DataFile, copies: list[FileCopy]) -> list[FragmentMetadata]:
    """All `copies` have the columns of `template`."""
    versions = (template.file_major_version, template.file_minor_version)
    columns = (template.fields, template.column_indices)
    return [
        FragmentMetadata(
            id=0,
            files=[DataFile(copy.name + _SUFFIX, *columns, *versions, copy.size_bytes)],
            physical_rows=copy.row_count,
        )
        for copy in copies
    ]
