"""The committed inputs that replays can use."""

import heapq
from collections import Counter, deque
from collections.abc import Sequence
from dataclasses import dataclass, field
from itertools import islice

from pyroaring import BitMap

from headrace.coordinator.events import FieldPath
from headrace.protocol.messages.control import CanaryResult
from headrace.protocol.messages.outcome import Bundle, OutputFiles

# The inputs that a table stores for a manifest that lacks them. They follow its last position.
MAX_STORED_INPUT_COUNT = 48
_SAMPLE_COUNT = 16
_RECENT_BUNDLE_COUNT, _MAX_SEARCHED_COUNT = 8, 256
# An input that is lost this often in a row may be what kills its executors.
MAX_LOSS_COUNT = 3
# The same for its workers, which also die by chance.
_MAX_DEATH_COUNT = 10
# A check starts with at most this many inputs.
MAX_FIRST_GROUP_COUNT = 4

# By position.
Outputs = dict[int, OutputFiles]


@dataclass(eq=False)
class Sample:
    """Committed inputs in the order in which they should run."""

    positions: list[int]
    # The number of stored rows, for those that have any.
    row_counts: dict[int, int]
    # Where those rows are. The run's storage has read the others with the table's sample.
    files: dict[int, OutputFiles] = field(default_factory=dict)
    # The fields that have differed between two runs of these inputs on the same workers.
    random_paths: set[FieldPath] = field(default_factory=set)
    # By position: the losses in a row on workers that remained, and those with a worker.
    loss_counts: Counter[int] = field(default_factory=Counter)
    death_counts: Counter[int] = field(default_factory=Counter)
    has_matched: bool = False
    # A whole replay may resume from the parts that another trial's workers have stored.
    may_resume: bool = False
    # The whole outputs that the job's replay has computed so far, in any of its trials.
    replayed_outputs: Outputs = field(default_factory=dict)
    # The inputs of the checks that have found a difference.
    different_positions: set[int] = field(default_factory=set)

    def list_safe_positions(self) -> list[int]:
        return [
            key
            for key in self.order_positions(self.positions, prefers_new=False)
            if self.loss_counts[key] < MAX_LOSS_COUNT and self.death_counts[key] < _MAX_DEATH_COUNT
        ]

    def order_positions(self, positions: list[int], *, prefers_new: bool) -> list[int]:
        """Put last those that were often lost, and with `prefers_new` `different_positions`."""
        prefers_new &= len(self.different_positions) < MAX_FIRST_GROUP_COUNT

        def rank_position(key: int) -> tuple[int, bool]:
            loss_count = self.loss_counts[key] + self.death_counts[key]
            return loss_count // MAX_LOSS_COUNT, prefers_new and key in self.different_positions

        return sorted(positions, key=rank_position)

    def count_first_group(self, positions: list[int], min_row_count: int) -> int:
        """Return how many of `positions` have `min_row_count` rows, or else the maximum."""
        row_count = 0
        for input_count, position in enumerate(positions[:MAX_FIRST_GROUP_COUNT], start=1):
            row_count += self.row_counts.get(position, 0)
            if row_count >= min_row_count:
                return input_count
        return MAX_FIRST_GROUP_COUNT

    def record_outputs(self, results: dict[int, CanaryResult]) -> None:
        outputs = {key: item for key, item in results.items() if isinstance(item, OutputFiles)}
        if outputs.keys() - self.replayed_outputs.keys():
            self.death_counts.clear()  # The other inputs may not even have started.
        self.replayed_outputs.update(outputs)

    def remove_inputs(self, positions: BitMap) -> None:
        """A running trial keeps its inputs, so their files and row counts stay."""
        self.positions = [key for key in self.positions if key not in positions]


class RecentOutputs:
    """The run's own commits, which need no search of the table's index.

    Attributes:
        commit_count: The number of bundles with rows so far.
        outdated_positions: The inputs that have changed since their commit.
        random_paths: Those of all its samples.
    """

    def __init__(self) -> None:
        self.commit_count = 0
        self._bundles: deque[Bundle] = deque(maxlen=_RECENT_BUNDLE_COUNT)
        self.random_paths: set[FieldPath] = set()
        self._loss_counts: Counter[int] = Counter()
        self._death_counts: Counter[int] = Counter()
        self.outdated_positions = BitMap()

    def record_commit(self, bundles: list[Bundle]) -> None:
        for bundle in bundles:
            if any(map(any, bundle.row_counts)):
                self._bundles.append(bundle)
                self.commit_count += 1

    def remove_inputs(self, positions: BitMap) -> None:
        self.outdated_positions |= positions

    def select_sample(self, bundles: Sequence[Bundle] = ()) -> Sample:
        """Return the outputs that have the fewest rows, but some: of `bundles`, or the latest."""
        outputs: list[tuple[int, int, Bundle]] = []
        for bundle in (item for item in reversed(bundles or self._bundles) if item.row_counts):
            row_counts = map(sum, zip(*bundle.row_counts, strict=True))
            pairs = (item for item in zip(row_counts, bundle.positions, strict=True) if item[0])
            pairs = (item for item in pairs if item[1] not in self.outdated_positions)
            outputs += [(count, key, bundle) for count, key in islice(pairs, _MAX_SEARCHED_COUNT)]
        outputs = heapq.nsmallest(_SAMPLE_COUNT, outputs, key=lambda item: item[0])
        row_counts_by_position = {position: row_count for row_count, position, _ in outputs}
        files = {position: bundle.locate_output(position) for _, position, bundle in outputs}
        counts = self._loss_counts, self._death_counts
        return Sample(list(files), row_counts_by_position, files, self.random_paths, *counts)
