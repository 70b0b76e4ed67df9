"""The substitutes for controls while none can reach a stage: probes, and a sample of new inputs."""

from pyroaring import BitMap

from headrace.coordinator.attribution.held_inputs import HeldInputs
from headrace.coordinator.scheduling.leases import LeaseTable

_PROBE_COUNT = 3
# The sample covers all of the manifest, whose start may be invalid.
_SAMPLE_COUNT = 100


class Probes:
    """A probe is a held input that runs alone in a healthy executor. One runs at a time."""

    def __init__(self, leases: LeaseTable, retried: BitMap) -> None:
        self.position: int | None = None
        # The probes that have failed since the stage was last seen to work.
        self.failed_positions: list[int] = []
        self._leases = leases
        self._retried = retried
        self._sample: BitMap | None = None

    @property
    def is_running(self) -> bool:
        return self.position is not None and self.position in self._leases.leased

    @property
    def has_enough_failures(self) -> bool:
        return len(self.failed_positions) >= _PROBE_COUNT

    def has_successful_calls(self, inputs: HeldInputs) -> bool:
        """Return whether other rows of the latest probe succeeded, so that the stage is up."""
        histories = filter(None, map(inputs.histories.get, self.failed_positions[-1:]))
        return any(history.follows_success for history in histories)

    def select_probe(self, inputs: HeldInputs) -> BitMap:
        """Return the position of the next probe, unless one is running."""
        if self.is_running or not inputs.waiting:
            return BitMap()
        self.position = min(
            inputs.waiting,
            key=lambda key: (self.failed_positions.count(key), inputs.histories[key].attempt_count),
        )
        return BitMap([self.position])

    def select_sample(self) -> BitMap:
        """Return the inputs of the sample that have yet to be leased, and probes that were lost."""
        leases = self._leases
        if leases.available_count <= _SAMPLE_COUNT:
            return leases.available.copy()
        if self._sample is None:
            self._sample = leases.select_sample(_SAMPLE_COUNT)
        return (self._sample | self._retried[:_SAMPLE_COUNT]) & leases.available

    def is_exhausted(self, held_positions: BitMap) -> bool:
        """Return whether all probes and the sample have failed, and nothing else may succeed."""
        leases, probed = self._leases, BitMap(self.failed_positions)
        return (
            self.has_enough_failures
            and (len(probed) >= _PROBE_COUNT or held_positions <= probed)
            and not (leases.leased or leases.exclusive or self.select_sample())
        )
