"""The design of trials: how many suspects they have, and which controls run where."""

import itertools
from collections import deque
from dataclasses import dataclass
from random import Random

from pyroaring import BitMap

from headrace.coordinator.attribution.breaker import CircuitBreaker, Suspect, Trial
from headrace.coordinator.scheduling.leases import LeaseTable
from headrace.protocol.control import ReportTrial, StartTrial
from headrace.protocol.outcome import Bundle

# The suspects in the first trial, and how they grow toward a trial's duration. A probe has one.
_INITIAL_SIZE = 16
_MAX_GROWTH = 32
_TARGET_DURATION_S = 2.0
_MIN_END_CONTROL_COUNT = 2
_MAX_END_CONTROL_COUNT = 32
# One control per this many suspects reaches every executor that runs them.
_CONTROL_STRIDE = 8
_CONTROL_POOL_SIZE = 64


@dataclass(slots=True)
class StageDesign:
    """What the trials of one stage have taught about the next one."""

    is_batched: bool
    size: int = _INITIAL_SIZE
    end_control_count: int = _MIN_END_CONTROL_COUNT
    # False while suspects succeed, and are therefore controls for each other.
    needs_pairs: bool = True

    @property
    def is_searching(self) -> bool:
        """Whether no control has reached the stage so far, and a larger number still may."""
        return _MIN_END_CONTROL_COUNT < self.end_control_count < _MAX_END_CONTROL_COUNT

    def record_trial(
        self, trial: Trial, report: ReportTrial, time_s: float, *, is_open: bool
    ) -> None:
        self.needs_pairs = not report.suspect_count
        if is_open and report.has_only_successful_controls:
            # The controls missed the stage, because of a filter, or the suspects' executors.
            self.end_control_count = min(2 * self.end_control_count, _MAX_END_CONTROL_COUNT)
            return
        growth = (
            0
            if is_open
            else min(_TARGET_DURATION_S / max(time_s - trial.start_s, 1e-3), _MAX_GROWTH)
        )
        self.size = max(_INITIAL_SIZE, int(growth * len(trial.positions)))
        self.end_control_count = _MIN_END_CONTROL_COUNT


class TrialDesigner:
    """`outputs` are the inputs that this job or an earlier one has committed."""

    def __init__(self, run_id: str, leases: LeaseTable, earlier_outputs: BitMap) -> None:
        self.outputs = earlier_outputs.copy()
        self._run_id = run_id
        self._leases = leases
        # The row counts and positions of recent outputs with rows, which every stage has had.
        self._control_pool: deque[tuple[int, int]] = deque(maxlen=_CONTROL_POOL_SIZE)
        self._trial_ids = itertools.count()
        self._random = Random(0)

    def record_bundle(self, bundle: Bundle) -> None:
        self.outputs |= bundle.positions
        row_counts = map(sum, zip(*bundle.row_counts, strict=True))
        inputs = zip(row_counts, bundle.positions, strict=False)
        self._control_pool.extend(i for i in itertools.islice(inputs, _CONTROL_POOL_SIZE) if i[0])

    def design_trial(
        self, trial: Trial, suspects: list[Suspect], design: StageDesign, breaker: CircuitBreaker
    ) -> StartTrial:
        """`suspects` are those of the trial's inputs that need controls."""
        is_reliable = breaker.is_reliable(trial.start_s)
        # These need a success directly before their own call, to show that the executor is healthy.
        unconfirmed = BitMap(
            suspect.report.position
            for suspect in suspects
            if not (is_reliable and suspect.confirmed_error)
            or suspect.failure_count > suspect.counted_failure_count + 1
            or breaker.is_open
        )
        paired = trial.positions[_CONTROL_STRIDE::_CONTROL_STRIDE] | unconfirmed
        # A fixed number could coincide with a rate limit, which would then refuse only suspects.
        end_count = design.end_control_count + (0 if is_reliable else self._random.randrange(4))
        is_small = is_reliable or not breaker.has_valid_failures
        return StartTrial(
            self._run_id,
            next(self._trial_ids),
            suspects=trial.positions.copy(),
            controls=self._select_controls(2 * end_count if suspects else 0, is_small=is_small),
            end_control_count=end_count,
            paired=paired if design.needs_pairs else BitMap(),
            # A probe needs a control in whichever executor the worker chooses for it.
            pair_count=self._random.randint(0, end_count) if breaker.is_open else 1,
            isolated=unconfirmed if design.is_batched and design.needs_pairs else BitMap(),
            is_probe=breaker.is_open and len(trial.positions) == 1,
        )

    def design_minimal_trial(self, position: int) -> StartTrial:
        """Return a trial of one input between two controls."""
        return StartTrial(
            self._run_id,
            next(self._trial_ids),
            suspects=BitMap([position]),
            controls=self._select_controls(2, is_small=True),
            end_control_count=1,
            paired=BitMap(),
            pair_count=0,
            isolated=BitMap(),
        )

    def _select_controls(self, count: int, *, is_small: bool) -> BitMap:
        # The smallest cost least, and the largest show how often a valid input can fail.
        pool = sorted(self._control_pool, reverse=not is_small)[:count]
        candidates = BitMap(key for _, key in pool) or self.outputs
        ranks = self._random.sample(range(len(candidates)), min(count, len(candidates)))
        return BitMap(candidates[rank] for rank in ranks) - self._leases.outstanding
