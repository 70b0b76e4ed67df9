"""A job that is queued while the audit refuses another cluster's large manifest."""

import threading
import time
from contextlib import closing

import pytest

from headrace.coordinator.runtime import run_storage
from headrace.errors import ManifestError
from headrace.protocol.messages.job import JobPosition
from headrace.protocol.messages.source import ManifestSource
from headrace.table.commit.job_order import read_position
from headrace.table.delta.table_store import TableStore
from tests.support.coordinator_harness import build_job_spec
from tests.support.table_runs import TWO_ROWS, run_job


def run_job_after_refused_manifest(table, monkeypatch):
    monkeypatch.setattr(run_storage, "BLOCKING_AUDIT_MAX_INPUT_COUNT", 1)
    position = read_position(TableStore(str(table)), JobPosition(submit_time_s=time.time()))
    (path := table / "manifest.csv").write_text("id,uri\nb,/1\nb,/2\n")
    source = ManifestSource([str(path)], "id")
    spec = build_job_spec(source=source, table_uri=str(table), on_change="keep")
    with (
        pytest.raises(ManifestError),
        closing(run_storage.RunStorage("job", spec, threading.Event())) as storage,
    ):
        storage.commit_progress()
    run_job(table, {"c": TWO_ROWS}, position=position)
