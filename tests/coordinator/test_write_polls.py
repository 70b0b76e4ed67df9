"""How the coordinator finds out whether another worker has written a file."""

import pytest

from headrace.coordinator.write_polls import MAX_SCRATCH_POLL_COUNT, WritePolls
from headrace.protocol.messages.control import ReportObservations

FILE_IDS = (1, 2)


class PollHarness:
    def __init__(self):
        self.queried_ids, self.answers = [], []
        self.polls = WritePolls("run", self._receive_update, timeout_s=10)
        self.send_report("a", write_queries=[FILE_IDS])

    def send_report(self, worker_id, **fields):
        self.polls.handle_report(worker_id, ReportObservations("run", **fields), "abc")
        self.polls.advance(0)

    def send_answer(self, worker_id, is_written):
        self.send_report(worker_id, write_answers=[(FILE_IDS, is_written)])

    def _receive_update(self, worker_id, update):
        self.queried_ids += [worker_id for _ in update.write_queries]
        self.answers += [(worker_id, is_written) for _, is_written in update.write_answers]


@pytest.mark.parametrize(
    ("first", "second", "expected"), [(False, False, False), (False, True, True)]
)
def test_answer_combines_those_of_all_other_workers(first, second, expected):
    harness = PollHarness()
    harness.send_answer("b", first)
    assert (harness.queried_ids, harness.answers) == (["b", "c"], [])

    harness.send_answer("c", second)

    assert harness.answers == [("a", expected)]


def test_query_is_repeated_after_a_reconnection_and_times_out():
    harness = PollHarness()
    harness.polls.add_worker("b")
    harness.polls.advance(10)

    assert (harness.queried_ids, harness.answers) == (["b", "c", "b"], [("a", False)])


def test_removed_worker_is_not_awaited():
    harness = PollHarness()
    harness.polls.remove_worker("b")
    harness.send_answer("c", False)

    assert harness.answers == [("a", False)]


def test_no_worker_is_queried_beyond_the_limit():
    harness = PollHarness()
    for _ in range(MAX_SCRATCH_POLL_COUNT):
        harness.send_answer("b", True)
        harness.send_report("a", write_queries=[FILE_IDS])

    assert len(harness.queried_ids) == 2 * MAX_SCRATCH_POLL_COUNT
    assert harness.answers[-2:] == [("a", True), ("a", False)]


def test_rewritten_file_is_remembered_after_its_writer_has_left():
    harness = PollHarness()
    harness.send_report("b", rewritten_ids=[3])
    harness.polls.remove_worker("b")

    harness.send_report("c", write_queries=[(3, 4)])

    assert harness.answers == [("c", True)]
