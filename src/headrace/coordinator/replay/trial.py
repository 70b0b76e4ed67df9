"""Runs a sample on one route, and decides whether its rows equal the stored ones.

The job's replay and the check of a joining worker both consist of such trials. Their rows are
written to files that are never committed. See journal/replay.md and journal/worker-check.md.
"""

import itertools
from collections.abc import Callable, Generator, Iterable
from dataclasses import dataclass, field
from typing import Literal, NamedTuple, TypeVar

from msgspec.structs import replace
from pyroaring import BitMap

from headrace.coordinator.attribution.canaries import CanaryLeases
from headrace.coordinator.attribution.hosts import StageHosts
from headrace.coordinator.commands import CompareOutputs, Outbox
from headrace.coordinator.events import Differences, FieldPath, OutputsCompared
from headrace.coordinator.observation_records import ObservationRecord
from headrace.coordinator.replay.routes import Route, RoutePlanner
from headrace.coordinator.replay.samples import Sample
from headrace.protocol.messages.control import CanaryResult, CanaryRole
from headrace.protocol.messages.failure import MIN_OUTAGE_TIMEOUT_S, Failure
from headrace.protocol.messages.outcome import ROW_COUNT_PATH, OutputFiles
from headrace.protocol.messages.parts import INITIAL_PART_ROWS

T = TypeVar("T")
# A procedure that yields whenever it has to wait for an event.
_Steps = Generator[None, None, T]
_Outputs = dict[int, OutputFiles]

_RETRY_INTERVAL_S = 2.0
# A trial that waits this long also runs on another route, and then at growing intervals.
_COPY_DELAY_S, _COPY_DELAY_FACTOR = 15.0, 4


class Verdict(NamedTuple):
    # skipped: no input could be compared.
    # lost:    a worker, an executor or a file was lost, so the trial must start again.
    kind: Literal["equal", "different", "skipped", "lost"]
    route: Route
    differences: tuple[str, ...] = ()
    # The rows also differ from those that admitted workers compute now.
    has_control: bool = False
    # Why inputs were skipped, or why different ones could not run again.
    failure: Failure | None = None
    # For a difference in a job with `watch_s`: the inputs of the trial.
    positions: tuple[int, ...] = ()


class _TrialLostError(Exception):
    pass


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

    def handle_comparison(self, event: OutputsCompared) -> None:
        self.comparison_handlers.pop(event.request_id)(event.differences)


@dataclass(kw_only=True)
class Trial:
    """Call `advance` at each tick, and after each call of `request_advance`."""

    context: TrialContext
    route: Route
    sample: Sample
    positions: list[int]
    # The number of `positions` that run first.
    first_count: int
    # When they were first leased, perhaps by an earlier coordinator.
    start_s: float
    # The others run as far as they are expected to fit in this time.
    second_group_s: float
    # Whether the pipeline has changed, so that no difference has another explanation.
    is_strict: bool = False
    # If set, only the first rows of each input are computed, and an equal first group suffices.
    max_row_count: int | None = None
    # Selects the admitted workers that arbitrate for a route with candidates.
    variant: int = 0
    request_advance: Callable[[], None] = lambda: None

    def __post_init__(self) -> None:
        self.progress_s = self.context.time_s
        self._failure: Failure | None = None
        # Only the failure of a fetch is certain not to come from the user's code.
        self._has_stage_failed = False
        self._steps = self._run_confirmed_trial()

    def advance(self) -> Verdict | None:
        try:
            next(self._steps)
        except StopIteration as stop:
            verdict: Verdict = stop.value
            self.sample.has_matched |= verdict.kind == "equal"
            return verdict
        except _TrialLostError:
            return Verdict("lost", self.route)
        return None

    def _run_confirmed_trial(self) -> _Steps[Verdict]:
        """With `watch_s`, a difference counts only if a later poll finds its inputs unchanged."""
        verdict, answers = (yield from self._run_trial()), []

        def handle_answer(has_changed: bool) -> None:
            answers.append(has_changed)
            self.request_advance()

        if verdict.kind != "different" or not self.context.query_changes:
            return verdict
        self.context.query_changes(BitMap(self.positions), handle_answer)
        while not answers:
            yield
        if answers[0]:
            raise _TrialLostError
        return verdict._replace(positions=tuple(self.positions))

    def _run_trial(self) -> _Steps[Verdict]:
        first, rest = self.positions[: self.first_count], self.positions[self.first_count :]
        outputs = yield from self._run_inputs(self.route, first, "replay")
        # An input that a filter drops succeeds also while a later stage is down.
        if rest and self._failure and not any(files.paths for files in outputs.values()):
            return Verdict("skipped", self.route, failure=self._failure)
        elapsed_s = max(0.1, self.context.time_s - self.start_s)
        rest = rest[: int(len(first) * self.second_group_s / elapsed_s)]
        is_enough = rest and self.max_row_count and self._is_comparable(outputs)
        if is_enough and self._is_explained((yield from self._compare_outputs(None, outputs))):
            return Verdict("equal", self.route)
        outputs |= yield from self._run_inputs(self.route, rest, "replay")
        if not self._is_comparable(outputs) or (self.is_strict and self._has_stage_failed):
            return Verdict("skipped", self.route, failure=self._failure)
        differences = yield from self._compare_outputs(None, outputs)
        if self.is_strict:
            kind: Literal["different", "equal"] = "different" if differences else "equal"
            return Verdict(kind, self.route, tuple(differences.values()))
        if self._is_explained(differences):
            return Verdict("equal", self.route)
        if control := self._plan_control():
            control_outputs = yield from self._run_inputs(control, outputs, "replay")
            if control_outputs:
                return (yield from self._arbitrate(outputs, differences, control, control_outputs))
        return (yield from self._find_random_fields(outputs, differences, control))

    def _find_random_fields(
        self, outputs: _Outputs, differences: Differences, failed_control: Route | None
    ) -> _Steps[Verdict]:
        """A field is random if it varies on the route itself: per call, or else per process.

        A resumed replay can have the stored parts of other workers. It then repeats only the first
        rows of each input, which use no part.
        """
        roles: list[CanaryRole] = ["repeated_replay", "fresh_replay"]
        reference, row_count = outputs, None
        if self.sample.may_resume and not self.max_row_count:
            row_count = INITIAL_PART_ROWS
            reference = yield from self._repeat_inputs(self.route, outputs, "replay", (), row_count)
        for role in roles:
            repeated = reference and (
                yield from self._repeat_inputs(self.route, outputs, role, None, row_count)
            )
            if not repeated:
                return self._build_verdict(differences)._replace(failure=self._failure)
            varying = yield from self._compare_outputs(reference, repeated)
            if len(repeated) < len(outputs):
                outputs = {position: outputs[position] for position in repeated}
                differences = yield from self._compare_outputs(None, outputs)
            if not (self._is_explained(differences) or failed_control) and self._plan_control():
                raise _TrialLostError  # A worker has passed meanwhile, and is the better judge.
            self.sample.random_paths.update(varying)
            if self._is_explained(differences):
                return Verdict("equal", self.route)
        if row_count and self.sample.random_paths:
            return (yield from self._compare_row_counts(outputs, differences))
        return self._build_verdict(differences)

    def _compare_row_counts(self, outputs: _Outputs, differences: Differences) -> _Steps[Verdict]:
        """Only whole repetitions show whether the number of rows is random too."""
        if not self._is_explained(differences, [ROW_COUNT_PATH]):
            return self._build_verdict(differences)
        repeated = yield from self._repeat_inputs(self.route, outputs, "repeated_replay")
        fresh = repeated and (yield from self._repeat_inputs(self.route, repeated, "fresh_replay"))
        if not fresh:
            return self._build_verdict(differences)._replace(failure=self._failure)
        if ROW_COUNT_PATH not in (yield from self._compare_outputs(repeated, fresh)):
            return self._build_verdict(differences)
        self.sample.random_paths.add(ROW_COUNT_PATH)
        return Verdict("equal", self.route)

    def _arbitrate(
        self, outputs: _Outputs, differences: Differences, control: Route, control_outputs: _Outputs
    ) -> _Steps[Verdict]:
        """Accept `outputs` also if admitted workers agree, as after a change to an input.

        Only those workers decide what is random, because a faulty device can vary too.
        """
        alternatives = [differences, (yield from self._compare_outputs(control_outputs, outputs))]
        roles: list[CanaryRole] = ["repeated_replay", "fresh_replay"]
        renewed_ids = self.context.hosts.membership.candidate_ids.intersection(self.route.values())
        for role in roles:
            if any(map(self._is_explained, alternatives)):
                break
            # They repeat the inputs, and load their models again, only if that can explain it.
            repeated = yield from self._repeat_inputs(self.route, outputs, role, renewed_ids)
            varying = yield from self._compare_outputs(outputs, repeated)
            if any(self._is_explained(item, varying) for item in alternatives):
                repeated = yield from self._repeat_inputs(control, control_outputs, role)
                varying = yield from self._compare_outputs(control_outputs, repeated)
                self.sample.random_paths.update(varying)
        if any(map(self._is_explained, alternatives)):
            return Verdict("equal", self.route)
        return self._build_verdict(differences)._replace(has_control=True)

    def _plan_control(self) -> Route | None:
        return self.context.routes.plan_control_route(self.route, self.variant)

    def _is_comparable(self, outputs: _Outputs) -> bool:
        """An input that the manifest lacks is compared only if it gives rows."""
        if self.is_strict and self.sample.row_counts:
            return not self.sample.row_counts.keys().isdisjoint(outputs)
        return any(key < self.context.input_count or files.paths for key, files in outputs.items())

    def _is_explained(self, differences: Differences, varying: Iterable[FieldPath] = ()) -> bool:
        """Return whether only random fields differ, including those that are `varying`."""
        return not _remove_fields(differences, self.sample.random_paths.union(varying))

    def _build_verdict(self, differences: Differences) -> Verdict:
        texts = tuple(_remove_fields(differences, self.sample.random_paths).values())
        return Verdict("different", self.route, texts)

    def _repeat_inputs(
        self,
        route: Route,
        positions: Iterable[int],
        role: CanaryRole,
        renewed_ids: Iterable[str] | None = None,
        row_count: int | None = None,
    ) -> _Steps[_Outputs]:
        """These inputs have just succeeded, so if all of them fail, that is probably transient."""
        context = self.context
        deadline_s = context.time_s + MIN_OUTAGE_TIMEOUT_S
        if role != "fresh_replay":
            renewed_ids = ()
        elif renewed_ids is None:
            renewed_ids = route.values()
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
    ) -> _Steps[_Outputs]:
        """Return the outputs of those of `positions` that succeed, or their first `row_count`."""
        context, reports = self.context, []
        if not (positions := list(filter(context.is_replayable, positions))):
            return {}
        if not context.routes.is_usable(route):
            raise _TrialLostError

        def handle_results(results: dict[int, CanaryResult], _: float) -> None:
            reports.append(results)
            self.request_advance()

        options = replace(
            context.hosts.build_options(route),
            max_row_count=row_count or self.max_row_count,
            renewed_worker_ids=tuple(sorted(set(renewed_ids))),
            renewal_id=next(context.ids),
        )
        context.canaries.lease_canaries(
            route[0], BitMap(positions), 1 << context.table_index, handle_results, role, options
        )
        while not reports and context.routes.is_usable(route):
            yield
        self.progress_s = context.time_s
        results, outputs, is_lost = reports[0] if reports else {}, {}, False
        for position in positions:
            if isinstance(result := results.get(position), OutputFiles):
                outputs[position] = result
                del self.sample.loss_counts[position]
            elif isinstance(result, Failure):
                is_fetch = any(
                    s.name == result.stage and "fetch" in (s.kind, s.name)
                    for s in context.hosts.membership.stages
                )
                if not (is_fetch and self._has_stage_failed):
                    self._failure, self._has_stage_failed = result, not is_fetch
            else:
                is_lost = True
                self.sample.loss_counts[position] += 1
        if is_lost:
            raise _TrialLostError
        return {key: files for key, files in outputs.items() if context.is_replayable(key)}

    def _compare_outputs(self, old: _Outputs | None, new: _Outputs) -> _Steps[Differences]:
        """Compare the inputs that both have. None stands for the stored outputs."""
        context, results = self.context, []

        def handle_differences(differences: Differences | None) -> None:
            results.append(differences)
            self.request_advance()

        positions = filter(context.is_replayable, new)
        new = {key: new[key] for key in positions if old is None or key in old}
        old_files = {key: (self.sample.files if old is None else old).get(key) for key in new}
        request_id = next(context.ids)
        context.comparison_handlers[request_id] = handle_differences
        is_check = self.max_row_count is not None
        command = CompareOutputs(
            context.job_id,
            request_id,
            old_files,
            new,
            is_check,
            self.is_strict,
            context.table_index,
        )
        context.outbox.add_command(command)
        while not results:
            yield
        self.progress_s = context.time_s
        if results[0] is None:
            self.sample.loss_counts.update(new.keys())
            raise _TrialLostError
        return results[0]


class TrialGroup:
    """The trials for one verdict. One that is stuck is copied, and the first verdict counts.

    Attributes:
        start_count: The number of trials so far, by which the next one selects its route.
    """

    def __init__(self, context: TrialContext) -> None:
        self.start_count = 0
        self._context = context
        self._trials: list[Trial] = []
        self._delay_s = _COPY_DELAY_S

    @property
    def needs_trial(self) -> bool:
        time_s = self._context.time_s
        return all(time_s >= trial.progress_s + self._delay_s for trial in self._trials)

    def add_trial(self, trial: Trial) -> None:
        """Add `trial`, unless its route has one already."""
        self.start_count += 1
        if self._trials:
            self._trials[-1].progress_s = self._context.time_s
        if all(other.route != trial.route for other in self._trials):
            self._delay_s = _COPY_DELAY_S * _COPY_DELAY_FACTOR ** len(self._trials)
            self._trials.append(trial)

    def record_progress(self, time_s: float) -> None:
        for trial in self._trials:
            trial.progress_s = time_s

    def advance(self) -> Verdict | None:
        """Return the verdict that ends all trials. It is "lost" only if no other trial runs."""
        for trial in list(self._trials):
            if verdict := trial.advance():
                self._trials = [item for item in self._trials if item is not trial]
                if verdict.kind != "lost" or not self._trials:
                    self._trials.clear()
                    return verdict
        return None


def _remove_fields(differences: Differences, paths: set[FieldPath]) -> Differences:
    """Omit the fields at `paths`, and those nested in them."""
    return {
        path: text
        for path, text in differences.items()
        if not any(path[: len(removed)] == removed for removed in paths)
    }
