"""The event history of a job, as status and logs show it."""

from pyroaring import BitMap

from headrace.coordinator import commands, events
from headrace.coordinator.history import MAX_EVENTS_PER_KIND
from headrace.coordinator.machine import RETURN_TIMEOUT_S
from headrace.protocol.messages import control
from headrace.protocol.messages.reports import StageCounters, StageReport
from headrace.protocol.messages.requests import CancelJob, GetJob
from headrace.protocol.messages.status import LogRecord
from headrace.storage.failures import OUTAGE_NOTICE
from tests.support.coordinator_harness import RUN_ID, start_cluster


def list_events(cluster, kind):
    return [event for event in cluster.machine.get_history(RUN_ID).events if event.kind == kind]


def read_log(cluster):
    cluster.send_message("client", GetJob(RUN_ID, log_index=0))
    return [record.text for record in cluster.inboxes["client"][-1].logs]


def test_lost_worker_keeps_its_peak_and_the_work_that_it_repeats_across_a_restart():
    cluster = start_cluster(100, "ab")
    cluster.request_lease("a", 10)
    cluster.send_heartbeat("a", unstarted_count=6, peak_bytes=900)
    cluster.send_heartbeat("b", peak_bytes=300)

    cluster.disconnect_worker("a")
    cluster.send_message("b", control.ReturnInputs(RUN_ID, BitMap([50]), "a"))
    assert read_log(cluster) == ["lost the connection to the worker; 4 started inputs run again"]
    cluster.send_message("client", CancelJob(RUN_ID))
    cluster.restart_coordinator()

    [event] = list_events(cluster, "worker_lost")
    assert (event.worker_id, event.repeated_count) == ("a", 5)
    workers = cluster.machine.get_history(RUN_ID).workers
    assert [(item.state, item.peak_bytes) for item in workers] == [("lost", 900), ("finished", 300)]
    status = cluster.get_status()
    assert (status.peak_memory_share, status.repeated_count) == (0.9, 5)
    assert not list_events(cluster, "partition")


def test_store_outage_is_one_incident_in_the_status_and_the_log():
    cluster = start_cluster(100, "a")
    notice = f"{OUTAGE_NOTICE}: HTTP 503"
    for _ in range(14):
        cluster.send_event(events.StoreUnavailable, notice)
        cluster.send_heartbeat("a", logs=[LogRecord(text=notice)])
        cluster.advance_time(2, step_s=1)
        assert cluster.get_status().message == notice

    cluster.advance_time(10, step_s=1)

    assert cluster.get_status().message == ""
    assert read_log(cluster) == [notice, f"ended after 26 s: {notice}"]
    [event] = list_events(cluster, "store_outage")
    assert (event.duration_s, event.is_ongoing) == (26, False)


def test_calls_that_hang_are_one_incident():
    cluster = start_cluster(100, "a")
    reports = [StageReport(StageCounters()) for _ in range(4)]
    call_count, waiting_times_s = 0, []
    for time_s in range(60):
        call_count += 0 if 10 <= time_s < 37 else 100
        reports[2] = StageReport(StageCounters(return_count=call_count), calling_count=1)
        cluster.send_heartbeat("a", stages=list(reports))
        cluster.advance_time(1, step_s=1)
        waiting_times_s += [time_s] * cluster.get_status().is_waiting

    [event] = list_events(cluster, "stage_unresponsive")
    assert (event.stage, event.duration_s, event.is_ongoing) == ("embed", 28, False)
    assert waiting_times_s == list(range(24, 37))


def test_failed_link_to_a_live_worker_is_a_partition():
    cluster = start_cluster(100, "ab")
    cluster.send_heartbeat("b")
    cluster.send_heartbeat("a", unreachable_worker_ids=["b"])
    cluster.send_heartbeat("b")
    cluster.advance_time(1, step_s=1)

    cluster.send_heartbeat("b")

    assert "worker a cannot reach worker b" in cluster.get_status().message
    assert cluster.get_status().event_counts["partition"] == 1


def test_stale_links_of_a_resumed_worker_are_no_partition():
    cluster = start_cluster(100, "ab")
    cluster.send_heartbeat("b")
    cluster.disconnect_worker("a")
    cluster.connect_worker("a", RUN_ID)

    def report_silent_link(duration_s):
        for _ in range(duration_s):
            cluster.send_heartbeat("a", silent_worker_ids=["b"])
            cluster.advance_time(1, step_s=1)
            cluster.send_heartbeat("b")

    cluster.send_message("a", control.ReturnInputs(RUN_ID, BitMap([50]), "b"))
    report_silent_link(duration_s=22)
    assert not list_events(cluster, "partition")

    report_silent_link(duration_s=6)
    assert len(list_events(cluster, "partition")) == 1


def test_many_events_of_one_kind_displace_no_other_kind():
    cluster = start_cluster(100, "a")
    cluster.send_event(events.StoreUnavailable, "outage")
    for index in range(MAX_EVENTS_PER_KIND + 20):
        cluster.connect_worker(f"worker{index}")
        cluster.disconnect_worker(f"worker{index}")

    assert len(list_events(cluster, "worker_lost")) == MAX_EVENTS_PER_KIND
    assert cluster.get_status().event_counts["worker_lost"] == MAX_EVENTS_PER_KIND + 20
    assert len(list_events(cluster, "store_outage")) == 1


def test_successor_records_the_takeover_and_the_workers_that_did_not_return():
    cluster = start_cluster(100, "ab")
    [save] = [
        command
        for command in cluster.machine.handle_event(events.Tick(cluster.time_s))
        if isinstance(command, commands.SaveHistory)
    ]
    cluster.records[0] = commands.JobRecord(0, RUN_ID, cluster.records[0].spec, None, save.history)

    cluster.restart_coordinator()
    cluster.connect_worker("a", RUN_ID)
    cluster.advance_time(RETURN_TIMEOUT_S + 1, step_s=1)

    assert [event.worker_id for event in list_events(cluster, "worker_lost")] == ["b"]
    counts = cluster.get_status().event_counts
    assert (counts["coordinator_changed"], counts["worker_joined"]) == (1, 2)
    [loss] = list_events(cluster, "worker_lost")
    [takeover] = list_events(cluster, "coordinator_changed")
    assert (loss.time_s, loss.repeated_count) == (takeover.time_s, None)
    assert cluster.get_status().has_uncounted_repeats


def test_inputs_that_restart_during_a_drain_are_counted_once():
    cluster = start_cluster(100, "ab")
    positions = cluster.request_lease("a", 10)
    cluster.send_heartbeat("a", unstarted_count=6)

    cluster.send_message("a", control.AnnounceDrain(RUN_ID))
    cluster.send_message("a", control.ReportRestarts(RUN_ID, 4))
    cluster.send_message("b", control.ReportRestarts(RUN_ID, 1))
    cluster.return_inputs("a", positions)
    cluster.send_message("a", control.ReportDrained(RUN_ID))
    cluster.disconnect_worker("a")

    [event] = list_events(cluster, "worker_drained")
    assert (event.repeated_count, cluster.get_status().repeated_count) == (4, 5)


def test_worker_counts_as_timed_out_until_another_connects():
    cluster = start_cluster(100, "abcde")
    cluster.disconnect_worker("a")
    cluster.disconnect_worker("b")
    cluster.advance_time(6, step_s=1)
    cluster.disconnect_worker("c")
    assert cluster.machine.count_workers() == (2, 1)

    cluster.disconnect_worker("d")
    cluster.advance_time(11, step_s=1)
    assert cluster.machine.count_workers() == (1, 2)

    cluster.connect_worker("c")
    assert cluster.machine.count_workers() == (2, 1)
