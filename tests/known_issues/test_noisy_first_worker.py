import itertools

import pytest

from tests.coordinator.test_first_commit import Cluster
from tests.support.replay_harness import STORED_ROW


@pytest.mark.xfail(
    strict=True, reason="its noise looks like a random column", raises=AssertionError
)
def test_first_worker_of_a_later_job_is_excluded_if_only_its_values_vary():
    cluster, numbers = Cluster(), itertools.count()
    cluster.compute_row = lambda request, _: (
        {"value": next(numbers)} if request.options.hosts[0].worker_id == "x" else STORED_ROW
    )
    cluster.start_later_job("x").run_workers(60)

    for worker_id in "ab":
        cluster.connect_worker(worker_id)
    cluster.run_workers(60)

    assert cluster.list_excluded_ids() == ["x"]
