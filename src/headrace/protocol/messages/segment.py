"""The unit of data that flows between stages."""

from msgspec import Struct

from headrace.protocol.messages.parts import PartMarker

# The `block` of a segment without rows.
NO_BLOCK = -1


class Segment(Struct, array_like=True, gc=False):
    """Consecutive rows of one attempt at one input, stored in the arena.

    Queues hold segments, and a batch is any list of them: supervisors form batches, split them
    among peers and drop a failed input's rows without reading or moving a byte.
    """

    attempt_id: int
    position: int
    input_id: str
    # Where the rows belong in the input's output: see `headrace.batch.sequence`.
    path: tuple[int, ...]
    row_count: int
    offset: int
    size_bytes: int
    # The offset of the reference-counted arena block that contains the segment.
    block: int = NO_BLOCK
    # It came from a peer for its current stage, and is not offered to another yet.
    is_forwarded: bool = False
    # Each row is one record and all have one size, so the offset of any row is known.
    is_divisible: bool = False
    # The index of its first row in the input's output, if one executor has produced all of that.
    # The only output row of a segment with one row keeps that row's index.
    first_row_index: int | None = None
    # One of its rows may crash or stall an executor of its current stage.
    is_suspect: bool = False
    # If it is a suspect for sharing a call with that row: the id of the executor that made it.
    suspect_batch_id: int = 0
    # Only in a segment without rows.
    marker: PartMarker | None = None
    # The tables for which its rows are. A fork narrows it, and at the writer it has one bit.
    table_mask: int = 1

    @property
    def table_index(self) -> int:
        """Only for a segment of the write stage."""
        return self.table_mask.bit_length() - 1

    def build_child(self, path: tuple[int, ...], row_count: int) -> "Segment":
        """Return the identity of some of its output, without a location in the arena."""
        child = Segment(self.attempt_id, self.position, self.input_id, path, row_count, 0, 0)
        child.table_mask = self.table_mask
        return child

    def get_row_index(self, row_offset: int) -> int | None:
        return None if self.first_row_index is None else self.first_row_index + row_offset


def measure_segments(segments: list[Segment]) -> tuple[int, int]:
    """Return the rows and bytes in `segments`."""
    row_count = size_bytes = 0
    for segment in segments:
        row_count += segment.row_count
        size_bytes += segment.size_bytes
    return row_count, size_bytes
