"""The comparisons of a worker leave the coordinator's queue with it."""

from headrace.coordinator.commands import CancelComparison, CompareOutputs
from headrace.coordinator.events import OutputsCompared
from tests.support.replay_harness import ReplayCluster

DEAD_WORKER_COUNT = 100


class QueueingCluster(ReplayCluster):
    """Comparisons finish in the order of their commands, as in `RunDriver`."""

    def finish_comparisons(self, count):
        commands = self._paused_commands[:count]
        del self._paused_commands[:count]
        for command in commands:
            self._execute_commands(self.machine.handle_event(self._execute_command(command)))

    def _execute_command(self, command):
        if not isinstance(command, CancelComparison):
            return super()._execute_command(command)
        [queued] = [item for item in self._paused_commands if item.request_id == command.request_id]
        self._paused_commands.remove(queued)
        return OutputsCompared(self.time_s, command.job_id, command.request_id, None)


def test_replacement_does_not_wait_for_the_comparisons_of_dead_workers():
    cluster = QueueingCluster(1000, input_s=1).start_later_job(["first"], sample_count=1)
    cluster.run_workers(10)
    cluster.paused_types.add(CompareOutputs)
    worker_ids = [f"worker{index}" for index in range(DEAD_WORKER_COUNT)]
    for worker_id in worker_ids:
        cluster.connect_worker(worker_id)
    cluster.run_workers(5)
    for worker_id in worker_ids:
        cluster.disconnect_worker(worker_id)
    cluster.connect_worker("replacement")

    for _ in range(10):
        cluster.run_workers(1)
        cluster.finish_comparisons(DEAD_WORKER_COUNT // 20)

    assert cluster.is_admitted("replacement")
