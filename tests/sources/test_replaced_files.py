"""Local files that are replaced by others of the same size and modification time."""

import os
import shutil
from contextlib import closing

import numpy as np
import pytest
from deltalake import DeltaTable
from pyroaring import BitMap

import headrace as hr
from headrace.errors import ManifestError
from headrace.sources import file_stamps, versions
from headrace.sources.manifest import open_manifest
from tests.support.manifests import read_fingerprint
from tests.support.shards import build_shard


@pytest.fixture(autouse=True)
def unlimited_budgets(monkeypatch):
    monkeypatch.setattr(file_stamps, "WHOLE_SECOND_BUDGET_S", 1000)
    monkeypatch.setattr(file_stamps, "FRACTIONAL_BUDGET_S", 1000)


def write_file(path, label, modified_ns=10**18):
    path.parent.mkdir(exist_ok=True)
    path.write_bytes(build_shard({"0.txt": label}))
    os.utime(path, ns=(modified_ns, modified_ns))


def read_versions(directory, reader=hr.read_files, has_table=True, on_change="error"):
    table_uri = str(directory / "table") if has_table else None
    source = reader(directory / "in").source
    with closing(open_manifest(source, directory, table_uri, on_change=on_change)) as manifest:
        return manifest.read_versions(BitMap(range(manifest.input_count))).tolist()


@pytest.mark.parametrize("reader", [hr.read_files, hr.read_webdataset])
@pytest.mark.parametrize("modified_ns", [10**18, 10**18 + 1])
def test_version_follows_the_content(tmp_path, reader, modified_ns):
    write_file(tmp_path / "in" / "b.tar", b"cat", modified_ns)
    versions_by_job = []
    for label in [b"cat", b"dog", b"dog", b"cow", b"cat"]:
        write_file(tmp_path / "in" / "a.tar", label, modified_ns)
        versions_by_job.append(read_versions(tmp_path, reader))

    replaced, unchanged = zip(*versions_by_job, strict=True)
    assert list(map(replaced.index, replaced)) == [0, 1, 1, 3, 4]
    assert len(set(unchanged)) == 1


def test_copy_keeps_the_versions_of_a_table_without_digests(tmp_path):
    write_file(tmp_path / "in" / "a.tar", b"cat")
    expected_versions = read_versions(tmp_path, has_table=False)
    assert read_versions(tmp_path) == expected_versions

    shutil.copytree((tmp_path / "in").rename(tmp_path / "old"), tmp_path / "in")

    assert read_versions(tmp_path) == expected_versions


def test_unchanged_file_is_not_read_again(tmp_path, monkeypatch):
    write_file(path := tmp_path / "in" / "a.tar", b"cat")
    versions.wait_for_timestamp_change(str(path))
    expected_versions = read_versions(tmp_path)
    monkeypatch.delattr(file_stamps, "_digest_file")

    assert read_versions(tmp_path) == expected_versions


def test_fingerprint_follows_a_link_to_the_directory_of_the_manifest(tmp_path):
    fingerprints = set()
    for release in ["v1", "v2"]:
        (tmp_path / release / "lists").mkdir(parents=True)
        (tmp_path / release / "lists" / "m.txt").write_text("../a.mp4")
        (tmp_path / "current").unlink(missing_ok=True)
        (tmp_path / "current").symlink_to(f"{release}/lists")
        source = hr.read_manifest(tmp_path / "current" / "m.txt").source
        fingerprints.add(read_fingerprint(source, tmp_path))

    assert len(fingerprints) == 2


def write_files(directory, names, label):
    for name in names:
        write_file(path := directory / "in" / f"{name}.tar", label)
    versions.wait_for_timestamp_change(str(path))


def copy_files(directory):
    shutil.copytree((directory / "in").rename(directory / "old"), directory / "in")
    shutil.rmtree(directory / "old")


def list_changed_indexes(old_versions, new_versions):
    return np.flatnonzero(np.not_equal(*np.array([old_versions, new_versions], "u8"))).tolist()


@pytest.fixture
def without_digests(monkeypatch):
    monkeypatch.setattr(file_stamps, "WHOLE_SECOND_BUDGET_S", 0)


@pytest.mark.usefixtures("without_digests")
@pytest.mark.parametrize("on_change", ["error", "keep", "reprocess"])
@pytest.mark.parametrize("reader", [hr.read_files, hr.read_webdataset])
@pytest.mark.parametrize(("names", "expected_indexes"), [("a", [0]), ("abc", [0, 1, 2])])
def test_file_without_a_digest_changes_when_replaced(
    tmp_path, reader, on_change, names, expected_indexes
):
    write_files(tmp_path, "abc", b"cat")
    old_versions = read_versions(tmp_path, reader)
    write_files(tmp_path, names, b"dog")

    new_versions = read_versions(tmp_path, reader, on_change=on_change)

    assert list_changed_indexes(old_versions, new_versions) == expected_indexes
    assert read_versions(tmp_path, reader) == new_versions


@pytest.mark.usefixtures("without_digests")
def test_other_inode_with_the_same_change_time_is_a_change(tmp_path, monkeypatch):
    def get_status(path, **options):
        status = original_stat(path, **options)
        times = {"st_mtime_ns": status.st_mtime_ns, "st_ctime_ns": 10**18}
        return os.stat_result(status, times)

    original_stat = os.stat
    monkeypatch.setattr(os, "stat", get_status)
    write_files(tmp_path, "a", b"cat")
    old_versions = read_versions(tmp_path)
    (tmp_path / "in").rename(tmp_path / "old")
    write_files(tmp_path, "a", b"dog")

    assert read_versions(tmp_path) != old_versions


def test_file_never_returns_to_the_version_of_other_content(tmp_path):
    """The job that listed the second file may have stopped before it replaced the outcome."""
    versions_by_job = []
    for label, modified_ns in [(b"cat", 10**18), (b"dog", 2 * 10**18), (b"cow", 10**18)]:
        write_file(tmp_path / "in" / "a.tar", label, modified_ns)
        versions_by_job += read_versions(tmp_path)

    assert len(set(versions_by_job)) == 3


def test_replaced_file_gets_a_digest_for_a_later_copy(tmp_path, monkeypatch):
    with monkeypatch.context() as patch:
        patch.setattr(file_stamps, "WHOLE_SECOND_BUDGET_S", 0)
        write_files(tmp_path, "a", b"cat")
        read_versions(tmp_path)
    write_files(tmp_path, "a", b"dog")
    expected_versions = read_versions(tmp_path)

    copy_files(tmp_path)

    assert read_versions(tmp_path) == expected_versions


MASS_CHANGE_NAMES = [f"{index:03}" for index in range(file_stamps.MAX_UNPROVEN_COUNT + 1)]


def test_copy_of_many_files_with_digests_needs_no_option(tmp_path):
    write_files(tmp_path, MASS_CHANGE_NAMES, b"cat")
    old_versions = read_versions(tmp_path)
    copy_files(tmp_path)
    write_files(tmp_path, ["007"], b"dog")

    assert list_changed_indexes(old_versions, read_versions(tmp_path)) == [7]


@pytest.mark.parametrize("on_change", ["keep", "reprocess"])
def test_mass_change_is_refused_until_one_job_decides(tmp_path, monkeypatch, on_change):
    write_files(tmp_path, ["z"], b"cat")
    read_versions(tmp_path)
    monkeypatch.setattr(file_stamps, "WHOLE_SECOND_BUDGET_S", 0)
    write_files(tmp_path, MASS_CHANGE_NAMES, b"cat")
    old_versions = read_versions(tmp_path)
    copy_files(tmp_path)
    write_files(tmp_path, ["z"], b"dog")
    for _ in range(2):
        with pytest.raises(ManifestError, match=r"101 of 102 files, such as .*/000.tar.*keep"):
            read_versions(tmp_path)

    new_versions = read_versions(tmp_path, on_change=on_change)

    expected_indexes = [101] if on_change == "keep" else list(range(102))
    assert list_changed_indexes(old_versions, new_versions) == expected_indexes
    assert read_versions(tmp_path) == new_versions


@pytest.mark.usefixtures("without_digests")
def test_change_to_a_small_share_of_the_files_is_not_refused(tmp_path, monkeypatch):
    monkeypatch.setattr(file_stamps, "MAX_UNPROVEN_COUNT", 0)
    write_files(tmp_path, MASS_CHANGE_NAMES, b"cat")
    old_versions = read_versions(tmp_path)
    write_files(tmp_path, ["003"], b"dog")

    assert list_changed_indexes(old_versions, read_versions(tmp_path)) == [3]


def test_entries_of_format_version_3_keep_their_versions(tmp_path):
    write_files(tmp_path, "abcd", b"cat")
    entries, expected_versions = [], []
    for name in "abcd":
        path = str(tmp_path / "in" / f"{name}.tar")
        status, version = os.stat(path), versions.describe_local_file(path).version
        digest = file_stamps._digest_file(path)
        fields, suffix = {
            "a": ((0, digest, digest, 0), ""),
            "b": ((0, 1, digest, 0), f"-{digest:x}"),
            "c": ((status.st_ctime_ns, 0, 0, 5), ""),
            "d": ((status.st_ctime_ns, 0, 7, 0), "-7"),
        }[name]
        entries.append((*map(file_stamps._hash_text, (path, version)), *fields))
        expected_versions.append((path, version, version + suffix))
    (tmp_path / "table" / "_headrace").mkdir(parents=True)
    np.array(sorted(entries), "<u8").tofile(tmp_path / "table" / "_headrace" / "file-digests")

    for _ in range(2):
        stamps = file_stamps.FileStamps(str(tmp_path / "table"))
        for path, version, expected_version in expected_versions:
            assert stamps.refine_version(path, version, list) == expected_version
        stamps.save_entries()


@pytest.mark.slow
def test_job_after_a_copy_of_files_without_digests(tmp_path, monkeypatch):
    monkeypatch.setattr(file_stamps, "FRACTIONAL_BUDGET_S", 1)

    def run_job(**options):
        pipeline = hr.read_files(tmp_path / "in").write_delta(tmp_path / "table", **options)
        return cluster.client.submit(pipeline).wait()

    (tmp_path / "in").mkdir()

    def replace_files():
        for name in MASS_CHANGE_NAMES:
            (path := tmp_path / "in" / name).touch()
            os.truncate(path, 2**32)  # No job has the time to read a file of this size.
            os.utime(path, ns=(1, 1))

    with hr.LocalCluster(1, memory="768MiB", cpus=2) as cluster:
        replace_files()
        run_job()
        replace_files()
        with pytest.raises(hr.HeadraceError, match="101 of 101 files"):
            run_job()
        assert run_job(on_change="keep").skipped_count == run_job().skipped_count == 101
        replace_files()
        assert run_job(on_change="reprocess").changed_count == 101

    assert DeltaTable(tmp_path / "table").to_pyarrow_dataset().count_rows() == 101
