"""Tells a worker that kills its executors, as a container's memory limit does, from such inputs."""

from collections import defaultdict
from dataclasses import dataclass, field

from pyroaring import BitMap

from headrace.coordinator.attribution.hosts import StageHosts
from headrace.protocol.messages.failure import FailedInput, Failure

# A worker is suspected after kills with this many different inputs and no output in between, and is
# faulty after the larger number if other workers have committed some of those inputs.
_SUSPECT_INPUT_COUNT, _FAULTY_INPUT_COUNT = 2, 4


@dataclass(slots=True)
class _Streak:
    """The kills in one stage on one worker since its last output."""

    failure: Failure
    time_s: float
    positions: BitMap = field(default_factory=BitMap)
    # How many of those had been committed at the time of the latest kill.
    valid_count: int = 0


class KillHistory:
    """`outputs` are the committed positions, which the caller keeps current."""

    def __init__(self, hosts: StageHosts, outputs: BitMap) -> None:
        self._hosts = hosts
        self._outputs = outputs
        # By stage index and worker id.
        self._streaks: dict[tuple[int, str], _Streak] = {}
        # The inputs without an outcome that have lost an executor.
        self.positions = BitMap()
        # By position: the stage index and worker id of its latest kill, and the workers on which
        # a kill has counted.
        self._latest_kills: dict[int, tuple[int, str]] = {}
        self._counted_ids: defaultdict[int, set[str]] = defaultdict(set)

    def record_kill(self, report: FailedInput, time_s: float) -> None:
        position, failure = report.position, report.failure
        index = self._hosts.membership.find_stage_index(failure.stage)
        self.positions.add(position)
        self._latest_kills[position] = key = (index, failure.worker_id)
        streak = self._streaks.get(key)
        age_s = failure.success_age_s
        if streak is None or (age_s is not None and time_s - age_s > streak.time_s):
            streak = self._streaks[key] = _Streak(failure, time_s)
        streak.failure, streak.time_s = failure, time_s
        streak.positions.add(position)
        streak.valid_count = streak.positions.intersection_cardinality(self._outputs)

    def count_kill(self, position: int) -> bool:
        """Return whether the latest kill counts, because no other worker is more reliable."""
        _, worker_id = self._latest_kills[position]
        if is_counted := self.find_better_host(position, worker_id) is None:
            self._counted_ids[position].add(worker_id)
        return is_counted

    def find_better_host(self, position: int, worker_id: str) -> tuple[int, str] | None:
        """Return the input's stage index and a more reliable host than `worker_id`, if any."""
        if position not in self.positions:
            return None
        index, _ = self._latest_kills[position]

        def rank_host(key: str) -> tuple[bool, bool, bool]:
            streak = self._streaks.get((index, key))
            return (
                key not in workers,
                streak is not None and len(streak.positions) >= _SUSPECT_INPUT_COUNT,
                key in self._counted_ids.get(position, ()),
            )

        workers = self._hosts.membership.workers_by_stage[index]
        host_ids = (key for key in workers if self._hosts.has_share(key, index))
        best_id = min(host_ids, key=rank_host, default=worker_id)
        return (index, best_id) if rank_host(best_id) < rank_host(worker_id) else None

    def take_worker_faults(self) -> dict[str, str]:
        """Return the fault of each worker that kills what others commit, by worker id."""
        faults = {}
        for key, streak in list(self._streaks.items()):
            if streak.valid_count >= _FAULTY_INPUT_COUNT:
                del self._streaks[key]
                faults[key[1]] = (
                    "inputs that succeeded on other workers lost their executors: "
                    f"{streak.failure.format_error()}"
                )
        return faults

    def forget_positions(self, positions: BitMap) -> None:
        for position in positions & self.positions:
            self.positions.remove(position)
            del self._latest_kills[position]
            self._counted_ids.pop(position, None)
