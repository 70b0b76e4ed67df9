"""Applies the steps of a scenario and records every reply."""

import itertools
import os
import subprocess
import sys
import time
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path

import msgspec

import headrace as hr
from benchmarks.promise_check import service, stages
from benchmarks.promise_check.events import append_event, read_events
from benchmarks.promise_check.scenarios import Scenario, Step

# Shorter than the pauses to inject, so that a pause that counts as a timeout is detected.
STAGE_TIMEOUT_S = 5
_KILL_DELAY_FACTOR = 1.04
_FIRST_KILL_DELAY_S = 0.3
_POLL_INTERVAL_S = 0.1


def run_scenario(client: hr.Client, root_uri: str, directory: Path, scenario: Scenario) -> None:
    """Apply the steps that are not recorded as ended."""
    with ThreadPoolExecutor(len(scenario)) as pool:
        futures = [
            pool.submit(TableClient(client, root_uri, directory / name).apply_steps, steps)
            for name, steps in scenario.items()
        ]
    for future in futures:
        future.result()


def build_pipeline(root_uri: str, table_name: str, step: Step) -> hr.Pipeline:
    resize, embedder = stages.resize_frame, stages.Embedder
    if step.workload == "large-batches":
        resize, embedder = stages.tile_frame, stages.LargeBatchEmbedder
    pipeline = (
        hr.read_manifest(f"{root_uri}/{step.manifest_name}", id_column="id")
        .fetch()
        .flat_map(stages.decode_clip, name="decode", timeout_s=STAGE_TIMEOUT_S)
        .filter(stages.select_frame, name="select")
    )
    if step.workload == "ordered":
        pipeline = pipeline.flat_map(stages.FrameCounter, name="count")
    pipeline = pipeline.map(resize, name="resize")
    if step.workload == "service":
        pipeline = pipeline.map(
            stages.ServiceCaller,
            name="call",
            fn_constructor_args=(os.environ[service.URL_VARIABLE],),
            max_concurrency=service.MAX_CONCURRENCY,
            timeout_s=STAGE_TIMEOUT_S,
        )
    pipeline = pipeline.map_batches(
        embedder,
        name="embed",
        resources={"model": 1},
        fn_constructor_args=(table_name, step.model_version),
    )
    if step.workload == "ordered":
        windows = pipeline.window(stages.WINDOW_SIZE, stages.WINDOW_STRIDE, name="window")
        pipeline = windows.flat_map_groups(stages.hash_windows, name="hash")
    # Defaults are omitted, here and in `submit`, because the earlier release lacks the options.
    options = {"on_change": "reprocess"} if step.model_version else {}
    return pipeline.write_delta(f"{root_uri}/{table_name}", **options)


class TableClient:
    """Writes the table that has the name of `directory`, and records in that directory."""

    def __init__(self, client: hr.Client, root_uri: str, directory: Path) -> None:
        directory.mkdir(exist_ok=True)
        self._client = client
        self._root_uri = root_uri
        self._directory = directory
        self._record_path = directory / "client.jsonl"

    def apply_steps(self, steps: list[Step]) -> None:
        try:
            for index in range(len(read_events(self._record_path, "step_ended")), len(steps)):
                step = steps[index]
                time.sleep(step.delay_s)
                if len(read_events(self._record_path, "step_started")) == index:
                    append_event(self._record_path, "step_started")
                if step.is_deletion:
                    self._delete_inputs(step.find_affected_ids(steps[index - 1]))
                else:
                    self._run_job(index, step)
                append_event(self._record_path, "step_ended")
                self._wait_for_snapshot(index + 1)
        except Exception as error:
            append_event(self._record_path, "exception", message=repr(error))
            raise

    def _run_job(self, step_index: int, step: Step) -> None:
        submissions = read_events(self._record_path, "submitted")
        if submissions and submissions[-1]["step_index"] == step_index:
            job = self._client.get_job(submissions[-1]["job_id"])
        else:
            pipeline = build_pipeline(self._root_uri, self._directory.name, step)
            options = {"priority": step.priority} if step.priority else {}
            job = self._client.submit(pipeline, **options)
            append_event(self._record_path, "submitted", step_index=step_index, job_id=job.job_id)

        def record_reply(kind: str, reply: msgspec.Struct) -> None:
            fields = msgspec.to_builtins(reply) | {"recent_errors": None, "step_index": step_index}
            append_event(self._record_path, kind, **fields | {"time_s": time.time()})

        job.wait(
            on_status=lambda reply: record_reply("status", reply),
            on_log=lambda reply: record_reply("log", reply),
        )

    def _delete_inputs(self, input_ids: set[str]) -> None:
        """Run `headrace delete`, and kill it after a growing delay until it succeeds."""
        table_uri = f"{self._root_uri}/{self._directory.name}"
        command = [sys.executable, "-m", "headrace", "delete", table_uri, *sorted(input_ids)]
        for attempt_index in itertools.count():
            delay_s = _FIRST_KILL_DELAY_S * _KILL_DELAY_FACTOR**attempt_index
            try:
                subprocess.run(command, timeout=delay_s, check=True)
            except subprocess.TimeoutExpired:
                append_event(self._record_path, "deletion_killed", delay_s=delay_s)
                command.append("--missing-ok")  # The killed command may have committed.
            else:
                return

    def _wait_for_snapshot(self, ended_count: int) -> None:
        """Return once the reader has seen the table as the last of `ended_count` steps left it."""
        while not (self._directory / f"observed-{ended_count}").exists():
            time.sleep(_POLL_INTERVAL_S)
