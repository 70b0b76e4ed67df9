"""The sentence that names the bottleneck, and what the workers' plans say would help."""

import math
import operator
from collections import defaultdict
from collections.abc import Iterable
from itertools import groupby
from typing import NamedTuple

from headrace.protocol.messages.control import Heartbeat
from headrace.protocol.messages.job import StageSpec
from headrace.protocol.messages.status import StageStatus

SATURATED_BUSY_SHARE = 0.6
MEMORY_LIMITED_SHARE = 0.5
MIN_REPORTED_GAIN = 0.05
# A stage is at its `max_concurrency` if, on average, this share of the calls is in flight.
CALL_LIMITED_SHARE = 0.8

# Sums over workers and samples, by stage index and quantity. "plans" counts the workers that run
# the stage, and "limited" counts those whose throughput it limits. The other quantities are the
# idle cores and the predicted gains of the workers that it limits. The totals of whole
# workers have keys of their own.
GainTotals = dict[tuple[int, str], float]

_HEARTBEAT_COUNT, _SUPERVISOR_BUSY = (-1, "heartbeats"), (-1, "supervisor_busy")
_WRITER_COUNT, _WRITER_COMPUTING = (-1, "writers"), (-1, "writer_computing")
_SPLIT_ADVICE = "run several workers on each machine, with `worker --split` or `run --workers`"
_STORE_ADVICE = (
    "the writers wait for the output store or their scratch disk, so add bandwidth or workers"
)

_CORE, _MEMORY, _SLOT = "add a core", "add memory", "add a slot of "


class _StageRank(NamedTuple):
    """The evidence that a stage limits the job, strongest first."""

    is_at_call_limit: bool
    # Most workers that run it predict so. If workers run different stages, several are limiting.
    is_limiting: bool
    is_memory_limited: bool
    pool_busy_share: float
    busy_share: float


def add_gains(previous: GainTotals, heartbeats: Iterable[Heartbeat]) -> GainTotals:
    totals = defaultdict(float, previous)
    for heartbeat in heartbeats:
        totals[_HEARTBEAT_COUNT] += 1
        totals[_SUPERVISOR_BUSY] += heartbeat.supervisor_busy_share
        totals[_WRITER_COUNT] += heartbeat.stages[-1].executor_count
        totals[_WRITER_COMPUTING] += heartbeat.writer_computing_share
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

    def rank_stage(index: int) -> _StageRank:
        stage, max_concurrency = stages[index], specs[index].max_concurrency or math.inf
        # Stages that share too few cores are all far from saturated, but the busiest of them has
        # at least an equal part. Below that, something that the plans do not model is the limit.
        is_loaded = busy_shares[index] >= SATURATED_BUSY_SHARE / len(stages)
        busy_executor_count = stage.busy_share * stage.executor_count
        model_share = max(
            (busy_shares[i] for i, spec in enumerate(specs) if spec.resources and i != index),
            default=0.0,
        )
        return _StageRank(
            # A busy executor has at least one call in flight. A busier model is the limit instead.
            is_at_call_limit=busy_executor_count / max_concurrency
            >= max(CALL_LIMITED_SHARE, model_share),
            is_limiting=is_loaded and 2 * gains[index, "limited"] > gains[index, "plans"],
            is_memory_limited=stage.memory_limited_share > MEMORY_LIMITED_SHARE,
            pool_busy_share=busy_shares[index],
            busy_share=stage.busy_share,
        )

    index = max(range(len(stages)), key=rank_stage)
    spec, rank, busy_share = specs[index], rank_stage(index), busy_shares[index]
    if busy_share == 0:
        return ""
    supervisor_share = min(1.0, gains[_SUPERVISOR_BUSY] / (gains[_HEARTBEAT_COUNT] or 1))
    if supervisor_share >= max(SATURATED_BUSY_SHARE, *busy_shares) and not rank.is_at_call_limit:
        return (
            f"The supervisor of each worker is the bottleneck, at {supervisor_share:.0%} of the "
            f"one core that it can use: {_SPLIT_ADVICE}."
        )
    count = gains[index, "limited"] or 1
    means = {key: total / count for (stage, key), total in gains.items() if stage == index}
    lacks_cores = rank.is_limiting and means.get(_CORE, 0) >= MIN_REPORTED_GAIN
    is_saturated = busy_share >= SATURATED_BUSY_SHARE or rank.is_at_call_limit
    if not (is_saturated or lacks_cores or rank.is_memory_limited):
        index = busy_shares.index(max(busy_shares))
        spec, rank, busy_share, means = specs[index], rank_stage(index), busy_shares[index], {}
        if busy_share < SATURATED_BUSY_SHARE:
            return (
                f"No stage is saturated: the executors of {spec.name!r} are {busy_share:.0%} busy."
            )
    advice = _describe_remedies(spec, rank, means)
    if spec.kind == "write" and not rank.is_memory_limited:
        if 2 * gains[_WRITER_COMPUTING] <= gains[_WRITER_COUNT]:
            advice = _STORE_ADVICE
        elif not lacks_cores:
            advice = f"each worker has one writer, which encodes on one core, so {_SPLIT_ADVICE}"
    # Beside the advice to add a core, idle cores would read as a contradiction.
    if means.get("idle_cores", 0) >= 1 and _CORE not in advice:
        advice += f". It leaves {means['idle_cores']:.1f} cores of each worker idle"
    return f"Stage {spec.name!r} is the bottleneck, with executors {busy_share:.0%} busy: {advice}."


def _describe_remedies(spec: StageSpec, rank: _StageRank, mean_gains: dict[str, float]) -> str:
    remedies = {
        key: f"{key} ({gain:+.0%}{' per GiB' if key == _MEMORY else ''})"
        for key, gain in sorted(mean_gains.items(), key=lambda item: -item[1])
        if key.startswith((_CORE, _MEMORY, _SLOT)) and gain >= MIN_REPORTED_GAIN
    }
    if rank.is_memory_limited:
        remedies.setdefault(_MEMORY, _MEMORY)
    # `max_concurrency` holds for the whole cluster, so more workers would only divide it further.
    limit_advice = f"raise its max_concurrency={spec.max_concurrency}"
    if rank.is_at_call_limit:
        return f"{limit_advice}, if its service allows more calls"
    if spec.max_concurrency and _is_concurrent(spec) and not remedies:
        return f"{limit_advice}, if its calls wait for a service and do not block the event loop"
    worker_advice = f"on each worker {' or '.join(remedies.values())}"
    if _MEMORY in remedies:  # More workers of this size would leave more cores or slots unused.
        return worker_advice
    advice = "add workers"
    if spec.kind == "fetch":
        advice += " or bandwidth to the input store"
    return f"{advice}, or {worker_advice}" if remedies else advice


def _is_concurrent(spec: StageSpec) -> bool:
    return spec.is_async or spec.kind == "fetch"


def _compute_pool_busy_shares(stages: list[StageStatus]) -> list[float]:
    """Fused stages report the same executor times, and their busy shares add up."""
    get_pool_key = operator.attrgetter("counters.executor_s", "counters.starved_s", "blocked_share")
    pools = [list(pool) for _, pool in groupby(stages, key=get_pool_key)]
    return [min(sum(stage.busy_share for stage in pool), 1.0) for pool in pools for _ in pool]
