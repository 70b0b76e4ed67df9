"""A copy of a table's data files: to remove rows, to convert columns or to merge files."""

from msgspec import Struct
from pyroaring import BitMap

from headrace.protocol.messages.outcome import DataFile
from headrace.units import MIB

# A task needs about 60 MB. More than four threads of one process mostly wait for the GIL.
_BUDGET_PER_SLOT_BYTES = 512 * MIB
_MAX_SLOT_COUNT = 4


class ReplacementGroup(Struct, frozen=True):
    """Stale inputs whose rows are in the same files, which have `size_bytes` together."""

    positions: BitMap
    size_bytes: int


class RewriteTask(Struct, frozen=True, kw_only=True):
    """Copy the rows of `paths` into one file under `epoch`, with the types of the Delta `schema`.

    A task only adds an uncommitted file, so it may run any number of times, anywhere.
    """

    paths: tuple[str, ...]
    epoch: int
    schema: str
    # That of the new `DataFile`.
    first_epoch: int = 0
    # The result of `pack_input_ids` for the inputs whose rows are omitted, if there are any.
    packed_input_ids: bytes = b""
    # The file has at least this many rows of each of those inputs.
    min_row_counts: tuple[int, ...] = ()
    # Omit the rows of all other inputs instead.
    keeps_inputs: bool = False
    # Fail unless all rows of the only file fit the declaration in `schema`.
    checks_declaration: bool = False
    # False for the file of a bundle that awaits its commit. The status counts no such task.
    is_table_file: bool = True


class RewriteResult(Struct, frozen=True, tag=True):
    # None if no row remains. It has the path of the task's only file if that needs no change.
    file: DataFile | None
    # The number of omitted rows by input id. Empty if the task has `keeps_inputs`.
    removed_counts: dict[str, int] = {}


class RewriteFailure(Struct, frozen=True, tag=True):
    message: str
    # A file of the task does not exist, which is harmless if a commit has removed it.
    is_file_missing: bool = False


RewriteOutcome = RewriteResult | RewriteFailure


def count_rewrite_slots(budget_bytes: int) -> int:
    """Return how many tasks a worker with `budget_bytes` runs at once."""
    return max(1, min(budget_bytes // _BUDGET_PER_SLOT_BYTES, _MAX_SLOT_COUNT))
