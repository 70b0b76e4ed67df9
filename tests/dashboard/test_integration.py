"""The page in headless Chromium, served by real coordinators."""

import asyncio
import re
import signal
import socket
import time
import uuid
from concurrent.futures import ThreadPoolExecutor
from contextlib import ExitStack, closing
from threading import Event

import pytest
from playwright.sync_api import expect
from pyroaring import BitMap

import headrace as hr
from benchmarks.harness.network import find_free_address
from headrace.dashboard.server import derive_dashboard_key
from headrace.errors import MediaError
from headrace.protocol.messages import control
from headrace.protocol.transport.address import parse_address
from headrace.protocol.transport.blocking import BlockingChannel
from headrace.protocol.transport.handshake import Handshake
from headrace.protocol.transport.security import Security
from tests.support.commands import HEADRACE_COMMAND, build_environment
from tests.support.coordinator_harness import build_worker_spec
from tests.support.fault_cluster import TIMEOUT_S
from tests.support.fault_node import Node
from tests.support.node_processes import wait_until


@pytest.fixture
def page(browser):
    with browser.new_page() as page:
        yield page


@pytest.fixture
def start_node(tmp_path, token):
    def start(*arguments):
        node = Node(tmp_path / uuid.uuid4().hex[:8], build_environment(HEADRACE_TOKEN=token))
        node.command = [*HEADRACE_COMMAND, *arguments]
        cleanup.enter_context(closing(node)).start_process()
        return node

    with ExitStack() as cleanup:
        yield start


@pytest.fixture
def start_coordinator(start_node):
    """A function that returns a coordinator's node and the address of its dashboard."""

    def start(*arguments):
        address = find_free_address()
        return start_node("coordinator", f"--dashboard={address}", *arguments), address

    return start


def connect_client(coordinator, token):
    return hr.Client(coordinator.address, token=token, connect_timeout_s=TIMEOUT_S)


def open_dashboard(page, address, token):
    page.goto(f"http://{address}/#key={derive_dashboard_key(token)}")


@pytest.mark.slow
def test_page_links_to_the_coordinator_that_takes_over(page, start_coordinator, token, tmp_path):
    options = ["--standby", f"--state={tmp_path / 'state'}"]
    first, first_address = start_coordinator(*options)
    job = connect_client(first, token).submit(hr.from_items([0]).write_delta(tmp_path / "table"))
    _, second_address = start_coordinator(*options)
    with page.expect_response(
        lambda response: "api/status" in response.url and second_address in response.text()
    ):
        open_dashboard(page, first_address, token)
    open_dashboard(page, second_address, token)
    page.get_by_role("link", name=first_address).click()
    expect(page.get_by_role("status")).to_have_text("live")

    first.kill_processes()
    page.get_by_role("link", name=second_address).click()

    expect(page.locator("#events")).to_contain_text("took over the job")
    expect(page.locator("#job-title")).to_have_text(f"Job {job.job_id}")


def test_errors_on_s3_are_grouped_and_vanish_when_repaired(
    page, s3_uri, start_coordinator, start_node, token, tmp_path
):
    repair_path = tmp_path / "repaired"

    def call_service(row):
        if row["item"] < (1 if repair_path.exists() else 3):
            raise MediaError(f"request {uuid.uuid4()} was refused")
        return row

    coordinator, address = start_coordinator()
    start_node("worker", f"--coordinator={coordinator.address}", "--memory=512MiB", "--cpus=1")
    client = connect_client(coordinator, token)
    pipeline = hr.from_items(range(10)).map(call_service).write_delta(f"{s3_uri}/table")
    job = client.submit(pipeline)
    job.wait(TIMEOUT_S)
    page.goto(f"http://{address}/#key={derive_dashboard_key(token)}&job={job.job_id}")
    expect(page.locator(".group > summary")).to_contain_text("MediaError: request * was refused")
    expect(page.locator(".entries summary")).to_have_count(3)

    repair_path.touch()
    client.submit(pipeline, retry_errors=True).wait(TIMEOUT_S)
    page.reload()

    expect(page.locator(".entries summary")).to_have_text(["0"])


def hold_worker_connections(address, token, worker_count, stop):
    """Register workers that ask for no inputs, and keep them connected until `stop` is set."""
    with ExitStack() as cleanup:
        channels = []
        while not stop.wait(0 if len(channels) < worker_count else 0.5):
            if len(channels) < worker_count:
                sock = cleanup.enter_context(socket.create_connection(parse_address(address)))
                handshake = Handshake(sock, Security(token), is_server=False)
                handshake.run_blocking()
                channels.append(BlockingChannel(handshake.sock, control.CoordinatorMessage))
                spec = build_worker_spec(f"worker-{len(channels)}")
                channels[-1].send(control.Register(spec, None, BitMap()))
            for channel in channels:
                channel.send_keepalive()


@pytest.mark.slow
def test_page_shows_300_workers_and_their_loss(page, start_coordinator, token, tmp_path):
    coordinator, address = start_coordinator()
    connect_client(coordinator, token).submit(
        hr.from_items(range(1000)).write_delta(tmp_path / "t")
    )
    open_dashboard(page, address, token)
    expect(page.locator("#job-state")).to_have_text("waiting")

    with ThreadPoolExecutor() as pool, ExitStack() as cleanup:
        stop = Event()
        cleanup.callback(stop.set)
        future = pool.submit(hold_worker_connections, coordinator.address, token, 300, stop)
        expect(page.locator(".worker [data-state=active]")).to_have_count(300)
        expect(page.locator("#job-state")).to_have_text("running")
    future.result()

    expect(page.locator(".worker [data-state=lost]")).to_have_count(300)
    expect(page.locator("#history")).to_contain_text("worker lost: 300")


def test_job_of_several_tables_shows_its_tree_and_each_table(
    page, start_coordinator, start_node, token, tmp_path
):
    def check(row, invalid_items):
        if row["item"] in invalid_items:
            raise MediaError(f"one of {len(invalid_items)} invalid items")
        return row

    coordinator, address = start_coordinator()
    start_node("worker", f"--coordinator={coordinator.address}", "--memory=1GiB", "--cpus=1")
    items = hr.from_items(range(10)).map(lambda row: row, name="load")
    pairs = items.flat_map(lambda row: [row, row], name="repeat")
    pipeline = hr.combine(
        pairs.write_delta(tmp_path / "pairs"),
        pairs.map(check, fn_args=[{1}], name="first").write_delta(tmp_path / "<b>"),
        items.map(check, fn_args=[{2, 3}], name="second").write_delta(tmp_path / "singles"),
    )
    job = connect_client(coordinator, token).submit(pipeline)
    job.wait(TIMEOUT_S)

    open_dashboard(page, address, token)

    expected_counts = {"pairs": (10, 0, 20), "<b>": (9, 1, 18), "singles": (8, 2, 8)}
    expected_cells = [
        str(cell)
        for name, (committed_count, error_count, row_count) in expected_counts.items()
        for cell in (tmp_path / name, "", committed_count, error_count, 0, 0, row_count)
    ]
    expect(page.locator("#tables td")).to_have_text(expected_cells)
    expect(page.locator(".node")).to_have_text(
        ["load", "repeat → pairs", "first → <b>", "second → singles", "write"]
    )
    load, repeat, first, second, write = (
        name.bounding_box()["x"] for name in page.locator(".node b").all()
    )
    assert load == write < repeat == second < first
    selector = page.get_by_label("Table of the error entries")
    expect(selector.locator("option")).to_have_text(["<b>", "singles"])
    expect(page.locator(".group > summary")).to_contain_text(["first MediaError: one of 1"])
    selector.select_option(label="singles")
    expect(page.locator(".group > summary")).to_contain_text(["second MediaError: one of 2"])
    headers = {"Authorization": f"Bearer {derive_dashboard_key(token)}"}
    metrics = page.request.get(f"http://{address}/metrics", headers=headers).text()
    labels = f'{{job_id="{job.job_id}",table="{tmp_path / "singles"}"}}'
    assert f"headrace_table_committed_inputs_total{labels} 8.0" in metrics
    assert f"headrace_table_error_inputs{labels} 2.0" in metrics


@pytest.mark.slow
@pytest.mark.parametrize("kind", ["blocking", "async"])
def test_page_names_the_fused_or_async_stage_whose_calls_time_out(
    page, start_coordinator, start_node, token, tmp_path, kind
):
    hang_path = tmp_path / "hang"

    def call_blocking(row):
        time.sleep(0.1)
        while hang_path.exists():
            time.sleep(0.1)
        return row

    async def call_async(row):
        return await asyncio.to_thread(call_blocking, row)

    coordinator, address = start_coordinator()
    start_node("worker", f"--coordinator={coordinator.address}", "--memory=1GiB", "--cpus=1")
    function = call_async if kind == "async" else call_blocking
    rows = hr.from_items(range(100_000)).map(lambda row: row, name="load")
    pipeline = rows.map(function, name="caption", timeout_s=5).write_delta(tmp_path / "table")
    job = connect_client(coordinator, token).submit(pipeline)
    open_dashboard(page, address, token)

    wait_until(lambda: job.get_status().committed_count)
    hang_path.touch()

    message = page.locator("#job .warning")
    expect(message).to_contain_text(
        re.compile(r"no call of stage 'caption' has returned for \d+ s"), timeout=1000 * TIMEOUT_S
    )
    expect(page.locator("#job-state")).to_have_text("waiting")
    expect(message).not_to_contain_text("'load'")

    hang_path.unlink()
    expect(message).not_to_contain_text("no call", timeout=1000 * TIMEOUT_S)


@pytest.mark.slow
def test_page_shows_a_pause_of_the_coordinator_and_no_lost_worker(
    page, start_coordinator, start_node, token, tmp_path
):
    start_path, end_path = tmp_path / "started", tmp_path / "ended"

    def wait_for_end(row):
        start_path.touch()
        while not end_path.exists():
            time.sleep(0.1)
        return row

    coordinator, address = start_coordinator()
    worker = start_node(
        "worker", f"--coordinator={coordinator.address}", "--memory=512MiB", "--cpus=1"
    )
    pipeline = hr.from_items(range(20)).map(wait_for_end).write_delta(tmp_path / "table")
    job = connect_client(coordinator, token).submit(pipeline)
    wait_until(start_path.exists)

    coordinator.process.send_signal(signal.SIGSTOP)
    wait_until(lambda: "lost the connection to the coordinator" in worker.read_log())
    coordinator.process.send_signal(signal.SIGCONT)
    end_path.touch()
    job.wait(TIMEOUT_S)

    open_dashboard(page, address, token)
    expect(page.locator("#events")).to_contain_text("the coordinator did not run for")
    expect(page.locator("#history")).not_to_contain_text("worker lost")
    expect(page.locator("[data-key='Inputs run again'] dd")).to_have_text("0")
