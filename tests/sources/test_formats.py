import datetime
import gc
import gzip
import re
import uuid

import numpy as np
import pyarrow as pa
import pyarrow.parquet as pq
import pytest
from hypothesis import given, settings
from hypothesis import strategies as st

import headrace as hr
from headrace.errors import ManifestError
from headrace.pipeline.readers import read_manifest
from headrace.protocol.messages.source import ManifestSource
from headrace.sources.resolution import resolve_uris
from headrace.storage.uri import join_uri
from tests.support.manifests import read_unique_rows

CLEAN_CSV = 'id,uri,label\n007,a.mp4,"é, b"\n8,/b.mp4,\n'


def read_text_manifest(directory, name, content, id_column="id"):
    (directory / name).write_bytes(content.encode() if isinstance(content, str) else content)
    return read_unique_rows(ManifestSource([str(directory / name)], id_column), directory)


def read_parquet_manifest(directory, columns, *column_names):
    pq.write_table(pa.table(columns), directory / "m.parquet")
    return read_unique_rows(ManifestSource([f"{directory}/m.parquet"], *column_names), directory)


@pytest.mark.parametrize(
    ("name", "content"),
    [
        ("m.csv", CLEAN_CSV),
        ("m [copy].CSV", "\ufeff" + CLEAN_CSV.replace("\n", "\r\n")),
        ("m.csv", CLEAN_CSV.replace("\n", "\r").rstrip()),
        ("m.csv", "URI\nExported,today,by,us\n\n" + CLEAN_CSV + ",,\n  \n\n"),
        ("m.csv", "sep=;\nID ;Uri;label;\n007;a.mp4;é, b;\n;;;\n8;/b.mp4;;\n"),
        ("m.csv", 'id, uri, label\n"007", "./a.mp4", "é, b"\n8 , /b.mp4, \n'),
        ("m.csv", ',id,uri,label\n0,007,a.mp4,"é, b"\n1,8,/b.mp4,\n'),
        ("m.csv", CLEAN_CSV + "8,/b.mp4,\n"),
        ("m.tsv", "label\turi\tid\né, b\ta.mp4\t007\n\t/b.mp4\t8\n"),
        ("m.txt", "id\turi\tlabel\n007\ta.mp4\té, b\n8\t/b.mp4\t\n"),
        ("m.csv.gz", gzip.compress(CLEAN_CSV.encode(), mtime=0)),
        (
            "m.jsonl",
            '{"id":"007","uri":"a.mp4","label":"é, b"}\n\n{"label":"","ID":8,"uri":"/b.mp4"}',
        ),
    ],
)
def test_equivalent_files_give_the_same_rows(tmp_path, name, content):
    assert read_text_manifest(tmp_path, name, content) == [
        {"id": "007", "input_id": "007", "uri": f"{tmp_path}/a.mp4", "label": "é, b"},
        {"id": "8", "input_id": "8", "uri": "/b.mp4", "label": ""},
    ]


@pytest.mark.parametrize(
    ("name", "content", "expected_message"),
    [
        ("m.csv", "", "file is empty"),
        ("m.csv", "id,URI,Uri\n1,a,b\n", "more than one column"),
        ("m.csv", "id,uri,uri\n1,a,b\n", "2 columns are named 'uri'"),
        ("m.csv", "id,uri,__headrace_pickle\n1,a,b\n", "reserved"),
        ("m.csv", "id,uri\n1,a\n\n2,b,c\n", "row 4: expected 2 fields"),
        ("m.csv", 'id,uri\n1,"a\n2,b\n', "row 2: .*quotes"),
        ("m.csv", 'Title\n\nid,uri,x\n1,a,"two\nlines"\n\n,b,\n', "'id' is empty in row 6 "),
        ("m.csv", "id,uri\n1,a\nTotal,\n", "'uri' is empty in row 3 "),
        ("m.csv", "id,uri\n1,a\n\n1,b\n", "id '1' has two URIs.* row 2 .* row 4 "),
        ("m.csv", "id,uri,start\n1,a,0\n1,a,5\n", "different values in other columns"),
        ("m.csv", CLEAN_CSV.encode("utf-16"), "not UTF-8"),
        ("m.csv.gz", gzip.compress(CLEAN_CSV.encode(), mtime=0)[:-9], "ended before"),
        ("m.jsonl", '{"id":1,"uri":"a"}\n{"id":2,', "row 2: expected one JSON object"),
        ("m.jsonl", '{"id":1.5,"uri":"a"}', "row 1: an id must be a string or an integer"),
        ("m.jsonl", '\n{"id":null,"uri":"a"}', "'id' is empty in row 2 "),
        ("m.txt", "a.mp4\n", "no column for id_column='id'"),
        ("m.xlsx", b"PK\x03\x04", "unsupported manifest format"),
        ("m.parquet", CLEAN_CSV, "cannot read .*m.parquet"),
    ],
)
def test_invalid_file_is_refused_with_its_cause(tmp_path, name, content, expected_message):
    with pytest.raises(ManifestError, match=expected_message):
        read_text_manifest(tmp_path, name, content)


def test_manifest_without_uris_is_refused_if_they_are_fetched(tmp_path):
    (tmp_path / "m.csv").write_text("id;path\n1;a\n")
    pipeline = read_manifest(tmp_path / "m.csv", id_column="id").fetch()
    with pytest.raises(ManifestError, match=r"uri_column='uri'.*\['id', 'path'\]"):
        read_unique_rows(pipeline.source, tmp_path)


def test_row_numbers_continue_across_batches(tmp_path):
    content = "id,uri\n" + "".join(f"{index},a\n\n" for index in range(5000)) + ",a\n"
    with pytest.raises(ManifestError, match="row 10002 "):
        read_text_manifest(tmp_path, "m.csv", content)


def test_header_without_rows_has_no_inputs(tmp_path):
    assert read_text_manifest(tmp_path, "m.csv", "id,uri\n") == []
    assert read_text_manifest(tmp_path, "m.csv", "id,uri\n\n") == []


def test_id_defaults_to_the_resolved_uri(tmp_path):
    rows = read_text_manifest(tmp_path, "m.txt", 'a, b.mp4\r\n\n"../c.mp4"\n./a, b.mp4', None)
    expected_uris = [f"{tmp_path}/a, b.mp4", f"{tmp_path.parent}/c.mp4"]
    assert rows == [{"input_id": uri, "uri": uri} for uri in expected_uris]


def test_json_lines_need_no_common_schema(tmp_path):
    content = '{"id":1,"uri":"a","x":[1,{"y":null}]}\n{"id":2,"uri":"a","x":"2024-01-02"}'
    rows = read_text_manifest(tmp_path, "m.jsonl", content)
    assert [row["x"] for row in rows] == [[1, {"y": None}], "2024-01-02"]


@pytest.mark.parametrize(
    ("ids", "expected_id"),
    [
        (pa.array([2**63 + 1], pa.uint64()), str(2**63 + 1)),
        (pa.array(["007"], pa.large_string()), "007"),
        (pa.array(["007"], pa.string_view()), "007"),
        (pa.array(["007"]).dictionary_encode(), "007"),
        (pa.array([uuid.UUID(int=7).bytes], pa.uuid()), str(uuid.UUID(int=7))),
    ],
)
def test_parquet_ids_become_text(tmp_path, ids, expected_id):
    (row,) = read_parquet_manifest(tmp_path, {"id": ids, "uri": ["a"]}, "id")
    assert row["input_id"] == expected_id


def test_floating_point_ids_are_refused(tmp_path):
    with pytest.raises(ManifestError, match="'id' has type double"):
        read_parquet_manifest(tmp_path, {"id": [1.0], "uri": ["a"]}, "id")


def test_nested_nanoseconds_are_truncated(tmp_path):
    time_type = pa.timestamp("ns")
    value_type = pa.struct({"all": pa.list_(time_type, 1), "map": pa.map_(pa.string(), time_type)})
    value = pa.array([{"all": [1001], "map": [("a", 1001)]}], value_type)

    (row,) = read_parquet_manifest(tmp_path, {"uri": ["a"], "value": value})

    expected_time = datetime.datetime(1970, 1, 1, microsecond=1)
    assert row["value"] == {"all": [expected_time], "map": [("a", expected_time)]}


def test_parquet_rows_keep_their_other_columns(tmp_path):
    columns = {"Path": ["a"], "tags": [[1, 2]], "time": pa.array([1001], pa.timestamp("ns"))}
    assert read_parquet_manifest(tmp_path, columns, None, "path") == [
        {
            "path": "a",
            "tags": [1, 2],
            "time": datetime.datetime(1970, 1, 1, microsecond=1),
            "input_id": f"{tmp_path}/a",
            "uri": f"{tmp_path}/a",
        }
    ]


@settings(deadline=None)
@given(
    st.sampled_from(["/", "/data/x", "s3://bucket", "s3://bucket/x", "http://127.0.0.1/x"]),
    st.lists(st.text("aé./?#:%~", min_size=1).filter(lambda p: not re.match("/|a[a.]*://", p))),
)
def test_column_resolution_agrees_with_join_uri(base_uri, paths):
    expected_uris = [join_uri(base_uri, path) for path in paths]
    assert resolve_uris(pa.array(paths, pa.string()), base_uri).to_pylist() == expected_uris


def test_string_view_column_supports_scattered_reads(tmp_path):
    rows = read_parquet_manifest(tmp_path, {"uri": pa.array(["/a", "/a", "/b"], pa.string_view())})
    assert [row["uri"] for row in rows] == ["/a", "/b"]


def test_text_manifest_leaves_no_reference_cycles(tmp_path):
    """A job with `watch_s` reads it at each poll, and the coordinator rarely collects garbage."""
    read_text_manifest(tmp_path, "inputs.csv", CLEAN_CSV)
    gc.collect()
    gc.set_debug(gc.DEBUG_SAVEALL)
    try:
        read_text_manifest(tmp_path, "inputs.csv", CLEAN_CSV)
        gc.collect()
        modules = {type(item).__module__ for item in gc.garbage}
    finally:
        gc.set_debug(0)
        gc.garbage.clear()

    assert not modules & {"headrace.sources.delimited", "headrace.sources.columns"}


LAST_SECOND = 253402300799


@pytest.mark.parametrize(
    ("value_type", "number", "expected"),
    [
        (pa.timestamp("ms", "Europe/Berlin"), LAST_SECOND * 1000, np.datetime64(LAST_SECOND, "s")),
        (pa.timestamp("us"), 2**63 - 1, np.datetime64(2**63 - 1, "us")),
        (pa.timestamp("us"), 1 - 2**63, np.datetime64(1 - 2**63, "us")),
        (pa.date32(), 2**31 - 1, np.datetime64(2**31 - 1, "D")),
        (pa.duration("s"), 10**15, np.timedelta64(10**15, "s")),
    ],
)
def test_time_beyond_the_range_of_datetime_fails_no_row(tmp_path, value_type, number, expected):
    times = pa.array([0, number], value_type)
    columns = {
        "id": ["a", "b"],
        "time": times,
        "list": pa.ListArray.from_arrays([0, 1, 2], times),
        "struct": pa.StructArray.from_arrays([times], ["key"]),
        "map": pa.MapArray.from_arrays([0, 1, 2], ["key", "key"], times),
    }
    pq.write_table(table := pa.table(columns), tmp_path / "m.parquet")

    for pipeline in (
        hr.read_manifest(tmp_path / "m.parquet", id_column="id"),
        hr.from_items(table, id_column="id"),
    ):
        rows = read_unique_rows(pipeline.source, tmp_path)
        for row, value in zip(rows, [times[0].as_py(), expected], strict=True):
            values = [value, [value], {"key": value}, [("key", value)]]
            assert [row[name] for name in list(columns)[1:]] == values
