"""Random access to the rows of data files, which Parquet can only decode in stored order."""

import pickle
import sqlite3
from collections.abc import Iterable, Iterator
from functools import cached_property

from headrace.batch.columns import Row
from headrace.sources.row_locator import RowRun
from headrace.storage.failures import StoreAccessError
from headrace.units import GIB, format_size

MAX_SIZE_BYTES = 8 * GIB


class ScatteredRowsError(StoreAccessError):
    """An evicted file is needed again, so reading would take quadratic time."""

    is_permanent = True


class RowCache:
    """A temporary database on local disk. It uses 2 MB of memory, and ends with its process."""

    def __init__(self) -> None:
        # The size of each file's rows by path, the oldest first.
        self._sizes: dict[str, int] = {}
        # It includes the evicted files.
        self._table_names: dict[str, str] = {}

    def __contains__(self, path: str) -> bool:
        return path in self._sizes

    def add_file(self, path: str, rows: Iterable[tuple[str, int, Row]]) -> None:
        """Store `rows`, each of which follows its "input_id" and "row_index"."""
        if path in self._table_names:
            raise ScatteredRowsError(
                f"the rows of each input are scattered over more than {format_size(MAX_SIZE_BYTES)}"
                " of the source table, as after a Z-order. Restore the version before that."
            )
        while sum(self._sizes.values()) > MAX_SIZE_BYTES:
            del self._sizes[oldest_path := next(iter(self._sizes))]
            self._database.execute(f"DROP TABLE {self._table_names[oldest_path]}")
        name = f"file_{len(self._table_names)}"
        with self._database as database:
            database.execute("BEGIN")
            database.execute(f"CREATE TABLE {name} (input_id, row_index, data)")
            values = ((input_id, index, pickle.dumps(row, 5)) for input_id, index, row in rows)
            database.executemany(f"INSERT INTO {name} VALUES (?, ifnull(?, -1), ?)", values)
            database.execute(f"CREATE INDEX {name}_keys ON {name} (input_id, row_index)")
            [[size_bytes]] = database.execute(f"SELECT total(length(data)) FROM {name}")
        self._table_names[path], self._sizes[path] = name, int(size_bytes)

    def find_runs(self, path: str, input_id: str) -> list[RowRun]:
        query = f"SELECT row_index FROM {self._table_names[path]} WHERE input_id = ?"
        return [RowRun(index, 0, 1, 0) for (index,) in self._database.execute(query, [input_id])]

    def read_rows(self, path: str, input_id: str, run: RowRun) -> Iterator[Row]:
        query = f"SELECT data FROM {self._table_names[path]} WHERE input_id = ? AND row_index = ?"
        for row_index in range(run.row_index, run.row_index + run.stop - run.start):
            [[data]] = self._database.execute(query, [input_id, row_index])
            yield pickle.loads(data)

    @cached_property
    def _database(self) -> sqlite3.Connection:
        return sqlite3.connect("", check_same_thread=False)
