"""The failure policy of a watching job whose committed objects are deleted."""

import pytest
from msgspec.structs import replace
from pyroaring import BitMap

from headrace.coordinator import events
from headrace.coordinator.attribution import deadline
from headrace.coordinator.attribution.canaries import TableCanaries
from headrace.protocol.messages import control
from headrace.protocol.messages.failure import OUTAGE_TIMEOUT_S, Failure
from tests.coordinator.test_rounds import STEP_S, FakeWorker
from tests.coordinator.test_watching import WatchingHarness
from tests.support.coordinator_harness import RUN_ID
from tests.support.worker_exchange import finish_moves, list_worker_ids


@pytest.fixture(autouse=True)
def count_rows(monkeypatch):
    """For the choice of canaries, each output has one row. The harness's bundles have none."""
    record_bundle = TableCanaries.record_bundle

    def record_rows(self, bundle):
        record_bundle(self, replace(bundle, row_counts=[[1] * len(bundle.positions)]))

    monkeypatch.setattr(TableCanaries, "record_bundle", record_rows)


class InboxWorker(FakeWorker):
    """Each canary fails in `canary_stage`, once its object is older than `retention_s`."""

    retention_s = 0.0

    def __init__(self, canary_stage="fetch", canary_error_type="ObjectNotFoundError"):
        super().__init__(WatchingHarness(), "a", lambda _, key, __: self.error_types.get(key))
        self.cluster.passes_canaries = False
        self.error_types, self.output_times_s = {}, {}
        self.canary_fields = {"stage": canary_stage, "error_type": canary_error_type}

    def run_input(self, position):
        self.output_times_s[position] = self.cluster.time_s
        super().run_input(position)

    def run_canaries(self, request):
        oldest_s = min(self.output_times_s[position] for position in request.positions)
        if self.cluster.time_s < oldest_s + self.retention_s:
            super().run_canaries(request)
            return
        age_s = None if self.success_time_s is None else self.cluster.time_s - self.success_time_s
        failure = Failure(message="", worker_id="a", success_age_s=age_s, **self.canary_fields)
        results = dict.fromkeys(request.positions, failure)
        self.cluster.send_message("a", control.ReportCanaries(RUN_ID, request.group_id, results))

    def process_inputs(self, count, error_type=None, duration_s=30):
        positions = range(self.cluster.input_count, self.cluster.input_count + count)
        self.error_types |= dict.fromkeys(positions, error_type)
        self.cluster.find_inputs(count)
        self.run_steps(duration_s)
        return BitMap(positions)

    def run_steps(self, duration_s):
        for _ in range(int(duration_s / STEP_S)):
            self.run_step()
            self.cluster.advance_time(STEP_S, step_s=STEP_S)
        assert self.cluster.get_status().state == "running"


@pytest.mark.parametrize("error_type", ["ValueError", "ConnectionError"])
def test_outage_without_canaries_creates_no_entry(error_type):
    worker = InboxWorker()
    worker.process_inputs(5)
    worker.process_inputs(3, error_type, 100)
    worker.process_inputs(100, error_type, 100)

    worker.error_types.clear()
    worker.run_steps(60)

    assert (worker.cluster.table.outputs, worker.cluster.table.errors) == (BitMap(range(108)), {})


@pytest.mark.parametrize("committed_count", [0, 5])
def test_valid_inputs_run_after_many_invalid_ones(committed_count):
    worker = InboxWorker()
    if committed_count:
        worker.process_inputs(committed_count)
    worker.process_inputs(20_000, "ValueError")

    assert worker.process_inputs(1) <= worker.cluster.table.outputs


def test_one_valid_input_among_many_invalid_ones_runs():
    worker = InboxWorker()
    worker.process_inputs(1000, "ValueError", 0)
    del worker.error_types[777]

    worker.run_steps(60)

    assert 777 in worker.cluster.table.outputs


@pytest.mark.parametrize("error_type", ["ObjectNotFoundError", "KeyError"])
def test_valid_inputs_run_although_canaries_fail_like_the_held_inputs(error_type):
    worker = InboxWorker("decode", error_type)
    worker.process_inputs(5)
    worker.process_inputs(40, error_type)

    for count in (5, 5, 1500):
        assert worker.process_inputs(count, duration_s=60) <= worker.cluster.table.outputs


@pytest.mark.parametrize("canary_stage", ["fetch", "decode"])
def test_invalid_inputs_get_entries_while_the_newest_objects_exist(canary_stage):
    worker = InboxWorker(canary_stage)
    worker.retention_s = 3.0
    worker.process_inputs(50)
    invalid = worker.process_inputs(40, "ObjectNotFoundError")

    for _ in range(3):
        worker.process_inputs(5, duration_s=60)

    assert BitMap(worker.cluster.table.errors) == invalid


def test_held_input_does_not_stop_the_job_however_often_it_is_probed(monkeypatch):
    monkeypatch.setattr(deadline, "MAX_ATTEMPT_COUNT", 10)
    monkeypatch.setattr(deadline, "STUCK_ATTEMPT_COUNT", 10)
    worker = InboxWorker()

    worker.process_inputs(1, "ValueError", 2 * OUTAGE_TIMEOUT_S)

    assert worker.call_count > 10
    assert worker.cluster.get_status().state == "running"


@pytest.mark.parametrize("committed_count", [0, 5])
def test_job_that_only_probes_yields_its_only_worker_until_it_finds_an_input(committed_count):
    worker = InboxWorker()
    if committed_count:
        worker.process_inputs(committed_count)
    worker.process_inputs(2, "ValueError", 5)
    cluster, start_s = worker.cluster, worker.cluster.time_s

    input_count, cluster.input_count = cluster.input_count, 100
    cluster.submit_job("other", table_uri="/other")
    extension = events.ManifestExtension(start=input_count, stop=input_count + 1)
    while not any(isinstance(item, control.LeaveRun) for item in cluster.inboxes["a"]):
        assert cluster.time_s < start_s + (OUTAGE_TIMEOUT_S if committed_count else 0) + 30
        worker.run_steps(STEP_S)
    assert cluster.time_s > start_s + (OUTAGE_TIMEOUT_S - 10 if committed_count else 0)

    for job_id in ("other", RUN_ID):
        for elapsed_s in range(60):
            cluster.advance_time(1, step_s=1)
            finish_moves(cluster)
            cluster.send_message("a", control.ReportIdle(0))
            assert elapsed_s < 20 or list_worker_ids(cluster, job_id) == {"a"}
        cluster.results.append(events.PollResult(extensions=[extension]))
