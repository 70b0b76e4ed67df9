from contextlib import closing

import pytest

from headrace.dashboard.server import start_dashboard
from tests.support.cluster_status import build_cluster_status


@pytest.fixture
def token():
    return "cluster-token-for-dashboard-tests"


@pytest.fixture
def status():
    """The served status. Tests modify its lists."""
    return build_cluster_status()


@pytest.fixture
def dashboard(status, token):
    with closing(start_dashboard("127.0.0.1:0", lambda: status, token)) as dashboard:
        yield dashboard
