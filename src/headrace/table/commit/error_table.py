"""The error table: a second Delta table, derived from the output table's committed records.

Each of its log entries names the last record that it includes, so any process can bring it up to
date and no record is applied twice. pyarrow is imported only once there is an error entry.
"""

from collections.abc import Iterator
from dataclasses import dataclass, field
from functools import reduce
from operator import xor
from typing import Any, NamedTuple

from headrace.errors import TableError
from headrace.protocol.messages.outcome import DataFile
from headrace.table.commit.record_chain import RecordChain
from headrace.table.commit.records import RECORD_ID_TRANSACTION, Change, compute_file_digest
from headrace.table.delta.actions import (
    Action,
    build_add_action,
    build_column_actions,
    build_create_actions,
    build_remove_action,
    build_transaction_action,
)
from headrace.table.delta.constraints import check_constraints
from headrace.table.delta.delta_log import FILE_COLUMNS, DeltaLog
from headrace.table.delta.layout import ERROR_TABLE_DIRECTORY, build_data_path, parse_data_epoch
from headrace.table.delta.table_store import TableStore

ErrorRow = dict[str, Any]

# The columns that the error tables of all releases have.
BASE_COLUMN_TYPES = {
    "input_id": "string",
    "uri": "string",
    "stage": "string",
    "error_type": "string",
    "message": "string",
    "traceback": "string",
    "attempt_count": "long",
}
ERROR_COLUMN_TYPES = BASE_COLUMN_TYPES | {
    "is_retryable": "boolean",
    "retry_count": "long",
    "failure_time_s": "long",
}
_ARROW_TYPES = {"string": "string", "long": "int64", "boolean": "bool"}

# Small files are merged, so that a job with one error per commit leaves few files.
MAX_SMALL_FILE_COUNT = 32
_SMALL_FILE_ROW_COUNT = 256
_FILES_PER_READ = 16
# The result of `find_missed_record`, which a later `record_id` would hide.
_MISSED_RECORD_TRANSACTION = "headrace.missedRecordId"


@dataclass
class _Backlog:
    """The net effect of the committed changes that the error table does not include yet."""

    rows: dict[str, ErrorRow] = field(default_factory=dict)
    replaced_ids: set[str] = field(default_factory=set)


class _IdColumn(NamedTuple):
    """The `input_id` column of a file as an Arrow array, and its `compute_file_digest`."""

    input_ids: Any
    digest: int


class ErrorTable:
    """The error table of the output table in `store`. `changes` is always `RecordChain.changes`."""

    def __init__(self, store: TableStore) -> None:
        self.log = DeltaLog(store, f"{ERROR_TABLE_DIRECTORY}/", [*FILE_COLUMNS, "add.stats"])
        self._store = store
        self._id_columns: dict[str, _IdColumn] = {}

    @property
    def record_id(self) -> int:
        """The id of the last record that the table includes."""
        return self.log.state.transactions.get(RECORD_ID_TRANSACTION, 0)

    def find_missed_record(self, chain: RecordChain) -> int:
        """Return the last pruned record whose entries the table lacks, as in a live copy, or 0."""
        if 0 < self.record_id < chain.base_error_record_id:
            return chain.base_error_record_id
        return self.log.state.transactions.get(_MISSED_RECORD_TRANSACTION, 0)

    def is_behind(self, chain: RecordChain) -> bool:
        """Return whether the log lacks a record of `chain`, and no writer has accepted the loss."""
        if not self.record_id:  # The transaction has expired, or the log has no file.
            return False
        return max(self.record_id, chain.summary.missed_record_id) < chain.summary.error_record_id

    def summarize_ids(self) -> tuple[int, int]:
        """Return the number of entries, and the `compute_file_digest` of their input ids."""
        columns = self._load_id_columns().values()
        row_count = sum(len(column.input_ids) for column in columns)
        return row_count, reduce(xor, (column.digest for column in columns), 0)

    def list_ids_since(self, epoch: int) -> list[str]:
        """Return the distinct ids in the files of `epoch`, later epochs and other programs."""
        input_ids: set[str] = set()
        for path, column in self._load_id_columns().items():
            if (parse_data_epoch(path) or epoch) >= epoch:
                input_ids.update(filter(None, column.input_ids.to_pylist()))
        return sorted(input_ids)

    def create_if_absent(self) -> None:
        while self.log.state.metadata is None:
            self.log.try_append("CREATE TABLE", build_create_actions(ERROR_COLUMN_TYPES))

    def publish_changes(self, chain: RecordChain, epoch: int) -> None:
        """Apply those of the changes of `chain` that the table does not include yet."""
        changes = chain.changes
        while (backlog := self._compute_backlog(changes)).rows or backlog.replaced_ids:
            check_constraints(self.log)
            actions = build_column_actions(self.log.get_metadata(), ERROR_COLUMN_TYPES)
            actions += self._write_backlog(backlog, epoch)
            actions.append(build_transaction_action(RECORD_ID_TRANSACTION, max(changes)))
            if missed_id := self.find_missed_record(chain):
                actions.append(build_transaction_action(_MISSED_RECORD_TRANSACTION, missed_id))
            self.log.check_not_rolled_back()
            self.log.try_append("WRITE", actions)

    def iterate_rows(
        self, changes: dict[int, Change], columns: list[str] | None = None
    ) -> Iterator[list[ErrorRow]]:
        """Yield the entries that are current after `changes`, with at least `columns`."""
        if self.log.state.metadata:
            self.log.get_metadata()  # Under another protocol, a file can hold deleted rows.
        backlog = self._compute_backlog(changes)
        for table in self._read_files(list(self.log.state.get_active_files()), columns):
            yield _exclude_rows(table, backlog.replaced_ids)
        if backlog.rows:
            yield list(backlog.rows.values())

    def iterate_ids(self, changes: dict[int, Change]) -> Iterator[list[str]]:
        for rows in self.iterate_rows(changes, ["input_id"]):
            yield [row["input_id"] for row in rows]

    def copy_entries(self, paths: list[str], input_ids: set[str], epoch: int) -> list[Action]:
        """Write one entry of `paths` for each of `input_ids`, and return the file's add action."""
        rows = (row for table in self._read_files(paths) for row in table.to_pylist())
        rows_by_id = {row["input_id"]: row for row in rows if row["input_id"] in input_ids}
        return self._write_file(list(rows_by_id.values()), epoch)

    def _compute_backlog(self, changes: dict[int, Change]) -> _Backlog:
        backlog, published_id = _Backlog(), self.record_id
        for record_id, change in changes.items():
            if record_id <= published_id:
                continue
            for input_id in change.replaced_ids:
                backlog.replaced_ids.add(input_id)
                backlog.rows.pop(input_id, None)
            for entry in change.errors:
                row = {name: getattr(entry, name) for name in ERROR_COLUMN_TYPES}
                backlog.rows[entry.input_id] = row
        if published_id < min(changes, default=0):
            # The table already has entries of these inputs if its transaction has expired, or if
            # it is a copy that lacks their removal.
            backlog.replaced_ids.update(backlog.rows)
        return backlog

    def _write_backlog(self, backlog: _Backlog, epoch: int) -> list[Action]:
        """Write the files that apply `backlog`, and return their add and remove actions."""
        files = self.log.state.get_active_files()
        merged_paths = [path for path in files if files[path].row_count < _SMALL_FILE_ROW_COUNT]
        if len(merged_paths) < MAX_SMALL_FILE_COUNT:
            merged_paths = []
        filtered_paths = list(self._find_files(backlog.replaced_ids).difference(merged_paths))

        actions = [build_remove_action(files[path].path) for path in merged_paths + filtered_paths]
        for table in self._read_files(filtered_paths):
            actions += self._write_file(_exclude_rows(table, backlog.replaced_ids), epoch)
        rows = list(backlog.rows.values())
        for table in self._read_files(merged_paths):
            rows += _exclude_rows(table, backlog.replaced_ids)
        return actions + self._write_file(rows, epoch)

    def _find_files(self, input_ids: set[str]) -> set[str]:
        """Return the paths of the active files that have an entry for any of `input_ids`."""
        if not input_ids:
            return set()
        import pyarrow as pa
        import pyarrow.compute as pc

        id_array = pa.array(list(input_ids))
        return {
            path
            for path, column in self._load_id_columns().items()
            if pc.any(pc.is_in(id_array, value_set=column.input_ids)).as_py()
        }

    def _load_id_columns(self) -> dict[str, _IdColumn]:
        """Return the ids in each active file. Each file is read once."""
        files = self.log.state.get_active_files()
        columns = {path: column for path, column in self._id_columns.items() if path in files}
        unread_paths = [path for path in files if path not in columns]
        tables = self._read_files(unread_paths, ["input_id"])
        for path, table in zip(unread_paths, tables, strict=True):
            input_ids = table["input_id"].cast("string")
            digest = compute_file_digest(filter(None, input_ids.to_pylist()))
            columns[path] = _IdColumn(input_ids, digest)
        self._id_columns = columns
        return columns

    def _read_files(self, paths: list[str], columns: list[str] | None = None) -> Iterator[Any]:
        """Yield one Arrow table for each of `paths`. A column that a file lacks is null."""
        for start in range(0, len(paths), _FILES_PER_READ):
            import pyarrow as pa
            import pyarrow.parquet as pq

            batch = [self.log.prefix + path for path in paths[start : start + _FILES_PER_READ]]
            for path, data in zip(batch, self._store.read_all(batch), strict=True):
                try:
                    file = pq.ParquetFile(pa.BufferReader(data), page_checksum_verification=True)
                    table = file.read(columns, use_threads=False)
                except (pa.ArrowInvalid, OSError) as error:
                    uri = f"{self._store.display_uri}/{path}"
                    raise TableError(f"cannot read {uri}: {error}") from error
                for name in columns or ERROR_COLUMN_TYPES:
                    if name not in table.column_names:
                        table = table.append_column(name, pa.nulls(len(table)))
                yield table

    def _write_file(self, rows: list[ErrorRow], epoch: int) -> list[Action]:
        """Write `rows` to a new file and return its add action, or nothing if there are none."""
        if not rows:
            return []
        import pyarrow as pa
        import pyarrow.parquet as pq

        types = {name: _ARROW_TYPES[value] for name, value in ERROR_COLUMN_TYPES.items()}
        arrays = {
            name: pa.array([row.get(name) for row in rows], types.get(name)) for name in rows[0]
        }
        sink = pa.BufferOutputStream()
        pq.write_table(
            pa.table(arrays),
            sink,
            compression="zstd",
            store_schema=False,
            write_page_checksum=True,
        )
        path, data = build_data_path(epoch), sink.getvalue().to_pybytes()
        self._store.put(f"{ERROR_TABLE_DIRECTORY}/{path}", data)
        return [build_add_action(DataFile(path, len(data), len(rows)))]


def _exclude_rows(table: Any, input_ids: set[str]) -> list[ErrorRow]:
    return [row for row in table.to_pylist() if row["input_id"] not in input_ids]
