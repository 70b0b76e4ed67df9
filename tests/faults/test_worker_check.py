"""Workers that compute other values than the table holds, and healthy ones that only seem to."""

import os
import time
import uuid

import deltalake
import numpy as np
import pytest

import headrace as hr
from tests.support.fault_cluster import TIMEOUT_S

pytestmark = pytest.mark.slow

INPUT_COUNT, ROW_COUNT = 200, 8


def read_scale(stage_name):
    """The environment stands for a library or a device, which no fingerprint sees."""
    text = os.environ.get(f"{stage_name}_SCALE", "1")
    return np.random.default_rng().random() if text == "random" else float(text)


class Job:
    """A job that stays slow until `finish`, so that workers can join it."""

    def __init__(self, cluster):
        self.cluster = cluster
        self.table_path = cluster.directory / "checked"
        self.fast_path = cluster.directory / "fast"

    def add_worker(self, stages=None, **environment):
        worker = self.cluster.add_worker(stages)
        worker.environment |= environment
        for node in (self.cluster.coordinator, worker):
            if node.process is None:
                node.start_process()
        self.cluster.wait_until(lambda: self.cluster.get_worker_status(worker))
        return worker

    def submit(self, input_count=INPUT_COUNT, describe_row=lambda _: {}, **embed_options):
        fast_path = self.fast_path

        def decode(row):
            return [{"number": row["number"] * read_scale("decode")}] * ROW_COUNT

        def embed(batch):
            time.sleep(0 if fast_path.exists() else 0.1 * len(batch["number"]))
            return {"value": batch["number"] * read_scale("embed")}

        items = [{"input_id": str(number), "number": number} for number in range(1, input_count)]
        rows = hr.from_items(items).flat_map(decode)
        rows = rows.map_batches(embed, resources={"model": 1}, **embed_options)
        rows = rows.map(lambda row: row | describe_row(row), name="describe")
        self.job = self.cluster.client.submit(rows.write_delta(self.table_path))

    def start(self, **options):
        self.submit(**options)
        self.cluster.wait_until(lambda: self.job.get_status().committed_count)

    def finish(self):
        self.fast_path.touch()
        status = self.job.wait(TIMEOUT_S)
        rows = deltalake.DeltaTable(self.table_path).to_pyarrow_dataset().to_table().to_pylist()
        assert [row for row in rows if row["value"] != int(row["input_id"])] == []
        assert len(rows) == ROW_COUNT * status.input_count
        return status

    def wait_for_fault(self, worker):
        return self.cluster.wait_until(lambda: self.cluster.get_worker_status(worker).fault)

    def wait_for_lease(self, worker):
        def has_lease():
            status = self.cluster.get_worker_status(worker)
            assert status.fault is None
            return status.leased_count

        self.cluster.wait_until(has_lease)


@pytest.fixture
def job(cluster):
    return Job(cluster)


@pytest.mark.parametrize("scale", ["2", "nan", "random"])
def test_worker_that_joins_the_first_job_with_other_values_is_excluded(job, scale):
    job.add_worker()
    job.start()

    worker = job.add_worker(embed_SCALE=scale)

    assert "column 'value'" in job.wait_for_fault(worker)
    status = job.finish()
    assert (status.event_counts["worker_excluded"] >= 1, status.unchecked_worker_count) == (True, 1)


@pytest.mark.parametrize(
    ("stages", "variable"), [("decode", "decode_SCALE"), ("embed,describe,write", "embed_SCALE")]
)
def test_worker_that_runs_only_some_stages_is_checked(job, stages, variable):
    job.add_worker("decode")
    job.add_worker("embed,describe,write")
    job.start()

    worker = job.add_worker(stages, **{variable: "2"})

    job.wait_for_fault(worker)
    job.finish()


@pytest.mark.parametrize("stages", [None, "embed,describe,write"])
def test_worker_that_differs_before_the_first_commit_is_excluded(job, stages):
    worker = job.add_worker(stages, embed_SCALE="2")
    for other_stages in (stages, stages, *["decode"] * bool(stages)):
        job.add_worker(other_stages)

    job.submit(describe_row=lambda _: {"request": uuid.uuid4().hex})

    assert "column 'value'" in job.wait_for_fault(worker)
    assert job.finish().unchecked_worker_count == 0


def test_first_job_of_two_workers_that_differ_fails_and_commits_nothing(job):
    job.add_worker()
    job.add_worker(embed_SCALE="2")
    job.fast_path.touch()

    job.submit(input_count=10)

    with pytest.raises(hr.JobFailedError, match=r"no majority agrees.*column 'value'"):
        job.job.wait(TIMEOUT_S)
    assert job.job.get_status().committed_count == 0


def test_next_job_uses_only_the_workers_that_match(job):
    job.add_worker()
    job.submit(input_count=10)
    job.finish()
    job.fast_path.unlink()
    workers = [job.add_worker(embed_SCALE="2") for _ in range(2)]

    job.submit()

    for worker in workers:
        job.wait_for_fault(worker)
    assert job.finish().skipped_count == 9


@pytest.mark.parametrize("is_coordinator_restarted", [False, True])
def test_job_waits_while_its_only_worker_differs(job, cluster, is_coordinator_restarted):
    first_worker = job.add_worker()
    job.start()
    first_worker.kill_processes()

    worker = job.add_worker(embed_SCALE="2")
    job.wait_for_fault(worker)
    if is_coordinator_restarted:
        cluster.coordinator.kill_processes()
        cluster.coordinator.start_process()
    cluster.wait_until(lambda: "waiting for another worker" in job.job.get_status().message)

    assert job.job.get_status().is_waiting
    job.add_worker()
    job.finish()


def test_worker_is_checked_before_it_gets_a_share_of_max_concurrency(job, cluster):
    first_worker = job.add_worker()
    job.start(max_concurrency=1)
    worker = job.add_worker(embed_SCALE="2")
    job.wait_for_lease(worker)

    first_worker.kill_processes()

    job.wait_for_fault(worker)
    job.add_worker()
    job.finish()


@pytest.mark.parametrize("is_alone", [False, True], ids=["beside_another", "alone"])
@pytest.mark.parametrize(
    "describe_row",
    [lambda _: {"request": uuid.uuid4().hex}, lambda _: {"process": os.getpid()}],
    ids=["per_call", "per_process"],
)
def test_random_column_excludes_no_worker(job, cluster, describe_row, is_alone):
    first_worker = job.add_worker()
    job.start(describe_row=describe_row)
    if is_alone:
        first_worker.kill_processes()

    job.wait_for_lease(job.add_worker())

    assert job.finish().message == ""


def test_change_that_the_other_workers_see_too_excludes_no_worker(job, tmp_path):
    job.add_worker()
    job.start(describe_row=lambda _: {"is_labeled": (tmp_path / "label").exists()})
    (tmp_path / "label").touch()

    job.wait_for_lease(job.add_worker())

    assert job.finish().message == ""


def test_worker_proceeds_and_the_status_says_so_if_no_input_can_run_again(job, cluster, tmp_path):
    def consume_input(row):
        if job_path.exists() and row["value"] in committed_values(job_path):
            raise FileNotFoundError(row["value"])
        return {}

    def committed_values(path):
        return {float(name) for name in os.listdir(path)}

    job_path = tmp_path / "consumed"
    first_worker = job.add_worker()
    job.start(describe_row=consume_input)
    first_worker.kill_processes()
    cluster.wait_until(lambda: job.job.get_status().is_waiting)
    time.sleep(2)  # The commit in flight ends.
    table = deltalake.DeltaTable(job.table_path).to_pyarrow_dataset().to_table()
    for input_id in set(table["input_id"].to_pylist()):
        (job_path / input_id).mkdir(parents=True)

    job.wait_for_lease(job.add_worker())

    assert "joined unchecked" in job.finish().message


def test_check_computes_only_the_first_rows_of_a_long_input(job, cluster, tmp_path):
    def decode(row):
        for index in range(20_000 if row["item"] == "long" else 0):
            if "IS_LATE" in os.environ:
                with open(tmp_path / "late-rows", "a") as file:
                    file.write("x")
                time.sleep(0.01)
            yield {"index": index}
        time.sleep(0 if row["item"] == "long" or (tmp_path / "end").exists() else 0.2)

    job.add_worker()
    for items in (["long"], ["long", *map(str, range(5000))]):
        rows = hr.from_items(items).flat_map(decode).map_batches(lambda batch: batch)
        submitted = cluster.client.submit(rows.write_delta(job.table_path))
        if len(items) == 1:
            submitted.wait(TIMEOUT_S)
    cluster.wait_until(lambda: (s := submitted.get_status()).state == "running" and not s.message)

    job.wait_for_lease(job.add_worker(IS_LATE="1"))

    (tmp_path / "end").touch()
    assert submitted.wait(TIMEOUT_S).message == ""
    assert 16 <= (tmp_path / "late-rows").stat().st_size < 20_000


def test_check_runs_the_parts_of_a_long_input_one_after_another(job, cluster, tmp_path):
    def log_step(text):
        if "IS_LATE" in os.environ:
            with open(tmp_path / "late-steps", "a") as file:
                file.write(text)
            time.sleep(0.01)

    def split_input(row):
        for index in range(200 if row["item"] == "long" else 0):
            log_step("s")
            yield {"index": index}
        time.sleep(0 if row["item"] == "long" or (tmp_path / "end").exists() else 0.2)

    def decode(part):
        log_step("d")
        return [{"index": part["index"]}] * 8

    job.add_worker()
    for items in (["long"], ["long", *map(str, range(5000))]):
        rows = hr.from_items(items).flat_map(decode, split=split_input)
        submitted = cluster.client.submit(rows.write_delta(job.table_path))
        if len(items) == 1:
            submitted.wait(TIMEOUT_S)
    cluster.wait_until(lambda: (s := submitted.get_status()).state == "running" and not s.message)

    job.wait_for_lease(job.add_worker(IS_LATE="1"))

    (tmp_path / "end").touch()
    assert submitted.wait(TIMEOUT_S).message == ""
    assert (tmp_path / "late-steps").read_text().startswith("sdsd")


@pytest.mark.parametrize("limit", [1, 2])
def test_first_holder_of_max_concurrency_is_outvoted(job, limit):
    job.add_worker(embed_SCALE="2")
    for _ in range(2):
        job.add_worker()
    job.fast_path.touch()

    job.submit(max_concurrency=limit, describe_row=lambda _: {"request": uuid.uuid4().hex})

    assert job.finish().unchecked_worker_count == 0


def test_only_worker_of_a_first_job_is_outvoted_by_those_of_another_job(job, cluster):
    for _ in range(2):
        job.add_worker()
    rows = hr.from_items([{"input_id": str(index)} for index in range(100_000)])
    rows = rows.map(lambda row: time.sleep(0.05) or row, resources={"model": 1})
    other = cluster.client.submit(rows.write_delta(cluster.directory / "other"))
    cluster.wait_until(lambda: other.get_status().committed_count)
    job.add_worker(embed_SCALE="2")  # It has the fewest leases, so the next job gets it.
    job.fast_path.touch()

    job.submit()

    assert job.finish().unchecked_worker_count == 0
    committed_count = other.get_status().committed_count
    cluster.wait_until(lambda: other.get_status().committed_count > committed_count)
    other.cancel()
