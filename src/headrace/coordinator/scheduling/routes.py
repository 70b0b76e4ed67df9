"""Spreads producers evenly over consumers, and moves as few existing pairs as possible."""

import heapq
from collections.abc import Callable, Collection

Routes = dict[str, list[str]]
# Takes a producer's id and returns the consumers that it should not use if it has an alternative.
AvoidedGetter = Callable[[str], Collection[str]]


def trim_routes(routes: Routes, consumer_ids: Collection[str], fan_out: int) -> None:
    """Remove the pairs by which a consumer exceeds an even share, so that others can be fed."""
    quota, extra_count = divmod(len(routes) * fan_out, max(len(consumer_ids), 1))
    loads = dict.fromkeys(consumer_ids, 0)
    # A new consumer can replace only one pair per producer, so every producer's first pair is
    # kept before any second one, and the removals fall on different producers.
    pairs = sorted(
        (rank, producer_id, consumer_id)
        for producer_id, targets in routes.items()
        for rank, consumer_id in enumerate(key for key in targets if key in loads)
    )
    for targets in routes.values():
        targets.clear()
    for rank, producer_id, consumer_id in pairs:
        if rank < fan_out and loads[consumer_id] < quota + (extra_count > 0):
            extra_count -= loads[consumer_id] == quota
            loads[consumer_id] += 1
            routes[producer_id].append(consumer_id)


def fill_routes(
    routes: Routes, consumer_ids: Collection[str], fan_out: int, get_avoided: AvoidedGetter
) -> None:
    """Replace lost and avoided consumers, and add the least loaded ones up to `fan_out`."""
    loads = dict.fromkeys(consumer_ids, 0)
    avoided_by_producer: dict[str, Collection[str]] = {}
    for producer_id, targets in routes.items():
        avoided = get_avoided(producer_id)
        if len(avoided) >= len(loads) and all(key in avoided for key in loads):
            avoided = ()
        avoided_by_producer[producer_id] = avoided
        targets[:] = [key for key in targets if key in loads and key not in avoided]
        for consumer_id in targets:
            loads[consumer_id] += 1
    heap = sorted((load, consumer_id) for consumer_id, load in loads.items())
    for producer_id, targets in routes.items():
        popped = []
        while heap and len(targets) < fan_out:
            load, consumer_id = heapq.heappop(heap)
            if consumer_id not in targets and consumer_id not in avoided_by_producer[producer_id]:
                targets.append(consumer_id)
                load += 1
            popped.append((load, consumer_id))
        for entry in popped:
            heapq.heappush(heap, entry)
