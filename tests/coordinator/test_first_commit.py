"""Workers that join before a table has rows work at once, and must match each other to commit."""

import itertools
from collections import Counter

import pytest
from msgspec.structs import replace
from pyroaring import BitMap

from headrace.coordinator import commands
from headrace.coordinator.machine import Coordinator
from headrace.coordinator.replay.routes import RoutePlanner
from headrace.coordinator.scheduling.concurrency import CallLimits
from headrace.coordinator.scheduling.jobs import HISTORY_SAVE_INTERVAL_S
from headrace.coordinator.worker_registry import MOVE_GRACE_S
from headrace.protocol.messages import control
from headrace.protocol.messages.failure import Failure
from headrace.protocol.messages.outcome import Bundle, pack_input_ids
from headrace.protocol.messages.parts import PartId
from headrace.protocol.messages.reports import StageCounters, StageReport
from tests.support.coordinator_harness import RUN_ID, STAGES
from tests.support.replay_harness import STORED_ROW, ReplayCluster

WRONG_ROW = {"value": "wrong"}
OUTAGE = Failure(stage="embed", error_type="ConnectionError", message="", may_be_outage=True)


class Cluster(ReplayCluster):
    """A worker whose id starts with "x" computes `WRONG_ROW`."""

    def __init__(self, input_count=100, input_s=0.01):
        self.deleted_parts, self.call_limits, self.holder_ids = [], {}, []
        super().__init__(input_count, input_s)

    def compute_row(self, request, position):
        is_wrong = any(peer.worker_id[0] == "x" for peer in request.options.hosts.values())
        return WRONG_ROW if is_wrong else STORED_ROW

    def finish_inputs(self, worker_ids):
        """Return the position of each worker's input."""
        rows = {key: WRONG_ROW if key[0] == "x" else STORED_ROW for key in worker_ids}
        return {k: self.finish_input(k, row=row).bundle.positions.min() for k, row in rows.items()}

    def store_part(self, worker_id):
        [position] = self.request_lease(worker_id, 1)
        part = PartId(position, "key", "digest", 0, 1)
        producer_ids = self.list_producers([worker_id])
        self.send_message(
            worker_id, control.ReportParts(RUN_ID, position, [part], [], producer_ids)
        )
        return part

    def report_first_rows(self, worker_id, peer_ids=()):
        [position] = self.request_lease(worker_id, 1)
        producer_ids = self.list_producers([worker_id, *peer_ids])
        self.send_message(worker_id, control.ReportFirstRows(RUN_ID, 0, 1, position, producer_ids))
        return producer_ids

    def report_empty_bundle(self, worker_id, input_count):
        positions = BitMap(self.request_lease(worker_id, input_count))
        self.held[worker_id] -= positions
        ids = pack_input_ids([f"input-{position}" for position in positions])
        bundle = Bundle(
            bundle_id="empty", positions=positions, packed_input_ids=ids, files=[], schema=None
        )
        producer_ids = self.list_producers([worker_id])
        self.send_message(worker_id, control.ReportBundle(RUN_ID, bundle, producer_ids))
        return positions

    def send_heartbeat(self, worker_id, **fields):
        """A share moves only after its holder has confirmed it, and then its revocation."""
        stages = fields.setdefault("stages", [StageReport(StageCounters()) for _ in STAGES])
        for index, count in self.call_limits.get(worker_id, {}).items():
            stages[index].call_bound = count
        super().send_heartbeat(worker_id, **fields)

    def advance_time(self, *arguments, **options):
        super().advance_time(*arguments, **options)
        for worker_id in filter(self.call_limits.get, self.worker_ids):
            self.send_heartbeat(worker_id)

    def list_excluded_ids(self):
        workers = self.machine.get_status().workers
        return [item.spec.worker_id for item in workers if item.fault]

    def _execute_command(self, command):
        if isinstance(command, commands.DeleteParts):
            self.deleted_parts += command.parts
        elif isinstance(getattr(command, "message", None), control.AssignPeers):
            worker_id, limits = self._names[command.connection_id], command.message.call_limits
            if any(limits.values()) and not any(self.call_limits.get(worker_id, {}).values()):
                self.holder_ids.append(worker_id)
            self.call_limits[worker_id] = limits
        elif isinstance(command, commands.SaveHistory):
            record = self.records[command.sequence_number]
            self.records[command.sequence_number] = replace(record, history=command.history)
        return super()._execute_command(command)


def drop_rows_on_differing_workers(request, _):
    return None if request.options.hosts[0].worker_id[0] == "x" else STORED_ROW


def test_lone_worker_commits_without_a_replay():
    cluster = Cluster().start_first_job(["a"])

    cluster.finish_inputs("a")

    assert (len(cluster.table.outputs), cluster.canaries["a"]) == (1, [])


def test_lone_worker_commits_while_it_drains():
    cluster = Cluster().start_first_job(["a"])
    cluster.request_lease("a", 1)
    cluster.send_message("a", control.AnnounceDrain(RUN_ID))

    cluster.finish_inputs("a")

    assert len(cluster.table.outputs) == 1


@pytest.mark.parametrize("draining_ids", ["a", "x", "abx"])
def test_draining_workers_are_compared(draining_ids):
    cluster = Cluster().start_first_job("abx")
    for worker_id in "abx":
        cluster.request_lease(worker_id, 1)
    for worker_id in draining_ids:
        cluster.send_message(worker_id, control.AnnounceDrain(RUN_ID))

    positions = cluster.finish_inputs("xa")
    cluster.run_workers(10)

    assert list(cluster.table.outputs) == [positions["a"]]


@pytest.mark.parametrize("worker_ids", [["a", "x"], ["a", "b", "x1", "x2"]])
@pytest.mark.parametrize("row", [WRONG_ROW, None])
def test_exit_order_of_draining_workers_breaks_no_tie(worker_ids, row):
    cluster = Cluster().start_first_job(worker_ids)
    for worker_id in worker_ids:
        cluster.request_lease(worker_id, 1)
    for worker_id in worker_ids:
        cluster.send_message(worker_id, control.AnnounceDrain(RUN_ID))
    if row is None:
        cluster.compute_row = drop_rows_on_differing_workers
    cluster.finish_input(worker_ids[-1], row=row)
    cluster.run_workers(12)

    for worker_id in worker_ids[:-1]:
        cluster.disconnect_worker(worker_id)
        cluster.run_workers(5)

    assert not cluster.table.outputs


def test_draining_holder_of_the_only_share_does_not_wait_for_its_successor():
    stages = [replace(item, max_concurrency=1) if item.resources else item for item in STAGES]
    cluster = Cluster().start_first_job("ab", stages=stages)
    cluster.request_lease("a", 1)
    cluster.send_message("a", control.AnnounceDrain(RUN_ID))
    cluster.run_workers(2)

    cluster.finish_inputs("a")
    cluster.send_message("a", control.RequestExit(RUN_ID))
    cluster.run_workers(5)

    assert cluster.take_messages("a", control.AllowExit)


def test_draining_worker_of_a_later_stage_is_compared():
    cluster = Cluster()
    cluster.connect_worker("d", resources={})
    for worker_id in "ef":
        cluster.connect_worker(worker_id, stage_names=["embed", "write"])
    cluster.start_first_job([]).request_lease("d", 1)
    for worker_id in "def":
        cluster.send_message(worker_id, control.AnnounceDrain(RUN_ID))

    cluster.finish_input("d", ["e"])
    cluster.run_workers(5)

    assert len(cluster.table.outputs) == 1


@pytest.mark.parametrize("has_lease", [False, True])
def test_unmatched_worker_may_exit_once_no_leased_input_depends_on_it(has_lease):
    cluster = Cluster().start_first_job("ab")
    if has_lease:
        cluster.request_lease("a", 1)

    cluster.send_message("b", control.AnnounceDrain(RUN_ID))
    cluster.send_message("b", control.RequestExit(RUN_ID))
    cluster.run_workers(2)

    assert bool(cluster.take_messages("b", control.AllowExit)) != has_lease
    if has_lease:
        cluster.finish_input("a", ["b"])
        cluster.run_workers(2)
        assert (len(cluster.table.outputs), len(cluster.take_messages("b", control.AllowExit))) == (
            1,
            1,
        )


def test_selection_of_a_helper_visits_no_more_workers_in_a_larger_cluster(monkeypatch):
    call_counts, has_share = Counter(), CallLimits.has_share

    def count_call(*arguments):
        call_counts[worker_count] += 1
        return has_share(*arguments)

    def count_visit(*arguments):
        call_counts[worker_count] += 1
        return is_candidate(*arguments)

    is_candidate = RoutePlanner.is_candidate
    monkeypatch.setattr(CallLimits, "has_share", count_call)
    monkeypatch.setattr(RoutePlanner, "is_candidate", count_visit)
    monkeypatch.setattr(Coordinator, "check_invariants", lambda _: None)
    for worker_count in (150, 600):
        cluster = Cluster(1000, input_s=1.0)
        for index in range(worker_count):
            cluster.connect_worker(f"d{index}", resources={})
            cluster.connect_worker(f"e{index}", stage_names=["embed", "write"])
        cluster.start_first_job([]).request_lease("d0", 1)
        cluster.advance_time(0.1)
        cluster.finish_input("d0", ["e0"])
        cluster.run_workers(4)

    assert call_counts[600] < 6 * call_counts[150]


def test_all_workers_get_inputs_at_once_and_check_one_input_each():
    worker_ids = list(map(str, range(200)))
    cluster = Cluster(1000, input_s=2.0).start_first_job(worker_ids)
    for worker_id in worker_ids:
        cluster.request_lease(worker_id, 1)
    cluster.advance_time(0.1)
    assert all(cluster.held[key] for key in worker_ids)
    assert not any(cluster.canaries.values())

    cluster.finish_inputs(worker_ids)
    cluster.advance_time(0.1)
    assert cluster.table.commit_count == 0
    cluster.run_workers(3.5)

    assert len(cluster.table.outputs) == 200
    assert [cluster.replay_counts[key].total() for key in worker_ids] == [1] * 200
    assert len(cluster.comparisons) < 250


@pytest.mark.parametrize("worker_ids", [["x", "a", "b"], ["x1", "x2", "a", "b", "c"]])
def test_minority_commits_no_row_although_it_is_first(worker_ids):
    cluster = Cluster().start_first_job(worker_ids)

    positions = cluster.finish_inputs(worker_ids)
    cluster.run_workers(10)

    wrong_ids = [key for key in worker_ids if key[0] == "x"]
    assert set(cluster.table.outputs) == {positions[k] for k in worker_ids if k not in wrong_ids}
    assert cluster.list_excluded_ids() == wrong_ids


def test_input_runs_again_if_a_differing_peer_has_had_its_rows():
    cluster = Cluster(1).start_first_job(["a", "b", "x"])

    report = cluster.finish_input("a", ["x"], WRONG_ROW)
    cluster.run_workers(10)

    assert not cluster.table.outputs
    [answer] = cluster.take_messages("a", control.ResolveBundle)
    assert answer.conflicts == report.bundle.positions
    cluster.finish_input("b")
    assert cluster.get_status().state == "succeeded"


def test_rows_of_a_worker_that_is_lost_before_its_check_are_discarded():
    cluster = Cluster().start_first_job(["a", "b", "x"])
    positions = cluster.finish_inputs(["x", "a"])

    cluster.disconnect_worker("x")
    cluster.run_workers(5)

    assert list(cluster.table.outputs) == [positions["a"]]


def test_worker_that_only_runs_a_later_stage_is_outvoted():
    cluster = Cluster()
    for worker_id in ("d1", "d2"):
        cluster.connect_worker(worker_id, resources={})
    for worker_id in ("x", "e1", "e2"):
        cluster.connect_worker(worker_id, stage_names=["embed", "write"])
    cluster.start_first_job([])

    cluster.finish_input("d1", ["x"], WRONG_ROW)
    report = cluster.finish_input("d2", ["e1"])
    cluster.run_workers(25)

    assert cluster.table.outputs == report.bundle.positions
    assert cluster.list_excluded_ids() == ["x"]


def test_later_round_uses_other_helpers():
    cluster = Cluster()
    # With these ids, the routes of the first round have no majority.
    for worker_id in ("x35", "a5", "b65"):
        cluster.connect_worker(worker_id, resources={})
    for worker_id in ("e5", "f155"):
        cluster.connect_worker(worker_id, stage_names=["embed", "write"])
    cluster.start_first_job([])

    report = cluster.finish_input("a5", ["e5"])
    cluster.run_workers(90)

    assert cluster.table.outputs == report.bundle.positions


def test_job_fails_without_a_majority():
    cluster = Cluster().start_first_job(["a", "x"])

    cluster.finish_inputs(["x", "a"])
    cluster.run_workers(40)

    status = cluster.get_status()
    assert (status.state, cluster.table.commit_count) == ("failed", 0)
    assert "column 'value' differs" in status.message


def test_worker_that_joins_breaks_a_tie():
    cluster = Cluster().start_first_job(["a", "x"])
    positions = cluster.finish_inputs(["x", "a"])
    cluster.run_workers(12)

    cluster.connect_worker("b")
    cluster.run_workers(10)

    assert list(cluster.table.outputs) == [positions["a"]]


@pytest.mark.parametrize("worker_ids", [["a", "b"], ["x", "a", "b"]])
@pytest.mark.parametrize("role", ["repeated_replay", "fresh_replay"])
def test_random_column_hides_no_other_difference(worker_ids, role):
    cluster, numbers, values = Cluster(), itertools.count(), {}

    def compute_row(request, position):
        worker_id = request.options.hosts[0].worker_id
        if worker_id not in values or role in ("repeated_replay", request.role):
            values[worker_id] = next(numbers)
        return Cluster.compute_row(cluster, request, position) | {"noise": values[worker_id]}

    cluster.compute_row = compute_row
    positions = cluster.start_first_job(worker_ids).finish_inputs(worker_ids)
    cluster.run_workers(20)

    assert set(cluster.table.outputs) == {positions["a"], positions["b"]}


def test_column_that_varies_on_one_of_two_workers_is_not_random():
    cluster, numbers = Cluster(), itertools.count()
    cluster.compute_row = lambda request, _: (
        {"value": next(numbers)} if request.options.hosts[0].worker_id == "x" else STORED_ROW
    )

    positions = cluster.start_first_job(["x", "a"]).finish_inputs(["x", "a"])
    cluster.run_workers(25)

    assert list(cluster.table.outputs) == [positions["a"]]


def test_outputs_without_rows_are_committed_and_exempt_no_worker():
    cluster = Cluster().start_first_job(["a", "b", "x"])
    cluster.compute_row = lambda *_: None
    empty_positions = cluster.finish_input("a", row=None).bundle.positions
    cluster.run_workers(5)
    assert cluster.table.outputs == empty_positions
    del cluster.compute_row

    positions = cluster.finish_inputs(["x", "b"])
    cluster.run_workers(10)

    assert list(cluster.table.outputs - empty_positions) == [positions["b"]]


@pytest.mark.parametrize("first_id", "ax")
def test_differing_worker_commits_no_empty_output_after_an_input_without_rows(first_id):
    cluster = Cluster().start_first_job(["a", "b", "x"])
    cluster.compute_row = lambda *_: None
    empty_positions = cluster.finish_input(first_id, row=None).bundle.positions
    cluster.run_workers(5)
    del cluster.compute_row

    cluster.finish_input("x", row=None)
    cluster.run_workers(10)

    assert cluster.table.outputs == empty_positions


def test_each_bundle_without_rows_costs_one_input_on_three_other_workers():
    worker_ids = list(map(str, range(50)))
    cluster = Cluster(input_s=2.0).start_first_job(worker_ids)
    cluster.compute_row = lambda *_: None
    for worker_id in worker_ids[:3]:
        cluster.request_lease(worker_id, 1)
    cluster.advance_time(0.1)

    for worker_id in worker_ids[:3]:
        previous_count = cluster.replay_counts[worker_id].total()
        cluster.finish_input(worker_id, row=None)
        cluster.run_workers(4)
        assert cluster.replay_counts[worker_id].total() == previous_count

    assert len(cluster.table.outputs) == 3
    assert sum(counts.total() for counts in cluster.replay_counts.values()) == 9


def test_majority_confirms_an_empty_output_that_a_differing_worker_disputes():
    cluster = Cluster().start_first_job(["a", "b", "x"])
    cluster.compute_row = lambda request, _: (
        WRONG_ROW if request.options.hosts[0].worker_id == "x" else None
    )

    for _ in range(6):
        cluster.finish_input("a", row=None)
        cluster.run_workers(5)

    assert cluster.replay_counts["x"]
    assert len(cluster.table.outputs) == 6


def test_hanging_worker_does_not_delay_the_empty_outputs_of_others():
    cluster = Cluster().start_first_job("abcde")
    cluster.compute_row = lambda *_: None
    cluster.hanging_ids.add("e")

    for worker_id in "abcd":
        cluster.finish_input(worker_id, row=None)
    cluster.run_workers(40)

    assert len(cluster.table.outputs) == 4


def test_worker_that_drops_all_rows_commits_no_output():
    cluster = Cluster().start_first_job(["a", "b", "x"])
    cluster.compute_row = lambda request, _: (
        None if request.options.hosts[0].worker_id == "x" else STORED_ROW
    )

    cluster.finish_input("x", row=None)
    cluster.run_workers(10)

    assert (len(cluster.table.outputs), cluster.list_excluded_ids()) == (0, ["x"])


@pytest.mark.parametrize(("differing_count", "worker_count"), [(2, 5), (3, 7), (9, 20)])
@pytest.mark.parametrize("peer_ids", ["", "012"])
def test_differing_minority_confirms_no_empty_output(differing_count, worker_count, peer_ids):
    differing_ids = [f"x{index}" for index in range(differing_count)]
    correct_ids = list(map(str, range(worker_count - differing_count)))
    cluster = Cluster().start_first_job(differing_ids + correct_ids)
    cluster.compute_row = drop_rows_on_differing_workers
    cluster.hanging_ids.update(correct_ids)

    for worker_id in differing_ids * 4:
        cluster.finish_input(worker_id, peer_ids, row=None)
    cluster.run_workers(15)

    assert not cluster.table.outputs


def test_differing_worker_commits_no_empty_output_of_a_sparse_bundle():
    cluster = Cluster().start_first_job(["a", "b", "x"])
    positions = BitMap(cluster.request_lease("x", 10))
    cluster.compute_row = lambda request, position: (
        drop_rows_on_differing_workers(request, position) if position == positions.max() else None
    )
    input_ids = pack_input_ids([f"input-{position}" for position in positions])
    bundle = Bundle(
        bundle_id="empty", positions=positions, packed_input_ids=input_ids, files=[], schema=None
    )

    cluster.send_message("x", control.ReportBundle(RUN_ID, bundle, cluster.list_producers("x")))
    cluster.run_workers(15)

    assert positions.max() not in cluster.table.outputs


@pytest.mark.parametrize("result", [OUTAGE, "lost"])
@pytest.mark.parametrize("failing_indexes", [range(4), range(4, 12), range(1, 40, 3)])
def test_inputs_that_fail_on_a_voter_leave_no_other_empty_output_unconfirmed(
    result, failing_indexes
):
    cluster = Cluster(1000, input_s=0).start_first_job(["a", "b", "x"])
    positions = cluster.report_empty_bundle("x", 42)

    def compute_row(request, position):
        if position == positions.max():
            return drop_rows_on_differing_workers(request, position)
        return result if position - positions.min() in failing_indexes else None

    cluster.compute_row = compute_row
    cluster.run_workers(200)

    assert (len(cluster.table.outputs), cluster.list_excluded_ids()) == (0, ["x"])


@pytest.mark.parametrize("outvoted_id", "abcd")
def test_outvoted_voter_confirms_no_other_input_of_an_empty_bundle(outvoted_id):
    cluster = Cluster(1000, input_s=0).start_first_job("xabcd")
    positions = cluster.report_empty_bundle("x", 20)

    def compute_row(request, position):
        worker_id = request.options.hosts[0].worker_id
        if position == positions.max():
            return drop_rows_on_differing_workers(request, position)
        return WRONG_ROW if (worker_id, position) == (outvoted_id, positions.min()) else None

    cluster.compute_row = compute_row
    cluster.run_workers(60)

    assert positions.max() not in cluster.table.outputs


def test_large_empty_bundle_runs_once_on_each_voter_in_few_leases():
    cluster = Cluster(1000, input_s=0).start_first_job("abc")
    cluster.compute_row, group_ids = lambda request, _: group_ids.add(request.group_id), set()

    positions = cluster.report_empty_bundle("a", 100)
    cluster.run_workers(5)

    assert cluster.table.outputs == positions
    assert (sum(item.total() for item in cluster.replay_counts.values()), len(group_ids)) == (
        100,
        5,
    )


def test_worker_without_a_share_is_checked_when_it_gets_one():
    stages = [replace(item, max_concurrency=1) if item.resources else item for item in STAGES]
    cluster = Cluster().start_first_job(["a", "b", "c"], stages=stages)

    cluster.finish_input("a")
    cluster.finish_input("c", ["a"])
    cluster.run_workers(5)

    assert len(cluster.table.outputs) == 2
    assert cluster.get_admission("c").unchecked_indexes == {2}


def test_parts_of_a_differing_worker_are_deleted():
    cluster = Cluster().start_first_job(["a", "b", "x"])

    parts = {key: cluster.store_part(key) for key in "xa"}
    cluster.run_workers(10)

    assert cluster.deleted_parts == [parts["x"]]


def test_parts_of_a_lone_worker_are_deleted_if_it_is_outvoted_later():
    cluster = Cluster().start_first_job(["x"])
    part = cluster.store_part("x")
    for worker_id in "ab":
        cluster.connect_worker(worker_id)

    cluster.finish_inputs("a")
    cluster.run_workers(10)

    assert cluster.deleted_parts == [part]


@pytest.mark.parametrize("peer_id", ["b", "x", "lost"])
def test_first_rows_are_accepted_once_all_their_workers_have_matched(peer_id):
    cluster = Cluster().start_first_job(["a", "b", "c", "x", "lost"])
    producer_ids = cluster.report_first_rows("a", [peer_id])
    assert not cluster.take_messages("a", control.ResolveFirstRows)

    cluster.disconnect_worker("lost")
    cluster.run_workers(10)

    [answer] = cluster.take_messages("a", control.ResolveFirstRows)
    assert answer.accepted_ids == (producer_ids if peer_id == "b" else set())
    assert cluster.list_excluded_ids() == ["x"]


def test_first_rows_of_a_lone_worker_are_accepted_without_a_replay():
    cluster = Cluster().start_first_job(["a"])

    producer_ids = cluster.report_first_rows("a")

    [answer] = cluster.take_messages("a", control.ResolveFirstRows)
    assert (answer.accepted_ids, cluster.canaries["a"]) == (producer_ids, [])


def test_voters_whose_executors_run_long_inputs_keep_their_votes_and_block_no_new_worker():
    cluster = Cluster().start_first_job(["x", "a", "b"])
    cluster.hanging_ids.update("ab")
    cluster.report_first_rows("a")
    cluster.run_workers(200)
    cluster.connect_worker("c")
    assert cluster.request_lease("c", 1)

    cluster.hanging_ids.clear()
    cluster.run_workers(10)

    assert cluster.list_excluded_ids() == ["x"]


def test_new_coordinator_holds_the_same_bundles():
    cluster = Cluster().start_first_job(["x", "a", "b"])
    reports = {"x": cluster.finish_input("x", row=WRONG_ROW), "a": cluster.finish_input("a")}

    cluster.restart_coordinator()
    for worker_id in "xab":
        cluster.reconnect_worker(worker_id)
        if worker_id in reports:
            cluster.send_message(worker_id, reports[worker_id])
    cluster.run_workers(15)

    assert cluster.table.outputs == reports["a"].bundle.positions


@pytest.mark.parametrize("limit", [1, 2])
def test_workers_without_a_share_outvote_a_differing_holder(limit):
    stages = [replace(item, max_concurrency=limit) if item.resources else item for item in STAGES]
    cluster = Cluster().start_first_job(["x", "a", "b", "c", "d"], stages=stages)

    cluster.finish_inputs("x")
    cluster.run_workers(60)

    assert (len(cluster.table.outputs), cluster.get_status().state) == (0, "running")


def test_new_coordinator_holds_bundles_until_the_other_workers_reconnect():
    cluster = Cluster().start_first_job(["x", "a", "b"])
    cluster.run_workers(HISTORY_SAVE_INTERVAL_S)
    report = cluster.finish_input("x", row=WRONG_ROW)

    cluster.restart_coordinator()
    cluster.reconnect_worker("x")
    cluster.send_message("x", report)
    cluster.run_workers(5)
    for worker_id in "ab":
        cluster.reconnect_worker(worker_id)
    cluster.run_workers(15)

    assert (len(cluster.table.outputs), cluster.list_excluded_ids()) == (0, ["x"])


@pytest.mark.parametrize(("worker_ids", "duration_s"), [("a", 2), ("ab", 11)])
def test_new_coordinator_waits_only_for_absent_workers_and_until_a_deadline(worker_ids, duration_s):
    cluster = Cluster().start_first_job(worker_ids)
    cluster.request_lease("a", 1)
    cluster.run_workers(HISTORY_SAVE_INTERVAL_S)

    cluster.restart_coordinator()
    cluster.reconnect_worker("a")
    cluster.finish_input("a")
    cluster.run_workers(duration_s)

    assert len(cluster.table.outputs) == 1


def test_only_worker_that_returns_after_a_takeover_runs_no_replay():
    cluster = Cluster().start_first_job(["a", "b"])
    cluster.run_workers(HISTORY_SAVE_INTERVAL_S)
    cluster.restart_coordinator()
    cluster.reconnect_worker("b")
    cluster.run_workers(2)

    cluster.store_part("b")
    cluster.run_workers(12)

    assert not cluster.replay_counts["b"]


def test_only_working_voter_commits_and_counts_as_unchecked():
    cluster = Cluster().start_first_job(["a", "b", "c"])
    cluster.finish_inputs("a")
    cluster.compute_row = lambda request, _: (
        STORED_ROW if request.options.hosts[0].worker_id == "a" else OUTAGE
    )

    cluster.run_workers(25)

    assert (len(cluster.table.outputs), cluster.get_status().unchecked_worker_count) == (1, 1)


@pytest.mark.xfail(strict=True, reason="a voter that fails, is late or is lost is not counted")
@pytest.mark.parametrize(("fault", "duration_s"), [("outage", 25), ("load", 135), ("loss", 9)])
def test_differing_worker_is_no_majority_while_the_others_are_unavailable(fault, duration_s):
    cluster = Cluster().start_first_job(["x", "a", "b"])
    cluster.finish_inputs("x")

    if fault == "outage":
        cluster.compute_row = lambda request, _: (
            WRONG_ROW if request.options.hosts[0].worker_id == "x" else OUTAGE
        )
    elif fault == "load":
        cluster.hanging_ids.update("ab")
    else:
        for worker_id in "ab":
            cluster.disconnect_worker(worker_id)
    cluster.run_workers(duration_s)

    assert not cluster.table.outputs


def test_only_worker_of_a_job_is_compared_with_those_of_another_job():
    cluster = Cluster().start_first_job(["x"])
    cluster.input_count = 1
    cluster.submit_job("other", table_uri="/other", priority=1)
    for worker_id in "ab":
        cluster.connect_worker(worker_id)

    cluster.finish_inputs("x")

    assert not cluster.table.outputs


def test_worker_that_never_answers_delays_the_commit_only_until_a_timeout():
    cluster = Cluster().start_first_job(["a", "b"])
    positions = cluster.finish_inputs("ab")

    cluster.hanging_ids.add("b")
    cluster.run_workers(300)

    assert list(cluster.table.outputs) == [positions["a"]]
    assert not cluster.get_admission("b").is_admitted


@pytest.mark.parametrize("working_index", range(3))
def test_fetch_workers_that_hang_do_not_switch_the_comparison_off(working_index):
    cluster, fetch_ids = Cluster(), ["f0", "f1", "f2"]
    for worker_id in fetch_ids:
        cluster.connect_worker(worker_id, stage_names=[STAGES[0].name])
    for worker_id in "xab":
        cluster.connect_worker(worker_id, stage_names=[stage.name for stage in STAGES[1:]])
    cluster.start_first_job([])
    working_id = fetch_ids.pop(working_index)
    cluster.hanging_ids.update(fetch_ids)

    cluster.finish_input(working_id, ["x"], WRONG_ROW)
    report = cluster.finish_input(working_id, ["a"])
    cluster.run_workers(100)

    assert cluster.table.outputs == report.bundle.positions


def test_outage_does_not_switch_the_comparison_off():
    cluster = Cluster().start_first_job(["x", "a", "b"])
    positions = cluster.finish_inputs("xa")
    cluster.compute_row = lambda *_: OUTAGE
    cluster.run_workers(60)
    del cluster.compute_row

    cluster.run_workers(30)

    assert list(cluster.table.outputs) == [positions["a"]]


def test_job_whose_inputs_cannot_run_again_succeeds_and_says_so():
    cluster = Cluster(2).start_first_job(["a", "b"])
    cluster.compute_row = lambda *_: OUTAGE

    cluster.finish_inputs("ab")
    cluster.run_workers(30)

    status = cluster.get_status()
    assert (status.state, status.unchecked_worker_count) == ("succeeded", 2)
    assert "unchecked" in status.message


def test_worker_in_which_no_input_fits_delays_no_commit():
    cluster = Cluster().start_first_job(["a", "small"])
    failure = Failure(kind="oversized", stage="decode", error_type="MemoryError", message="")
    cluster.compute_row = lambda request, _: (
        failure if request.options.hosts[0].worker_id == "small" else STORED_ROW
    )

    cluster.finish_input("a", ["small"])
    cluster.run_workers(10)

    assert len(cluster.table.outputs) == 1


def test_held_inputs_are_not_copied():
    cluster = Cluster(1).start_first_job(["a", "b"])
    cluster.finish_inputs("a")

    for _ in range(60):
        for worker_id in "ab":
            cluster.send_heartbeat(worker_id, is_idle=True)
        cluster.request_lease("b", 4)
        cluster.advance_time(0.5)

    assert not cluster.held["b"]


@pytest.mark.parametrize("worker_id", ["c", "x"])
def test_worker_whose_check_has_failed_awaits_no_commit_that_it_holds(worker_id):
    cluster = Cluster(input_count=1).start_first_job([worker_id, "a", "b"])
    compute_row = cluster.compute_row
    cluster.compute_row = lambda request, position: (
        OUTAGE
        if request.options.hosts[0].worker_id == worker_id
        else compute_row(request, position)
    )
    cluster.finish_inputs([worker_id])
    cluster.run_workers(10)
    assert not cluster.table.outputs

    cluster.compute_row = compute_row
    cluster.run_workers(20)

    assert list(cluster.table.outputs) == [0] * (worker_id == "c")
    assert cluster.list_excluded_ids() == ["x"] * (worker_id == "x")


@pytest.mark.parametrize(
    ("draining_ids", "returning_ids"), [("abx", "abx"), ("ab", "abx"), ("abx", "x")]
)
def test_new_coordinator_takes_no_worker_for_alone_beside_draining_ones_that_have_matched(
    draining_ids, returning_ids
):
    cluster = Cluster().start_first_job("abx")
    cluster.hanging_ids.add("x")
    cluster.request_lease("x", 1)
    cluster.report_first_rows("a")
    cluster.run_workers(2 * HISTORY_SAVE_INTERVAL_S)
    assert [bool(cluster.get_admission(key).unmatched_mask) for key in "abx"] == [0, 0, 1]

    cluster.restart_coordinator()
    cluster.hanging_ids.clear()
    cluster.canaries.clear()
    for worker_id in returning_ids:
        cluster.reconnect_worker(worker_id)
    cluster.run_workers(1)
    for worker_id in sorted(set(draining_ids) & set(returning_ids)):
        cluster.send_message(worker_id, control.AnnounceDrain(RUN_ID))
    cluster.finish_inputs("x")
    cluster.run_workers(30)

    assert not cluster.table.outputs


def start_loan():
    cluster = Cluster().start_first_job("x")
    cluster.submit_job("other", table_uri="/other")
    cluster.connect_worker("a")
    cluster.run_workers(3)
    cluster.finish_inputs("x")
    cluster.run_workers(3)
    assert [item.grace_s for item in cluster.take_messages("a", control.LeaveRun)] == [MOVE_GRACE_S]
    assert "a worker of another job" in cluster.get_status().message
    return cluster


def test_job_lends_no_further_worker_before_its_next_commit():
    cluster = start_loan()
    cluster.disconnect_worker("a")
    cluster.run_workers(2)

    job = cluster.machine._queue.jobs["other"]

    assert cluster.machine._is_recovering_from_loan(job)
    job.fill_status = lambda status, _: replace(status, committed_count=1)
    assert not cluster.machine._is_recovering_from_loan(job)
