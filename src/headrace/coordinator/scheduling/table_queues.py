"""The order in which jobs write a table. A job starts once it is the first for all its tables."""

from collections import defaultdict
from collections.abc import Iterable
from graphlib import CycleError, TopologicalSorter
from itertools import pairwise

from headrace.coordinator.scheduling.jobs import Job


def build_table_queues(jobs: Iterable[Job]) -> dict[str, list[Job]]:
    """Return the `jobs` that have tickets by table URI: started ones first, and then by ticket."""
    entries: defaultdict[str, list[tuple[int, Job]]] = defaultdict(list)
    for job in jobs:
        if job.admission:
            for uri, ticket in zip(job.table_uris, job.tickets, strict=True):
                entries[uri].append((ticket, job))
    for items in entries.values():
        items.sort(key=lambda item: (not item[1].has_started, item[0]))
    return {uri: [job for _, job in items] for uri, items in entries.items()}


def find_circular_wait(jobs: Iterable[Job]) -> list[str]:
    """Return the ids of `jobs` that wait for each other, if there are any.

    Only tickets that two coordinators have taken at the same time can have opposite orders.
    """
    graph = TopologicalSorter[str]()
    for queue in build_table_queues(jobs).values():
        for earlier, later in pairwise(queue):
            graph.add(later.job_id, earlier.job_id)
    try:
        graph.prepare()
    except CycleError as error:
        return list(error.args[1][1:])
    return []
