"""`columns=` and `filter=` of manifests."""

import json
import pickle
from contextlib import closing
from datetime import datetime

import msgspec
import pyarrow as pa
import pyarrow.compute as pc
import pyarrow.csv
import pyarrow.parquet as pq
import pytest
from deltalake import write_deltalake
from pyroaring import BitMap

import headrace as hr
from headrace.errors import ConfigurationError, ManifestError
from headrace.protocol.messages.source import SourceSpec
from headrace.sources.manifest import open_manifest
from tests.support.manifests import read_fingerprint, read_unique_rows

ROWS = [
    {"id": f"{index}", "uri": f"/clips/{index}", "label": label, "views": f"{10 * index}"}
    for index, label in enumerate(["cat", "dog", None, "cat", "cat"])
]


def write_source(directory, kind, rows, **options):
    """Write `rows` in the format `kind`, and return their source as a coordinator decodes it."""
    path, read = directory / f"inputs.{kind}", hr.read_manifest
    if kind == "jsonl":
        path.write_text("\n".join(map(json.dumps, rows)))
    elif kind == "csv":
        pyarrow.csv.write_csv(pa.Table.from_pylist(rows), path)
    elif kind == "parquet":
        pq.write_table(pa.Table.from_pylist(rows), path, row_group_size=2)
    else:
        write_deltalake(path, pa.Table.from_pylist(rows), mode="overwrite", schema_mode="overwrite")
        read = hr.read_delta
    message = msgspec.msgpack.encode(read(path, id_column="id", **options).source)
    return msgspec.msgpack.decode(message, type=SourceSpec)


def read_ids(source, directory):
    return [row["input_id"] for row in read_unique_rows(source, directory)]


def read_versions(source, directory):
    with closing(open_manifest(source, directory)) as manifest:
        return manifest.read_versions(BitMap(range(manifest.input_count))).tolist()


@pytest.fixture(params=["parquet", "csv", "jsonl", "delta"])
def kind(request):
    return request.param


@pytest.mark.parametrize(
    ("expression", "expected_ids"),
    [
        (pc.field("label") == "cat", ["0", "3", "4"]),
        (pc.field("label") != "cat", ["1"]),
        (pc.field("label").is_null(), ["2"]),
        ((pc.field("views").cast("int64") > 30) | pc.field("Label").isin(["dog"]), ["1", "4"]),
        (pc.ends_with(pc.field("uri"), "3"), ["3"]),
        (pc.scalar(True), ["0", "1", "2", "3", "4"]),
        (pc.field("label") == "bird", []),
    ],
)
def test_filter_selects_the_same_rows_in_every_format(tmp_path, kind, expression, expected_ids):
    source = write_source(tmp_path, kind, ROWS, filter=expression, columns=[])

    expected_rows = [{"id": key, "input_id": key, "uri": f"/clips/{key}"} for key in expected_ids]
    rows = read_unique_rows(source, tmp_path)
    assert [{"id": row["input_id"]} | row for row in rows] == expected_rows


def test_version_covers_only_the_selected_columns(tmp_path, kind):
    narrow_rows = [{key: row[key] for key in ("id", "uri", "views")} for row in ROWS]
    expected_versions = read_versions(write_source(tmp_path, kind, narrow_rows), tmp_path)
    options = {"columns": ["views"], "unique_by": "label", "filter": pc.field("id") != "0"}
    renamed_rows = [{key.upper(): value for key, value in row.items()} for row in ROWS]

    for rows in (ROWS, renamed_rows):
        source = write_source(tmp_path, kind, rows, **options)
        assert read_versions(source, tmp_path) == expected_versions[1:]
        row = read_unique_rows(source, tmp_path)[0]
        assert {"id": "1"} | row == {"id": "1", "input_id": "1", "uri": "/clips/1", "views": "10"}


def test_version_column_need_not_be_selected(tmp_path, kind):
    source = write_source(tmp_path, kind, ROWS, version_column="views")
    expected_versions = read_versions(source, tmp_path)

    source = write_source(tmp_path, kind, ROWS, version_column="views", columns=["label"])

    assert read_versions(source, tmp_path) == expected_versions
    assert not any("views" in row for row in read_unique_rows(source, tmp_path))


def test_one_id_may_differ_only_in_columns_and_rows_that_are_not_read(tmp_path, kind):
    rows = [*ROWS, ROWS[1] | {"views": "7"}]

    for options in ({"columns": ["label"]}, {"filter": pc.field("views") != "7"}):
        assert read_ids(write_source(tmp_path, kind, rows, **options), tmp_path) == list("01234")
    source = write_source(tmp_path, kind, rows, columns=["label"], unique_by="views")
    with pytest.raises(ManifestError, match="id '1' has different values"):
        read_ids(source, tmp_path)


def test_refusal_names_the_row_of_the_unfiltered_file(tmp_path):
    rows = [*ROWS[:4], ROWS[4] | {"uri": ""}]
    source = write_source(tmp_path, "parquet", rows, filter=pc.field("label") == "cat")

    with pytest.raises(ManifestError, match="empty in row 5 of"):
        read_ids(source, tmp_path)


def test_fingerprint_changes_with_the_positions_or_versions(tmp_path):
    fingerprints = [
        read_fingerprint(write_source(tmp_path, "parquet", ROWS, **options), tmp_path)
        for options in (
            {},
            {"filter": pc.field("id") == "0"},
            {"filter": pc.field("id") == "1"},
            {"columns": ["label"]},
            {"columns": ["label"], "unique_by": "views"},
            {"columns": ["label", "views"]},
        )
    ]

    assert len(set(fingerprints)) == len(fingerprints)


@pytest.mark.parametrize(
    "text_type", [pa.string(), pa.string_view(), pa.dictionary("int8", "utf8")]
)
def test_filtered_manifest_has_random_access_in_a_copy(tmp_path, monkeypatch, text_type):
    monkeypatch.setattr("headrace.sources.fragments.MAX_BLOCK_ROW_COUNT", 7)
    labels = pa.array(["ab"[index % 3 == 0 and not 20 < index < 70] for index in range(100)])
    table = pa.table({"id": range(100), "label": labels.cast(text_type)})
    pq.write_table(table, tmp_path / "a.parquet", row_group_size=30)
    expression = pc.field("label") == "b"
    source = hr.read_manifest(tmp_path / "a.parquet", id_column="id", filter=expression).source
    expected_ids = [str(index) for index, label in enumerate(labels.to_pylist()) if label == "b"]

    with closing(open_manifest(source, tmp_path)) as original:
        manifest = pickle.loads(pickle.dumps(original))
        positions = reversed(range(manifest.input_count))
        input_ids = [manifest.read_inputs(BitMap([key]))[0].input_id for key in positions]

    assert input_ids == expected_ids[::-1]


@pytest.mark.parametrize("kind", ["parquet", "csv", "jsonl"])
@pytest.mark.parametrize("columns", [[], ["week"]])
def test_partition_columns_are_selected_like_others(tmp_path, kind, columns):
    for week in (1, 2):
        (directory := tmp_path / "clips" / f"week={week}").mkdir(parents=True)
        write_source(directory, kind, [ROWS[week]])

    options = {"filter": pc.field("week") > 1, "columns": columns}
    source = hr.read_manifest(tmp_path / "clips", **options).source

    expected_row = {"input_id": "/clips/2", "uri": "/clips/2"} | dict.fromkeys(columns, 2)
    assert read_unique_rows(source, tmp_path) == [expected_row]


def test_json_keys_get_one_type_for_the_whole_file(tmp_path, monkeypatch):
    monkeypatch.setattr("headrace.sources.fragments.MAX_BLOCK_ROW_COUNT", 1)
    values = [{}, {"meta": {"fps": 30}, "name": "ab"}, {"meta": {"fps": 23.9}, "name": "ab"}]
    rows = [{"id": index, **item} for index, item in enumerate(values)]
    expression = (pc.field("meta", "fps") > 24) & pc.match_substring(pc.field("name"), "b")

    source = write_source(tmp_path, "jsonl", rows, filter=expression & (pc.field("id") < 5))

    assert read_ids(source, tmp_path) == ["1"]


@pytest.mark.parametrize(
    "options", [{"columns": ["size"]}, {"filter": pc.field("size") > 1}, {"unique_by": "size"}]
)
def test_unknown_column_is_refused(tmp_path, kind, options):
    message = f"inputs.{kind}: no column matches {next(iter(options))}='size'; the columns are"

    with pytest.raises(ManifestError, match=message):
        read_ids(write_source(tmp_path, kind, ROWS, **options), tmp_path)


@pytest.mark.parametrize(
    ("kind", "expression", "message"),
    [
        ("csv", pc.field("views") > 10, r"filter=\(views > 10\).*CSV file are text.*cast"),
        ("parquet", pc.field("label"), "its result has type string; expected bool"),
        ("parquet", pc.field("label").cast("int8") > 1, "Failed to parse string"),
    ],
)
def test_filter_that_does_not_fit_the_columns_is_refused(tmp_path, kind, expression, message):
    with pytest.raises(ManifestError, match=message):
        read_ids(write_source(tmp_path, kind, ROWS, filter=expression), tmp_path)


@pytest.mark.parametrize(
    ("options", "message"),
    [
        ({"filter": "views > 1"}, "must be a pyarrow expression.*not builtins.str"),
        ({"filter": lambda row: True}, "must be a pyarrow expression"),
        ({"filter": pc.field(0) > 1}, "refer to its columns by name"),
        ({"filter": pc.field("a") > pc.mean(pc.field("a"))}, "must depend on one row alone"),
        ({"filter": pc.Expression._call("random", []) < 0.5}, "cannot call 'random'"),
        ({"columns": "label"}, "columns must be a list"),
        ({"unique_by": 3}, "unique_by must be a list"),
        ({"unique_by": []}, "at least one column"),
    ],
)
def test_invalid_argument_is_refused_by_the_reader(options, message):
    for read in (hr.read_manifest, hr.read_delta):
        with pytest.raises(ConfigurationError, match=message):
            read("inputs", **options)


def test_checksum_column_must_be_selected():
    inputs = hr.read_manifest("inputs", columns=["label"])

    with pytest.raises(ConfigurationError, match="checksum_column='digest' is not among"):
        inputs.fetch(checksum_column="digest")


@pytest.mark.parametrize("values", [{}, {"label": None, "views": None, "is_public": None}])
@pytest.mark.parametrize(
    ("options", "expected_ids"),
    [
        ({"filter": pc.field("label").isin(["cat"])}, ["a"]),
        ({"filter": ~pc.field("label").isin(["cat"])}, ["b"]),
        ({"filter": pc.field("label").is_null()}, ["b"]),
        ({"filter": pc.field("views").isin([1]) & pc.field("is_public")}, ["a"]),
        ({"filter": pc.starts_with(pc.field("label"), "c") & (pc.field("views") > 0.5)}, ["a"]),
        ({"columns": ["label"]}, ["a", "b"]),
        ({"unique_by": "label"}, ["a", "b"]),
    ],
)
def test_json_file_may_have_no_value_of_a_selected_key(tmp_path, values, options, expected_ids):
    rows = [{"id": "a", "label": "cat", "views": 1, "is_public": True}, {"id": "b", **values}]
    for row in rows:
        (tmp_path / f"{row['id']}.jsonl").write_text(json.dumps(row))
    source = hr.read_manifest(f"{tmp_path}/*.jsonl", id_column="id", **options).source

    assert read_ids(source, tmp_path) == expected_ids


def test_filter_excludes_the_null_partition(tmp_path):
    for input_id, value in {"a": "cat", "b": "__HIVE_DEFAULT_PARTITION__"}.items():
        (directory := tmp_path / "m" / f"label={value}").mkdir(parents=True)
        pq.write_table(pa.table({"id": [input_id]}), directory / "0.parquet")
    options = {"id_column": "id", "filter": pc.field("label").isin(["cat"])}

    assert read_ids(hr.read_manifest(tmp_path / "m", **options).source, tmp_path) == ["a"]


@pytest.mark.parametrize("empty_type", [pa.null(), pa.float64()])
@pytest.mark.parametrize(
    ("value", "expression"),
    [
        ("cat", pc.field("value") == "cat"),
        (datetime(2020, 1, 1), pc.year(pc.field("value")) > 2019),
        (["cat"], pc.list_value_length(pc.field("value")) > 0),
    ],
)
def test_parquet_file_may_have_no_value_of_a_filtered_column(
    tmp_path, empty_type, value, expression
):
    pq.write_table(pa.table({"id": ["a"], "value": [value]}), tmp_path / "a.parquet")
    empty_rows = pa.table({"id": ["b"], "value": pa.nulls(1, empty_type)})
    pq.write_table(empty_rows, tmp_path / "b.parquet")
    source = hr.read_manifest(f"{tmp_path}/*.parquet", id_column="id", filter=expression).source

    assert read_ids(source, tmp_path) == ["a"]


def test_json_file_may_lack_the_object_whose_field_is_filtered(tmp_path):
    (tmp_path / "a.jsonl").write_text(json.dumps({"id": "a", "size": {"width": 1}}))
    (tmp_path / "b.jsonl").write_text(json.dumps({"id": "b"}))
    options = {"id_column": "id", "filter": pc.field("size", "width") == 1}

    assert read_ids(hr.read_manifest(f"{tmp_path}/*.jsonl", **options).source, tmp_path) == ["a"]


def test_filter_keeps_the_types_of_other_columns_without_values(tmp_path):
    size = pa.nulls(1, pa.struct({"width": pa.int64()}))
    pq.write_table(pa.table({"id": ["a"], "label": [None], "size": size}), tmp_path / "a.parquet")
    rows = pa.table({"id": ["b"], "label": ["cat"], "size": [{"width": 2}]})
    pq.write_table(rows, tmp_path / "b.parquet")
    expression = pc.field("label").isin(["cat"]) & (pc.field("size", "width") > 1)
    source = hr.read_manifest(f"{tmp_path}/*.parquet", id_column="id", filter=expression).source

    assert read_ids(source, tmp_path) == ["b"]
