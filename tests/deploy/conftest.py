import pytest

from tests.support.node_processes import NodeProcesses


@pytest.fixture
def nodes(tmp_path):
    with NodeProcesses(tmp_path) as nodes:
        yield nodes
