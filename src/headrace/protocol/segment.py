"""The unit of data that flows between stages."""

from msgspec import Struct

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


def measure_segments(segments: list[Segment]) -> tuple[int, int]:
    """Return the rows and bytes in `segments`."""
    row_count = size_bytes = 0
    for segment in segments:
        row_count += segment.row_count
        size_bytes += segment.size_bytes
    return row_count, size_bytes
