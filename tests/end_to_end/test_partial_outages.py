"""Short canaries pass through a quota or a partial hang that long, valid inputs keep meeting."""

import fcntl
import socket
import time

import pytest

import headrace as hr

pytestmark = pytest.mark.slow


@pytest.fixture(scope="module")
def cluster():
    with hr.LocalCluster(1, memory="768MiB", cpus=1) as cluster:
        yield cluster


def create_frames(row_counts):
    """The rows have no integer that tells them apart."""
    items = [{"input_id": str(index), "row_count": n} for index, n in enumerate(row_counts)]
    return hr.from_items(items).flat_map(
        lambda row: ({"timestamp_s": index / 2} for index in range(row["row_count"]))
    )


def increment_counter(path):
    with path.open("a") as file:
        fcntl.flock(file, fcntl.LOCK_EX)
        return path.stat().st_size + file.write(".")


@pytest.fixture
def service_address():
    with socket.socket(type=socket.SOCK_DGRAM) as service:
        service.bind(("127.0.0.1", 0))
        yield service.getsockname()


def test_quota_that_only_long_inputs_exceed_creates_no_entry(run_pipeline, tmp_path):
    def call_service(row):
        window_path = tmp_path / f"window-{int(time.time() / 2)}"
        if row["timestamp_s"] and increment_counter(window_path) > 10:
            raise ConnectionError("quota exceeded")
        return row

    rows, errors = run_pipeline(create_frames([1] * 8 + [40]).map(call_service))

    assert (errors, len(rows["8"])) == ({}, 40)


@pytest.mark.parametrize(
    ("row_count", "hang_count"),
    [pytest.param(2, 6, id="same_row"), pytest.param(20, 8, id="moving")],
)
def test_calls_that_hang_repeatedly_create_no_entry(
    run_pipeline, tmp_path, service_address, row_count, hang_count
):
    def call_service(row):
        with socket.socket(type=socket.SOCK_DGRAM) as connection:
            connection.connect(service_address)
        may_hang = row_count == 2 or increment_counter(tmp_path / str(row["timestamp_s"])) == 1
        if row["timestamp_s"] and may_hang and increment_counter(tmp_path / "hangs") <= hang_count:
            time.sleep(3600)
        return row

    rows, errors = run_pipeline(
        create_frames([1] * 8 + [row_count]).map(call_service, timeout_s=1, max_concurrency=1)
    )

    assert (errors, len(rows["8"])) == ({}, row_count)
