"""The client against a scripted coordinator."""

import socket
import threading

import pytest
from msgspec.structs import replace

import headrace as hr
from headrace.client import rpc
from headrace.protocol.messages.admission import Admission
from headrace.protocol.messages.requests import (
    CancelJob,
    GetJob,
    JobReply,
    LeaseNotice,
    Request,
    RequestRefused,
    SubmitJob,
    Term,
    UnknownJob,
)
from headrace.protocol.messages.status import LogRecord
from headrace.protocol.transport.address import format_address
from headrace.protocol.transport.blocking import BlockingChannel
from headrace.protocol.transport.handshake import Handshake
from headrace.protocol.transport.security import Security

TOKEN = "test-token"
PIPELINE = hr.read_manifest("clips.csv").write_delta("table")
DISCONNECT, STAY_SILENT = object(), object()


class ScriptedCoordinator:
    """Records each request and answers it with the next of `replies`."""

    def __init__(self, *replies):
        self.requests = []
        listener = socket.create_server(("127.0.0.1", 0))
        self.client = hr.Client(format_address(*listener.getsockname()), token=TOKEN)
        threading.Thread(target=self._serve_replies, args=(listener, replies), daemon=True).start()

    def _serve_replies(self, listener, replies):
        with listener:
            for reply in replies:
                handshake = Handshake(listener.accept()[0], Security(TOKEN), is_server=True)
                handshake.run_blocking()
                with handshake.sock as sock:
                    channel = BlockingChannel(sock, Request | Term)
                    self.requests.append(channel.receive())
                    if reply is STAY_SILENT:
                        sock.makefile("rb").read()
                    elif isinstance(reply, list):
                        for message in reply:
                            channel.send(message)
                    elif reply is not DISCONNECT:
                        channel.send(reply)


def build_reply(state, message="", logs=(), next_log_index=0):
    status = hr.JobStatus(job_id="job", state=state, table_uri="/table", message=message)
    return JobReply(status, list(logs), next_log_index, Admission(ticket=1))


def test_wait_prints_logs_and_each_new_message_as_text(capsys):
    record = LogRecord(worker_id="w1", stage="decode", input_id="7", text="one\n\x1b[2Jtwo\n")
    coordinator = ScriptedCoordinator(
        build_reply("running", "no worker offers gpu", [record], next_log_index=1),
        build_reply("running", "no worker offers gpu", next_log_index=1),
        build_reply("succeeded"),
    )

    assert coordinator.client.get_job("job").wait().state == "succeeded"

    assert [request.log_index for request in coordinator.requests] == [0, 1, 1]
    assert capsys.readouterr().err.splitlines() == [
        "[w1 decode 7] one",
        "[w1 decode 7] \\x1b[2Jtwo",
        "headrace: no worker offers gpu",
    ]


@pytest.mark.parametrize("state", ["failed", "cancelled"])
def test_wait_raises_with_the_cause(state):
    coordinator = ScriptedCoordinator(build_reply(state, "the cause"))
    with pytest.raises(hr.JobFailedError, match=f"{state}: the cause"):
        coordinator.client.get_job("job").wait()


def test_wait_times_out_and_can_be_called_again():
    coordinator = ScriptedCoordinator(build_reply("running"), build_reply("succeeded"))
    job = coordinator.client.get_job("job")
    with pytest.raises(TimeoutError, match="still running"):
        job.wait(0)
    assert job.wait().state == "succeeded"


@pytest.mark.parametrize("fault", [DISCONNECT, STAY_SILENT], ids=["disconnect", "silence"])
def test_unanswered_submission_is_repeated_with_the_same_job_id(fault, monkeypatch):
    monkeypatch.setattr(rpc, "MAX_SILENT_INTERVALS", 1)
    coordinator = ScriptedCoordinator(fault, build_reply("queued"))

    job = coordinator.client.submit(PIPELINE)

    assert [request.job_id for request in coordinator.requests] == [job.job_id] * 2


def test_job_is_resubmitted_to_a_coordinator_that_lost_its_state():
    coordinator = ScriptedCoordinator(
        build_reply("queued"), UnknownJob("job"), build_reply("queued"), build_reply("succeeded")
    )

    assert coordinator.client.submit(PIPELINE).wait().state == "succeeded"
    assert replace(coordinator.requests[2], admission=None) == coordinator.requests[0]


def test_cancelled_job_is_not_resubmitted():
    coordinator = ScriptedCoordinator(
        build_reply("queued"), build_reply("cancelled"), UnknownJob("job")
    )
    job = coordinator.client.submit(PIPELINE)

    assert job.cancel().state == "cancelled"
    assert coordinator.requests[1] == CancelJob(job.job_id)
    with pytest.raises(hr.JobFailedError, match="was cancelled"):
        job.wait(0)
    assert list(map(type, coordinator.requests)) == [SubmitJob, CancelJob, GetJob]


def test_client_leaves_a_coordinator_that_was_superseded():
    old = ScriptedCoordinator([LeaseNotice(Term("state", 1), 1.0), build_reply("running")])
    new = ScriptedCoordinator(Term("state", 2), build_reply("succeeded"))
    client = hr.Client(f"{old.client.address},{new.client.address}", token=TOKEN)

    assert client.get_job("job").get_status().state == "succeeded"


def test_refused_request_raises_its_message():
    with pytest.raises(hr.ConfigurationError, match="state is read-only"):
        ScriptedCoordinator(RequestRefused("state is read-only")).client.submit(PIPELINE)


def test_wait_for_workers_reports_the_count_at_its_timeout():
    with pytest.raises(TimeoutError, match="0 of 3 workers"):
        ScriptedCoordinator(hr.ClusterStatus([], [])).client.wait_for_workers(3, timeout_s=0)


def test_unreachable_coordinator_is_reported_with_its_address():
    with socket.socket() as reserved:
        reserved.bind(("127.0.0.1", 0))
        address = format_address(*reserved.getsockname())
        with pytest.raises(hr.CoordinatorUnreachableError, match=f"{address}.*refused"):
            hr.Client(address, token=TOKEN, connect_timeout_s=0.05).get_cluster_status()


@pytest.mark.parametrize("method", ["get_status", "get_logs", "get_history", "cancel"])
def test_only_wait_submits_a_forgotten_job_again(method):
    coordinator = ScriptedCoordinator(
        build_reply("queued"), UnknownJob("job"), build_reply("queued"), build_reply("queued")
    )
    job = coordinator.client.submit(PIPELINE)

    with pytest.raises(hr.ConfigurationError, match="has no job"):
        getattr(job, method)()


def test_final_status_outlives_the_coordinators_record():
    coordinator = ScriptedCoordinator(
        build_reply("queued"), build_reply("succeeded"), *[UnknownJob("job")] * 2
    )
    job = coordinator.client.submit(PIPELINE)

    assert job.wait() == job.get_status() == job.wait()
    assert list(map(type, coordinator.requests)) == [SubmitJob, GetJob, GetJob, GetJob]


def test_resubmission_keeps_the_ticket_of_the_job():
    admission = Admission(ticket=7)
    coordinator = ScriptedCoordinator(
        JobReply(build_reply("queued").status, admission=admission),
        UnknownJob("job"),
        build_reply("queued"),
        build_reply("succeeded"),
    )

    coordinator.client.submit(PIPELINE).wait()

    assert coordinator.requests[2].admission == admission


def test_expired_wait_raises_timeout_error_without_a_coordinator():
    job = ScriptedCoordinator(build_reply("queued"), DISCONNECT).client.submit(PIPELINE)
    with pytest.raises(TimeoutError, match="no answer from a coordinator"):
        job.wait(0)
