"""A table stores its replay sample also if its last outputs are not the job's last commit."""

import time
from contextlib import closing

import deltalake
import pytest

import headrace as hr
from tests.support.http_server import LoopbackServer
from tests.support.node_processes import wait_until
from tests.support.service_value import ServiceValue

TIMEOUT_S = 120


@pytest.fixture(scope="module")
def cluster():
    with hr.LocalCluster(memory="1GiB", cpus=4) as cluster:
        yield cluster


def wait_for_path(path):
    while not path.exists():
        time.sleep(0.02)


class LabelJobs:
    """Jobs that label files with a service's value. Files named "empty*" have no rows."""

    def __init__(self, client, directory):
        self.client, self.directory = client, directory
        self.table_path = directory / "labels"
        self.service = ServiceValue(directory / "service")
        self.service.write_text("old")

    def read_files(self, *names):
        for name in names:
            if not (self.directory / name).exists():
                (self.directory / name).write_text(name)
        return hr.from_items([{"uri": str(self.directory / name)} for name in names]).fetch()

    def write_labels(self, files):
        service, directory = self.service, self.directory

        def label_file(row):
            text = bytes(row["data"]).decode()
            if text.startswith("blocked"):
                wait_for_path(directory / f"{text}.released")
            if not text.startswith("empty"):
                yield {"text": text, "label": service.read_text()}

        return files.flat_map(label_file).write_delta(self.table_path)

    def write_blocked_table(self, files):
        marker_path = self.directory / "branch.released"

        def wait_for_release(row):
            wait_for_path(marker_path)
            return {"size": len(row["data"])}

        return files.map(wait_for_release).write_delta(self.directory / "sizes")

    def wait_for_outputs(self, job, count):
        wait_until(
            lambda: next(iter(job.get_status().table_statuses.values())).committed_count == count
        )

    def release(self, name):
        (self.directory / f"{name}.released").touch()

    def run_alone(self, name):
        return self.client.submit(self.write_labels(self.read_files(name))).wait(TIMEOUT_S)

    def read_labels(self):
        dataset = deltalake.DeltaTable(self.table_path).to_pyarrow_dataset()
        return dataset.to_table()["label"].to_pylist()


@pytest.fixture
def jobs(cluster, tmp_path):
    return LabelJobs(cluster.client, tmp_path)


def test_changed_input_of_a_table_that_finished_first_is_not_replayed(jobs):
    files = jobs.read_files("first")
    job = jobs.client.submit(hr.combine(jobs.write_labels(files), jobs.write_blocked_table(files)))
    jobs.wait_for_outputs(job, 1)
    jobs.release("branch")
    job.wait(TIMEOUT_S)

    (jobs.directory / "first").write_text("other")

    assert jobs.run_alone("second").committed_count == 1


def test_table_that_finished_first_refuses_a_changed_service(jobs):
    files = jobs.read_files("empty", "blocked")
    job = jobs.client.submit(hr.combine(jobs.write_labels(files), jobs.write_blocked_table(files)))
    jobs.wait_for_outputs(job, 1)
    jobs.release("blocked")
    jobs.wait_for_outputs(job, 2)
    jobs.release("branch")
    job.wait(TIMEOUT_S)

    jobs.service.write_text("new")

    with pytest.raises(hr.JobFailedError, match="'label'"):
        jobs.run_alone("second")
    assert jobs.read_labels() == ["old"]


def test_cancelled_job_whose_first_output_has_no_rows_stores_an_input_with_rows(jobs):
    job = jobs.client.submit(jobs.write_labels(jobs.read_files("empty", "blocked", "blocked-2")))
    jobs.wait_for_outputs(job, 1)
    jobs.release("blocked")
    jobs.wait_for_outputs(job, 2)
    job.cancel()
    wait_until(lambda: job.get_status().has_ended)

    jobs.service.write_text("new")

    with pytest.raises(hr.JobFailedError, match="'label'"):
        jobs.run_alone("second")
    assert jobs.read_labels() == ["old"]


def test_changed_input_of_a_cancelled_job_is_not_replayed(jobs):
    job = jobs.client.submit(jobs.write_labels(jobs.read_files("first", "blocked")))
    jobs.wait_for_outputs(job, 1)
    job.cancel()
    wait_until(lambda: job.get_status().has_ended)

    (jobs.directory / "first").write_text("other")

    assert jobs.run_alone("second").committed_count == 1


@pytest.mark.xfail(
    raises=hr.JobFailedError, strict=True, reason="only a final commit reads remote objects"
)
def test_changed_remote_input_of_a_cancelled_job_is_not_replayed(jobs):
    def submit_job(*names):
        files = hr.from_items([{"uri": f"{server.endpoint}/{name}"} for name in names]).fetch()
        return jobs.client.submit(jobs.write_labels(files))

    bodies = {"/first": b"first", "/blocked": b"blocked", "/second": b"second"}
    with closing(LoopbackServer(lambda request: request.send_body(bodies[request.path]))) as server:
        job = submit_job("first", "blocked")
        jobs.wait_for_outputs(job, 1)
        job.cancel()
        wait_until(lambda: job.get_status().has_ended)

        bodies["/first"] = b"other"

        assert submit_job("second").wait(TIMEOUT_S).committed_count == 1


def test_job_without_rows_keeps_an_earlier_input_with_rows_in_the_sample(jobs):
    names = [f"empty-{index}" for index in range(100)]
    names.insert(37, "first")
    for input_names in (names, [*names, "empty"]):
        jobs.client.submit(jobs.write_labels(jobs.read_files(*input_names))).wait(TIMEOUT_S)

    jobs.service.write_text("new")

    with pytest.raises(hr.JobFailedError, match="'label'"):
        jobs.run_alone("second")
