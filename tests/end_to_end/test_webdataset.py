"""Jobs whose workers index WebDataset shards while they run."""

import shutil
import zlib
from contextlib import closing

import pytest

import headrace as hr
from headrace.cli.tables import audit_table
from headrace.coordinator.runtime.dry_run import perform_dry_runs
from headrace.errors import MediaError
from headrace.storage.store import open_store
from headrace.units import KIB, MIB
from tests.support.fault_proxy import FaultProxy
from tests.support.measured_cluster import MeasuredCluster, open_dataset, read_errors
from tests.support.service_value import ServiceValue
from tests.support.shards import build_shard, compute_checksums, draw_members

pytestmark = pytest.mark.slow


def build_pipeline(shards, table_path, **options):
    """The stage adds the `ServiceValue` "offset" beside the table, and fails for "fail"."""
    offset = ServiceValue(table_path.with_name("offset"))

    def compute_checksum(sample):
        if sample["bin"] == b"fail":
            raise MediaError("the sample is invalid")
        return {"checksum": zlib.crc32(sample["bin"]) + int(offset.read_text())}

    return hr.read_webdataset(shards).map(compute_checksum).write_delta(table_path, **options)


def read_checksums(table_path):
    table = open_dataset(table_path).to_table()
    checksums = dict(zip(table["input_id"].to_pylist(), table["checksum"].to_pylist(), strict=True))
    assert len(checksums) == len(table)
    return checksums


def write_shard(root, name, members):
    open_store(root).put(name, build_shard(members))
    return compute_checksums(members, f"{root}/{name}")


@pytest.fixture
def table_path(tmp_path):
    ServiceValue(tmp_path / "offset").write_text("0")
    return tmp_path / "table"


@pytest.fixture(scope="module")
def cluster():
    with hr.LocalCluster(2, memory="512MiB", cpus=1) as cluster:
        yield cluster


@pytest.fixture
def run_job(cluster, tmp_path, table_path):
    """A function that runs a job on the shards in `tmp_path`, and verifies its table."""

    def run_job(pattern="*.tar", submit_options=None, **options):
        pipeline = build_pipeline(tmp_path / pattern, table_path, **options)
        status = cluster.client.submit(pipeline, **submit_options or {}).wait()
        if not submit_options:
            assert audit_table(str(table_path), pipeline.source) in (0, 3)
        return status

    return run_job


def test_shard_above_the_budget_is_read_once_and_a_rerun_reads_nothing(
    minio, s3_uri, table_path, monkeypatch
):
    checksums = write_shard(s3_uri, "a.tar", draw_members(3000, 300 * KIB))
    size_bytes = open_store(s3_uri).stat("a.tar").size_bytes
    pipeline, methods = build_pipeline(f"{s3_uri}/a.tar", table_path), []
    with closing(FaultProxy(minio.endpoint)) as proxy:
        proxy.on_forward = lambda method, _, phase: methods.append((phase, method))
        monkeypatch.setenv("AWS_ENDPOINT_URL", proxy.endpoint)
        with MeasuredCluster(384 * MIB) as cluster:
            cluster.client.submit(pipeline).wait()
            first_methods, methods[:] = methods[:], []
            status = cluster.client.submit(pipeline).wait()
            assert cluster.sampler.peak_bytes <= cluster.budget_bytes < size_bytes

    assert read_checksums(table_path) == checksums
    assert first_methods.count((first_methods[0][0], "GET")) < size_bytes / MIB
    assert (status.skipped_count, {method for _, method in methods}) == (3000, {"HEAD"})


def test_later_jobs_process_only_new_changed_and_retried_samples(run_job, tmp_path, table_path):
    checksums = write_shard(tmp_path, "a.tar", draw_members(50, KIB) | {"x.bin": b"fail"})
    del checksums[f"{tmp_path}/a.tar/x"]
    write_shard(tmp_path, "b.tar", draw_members(300, 60 * KIB))
    assert run_job().committed_count == 350

    checksums |= write_shard(tmp_path, "b.tar", draw_members(310, 60 * KIB, seed=1))
    checksums |= write_shard(tmp_path, "c.tar", draw_members(20, KIB))
    [plan] = perform_dry_runs(build_pipeline(tmp_path / "*.tar", table_path).build_job_spec())
    assert (plan.new_count, plan.changed_count, plan.skipped_count) == (30, 300, 51)
    status = run_job()
    assert (status.committed_count, status.changed_count, status.skipped_count) == (330, 300, 51)
    assert read_checksums(table_path) == checksums

    for path in table_path.glob("_headrace/shard-indexes/*"):
        path.unlink()
    status = run_job(submit_options={"retry_errors": True})
    assert (status.error_count, status.skipped_count) == (1, 380)
    assert (read_checksums(table_path), len(read_errors(table_path))) == (checksums, 1)


@pytest.mark.parametrize("has_indexes", [False, True])
def test_replay_refuses_other_rows_before_a_new_shard_is_committed(
    run_job, tmp_path, table_path, has_indexes
):
    checksums = write_shard(tmp_path, "a.tar", draw_members(50, KIB))
    run_job()
    for path in () if has_indexes else table_path.glob("_headrace/shard-indexes/*"):
        path.unlink()
    new_checksums = checksums | write_shard(tmp_path, "b.tar", draw_members(50, KIB))
    ServiceValue(tmp_path / "offset").write_text("1")
    with pytest.raises(hr.JobFailedError, match="checksum"):
        run_job()
    assert read_checksums(table_path) == checksums

    run_job(on_change="reprocess")
    assert read_checksums(table_path) == {key: value + 1 for key, value in new_checksums.items()}


def test_damaged_shard_fails_the_job_and_has_no_outcome(run_job, tmp_path, table_path):
    checksums = write_shard(tmp_path, "a.tar", draw_members(10, KIB))
    run_job()
    members = draw_members(2000, 60 * KIB)
    (tmp_path / "b.tar").write_bytes(build_shard(members)[:-20_000])
    with pytest.raises(hr.JobFailedError, match=r"cannot read .*b\.tar: the archive is truncated"):
        run_job()
    assert read_checksums(table_path) == checksums

    checksums |= write_shard(tmp_path, "b.tar", members)
    run_job()
    assert read_checksums(table_path) == checksums


def test_shards_without_samples_end_a_first_and_a_later_job(run_job, tmp_path, table_path):
    write_shard(tmp_path, "a.tar", {})
    assert run_job().input_count == 0
    checksums = write_shard(tmp_path, "b.tar", draw_members(5, KIB))
    run_job()
    write_shard(tmp_path, "c.tar", {})

    assert (run_job("c.tar").input_count, read_checksums(table_path)) == (0, checksums)


def test_limit_and_take_use_the_first_samples(run_job, tmp_path, table_path):
    checksums = {}
    for name in ("a.tar", "b.tar"):
        checksums |= write_shard(tmp_path, name, draw_members(20, KIB))
    (tmp_path / "c.tar").write_bytes(b"never read")
    rows = hr.read_webdataset(tmp_path / "*.tar").take(25)
    run_job(submit_options={"limit": 25})

    assert [row["input_id"] for row in rows] == list(checksums)[:25]
    assert read_checksums(table_path).keys() == set(list(checksums)[:25])


@pytest.mark.parametrize("is_changed", [False, True])
def test_missing_file_of_a_shard_without_an_index_is_recomputed(
    run_job, tmp_path, table_path, is_changed
):
    checksums = {}
    for name in ("a.tar", "b.tar"):
        checksums |= write_shard(str(tmp_path), name, {"0.bin": b"old"})
        run_job()
    for path in max(table_path.glob("_data/*")).iterdir():
        path.unlink()
    if is_changed:
        checksums |= write_shard(str(tmp_path), "b.tar", {"0.bin": b"changed"})
    else:
        shutil.rmtree(table_path / "_headrace" / "shard-indexes")

    assert run_job().committed_count == 1
    assert read_checksums(table_path) == checksums
