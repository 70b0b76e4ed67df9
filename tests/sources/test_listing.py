import pytest

from headrace.errors import ManifestError
from headrace.protocol.messages.source import FileSource, ManifestSource
from headrace.storage.store import open_store
from tests.support.manifests import read_fingerprint, read_unique_rows

VISIBLE_PATHS = ["01.mp4", "02.mp4", "a/b/c.mp4", "a/d [1].mov"]


@pytest.fixture(params=["local", "s3"])
def root_uri(request, tmp_path):
    return request.getfixturevalue("s3_uri") if request.param == "s3" else f"{tmp_path}/x [1]"


def test_patterns_match_the_same_files_on_every_store(root_uri, tmp_path):
    for path in [*VISIBLE_PATHS, "._01.mp4", ".cache/e.mp4"]:
        open_store(root_uri).put(path, b"")
    expected_paths_by_pattern = {
        "": VISIBLE_PATHS,
        "/a": ["a/b/c.mp4", "a/d [1].mov"],
        "/*.mp4": ["01.mp4", "02.mp4"],
        "/**/*.mp4": ["01.mp4", "02.mp4", "a/b/c.mp4"],
        "/*/?/c.*": ["a/b/c.mp4"],
        "/0[2-9].mp4": ["02.mp4"],
        "/{01..02}.mp4": ["01.mp4", "02.mp4"],
        "/a/*.{avi,mov}": ["a/d [1].mov"],
        "/a/d [1].mov": ["a/d [1].mov"],
    }
    for pattern, expected_paths in expected_paths_by_pattern.items():
        rows = read_unique_rows(FileSource(root_uri + pattern), tmp_path)
        expected_uris = [f"{root_uri}/{path}" for path in expected_paths]
        assert rows == [{"input_id": uri, "uri": uri} for uri in expected_uris], pattern


@pytest.mark.parametrize(
    ("pattern", "expected_message"),
    [("*.avi", "no file matches"), ("b", "no such file"), ("{1..2}.mp4", "2.mp4: no such file")],
)
def test_missing_files_are_refused(root_uri, tmp_path, pattern, expected_message):
    open_store(root_uri).put("1.mp4", b"x")
    with pytest.raises(ManifestError, match=expected_message):
        read_unique_rows(FileSource(f"{root_uri}/{pattern}"), tmp_path)


def test_added_file_changes_the_fingerprint(root_uri, tmp_path):
    open_store(root_uri).put("b.mp4", b"x")
    fingerprint = read_fingerprint(FileSource(root_uri), tmp_path)
    assert read_fingerprint(FileSource(root_uri), tmp_path) == fingerprint
    open_store(root_uri).put("a.mp4", b"x")
    assert read_fingerprint(FileSource(root_uri), tmp_path) != fingerprint


def test_each_manifest_in_a_directory_resolves_its_own_paths(root_uri, tmp_path):
    store = open_store(root_uri)
    for path in ["a/m.csv", "b/m.csv", "_temporary/m.csv", "_SUCCESS", "a/clip.mp4"]:
        store.put(path, b"uri\nclip.mp4\n")
    rows = read_unique_rows(ManifestSource([root_uri]), tmp_path)
    assert [row["uri"] for row in rows] == [f"{root_uri}/{name}/clip.mp4" for name in "ab"]
    store.put("README.txt", b"About these clips")
    with pytest.raises(ManifestError, match="found CSV and plain text"):
        read_unique_rows(ManifestSource([root_uri]), tmp_path)


def test_symbolic_link_cycle_is_listed_once(tmp_path):
    (tmp_path / "a.mp4").touch()
    (tmp_path / "cycle").symlink_to(tmp_path)
    assert len(read_unique_rows(FileSource(str(tmp_path)), tmp_path)) == 1


def test_file_name_that_is_not_utf8_is_named_in_the_error(tmp_path):
    (tmp_path / "caf\udce9.mp4").touch()
    with pytest.raises(ManifestError, match=r"caf\\xe9\.mp4' is not UTF-8"):
        read_unique_rows(FileSource(str(tmp_path)), tmp_path)
