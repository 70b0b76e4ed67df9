"""Where the segments of each stage next converge on one worker."""

from typing import NamedTuple

from headrace.protocol.stage_tree import StageTree


class Route(NamedTuple):
    """The way of some tables' segments to the next stage that reorders or writes them."""

    table_mask: int
    target_index: int
    # The stages before the target, which a segment without rows skips.
    skipped_indexes: tuple[int, ...] = ()


def build_routes(tree: StageTree) -> dict[int, list[Route]]:
    """Return the routes from each stage. Their masks are disjoint, and add up to the stage's."""
    routes = {
        index: [Route(tree.get_table_mask(index), index)]
        for index in (*tree.list_reordered_stages(), tree.write_index)
    }
    for index in reversed(range(tree.write_index)):
        if index not in routes:
            routes[index] = [
                Route(table_mask & edge.table_mask, target_index, (index, *skipped_indexes))
                for edge in tree.get_edges(index)
                for table_mask, target_index, skipped_indexes in routes[edge.stage_index]
            ]
    return routes
