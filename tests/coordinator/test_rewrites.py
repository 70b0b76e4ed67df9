"""The order and grouping of replacements, and the leases of rewrite tasks."""

import pytest
from pyroaring import BitMap

from headrace.coordinator.attribution.hosts import RETURN_TIMEOUT_S
from headrace.coordinator.commands import Commit, FinishRewrite, Outbox, SendMessage
from headrace.coordinator.commit import replacements, rewrites
from headrace.coordinator.commit.queue import CommitQueue
from headrace.coordinator.events import RewritesRequested
from headrace.coordinator.scheduling.leases import LeaseTable
from headrace.protocol.messages.control import GrantRewrite, ReportRewrite
from headrace.protocol.messages.outcome import Bundle, DataFile, pack_input_ids
from headrace.protocol.messages.rewrite import ReplacementGroup, RewriteResult, RewriteTask
from headrace.units import MIB
from tests.support.coordinator_harness import RUN_ID, build_worker_spec, start_cluster

RESULT = RewriteResult(None)


class Replacements:
    """Position 9 is new. The others have rows in three files, by their remainder."""

    def __init__(self, file_bytes=100 * MIB):
        groups = [ReplacementGroup(BitMap(range(start, 9, 3)), file_bytes) for start in range(3)]
        self.leases = LeaseTable(BitMap(range(10)), [group.positions for group in groups])
        self.outbox = Outbox()
        self.outbox.connection_ids["worker"] = 1
        buffer = replacements.ReplacementBuffer(groups, self.leases.outstanding)
        self.queue = CommitQueue("job", "run", self.outbox, buffer)

    def accept_bundle(self, positions, size_bytes=MIB):
        self.leases.complete_positions(BitMap(positions))
        bundle = Bundle(
            bundle_id=str(positions),
            positions=BitMap(positions),
            packed_input_ids=pack_input_ids(list(map(str, positions))),
            files=[DataFile(str(positions), size_bytes, len(positions))],
            row_counts=[[1] * len(positions)],
            schema=None,
        )
        self.queue.add_bundle("worker", bundle)

    def commit_positions(self, elapsed_s=0, is_urgent=False):
        self.queue.start_commit(elapsed_s, is_urgent=is_urgent)
        if not any(isinstance(command, Commit) for command in self.outbox.take_commands()):
            return []
        return sorted(key for bundle in self.queue.finish_commit() for key in bundle.positions)


def test_new_inputs_are_leased_first_and_changed_ones_by_file():
    leases, selections = Replacements().leases, []
    while leases.available:
        selections.append(list(leases.select_available(4, 0, 1)))
        leases.add_lease("worker", BitMap(selections[-1]))

    assert selections == [[9], [0, 1, 3, 6], [2, 4, 5, 7], [8]]


def test_replacements_of_a_file_are_committed_together_and_new_inputs_at_once():
    job = Replacements()
    job.accept_bundle([0, 1, 3, 9])
    [acknowledgement] = job.outbox.take_commands()
    assert not acknowledgement.message.conflicts
    assert job.commit_positions() == [9]

    job.accept_bundle([4, 6])

    assert job.commit_positions() == [0, 3, 6]
    assert (job.commit_positions(), job.queue.held_count) == ([], 2)
    assert job.commit_positions(is_urgent=True) == [1, 4]
    assert job.queue.is_empty


def test_held_bundle_is_answered_again_after_the_commit_of_its_last_part():
    job = Replacements()
    job.accept_bundle([0, 9])
    assert [command.message.is_held for command in job.outbox.take_commands()] == [True]
    assert (job.commit_positions(), job.outbox.take_commands()) == ([9], [])

    assert job.commit_positions(is_urgent=True) == [0]

    assert [command.message.is_held for command in job.outbox.take_commands()] == [False]


def test_large_bundle_is_not_split_for_a_small_gain():
    job = Replacements()
    job.accept_bundle([0, 1, 3, 6], size_bytes=130 * MIB)
    assert job.commit_positions() == []

    job.accept_bundle([4, 7])

    assert job.commit_positions() == [0, 1, 3, 4, 6, 7]


def test_files_are_copied_ahead_once_when_the_first_outcome_is_held():
    job = Replacements()
    job.accept_bundle([0])
    job.outbox.take_commands()

    job.queue.start_commit(0, is_urgent=False)

    assert job.outbox.take_commands() == [Commit("job", [], [], False, BitMap(range(9)))]
    job.queue.finish_commit()
    job.queue.start_commit(0, is_urgent=False)
    assert job.outbox.take_commands() == []


def test_bundle_is_not_split_shortly_before_the_last_input():
    job = Replacements()
    job.accept_bundle([9])
    job.accept_bundle(list(range(8)))

    assert job.commit_positions() == [9]


def test_small_file_is_rewritten_before_its_last_input():
    job = Replacements(file_bytes=2 * replacements.EARLY_REWRITE_BYTES_PER_S)
    job.accept_bundle([0])

    assert (job.commit_positions(elapsed_s=1), job.commit_positions(elapsed_s=2)) == ([], [0])


def test_commit_has_a_bounded_number_of_inputs(monkeypatch):
    monkeypatch.setattr(replacements, "MAX_COMMIT_INPUT_COUNT", 2)
    job = Replacements()
    job.accept_bundle([0, 1, 3, 4])

    assert (job.commit_positions(), job.commit_positions()) == ([0, 3], [1, 4])


class Writers:
    """Two writers with one slot each, whose connection ids are their names."""

    def __init__(self, task_ids):
        self.outbox = Outbox()
        self.leases = rewrites.RewriteLeases("job", "run", self.outbox)
        for name in "ab":
            self.outbox.connection_ids[name] = name
            self.leases.add_writer(build_worker_spec(name), 0)
        self.leases.set_tasks(
            {key: RewriteTask(paths=(key,), epoch=1, schema="") for key in task_ids}
        )
        self.outcomes = []

    def take_grants(self, time_s=0):
        self.leases.handle_tick(time_s)
        self.leases.grant_leases(time_s)
        commands = self.outbox.take_commands()
        self.outcomes += [item.outcome for item in commands if isinstance(item, FinishRewrite)]
        return [c.connection_id + c.message.task_id for c in commands if isinstance(c, SendMessage)]

    def report_outcome(self, grant, outcome=RESULT, time_s=0):
        self.leases.handle_report(grant[0], ReportRewrite("run", grant[1], outcome), time_s)


def test_task_of_a_lost_worker_goes_to_the_next_free_one():
    writers = Writers("123")
    assert writers.take_grants() == ["a1", "b2"]

    writers.leases.remove_worker("a")
    writers.report_outcome("b2")

    assert writers.take_grants() == ["b1"]


@pytest.mark.parametrize(
    ("sender_ids", "timeout_s"),
    [("b", rewrites.SILENCE_TIMEOUT_S), ("ab", rewrites.MIN_TASK_TIMEOUT_S)],
)
def test_task_of_a_silent_or_stuck_worker_is_copied_and_has_one_outcome(sender_ids, timeout_s):
    writers = Writers("1")
    assert writers.take_grants() == ["a1"]
    for worker_id in sender_ids:
        writers.leases.record_heartbeat(worker_id, timeout_s)
    assert (writers.take_grants(timeout_s), writers.take_grants(timeout_s + 1)) == ([], ["b1"])

    for grant in ("b1", "a1"):
        writers.report_outcome(grant, time_s=timeout_s + 2)

    assert (writers.take_grants(timeout_s + 2), writers.outcomes) == ([], [RESULT])


def test_task_that_ends_every_writer_fails_with_its_path():
    writers = Writers("1")

    while grants := writers.take_grants():
        writers.report_outcome(*grants, outcome=None)

    [failure] = writers.outcomes
    assert "10 writers exited while rewriting 1" in failure.message


@pytest.mark.parametrize("has_returned", [True, False])
def test_task_that_ends_small_writers_waits_for_a_large_one_that_has_left(has_returned):
    def interrupt_tasks(duration_s):
        for _ in range(int(duration_s)):
            for grant in cluster.take_messages("small", GrantRewrite):
                cluster.send_message("small", ReportRewrite(RUN_ID, grant.task_id, None))
            cluster.send_heartbeat("small")
            cluster.advance_time(1, step_s=1)

    cluster = start_cluster(1, ["small"])
    cluster.connect_worker("large", memory_bytes=4000)
    cluster.disconnect_worker("large")
    task = RewriteTask(paths=("1",), epoch=1, schema="")
    cluster.send_event(RewritesRequested, RUN_ID, {"1": task})
    interrupt_tasks(40)
    assert cluster.get_status().pending_rewrite_count == 1

    if has_returned:
        cluster.connect_worker("restarted", memory_bytes=4000)
        assert cluster.take_messages("restarted", GrantRewrite)
    else:
        interrupt_tasks(RETURN_TIMEOUT_S)
        assert cluster.get_status().pending_rewrite_count == 0
