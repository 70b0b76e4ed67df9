"""How a built-in decoder offers to split a long input. The engine chooses the parts."""

from collections.abc import Callable, Sequence
from typing import TYPE_CHECKING, Any, NamedTuple

if TYPE_CHECKING:
    from numpy.typing import NDArray


class RowSplit(NamedTuple):
    """The output of one row as consecutive units, such as GOPs. The row alone determines them.

    Attributes:
        costs_s: The estimated CPU time that each unit takes to decode.
        row_counts: The output rows of each unit.
        build_part: Returns a small, picklable row whose output is that of the units from `start`
            to `stop`. The engine may combine the outputs of any ranges that cover each unit once.
            The `RowSplit` of that row has exactly those units.
        can_stop_early: A part has made all checks of its earlier units when it yields a unit's
            first row. The engine may then store those units, or discard that row and run the rest
            as other parts.
    """

    costs_s: "Sequence[float] | NDArray[Any]"
    row_counts: "Sequence[int] | NDArray[Any]"
    build_part: Callable[[int, int], dict[str, Any]]
    can_stop_early: bool = False


class SplitMismatchError(Exception):
    """Raised by a part that has found that the parts may not give the output of the whole row.

    All rows and stored parts of the input are discarded, and it starts again unsplit.
    """
