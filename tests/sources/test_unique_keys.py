import json
import random
import uuid
from collections import defaultdict
from contextlib import closing
from decimal import Decimal

import numpy as np
import pyarrow as pa
import pyarrow.compute as pc
import pyarrow.csv
import pyarrow.parquet as pq
import pytest
from pyroaring import BitMap

import headrace as hr
from headrace.errors import ManifestError
from headrace.sources.manifest import open_manifest
from headrace.sources.unique_keys import find_key_duplicates
from headrace.table.commit.records import Progress
from headrace.table.index.rows import hash_ids


def find_losers(path, unique_by="key", progress=None):
    source = hr.read_manifest(path, id_column="id", unique_by=unique_by).source
    with closing(open_manifest(source, path.parent)) as manifest:
        return list(find_key_duplicates(manifest, progress or Progress(), path.parent))


def write_keys(directory, **columns):
    table = pa.table(columns)
    if "id" not in columns:
        table = table.append_column("id", pa.array(range(len(table))))
    pq.write_table(table, directory / "inputs.parquet", row_group_size=50)
    return directory / "inputs.parquet"


@pytest.mark.parametrize("mode", ["memory", "spilled", "colliding", "subprocess"])
@pytest.mark.parametrize("key_count", [1, 40, 400])
def test_losers_equal_those_of_the_rule(tmp_path, monkeypatch, mode, key_count):
    if mode == "spilled":
        monkeypatch.setattr("headrace.partitions.BUFFER_BYTES", 1000)
    elif mode == "colliding":
        monkeypatch.setattr(
            "headrace.sources.unique_keys.hash_ids",
            lambda keys: (np.zeros(len(keys), np.uint64), hash_ids(keys)[1]),
        )
    elif mode == "subprocess":
        monkeypatch.setattr("headrace.sources.unique_keys.MAX_IN_PROCESS_INPUT_COUNT", 0)
    generator, positions = random.Random(key_count), range(600)
    input_ids = generator.sample(range(2000), len(positions))
    keys = [generator.choice([None, *range(key_count)]) for _ in positions]
    finished = generator.sample(positions, 300)
    outputs, errors = BitMap(finished[: key_count // 8]), BitMap(finished[100:])
    stale = BitMap(finished[::5]) & (outputs | errors)
    groups = defaultdict(list)
    for position in positions:
        groups[keys[position]].append(position)
    expected_losers = []
    for group in (group for key, group in groups.items() if key is not None):
        candidates = [item for item in group if item not in errors - stale] or group
        winner = min(candidates, key=lambda item: str(input_ids[item]))
        expected_losers += BitMap(group) - (outputs & BitMap(group) or BitMap([winner]))

    path = write_keys(tmp_path, id=input_ids, key=keys)

    progress = Progress(outputs=outputs, errors=errors, stale=stale)
    assert find_losers(path, progress=progress) == sorted(expected_losers)


@pytest.mark.parametrize(
    "keys",
    [
        pa.array(["a", "a", None, None, "b"]).dictionary_encode(),
        pa.array(["", "", None, None, "b"], pa.string_view()),
        pa.array([b"\xff", b"\xff", None, None, b"b"], pa.binary(1)),
        pa.array([0.0, -0.0, np.nan, np.nan, None]),
        pa.array([key and uuid.UUID(int=key).bytes for key in (1, 1, None, None, 2)], pa.uuid()),
        pa.array([1, 1, None, None, 2], pa.timestamp("ns")),
    ],
)
def test_equal_keys_of_any_type_are_duplicates_and_nulls_are_not(tmp_path, keys):
    assert find_losers(write_keys(tmp_path, key=keys)) == [1]


def test_keys_are_equal_across_formats_and_empty_cells_are_null(tmp_path):
    (directory := tmp_path / "files").mkdir()
    write_keys(directory, id=["a"], key=[7])
    (directory / "b.csv").write_text("id,Key\nb,7\nc,\nd,\n")
    rows = [{"id": "e", "key": 7}, {"id": "f"}, {"id": "g", "key": None}]
    (directory / "c.jsonl").write_text("\n".join(map(json.dumps, rows)))

    assert find_losers(directory / "{inputs.parquet,b.csv,c.jsonl}") == [1, 4]


def test_key_of_several_columns_is_null_if_one_is(tmp_path):
    path = write_keys(tmp_path, a=["x", "y", "x", "x", "x"], b=["y", "x", "y", None, None])

    assert find_losers(path, ["a", "b"]) == [2]


def test_repeated_row_does_not_compete_with_itself(tmp_path):
    path = write_keys(tmp_path, id=["a", "a", "b"], key=[1, 1, 1])

    assert find_losers(path) == [2]
    assert find_losers(path, progress=Progress(errors=BitMap([0]), duplicates=BitMap([1]))) == [0]


def test_nested_key_is_refused(tmp_path):
    with pytest.raises(ManifestError, match="unique_by='key' has type list"):
        find_losers(write_keys(tmp_path, key=[[1]]))


def test_take_skips_duplicates(tmp_path):
    path = write_keys(tmp_path, id=[9, 10, 11], key=[1, 1, 2])

    rows = hr.read_manifest(path, id_column="id", unique_by="key").take(5)

    assert [row["id"] for row in rows] == [10, 11]


@pytest.mark.parametrize(
    ("first", "second"),
    [
        (pa.array([10**10, 2**53 + 1]), pa.array([1e10, 2.0**53])),
        (pa.array([2**63, 2**63 + 1], pa.uint64()), pa.array([2.0**63, 2.0**64])),
        (pa.array(["10000000000", "1"]), pa.array([1e10, 1.5])),
        (pa.array([Decimal("100.00"), Decimal("10.00")]), pa.array([100, 1])),
        (pa.array([Decimal("0.00000010"), Decimal("1.5")]), pa.array([1e-7, 1.05])),
        (pa.array([0, 1], pa.timestamp("us")), pa.array([0, 1], pa.timestamp("ns"))),
        (
            pa.array([1500, 1], pa.timestamp("ms", "Europe/Berlin")),
            pa.array([1_500_000, 1], pa.timestamp("us", "UTC")),
        ),
        (pa.array([1, 2], pa.time32("ms")), pa.array([1000, 2], pa.time64("us"))),
        (pa.array([1, 2], pa.duration("s")), pa.array([1000, 2], pa.duration("ms"))),
    ],
    ids=lambda keys: str(keys.type),
)
def test_keys_of_two_types_match_only_if_their_values_are_equal(tmp_path, first, second):
    (directory := tmp_path / "parts").mkdir()
    for name, keys in {"a": first, "b": second}.items():
        table = pa.table({"id": [f"{name}0", f"{name}1"], "key": keys})
        pq.write_table(table, directory / f"{name}.parquet")

    assert find_losers(directory) == [2]


@pytest.mark.parametrize("suffix", ["csv", "jsonl", "parquet"])
@pytest.mark.parametrize(
    "keys",
    [
        pa.array([Decimal("1.50"), Decimal("2.00"), Decimal("20.00")]),
        pa.array([Decimal(0), Decimal("1e-7"), Decimal("1.234567890123456789012e-7")]),
        pa.array([1e-7, 1e23, 2.0**60]),
        pa.array([0, 120_000, 123_456], pa.timestamp("us")),
        pa.array([0, 120, 253_402_000_000_000], pa.timestamp("ms", "Europe/Berlin")),
        pa.array([0, 10, 1], pa.timestamp("ns", "UTC")),
        pa.array([0, 10_000, 120], pa.time32("ms")),
        pa.array([0, 1, -10], pa.duration("ms")),
    ],
    ids=lambda keys: str(keys.type),
)
def test_typed_key_equals_its_text_in_another_file(tmp_path, keys, suffix):
    write_keys(tmp_path, key=keys)
    texts = pa.table({"id": list("abcd"), "key": [*keys.cast(pa.string()).to_pylist(), "other"]})
    pyarrow.csv.write_csv(texts, tmp_path / "texts.csv")
    pq.write_table(texts, tmp_path / "texts.parquet")
    (tmp_path / "texts.jsonl").write_text("\n".join(map(json.dumps, texts.to_pylist())))

    assert find_losers(tmp_path / f"{{inputs.parquet,texts.{suffix}}}") == [3, 4, 5]


def test_text_is_parsed_only_if_another_file_has_numbers(tmp_path):
    (tmp_path / "a.csv").write_text("id,key\nb,1e-07\nc,1.1\nd,1.10\n")
    (tmp_path / "b.jsonl").write_text('{"id": "a", "key": 1e-7}\n{"id": "e", "key": "\\u00e9"}')

    assert find_losers(tmp_path / "a.csv") == []
    assert find_losers(tmp_path / "{a.csv,b.jsonl}") == [0, 2]


def test_text_beside_durations_of_two_units_is_refused(tmp_path):
    (directory := tmp_path / "parts").mkdir()
    (directory / "a.csv").write_text("id,key\na,1\n")
    for unit in ["ms", "us"]:
        table = pa.table({"id": [unit], "key": pa.array([1], pa.duration(unit))})
        pq.write_table(table, directory / f"{unit}.parquet")

    with pytest.raises(ManifestError, match="unique_by='key' has no unit here"):
        find_losers(directory / "*.{csv,parquet}")


@pytest.mark.parametrize("missing_value", [None, float("nan")])
@pytest.mark.parametrize("suffix", ["jsonl", "parquet"])
def test_missing_float_does_not_turn_text_keys_into_numbers(tmp_path, missing_value, suffix):
    (tmp_path / "a.csv").write_text("id,key\na,1.1\nb,1.10\nc,2.0\nd,2\n")
    (tmp_path / "b.jsonl").write_text(json.dumps({"id": "e", "key": missing_value}))
    keys = pa.array([missing_value], pa.float64())
    pq.write_table(pa.table({"id": ["e"], "key": keys}), tmp_path / "b.parquet")

    assert find_losers(tmp_path / f"{{a.csv,b.{suffix}}}") == []


def test_invalid_date_beside_timestamps_is_compared_as_text(tmp_path):
    texts = ["0000-00-00 00:00:00+00", "1970-01-01T01:00:00+0100", "2026-02-30 00:00:00+00"]
    rows = [f"{name},{text}" for name, text in zip("bcde", [*texts, texts[0]], strict=True)]
    (tmp_path / "a.csv").write_text("\n".join(["id,key", *rows]))
    keys = pa.array([0], pa.timestamp("ms", "UTC"))
    pq.write_table(pa.table({"id": ["a"], "key": keys}), tmp_path / "b.parquet")

    assert find_losers(tmp_path / "{a.csv,b.parquet}") == [1, 3]


@pytest.mark.parametrize(
    ("keys", "texts", "expected_losers"),
    [
        (pa.array([1.5]), ["NaN", "NaN", "nan", "nan", "-nan", "-nan"], []),
        (pa.array(["x"]), ["nan", "nan"], [2]),
        (pa.array([0.1]), ["0.10000000000000001", "0.1000000000000001"], [1]),
        (pa.array([-0.0]), ["-0.0"], [1]),
        (pa.array([0.1], pa.float32()), ["0.1", "0.10000000149011612", "0.100000001"], [1, 2]),
        (pa.array([0.5], pa.float32()), ["1700000000.1", "1700000000.2"], []),
        (pa.array([0], pa.timestamp("us")), ["1970-01-01", "1970-01-02"], [1]),
    ],
    ids=["nan", "word", "17-digits", "zero", "float32", "not-float32", "midnight"],
)
def test_text_of_other_programs_is_parsed_exactly(tmp_path, keys, texts, expected_losers):
    write_keys(tmp_path, key=keys)
    rows = [f"text{index},{text}" for index, text in enumerate(texts)]
    (tmp_path / "texts.csv").write_text("\n".join(["id,key", *rows]))

    assert find_losers(tmp_path / "{inputs.parquet,texts.csv}") == expected_losers


@pytest.mark.parametrize("suffix", ["jsonl", "parquet"])
def test_excluded_float_does_not_turn_text_keys_into_numbers(tmp_path, suffix):
    (tmp_path / "a.csv").write_text("id,key\na,1.1\nb,1.10\n")
    rows = [{"id": "c", "key": 7.5}, {"id": "d", "key": None}]
    (tmp_path / "b.jsonl").write_text("\n".join(map(json.dumps, rows)))
    pq.write_table(pa.Table.from_pylist(rows), tmp_path / "b.parquet")
    options = {"id_column": "id", "unique_by": "key", "filter": pc.field("id") != "c"}

    rows = hr.read_manifest(f"{tmp_path}/{{a.csv,b.{suffix}}}", **options).take(5)

    assert [row["id"] for row in rows] == ["a", "b", "d"]


def test_json_strings_are_not_parsed_because_of_their_own_file(tmp_path):
    rows = [{"id": index, "key": key} for index, key in enumerate(["1.1", "1.10", 7.5])]
    (tmp_path / "a.jsonl").write_text("\n".join(map(json.dumps, rows)))

    assert find_losers(tmp_path / "a.jsonl") == []
