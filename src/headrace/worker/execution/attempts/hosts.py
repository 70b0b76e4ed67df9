"""Chooses the worker on which the rows of an attempt converge before an ordered stage."""

from collections import Counter
from collections.abc import Iterable

from headrace.protocol.messages.control import Peer
from headrace.worker.execution.attempts.attempt import Attempt


class HostSelector:
    """An attempt gets the host for which the fewest others per slot still have rows here.

    It gets it when its first rows are routed, because the load may change while the input waits.
    """

    def __init__(self, own_peer: Peer, stage_indexes: Iterable[int]) -> None:
        self._own_peer = own_peer
        # By stage index: the slots of each host. Among equally loaded hosts, the first is next.
        self._hosts = {index: {own_peer: 1} for index in stage_indexes}
        self._loads: Counter[tuple[int, Peer]] = Counter()
        # Whether no worker can run one of the stages.
        self.lacks_host = False
        # `AssignPeers.host_slot_count`.
        self.slot_count = 0

    def set_hosts(self, hosts: dict[int, list[tuple[Peer, int]]], slot_count: int) -> None:
        """A stage without a host keeps its previous ones, for the attempts that have started."""
        self.lacks_host, self.slot_count = not all(hosts.values()), slot_count
        for index, previous in self._hosts.items():
            peers = dict(hosts.get(index, [(self._own_peer, 1)]))
            if peers and peers != previous:
                self._hosts[index] = peers

    def count_hosts(self, stage_index: int) -> int:
        return len(self._hosts.get(stage_index, ()))

    def update_loads(self, attempts: Iterable[Attempt]) -> None:
        """`attempts` have rows on this worker. They are read only if there is a choice."""
        if any(len(peers) > 1 for peers in self._hosts.values()):
            self._loads = Counter(item for a in attempts for item in (a.hosts or {}).items())

    def assign_hosts(self, attempt: Attempt) -> dict[int, Peer]:
        """Return `attempt.hosts`, which the first call sets."""
        if attempt.hosts is None:
            attempt.hosts, previous = {}, None
            for index in self._hosts:
                host = attempt.get_required_host(index) or self._select_host(index, previous)
                attempt.hosts[index] = host
                previous = None if host == self._own_peer else host
                self._loads[index, host] += 1
        return attempt.hosts

    def _select_host(self, stage_index: int, previous: Peer | None) -> Peer:
        """Rows stay on the host of the previous ordered stage if they can."""
        peers = self._hosts[stage_index]
        if previous is not None and previous in peers:
            return previous
        host = min(peers, key=lambda peer: self._loads[stage_index, peer] / peers[peer])
        peers[host] = peers.pop(host)
        return host
