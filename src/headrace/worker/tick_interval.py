"""How often a worker samples its executors. See journal/archive-efficiency.md."""

from headrace.protocol.messages.control import HEARTBEAT_INTERVAL_S
from headrace.worker.context import RunContext
from headrace.worker.events import TICK_INTERVAL_S
from headrace.worker.execution.pools.pool import Pool

# Between a decoder's calls the CPU caches are cold, and a tick takes 2 ms. That is 0.2% of this.
_CORE_S_PER_TICK = 1.0
_MIN_BUSY_SHARE = 0.8
_MIN_FREE_MEMORY_SHARE = 0.25
_MIN_TICKS_PER_TIMEOUT = 20


def compute_tick_interval(context: RunContext, pools: list[Pool]) -> float:
    """Exceed `TICK_INTERVAL_S` only if ticks take CPU time from stages, and nothing awaits one."""
    spec = context.spec
    timeout_s = min([stage.timeout_s for stage in context.stages])
    interval_s = min(
        _CORE_S_PER_TICK / spec.cpu_count, timeout_s / _MIN_TICKS_PER_TIMEOUT, HEARTBEAT_INTERVAL_S
    )
    is_steady = (
        interval_s > TICK_INTERVAL_S
        and not context.is_draining
        # The parts of the last inputs can keep all workers busy for minutes.
        and not (context.is_out_of_inputs and not any(s.is_splittable for s in context.stages))
        and context.ledger.available_bytes > _MIN_FREE_MEMORY_SHARE * spec.memory_bytes
        and sum([pool.monitor.meter.cpu_rate for pool in pools]) > _MIN_BUSY_SHARE * spec.cpu_count
        and not any(map(_is_changing, pools))
    )
    return interval_s if is_steady else TICK_INTERVAL_S


def _is_changing(pool: Pool) -> bool:
    return pool.is_plan_changing or bool(pool.suspects or pool.detached or pool.spares)
