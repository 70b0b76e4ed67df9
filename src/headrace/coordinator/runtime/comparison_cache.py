"""Compares equal files once, because most workers that are checked write the same bytes."""

import asyncio
from collections import OrderedDict
from collections.abc import Awaitable, Callable, Hashable, Mapping

from headrace.coordinator.commands import CompareOutputs
from headrace.coordinator.events import Differences
from headrace.protocol.messages.outcome import OutputFiles

_MAX_ENTRY_COUNT = 256


class ComparisonCache:
    """It serves one run, whose samples never change. `compare` returns None if a read fails."""

    def __init__(self, compare: Callable[[CompareOutputs], Awaitable[Differences | None]]) -> None:
        self._compare = compare
        self._results: OrderedDict[Hashable, asyncio.Future[Differences | None]] = OrderedDict()

    async def get_differences(self, command: CompareOutputs) -> Differences | None:
        flags = (command.table_index, command.ignores_calendar, command.is_strict)
        key = (flags, _identify_outputs(command.old), _identify_outputs(command.new))
        if result := self._results.get(key):
            self._results.move_to_end(key)
            if (differences := await asyncio.shield(result)) is not None:
                return dict(differences)
        # A file that another command could not read says nothing about those of this one.
        result = self._results[key] = asyncio.ensure_future(self._compare(command))
        if len(self._results) > _MAX_ENTRY_COUNT:
            self._results.popitem(last=False)
        return None if (differences := await result) is None else dict(differences)


def _identify_outputs(outputs: Mapping[int, OutputFiles | None]) -> Hashable:
    return tuple(
        (position, files and (files.schema, files.is_prefix, files.file_digests or files.paths))
        for position, files in outputs.items()
    )
