from contextlib import closing
from types import SimpleNamespace

import pytest

from headrace.dashboard.server import start_dashboard
from headrace.protocol.status import JobHistory
from tests.support.cluster_status import build_cluster_status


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
