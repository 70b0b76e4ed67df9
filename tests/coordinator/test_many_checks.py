"""The checks of a whole fleet cost a bounded work per tick, and one comparison per content."""

import asyncio
import heapq
from collections import Counter
from contextlib import closing
from functools import partial
from types import SimpleNamespace

import pytest
from msgspec.structs import replace

from headrace.coordinator.commands import CompareOutputs
from headrace.coordinator.replay import election
from headrace.coordinator.replay.job_replay import ROW_TIMEOUT_S
from headrace.coordinator.replay.probation import Probation
from headrace.coordinator.replay.trial import Trial
from headrace.coordinator.runtime import call_queue
from headrace.coordinator.runtime.run_driver import RunDriver
from headrace.protocol.messages.outcome import OutputFiles
from tests.support.coordinator_harness import RUN_ID, build_job_spec
from tests.support.replay_harness import STEP_S, ReplayCluster

WORKER_IDS = [f"worker{index}" for index in range(600)]
FILES = OutputFiles("schema", ("path",), file_digests=(b"right",))
COMMAND = CompareOutputs(RUN_ID, 0, {7: None}, {7: FILES}, ignores_calendar=True)


def build_command(path, **fields):
    return replace(COMMAND, new={7: replace(FILES, paths=(path,), **fields)})


def run_commands(commands, compare_outputs, cancelled_ids=()):
    """Start all `commands` at once, and return the differences of each."""
    inputs = SimpleNamespace(compare_outputs=compare_outputs, relocate_outputs=lambda _: None)
    results = []

    async def run_driver():
        with closing(RunDriver(RUN_ID, build_job_spec(), results.append)) as driver:
            driver._get_table = lambda _: SimpleNamespace(replay_inputs=inputs)
            numbered = (replace(item, request_id=index) for index, item in enumerate(commands))
            tasks = asyncio.gather(*map(driver.compare_outputs, numbered))
            await asyncio.sleep(0)  # Each command is now queued, and no comparison has started.
            for request_id in cancelled_ids:
                driver.comparisons.cancel_request(request_id)
            await tasks

    asyncio.run(run_driver())
    return [event.differences for event in sorted(results, key=lambda event: event.request_id)]


def test_tick_visits_a_bounded_number_of_waiting_candidates_in_turn(monkeypatch):
    cluster = ReplayCluster(1000, input_s=1).start_later_job(WORKER_IDS)
    cluster.advance_time(3 * STEP_S, STEP_S)
    visit_counts, advance_trial = Counter(), Trial.advance

    def count_visit(trial):
        visit_counts[trial.route[0]] += 1
        return advance_trial(trial)

    monkeypatch.setattr(Trial, "advance", count_visit)

    cluster.advance_time(3 * STEP_S, STEP_S)

    assert visit_counts == dict.fromkeys(WORKER_IDS, 1)


def test_candidate_whose_check_has_finished_does_not_wait_for_its_turn():
    cluster = ReplayCluster(1000, input_s=1).start_later_job(WORKER_IDS)
    cluster.advance_time(3 * STEP_S, STEP_S)

    cluster.run_workers(4 * STEP_S)

    assert all(map(cluster.is_admitted, WORKER_IDS))


def test_files_with_equal_digests_are_compared_once():
    compared = []

    results = run_commands(
        list(map(build_command, WORKER_IDS)), lambda command: compared.append(command) or {}
    )

    assert (len(compared), results) == (1, [{}] * len(WORKER_IDS))


def test_comparison_is_skipped_only_if_all_its_requests_are_cancelled():
    commands = [build_command("path", file_digests=(item,)) for item in (b"a", b"b", b"b", b"c")]
    compared = []

    results = run_commands(commands, lambda item: compared.append(item.request_id) or {}, [0, 1])

    assert (sorted(compared), results) == ([1, 3], [None, {}, {}, {}])


@pytest.mark.parametrize(
    "other",
    [
        build_command("path", file_digests=(b"wrong",)),
        build_command("path", file_digests=()),
        build_command("path", schema="other"),
        build_command("path", is_prefix=True),
        replace(COMMAND, old={7: FILES}),
        replace(COMMAND, old={8: None}, new={8: FILES}),
        replace(COMMAND, ignores_calendar=False),
        replace(COMMAND, is_strict=True),
        replace(COMMAND, table_index=1),
    ],
)
def test_other_command_gets_its_own_result(other):
    results = run_commands([COMMAND, other], lambda command: {("id",): command.request_id})

    assert results == [{("id",): 0}, {("id",): 1}]


def test_unreadable_file_fails_only_its_own_comparison():
    def compare_outputs(command):
        return None if command.new[7].paths == ("deleted",) else {}

    results = run_commands(list(map(build_command, ["deleted", "a", "b"])), compare_outputs)

    assert results == [None, {}, {}]


def test_comparison_starts_after_a_backlog_of_messages(monkeypatch):
    monkeypatch.setattr(call_queue, "TIME_SLICE_S", 0.0)
    handled, handled_counts = [], []

    def get_table(_):
        return SimpleNamespace(replay_inputs=SimpleNamespace(compare_outputs=dict))

    async def run_operation(*_):
        handled_counts.append(len(handled))
        return {}

    async def run_driver():
        inbox = call_queue.CallQueue()
        for index in range(100):
            inbox.add_call(partial(handled.append, index))
        await asyncio.sleep(0)
        with closing(RunDriver(RUN_ID, build_job_spec(), lambda _: None, None, inbox)) as driver:
            driver._get_table, driver._run_operation = get_table, run_operation
            await driver.compare_outputs(COMMAND)

    asyncio.run(run_driver())

    assert handled_counts == [100]


def hold_first_bundles():
    """Return a first job whose election has ended, and whose other checks await comparisons."""
    worker_ids = WORKER_IDS[:100]
    cluster = ReplayCluster(1000, input_s=1).start_first_job(worker_ids)
    cluster.hanging_ids = set(worker_ids)
    for worker_id in worker_ids:
        cluster.request_lease(worker_id, 1)
    cluster.run_workers(STEP_S)
    for worker_id in worker_ids:
        cluster.finish_input(worker_id)
    cluster.run_workers(STEP_S)
    cluster.hanging_ids -= set(heapq.nsmallest(7, worker_ids, election.rank_worker))
    cluster.run_workers(5)
    cluster.paused_types, cluster.hanging_ids = {CompareOutputs}, set()
    cluster.run_workers(5)
    assert len(cluster.table.outputs) == 7
    return cluster


def test_tick_judges_no_held_report_whose_producers_are_unchanged(monkeypatch):
    cluster, reports = hold_first_bundles(), []
    monkeypatch.setattr(Probation, "_judge_report", lambda _, item: reports.append(item) or "hold")

    cluster.run_workers(1)

    assert reports == []


def test_backlog_of_comparisons_restarts_no_worker():
    cluster = hold_first_bundles()

    cluster.advance_time(2 * ROW_TIMEOUT_S, step_s=1)
    cluster.resume_commands()
    cluster.run_workers(5)

    assert len(cluster.table.outputs) == 100
