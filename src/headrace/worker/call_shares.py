"""This worker's shares of each stage's `max_concurrency`, and when it may use them."""

import math

from headrace.protocol.messages.control import DISCONNECTION_TIMEOUT_S, SHARE_GRACE_S


class CallShares:
    def __init__(self) -> None:
        # By stage index.
        self.limits: dict[int, int] = {}
        # The latest `AssignPeers.disabled_indexes`.
        self.disabled_indexes: frozenset[int] = frozenset()
        self._expiry_s = math.inf
        self._suspended_until_s = -math.inf
        self._lease_expiry_s = math.inf

    def are_valid(self, now_s: float) -> bool:
        return self._suspended_until_s <= now_s < min(self._expiry_s, self._lease_expiry_s)

    def record_disconnection(self, now_s: float) -> None:
        """Keep the shares for a while, so that calls go on until a standby has taken over."""
        grace_s = 0.0 if now_s < self._suspended_until_s else SHARE_GRACE_S
        self._expiry_s, self._suspended_until_s = min(self._expiry_s, now_s + grace_s), -math.inf

    def record_overdue_lease(self, overdue_s: float, now_s: float) -> None:
        """A successor reuses the shares of a coordinator that cannot renew its lease."""
        self._lease_expiry_s = now_s - overdue_s + SHARE_GRACE_S if overdue_s else math.inf

    def record_reconnection(self, now_s: float) -> None:
        if now_s >= min(self._expiry_s, self._lease_expiry_s):
            self.limits, self.disabled_indexes = {}, frozenset()
        self._expiry_s = self._lease_expiry_s = math.inf

    def record_pause(self, now_s: float) -> None:
        """Make no call until a connection that was closed during the pause would be noticed."""
        self._suspended_until_s = now_s + DISCONNECTION_TIMEOUT_S
