"""The coordinator's decisions about a worker that joins a table with rows."""

import pytest
from pyroaring import BitMap

from headrace.coordinator import commands, events
from headrace.protocol.messages import control
from headrace.protocol.messages.failure import Failure
from headrace.protocol.messages.outcome import OutputFiles
from headrace.protocol.messages.requests import CancelJob
from tests.support.coordinator_harness import RUN_ID, CoordinatorHarness

SAMPLE = [0, 1]
RIGHT, WRONG = OutputFiles("", ("right",)), OutputFiles("", ("wrong",))
OUTAGE = Failure(stage="embed", error_type="ConnectionError", message="", may_be_outage=True)


class Cluster(CoordinatorHarness):
    """A later job of a table. Each worker answers a replay with its item of `results`."""

    def __init__(self, **results):
        super().__init__(100)
        self.results, self.verdicts = results, []
        self.table.outputs.update(SAMPLE)
        self.needs_replay, self.passes_canaries = True, False
        for worker_id in results:
            self.connect_worker(worker_id)
        self.submit_job()
        self.send_event(events.SampleSelected, RUN_ID, SAMPLE, dict.fromkeys(SAMPLE, 1))

    def run_workers(self, duration_s):
        for _ in range(2 * duration_s):
            self.advance_time(0.5, 0.5)
            while worker_id := next((key for key in self.canaries if self.canaries[key]), None):
                request = self.canaries[worker_id].pop(0)
                results = dict.fromkeys(request.positions, self.results[worker_id])
                report = control.ReportCanaries(RUN_ID, request.group_id, results)
                self.send_message(worker_id, report)

    def is_admitted(self, worker_id):
        return any(isinstance(item, control.AdmitWorker) for item in self.inboxes[worker_id])

    def get_fault(self, worker_id):
        workers = self.machine.get_status().workers
        return next(item.fault for item in workers if item.spec.worker_id == worker_id)

    def _execute_command(self, command):
        if isinstance(command, commands.CompareOutputs):
            is_equal = all(command.new[key] == (old or RIGHT) for key, old in command.old.items())
            self.differences = {} if is_equal else {("value",): "column 'value' differs"}
        elif isinstance(command, commands.ApplyVerdict):
            self.verdicts.append(command.differences)
        return super()._execute_command(command)


def test_candidate_gets_no_lease_until_it_matches():
    cluster = Cluster(a=RIGHT)
    assert cluster.request_lease("a", 4) == []

    cluster.run_workers(1)

    assert len(cluster.held["a"]) == 4


def test_minority_that_matches_keeps_the_job_from_being_refused():
    cluster = Cluster(a=WRONG, b=WRONG, c=RIGHT)

    cluster.run_workers(20)

    assert [cluster.is_admitted(key) for key in "abc"] == [False, False, True]
    assert "column 'value' differs" in cluster.get_fault("a")
    assert cluster.verdicts == []


def test_pipeline_is_refused_if_all_workers_differ():
    cluster = Cluster(a=WRONG, b=WRONG)

    cluster.run_workers(1)

    assert cluster.verdicts == [("column 'value' differs",)]


def test_excluded_worker_is_admitted_once_it_matches():
    cluster = Cluster(a=RIGHT, b=WRONG)
    cluster.run_workers(5)
    cluster.results["b"] = RIGHT

    cluster.run_workers(30)

    assert (cluster.is_admitted("b"), cluster.get_fault("b")) == (True, None)


@pytest.mark.parametrize("result", [OUTAGE, "lost"])
def test_worker_that_has_differed_is_never_admitted_unchecked(result):
    cluster = Cluster(a=RIGHT, b=WRONG)
    cluster.run_workers(5)
    cluster.results["b"] = result

    cluster.run_workers(400)

    assert not cluster.is_admitted("b")


def test_short_outage_does_not_switch_the_check_off():
    cluster = Cluster(a=RIGHT)
    cluster.run_workers(1)
    cluster.results["b"] = OUTAGE
    cluster.connect_worker("b")
    cluster.run_workers(60)
    cluster.results["b"] = WRONG

    cluster.run_workers(70)

    admissions = [item.admission for item in cluster.take_messages("b", control.AdmitWorker)]
    assert all(item.unmatched_mask for item in admissions)
    assert cluster.get_fault("b")


def test_job_fails_once_its_only_worker_has_differed_for_four_minutes():
    cluster = Cluster(a=RIGHT)
    cluster.run_workers(1)
    cluster.disconnect_worker("a")
    cluster.results["b"] = WRONG
    cluster.connect_worker("b")

    cluster.run_workers(235)
    assert cluster.get_status().displayed_state == "waiting"
    cluster.run_workers(10)

    assert cluster.get_status().state == "failed"
    assert "On worker b" in cluster.get_status().message
    assert cluster.verdicts == []


def start_later_job_beside_differing_worker():
    cluster = Cluster(a=RIGHT)
    cluster.run_workers(1)
    cluster.disconnect_worker("a")
    cluster.results["b"] = WRONG
    cluster.connect_worker("b")
    cluster.run_workers(5)
    cluster.needs_replay = False
    cluster.submit_job("later", table_uri="/later")
    cluster.run_workers(2)
    assert cluster.take_messages("b", control.LeaveRun)
    cluster.send_message("b", control.Register(cluster.specs["b"], None, BitMap()))
    cluster.run_workers(2)
    return cluster


def get_job_ids(cluster):
    return {item.spec.worker_id: item.job_id for item in cluster.machine.get_status().workers}


def test_only_worker_serves_a_later_job_while_it_differs():
    cluster = start_later_job_beside_differing_worker()

    cluster.run_workers(300)
    assert get_job_ids(cluster) == {"b": "later"}
    assert not cluster.take_messages("b", control.LeaveRun)

    cluster.send_message("client", CancelJob("later"))
    cluster.run_workers(245)
    assert cluster.get_status().state == "failed"


def test_job_that_has_yielded_its_differing_worker_gets_a_new_one():
    cluster = start_later_job_beside_differing_worker()
    cluster.results["c"] = RIGHT

    cluster.connect_worker("c")
    cluster.run_workers(5)

    assert get_job_ids(cluster) == {"b": "later", "c": RUN_ID}
    assert cluster.is_admitted("c")
