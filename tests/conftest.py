"""Fixtures shared by all tests."""

import os
import shutil
from contextlib import closing

import pytest
from hypothesis import HealthCheck, settings

from tests.support.cloud_emulators import AzureEmulator, GcsEmulator
from tests.support.fault_proxy import FaultProxy
from tests.support.minio_server import MinioServer
from tests.support.programs import require_program

# No result depends on the machine's load.
settings.register_profile("untimed", deadline=None, suppress_health_check=[HealthCheck.too_slow])
settings.load_profile("untimed")

# These tests start clusters or servers, or run many seeds or whole jobs.
INTEGRATION_PATHS = (
    *("budget/", "cli/", "client/", "dashboard/", "end_to_end/", "examples/", "export/", "faults/"),
    *("coordinator/test_server.py", "deploy/", "simulation/test_seeds.py"),
    *("coordinator/test_random_faults.py", "coordinator/test_rounds.py"),
    *("media/test_long_videos.py", "simulation/test_faulty_worker.py"),
    *("pipeline/test_module_state.py", "pipeline/test_program_values.py"),
    *("pipeline/test_secrets.py", "table/test_changed_values.py", "table/test_deleted_rows.py"),
    *("table/test_other_writers.py", "table/test_replacement.py"),
)
INTEGRATION_FIXTURES = {"minio", "connect_emulator", "gs_emulator", "az_emulator"}
# One of each kind remains in the default run.
SMOKE_PATHS = (
    "budget/test_isolation.py",
    "end_to_end/test_main_job.py",
    "faults/test_coordinator.py",
)


def pytest_configure(config):
    config.pluginmanager.import_plugin("tests.support.leaks")


@pytest.hookimpl(tryfirst=True)
def pytest_collection_modifyitems(items):
    for item in items:
        path = item.nodeid.removeprefix("tests/")
        has_server = not INTEGRATION_FIXTURES.isdisjoint(item.fixturenames)
        if (has_server or path.startswith(INTEGRATION_PATHS)) and not path.startswith(SMOKE_PATHS):
            item.add_marker("integration")


@pytest.fixture(scope="session", autouse=True)
def isolated_environment():
    """Hide the developer's cloud accounts, proxies and the instance metadata service."""
    with pytest.MonkeyPatch.context() as monkeypatch:
        for name in [name for name in os.environ if name.startswith(("AWS_", "AZURE_", "GOOGLE_"))]:
            monkeypatch.delenv(name)
        monkeypatch.setenv("AWS_EC2_METADATA_DISABLED", "true")
        # A Google client that has no emulator fails to parse this, instead of asking for a token.
        monkeypatch.setenv("GOOGLE_SERVICE_ACCOUNT_KEY", "not a service account")
        monkeypatch.setenv("no_proxy", "*")
        monkeypatch.setenv("AWS_CONFIG_FILE", os.devnull)
        monkeypatch.setenv("AWS_SHARED_CREDENTIALS_FILE", os.devnull)
        yield


@pytest.fixture(scope="session")
def minio(tmp_path_factory):
    """The session's `MinioServer`."""
    executable = require_program("minio", "the conda-forge package minio-server")
    directory = tmp_path_factory.mktemp("minio")
    with closing(MinioServer(executable, directory)) as server:
        yield server
    shutil.rmtree(directory)


@pytest.fixture
def s3_uri(minio, monkeypatch):
    """The URI of a new bucket. The AWS_* variables point this process and its children at it."""
    for name, value in minio.environment.items():
        monkeypatch.setenv(name, value)
    return minio.create_bucket()


@pytest.fixture
def fault_proxy(minio, s3_uri, monkeypatch):
    """A `FaultProxy` that all S3 traffic of the test passes through."""
    with closing(FaultProxy(minio.endpoint)) as proxy:
        monkeypatch.setenv("AWS_ENDPOINT_URL", proxy.endpoint)
        yield proxy


@pytest.fixture(scope="session")
def gs_emulator(tmp_path_factory):
    executable = require_program("fake-gcs-server", "it with .ci/install-emulators")
    with closing(GcsEmulator(executable, tmp_path_factory.mktemp("gcs"))) as emulator:
        yield emulator


@pytest.fixture(scope="session")
def az_emulator(tmp_path_factory):
    executable = require_program("azurite-blob", "it with .ci/install-emulators")
    with closing(AzureEmulator(executable, tmp_path_factory.mktemp("azure"))) as emulator:
        yield emulator


@pytest.fixture
def connect_emulator(request, monkeypatch):
    """A function that returns the emulator for "gs" or "az", and points the environment at it."""

    def connect(scheme, endpoint=None):
        emulator = request.getfixturevalue(f"{scheme}_emulator")
        for name, value in emulator.build_environment(endpoint or emulator.endpoint).items():
            monkeypatch.setenv(name, value)
        return emulator

    return connect


@pytest.fixture
def gs_uri(connect_emulator):
    return connect_emulator("gs").create_bucket()


@pytest.fixture
def az_uri(connect_emulator):
    return connect_emulator("az").create_bucket()
