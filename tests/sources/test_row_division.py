"""The same rows give the same inputs, however files and formats divide them."""

import gzip
import json
import pickle
import random
from contextlib import closing
from itertools import pairwise

import pandas as pd
import pyarrow as pa
import pyarrow.compute as pc
import pyarrow.parquet as pq
import pytest
from pyroaring import BitMap

import headrace as hr
from headrace.sources.manifest import open_manifest
from headrace.sources.unique_keys import find_key_duplicates
from headrace.table.commit.records import Progress

VALUES_BY_COLUMN = {
    "label": ["cat", "dog", "bird"],
    "views": [0, 7, 10**12],
    "score": [0.25, 1.5, -3.5],
    "licensed": [False, True],
    "tags": [[], ["a"], ["a", "b"]],
    "size": [{"width": 1}, {"width": 5, "unit": "px"}, {"unit": "mm"}],
}
# Each has an expression, and its equivalent for a row in which a missing value is None.
FILTERS = [
    (pc.field("label").isin(["cat", "dog"]), lambda row: row["label"] in ("cat", "dog")),
    (~pc.starts_with(pc.field("label"), "c"), lambda row: row["label"] in ("dog", "bird")),
    (pc.field("label").is_null(), lambda row: row["label"] is None),
    (pc.field("views") > 5, lambda row: (row["views"] or 0) > 5),
    (pc.field("score") < 1, lambda row: row["score"] in (0.25, -3.5)),
    (pc.field("licensed"), lambda row: row["licensed"] is True),
    (~pc.field("licensed"), lambda row: row["licensed"] is False),
    (pc.list_value_length(pc.field("tags")) > 0, lambda row: bool(row["tags"])),
    (pc.field("size", "width") > 1, lambda row: (row["size"] or {}).get("width") == 5),
    (pc.field("size", "unit").isin(["mm"]), lambda row: (row["size"] or {}).get("unit") == "mm"),
]


def draw_rows(generator):
    """Each value occurs, so that the source has every column and field."""
    rows = [{} for _ in range(generator.randint(3, 12))]
    for name, values in VALUES_BY_COLUMN.items():
        null_share = generator.choice([0, 0.5, 1])
        for row in rows:
            row[name] = None if generator.random() < null_share else generator.choice(values)
        for row, value in zip(generator.sample(rows, len(values)), values, strict=True):
            row[name] = value
    return [{"id": f"{i:02}", "uri": f"/clips/{i}"} | row for i, row in enumerate(rows)]


def remove_nulls(value):
    if not isinstance(value, dict):
        return value
    return {key: remove_nulls(item) for key, item in value.items() if item is not None}


def write_file(generator, path, rows):
    """Write `rows` in a random format, and return the file's path."""
    rows = list(map(remove_nulls, rows)) if generator.random() < 0.5 else rows
    names = list(dict.fromkeys(name for row in rows for name in row))
    generator.shuffle(names)
    match generator.choice(["jsonl", "joined", "arrow", "pandas"]):
        case "jsonl":
            text = "\n".join(map(json.dumps, rows))
            (path := path.with_suffix(".jsonl")).write_text(text)
        case "joined":  # Each of the joined files has one row.
            members = (gzip.compress(f"\ufeff{json.dumps(row)}\r\n".encode()) for row in rows)
            (path := path.with_suffix(".jsonl.gz")).write_bytes(b"".join(members))
        case "arrow":
            table = pa.table({name: [row.get(name) for row in rows] for name in names})
            pq.write_table(table, path := path.with_suffix(".parquet"), row_group_size=2)
        case "pandas":
            frame = pd.DataFrame(rows, columns=names)
            if "views" in names:  # A stored 7.0 is another value than 7.
                frame["views"] = frame["views"].astype("Int64")
            empty_columns = {name: float("nan") for name in names if frame[name].isna().all()}
            frame.assign(**empty_columns).to_parquet(path := path.with_suffix(".parquet"))
    return path


def read_inputs(source, directory):
    """Return the version and the row, without its nulls, of each input."""
    with closing(open_manifest(source, directory)) as manifest:
        positions = BitMap(range(manifest.input_count))
        positions -= find_key_duplicates(manifest, Progress(), directory)
        rows = [remove_nulls(pickle.loads(item.row)) for item in manifest.read_inputs(positions)]
        versions = manifest.read_versions(positions).tolist()
    return [(version, row | {"id": ""}) for version, row in zip(versions, rows, strict=True)]


@pytest.mark.parametrize("seed", range(30))
def test_inputs_do_not_depend_on_the_files_of_their_rows(tmp_path, seed):
    generator = random.Random(seed)
    for trial_index in range(10):
        rows = draw_rows(generator)
        filters = generator.sample(FILTERS, generator.randint(1, 4))
        expression, selected_rows = filters[0][0], list(filter(filters[0][1], rows))
        for other_expression, is_selected in filters[1:]:
            expression |= other_expression
            selected_rows += filter(is_selected, rows)
        options = {
            "id_column": "id",
            "columns": generator.choice([None, generator.sample(list(VALUES_BY_COLUMN), 2)]),
            "unique_by": generator.choice([None, "label", "views", ["score", "licensed"]]),
        }
        whole_path = tmp_path / "whole.parquet"
        table = pa.Table.from_pylist(rows)
        pq.write_table(table.filter([row in selected_rows for row in rows]), whole_path)
        expected = read_inputs(hr.read_manifest(whole_path, **options).source, tmp_path)

        stops = sorted(generator.sample(range(1, len(rows)), generator.randrange(len(rows))))
        paths = [
            write_file(generator, tmp_path / f"{trial_index}-{start}", rows[start:stop])
            for start, stop in pairwise([0, *stops, len(rows)])
        ]
        source = hr.read_manifest(paths, filter=expression, **options).source

        assert read_inputs(source, tmp_path) == expected, (expression, options, paths)


@pytest.mark.parametrize("seed", range(10))
def test_items_do_not_depend_on_the_library_of_their_table(tmp_path, seed):
    """Only among numbers does a pandas frame keep its NaN."""
    names = ["id", "uri", "label", "licensed", "tags", "size"]
    rows = [{name: row[name] for name in names} for row in draw_rows(random.Random(seed))]
    rows[0]["uri"] = None

    for items in (pa.Table.from_pylist(rows), pd.DataFrame(map(remove_nulls, rows))):
        source = hr.from_items(items, id_column="id").source
        expected_rows = [remove_nulls(row | {"input_id": row["id"]}) for row in rows]
        assert [remove_nulls(pickle.loads(row)) for row in source.rows] == expected_rows


@pytest.mark.parametrize("id_column", [None, "id"])
def test_missing_values_of_a_pandas_frame_keep_the_stored_ids_and_versions(id_column):
    columns = {"id": [1, 2], "title": ["a", None], "score": [0.5, None]}
    frame = pd.DataFrame(columns | {"time": pd.to_datetime(["2020-01-01", None])})

    source = hr.from_items(frame, id_column=id_column).source

    released = hr.from_items(frame.to_dict("records"), id_column=id_column).source
    assert (source.input_ids, source.versions) == (released.input_ids, released.versions)
    row = pickle.loads(source.rows[1])
    assert (row["title"], row["time"], repr(row["score"])) == (None, None, "nan")


@pytest.mark.parametrize(
    ("values", "expression", "expected_ids"),
    [
        ([None, None], (pc.field("a", "b") > 1) & pc.starts_with(pc.field("a", "c", "d"), "x"), []),
        ([{"b": None}], pc.starts_with(pc.field("a", "b"), "x"), []),
        ([[], ["x"]], pc.binary_join(pc.field("a"), ",") == "x", ["1"]),
        ([1, 1.5], pc.field("a") / 2 > 0, ["0", "1"]),
        ([2**53 + 1, 1.5], pc.field("a").is_valid(), ["0", "1"]),
    ],
)
def test_filter_has_the_types_of_all_json_files(tmp_path, values, expression, expected_ids):
    for index, value in enumerate(values):
        (tmp_path / f"{index}.jsonl").write_text(json.dumps({"id": index, "a": value}))
    source = hr.read_manifest(tmp_path / "*.jsonl", id_column="id", filter=expression).source

    assert [row["input_id"] for _, row in read_inputs(source, tmp_path)] == expected_ids


def test_column_that_a_csv_file_lacks_is_null(tmp_path):
    (tmp_path / "a.csv").write_text("id\na\n")
    (tmp_path / "b.csv").write_text("id,Label\nb,cat\nc,dog\n")
    options = {"filter": ~pc.field("label").isin(["dog"]), "columns": ["label"]}
    source = hr.read_manifest(tmp_path / "*.csv", id_column="id", **options).source

    rows = [row for _, row in read_inputs(source, tmp_path)]
    assert [(row["input_id"], row.get("label")) for row in rows] == [("a", None), ("b", "cat")]
