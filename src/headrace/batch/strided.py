"""Reading and writing many one-row records at once.

Where each input is one row, as with images, a batch's result becomes one record per input. If all
its values are raw buffers, those records have the same head and size, so each column is a strided
view of the arena, and no Python code runs per row.
"""

import numpy as np

from headrace.batch.columns import Columns, Record
from headrace.batch.layout import EncodedRecord, encode_record


class StridedLayout:
    """The layout of adjacent records that differ only in the content of their buffers."""

    def __init__(self, names: list[str], template: EncodedRecord) -> None:
        self._names = names
        self._template = template
        self._head = np.frombuffer(template.head, np.uint8)
        self.record_bytes = template.size_bytes

    @classmethod
    def from_record(cls, record: Record) -> "StridedLayout | None":
        """Return the layout of `record`, if it is `Columns` with one row and only raw buffers."""
        if not isinstance(record, Columns) or record.row_count != 1:
            return None
        if any(column.dtype.hasobject for column in record.values()):
            return None
        template = encode_record(record)
        return cls(list(record), template) if len(template.buffers) == len(record) else None

    def write_rows(self, columns: Columns, memory: memoryview, offset: int) -> None:
        """Write each row of `columns`, whose first row has this layout, as a record."""
        heads, views = self._view_records(memory, offset, columns.row_count)
        heads[...] = self._head
        for name, view in views.items():
            view[...] = columns[name]

    def read_rows(self, memory: memoryview, offset: int, record_count: int) -> Columns | None:
        """Return a copy of the rows at `offset`, or None if a record has another layout."""
        heads, views = self._view_records(memory, offset, record_count)
        if (heads != self._head).any():
            return None
        return Columns({name: view.copy() for name, view in views.items()})

    def _view_records(
        self, memory: memoryview, offset: int, record_count: int
    ) -> tuple[np.ndarray, Columns]:
        def view_field(field_offset: int, row: np.ndarray) -> np.ndarray:
            shape = (record_count, *row.shape[1:])
            dense: np.ndarray = np.ndarray(row.shape, row.dtype, memory, offset + field_offset)
            strides = (self.record_bytes, *dense.strides[1:])
            return np.ndarray(shape, row.dtype, memory, offset + field_offset, strides)

        views = [view_field(*field) for field in self._template.buffers.items()]
        return view_field(0, self._head[np.newaxis]), Columns(zip(self._names, views, strict=True))
