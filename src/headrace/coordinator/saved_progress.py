"""The counts that a job's status keeps while it has no run, as after a takeover."""

from msgspec.structs import asdict, replace

from headrace.protocol.messages.status import JobStatus, StageStatus


def copy_progress(status: JobStatus, source: JobStatus) -> JobStatus:
    """Return `status` with the counts of `source`, but none of its rates, workers or errors."""
    tables = {uri: replace(table, recent_errors=[]) for uri, table in source.table_statuses.items()}
    return replace(
        status,
        **asdict(replace(source.extract_counts(), recent_errors=[])),
        table_statuses=tables,
        input_count=source.input_count,
        elapsed_s=source.elapsed_s,
        stages=list(map(_clear_activity, source.stages)),
    )


def has_progressed(previous: JobStatus, current: JobStatus) -> bool:
    """Times do not count, because they also grow while a job is idle."""
    previous_counts, current_counts = (
        (status.table_statuses, [stage.counters.output_rows for stage in status.stages])
        for status in (previous, current)
    )
    return previous_counts != current_counts


def _clear_activity(stage: StageStatus) -> StageStatus:
    return replace(
        stage,
        executor_count=0,
        busy_share=0.0,
        starved_share=0.0,
        blocked_share=0.0,
        memory_limited_share=0.0,
        queued_bytes=0,
        silent_s=0.0,
    )
