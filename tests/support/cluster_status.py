"""A synthetic status of a large running cluster."""

from headrace.protocol.messages.job import WorkerSpec
from headrace.protocol.messages.outcome import ErrorEntry
from headrace.protocol.messages.reports import StageCounters
from headrace.protocol.messages.status import ClusterStatus, JobStatus, StageStatus, WorkerStatus
from headrace.units import GIB


def build_worker(worker_id, used_bytes=4 * GIB, fault=None, job_id="weekly"):
    spec = WorkerSpec(worker_id=worker_id, address="node:7401", memory_bytes=16 * GIB, cpu_count=4)
    return WorkerStatus(
        spec=spec,
        used_bytes=used_bytes,
        peak_bytes=used_bytes,
        leased_count=8,
        fault=fault,
        job_id=job_id,
    )


def build_stage(name, busy_share=0.9, blocked_share=0.04):
    return StageStatus(
        name=name,
        resources={},
        executor_count=900,
        busy_share=busy_share,
        starved_share=1 - busy_share - blocked_share,
        blocked_share=blocked_share,
        queued_bytes=3 * GIB,
        expansion=40.0,
        mean_batch_rows=64.0,
        counters=StageCounters(executor_s=100.0, busy_s=100 * busy_share),
    )


def build_error(position, text):
    names = ("input_id", "uri", "stage", "error_type", "message", "traceback")
    return ErrorEntry(position=position, attempt_count=2, **dict.fromkeys(names, text))


def build_job(**overrides):
    fields = {
        "job_id": "weekly",
        "state": "running",
        "table_uri": "s3://studio/embeddings",
        "input_count": 40_000_000,
        "committed_count": 10_000_000,
        "remaining_count": 30_000_000,
        "row_count": 1_500_000_000,
        "worker_count": 300,
        "elapsed_s": 21_600.0,
        "inputs_per_s": 463.0,
        "eta_s": 64_800.0,
        "stages": [build_stage("embed")],
        "bottleneck": "Stage 'embed' is the bottleneck: add slots with resource 'model'.",
    }
    return JobStatus(**fields | overrides)


def build_cluster_status():
    return ClusterStatus([build_worker(f"worker-{index}") for index in range(300)], [build_job()])
