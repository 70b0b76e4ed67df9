"""The contents of a worker's arena: rows by offset, in place of bytes."""

from headrace.batch.framing import RECORD_HEADER, frame_values
from headrace.protocol.messages.job import InputRecord
from headrace.protocol.messages.segment import Segment
from simulation.scenario import Row

_POSITION_BYTES = 4
_FRAME_BYTES = len(frame_values(bytes(_POSITION_BYTES)))


def build_input_record(position: int) -> InputRecord:
    return InputRecord(position, f"input{position}", "", position.to_bytes(_POSITION_BYTES))


def get_input_position(segment: Segment) -> int:
    """Return whose rows `segment` has. A canary's `position` is that of its suspect."""
    return int(segment.input_id.removeprefix("input"))


class ArenaContents:
    """A block that is reused too early overwrites rows, which their reader then detects."""

    def __init__(self) -> None:
        self._rows: dict[int, Row] = {}

    def write_input_records(self, offset: int, data: bytes) -> None:
        for start in range(0, len(data), _FRAME_BYTES):
            position = int.from_bytes(data[start + RECORD_HEADER.size :][:_POSITION_BYTES])
            self.write_rows(offset + start, _FRAME_BYTES, [Row(position, 0, 0)])

    def write_rows(self, offset: int, size_bytes: int, rows: list[Row]) -> None:
        for index, row in enumerate(rows):
            self._rows[offset + index * size_bytes // len(rows)] = row

    def read_rows(self, segment: Segment) -> list[Row]:
        rows = [
            self._rows[segment.offset + index * segment.size_bytes // segment.row_count]
            for index in range(segment.row_count)
        ]
        positions = [row.position for row in rows]
        assert positions == [get_input_position(segment)] * segment.row_count, (
            f"arena: {segment} has {rows}"
        )
        return rows
