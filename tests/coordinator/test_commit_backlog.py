"""Error entries that await a commit stop new inputs, as bundles do."""

from headrace.coordinator import commands
from headrace.coordinator.commit.queue import MAX_ERROR_BYTES
from tests.support.coordinator_harness import CoordinatorHarness

TEXT_BYTES = MAX_ERROR_BYTES // 100


def test_invalid_inputs_wait_while_their_entries_cannot_be_committed():
    cluster = CoordinatorHarness(1000)
    cluster.connect_worker("a")
    cluster.submit_job(max_error_rate=1)
    cluster.report_bundle("a", cluster.request_lease("a", 1))

    def fail_inputs():
        """Return how many inputs have started."""
        positions = set()
        for _ in range(40):
            cluster.request_lease("a", 10)
            positions.update(cluster.held["a"])
            cluster.fail_held_inputs("a", kind="invalid", traceback="x" * TEXT_BYTES)
            cluster.advance_time(0.5, 0.5)
        return len(positions)

    cluster.paused_types.add(commands.Commit)
    assert 100 <= fail_inputs() <= 130

    cluster.resume_commands()
    assert fail_inputs() >= 300
