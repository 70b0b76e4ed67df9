from contextlib import closing
from types import SimpleNamespace

import pytest
from playwright.sync_api import expect, sync_playwright

from headrace.dashboard.server import start_dashboard
from headrace.protocol.messages.status import JobHistory
from tests.support.cluster_status import build_cluster_status
from tests.support.programs import require_program

CHROMIUM_ARGUMENTS = [
    "--disable-background-networking",
    "--disable-component-update",
    "--disable-gpu",
    "--disable-quic",
    "--disable-sync",
    "--host-resolver-rules=MAP * ~NOTFOUND, EXCLUDE 127.0.0.1",
    "--no-first-run",
]

expect.set_options(timeout=30_000)


@pytest.fixture(scope="module")
def browser():
    executable = require_program("chromium", "the system package chromium")
    with sync_playwright() as playwright:
        browser = playwright.chromium.launch(executable_path=executable, args=CHROMIUM_ARGUMENTS)
        yield browser
        browser.close()


@pytest.fixture
def token():
    return "cluster-token-for-dashboard-tests"


@pytest.fixture
def status():
    """The served status. Tests modify its lists."""
    return build_cluster_status()


@pytest.fixture
def history():
    """The served history of every job. Tests modify its lists."""
    return JobHistory()


@pytest.fixture
def source(status, history):
    return SimpleNamespace(get_status=lambda: status, get_history=lambda _: history)


@pytest.fixture
def dashboard(source, token):
    with closing(start_dashboard("127.0.0.1:0", source, token)) as dashboard:
        yield dashboard
