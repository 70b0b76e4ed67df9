"""Local files that are replaced by others of the same size and modification time."""

import os
import shutil
from contextlib import closing
from types import SimpleNamespace

import pytest
from pyroaring import BitMap

import headrace as hr
from headrace.sources import file_digests, versions
from headrace.sources.manifest import open_manifest
from tests.sources.test_webdataset import build_shard
from tests.support.manifests import read_fingerprint


@pytest.fixture(autouse=True)
def unlimited_budgets(monkeypatch):
    monkeypatch.setattr(file_digests, "WHOLE_SECOND_BUDGET_S", 1000)
    monkeypatch.setattr(file_digests, "FRACTIONAL_BUDGET_S", 1000)


def write_file(path, label, modified_ns=10**18):
    path.parent.mkdir(exist_ok=True)
    path.write_bytes(build_shard({"0.txt": label}))
    os.utime(path, ns=(modified_ns, modified_ns))


def read_versions(directory, reader=hr.read_files, has_table=True):
    table_uri = str(directory / "table") if has_table else None
    with closing(open_manifest(reader(directory / "in").source, directory, table_uri)) as manifest:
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
    assert list(map(replaced.index, replaced)) == [0, 1, 1, 3, 0]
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
    monkeypatch.delattr(file_digests, "_digest_file")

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


@pytest.mark.parametrize("reader", [hr.read_files, hr.read_webdataset])
def test_file_without_a_digest_changes_when_replaced_and_not_when_copied(
    tmp_path, monkeypatch, reader
):
    monkeypatch.setattr(file_digests, "WHOLE_SECOND_BUDGET_S", 0)
    write_files(tmp_path, "abc", b"cat")
    old_versions = read_versions(tmp_path, reader)
    write_files(tmp_path, "a", b"dog")

    new_versions = read_versions(tmp_path, reader)
    assert new_versions[0] != old_versions[0] and new_versions[1:] == old_versions[1:]

    shutil.copytree((tmp_path / "in").rename(tmp_path / "old"), tmp_path / "in")
    monkeypatch.setattr(file_digests, "WHOLE_SECOND_BUDGET_S", 1000)
    assert read_versions(tmp_path, reader) == read_versions(tmp_path, reader) == new_versions


def test_changed_digest_shows_that_files_without_one_are_no_copies(tmp_path, monkeypatch):
    write_files(tmp_path, "c", b"cat")
    read_versions(tmp_path)
    monkeypatch.setattr(file_digests, "WHOLE_SECOND_BUDGET_S", 0)
    write_files(tmp_path, "ab", b"cat")
    old_versions = read_versions(tmp_path)
    write_files(tmp_path, "abc", b"dog")

    assert set(read_versions(tmp_path)).isdisjoint(old_versions)


def test_sample_tells_a_large_file_from_its_copy(tmp_path, monkeypatch):
    monkeypatch.setattr(file_digests, "_READ_BYTES_PER_S", 1)
    versions_by_job = []
    for label in [b"cat", b"cat", b"dog", b"dog", b"cow"]:
        write_files(tmp_path, "a", label)
        versions_by_job += read_versions(tmp_path)

    assert list(map(versions_by_job.index, versions_by_job)) == [0, 0, 2, 2, 4]


def test_samples_of_large_files_leave_time_for_the_digests_of_later_ones(tmp_path, monkeypatch):
    sampled_paths, digested_paths = [], []
    clock = SimpleNamespace(monotonic=lambda: 600 * len(sampled_paths), time=lambda: 0)
    monkeypatch.setattr(file_digests, "time", clock)
    monkeypatch.setattr(file_digests, "_READ_BYTES_PER_S", 50)
    monkeypatch.setattr(file_digests, "_sample_file", lambda path: sampled_paths.append(path) or 1)
    monkeypatch.setattr(file_digests, "_digest_file", lambda path: digested_paths.append(path) or 1)
    write_files(tmp_path, "abc", bytes(100_000))
    write_files(tmp_path, "d", b"cat")

    read_versions(tmp_path)

    assert (len(sampled_paths), digested_paths) == (2, [str(tmp_path / "in" / "d.tar")])


@pytest.mark.xfail(reason="only its change time is known", strict=True, raises=AssertionError)
def test_file_without_a_digest_is_unchanged_by_a_hard_link(tmp_path, monkeypatch):
    monkeypatch.setattr(file_digests, "WHOLE_SECOND_BUDGET_S", 0)
    write_files(tmp_path, "abc", b"cat")
    old_versions = read_versions(tmp_path)

    os.link(tmp_path / "in" / "a.tar", tmp_path / "link")

    assert read_versions(tmp_path) == old_versions
