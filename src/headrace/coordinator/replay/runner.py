"""Runs inputs as replays on pinned workers, and compares the files that those have written."""

import itertools
from collections.abc import Callable, Generator, Hashable, Iterable, Mapping
from dataclasses import dataclass, field
from functools import partial
from typing import TypeVar

from msgspec.structs import replace
from pyroaring import BitMap

from headrace.coordinator.attribution.canaries import CanaryLeases
from headrace.coordinator.attribution.hosts import StageHosts
from headrace.coordinator.commands import CancelComparison, CompareOutputs, Outbox
from headrace.coordinator.events import Differences, FieldPath, OutputsCompared
from headrace.coordinator.observation_records import ObservationRecord
from headrace.coordinator.replay.routes import Route, RoutePlanner
from headrace.coordinator.replay.samples import Outputs, Sample
from headrace.coordinator.scheduling.intervals import compute_heartbeat_interval
from headrace.protocol.messages.control import CanaryResult, CanaryRole, Heartbeat
from headrace.protocol.messages.failure import MIN_OUTAGE_TIMEOUT_S, Failure
from headrace.protocol.messages.outcome import OutputFiles

T = TypeVar("T")
# A procedure that yields whenever it has to wait for an event.
Steps = Generator[None, None, T]

_RETRY_INTERVAL_S = 2.0
# A check starts no further input once its stages have computed for this long.
_CHECK_S = 1.0


class ReplayLostError(Exception):
    """A worker, an executor or a file was lost."""


@dataclass
class TrialContext:
    """What all trials of one table of a run share."""

    job_id: str
    table_index: int
    # Later positions are inputs that the manifest lacks.
    input_count: int
    hosts: StageHosts
    routes: RoutePlanner
    canaries: CanaryLeases
    outbox: Outbox
    record: ObservationRecord
    # The latest one of each worker.
    heartbeats: Mapping[str, Heartbeat]
    # All tables draw from it.
    ids: "itertools.count[int]"
    time_s: float = 0.0
    comparison_handlers: dict[int, Callable[[Differences | None], None]] = field(
        default_factory=dict
    )
    # `SourceWatch.query_changes`, if the job has `watch_s`.
    query_changes: Callable[[BitMap, Callable[[bool], None]], None] | None = None

    def is_replayable(self, position: int) -> bool:
        """A volatile file that has changed may no longer describe the inputs of earlier jobs."""
        return position < self.input_count or not self.record.has_volatile_change

    def request_comparison(
        self,
        old: dict[int, OutputFiles | None],
        new: Outputs,
        handle_differences: Callable[[Differences | None], None],
        *,
        is_check: bool,
        is_strict: bool = False,
    ) -> int:
        """Return the request's id. `handle_differences` gets None if a file cannot be read."""
        request_id = next(self.ids)
        self.comparison_handlers[request_id] = handle_differences
        self.outbox.add_command(
            CompareOutputs(self.job_id, request_id, old, new, is_check, is_strict, self.table_index)
        )
        return request_id

    def handle_comparison(self, event: OutputsCompared) -> None:
        self.comparison_handlers.pop(event.request_id)(event.differences)

    def get_busy_time(self, route: Route) -> float:
        """Return the seconds for which the stages have computed on `route`, without model loads."""
        reports = ((index, self.heartbeats.get(key)) for index, key in route.items())
        return sum(item.stages[index].counters.busy_s for index, item in reports if item)


@dataclass(kw_only=True)
class RouteRunner:
    """The steps of which a trial or a ballot consists. Each may raise `ReplayLostError`."""

    context: TrialContext
    route: Route
    sample: Sample
    positions: list[int]
    # The number of `positions` that run first.
    first_count: int
    # Whether the pipeline has changed, so that no difference has another explanation.
    is_strict: bool = False
    # If set, only the first rows of each input are computed.
    max_row_count: int | None = None
    # Each input is then reported by itself, so the loss of a worker discards no finished one.
    has_single_leases: bool = False
    request_advance: Callable[[], None] = lambda: None

    def __post_init__(self) -> None:
        self.progress_s = self.context.time_s
        self._unstarted = list(self.positions)
        # By position: the route that stands in for `route`, also in each repetition.
        self._input_routes: dict[int, Route] = {}
        self._failure: Failure | None = None
        # Only the failure of a fetch is certain not to come from the user's code.
        self._has_stage_failed = False
        self._comparison_id: int | None = None

    def cancel_comparison(self) -> None:
        """Call it only if no further step runs."""
        context, request_id = self.context, self._comparison_id
        if request_id is not None and request_id in context.comparison_handlers:
            context.outbox.add_command(CancelComparison(context.job_id, request_id))

    def _take_positions(self, count: int) -> list[int]:
        positions, self._unstarted = self._unstarted[:count], self._unstarted[count:]
        return positions

    def _run_first_inputs(self) -> Steps[Outputs]:
        """Run up to `first_count` inputs in turn, so that a check costs only one long input."""
        context, outputs = self.context, Outputs()
        start_s, start_busy_s = context.time_s, context.get_busy_time(self.route)
        missing_count, group_count = self.first_count, 1
        while positions := self._take_positions(min(group_count, missing_count)):
            missing_count -= len(positions)
            outputs |= yield from self._run_inputs(self.route, positions, "replay")
            if self._has_only_failed(outputs) or not self._is_comparable(outputs):
                group_count *= 2
                continue
            # The heartbeats lack what was computed in the last interval.
            busy_s = context.get_busy_time(self.route) - start_busy_s
            busy_s += compute_heartbeat_interval(len(context.hosts.membership.workers))
            if min(busy_s, context.time_s - start_s) >= _CHECK_S:
                break
        return outputs

    def _has_only_failed(self, outputs: Outputs) -> bool:
        """An input that a filter drops succeeds also while a later stage is down."""
        return self._failure is not None and not any(files.paths for files in outputs.values())

    def _is_comparable(self, outputs: Outputs) -> bool:
        """An input that the manifest lacks is compared only if it gives rows."""
        if self.is_strict and self.sample.row_counts:
            return not self.sample.row_counts.keys().isdisjoint(outputs)
        return any(key < self.context.input_count or files.paths for key, files in outputs.items())

    def _repeat_inputs(
        self,
        route: Route,
        positions: Iterable[int],
        role: CanaryRole,
        renewed_ids: Iterable[str] | None = None,
        row_count: int | None = None,
    ) -> Steps[Outputs]:
        """These inputs have just succeeded, so if all of them fail, that is probably transient."""
        context = self.context
        deadline_s = context.time_s + MIN_OUTAGE_TIMEOUT_S
        if role != "fresh_replay":
            renewed_ids = ()
        elif renewed_ids is None:
            groups = self._group_positions(route, positions)
            renewed_ids = [key for item, _ in groups for key in item.values()]
        while True:
            retry_s = context.time_s + _RETRY_INTERVAL_S
            outputs = yield from self._run_inputs(route, positions, role, renewed_ids, row_count)
            if outputs or retry_s > deadline_s:
                return outputs
            renewed_ids = ()
            while context.time_s < retry_s:
                yield

    def _run_inputs(
        self,
        route: Route,
        positions: Iterable[int],
        role: CanaryRole,
        renewed_ids: Iterable[str] = (),
        row_count: int | None = None,
    ) -> Steps[Outputs]:
        """Return the outputs of those of `positions` that succeed, or their first `row_count`."""
        context, row_count = self.context, row_count or self.max_row_count
        if not (positions := list(filter(context.is_replayable, positions))):
            return {}
        groups = self._group_positions(route, positions)
        pending = dict(enumerate(groups))
        if not all(context.routes.is_usable(item) for item, _ in groups):
            raise ReplayLostError
        results: dict[int, CanaryResult] = {}

        def handle_results(index: int, reported: dict[int, CanaryResult], _: float) -> None:
            del pending[index]
            results.update(reported)
            if role == "replay" and not row_count:
                self.sample.record_outputs(reported)
            self.progress_s = context.time_s
            self.request_advance()

        renewal_id, worker_ids = next(context.ids), tuple(sorted(set(renewed_ids)))
        for index, (item, keys) in enumerate(groups):
            options = replace(
                context.hosts.build_options(item),
                max_row_count=row_count,
                renewed_worker_ids=worker_ids,
                renewal_id=renewal_id,
            )
            handler, table_mask = partial(handle_results, index), 1 << context.table_index
            context.canaries.lease_canaries(item[0], keys, table_mask, handler, role, options)
        while any(context.routes.is_usable(item) for item, _ in pending.values()):
            yield
        self.progress_s = context.time_s
        has_lost_worker = not all(context.routes.is_usable(item) for item, _ in groups)
        outputs = self._select_outputs(positions, results, has_lost_worker=has_lost_worker)
        return {key: files for key, files in outputs.items() if context.is_replayable(key)}

    def _group_positions(self, route: Route, keys: Iterable[int]) -> list[tuple[Route, BitMap]]:
        """Return the route and the inputs of each lease."""
        groups: dict[Hashable, tuple[Route, BitMap]] = {}
        for key in keys:
            item = self._input_routes.get(key, route) if route is self.route else route
            group_key = key if self.has_single_leases else tuple(item.values())
            groups.setdefault(group_key, (item, BitMap()))[1].add(key)
        return list(groups.values())

    def _select_outputs(
        self, positions: list[int], results: dict[int, CanaryResult], *, has_lost_worker: bool
    ) -> Outputs:
        outputs, is_lost = {}, False
        for position in positions:
            if isinstance(result := results.get(position), OutputFiles):
                outputs[position] = result
                del self.sample.loss_counts[position], self.sample.death_counts[position]
            elif isinstance(result, Failure):
                is_fetch = any(
                    s.name == result.stage and "fetch" in (s.kind, s.name)
                    for s in self.context.hosts.membership.stages
                )
                if not (is_fetch and self._has_stage_failed):
                    self._failure, self._has_stage_failed = result, not is_fetch
            else:
                is_lost = True
                counts = self.sample.death_counts if has_lost_worker else self.sample.loss_counts
                counts[position] += 1
        if is_lost:
            raise ReplayLostError
        return outputs

    def _compare_outputs(self, old: Outputs | None, new: Outputs) -> Steps[Differences]:
        """Compare the inputs that both have. None stands for the stored outputs."""
        context, results = self.context, []

        def handle_differences(differences: Differences | None) -> None:
            results.append(differences)
            self.request_advance()

        positions = filter(context.is_replayable, new)
        new = {key: new[key] for key in positions if old is None or key in old}
        old_files = {key: (self.sample.files if old is None else old).get(key) for key in new}
        is_check = self.max_row_count is not None
        self._comparison_id = context.request_comparison(
            old_files, new, handle_differences, is_check=is_check, is_strict=self.is_strict
        )
        while not results:
            yield
        self.progress_s = context.time_s
        if results[0] is None:
            self.sample.loss_counts.update(new.keys())
            self.sample.replayed_outputs.clear()
            raise ReplayLostError
        return results[0]


def remove_fields(differences: Differences, paths: set[FieldPath]) -> Differences:
    """Omit the fields at `paths`, and those nested in them."""
    return {
        path: text
        for path, text in differences.items()
        if not any(path[: len(removed)] == removed for removed in paths)
    }
