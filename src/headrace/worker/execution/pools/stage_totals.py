"""The counters of one stage, which can run in its own pool and in those of earlier stages."""

from msgspec.structs import replace

from headrace.protocol.messages.reports import StageCounters, StageReport
from headrace.protocol.status_cell import BACKOFF
from headrace.worker.execution.pools.pool import Pool


class StageTotals:
    def __init__(self, stage_index: int, pools: list[Pool]) -> None:
        self.pools = [pool for pool in pools if pool.stage_index <= stage_index < pool.output_index]
        self._offsets = {pool: stage_index - pool.stage_index for pool in self.pools}
        self._previous = {pool: StageCounters() for pool in self.pools}
        self._totals = StageCounters()

    def build_report(self) -> StageReport:
        """Advance the times by those of the most used pool, so that no counter ever decreases."""
        if not self.pools:
            return StageReport(self._totals)
        current = {pool: self._read_counters(pool) for pool in self.pools}
        pool = max(current, key=lambda pool: current[pool].executor_s)
        self._totals = replace(
            self._totals + (current[pool] - self._previous[pool]),
            output_rows=sum(item.output_rows for item in current.values()),
            output_bytes=sum(item.output_bytes for item in current.values()),
            return_count=sum(item.return_count for item in current.values()),
        )
        self._previous = current
        callers = [
            executor
            for item, offset in self._offsets.items()
            for executor in (*item.executors, *item.detached)
            if executor.tasks and executor.status.activity in (offset, BACKOFF + offset)
            if executor.is_ready and not (executor.waiting_count or item.is_writer)
        ]
        return StageReport(
            self._totals,
            len(pool.executors),
            calling_count=len(callers),
            computing_count=sum(executor.is_computing for executor in callers),
        )

    def _read_counters(self, pool: Pool) -> StageCounters:
        monitor, offset = pool.monitor, self._offsets[pool]
        return replace(
            pool.counters,
            busy_s=monitor.busy_s_by_stage[offset],
            backoff_s=monitor.backoff_s_by_stage[offset],
            return_count=monitor.return_counts[offset],
        )
