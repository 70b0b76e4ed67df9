"""Intervals that grow with the cluster, so that request rates do not. See journal/scaling.md."""

from headrace.protocol.messages.control import HEARTBEAT_INTERVAL_S, MIN_BUNDLE_AGE_S

MAX_HEARTBEATS_PER_S = 512
# Below the silence after which a closed connection counts as timed out.
MAX_HEARTBEAT_INTERVAL_S = 2.0
MAX_BUNDLES_PER_S = 64
MAX_ENDING_BUNDLES_PER_S = 256


def compute_heartbeat_interval(worker_count: int) -> float:
    interval_s = _round_worker_count(worker_count, bit_count=1) / MAX_HEARTBEATS_PER_S
    return min(max(HEARTBEAT_INTERVAL_S, interval_s), MAX_HEARTBEAT_INTERVAL_S)


def compute_min_bundle_age(worker_count: int, *, is_ending: bool) -> float:
    bundles_per_s = MAX_ENDING_BUNDLES_PER_S if is_ending else MAX_BUNDLES_PER_S
    # Coarser steps would delay commits, and make a lost worker discard more.
    return max(MIN_BUNDLE_AGE_S, _round_worker_count(worker_count, bit_count=3) / bundles_per_s)


def _round_worker_count(worker_count: int, bit_count: int) -> int:
    """Round up to `bit_count` significant bits, because every worker is told of each change."""
    step = 1 << max(worker_count.bit_length() - bit_count, 0)
    return -(-worker_count // step) * step
