"""Holds back outcomes that replace rows, so that each file is rewritten about once per job."""

from collections.abc import Iterable

from pyroaring import BitMap

from headrace.protocol.messages.outcome import Bundle, ErrorEntry
from headrace.protocol.messages.rewrite import ReplacementGroup
from headrace.units import KIB

# A bundle that is committed in parts is copied once. Such copies may add this share to the bytes of
# the files that are replaced. See journal/table-rewrites.md.
MAX_SPLIT_SHARE = 0.1
# No bundle is split once the remaining inputs are fewer than this share of the held ones.
_MIN_REMAINING_SHARE = 0.25
# Unfinished groups are rewritten at this rate, so that a small table's progress is saved often.
EARLY_REWRITE_BYTES_PER_S = 64 * KIB
# The coordinator decodes the ids of all inputs of a commit.
MAX_COMMIT_INPUT_COUNT = 1_000_000


class ReplacementBuffer:
    """The accepted outcomes of `groups`. Those of a group are committed when it has them all.

    The caller keeps `outstanding`, the table's positions without an accepted outcome, up to date.
    """

    def __init__(
        self, groups: list[ReplacementGroup], outstanding: BitMap, *, is_recovered: bool = False
    ) -> None:
        self._groups = groups
        self._outstanding = outstanding
        self.grouped_positions = _unite_positions(groups)
        self.held_positions = BitMap()
        self._bundles: list[Bundle] = []
        self._errors: list[ErrorEntry] = []
        self._split_allowance_bytes = 0.0
        self._last_flush_s = 0.0
        # A restart loses uncommitted copies, so repeating them could prevent every commit.
        self._upcoming_groups = [] if is_recovered else groups

    def add_bundle(self, bundle: Bundle) -> None:
        """Hold the part of `bundle` that is in `grouped_positions`."""
        self._bundles.append(bundle)
        self.held_positions |= bundle.positions & self.grouped_positions

    def add_error(self, entry: ErrorEntry) -> None:
        self._errors.append(entry)
        self.held_positions.add(entry.position)

    def take_outcomes(
        self, elapsed_s: float, *, is_urgent: bool
    ) -> tuple[list[Bundle], list[ErrorEntry]]:
        """Remove and return the outcomes that are due, or with `is_urgent` as many as possible."""
        if not (self.held_positions and (positions := self._select_due(elapsed_s, is_urgent))):
            return [], []
        held = self.held_positions
        held -= positions
        bundles = [
            b.select_inputs(positions) for b in self._bundles if b.positions.intersect(positions)
        ]
        errors = [entry for entry in self._errors if entry.position in positions]
        self._bundles = [bundle for bundle in self._bundles if bundle.positions.intersect(held)]
        self._errors = [entry for entry in self._errors if entry.position in held]
        return bundles, errors

    def take_upcoming_positions(self) -> BitMap:
        """Return, once, the inputs of the first commit, so that its copies overlap their stages."""
        groups, self._upcoming_groups, positions = self._upcoming_groups, [], BitMap()
        for group in groups:
            if len(positions) + len(group.positions) > MAX_COMMIT_INPUT_COUNT:
                break
            positions |= group.positions
        return (positions & self._outstanding) | (positions & self.held_positions)

    def _select_due(self, elapsed_s: float, is_urgent: bool) -> BitMap:
        held = self.held_positions
        finished: list[ReplacementGroup] = []
        unfinished: list[ReplacementGroup] = []
        input_count = 0
        for group in self._groups:
            if input_count < MAX_COMMIT_INPUT_COUNT and group.positions.intersect(held):
                input_count += group.positions.intersection_cardinality(held)
                is_unfinished = group.positions.intersect(self._outstanding)
                (unfinished if is_unfinished else finished).append(group)
        early_bytes = EARLY_REWRITE_BYTES_PER_S * (elapsed_s - self._last_flush_s)
        is_full = input_count >= MAX_COMMIT_INPUT_COUNT
        if is_urgent or (is_full and not finished) or _sum_sizes(unfinished) <= early_bytes:
            self._last_flush_s = elapsed_s
            return held & _unite_positions(finished + unfinished)

        positions = held & _unite_positions(finished)
        split_bytes = sum(
            file.size_bytes
            for bundle in self._bundles
            # A bundle that is not held whole has been counted when it was first split.
            if bundle.positions <= held
            and 0 < bundle.positions.intersection_cardinality(positions) < len(bundle.positions)
            for file in bundle.files
        )
        allowance_bytes = self._split_allowance_bytes + MAX_SPLIT_SHARE * _sum_sizes(finished)
        is_ending = len(self._outstanding) < _MIN_REMAINING_SHARE * len(held)
        if split_bytes > (0 if is_ending else allowance_bytes) and not is_full:
            return BitMap()
        self._split_allowance_bytes = allowance_bytes - split_bytes
        return positions


def _unite_positions(groups: Iterable[ReplacementGroup]) -> BitMap:
    return BitMap.union(BitMap(), BitMap(), *(group.positions for group in groups))


def _sum_sizes(groups: Iterable[ReplacementGroup]) -> int:
    return sum(group.size_bytes for group in groups)
