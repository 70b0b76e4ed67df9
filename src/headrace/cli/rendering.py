"""Terminal views of jobs and workers."""

import os
import textwrap
import time
from collections import Counter
from collections.abc import Callable, Iterable, Iterator, Sequence
from contextlib import contextmanager
from datetime import datetime, timedelta

from rich.console import Console, Group, RenderableType
from rich.live import Live
from rich.progress_bar import ProgressBar
from rich.table import Table
from rich.text import Text

from headrace.cli.terminal import print_text
from headrace.client.output import escape_control_characters, format_log_record, print_notice
from headrace.protocol.messages.status import (
    ROUTINE_EVENT_KINDS,
    ClusterStatus,
    HistoryEvent,
    JobHistory,
    JobStatus,
    LogRecord,
    StageStatus,
    TableStatus,
)
from headrace.units import format_size

# The interval between progress lines when stderr is not a terminal.
_PROGRESS_INTERVAL_S = 10.0
_SHOWN_EVENT_COUNT = 20
_SHOWN_WORKER_COUNT = 10


@contextmanager
def show_progress() -> Iterator[Callable[[JobStatus], None]]:
    """Yield a function that displays a job's latest status on stderr."""
    console = Console(stderr=True)
    if console.is_interactive:
        with Live(Text("Starting"), console=console, auto_refresh=False, transient=True) as live:
            yield lambda status: live.update(_render_progress(status), refresh=True)
        return
    previous_time_s = time.monotonic()

    def print_progress(status: JobStatus) -> None:
        nonlocal previous_time_s
        if time.monotonic() - previous_time_s >= _PROGRESS_INTERVAL_S:
            previous_time_s = time.monotonic()
            print_notice(f"{_describe_counts(status)}; {_describe_rate(status)}")

    yield print_progress


def print_job(status: JobStatus, *, include_message: bool = True) -> None:
    """Print the progress of a job, or its summary if it has ended."""
    duration = _format_duration(status.elapsed_s)
    print_text(f"Job {status.job_id} {status.displayed_state} after {duration}")
    fields = {
        "Message": status.message if include_message else "",
        "Table": status.table_uri if len(status.tables) == 1 else "",
        "Inputs": _describe_counts(status),
        "Rows": f"{status.row_count:,}",
        "Events": _describe_events(status),
    }
    has_run = any(stage.counters.busy_s for stage in status.stages)
    if has_run:
        fields["Rate"] = _describe_rate(status)
        fields["Memory"] = _describe_memory(status)
        fields["Bottleneck"] = status.bottleneck
    for label, value in fields.items():
        if value:
            print_text(f"  {label:<11} {value}")
    if len(status.tables) > 1:
        for uri, table in status.tables.items():
            print_text(f"  {'Table':<11} {uri}: {_describe_table(table)}")
    if has_run:
        Console().print("", _render_stages(status), "")


def print_history(history: JobHistory) -> None:
    """Print the workers with the highest peaks, and the newest events that are not routine."""
    workers = sorted(history.workers, key=lambda item: -item.peak_bytes / max(item.memory_bytes, 1))
    rows = [
        (item.worker_id, item.state, format_size(item.peak_bytes), format_size(item.memory_bytes))
        for item in workers[:_SHOWN_WORKER_COUNT]
    ]
    if rows:
        Console().print(_render_table(("Worker", "State", "Peak", "Budget"), rows))
    if len(workers) > len(rows):
        print_text(f"{len(workers) - len(rows):,} more workers had lower peaks; see --json.")
    events = [event for event in history.events if event.kind not in ROUTINE_EVENT_KINDS]
    if events:
        print_text("\nEvents:" if len(events) <= _SHOWN_EVENT_COUNT else "\nThe newest events:")
    for event in events[-_SHOWN_EVENT_COUNT:]:
        print_timed_record(convert_event(event))


def convert_event(event: HistoryEvent) -> LogRecord:
    """Return `event` as a line of the job's log."""
    text = event.text
    if event.duration_s is not None:
        tense = "ongoing for" if event.is_ongoing else "lasted"
        text += f" ({tense} {_format_duration(event.duration_s)})"
    if event.repeated_count is None:
        text += "; an unknown number of started inputs run again"
    elif event.repeated_count:
        text += f"; {event.repeated_count:,} started inputs run again"
    return LogRecord(worker_id=event.worker_id, stage=event.stage, text=text, time_s=event.time_s)


def print_timed_record(record: LogRecord) -> None:
    """Print `record` to stdout, with the local time before each line."""
    prefix = f"{datetime.fromtimestamp(record.time_s or time.time()):%Y-%m-%d %H:%M:%S} "
    print_text(textwrap.indent(format_log_record(record), prefix))


def print_cluster(status: ClusterStatus) -> None:
    """Print one line for each worker and each job."""
    worker_rows = [
        (
            worker.spec.worker_id,
            worker.job_id or "",
            format_size(worker.used_bytes),
            format_size(worker.peak_bytes),
            format_size(worker.spec.memory_bytes),
            f"{worker.leased_count:,}",
            worker.fault or ("draining" if worker.is_draining else ""),
        )
        for worker in status.workers
    ]
    job_rows = [
        (
            job.job_id,
            job.displayed_state,
            *(f"{n:,}" for n in (job.committed_count, job.error_count, job.remaining_count)),
            str(job.priority),
            "\n".join(job.tables),
        )
        for job in status.jobs
    ]
    worker_headers = ("Worker", "Job", "Memory", "Peak", "Budget", "Inputs", "Note")
    job_headers = ("Job", "State", "Committed", "Errors", "Remaining", "Priority", "Table")
    Console().print(Text(escape_control_characters(_describe_releases(status))))
    Console().print(
        _render_table(worker_headers, worker_rows) if worker_rows else "No workers are connected."
    )
    Console().print("", _render_table(job_headers, job_rows) if job_rows else Group("No jobs."))


def _describe_releases(status: ClusterStatus) -> str:
    counts = Counter((w.spec.release, w.spec.protocol_version) for w in status.workers)
    lines = [f"Coordinator: Headrace {status.release}, protocol {status.protocol_version}"]
    lines += [
        f"Workers: {count:,} with Headrace {release}, protocol {protocol_version}"
        for (release, protocol_version), count in sorted(counts.items())
    ]
    return "\n".join([*lines, ""])


def _render_progress(status: JobStatus) -> RenderableType:
    total_count = max(status.input_count, 1)
    bars = Table.grid(padding=(0, 2))
    bars.add_row(
        "Inputs",
        ProgressBar(total_count, status.input_count - status.remaining_count, width=30),
        _describe_rate(status),
    )
    bars.add_row(
        "Memory", ProgressBar(1, status.peak_memory_share, width=30), _describe_memory(status)
    )
    heading = Text(f"{status.displayed_state.capitalize()}: {_describe_counts(status)}")
    tables = [
        Text(escape_control_characters(f"{name}: {_describe_table(table)}"))
        for name, table in zip(_list_table_names(status), status.tables.values(), strict=True)
    ]
    return Group(heading, bars, *(tables if len(tables) > 1 else ()), "", _render_stages(status))


def _render_stages(status: JobStatus) -> Table:
    table_names = _list_table_names(status)
    rows = (
        (
            _format_tree_node(stage, table_names),
            f"{stage.executor_count:,}",
            f"{stage.busy_share:.0%}",
            f"{stage.starved_share:.0%}",
            f"{stage.blocked_share:.0%}",
            format_size(stage.queued_bytes),
        )
        for stage in status.stages
    )
    return _render_table(("Stage", "Executors", "Busy", "Starved", "Blocked", "Queued"), rows)


def _list_table_names(status: JobStatus) -> list[str]:
    """Return the URIs of the tables without the directories that all of them share."""
    prefix_length = os.path.commonprefix(list(status.tables)).rfind("/") + 1  # noqa: RUF071
    return [uri[prefix_length:] for uri in status.tables]


def _format_tree_node(stage: StageStatus, table_names: list[str]) -> str:
    indent = "+ " * stage.starts_branch
    label = indent.rjust(2 * stage.fork_count) + stage.name
    outputs = ", ".join(table_names[index] for index in stage.table_indexes)
    return f"{label} -> {outputs}" if outputs else label


def _render_table(headers: Sequence[str], rows: Iterable[Sequence[str]]) -> Table:
    table = Table(box=None, pad_edge=False)
    for header in headers:
        table.add_column(header, overflow="fold")
    for row in rows:
        # Rich would parse a plain string as markup.
        table.add_row(*(Text(escape_control_characters(cell)) for cell in row))
    return table


def _describe_counts(status: JobStatus) -> str:
    job_counts = {
        "of them await their file": status.held_count,
        **{f"held for stage {item.stage}": item.held_input_count for item in status.open_circuits},
        "shards to index": status.unscanned_count,
        "files rewritten": status.finished_rewrite_count,
        "files to rewrite": status.pending_rewrite_count,
    }
    return _describe_inputs(status.extract_counts(), job_counts)


def _describe_table(table: TableStatus) -> str:
    return f"{_describe_inputs(table, {})}; {table.row_count:,} rows"


def _describe_inputs(counts: TableStatus, other_counts: dict[str, int]) -> str:
    # A limit can also leave the entries of changed inputs, which are not skipped.
    are_skipped = counts.skipped_error_count <= counts.skipped_count
    earlier_label = "of them failed earlier" if are_skipped else "failed earlier"
    optional_counts = {
        "skipped": counts.skipped_count,
        earlier_label: counts.skipped_error_count,
        "changed": counts.changed_count,
        "duplicates": counts.duplicate_count,
        "remaining": counts.remaining_count,
        **other_counts,
    }
    parts = [f"{counts.committed_count:,} committed", f"{counts.error_count:,} failed"]
    parts += [f"{count:,} {label}" for label, count in optional_counts.items() if count]
    return ", ".join(parts)


def _describe_events(status: JobStatus) -> str:
    parts = [
        f"{kind.replace('_', ' ')}: {count:,}"
        for kind, count in status.event_counts.items()
        if kind not in ROUTINE_EVENT_KINDS
    ]
    if status.has_uncounted_repeats:
        parts.append(f"inputs run again: unknown, at least {status.repeated_count:,}")
    elif status.repeated_count:
        parts.append(f"inputs run again: {status.repeated_count:,}")
    return ", ".join(parts)


def _describe_rate(status: JobStatus) -> str:
    if status.is_waiting:
        return "waiting"
    rate = f"{status.inputs_per_s:,.1f} inputs/s"
    if status.has_ended or status.eta_s is None:
        return rate
    return f"{rate}, ETA {_format_duration(status.eta_s)}"


def _describe_memory(status: JobStatus) -> str:
    return f"peak {status.peak_memory_share:.0%} of a worker's budget"


def _format_duration(duration_s: float) -> str:
    return f"{duration_s:.1f} s" if duration_s < 60 else str(timedelta(seconds=round(duration_s)))
