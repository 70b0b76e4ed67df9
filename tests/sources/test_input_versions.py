"""The version of an input changes when the input does, and only then."""

import datetime
import decimal
import io
import json
import math
import os
import subprocess
import sys
import tarfile
from contextlib import closing

import pyarrow as pa
import pyarrow.parquet as pq
import pytest
from hypothesis import given
from hypothesis import strategies as st
from pyroaring import BitMap

import headrace as hr
from headrace.digests import digest_array, digest_json_values, hash_strings
from headrace.errors import ManifestError
from headrace.sources.manifest import open_manifest
from tests.support.manifests import read_fingerprint, read_unique_rows

ROWS = [
    {"id": "a", "uri": "a.mp4", "start": 1.5, "tags": ["x", None], "box": {"left": -1}},
    {"id": "b", "uri": "b.mp4", "start": None, "tags": [], "box": {"left": None}},
    {"id": "c", "uri": "c.mp4", "start": math.nan, "tags": None, "box": None},
]


@pytest.fixture
def read_versions(tmp_path_factory):
    """Return the versions of a pipeline's source by id, after checking both ways to read them."""

    def read(pipeline):
        with closing(
            open_manifest(pipeline.source, tmp_path_factory.mktemp("scratch"))
        ) as manifest:
            versions = {
                input_id: version
                for _, ids, digests in manifest.iterate_versions()
                for input_id, version in zip(ids.to_pylist(), digests.tolist(), strict=True)
            }
            by_position = manifest.read_versions(BitMap(range(1, manifest.input_count)))
        assert by_position.tolist() == list(versions.values())[1:]
        assert all(versions.values())
        return versions

    return read


def write_manifest(path, rows, **options):
    if path.suffix == ".parquet":
        pq.write_table(pa.Table.from_pylist(rows), path)
    elif path.suffix == ".csv":
        lines = [rows[0], *(map(str, row.values()) for row in rows)]
        path.write_text("".join(",".join(line) + "\n" for line in lines))
    else:
        path.write_text("".join(json.dumps(row) + "\n" for row in rows))
    return hr.read_manifest(path, id_column="id", **options)


def find_changed_ids(old_versions, new_versions):
    assert old_versions.keys() == new_versions.keys()
    return [key for key, version in old_versions.items() if new_versions[key] != version]


def test_versions_ignore_the_format_the_order_and_null_columns(tmp_path, read_versions):
    rows = [dict(reversed(row.items())) | {"note": None} for row in reversed(ROWS)]

    versions = read_versions(write_manifest(tmp_path / "a.parquet", ROWS))

    assert len(set(versions.values())) == 3
    assert read_versions(write_manifest(tmp_path / "b.parquet", rows)) == versions
    assert read_versions(write_manifest(tmp_path / "c.jsonl", rows)) == versions


@pytest.mark.parametrize("name", ["clips.parquet", "clips.csv", "clips.jsonl"])
@pytest.mark.parametrize(
    "change", [{"uri": "other.mp4"}, {"start": "2"}, {"start": "9", "end": "1"}]
)
def test_changed_value_changes_only_its_row(tmp_path, read_versions, name, change):
    rows = [{"id": key, "uri": f"{key}.mp4", "start": "1", "end": "9"} for key in "abc"]
    versions = read_versions(write_manifest(tmp_path / "first.parquet", rows))
    rows[1] |= change

    new_versions = read_versions(write_manifest(tmp_path / name, rows))

    assert find_changed_ids(versions, new_versions) == ["b"]


def test_relative_uri_in_another_directory_is_another_version(tmp_path, read_versions):
    (tmp_path / "next").mkdir()
    versions = read_versions(write_manifest(tmp_path / "clips.jsonl", ROWS))

    new_versions = read_versions(write_manifest(tmp_path / "next" / "clips.jsonl", ROWS))

    assert find_changed_ids(versions, new_versions) == ["a", "b", "c"]


@pytest.mark.parametrize("name", ["clips.parquet", "clips.csv", "clips.jsonl"])
def test_version_column_alone_decides(tmp_path, read_versions, name):
    rows = [{"id": key, "uri": f"{key}?signature=1", "Revision": 7} for key in "abc"]
    versions = read_versions(write_manifest(tmp_path / "a.csv", rows, version_column="revision"))
    rows[0]["uri"], rows[2]["Revision"] = "a?signature=2", 8

    pipeline = write_manifest(tmp_path / name, rows, version_column="revision")

    assert find_changed_ids(versions, read_versions(pipeline)) == ["c"]
    other_source = hr.read_manifest(tmp_path / name, id_column="id").source
    assert read_fingerprint(pipeline.source, tmp_path) != read_fingerprint(other_source, tmp_path)


@pytest.mark.parametrize("name", ["clips.parquet", "clips.csv", "clips.jsonl"])
def test_missing_version_column_is_refused(tmp_path, read_versions, name):
    pipeline = write_manifest(tmp_path / name, [{"id": "a", "uri": "a"}], version_column="etag")

    with pytest.raises(ManifestError, match="no column matches version_column='etag'"):
        read_versions(pipeline)


@pytest.mark.parametrize("pattern", ["", "*.tar", "{a,b,c}.tar"])
def test_file_version_follows_size_and_modification_time(tmp_path, read_versions, pattern):
    paths = [tmp_path / f"{name}.tar" for name in "abc"]
    for path in paths:
        path.write_text("old")
        os.utime(path, ns=(1, 1))
    pipeline = hr.read_files(tmp_path / pattern)
    versions, fingerprint = read_versions(pipeline), read_fingerprint(pipeline.source, tmp_path)

    paths[0].chmod(0o600)
    paths[1].write_text("new")
    paths[2].write_text("longer")
    os.utime(paths[2], ns=(1, 1))

    assert find_changed_ids(versions, read_versions(pipeline)) == list(map(str, paths[1:]))
    assert read_fingerprint(pipeline.source, tmp_path) != fingerprint
    assert read_unique_rows(pipeline.source, tmp_path)[0].keys() == {"input_id", "uri"}


def test_sample_version_follows_its_shard(tmp_path, read_versions):
    def write_shard(name, content):
        with tarfile.open(tmp_path / name, "w") as archive:
            member = tarfile.TarInfo("0.txt")
            member.size = len(content)
            archive.addfile(member, io.BytesIO(content))

    write_shard("a.tar", b"old")
    write_shard("b.tar", b"old")
    versions = read_versions(hr.read_webdataset(tmp_path))

    (tmp_path / "a.tar").chmod(0o600)
    write_shard("b.tar", b"new")

    new_versions = read_versions(hr.read_webdataset(tmp_path))
    assert find_changed_ids(versions, new_versions) == [f"{tmp_path}/b.tar/0"]


def test_item_version_follows_its_value(read_versions):
    items = [{"id": "a", "tags": {"x", "y"}, "size": 1}, {"id": "b", "size": 1}]
    versions = read_versions(hr.from_items(items, id_column="id"))
    items = [{"size": 1, "tags": {"y", "x"}, "id": "a"}, {"id": "b", "size": 2}]

    assert find_changed_ids(versions, read_versions(hr.from_items(items, id_column="id"))) == ["b"]


def test_item_version_ignores_the_hash_seed():
    program = (
        "import headrace as hr, numpy as np\n"
        "item = {'id': 1, 'tags': set('abcdef'), 'mask': np.arange(3)}\n"
        "print(hr.from_items([item], id_column='id').source.versions)"
    )
    outputs = {
        subprocess.check_output(
            [sys.executable, "-c", program], env=os.environ | {"PYTHONHASHSEED": seed}
        )
        for seed in "12"
    }

    assert len(outputs) == 1


@pytest.mark.parametrize(
    ("values", "array_types"),
    [
        (["a", None, ""], [pa.large_string(), pa.string_view(), pa.dictionary("int8", "string")]),
        ([b"ab", None], [pa.large_binary(), pa.binary_view(), pa.binary(2)]),
        ([1, None, 0], [pa.int8(), pa.uint64()]),
        ([1.5, None, math.inf], [pa.float32(), pa.float16()]),
        ([True, None, False], []),
        ([decimal.Decimal("1.50"), None], [pa.decimal256(40, 2)]),
        ([datetime.date(2020, 1, 2), None], [pa.date64()]),
        ([datetime.time(1, 2), None], [pa.time32("s"), pa.time64("ns")]),
        ([datetime.timedelta(1), None], [pa.duration("s")]),
        ([datetime.datetime(2020, 1, 2), None], [pa.timestamp("s"), pa.timestamp("ns")]),
        ([[1, 2], None, [2, 1]], [pa.large_list(pa.int8()), pa.list_(pa.int64(), 2)]),
        ([{"a": 1}, None, {"a": 2}], [pa.map_(pa.string(), pa.int8())]),
    ],
)
def test_digests_ignore_the_storage_type(values, array_types):
    expected_digests = digest_array(pa.array(values)).tolist()

    assert len(set(expected_digests)) == len(values)
    for array_type in array_types:
        assert digest_array(pa.array(values, array_type)).tolist() == expected_digests
        assert digest_array(pa.array(values, array_type)[1:]).tolist() == expected_digests[1:]


JSON_VALUES = st.recursive(
    st.booleans() | st.integers() | st.floats(allow_nan=False) | st.text("ab\0", max_size=20),
    lambda values: st.lists(values | st.none()) | st.dictionaries(st.text("ab"), values),
    max_leaves=6,
)


@given(st.lists(JSON_VALUES, max_size=8))
def test_digests_are_equal_exactly_for_equal_values(values):
    digests = digest_json_values(values).tolist()

    assert digests == [digest_json_values([value])[0] for value in values]
    assert len(set(digests)) == len({json.dumps(value, sort_keys=True) for value in values})


def test_hash_of_a_long_string_depends_on_every_slice():
    strings = ["a", "x" * 1_000_000, "", "x" * 999_999 + "y", "a"]

    hashes = hash_strings(pa.array(strings)).tolist()

    assert len(set(hashes)) == 4 and hashes[0] == hashes[4]


def test_stored_versions_stay_valid(tmp_path, read_versions):
    rows = [row | {"uri": f"s3://media/{row['uri']}"} for row in ROWS]

    versions = read_versions(write_manifest(tmp_path / "clips.parquet", rows))

    assert versions == {
        "a": 14799502465850876641,
        "b": 3552124122576550441,
        "c": 3249449625938014469,
    }
