"""Finds the rows on which most workers agree, while a table has none to check a worker with.

See journal/bugs/first-commit-check.md.
"""

import heapq
import itertools
import math
import zlib
from collections.abc import Callable, Iterable
from dataclasses import dataclass, field
from functools import partial
from typing import NamedTuple

from headrace.coordinator.events import Differences, FieldPath
from headrace.coordinator.replay.ballot import REPETITION_ROLES, Ballot
from headrace.coordinator.replay.routes import Route
from headrace.coordinator.replay.runner import TrialContext, remove_fields
from headrace.coordinator.replay.samples import Outputs, Sample
from headrace.coordinator.scheduling.electorate import count_missing_votes
from headrace.protocol.messages.failure import MIN_OUTAGE_TIMEOUT_S, OUTAGE_TIMEOUT_S

# For each stage. Its other workers are checked against the result, like any that joins later.
MAX_VOTER_COUNT = 7
# The first two repetitions start once most voters are ready, and the others once all are.
_EARLY_REPETITION_COUNT = 2
# A ballot that needs other workers for some stages is cast with this many sets of those.
_MAX_ROUND_COUNT = 3
_MIN_RETRY_DELAY_S, _MAX_RETRY_DELAY_S = 0.25, 8.0
# A ballot is copied once a helper has emitted no row for this long, as a fetch without its store.
_COPY_DELAY_S = 15.0

# A stage's index and a worker's id.
_Share = tuple[int, str]


@dataclass(eq=False)
class _Voter:
    ballot: Ballot | None = None
    # Those with other helpers, until one of them or `ballot` has outputs.
    copies: list[Ballot] = field(default_factory=list)
    copy_count: int = 0
    retry_count: int = 0
    retry_s: float = -math.inf
    # When its ballots began to fail.
    failure_s: float = math.inf
    # It was not ready when the election timed out.
    is_late: bool = False
    # Its latest ballot did not fit in a budget, which no outage explains.
    is_too_small: bool = False
    # Its latest ballot has failed as in an outage.
    may_be_outage: bool = False


class ElectionResult(NamedTuple):
    """It has no `routes` if no ballot could be cast."""

    # Those that agree. They have most voters of each stage.
    routes: list[Route]
    outputs: Outputs
    random_paths: set[FieldPath]


class Election:
    """Call `advance` at each tick, and after each call of `request_advance`.

    Args:
        list_eligible_ids: Returns the workers that run the stage at an index.
        timeout_s: A voter that delays the next step for this long is not counted.

    Attributes:
        tie: The indexes of the stages with several voters, and a difference, if no step is left.
        has_failed: A ballot has failed or was lost, perhaps because of the sample.
        needed_shares: The stage indexes and worker ids of the shares of `max_concurrency` that the
            current ballots need. Voters without a share get one in turn.
    """

    def __init__(
        self,
        context: TrialContext,
        sample: Sample,
        stage_indexes: list[int],
        *,
        first_count: int,
        max_row_count: int,
        timeout_s: float,
        list_eligible_ids: Callable[[int], Iterable[str]],
        request_advance: Callable[[], None],
        ballot_type: type[Ballot],
    ) -> None:
        self.sample = sample
        self.tie: tuple[list[int], str] | None = None
        self.has_failed = False
        self.needed_shares: set[_Share] = set()
        stages = context.hosts.membership.stages
        self._limits = {i: limit for i in stage_indexes if (limit := stages[i].max_concurrency)}
        self._context = context
        self.timeout_s = timeout_s
        self._list_eligible_ids = list_eligible_ids
        self._request_advance = request_advance
        self._build_ballot = partial(
            ballot_type,
            context=context,
            sample=sample,
            positions=sample.positions,
            first_count=first_count,
            max_row_count=max_row_count,
            request_advance=request_advance,
        )
        self._voters: dict[str, _Voter] = {}
        # By the id of a worker that does not vote. None if it has no share of any stage.
        self._other_ballots: dict[str, Ballot | None] = {}
        self._voter_ids: dict[int, set[str]] = {index: set() for index in stage_indexes}
        # By the ids of two ballots, in ascending order. None while they are being compared.
        self._differences: dict[tuple[int, int], Differences | None] = {}
        self._repetition_count = self._round_index = 0
        self._progress_s = context.time_s

    @property
    def has_differences(self) -> bool:
        return self._repetition_count > 0

    def advance(self, get_working_time: Callable[[], float]) -> ElectionResult | None:
        """`get_working_time` returns when the stages were last known to work."""
        time_s, self.tie = self._context.time_s, None
        self._update_voters()
        for worker_id, voter in self._voters.items():
            self._advance_voter(worker_id, voter)
        if not all(self._voter_ids.values()):
            self._progress_s = time_s  # The job waits for a worker.
            return None
        has_timed_out = time_s >= self._progress_s + self.timeout_s
        if has_timed_out:
            self._progress_s = time_s
            for voter in self._voters.values():
                voter.is_late = not self._is_ready(voter.ballot)
        ballots = [v.ballot for v in self._voters.values() if v.ballot and v.ballot.outputs]
        is_compared = self._compare_ballots(ballots)
        absent_ids = {key for key, voter in self._voters.items() if self._is_absent(voter)}
        voter_ids = self._list_counted_voters(ballots, absent_ids)
        self._update_needed_shares(absent_ids, may_move=is_compared and self.timeout_s < math.inf)
        if not all(voter_ids.values()):
            # An outage must not switch the comparison off.
            failure_s = min(voter.failure_s for voter in self._voters.values())
            may_be_outage = any(voter.may_be_outage for voter in self._voters.values())
            has_timed_out &= not may_be_outage or time_s >= failure_s + OUTAGE_TIMEOUT_S
            is_final = has_timed_out or get_working_time() > failure_s + MIN_OUTAGE_TIMEOUT_S
            return ElectionResult([], {}, set()) if is_final else None
        if result := self._find_majority(ballots, voter_ids):
            return result
        return self._resolve_differences(ballots, absent_ids) if is_compared else None

    def set_timeout(self, timeout_s: float) -> None:
        """It counts from now."""
        self.timeout_s, self._progress_s = timeout_s, self._context.time_s

    def record_backlog(self, worker_id: str | None = None) -> None:
        """Restart the timeout if most ballots may be queued behind uploads.

        `worker_id` has finished one. None stands for a store that is slow or unavailable.
        """
        ids = [key for key, voter in self._voters.items() if not self._is_ready(voter.ballot)]
        if 2 * len(ids) > len(self._voters) and worker_id in (None, *ids):
            self._progress_s = self._context.time_s

    def prepare_checks(self, worker_ids: Iterable[str]) -> None:
        """Let workers that do not vote run the sample meanwhile, because an input may be long."""
        for worker_id in worker_ids:
            if worker_id in self._voters:
                continue
            if worker_id not in self._other_ballots and (
                route := self._context.routes.plan_route(worker_id, 0, may_use_candidates=True)
            ):
                is_involved = any(route[index] == worker_id for index in self._voter_ids)
                ballot = self._build_ballot(route=route) if is_involved else None
                self._other_ballots[worker_id] = ballot
            if ballot := self._other_ballots.get(worker_id):
                ballot.advance(0)

    def remove_worker(self, worker_id: str) -> None:
        """Forget its ballot, also if it joins again at once."""
        self.has_failed |= self._voters.pop(worker_id, None) is not None
        self._other_ballots.pop(worker_id, None)

    def list_ballots(self) -> dict[str, Ballot]:
        """Return them by worker id, also those that are unfinished."""
        ballots = self._other_ballots | {key: item.ballot for key, item in self._voters.items()}
        return {key: ballot for key, ballot in ballots.items() if ballot}

    def _update_voters(self) -> None:
        """A voter keeps its seat, and the holders of shares get the free ones first."""
        for index, voter_ids in self._voter_ids.items():
            eligible_ids = set(self._list_eligible_ids(index))
            voter_ids &= eligible_ids
            count, other_ids = MAX_VOTER_COUNT - len(voter_ids), eligible_ids - voter_ids
            voter_ids.update(heapq.nsmallest(count, other_ids, self._rank_voter))
        worker_ids = sorted(set().union(*self._voter_ids.values()))
        self._voters = {
            key: self._voters.get(key) or _Voter(self._other_ballots.pop(key, None))
            for key in worker_ids
        }
        for key, voter in self._voters.items():
            if voter.ballot and not self._is_own_route(key, voter.ballot.route):
                self._voters[key] = _Voter()  # It has become a voter of a further stage.

    def _rank_voter(self, worker_id: str) -> tuple[int, int, str]:
        missing_count = sum(not self._has_share((index, worker_id)) for index in self._limits)
        return missing_count, *rank_worker(worker_id)

    def _has_share(self, share: _Share) -> bool:
        return self._context.hosts.has_share(share[1], share[0])

    def _list_shares(self, worker_id: str, voter: _Voter) -> set[_Share]:
        """Return the shares of voters that the next step of `voter` needs."""
        route = voter.ballot.route if voter.ballot else dict.fromkeys(self._limits, worker_id)
        return {(i, route[i]) for i in self._limits if route[i] in self._voter_ids[i]}

    def _update_needed_shares(self, absent_ids: set[str], *, may_move: bool) -> None:
        """Each move may load a model, so shares move only once their holders have voted."""
        voters = [(key, item) for key, item in self._voters.items() if key not in absent_ids]
        due = [
            self._list_shares(key, item) for key, item in voters if not self._is_ready(item.ballot)
        ]
        previous = self.needed_shares
        running = (item for item in due if item <= previous or all(map(self._has_share, item)))
        self.needed_shares = set().union(*running)
        if self.needed_shares or not may_move:
            return
        missing_count = count_missing_votes(len(voters) - len(due), len(voters))
        count = min([max(missing_count, 1), *self._limits.values()])
        self.needed_shares = set().union(*itertools.islice(filter(None, due), count))

    def _advance_voter(self, worker_id: str, voter: _Voter) -> None:
        context = self._context
        if voter.ballot is None and context.time_s >= voter.retry_s:
            route = self._plan_route(worker_id, voter)
            voter.ballot = self._build_ballot(route=route) if route else None
        if (ballot := voter.ballot) is None:
            return
        previous_state = bool(ballot.outputs), ballot.repetition_count
        voter.ballot = ballot = self._advance_copies(worker_id, voter, ballot)
        has_shares = all(map(self._has_share, self._list_shares(worker_id, voter)))
        if not ballot.advance(self._repetition_count if has_shares else 0):
            voter.is_too_small = bool(ballot.failure and ballot.failure.kind == "oversized")
            voter.may_be_outage = bool(ballot.failure and ballot.failure.may_be_outage)
            self._discard_ballot(voter)
        elif previous_state != (bool(ballot.outputs), ballot.repetition_count):
            self._progress_s, voter.is_late = context.time_s, False
            self._end_outage(voter)

    def _plan_route(self, worker_id: str, voter: _Voter) -> Route | None:
        variant = voter.retry_count + voter.copy_count + self._round_index
        route = self._context.routes.plan_route(worker_id, variant, may_use_candidates=True)
        return route if route and self._is_own_route(worker_id, route) else None

    def _is_own_route(self, worker_id: str, route: Route) -> bool:
        """Return whether the worker runs each stage of which it is a voter."""
        return all(route[i] == worker_id for i, ids in self._voter_ids.items() if worker_id in ids)

    def _advance_copies(self, worker_id: str, voter: _Voter, ballot: Ballot) -> Ballot:
        """Return the first copy of `ballot` that has outputs, or else `ballot`."""
        voter.copies = [] if ballot.outputs else [item for item in voter.copies if item.advance(0)]
        ballots = [ballot, *voter.copies]
        if finished_ballot := next((item for item in ballots if item.outputs), None):
            voter.copies = []
            return finished_ballot
        may_copy = voter.copy_count + 1 < _MAX_ROUND_COUNT and self.timeout_s < math.inf
        is_due = self._context.time_s >= ballots[-1].progress_s + _COPY_DELAY_S
        if may_copy and is_due and all(item.has_idle_helper(worker_id) for item in ballots):
            voter.copy_count += 1
            route = self._plan_route(worker_id, voter)
            if route and all(route != item.route for item in ballots):
                voter.copies.append(self._build_ballot(route=route))
        return ballot

    def _end_outage(self, voter: _Voter) -> None:
        """Failures count against a voter only from when the first ballot has been cast."""
        others = [other for other in self._voters.values() if other is not voter]
        if not any(other.ballot and other.ballot.outputs for other in others) and (
            voter.ballot and not voter.ballot.repetition_count
        ):
            for other in others:
                other.failure_s, other.retry_s, other.is_late = math.inf, -math.inf, False

    def _discard_ballot(self, voter: _Voter) -> None:
        time_s = self._context.time_s
        delay_s = min(_MIN_RETRY_DELAY_S * 2 ** min(voter.retry_count, 8), _MAX_RETRY_DELAY_S)
        voter.ballot, voter.retry_s, self.has_failed = None, time_s + delay_s, True
        voter.retry_count, voter.failure_s = voter.retry_count + 1, min(voter.failure_s, time_s)

    def _is_ready(self, ballot: Ballot | None) -> bool:
        return bool(ballot and ballot.outputs and ballot.repetition_count >= self._repetition_count)

    def _is_absent(self, voter: _Voter) -> bool:
        """A voter whose ballots have long failed is absent as of its latest failure."""
        has_failed = voter.retry_s > voter.failure_s + MIN_OUTAGE_TIMEOUT_S
        is_unable = voter.is_late or voter.is_too_small or has_failed
        return is_unable and not self._is_ready(voter.ballot)

    def _list_counted_voters(
        self, ballots: list[Ballot], absent_ids: set[str]
    ) -> dict[int, set[str]]:
        """An absent voter counts for a stage that it has run for one of `ballots`."""
        return {
            index: voter_ids - (absent_ids - {ballot.route[index] for ballot in ballots})
            for index, voter_ids in self._voter_ids.items()
        }

    def _compare_ballots(self, ballots: list[Ballot]) -> bool:
        """Request the comparisons that are missing, and return whether there are none."""
        pairs = list(itertools.combinations(sorted(ballots, key=lambda item: item.ballot_id), 2))
        for old, new in pairs:
            if (key := (old.ballot_id, new.ballot_id)) in self._differences:
                continue
            self._differences[key] = None
            if positions := [position for position in new.outputs if position in old.outputs]:
                self._context.request_comparison(
                    {position: old.outputs[position] for position in positions},
                    {position: new.outputs[position] for position in positions},
                    partial(self._handle_differences, key),
                    is_check=True,
                )
            else:  # The first input has failed for at least one of them.
                self._discard_ballots([b.ballot_id for b in (old, new) if b.failure])
        return all(self._get_differences(*pair) is not None for pair in pairs)

    def _handle_differences(self, key: tuple[int, int], differences: Differences | None) -> None:
        self._differences[key] = differences
        if differences is None:
            self._discard_ballots(list(key))
        self._request_advance()

    def _discard_ballots(self, ballot_ids: list[int]) -> None:
        for voter in self._voters.values():
            if voter.ballot and voter.ballot.ballot_id in ballot_ids:
                self._discard_ballot(voter)

    def _get_differences(self, first: Ballot, second: Ballot) -> Differences | None:
        low_id, high_id = sorted((first.ballot_id, second.ballot_id))
        return {} if first is second else self._differences[low_id, high_id]

    def _find_majority(
        self, ballots: list[Ballot], voter_ids: dict[int, set[str]]
    ) -> ElectionResult | None:
        """A field is random only if it varies for most voters, because a faulty device can vary."""
        random_paths = {
            path
            for path in set().union(*(ballot.varying_paths for ballot in ballots))
            if _has_majority([item for item in ballots if path in item.varying_paths], voter_ids)
        }
        for ballot in ballots:
            equal_ballots = [
                other
                for other in ballots
                if (differences := self._get_differences(ballot, other)) is not None
                and not remove_fields(differences, random_paths)
            ]
            if _has_majority(equal_ballots, voter_ids):
                routes = [item.route for item in equal_ballots]
                return ElectionResult(routes, ballot.outputs, random_paths)
        return None

    def _resolve_differences(
        self, ballots: list[Ballot], absent_ids: set[str]
    ) -> ElectionResult | None:
        """Take the next step, once the voters have finished the previous one without a majority."""
        voter_ids = self._list_counted_voters(ballots, absent_ids)
        voters = (voter for key, voter in self._voters.items() if key not in absent_ids)
        is_complete = all(self._is_ready(voter.ballot) for voter in voters)
        if self._repetition_count < len(REPETITION_ROLES):
            is_early = self._repetition_count < _EARLY_REPETITION_COUNT
            ready_ballots = list(filter(self._is_ready, ballots))
            if is_complete or (is_early and _has_majority(ready_ballots, voter_ids)):
                self._repetition_count += 1
                self._request_advance()
            return None
        if not is_complete:
            return None
        if result := self._find_stable_majority(ballots, absent_ids):
            return result
        has_helpers = any(len(set(ballot.route.values())) > 1 for ballot in ballots)
        if has_helpers and self._round_index + 1 < _MAX_ROUND_COUNT:
            self._round_index, self._repetition_count = self._round_index + 1, 0
            self._voters = {key: _Voter() for key in self._voters}
            self._request_advance()
            return None
        indexes = [index for index, ids in voter_ids.items() if len(ids) > 1]
        self.tie, self._progress_s = (indexes, self._describe_tie(ballots)), self._context.time_s
        return None

    def _find_stable_majority(
        self, ballots: list[Ballot], absent_ids: set[str]
    ) -> ElectionResult | None:
        """Count only the ballots whose varying fields vary in all others too."""
        common_paths = set.intersection(*(ballot.varying_paths for ballot in ballots))
        stable_ballots = [ballot for ballot in ballots if ballot.varying_paths == common_paths]
        unstable_ids = {
            key
            for key, voter in self._voters.items()
            if voter.ballot and voter.ballot.varying_paths != common_paths
        }
        voter_ids = self._list_counted_voters(stable_ballots, absent_ids | unstable_ids)
        return self._find_majority(stable_ballots, voter_ids)

    def _describe_tie(self, ballots: list[Ballot]) -> str:
        for first, second in itertools.combinations(ballots, 2):
            random_paths = first.varying_paths & second.varying_paths
            differences = remove_fields(self._get_differences(first, second) or {}, random_paths)
            for text in differences.values():
                names = [", ".join(dict.fromkeys(item.route.values())) for item in (first, second)]
                return f"between {names[0]} and {names[1]}, {text}"
        return "different fields vary on them"


def rank_worker(worker_id: str) -> tuple[int, str]:
    """A hash selects the voters, because neighbors share faults."""
    return zlib.crc32(worker_id.encode()), worker_id


def _has_majority(ballots: list[Ballot], voter_ids: dict[int, set[str]]) -> bool:
    """Return whether most voters of each stage have run it for one of `ballots`."""
    return all(
        2 * len(ids.intersection(ballot.route[index] for ballot in ballots)) > len(ids)
        for index, ids in voter_ids.items()
    )
