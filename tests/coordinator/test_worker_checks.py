"""Which workers run canaries, if a stage fails for every row on some of them."""

from collections import Counter

from headrace.protocol.messages import control
from headrace.protocol.messages.failure import Failure
from tests.support.coordinator_harness import RUN_ID, start_cluster


class BrokenCluster:
    """The stage "decode" fails on the workers `broken_ids`, and works on the worker "healthy"."""

    def __init__(self, broken_ids, invalid_positions=()):
        self.harness = start_cluster(1000, ["healthy", *broken_ids])
        self.harness.passes_canaries = False
        self.harness.report_bundle("healthy", self.harness.request_lease("healthy", 10))
        self.check_counts = Counter()
        self._broken_ids, self._invalid_positions = broken_ids, invalid_positions

    def run_step(self, requesting_ids):
        """Lease an input to each of `requesting_ids`, and report all inputs and canaries."""
        harness = self.harness
        for worker_id in ["healthy", *self._broken_ids]:
            if worker_id in requesting_ids:
                harness.request_lease(worker_id, 1)
            for position in harness.held[worker_id].copy():
                if worker_id in self._broken_ids:
                    harness.report_failure(
                        worker_id, position, worker_id=worker_id, success_age_s=None
                    )
                elif position in self._invalid_positions:
                    harness.report_failure(worker_id, position, worker_id=worker_id)
                else:
                    harness.report_bundle(worker_id, [position])
            self._report_canaries(worker_id)
        harness.advance_time(0.1, step_s=0.1)

    def count_exclusions(self):
        return self.harness.get_status().event_counts.get("worker_excluded", 0)

    def _report_canaries(self, worker_id):
        failure = Failure(stage="decode", error_type="ValueError", message="", worker_id=worker_id)
        for request in self.harness.canaries.pop(worker_id, []):
            self.check_counts[worker_id] += 1
            result = failure if worker_id in self._broken_ids else "done"
            results = dict.fromkeys(request.positions, result)
            report = control.ReportCanaries(RUN_ID, request.group_id, results)
            self.harness.send_message(worker_id, report)


def test_suspect_worker_that_gets_no_more_inputs_is_excluded():
    cluster = BrokenCluster(["broken"], invalid_positions=range(20, 1000, 20))
    while cluster.check_counts["broken"] < 2:
        assert cluster.harness.time_s < 10
        cluster.run_step(["healthy", "broken"])
    assert cluster.count_exclusions() == 0

    for _ in range(100):
        cluster.run_step(["healthy"])

    assert cluster.count_exclusions() == 1


def test_one_successful_check_is_evidence_against_all_broken_workers():
    broken_ids = [f"broken-{index}" for index in range(8)]
    cluster = BrokenCluster(broken_ids)

    while cluster.count_exclusions() < len(broken_ids):
        assert cluster.harness.time_s < 60
        cluster.run_step(["healthy", *broken_ids])

    # Checking one worker at a time takes three successful checks for each exclusion.
    assert cluster.check_counts["healthy"] <= len(broken_ids)
    assert cluster.harness.table.errors == {}
