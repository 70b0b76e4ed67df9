"""Submits the job and records every reply."""

from pathlib import Path

import msgspec

import headrace as hr
from benchmarks.promise_check import stages
from benchmarks.promise_check.events import append_event, read_events

# Shorter than the pauses to inject, so that a pause that counts as a timeout is detected.
DECODE_TIMEOUT_S = 5


def run_job(root_uri: str, record_directory: Path, workload: str, worker_count: int) -> None:
    """Wait for `worker_count` workers, submit the job unless it is recorded, and wait for it.

    After its success, submit it again, which must skip every input.
    """
    record_path = record_directory / "client.jsonl"
    resize, embedder = stages.resize_frame, stages.Embedder
    if workload == "large-batches":
        resize, embedder = stages.tile_frame, stages.LargeBatchEmbedder
    pipeline = (
        hr.read_manifest(f"{root_uri}/manifest.parquet", id_column="id")
        .fetch()
        .flat_map(stages.decode_clip, name="decode", timeout_s=DECODE_TIMEOUT_S)
        .filter(stages.select_frame, name="select")
        .map(resize, name="resize")
        .map_batches(embedder, name="embed", resources={"model": 1})
        .write_delta(f"{root_uri}/table")
    )
    try:
        client = hr.Client()
        client.wait_for_workers(worker_count)
        if submissions := read_events(record_path, "submitted"):
            job = client.get_job(submissions[0]["job_id"])
        else:
            job = client.submit(pipeline)
            append_event(record_path, "submitted", job_id=job.job_id)
        job.wait(
            on_status=lambda reply: append_event(
                record_path, "status", **msgspec.to_builtins(reply) | {"recent_errors": None}
            ),
            on_log=lambda reply: append_event(record_path, "log", **msgspec.to_builtins(reply)),
        )
        status = client.submit(pipeline).wait()
        append_event(record_path, "resubmitted", **msgspec.to_builtins(status))
    except Exception as error:
        append_event(record_path, "exception", message=repr(error))
        raise
