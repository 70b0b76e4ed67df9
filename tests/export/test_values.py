"""Each column type arrives in each format."""

import datetime
import subprocess
import tarfile
from decimal import Decimal

import lance
import numpy as np
import pyarrow as pa
import pytest

import headrace as hr
from headrace.errors import TableError
from headrace.table.maintenance.compaction import compact_table
from tests.support.expected_failures import build_xfail_param
from tests.support.exports import (
    FORMATS,
    read_export,
    read_files,
    read_samples,
    read_table,
    read_versions,
    sort_rows,
)

pytestmark = pytest.mark.slow

TIME = datetime.datetime(2026, 5, 4, 3, 2, 1, 123456, datetime.UTC)
ROW = {
    "flag": True,
    "small": np.int8(-3),
    "short": np.int16(300),
    "unsigned": np.uint64(2**63 + 1),
    "score": np.float32(0.1),
    "price": Decimal("1.5"),
    "caption": "Grüße, 世界",
    "jpeg": b"\xff\xd8\x00",
    "day": TIME.date(),
    "time": TIME,
    "embedding": np.float32([1, 2, 3]),
    "mask": np.int16([[1, 2], [3, 4]]),
    "words": ["a", None],
    "box": {"label": "é", "corner": [1.5, 2.5]},
    "objects": [{"name": "a"}],
    "unknown": None,
}


@pytest.mark.parametrize("format_name", ["lance", "iceberg", "parquet"])
def test_rows_equal_those_of_the_table_as_its_columns_change(write_rows, tmp_path, format_name):
    for rows_by_id in [
        {"a": [ROW, {"flag": False}]},
        {"b": [{"added": 1, "box": {"depth": 2}}]},
        {"c": [{"small": 2**40, "unknown": 1.5}]},
        {"d": [ROW]},
    ]:
        table = write_rows(rows_by_id)

        hr.export_table(table, tmp_path / "target", format_name)

        expected_rows = read_table(table)
        if format_name == "iceberg":  # PyIceberg's reader makes a null list of structs empty.
            expected_rows = [row | {"objects": row["objects"] or []} for row in expected_rows]
        assert read_export(tmp_path / "target", format_name) == expected_rows


def test_webdataset_sample_has_a_decodable_member_for_each_value(write_rows, tmp_path):
    input_id = "s3://bucket/" + "clip.v1/" * 20
    table = write_rows({input_id: [ROW | {"cls.json": 7, "a/" + "b" * 120: ""}, {"flag": False}]})

    hr.export_table(table, tmp_path / "target", "webdataset")

    sample, sparse_sample = read_samples(tmp_path / "target")
    assert sparse_sample == {"input_id.txt": input_id, "row_index.json": 1, "flag.json": False}
    for name in ("embedding", "mask"):
        np.testing.assert_array_equal(sample.pop(f"{name}.npy"), ROW[name], strict=True)
    assert datetime.datetime.fromisoformat(sample.pop("time.txt")) == TIME
    assert Decimal(sample.pop("price.txt")) == ROW["price"]
    assert sample == {
        "input_id.txt": input_id,
        "row_index.json": 0,
        "flag.json": True,
        "small.json": -3,
        "short.json": 300,
        "unsigned.txt": str(2**63 + 1),
        "score.json": float(ROW["score"]),
        "caption.txt": ROW["caption"],
        "jpeg": ROW["jpeg"],
        "day.txt": "2026-05-04",
        "words.json": ["a", None],
        "box.json": ROW["box"],
        "objects.json": ROW["objects"],
        "cls.json": 7,
        f"a%2f{'b' * 120}.txt": "",
    }
    [path] = (tmp_path / "target").glob("*.tar")
    with tarfile.open(path) as shard:
        assert subprocess.check_output(["tar", "-tf", path], text=True).split() == shard.getnames()


def test_webdataset_stores_an_irregular_array_as_json(write_rows, tmp_path):
    values = [[[1, 2]], [[1], [2]], [], [[1], [2, 3]], [[None]], None]
    table = write_rows({"a": [{"value": value} for value in values]})

    hr.export_table(table, tmp_path / "target", "webdataset")

    samples = read_samples(tmp_path / "target")
    assert [sample["value.npy"].tolist() for sample in samples[:3]] == values[:3]
    assert [sample.get("value.json") for sample in samples] == [None] * 3 + values[3:]


def test_webdataset_refuses_columns_with_the_same_member_name(write_rows, tmp_path):
    table = write_rows({"a": [{"caption": "text", "caption.txt": b"bytes"}]})

    with pytest.raises(TableError, match=r"would both be the member 'caption\.txt'"):
        hr.export_table(table, tmp_path / "target", "webdataset")


def test_lance_list_has_a_fixed_size_exactly_while_all_rows_agree(write_rows, tmp_path):
    table, target = tmp_path / "table", tmp_path / "target"

    def export_size():
        hr.export_table(table, target, "lance")
        assert read_export(target, "lance") == read_table(table)
        return getattr(lance.dataset(target).schema.field("vector").type, "list_size", None)

    write_rows({"null": [{"vector": None, "other": 1}]})
    assert export_size() is None
    write_rows({"a": [{"vector": None}, {"vector": [1.0, 2.0]}]})
    assert export_size() == 2
    write_rows({"b": [{"vector": [1.0, 2.0, 3.0]}]})
    assert export_size() is None
    hr.delete_inputs(table, ["a"])
    assert export_size() == 3


@pytest.mark.parametrize("uses_cluster", [False, True])
def test_lance_export_finds_another_length_after_the_first_rows(
    cluster, write_rows, tmp_path, uses_cluster
):
    rows = [{"vector": np.zeros(1024, np.float32)}] * 3000 + [{"vector": np.float32([1])}]
    table = write_rows({"a": rows})

    client = cluster.client if uses_cluster else None
    hr.export_table(table, tmp_path / "target", "lance", client=client)

    vectors = lance.dataset(tmp_path / "target").to_table()["vector"]
    assert vectors.type == pa.list_(pa.float32())
    assert sorted(len(vector) for vector in vectors) == [1] + [1024] * 3000


def test_lance_vector_index_stays_in_use_and_follows_the_changes(write_rows, tmp_path):
    vectors = np.random.default_rng(0).normal(size=(4, 300, 16)).astype(np.float32)
    target = tmp_path / "target"

    def write_input(input_id, index):
        return write_rows({input_id: [{"embedding": vector} for vector in vectors[index]]})

    def find_nearest(vector):
        nearest = {"column": "embedding", "q": vector, "k": 1, "nprobes": 2}
        scanner = lance.dataset(target).scanner(nearest=nearest)
        assert "ANNSubIndex" in scanner.explain_plan()
        [row] = scanner.to_table().to_pylist()
        return (row["input_id"], row["row_index"]) if row["_distance"] == 0 else None

    write_input("a", 0)
    table = write_input("b", 1)
    hr.export_table(table, target, "lance")
    lance.dataset(target).create_index("embedding", "IVF_FLAT", num_partitions=2)
    lance.dataset(target).cleanup_old_versions(retain_versions=1)

    write_input("c", 2)
    assert hr.export_table(table, target, "lance").copied_count == 1
    assert find_nearest(vectors[0, 5]) == ("a", 5)
    assert find_nearest(vectors[2, 6]) == ("c", 6)
    lance.dataset(target).optimize.optimize_indices()

    write_input("b", 3)
    hr.delete_inputs(table, ["a"])
    hr.export_table(table, target, "lance")

    expected_rows = [None, None, ("c", 7), ("b", 7)]
    assert [find_nearest(vector) for vector in vectors[:, 7]] == expected_rows
    lance.dataset(target).validate()


@pytest.mark.parametrize("format_name", ["lance", "iceberg", "webdataset"])
def test_new_column_or_first_value_copies_only_the_new_file(write_rows, tmp_path, format_name):
    target = tmp_path / "target"
    table = write_rows({"a": [{"value": 1, "score": None, "label": None, "vector": None}]})
    hr.export_table(table, target, format_name)
    first_rows = read_table(table)

    for input_id, row in [("b", {"added": {"x": 1}, "score": 0.5}), ("c", {"label": "text"})]:
        write_rows({input_id: [row | {"vector": [1.0, 2.0]}]})
        assert hr.export_table(table, target, format_name).copied_count == 1

    if format_name != "webdataset":
        assert read_export(target, format_name) == read_table(table)
        versions = read_versions(target, format_name)
        assert [len(rows) for _, rows in versions] == [1, 2, 3]
        assert versions[0][1] == first_rows


@pytest.mark.parametrize(
    "is_indexed", [False, build_xfail_param(True, reason="only Overwrite needs no second commit")]
)
def test_each_lance_version_equals_a_delta_version_as_columns_are_added(
    write_rows, tmp_path, is_indexed
):
    target = tmp_path / "target"
    table = write_rows({"a": [ROW], "b": [ROW]})
    hr.export_table(table, target, "lance")
    expected_versions = [read_table(table)]
    if is_indexed:
        lance.dataset(target).create_scalar_index("input_id", "BTREE")
        expected_versions *= 2

    for input_id, row in [("c", {"added": {"x": [1]}}), ("a", {"unknown": [1.5], "zone": "z"})]:
        write_rows({input_id: [ROW | row]})
        hr.export_table(table, target, "lance")
        expected_versions.append(read_table(table))

    dataset = lance.dataset(target)
    dataset.validate()
    versions = (dataset.checkout_version(item["version"]) for item in dataset.versions())
    assert [sort_rows(item.to_table().to_pylist()) for item in versions] == expected_versions


def test_lance_keeps_its_indexes_as_columns_are_added(write_rows, tmp_path):
    target = tmp_path / "target"
    hr.export_table(table := write_rows({"a": [ROW]}), target, "lance")

    for input_id, row in [("b", {"added": 1}), ("c", {"unknown": 1.5}), ("d", {"before": "x"})]:
        if input_id == "c":
            lance.dataset(target).create_scalar_index("input_id", "BTREE")
        if input_id == "d":
            lance.dataset(target).drop_index("input_id_idx")
        write_rows({input_id: [ROW | row]})
        hr.export_table(table, target, "lance")

        assert read_export(target, "lance") == read_table(table)
        assert bool(lance.dataset(target).describe_indices()) == (input_id == "c")


@pytest.mark.parametrize("name", ["clip.score", "_rowid", "a`b"])
def test_lance_refuses_a_column_name_before_it_writes(write_rows, tmp_path, name):
    table = write_rows({"a": [{name: 1}]})

    with pytest.raises(TableError, match=f"Lance cannot hold column '{name}'"):
        hr.export_table(table, tmp_path / "target", "lance")

    assert not (tmp_path / "target").exists()


@pytest.mark.parametrize("is_compacted", [False, True])
def test_lance_indexes_lose_the_rows_of_a_deleted_input(write_rows, tmp_path, is_compacted):
    vectors = np.random.default_rng(0).normal(size=(2, 300, 16)).astype(np.float32)
    target = tmp_path / "target"
    for input_id, rows in zip(["kept", "withdrawn"], vectors, strict=True):
        table = write_rows({input_id: [{"embedding": row, "tags": [input_id]} for row in rows]})
    if is_compacted:
        compact_table(str(table))
    hr.export_table(table, target, "lance")
    lance.dataset(target).create_index("embedding", "IVF_FLAT", "vectors", num_partitions=2)
    for index_type in ("BTREE", "BITMAP", "INVERTED", "NGRAM", "ZONEMAP"):
        lance.dataset(target).create_scalar_index("input_id", index_type, index_type)
    lance.dataset(target).create_scalar_index("tags", "LABEL_LIST")
    write_rows({"later": [{"added": 1}]})
    hr.export_table(table, target, "lance")
    hr.delete_inputs(table, ["withdrawn"])

    hr.export_table(table, target, "lance")

    for data in read_files(target).values():
        assert b"withdrawn" not in data and vectors[1, 5].tobytes() not in data
    assert len(lance.dataset(target).describe_indices()) == 7
    scanner = lance.dataset(target).scanner(nearest={"column": "embedding", "q": vectors[0, 5]})
    assert "ANNSubIndex" in scanner.explain_plan()
    assert scanner.to_table()["row_index"][0].as_py() == 5
    hr.delete_inputs(table, ["kept", "later"])
    hr.export_table(table, target, "lance")
    assert not any(vectors[0, 5].tobytes() in data for data in read_files(target).values())


@pytest.mark.parametrize("format_name", FORMATS)
def test_flipped_bit_fails_the_export_and_names_the_file(write_rows, tmp_path, format_name):
    vectors = np.random.default_rng(0).normal(size=(300, 512)).astype(np.float32)
    table = write_rows({"a": [{"embedding": vector, "text": "é" * 2000} for vector in vectors]})
    hr.export_table(table, tmp_path / "intact", format_name)
    [path] = table.glob("_data/*/*.parquet")
    data = bytearray(path.read_bytes())
    data[data.index(vectors[-1, :4].tobytes())] ^= 1
    path.write_bytes(data)

    with pytest.raises(TableError, match=path.name):
        hr.export_table(table, tmp_path / "target", format_name)


def test_converted_parquet_file_keeps_half_precision_values_small(write_rows, tmp_path):
    vectors = np.random.default_rng(0).normal(size=(2000, 512)).astype(np.float16)
    write_rows({"a": [{"embedding": vector} for vector in vectors]})
    table = write_rows({"b": [{"added": 1}]})

    hr.export_table(table, tmp_path / "target", "parquet")

    assert sum(map(len, read_files(tmp_path / "target").values())) < 2.5 * vectors.size
