"""A job has no ETA and no advice while its only workers get no inputs because of their rows."""

import pytest

from tests.support.replay_harness import STORED_ROW, ReplayCluster


class DifferingCluster(ReplayCluster):
    """Only the workers "a" and "b" compute the stored rows."""

    def compute_row(self, request, position):
        is_matching = any(request is item for key in "ab" for item in self.canaries[key])
        return STORED_ROW if is_matching else {"value": "wrong"}


@pytest.mark.parametrize("worker_ids", ["x", "xyz"])
@pytest.mark.parametrize("is_excluded_first", [False, True])
def test_job_waits_from_the_loss_of_its_last_matching_worker(worker_ids, is_excluded_first):
    cluster = DifferingCluster(100, input_s=2).start_later_job("a", sample_count=4)
    cluster.run_workers(20)
    for _ in range(5):
        cluster.finish_input("a")
        cluster.run_workers(3)
    for worker_id in worker_ids:
        cluster.connect_worker(worker_id)
    cluster.run_workers(15 * is_excluded_first)
    assert not cluster.get_status().is_waiting

    cluster.disconnect_worker("a")

    for _ in range(120):
        cluster.run_workers(1)
        status = cluster.get_status()
        assert (status.displayed_state, status.eta_s, status.bottleneck) == ("waiting", None, "")
    assert "it computes other rows" in status.message
    cluster.connect_worker("b")
    cluster.run_workers(60)
    assert not cluster.get_status().is_waiting
