"""A call that outlasts its attempt still belongs to its input, as do the files that it opens."""

import pytest

from headrace.protocol.messages import peer
from headrace.protocol.messages.failure import Failure
from headrace.protocol.messages.job import StageSpec
from headrace.protocol.status_cell import NO_ATTEMPT
from tests.support.worker_driver import WorkerDriver

STAGES = [StageSpec(name=kind, kind=kind) for kind in ("fetch", "map", "write")]


@pytest.mark.parametrize("result", ["retry", Failure(stage="x", error_type="E", message="")])
@pytest.mark.parametrize("status_attempt_id", [1, NO_ATTEMPT])
def test_input_of_an_ended_attempt_is_running_until_its_task_ends(result, status_attempt_id):
    def list_inputs():
        pairs = worker.state.list_running_attempts(worker.executor_ids["map"], status_attempt_id)
        return [(input_id, attempt.position) for input_id, attempt in pairs]

    worker = WorkerDriver(STAGES, ["map", "write"])
    worker.transfer_rows(worker.offer_rows(1, 64), 1, position=7)
    worker.advance_time(0.6)

    worker.send_peer_message(peer.SettleAttempts(attempt_ids=[1], result=result))

    assert not worker.state.has_attempts
    assert list_inputs() == [("id", 7)]
    worker.finish_task("map")
    assert list_inputs() == []
