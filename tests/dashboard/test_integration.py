"""The page in headless Chromium, served by real coordinators."""

import socket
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
