"""The shape of a job: a tree of stages, whose leaves feed the tables of its one write stage.

Stages are in preorder, so a stage precedes its descendants and a chain is a range of indexes. A set
of tables is a mask, in which bit `i` stands for `JobSpec.tables[i]`.
See journal/branches-dataflow.md.
"""

import functools
import operator
from collections.abc import Iterator, Sequence
from typing import TYPE_CHECKING, NamedTuple

if TYPE_CHECKING:
    from headrace.protocol.messages.job import StageSpec

# The parent index of the first stage.
SOURCE_INDEX = -1
# The mask with every bit set.
ALL_TABLES = -1
# A message holds integers of 64 bits.
MAX_TABLE_COUNT = 63


class Edge(NamedTuple):
    """A consumer of a stage's output. The write stage has one edge for each table."""

    stage_index: int
    table_mask: int


def iterate_tables(table_mask: int) -> Iterator[int]:
    """Yield the index of each table in `table_mask`, which must not be `ALL_TABLES`."""
    return (index for index in range(table_mask.bit_length()) if table_mask >> index & 1)


class StageTree:
    """The write stage counts as a child of every leaf, and as a descendant of every stage.

    Attributes:
        table_mask: All tables of the job.
    """

    def __init__(self, stages: Sequence["StageSpec"]) -> None:
        self.stages = stages
        self.write_index = write_index = len(stages) - 1
        self.leaf_indexes = stages[-1].leaf_indexes or (write_index - 1,)
        self.table_count = len(self.leaf_indexes)
        self.table_mask = (1 << self.table_count) - 1
        self._ancestors: list[tuple[int, ...]] = []
        for index, stage in enumerate(stages[:-1]):
            parent = index - 1 if stage.parent_index is None else stage.parent_index
            self._ancestors.append((*self._ancestors[parent], parent) if index else ())
        self._ancestors.append(tuple(range(write_index)))
        self._table_masks = [0] * len(stages)
        self._edges: dict[int, list[Edge]] = {i: [] for i in range(SOURCE_INDEX, len(stages))}
        for table_index in range(self.table_count):
            for index in self.get_path(table_index):
                self._table_masks[index] |= 1 << table_index
        for index in range(write_index):
            self._edges[self.get_parent(index)].append(Edge(index, self._table_masks[index]))
        for table_index, leaf_index in enumerate(self.leaf_indexes):
            self._edges[leaf_index].append(Edge(write_index, 1 << table_index))
        self._children = {
            index: list(dict.fromkeys(edge.stage_index for edge in edges))
            for index, edges in self._edges.items()
        }

    def get_parent(self, stage_index: int) -> int:
        """The write stage has `leaf_indexes` instead."""
        return (SOURCE_INDEX, *self._ancestors[stage_index])[-1]

    def get_ancestors(self, stage_index: int) -> tuple[int, ...]:
        """Return the stages whose rows can reach a stage, in ascending order."""
        return self._ancestors[stage_index]

    def is_ancestor(self, stage_index: int, other_index: int) -> bool:
        return stage_index in self._ancestors[other_index]

    def get_edges(self, stage_index: int) -> list[Edge]:
        """Return the consumers of a stage. Their masks are disjoint, and add up to the stage's."""
        return self._edges[stage_index]

    def list_children(self, stage_index: int) -> list[int]:
        return self._children[stage_index]

    def list_descendants(self, stage_index: int) -> list[int]:
        return [i for i, ancestors in enumerate(self._ancestors) if stage_index in ancestors]

    def get_table_mask(self, stage_index: int) -> int:
        """Return the tables whose rows pass through a stage."""
        return self._table_masks[stage_index]

    def get_path(self, table_index: int) -> tuple[int, ...]:
        """Return the stages through which the rows of a table pass. The last is the write stage."""
        if (leaf_index := self.leaf_indexes[table_index]) == SOURCE_INDEX:
            return (self.write_index,)
        return (*self._ancestors[leaf_index], leaf_index, self.write_index)

    def list_stages(self, table_mask: int) -> list[int]:
        """Return the stages that an input with `table_mask` needs."""
        return [index for index, mask in enumerate(self._table_masks) if mask & table_mask]

    def is_expanded(self, stage_index: int) -> bool:
        """Return whether an input may have several rows at a stage."""
        return any(self.stages[index].kind == "flat_map" for index in self._ancestors[stage_index])

    def find_ordered_tables(self, stage_index: int) -> int:
        """Return the tables below a stage whose rows pass through a stage that reorders them."""
        masks = (self._table_masks[index] for index in self.list_reordered_stages())
        return functools.reduce(operator.or_, masks, 0) & self._table_masks[stage_index]

    def list_reordered_stages(self) -> list[int]:
        """Return the stages that get all segments of an attempt in one executor, in path order.

        These are the ordered stages after a flat_map, and the flat_map stages between the two.
        The latter then emit in order, so pausing them bounds what waits for an ordered stage.
        """
        return [
            index
            for index, stage in enumerate(self.stages)
            if stage.kind == "flat_map"
            and not stage.is_async
            and self.is_expanded(index)
            and any(self.stages[i].is_ordered for i in (index, *self.list_descendants(index)))
        ]
