"""The coordinator relays a profile, and answers even if the worker does not."""

from headrace.protocol.messages.profile import (
    ProfileStage,
    ReportProfile,
    StackSamples,
    StartProfile,
)
from headrace.protocol.messages.reports import StageCounters, StageReport
from tests.support.coordinator_harness import RUN_ID, start_cluster


def request_profile():
    """Return the cluster, and the request that its busiest worker has got."""
    cluster = start_cluster(100, "ab")
    for worker_id, count in {"a": 1, "b": 2}.items():
        report = StageReport(StageCounters(), executor_count=2, calling_count=count)
        cluster.send_heartbeat(worker_id, stages=[report] * 4)
    cluster.send_message("client", ProfileStage(RUN_ID, "embed", 5))
    [request] = cluster.take_messages("b", StartProfile)
    return cluster, request


def test_samples_of_the_busiest_worker_reach_the_client():
    cluster, request = request_profile()
    samples = StackSamples("b", 5, [(("embed",), 7)])

    cluster.send_message("b", ReportProfile(request.request_id, samples))

    assert cluster.inboxes["client"][-1] == samples


def test_loss_of_the_worker_ends_the_request():
    cluster, _ = request_profile()

    cluster.disconnect_worker("b")
    cluster.advance_time(1)

    assert "lost the connection to worker b" in cluster.inboxes["client"][-1].message
