"""Runs a sample on one route, and decides whether its rows equal the stored ones.

The job's replay and the check of a joining worker both consist of such trials. Their rows are
written to files that are never committed. See journal/replay.md and journal/worker-check.md.
"""

import itertools
import math
from collections.abc import Iterable
from dataclasses import dataclass
from typing import Literal, NamedTuple

from pyroaring import BitMap

from headrace.coordinator.events import Differences, FieldPath
from headrace.coordinator.replay.ballot import Ballot
from headrace.coordinator.replay.routes import Route
from headrace.coordinator.replay.runner import (
    ReplayLostError,
    RouteRunner,
    Steps,
    TrialContext,
    remove_fields,
)
from headrace.coordinator.replay.samples import MAX_FIRST_GROUP_COUNT, Outputs
from headrace.protocol.messages.control import CanaryRole
from headrace.protocol.messages.failure import Failure
from headrace.protocol.messages.outcome import ROW_COUNT_PATH
from headrace.protocol.messages.parts import INITIAL_PART_ROWS

# The workers share the inputs of a replay, but each gets this many.
_MIN_SHARE_COUNT = 2
# A trial that waits this long also runs on another route, and then at growing intervals.
_COPY_DELAY_S, _COPY_DELAY_FACTOR = 15.0, 4

_NO_ROWS = "no committed input has a row on it, although another worker has reproduced some"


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


@dataclass(kw_only=True)
class Trial(RouteRunner):
    """Call `advance` at each tick, and after each call of `request_advance`.

    With `max_row_count` it checks a worker, and an equal first group suffices.
    """

    # When the first group was first leased, perhaps by an earlier coordinator.
    start_s: float
    # The other inputs run as far as they are expected to fit in this time.
    second_group_s: float
    # Selects the admitted workers that share its inputs, or arbitrate for candidates.
    variant: int = 0
    # If set, it has run the first group on `route`, or is running it.
    ballot: Ballot | None = None
    # Another trial may be stuck, so this one avoids the workers that have unfinished replays.
    is_copy: bool = False

    def __post_init__(self) -> None:
        super().__post_init__()
        # Whether an output comes from another trial, and so perhaps from other workers.
        self._has_inherited_outputs = False
        # Whether it has given inputs to other routes than its own.
        self.has_shared_inputs = False
        self._steps = self._run_confirmed_trial()

    def advance(self) -> Verdict | None:
        try:
            next(self._steps)
        except StopIteration as stop:
            verdict: Verdict = stop.value
            self.sample.has_matched |= verdict.kind == "equal"
            return verdict
        except ReplayLostError:
            return Verdict("lost", self.route)
        return None

    def _run_confirmed_trial(self) -> Steps[Verdict]:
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
            self.sample.replayed_outputs.clear()
            raise ReplayLostError
        return verdict._replace(positions=tuple(self.positions))

    def _run_trial(self) -> Steps[Verdict]:
        if self.ballot:
            outputs = yield from self._take_ballot_outputs(self.ballot)
        elif self.max_row_count:
            outputs = yield from self._run_first_inputs()
        else:
            outputs = yield from self._run_next_inputs(self.first_count)
        if self._unstarted and self._has_only_failed(outputs):
            return Verdict("skipped", self.route, failure=self._failure)
        started_count = len(self.positions) - len(self._unstarted)
        elapsed_s = max(0.1, self.context.time_s - self.start_s)
        count = min(int(started_count * self.second_group_s / elapsed_s), len(self._unstarted))
        is_enough = count and self.max_row_count and self._is_comparable(outputs)
        if is_enough and self._is_explained((yield from self._compare_outputs(None, outputs))):
            return Verdict("equal", self.route)
        outputs |= yield from self._run_next_inputs(count)
        if self._lacks_known_rows(outputs):
            outputs |= yield from self._run_next_inputs(len(self._unstarted))
        if self._lacks_known_rows(outputs):
            return (yield from self._judge_missing_rows(outputs))
        verdict = yield from self._judge_outputs(outputs)
        if verdict.kind != "different" or verdict.failure or not self.max_row_count:
            return verdict
        # In few rows a random field can repeat its value, so a difference needs a whole first
        # group. The inputs on which earlier candidates have differed count towards it.
        self.sample.different_positions.update(outputs)
        known_count = max(started_count + count, len(self.sample.different_positions))
        group_count = min(self.first_count, len(self.positions), MAX_FIRST_GROUP_COUNT)
        if further_outputs := (yield from self._run_next_inputs(max(group_count - known_count, 0))):
            return (yield from self._judge_outputs(outputs | further_outputs))
        return verdict

    def _lacks_known_rows(self, outputs: Outputs) -> bool:
        """A stage may omit inputs that the manifest lacks, but then it does so on each worker."""
        has_run = self.max_row_count and outputs and self._failure is None
        return bool(has_run and self.sample.has_matched and not self._is_comparable(outputs))

    def _judge_missing_rows(self, outputs: Outputs) -> Steps[Verdict]:
        if (control := self._plan_control()) is None:
            return Verdict("different", self.route, (_NO_ROWS,))
        control_outputs = yield from self._run_inputs(control, outputs, "replay")
        if not self._is_comparable(control_outputs):
            return Verdict("skipped", self.route, failure=self._failure)
        differences = yield from self._compare_outputs(control_outputs, outputs)
        return (yield from self._arbitrate(outputs, differences, control, control_outputs))

    def _take_ballot_outputs(self, ballot: Ballot) -> Steps[Outputs]:
        outputs = yield from ballot.wait_for_outputs()
        if not (outputs := {key: outputs[key] for key in self.positions if key in outputs}):
            raise ReplayLostError
        self._unstarted = [key for key in self.positions if key not in outputs]
        return outputs

    def _run_next_inputs(self, count: int) -> Steps[Outputs]:
        """Run the next `count` inputs, except those that an earlier trial has run whole."""
        positions = self._take_positions(count)
        replayed = {} if self.max_row_count else self.sample.replayed_outputs
        outputs = {key: replayed[key] for key in positions if key in replayed}
        self._has_inherited_outputs |= bool(outputs)
        positions = [key for key in positions if key not in outputs]
        if self.max_row_count:
            return (yield from self._run_inputs(self.route, positions, "replay"))
        worker_count = max(len(self.context.hosts.membership.workers_by_stage[0]), 1)
        share_count = max(_MIN_SHARE_COUNT, math.ceil(len(positions) / worker_count))
        while positions:
            keys = self._assign_routes(positions, share_count)
            positions = positions[len(keys) :]
            outputs |= yield from self._run_inputs(self.route, keys, "replay")
        return outputs

    def _assign_routes(self, positions: list[int], share_count: int) -> list[int]:
        """Give up to `share_count` of `positions` to each admitted worker, and return those."""
        routes = [self.route]
        for offset in range(1, math.ceil(len(positions) / share_count)):
            route = self.context.routes.plan_admitted_route(self.variant + offset)
            if route and route not in routes:
                routes.append(route)
        if self.is_copy:
            is_busy = self.context.canaries.has_groups
            routes = [route for route in routes if not is_busy(route[0])] or [self.route]
        self.has_shared_inputs |= routes != [self.route]
        positions = positions[: share_count * len(routes)]
        self._input_routes.update(zip(positions, itertools.cycle(routes)))
        return positions

    def _judge_outputs(self, outputs: Outputs) -> Steps[Verdict]:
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
        self, outputs: Outputs, differences: Differences, failed_control: Route | None
    ) -> Steps[Verdict]:
        """A field is random if it varies on the route itself: per call, or else per process.

        A resumed replay can have the outputs or stored parts of other workers, so it first runs
        its inputs again. If they may have parts, it repeats only their first rows, which use none.
        """
        roles: list[CanaryRole] = ["repeated_replay", "fresh_replay"]
        reference, row_count = outputs, None
        if (self.sample.may_resume or self._has_inherited_outputs) and not self.max_row_count:
            row_count = INITIAL_PART_ROWS if self.sample.may_resume else None
            if len(outputs) > 1:  # The workers may not live long enough to repeat all inputs.
                yield from self._repeat_first_input(outputs, row_count)
                if self._is_explained(differences):
                    return Verdict("equal", self.route)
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
                raise ReplayLostError  # A worker has passed meanwhile, and is the better judge.
            self.sample.random_paths.update(varying)
            if self._is_explained(differences):
                return Verdict("equal", self.route)
        if row_count and self.sample.random_paths:
            return (yield from self._compare_row_counts(outputs, differences))
        return self._build_verdict(differences)

    def _repeat_first_input(self, outputs: Outputs, row_count: int | None) -> Steps[None]:
        """Record the fields that vary between two runs of one input that has rows."""
        keys = [key for key, files in outputs.items() if files.paths][:1]
        reference = yield from self._run_inputs(self.route, keys, "replay", (), row_count)
        repeated = yield from self._run_inputs(
            self.route, reference, "repeated_replay", (), row_count
        )
        if repeated:
            self.sample.random_paths.update((yield from self._compare_outputs(reference, repeated)))

    def _compare_row_counts(self, outputs: Outputs, differences: Differences) -> Steps[Verdict]:
        """Only whole repetitions show whether the number of rows is random too.

        They resume only from the parts that their own route has stored.
        """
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
        self, outputs: Outputs, differences: Differences, control: Route, control_outputs: Outputs
    ) -> Steps[Verdict]:
        """Accept `outputs` also if admitted workers agree, as after a change to an input.

        Only those workers decide what is random, because a faulty device can vary too.
        """
        alternatives = [differences, (yield from self._compare_outputs(control_outputs, outputs))]
        roles: list[CanaryRole] = ["repeated_replay", "fresh_replay"]
        renewed_ids = list(filter(self.context.routes.is_candidate, self.route.values()))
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

    def _is_explained(self, differences: Differences, varying: Iterable[FieldPath] = ()) -> bool:
        """Return whether only random fields differ, including those that are `varying`."""
        return not remove_fields(differences, self.sample.random_paths.union(varying))

    def _build_verdict(self, differences: Differences) -> Verdict:
        texts = tuple(remove_fields(differences, self.sample.random_paths).values())
        return Verdict("different", self.route, texts)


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

    @property
    def is_running(self) -> bool:
        return bool(self._trials)

    def add_trial(self, trial: Trial) -> None:
        """Add `trial`, unless another one waits only for the same route."""
        self.start_count += 1
        if self._trials:
            self._trials[-1].progress_s = self._context.time_s
        if all(other.route != trial.route or other.has_shared_inputs for other in self._trials):
            self._delay_s = _COPY_DELAY_S * _COPY_DELAY_FACTOR ** len(self._trials)
            self._trials.append(trial)

    def cancel_comparisons(self) -> None:
        for trial in self._trials:
            trial.cancel_comparison()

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
