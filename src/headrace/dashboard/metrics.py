"""The cluster status in the Prometheus text format."""

from collections.abc import Iterator, Sequence
from dataclasses import dataclass
from operator import attrgetter
from typing import get_args

from msgspec.structs import replace
from prometheus_client import generate_latest
from prometheus_client.core import CounterMetricFamily, GaugeMetricFamily, Metric

from headrace.protocol.messages.status import (
    INCIDENT_KINDS,
    ClusterStatus,
    EventKind,
    JobState,
    JobStatus,
    TableStatus,
)

CONTENT_TYPE = "text/plain; version=0.0.4; charset=utf-8"

# Each entry is a name, an attribute of the status and a description. `_total` marks a counter.
_JOB_METRICS = [
    ("inputs", "input_count", "Rows in the manifest."),
    ("error_inputs", "error_count", "Inputs with an error entry."),
    ("skipped_inputs", "skipped_count", "Inputs that had an outcome before the job."),
    ("changed_inputs", "changed_count", "Inputs whose earlier outcome the job replaces."),
    ("repeated_inputs_total", "repeated_count", "Started inputs that ran again after a fault."),
    ("waiting", "is_waiting", "1 while the job waits for a service, a store or a worker."),
    ("workers", "worker_count", "Workers that serve the job."),
    ("peak_memory_ratio", "peak_memory_share", "The highest ratio of memory to budget."),
    ("remaining_inputs", "remaining_count", "Inputs that an unfinished job has yet to process."),
    ("unscanned_shards", "unscanned_count", "Shards whose inputs are not all known yet."),
    ("elapsed_seconds", "elapsed_s", "Running time."),
    ("eta_seconds", "eta_s", "Estimated time until the job ends."),
]
_COMMIT_METRICS = [
    ("committed_inputs_total", "committed_count", "Inputs whose output is committed."),
    ("rows_total", "row_count", "Committed output rows."),
]
_TABLE_METRICS = [
    item for item in _JOB_METRICS + _COMMIT_METRICS if item[1] in TableStatus.__struct_fields__
]
_STAGE_METRICS = [
    ("executors", "executor_count", "Running executors."),
    ("queued_bytes", "queued_bytes", "Bytes that wait for the stage."),
    ("executor_seconds_total", "counters.executor_s", "Executor time."),
    ("busy_seconds_total", "counters.busy_s", "Executor time spent in the stage."),
    ("starved_seconds_total", "counters.starved_s", "Executor time spent waiting for input."),
    ("blocked_seconds_total", "counters.blocked_s", "Executor time spent under backpressure."),
    ("batches_total", "counters.batch_count", "Processed batches."),
    ("input_rows_total", "counters.input_rows", "Consumed rows."),
    ("input_bytes_total", "counters.input_bytes", "Consumed bytes."),
    ("output_rows_total", "counters.output_rows", "Produced rows."),
    ("output_bytes_total", "counters.output_bytes", "Produced bytes."),
]
_CIRCUIT_METRICS = [("held_inputs", "held_input_count", "Inputs held while the stage is down.")]
_WORKER_METRICS = [
    ("memory_budget_bytes", "spec.memory_bytes", "The memory budget."),
    ("memory_used_bytes", "used_bytes", "Memory charged to the budget."),
    ("memory_peak_bytes", "peak_bytes", "The most memory charged to the budget."),
    ("leased_inputs", "leased_count", "Inputs leased to the worker."),
]


def render_metrics(status: ClusterStatus) -> bytes:
    """Return the body of `/metrics`."""
    return generate_latest(_StatusCollector(status))


@dataclass
class _StatusCollector:
    status: ClusterStatus

    def collect(self) -> Iterator[Metric]:
        workers, jobs = self.status.workers, list(map(_clear_backlog, self.status.jobs))
        fault_count = sum(worker.fault is not None for worker in workers)
        is_active = not self.status.is_standby
        yield GaugeMetricFamily("headrace_coordinator_active", "0 for a standby.", is_active)
        yield GaugeMetricFamily("headrace_workers", "Connected workers.", len(workers))
        yield GaugeMetricFamily("headrace_faulty_workers", "Workers with a fault.", fault_count)
        states = GaugeMetricFamily("headrace_jobs", "Jobs by state.", labels=["state"])
        for state in get_args(JobState):
            states.add_metric([state], sum(job.state == state for job in jobs))
        yield states
        desired = GaugeMetricFamily(
            "headrace_desired_workers", "Workers that the jobs can use.", labels=["resource"]
        )
        for resource, count in self.status.desired_workers.items():
            desired.add_metric([resource], count)
        yield desired
        job_rows = [([job.job_id], job) for job in jobs]
        current = [job for job in jobs if not _has_saved_counts(job)]
        table_rows = [([job.job_id, uri], t) for job in current for uri, t in job.tables.items()]
        stage_rows = [([job.job_id, stage.name], stage) for job in current for stage in job.stages]
        circuit_rows = [
            ([job.job_id, circuit.stage], circuit) for job in jobs for circuit in job.open_circuits
        ]
        worker_rows = [([worker.spec.worker_id], worker) for worker in workers]
        yield from _build_families("job", _JOB_METRICS, ["job_id"], job_rows)
        current_rows = [([job.job_id], job) for job in current]
        yield from _build_families("job", _COMMIT_METRICS, ["job_id"], current_rows)
        yield from _build_event_families(jobs)
        yield from _build_families("table", _TABLE_METRICS, ["job_id", "table"], table_rows)
        yield from _build_families("stage", _STAGE_METRICS, ["job_id", "stage"], stage_rows)
        yield from _build_families("stage", _CIRCUIT_METRICS, ["job_id", "stage"], circuit_rows)
        yield from _build_families("worker", _WORKER_METRICS, ["worker_id"], worker_rows)


def _has_saved_counts(job: JobStatus) -> bool:
    """They lag until a successor has read the table, and Prometheus would see a reset."""
    return job.state in ("queued", "starting") and "coordinator_changed" in job.event_counts


def _clear_backlog(job: JobStatus) -> JobStatus:
    """The status of an ended job shows where it has stopped, but no worker will do the rest."""
    if not job.has_ended:
        return job
    stages = [replace(stage, executor_count=0, queued_bytes=0) for stage in job.stages]
    tables = {uri: replace(table, remaining_count=0) for uri, table in job.table_statuses.items()}
    job = replace(job, remaining_count=0, unscanned_count=0, worker_count=0, eta_s=None)
    return replace(job, stages=stages, table_statuses=tables)


def _build_event_families(jobs: list[JobStatus]) -> Iterator[Metric]:
    labels = ["job_id", "kind"]
    events = CounterMetricFamily("headrace_job_events_total", "Events by kind.", labels=labels)
    ongoing = GaugeMetricFamily("headrace_job_incidents", "Ongoing incidents.", labels=labels)
    for job in jobs:
        # A counter must exist at 0, or `increase` misses its first event.
        for kind in get_args(EventKind):
            events.add_metric([job.job_id, kind], job.event_counts.get(kind, 0))
        for kind in INCIDENT_KINDS:
            ongoing.add_metric([job.job_id, kind], job.ongoing_incidents.count(kind))
    yield from (events, ongoing)


def _build_families(
    subsystem: str,
    metrics: list[tuple[str, str, str]],
    label_names: list[str],
    rows: Sequence[tuple[list[str], object]],
) -> Iterator[Metric]:
    for name, attribute, description in metrics:
        family_type = CounterMetricFamily if name.endswith("_total") else GaugeMetricFamily
        family = family_type(f"headrace_{subsystem}_{name}", description, labels=label_names)
        for label_values, status in rows:
            if (value := attrgetter(attribute)(status)) is not None:
                family.add_metric(label_values, value)
        yield family
