"""Which tables each input lacks, and for which of them its next attempt runs."""

from collections.abc import Iterable

from pyroaring import BitMap

from headrace.protocol.stage_tree import iterate_tables


class PendingTables:
    """An attempt runs for all tables that lack its input, unless the input is split into turns.

    A turn is a mask of tables. The next one starts when all tables of this one have an outcome.

    Attributes:
        outstanding: By table index, the positions without an accepted outcome.
    """

    def __init__(self, outstanding: Iterable[BitMap]) -> None:
        self.outstanding = [positions.copy() for positions in outstanding]
        # By position, for the inputs that have several turns left. Each table in them lacks it.
        self._turns: dict[int, list[int]] = {}
        self._split_positions = BitMap()

    def get_mask(self, position: int) -> int:
        """Return the tables of the input's current turn, or 0 if all have an outcome."""
        if turns := self._turns.get(position):
            return turns[0]
        tables = enumerate(self.outstanding)
        return sum(1 << index for index, positions in tables if position in positions)

    def group_by_mask(self, positions: BitMap) -> dict[int, BitMap]:
        """Return `positions` by their `get_mask`. A group may be `positions` itself."""
        split = positions & self._split_positions if self._turns else None
        groups = {0: positions - split if split else positions}
        for index, outstanding in enumerate(self.outstanding):
            for mask, group in list(groups.items()):
                if group <= outstanding:
                    groups[mask | 1 << index] = groups.pop(mask)
                elif lacking := group & outstanding:
                    groups[mask | 1 << index], groups[mask] = lacking, group - lacking
        for position in split or ():
            groups.setdefault(self._turns[position][0], BitMap()).add(position)
        return {mask: group for mask, group in groups.items() if group} if split else groups

    def defer_tables(self, position: int, table_mask: int) -> None:
        """Let `table_mask`, a proper subset of the current turn, follow the rest of that turn."""
        self._replace_turn(position, [self.get_mask(position) & ~table_mask, table_mask])

    def separate_tables(self, position: int) -> None:
        """Give each table of the current turn one of its own."""
        self._replace_turn(position, [1 << i for i in iterate_tables(self.get_mask(position))])

    def record_outcomes(self, table_index: int, positions: BitMap) -> tuple[BitMap, BitMap]:
        """Return those of `positions` that no table lacks now, and those whose next turn starts."""
        self.outstanding[table_index] -= positions
        finished, advanced = positions, BitMap()
        for outstanding in self.outstanding:
            finished = finished - outstanding
        for position in positions & self._split_positions:
            turns = [mask & ~(1 << table_index) for mask in self._turns[position]]
            if not turns[0]:
                advanced.add(position)
            self._set_turns(position, list(filter(None, turns)))
        return finished, advanced

    def _replace_turn(self, position: int, turns: list[int]) -> None:
        self._set_turns(position, turns + self._turns.get(position, [])[1:])

    def _set_turns(self, position: int, turns: list[int]) -> None:
        if len(turns) > 1:
            self._turns[position] = turns
            self._split_positions.add(position)
        elif self._turns.pop(position, None):
            self._split_positions.remove(position)


def unite_positions(groups: Iterable[BitMap]) -> BitMap:
    return BitMap.union(BitMap(), BitMap(), *groups)
