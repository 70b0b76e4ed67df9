"""The coordinator process, with real sockets, manifests and tables and a scripted worker."""

import asyncio
import shutil
import stat
import subprocess
import sys
import threading
from contextlib import closing
from types import SimpleNamespace
from unittest.mock import Mock

import pytest
from msgspec.structs import replace
from pyroaring import BitMap

import headrace as hr
from headrace.coordinator.commands import JobRecord
from headrace.coordinator.runtime.fenced_state import FencedState
from headrace.coordinator.runtime.job_store import JobStore
from headrace.coordinator.runtime.server import CoordinatorServer
from headrace.coordinator.runtime.state_driver import StateDriver, load_records
from headrace.coordinator.runtime.threads import SerialThread
from headrace.errors import FencedError
from headrace.protocol.messages import control, requests
from headrace.protocol.messages.admission import Admission
from headrace.protocol.messages.failure import Failure
from headrace.protocol.messages.job import Deletion
from headrace.protocol.messages.source import ItemSource, ManifestSource
from headrace.protocol.transport.endpoints import connect
from headrace.protocol.transport.security import Security
from headrace.storage.failures import StoreAccessError
from headrace.table.commit.deletion import delete_outcomes
from headrace.table.commit.job_marker import build_marker_path
from headrace.table.commit.preparation import PreparedTable
from headrace.units import MIB
from tests.support.coordinator_harness import build_job_spec, build_worker_spec
from tests.support.table_jobs import assert_outcomes, start_job, write_bundle
from tests.support.table_runs import ERROR, TWO_ROWS, TableRun, run_job

TOKEN = "coordinator-test-token"
PROGRAM = f"""
import sys
from headrace.coordinator.runtime.process import run_coordinator
from headrace.protocol.transport.security import Security

run_coordinator(
    listen_address="127.0.0.1:0",
    state_uri=sys.argv[1],
    security=Security({TOKEN!r}),
    on_listening=lambda address: print(address, flush=True),
)
"""


class Endpoint:
    """A connection to the coordinator, as a client or as a worker."""

    def __init__(self):
        self.messages = asyncio.Queue()

    def handle_message(self, connection, message):
        self.messages.put_nowait(message)

    def handle_close(self, connection):
        self.messages.put_nowait(None)

    async def receive_message(self, message_type):
        async with asyncio.timeout(60):
            while not isinstance(message := await self.messages.get(), message_type):
                assert message is not None, "the coordinator closed the connection"
        return message


async def open_endpoint(address, first_message):
    endpoint = Endpoint()
    message_type = control.CoordinatorMessage | requests.Reply
    endpoint.connection = await connect(address, Security(TOKEN), message_type, endpoint)
    endpoint.connection.send(first_message)
    return endpoint


async def request_status(address, request):
    client = await open_endpoint(address, request)
    reply = await client.receive_message(requests.JobReply)
    client.connection.close()
    return reply.status


async def join_run(address, run_id=None, positions=()):
    registration = control.Register(build_worker_spec("a"), run_id, BitMap(positions))
    worker = await open_endpoint(address, registration)
    return worker, await worker.receive_message(control.StartRun)


async def lease_inputs(worker, start, count):
    worker.connection.send(control.RequestLease(start.run_id, count, 0))
    message_type = control.GrantLease | control.StartCanaries
    while isinstance(message := await worker.receive_message(message_type), control.StartCanaries):
        await worker.receive_message(control.GrantLease)  # It holds the inputs of a replay.
        failure = Failure(stage="decode", error_type="FileNotFoundError", message="")
        results = dict.fromkeys(message.positions, failure)
        worker.connection.send(control.ReportCanaries(start.run_id, message.group_id, results))
    return message.inputs


def replace_table(spec, **fields):
    return replace(spec, tables=[replace(spec.tables[0], **fields)])


def report_bundle(worker, start, positions):
    bundle = write_bundle(start.tables[0].uri, start.tables[0].epoch, positions)
    worker.connection.send(control.ReportBundle(start.run_id, bundle))


def build_submission(directory, id_numbers, job_id="job"):
    path = directory / f"{job_id}.csv"
    path.write_text("id,uri\n" + "".join(f"id-{number},/{number}\n" for number in id_numbers))
    source = ManifestSource([str(path)], "id")
    spec = build_job_spec(source=source, table_uri=str(directory / "table"))
    return requests.SubmitJob(job_id, spec)


@pytest.fixture
def start_coordinator(tmp_path):
    processes = []

    def start_process():
        command = [sys.executable, "-c", PROGRAM, str(tmp_path / "state")]
        process = subprocess.Popen(command, stdout=subprocess.PIPE, text=True)
        processes.append(process)
        return process, process.stdout.readline().strip()

    with pytest.MonkeyPatch.context() as monkeypatch:
        monkeypatch.setenv("TMPDIR", str(tmp_path))
        yield start_process
    for process in processes:
        process.terminate()
        process.communicate()
    assert processes[-1].returncode == 0


def test_killed_coordinator_resumes_and_a_new_manifest_skips_by_id(tmp_path, start_coordinator):
    async def run_scenario():
        process, address = start_coordinator()
        await request_status(address, build_submission(tmp_path, range(4)))
        worker, start = await join_run(address)
        assert len(await lease_inputs(worker, start, 4)) == 4
        report_bundle(worker, start, [0, 1])
        await worker.receive_message(control.ResolveBundle)
        process.kill()

        process, address = start_coordinator()
        worker, restart = await join_run(address, start.run_id, [2, 3])
        assert (restart.run_id, restart.tables[0].epoch) == (
            start.run_id,
            start.tables[0].epoch + 1,
        )
        report_bundle(worker, start, [2, 3])
        status = await request_status(address, requests.GetJob("job", 60))
        assert (status.state, status.committed_count, status.row_count) == ("succeeded", 4, 8)

        await request_status(address, build_submission(tmp_path, [3, 9, 0, 9], "next"))
        provisional_start = await worker.receive_message(control.StartRun)
        next_start = await worker.receive_message(control.StartRun)
        assert next_start.confirms_run(provisional_start)
        [record] = await lease_inputs(worker, next_start, 4)
        assert (record.position, record.input_id) == (1, "id-9")
        status = await request_status(address, requests.CancelJob("next"))
        assert (status.state, status.skipped_count, status.duplicate_count) == ("cancelled", 2, 1)
        process.terminate()  # It renames files, which could vanish while they are listed.
        await asyncio.to_thread(process.wait)

    asyncio.run(run_scenario())
    assert_outcomes(str(tmp_path / "table"), range(4))
    modes = {stat.S_IMODE(path.stat().st_mode) for path in (tmp_path / "state").rglob("*")}
    assert modes == {0o700, 0o600}


def test_module_archive_is_sent_once_to_each_worker(tmp_path, start_coordinator):
    async def run_scenario():
        _, address = start_coordinator()
        await request_status(address, build_submission(tmp_path, [0]))
        worker, _ = await join_run(address)
        spec = replace(build_submission(tmp_path, [0], "next").spec, module_archive=b"archive")
        await request_status(address, requests.SubmitJob("next", spec))
        await request_status(address, requests.CancelJob("job"))

        starts = [await worker.receive_message(control.StartRun) for _ in range(2)]
        assert [start.module_archive for start in starts] == [b"archive", b""]
        _, late_start = await join_run(address)
        assert late_start.module_archive == b"archive"

    asyncio.run(run_scenario())


def test_missing_manifest_and_fencing_fail_only_their_job(tmp_path, start_coordinator):
    async def run_scenario():
        _, address = start_coordinator()
        submission = build_submission(tmp_path, [], "missing")
        (tmp_path / "missing.csv").unlink()
        await request_status(address, submission)
        await request_status(address, build_submission(tmp_path, range(4)))
        status = await request_status(address, requests.GetJob("missing", 60))
        assert status.state == "failed" and "missing.csv" in status.message

        worker, start = await join_run(address)
        stage_names = [stage.name for stage in start.stages]
        start_job(start.tables[0].uri, job_id="other", stage_names=stage_names, version="").close()
        report_bundle(worker, start, [0])
        status = await request_status(address, requests.GetJob("job", 60))
        assert status.state == "failed" and "newer job" in status.message

    asyncio.run(run_scenario())


def test_job_with_conflicting_ids_fences_no_other(tmp_path, start_coordinator):
    submission = build_submission(tmp_path, [])
    (tmp_path / "job.csv").write_text("id,uri\na,/1\na,/2\n")
    submission = replace(submission, spec=replace_table(submission.spec, on_change="keep"))
    other_run = TableRun(tmp_path / "table", {"a": TWO_ROWS})

    async def run_scenario():
        _, address = start_coordinator()
        await request_status(address, submission)
        assert (await request_status(address, requests.GetJob("job", 60))).state == "failed"

    asyncio.run(run_scenario())
    other_run.finish()


def test_duplicate_in_a_large_manifest_is_a_conflict(tmp_path, start_coordinator):
    async def run_scenario():
        _, address = start_coordinator()
        await request_status(address, build_submission(tmp_path, [0, *range(100_000)]))
        worker, start = await join_run(address)
        report_bundle(worker, start, [0, 1, 2])
        assert list((await worker.receive_message(control.ResolveBundle)).conflicts) == [1]

    asyncio.run(run_scenario())


def test_large_lease_is_split_and_later_messages_stay_behind_it(tmp_path, start_coordinator):
    async def run_scenario():
        _, address = start_coordinator()
        source = ItemSource(list("xyz"), [""] * 3, [bytes(MIB)] * 3)
        spec = build_job_spec(source=source, table_uri=str(tmp_path / "table"))
        await request_status(address, requests.SubmitJob("job", spec))
        worker, start = await join_run(address)
        bundle = write_bundle(start.tables[0].uri, start.tables[0].epoch, [3], rows=[])
        worker.connection.send(control.RequestLease(start.run_id, 3, 0))
        worker.connection.send(control.ReportBundle(start.run_id, bundle))
        message_type = control.GrantLease | control.ResolveBundle
        messages = [await worker.receive_message(message_type) for _ in range(4)]
        assert list(map(type, messages)) == [control.GrantLease] * 3 + [control.ResolveBundle]

    asyncio.run(run_scenario())


async def block_other_jobs(directory, address):
    """Without a worker, no other job opens its table while this one runs."""
    spec = replace_table(build_submission(directory, [0]).spec, uri=str(directory / "other"))
    await request_status(address, requests.SubmitJob("blocker", spec))


def test_queued_job_fails_after_a_deletion_and_a_later_one_runs(tmp_path, start_coordinator):
    async def run_scenario():
        process, address = start_coordinator()
        await request_status(address, build_submission(tmp_path, [], "first"))
        await request_status(address, requests.GetJob("first", 60))
        await block_other_jobs(tmp_path, address)
        await request_status(address, build_submission(tmp_path, [], "earlier"))
        hr.delete_inputs(tmp_path / "table", ["id-0"])
        await request_status(address, build_submission(tmp_path, [], "later"))
        process.kill()

        _, address = start_coordinator()
        await request_status(address, requests.CancelJob("blocker"))
        status = await request_status(address, requests.GetJob("earlier", 60))
        assert status.state == "failed" and "inputs were deleted" in status.message
        assert (await request_status(address, requests.GetJob("later", 60))).state == "succeeded"

    asyncio.run(run_scenario())


@pytest.mark.slow
def test_later_writer_also_fails_the_jobs_that_were_queued_before_the_restart(
    tmp_path, start_coordinator
):
    async def run_scenario():
        process, address = start_coordinator()
        await request_status(address, build_submission(tmp_path, range(4)))
        await join_run(address)
        queued = build_submission(tmp_path, [], "queued")
        await request_status(address, queued)
        other_spec = replace_table(queued.spec, uri=str(tmp_path / "other"))
        status = await request_status(address, requests.SubmitJob("other", other_spec))
        assert status.state == "queued"
        process.kill()
        process.wait()
        hr.delete_inputs(tmp_path / "table", ["id-0"])

        _, address = start_coordinator()
        await request_status(address, build_submission(tmp_path, [], "new"))

        for job_id in ("job", "queued"):
            status = await request_status(address, requests.GetJob(job_id, 60))
            assert status.state == "failed" and "has taken over" in status.message
        for job_id in ("other", "new"):
            assert (await request_status(address, requests.GetJob(job_id, 60))).state == "succeeded"

    asyncio.run(run_scenario())


@pytest.mark.slow
def test_old_copy_of_state_changes_no_result(tmp_path, start_coordinator):
    async def run_scenario():
        process, address = start_coordinator()
        await block_other_jobs(tmp_path, address)
        job_ids = ["first", "cancelled", "last"]
        for job_id in job_ids:
            await request_status(address, build_submission(tmp_path, [], job_id))
        process.terminate()
        process.wait()
        shutil.copytree(tmp_path / "state", tmp_path / "copy")

        for _ in range(2):
            process, address = start_coordinator()
            if (tmp_path / "copy").exists():
                await request_status(address, requests.CancelJob("cancelled"))
            await request_status(address, requests.CancelJob("blocker"))
            states = [
                (await request_status(address, requests.GetJob(job_id, 60))).state
                for job_id in job_ids
            ]
            assert states == ["succeeded", "cancelled", "succeeded"]
            if (tmp_path / "copy").exists():
                process.kill()
                process.wait()
                shutil.rmtree(tmp_path / "state")
                (tmp_path / "copy").rename(tmp_path / "state")

    asyncio.run(run_scenario())


@pytest.mark.parametrize("has_restart", [False, True])
def test_job_runs_the_manifest_of_its_submission(tmp_path, start_coordinator, has_restart):
    async def run_scenario():
        process, address = start_coordinator()
        await block_other_jobs(tmp_path, address)
        await request_status(address, build_submission(tmp_path, [1, 2]))
        build_submission(tmp_path, [3])
        if has_restart:
            process.kill()
            _, address = start_coordinator()
        await request_status(address, requests.CancelJob("blocker"))
        worker, start = await join_run(address)
        while start.run_id == "job":
            start = await worker.receive_message(control.StartRun)

        assert [item.input_id for item in await lease_inputs(worker, start, 4)] == ["id-1", "id-2"]

    asyncio.run(run_scenario())


def test_job_that_fails_to_open_after_a_restart_reports_its_commits(tmp_path, start_coordinator):
    async def run_scenario():
        process, address = start_coordinator()
        await request_status(address, build_submission(tmp_path, range(4)))
        worker, start = await join_run(address)
        await lease_inputs(worker, start, 4)
        report_bundle(worker, start, [0, 1])
        await worker.receive_message(control.ResolveBundle)
        process.kill()
        (tmp_path / "table" / build_marker_path("job")).write_text("corrupt")

        _, address = start_coordinator()
        status = await request_status(address, requests.GetJob("job", 60))
        assert (status.state, status.committed_count, status.row_count) == ("failed", 2, 4)

    asyncio.run(run_scenario())


def test_cancellation_of_a_recovered_job_fences_and_is_stored_again(tmp_path, start_coordinator):
    async def run_scenario():
        process, address = start_coordinator()
        await block_other_jobs(tmp_path, address)
        await request_status(address, build_submission(tmp_path, [0]))
        process.kill()
        superseded_run = TableRun(
            tmp_path / "table", {"a": TWO_ROWS}, job_id="job", admission=Admission(ticket=1)
        )

        process, address = start_coordinator()
        assert (await request_status(address, requests.CancelJob("job"))).state == "cancelled"
        with pytest.raises(FencedError):
            superseded_run.finish()

        process.kill()
        process.wait()
        (result_path := tmp_path / "table/_headrace/results/job").unlink(missing_ok=True)
        start_coordinator()
        async with asyncio.timeout(60):
            while not result_path.exists():
                await asyncio.sleep(0.05)

    asyncio.run(run_scenario())


def test_repeated_deletion_reports_what_it_has_deleted(tmp_path, start_coordinator):
    run_job(tmp_path / "table", {"a": ERROR, "b": TWO_ROWS})
    delete_outcomes(PreparedTable(str(tmp_path / "table")), "job", ["a"])
    spec = build_job_spec(table_uri=str(tmp_path / "table"), maintenance=Deletion(["a", "c"]))

    async def run_scenario():
        _, address = start_coordinator()
        await request_status(address, requests.SubmitJob("job", spec))
        status = await request_status(address, requests.GetJob("job", 60))
        assert status.unknown_input_ids == ["c"] and "of 1 inputs" in status.message

    asyncio.run(run_scenario())


def test_lease_is_renewed_while_the_records_load():
    has_renewed = threading.Event()
    state = SimpleNamespace(renew_lease=lambda is_vacant: has_renewed.set())
    job_store = SimpleNamespace(state=state, load_records=lambda: [has_renewed.wait(60)])
    with closing(SerialThread("test")) as thread:
        assert asyncio.run(load_records(job_store, thread)) == [True]


def test_lease_is_not_overdue_while_state_shows_no_successor(tmp_path):
    state = FencedState(str(tmp_path))
    state.take_over()
    state.confirmation_s -= 60

    async def run_scenario(driver):
        watching = asyncio.create_task(driver.watch_term())
        assert driver.get_lease_overdue_time()
        async with asyncio.timeout(60):
            while driver.get_lease_overdue_time():
                await asyncio.sleep(0.05)
        watching.cancel()

    with closing(StateDriver(JobStore(state))) as driver:
        asyncio.run(run_scenario(driver))


def test_lease_notice_in_a_reply_is_withdrawn(monkeypatch):
    overdue_times_s = iter([0.1])
    monkeypatch.setattr(StateDriver, "get_lease_overdue_time", lambda _: next(overdue_times_s, 0.0))

    async def run_scenario():
        server, worker = CoordinatorServer(None, [], "name", has_standby=True), Endpoint()
        registration = control.Register(build_worker_spec("a"), None, BitMap())
        server.handle_message(Mock(send=worker.messages.put_nowait), registration)
        serving = asyncio.create_task(server.serve_connections())
        notices = [await worker.receive_message(requests.LeaseNotice) for _ in range(2)]
        serving.cancel()
        await server.close()
        assert [notice.overdue_s for notice in notices] == [0.1, 0.0]

    asyncio.run(run_scenario())


def test_refused_write_of_a_result_is_repeated():
    saved_records, errors = [], [StoreAccessError("the disk is full")]

    def save_record(record):
        if errors:
            raise errors.pop()
        saved_records.append(record)

    job_store = SimpleNamespace(
        save_record=save_record, state=SimpleNamespace(term=requests.Term())
    )
    with closing(StateDriver(job_store)) as driver:
        asyncio.run(driver.save_result(JobRecord(0, "job")))
    assert saved_records == [JobRecord(0, "job")]
