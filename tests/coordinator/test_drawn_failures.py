"""Drawn jobs with refusals, quotas, outages and broken workers end with the right entries."""

from collections import Counter
from random import Random

import pytest

from tests.coordinator.test_rounds import STEP_S, FakeWorker, assert_entries
from tests.support.coordinator_harness import start_cluster

pytestmark = pytest.mark.slow

TIMEOUT_S = 4 * 3600


class DrawnJob:
    """Refusals, the quota and the broken worker last for the whole job, and each outage ends."""

    def __init__(self, seed):
        self._random = random = Random(seed)
        self.input_count = random.choice([5, 30, 100, 300])
        self.worker_ids = random.choice(["a", "ab", "abc"])
        invalid_count = min(random.choice([0, 1, 3, 10, 40]), self.input_count // 2)
        self.invalid_positions = set(random.sample(range(self.input_count), invalid_count))
        self.invalid_type = random.choice(["ValueError", "HTTPError"])
        self.refused_share = random.choice([0, 0, 0.02, 0.3, 0.6])
        # The calls in each window, and its length.
        self.quota = random.choice([None, None, (5, 2), (50, 2), (20, 10), (100, 60)])
        starts_s = [random.uniform(0, 20) for _ in range(random.choice([0, 0, 1, 3]))]
        self.outages = [(item, item + random.choice([1, 10, 60, 400])) for item in starts_s]
        has_broken_worker = len(self.worker_ids) > 1 and random.random() < 0.3
        self.broken_id = random.choice(self.worker_ids) if has_broken_worker else None
        self.broken_type = random.choice(["KeyError", "HTTPError"])
        self._call_counts = Counter()

    def get_error(self, worker_id, position, time_s):
        if worker_id == self.broken_id:
            return self.broken_type
        if any(start_s <= time_s < end_s for start_s, end_s in self.outages):
            return "HTTPError"
        if self.quota:
            call_count, window_s = self.quota
            self._call_counts[time_s // window_s] += 1
            if self._call_counts[time_s // window_s] > call_count:
                return "HTTPError"
        if self._random.random() < self.refused_share:
            return "HTTPError"
        return self.invalid_type if position in self.invalid_positions else None

    def run_job(self):
        cluster = start_cluster(self.input_count, self.worker_ids)
        cluster.passes_canaries = False
        workers = [FakeWorker(cluster, key, self.get_error) for key in self.worker_ids]
        while cluster.time_s < TIMEOUT_S and not cluster.get_status().has_ended:
            for worker in workers:
                worker.run_step()
            cluster.advance_time(STEP_S, step_s=STEP_S)
        return cluster


@pytest.mark.parametrize("seed", range(40))
def test_drawn_job_gives_entries_to_exactly_its_invalid_inputs(seed):
    job = DrawnJob(seed)

    assert_entries(job.run_job(), job.invalid_positions)
