"""Open bugs of cancellations, drains, refusals and partitions."""

from contextlib import closing
from threading import Event

import pytest
from msgspec.structs import replace
from pyroaring import BitMap

from headrace.coordinator.runtime.run_storage import RunStorage
from headrace.errors import FencedError, ManifestError
from headrace.protocol import control
from headrace.protocol.rewrite import ReplacementGroup
from headrace.protocol.source import ManifestSource
from headrace.units import MIB
from tests.support.coordinator_harness import (
    RUN_ID,
    CoordinatorHarness,
    build_heartbeat,
    build_job_spec,
)
from tests.support.fault_cluster import FaultCluster
from tests.support.table_runs import TWO_ROWS, TableRun


class ReplacingHarness(CoordinatorHarness):
    """All inputs have rows in one large file."""

    def _build_snapshot(self, job_id):
        group = ReplacementGroup(BitMap(range(self.input_count)), 100 * MIB)
        return replace(super()._build_snapshot(job_id), replacement_groups=[group])


@pytest.mark.xfail(
    reason="replacements are held until their file is complete", strict=True, raises=AssertionError
)
def test_drain_of_the_last_worker_commits_its_replacements():
    cluster = ReplacingHarness(10)
    cluster.connect_worker("a")
    cluster.submit_job()
    cluster.report_bundle("a", cluster.request_lease("a", 5))

    cluster.send_message("a", control.AnnounceDrain(RUN_ID))
    cluster.advance_time(10)

    assert cluster.table.committed_count == 5


@pytest.mark.xfail(
    reason="a large manifest is audited after the table is opened", strict=True, raises=FencedError
)
def test_refusal_of_a_large_manifest_fences_no_other_job(tmp_path, monkeypatch):
    monkeypatch.setattr(
        "headrace.coordinator.runtime.run_storage.BLOCKING_AUDIT_MAX_INPUT_COUNT", 1
    )
    run = TableRun(tmp_path, {"a": TWO_ROWS})
    (path := tmp_path / "manifest.csv").write_text("id,uri\nb,/1\nb,/2\n")
    source = ManifestSource([str(path)], "id")
    spec = build_job_spec(source=source, table_uri=str(tmp_path), on_change="keep")
    with pytest.raises(ManifestError), closing(RunStorage("job", spec, Event())) as storage:
        storage.commit_progress()
    run.finish()


@pytest.mark.xfail(reason="the allocation ignores partitions", strict=True, raises=AssertionError)
def test_two_jobs_exchange_the_workers_that_they_cannot_reach():
    cluster = CoordinatorHarness(100)
    cluster.submit_job()
    cluster.submit_job("other", table_uri="/other")
    for index in "01":
        cluster.connect_worker(f"decoder{index}", stage_names=["fetch", "decode"])
        cluster.connect_worker(f"model{index}", stage_names=["embed", "write"])
        cluster.advance_time(2)

    for _ in range(120):
        for index, job_id in enumerate([RUN_ID, "other"]):
            heartbeat = build_heartbeat(unreachable_worker_ids=[f"model{index}"])
            cluster.send_message(f"decoder{index}", replace(heartbeat, run_id=job_id))
        cluster.advance_time(1, step_s=1)

    assert any(
        cluster.take_messages(key, control.LeaveRun | control.StopRun) for key in cluster.specs
    )


@pytest.mark.slow
@pytest.mark.xfail(
    reason="a segment without rows goes straight to the writer", strict=True, raises=TimeoutError
)
def test_input_without_rows_finishes_if_each_worker_reaches_only_the_next(tmp_path):
    with closing(FaultCluster(tmp_path, input_count=1, is_proxied=True)) as cluster:
        cluster.row_counts[0] = 0
        decoder, _, writer = map(cluster.add_worker, ("fetch,decode", "embed", "write"))
        cluster.block_traffic(decoder, writer)
        cluster.block_traffic(writer, decoder)
        cluster.submit_job()
        cluster.job.wait(30)
