"""A requirement from a path or URL is identified by its files, since it may be built again."""

import json

import pytest

from headrace.worker.observation.libraries import find_library

WHEEL = {"url": "file:///dist/tagger-2.0-py3-none-any.whl", "archive_info": {}}
DIRECTORY = {"url": "file:///tagger", "dir_info": {}}
ENTRIES = [
    "tagger/__init__.py",
    "tagger/weights.bin",
    "tagger/__pycache__/__init__.cpython-311.pyc",
    "tagger-2.0.dist-info/uv_cache.json",
    "../../../bin/tagger",
]


def install_package(directory, origin, changed_entry=None):
    (directory / "tagger").mkdir(parents=True)
    (directory / "tagger/__init__.py").touch()
    (metadata_directory := directory / "tagger-2.0.dist-info").mkdir()
    lines = [f"{name},sha256={'new' if name == changed_entry else 'old'},1\n" for name in ENTRIES]
    (metadata_directory / "RECORD").write_text("".join(lines))
    if origin:
        (metadata_directory / "direct_url.json").write_text(json.dumps(origin))
    return find_library("tagger", [str(directory)])


@pytest.mark.parametrize("changed_entry", ENTRIES)
@pytest.mark.parametrize(
    ("origin", "compared_entries"), [(WHEEL, ENTRIES[:2]), (DIRECTORY, ENTRIES[:1]), (None, [])]
)
def test_builds_differ_by_their_own_files(tmp_path, origin, compared_entries, changed_entry):
    first = install_package(tmp_path / "first", origin)
    second = install_package(tmp_path / "second", origin, changed_entry)

    assert first.version.startswith("2.0")
    assert (first != second) == (changed_entry in compared_entries)


def test_branch_is_identified_by_its_commit(tmp_path):
    origins = [{"url": "file:///tagger", "vcs_info": {"commit_id": key}} for key in "aab"]

    libraries = [install_package(tmp_path / str(i), item) for i, item in enumerate(origins)]

    assert libraries[0] == libraries[1] != libraries[2]


def test_library_that_a_wheel_bundles_is_compared(tmp_path, monkeypatch):
    monkeypatch.setitem(globals(), "ENTRIES", ["tagger.libs/libmodel.so"])

    first = install_package(tmp_path / "first", WHEEL)

    assert first != install_package(tmp_path / "second", WHEEL, ENTRIES[0])


@pytest.mark.xfail(
    strict=True, reason="equal sources may give other files on each worker", raises=AssertionError
)
@pytest.mark.parametrize("origin", [DIRECTORY, None], ids=["directory", "find_links"])
def test_data_of_a_requirement_that_is_no_direct_wheel_is_compared(tmp_path, origin):
    first = install_package(tmp_path / "first", origin)

    assert first != install_package(tmp_path / "second", origin, "tagger/weights.bin")
