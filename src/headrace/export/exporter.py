"""The mechanism of all exports: publish the last record, copy what it lacks, propose the next one.

A record is proposed only after its predecessor is published. Every step may be repeated by another
process, or end at any point. See journal/export.md.
"""

import shutil
from collections import Counter
from collections.abc import Callable
from functools import partial

from headrace.errors import HeadraceError, TableError
from headrace.export import records
from headrace.export.copying import read_receipt
from headrace.export.formats import load_format
from headrace.export.formats.base import ForeignWriteError, Listing
from headrace.export.records import CopyTask, ExportRecord, ExportSchema, Receipt
from headrace.export.source_file import build_arrow_schema
from headrace.export.table_version import (
    TableVersion,
    build_next_record,
    find_added_columns,
    load_table_version,
)
from headrace.export.vectors import list_vector_columns, merge_lengths, sample_lengths
from headrace.storage.failures import ObjectNotFoundError
from headrace.storage.uri import is_object_store
from headrace.table.delta.probe import probe_put_if_absent
from headrace.table.delta.table_store import TableStore, run_concurrently

# Leaves receipts for the paths, and reports how many it has so far.
CopyFiles = Callable[[CopyTask, list[str], Callable[[int], None]], None]

# Another export can publish the same record, and then erase its predecessor. Each of the two can
# fail an attempt whose listing was earlier. Any commit in between starts a new count.
_PUBLICATION_ATTEMPT_COUNT = 3


class Exporter:
    """One run of an export.

    Attributes:
        copied_paths: The data files that the target lacked.
    """

    def __init__(
        self,
        table: TableStore,
        target: TableStore,
        format_name: str,
        copy_files: CopyFiles,
        on_progress: Callable[[int, int], None],
    ) -> None:
        self.copied_paths: set[str] = set()
        self._table = table
        self._target = target
        self._format_name = format_name
        self._format = load_format(format_name)(target)
        self._copy_files = copy_files
        self._on_progress = on_progress
        # The lengths of the vectors that are known so far, by data file.
        self._vector_lengths: dict[str, dict[str, int]] = {}

    def run(self) -> ExportRecord:
        """Return the published record of the table's current version, or of a later one."""
        first_source = load_table_version(self._table)
        self._check_schema(first_source)  # An earlier release may have proposed such a schema.
        first_generation = None
        while True:
            record = self._claim_target(first_source)
            if first_generation is None:
                first_generation = record.generation
            try:
                if (listing := self._publish_record(record)) is None:
                    continue
                # A version that is lower than the record's belongs to a restored table.
                is_later = record.generation > first_generation
                is_current = self._format.has_current_copies(record)
                if is_current and is_later and record.table_version >= first_source.version:
                    return record
                # Read after the record, so that no generation has an earlier version than the last.
                source = load_table_version(self._table)
                if source.table_id != first_source.table_id:
                    raise TableError(f"{self._table.display_uri} was replaced during the export")
                is_current &= record.location == self._format.location
                if is_current and _is_exported(source, record):
                    return record
                first_source = min(first_source, source, key=lambda item: item.version)
                self._propose_version(record, source, listing)
            except HeadraceError:
                # An export that commits deletes the unfinished work of all others.
                if self._is_last(record):
                    raise

    def _claim_target(self, source: TableVersion) -> ExportRecord:
        """Return the last record, which for an empty target is a new one."""
        while (record := records.load_record(self._target)) is None:
            info = next(iter(self._list_target().values()), None)
            if info is None:
                claim = ExportRecord(format=self._format_name, table_id=source.table_id)
                records.propose_record(self._target, claim)
            elif records.find_last_generation(self._target) is None:
                raise ForeignWriteError(self._target, f"it is no export, and has {info.path!r}")
        if record.table_id != source.table_id:
            raise TableError(
                f"{self._target.display_uri} is an export of another table than "
                f"{self._table.display_uri}. Export to an empty directory."
            )
        if record.format != self._format_name:
            raise TableError(
                f"{self._target.display_uri} is an export with format={record.format!r}, not "
                f"{self._format_name!r}. Export to an empty directory."
            )
        return record

    def _publish_record(self, record: ExportRecord) -> Listing | None:
        """Make the target show `record`, and list it. Return None if there is a later record."""
        failure_counts: Counter[frozenset[str]] = Counter()
        while True:
            listing = self._list_target()
            try:
                publish = self._format.plan_publication(record, listing)
                if not self._is_last(record):
                    return None
                if publish is None:
                    self._delete_garbage(record, listing)
                    return listing
                publish()
            except HeadraceError:
                failure_counts[commits := self._format.list_commits(listing)] += 1
                if failure_counts[commits] == _PUBLICATION_ATTEMPT_COUNT:
                    raise

    def _delete_garbage(self, record: ExportRecord, listing: Listing) -> None:
        """Delete what neither a retained version uses, nor a later generation can add."""
        if not record.generation:
            return
        names = record.list_retained_names() | self._format.erase_versions(record, listing)
        retained_paths = set(map(self._format.build_path, names))
        # Another export may be in a subdirectory.
        directory = self._format.build_path("").rpartition("/")[0]
        garbage = {
            path: name
            for path in listing.keys() - retained_paths
            if (name := records.find_name(path))
            and path.startswith((f"{records.STATE_DIRECTORY}/", f"{directory}/{name}"))
            and records.get_generation(name) <= record.generation
        }
        self._target.delete(list(garbage))
        if not is_object_store(self._target.uri):
            for name in {name for path, name in garbage.items() if f"{name}/" in path}:
                shutil.rmtree(f"{self._target.uri}/{records.JOB_DIRECTORY}/{name}", True)
        records.delete_earlier_records(self._target, record.generation)

    def _propose_version(
        self, record: ExportRecord, source: TableVersion, listing: Listing
    ) -> None:
        """Copy the files of `source` and propose its record, unless a vacuum has deleted one."""
        self._check_schema(source)
        if not record.generation:
            self._target.delete([probe_put_if_absent(self._target)])
        self._vector_lengths |= record.vector_lengths
        try:
            while (next_record := self._copy_version(record, source, listing)) is None:
                if not self._is_last(record):
                    return
                listing = self._list_target()
        except HeadraceError:
            # A vacuum deletes only files that have left the table.
            paths = set(source.paths).difference(load_table_version(self._table).paths)
            if all(run_concurrently(partial(_has_object, self._table, path) for path in paths)):
                raise
        else:
            records.propose_record(self._target, next_record)

    def _copy_version(
        self, record: ExportRecord, source: TableVersion, listing: Listing
    ) -> ExportRecord | None:
        """Return the next record if all files of `source` have a copy. Otherwise, copy them."""
        schema = self._infer_schema(source)
        added_columns = find_added_columns(record.schema, schema)
        if added_columns and not self._format.can_add_columns:
            added_columns = None
        task = CopyTask(
            table_uri=self._table.uri,
            target_uri=self._target.uri,
            format=self._format_name,
            generation=record.generation + 1,
            schema=schema,
            target_schema=self._format.plan_schema(record, listing, schema, added_columns),
            file_version=self._format.file_version,
        )
        is_reusable = added_columns is not None and self._format.has_current_copies(record)
        reusable = record.copies if is_reusable else {}
        copies = {path: reusable[path] for path in source.paths if path in reusable}
        new_paths = [path for path in source.paths if path not in copies]
        self.copied_paths = set(new_paths)
        receipts = self._read_receipts(task, new_paths, listing)
        for path, receipt in receipts.items():
            if self._format.has_fixed_size_lists:
                known_lengths = self._vector_lengths.get(path, {})
                self._vector_lengths[path] = merge_lengths([known_lengths, receipt.vector_lengths])
            if receipt.copy:
                copies[path] = receipt.copy
        if self._infer_schema(source) != schema:
            return None
        self._on_progress(len(receipts), len(new_paths))
        if missing_paths := [path for path in new_paths if path not in copies]:
            self._copy_files(
                task,
                missing_paths,
                lambda count: self._on_progress(len(receipts) + count, len(new_paths)),
            )
            return None
        return build_next_record(
            record,
            source,
            schema,
            copies,
            self._vector_lengths,
            added_columns=added_columns,
            location=self._format.location,
            keeps_versions=self._format.has_versions,
            file_version=self._format.file_version,
        )

    def _read_receipts(
        self, task: CopyTask, paths: list[str], listing: Listing
    ) -> dict[str, Receipt]:
        """Return the receipts of `paths`. Delete those whose copy has been lost."""
        receipt_paths = {path: task.build_receipt_path(path) for path in paths}
        paths = [path for path in paths if receipt_paths[path] in listing]

        def read_valid_receipt(path: str) -> Receipt | None:
            receipt = read_receipt(self._target, receipt_paths[path])
            copy_path = receipt.copy and self._format.build_path(receipt.copy.name)
            if not copy_path or copy_path in listing or _has_object(self._target, copy_path):
                return receipt
            self._target.delete([receipt_paths[path]])
            return None

        receipts = run_concurrently(partial(read_valid_receipt, path) for path in paths)
        return {path: receipt for path, receipt in zip(paths, receipts, strict=True) if receipt}

    def _infer_schema(self, source: TableVersion) -> ExportSchema:
        """Give a column a fixed size unless its lists are known to differ. The copies check it."""
        schema = ExportSchema(source.delta_schema)
        if not self._format.has_fixed_size_lists:
            return schema
        names = set(list_vector_columns(build_arrow_schema(schema)))
        lengths = merge_lengths(self._vector_lengths.get(path, {}) for path in source.paths)
        for path in source.paths:
            if not (unknown_names := names - lengths.keys()):
                break
            if path not in self._vector_lengths:
                self._vector_lengths[path] = sample_lengths(self._table, path, unknown_names)
                lengths |= self._vector_lengths[path]
        fixed_lengths = {name: lengths[name] for name in sorted(names) if lengths.get(name)}
        return ExportSchema(source.delta_schema, fixed_lengths)

    def _check_schema(self, source: TableVersion) -> None:
        self._format.check_schema(build_arrow_schema(ExportSchema(source.delta_schema)))

    def _list_target(self) -> Listing:
        return {info.path: info for info in self._target.list_objects("")}

    def _is_last(self, record: ExportRecord) -> bool:
        return records.find_last_generation(self._target) == record.generation


def _is_exported(source: TableVersion, record: ExportRecord) -> bool:
    return (
        (source.version, source.deletion_marker) == (record.table_version, record.deletion_marker)
        and source.delta_schema == record.schema.delta_schema
        and set(source.paths) == record.copies.keys()
    )


def _has_object(store: TableStore, path: str) -> bool:
    try:
        store.stat(path)
    except ObjectNotFoundError:
        return False
    return True
