"""A cluster of `headrace` processes on loopback, and the comparisons of what its users observe."""

import contextlib
import subprocess
from collections import defaultdict
from pathlib import Path

from deltalake import DeltaTable

import headrace as hr
from tests.support.commands import HEADRACE_COMMAND
from tests.support.node_processes import NodeProcesses

JOB_TIMEOUT_S = 300
_MAX_MESSAGE_LENGTH = 600


class CheckedCluster(NodeProcesses):
    def __init__(self, directory: Path) -> None:
        super().__init__(directory)
        self.table_uri = str(directory / "table")
        self.storage_options = None
        self.violations = []
        self.comparison_count = 0

    def start_nodes(self, worker_count: int = 1, *options: str) -> list[subprocess.Popen]:
        self.start_coordinator()
        workers = [self.start_worker("--cpus=2", *options) for _ in range(worker_count)]
        self.client.wait_for_workers(worker_count, JOB_TIMEOUT_S)
        return workers

    def submit_job(self, stages: hr.Pipeline, **options) -> hr.Job:
        return self.client.submit(stages.write_delta(self.table_uri, **options))

    def run_job(self, promise: str, stages: hr.Pipeline, state="succeeded", **options):
        return self.wait_for_job(promise, self.submit_job(stages, **options), state)

    def wait_for_job(self, promise: str, job: hr.Job, state: str = "succeeded") -> hr.JobStatus:
        with contextlib.suppress(hr.JobFailedError, TimeoutError):
            job.wait(JOB_TIMEOUT_S, on_log=lambda _: None)
        status = job.get_status()
        self.compare_values(f"{promise} ({status.message[:300]!r})", status.state, state)
        if status.state == "succeeded":
            self.compare_values("P1: remaining_count after a success", status.remaining_count, 0)
        return status

    def run_command(self, promise: str, *arguments: str, exit_code: int = 0) -> str:
        result = subprocess.run(
            [*HEADRACE_COMMAND, *arguments],
            cwd=self.directory,
            env=self.environment,
            capture_output=True,
            text=True,
            timeout=JOB_TIMEOUT_S,
        )
        context = f"{promise}: the exit code of {arguments[0]} ({result.stderr[-300:]!r})"
        self.compare_values(context, result.returncode, exit_code)
        return result.stdout

    def read_rows(self, suffix: str = "") -> list[dict]:
        table = DeltaTable(self.table_uri + suffix, storage_options=self.storage_options)
        return table.to_pyarrow_table().to_pylist()

    def read_values(self, suffix: str = "") -> dict[str, list]:
        return group_values(self.read_rows(suffix))

    def compare_values(self, promise: str, actual: object, expected: object) -> None:
        self.comparison_count += 1
        if actual != expected:
            message = f"{promise}: got {actual!r}, expected {expected!r}"
            self.violations.append(message[:_MAX_MESSAGE_LENGTH])

    def compare_outputs(self, promise: str, actual: dict, expected: dict) -> None:
        wrong_ids = sorted(key for key in actual | expected if actual.get(key) != expected.get(key))
        example_id = wrong_ids[0] if wrong_ids else None
        context = f"{promise}: {len(wrong_ids)} inputs differ, such as {example_id}"
        self.compare_values(context, actual.get(example_id), expected.get(example_id))

    def compare_table(self, promise: str, expected: dict[str, list], error_ids=()) -> None:
        self.compare_outputs(promise, self.read_values(), expected)
        self.compare_entries(promise, error_ids)

    def compare_entries(self, promise: str, error_ids=()) -> None:
        actual_ids = sorted(entry["input_id"] for entry in self.read_rows("/_errors"))
        self.compare_values(f"{promise}: the error entries", actual_ids, sorted(error_ids))


def group_values(rows: list[dict]) -> dict[str, list]:
    """Return the column "value" by input id, in the order of `row_index`."""
    values = defaultdict(list)
    for row in sorted(rows, key=lambda row: row["row_index"]):
        values[row["input_id"]].append(row["value"])
    return dict(values)


def build_inputs(input_count: int) -> hr.Pipeline:
    items = [{"id": str(index), "index": index} for index in range(input_count)]
    return hr.from_items(items, id_column="id")
