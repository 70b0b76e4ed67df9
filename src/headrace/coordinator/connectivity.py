"""Decides when the coordinator reaches so few workers that a standby should take over."""

from msgspec import Struct

# A coordinator waits this long for workers. It doubles with each term in which none arrived, so
# that the coordinators of a cluster without workers rarely alternate.
MIN_ISOLATION_TIMEOUT_S = 15.0
MAX_ISOLATION_TIMEOUT_S = 600.0


class Connectivity(Struct, frozen=True):
    """What a coordinator passes to its successor, in the lease."""

    worker_count: int = 0
    isolation_timeout_s: float = MIN_ISOLATION_TIMEOUT_S


class ConnectivityMonitor:
    def __init__(self, predecessor: Connectivity, start_time_s: float) -> None:
        self.connectivity = self._predecessor = predecessor
        self._deadline_s = start_time_s + predecessor.isolation_timeout_s
        self._peak_count = 0

    def check_isolation(
        self, worker_count: int, timed_out_count: int, time_s: float, lost_count: int = 0
    ) -> bool:
        """Update `connectivity`, and return whether a standby should take over.

        It should if most workers have timed out. After a timeout, it also should if no worker is
        connected, if most of the predecessor's workers have not arrived, or if most are lost,
        because a firewall's reset looks like a worker's exit. That timeout starts again while more
        workers arrive than ever before, because a successor would need as long to accept them.
        """
        if worker_count > self._peak_count:
            self._peak_count = worker_count
            self._deadline_s = max(self._deadline_s, time_s + MIN_ISOLATION_TIMEOUT_S)
        timeout_s = min(2 * self._predecessor.isolation_timeout_s, MAX_ISOLATION_TIMEOUT_S)
        if (
            2 * worker_count >= max(self._predecessor.worker_count, 1)
            and worker_count >= lost_count
        ):
            self._predecessor, timeout_s = Connectivity(), MIN_ISOLATION_TIMEOUT_S
            self._deadline_s = time_s + timeout_s
        self.connectivity = Connectivity(worker_count, timeout_s)
        return timed_out_count > worker_count or time_s >= self._deadline_s
