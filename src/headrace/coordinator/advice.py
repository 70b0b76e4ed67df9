"""The sentence that names the slowest stage, and what the workers' plans say would help."""

import operator
from collections import defaultdict
from collections.abc import Iterable
from itertools import groupby

from headrace.protocol.control import Heartbeat
from headrace.protocol.job import StageSpec
from headrace.protocol.status import StageStatus

SATURATED_BUSY_SHARE = 0.6
MEMORY_LIMITED_SHARE = 0.5
MIN_REPORTED_GAIN = 0.05

# Sums over workers and samples, by stage index and quantity. "plans" counts the workers that run
# the stage, "limited" those that it limits, and the other quantities are the gains of the latter.
GainTotals = dict[tuple[int, str], float]

_CORE, _MEMORY, _SLOT = "add a core", "add memory", "add a slot of "


def add_gains(previous: GainTotals, heartbeats: Iterable[Heartbeat]) -> GainTotals:
    totals = defaultdict(float, previous)
    for heartbeat in heartbeats:
        if (gains := heartbeat.gains) is None:
            continue
        for index, report in enumerate(heartbeat.stages):
            totals[index, "plans"] += report.executor_count > 0 or index == gains.limiting_stage
        index = gains.limiting_stage
        totals[index, "limited"] += 1
        totals[index, "idle_cores"] += gains.idle_cores
        totals[index, _CORE] += gains.per_core
        totals[index, _MEMORY] += gains.per_gib
        for name, gain in gains.per_slot.items():
            totals[index, f"{_SLOT}{name!r}"] += gain
    return totals


def describe_bottleneck(
    specs: list[StageSpec], stages: list[StageStatus], gains: GainTotals
) -> str:
    """Return the sentence, or "" without data."""
    gains = defaultdict(float, gains)
    busy_shares = _compute_pool_busy_shares(stages)

    def rank_stage(index: int) -> tuple[bool, bool, float, float]:
        # Where workers run different stages, each kind has a limit. The busiest limits the job.
        is_limiting = 2 * gains[index, "limited"] > gains[index, "plans"]
        is_memory_limited = stages[index].memory_limited_share > MEMORY_LIMITED_SHARE
        return is_limiting, is_memory_limited, busy_shares[index], stages[index].busy_share

    index = max(range(len(stages)), key=rank_stage)
    _, is_memory_limited, busy_share, _ = rank_stage(index)
    name = stages[index].name
    if busy_share == 0:
        return ""

    count = gains[index, "limited"] or 1
    means = {key: total / count for (stage, key), total in gains.items() if stage == index}
    remedies = [
        f"{key} ({gain:+.0%}{' per GiB' if key == _MEMORY else ''})"
        for key, gain in sorted(means.items(), key=lambda item: -item[1])
        if key.startswith((_CORE, _MEMORY, _SLOT)) and gain >= MIN_REPORTED_GAIN
    ]
    if is_memory_limited and means.get(_MEMORY, 0) < MIN_REPORTED_GAIN:
        remedies.append(_MEMORY)
    # Executors that share too few cores are far from busy, and only the plans reveal why.
    if max(busy_shares) < SATURATED_BUSY_SHARE and not remedies:
        return f"No stage is saturated: the executors of {name!r} are {busy_share:.0%} busy."
    advice = "add workers"
    if (kind := specs[index].kind) in ("fetch", "write"):
        advice += f" or bandwidth to the {'input' if kind == 'fetch' else 'output'} store"
    if remedies:
        advice += f", or on each worker {' or '.join(remedies)}"
    if means.get("idle_cores", 0) >= 1:
        advice += f". It leaves {means['idle_cores']:.1f} cores of each worker idle"
    return f"Stage {name!r} is the bottleneck, with executors {busy_share:.0%} busy: {advice}."


def _compute_pool_busy_shares(stages: list[StageStatus]) -> list[float]:
    """Fused stages report the same executor times, and their busy shares add up."""
    get_pool_key = operator.attrgetter("counters.executor_s", "counters.starved_s", "blocked_share")
    pools = [list(pool) for _, pool in groupby(stages, key=get_pool_key)]
    return [min(sum(stage.busy_share for stage in pool), 1.0) for pool in pools for _ in pool]
