"""Compares equal files once, because most workers that are checked write the same bytes."""

import asyncio
from collections import OrderedDict
from collections.abc import Awaitable, Callable, Hashable, Mapping
from typing import NamedTuple

from headrace.coordinator.commands import CompareOutputs
from headrace.coordinator.events import Differences
from headrace.protocol.messages.outcome import OutputFiles

_MAX_ENTRY_COUNT = 256


class _Comparison(NamedTuple):
    result: asyncio.Future[Differences | None]
    request_ids: set[int]


class ComparisonCache:
    """It serves one run, whose samples never change.

    `compare` returns None if a read fails. Its second argument tells whether a request awaits it.
    """

    def __init__(
        self, compare: Callable[[CompareOutputs, Callable[[], bool]], Awaitable[Differences | None]]
    ) -> None:
        self._compare = compare
        self._comparisons: OrderedDict[Hashable, _Comparison] = OrderedDict()
        # By request id: the `request_ids` of the comparison that it awaits.
        self._requests: dict[int, set[int]] = {}

    async def get_differences(self, command: CompareOutputs) -> Differences | None:
        flags = (command.table_index, command.ignores_calendar, command.is_strict)
        key = (flags, _identify_outputs(command.old), _identify_outputs(command.new))
        if comparison := self._comparisons.get(key):
            self._comparisons.move_to_end(key)
            if (differences := await self._await_result(comparison, command)) is not None:
                return differences
        # A file that another command could not read says nothing about those of this one.
        request_ids = {command.request_id}
        result = asyncio.ensure_future(self._compare(command, lambda: bool(request_ids)))
        comparison = self._comparisons[key] = _Comparison(result, request_ids)
        if len(self._comparisons) > _MAX_ENTRY_COUNT:
            self._comparisons.popitem(last=False)
        return await self._await_result(comparison, command)

    def cancel_request(self, request_id: int) -> None:
        self._requests.pop(request_id, set()).discard(request_id)

    async def _await_result(
        self, comparison: _Comparison, command: CompareOutputs
    ) -> Differences | None:
        comparison.request_ids.add(command.request_id)
        self._requests[command.request_id] = comparison.request_ids
        try:
            differences = await asyncio.shield(comparison.result)
        finally:
            self.cancel_request(command.request_id)
        return None if differences is None else dict(differences)


def _identify_outputs(outputs: Mapping[int, OutputFiles | None]) -> Hashable:
    return tuple(
        (position, files and (files.schema, files.is_prefix, files.file_digests or files.paths))
        for position, files in outputs.items()
    )
