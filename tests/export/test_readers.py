"""Each format's readers can open what an export has accepted."""

import dataclasses
import gzip
import io
import json
import pickle
import tarfile

import lance
import numpy as np
import pytest

import headrace as hr
from headrace.errors import TableError
from headrace.export import exporter, table_version
from headrace.export.formats import iceberg, webdataset
from headrace.export.formats import lance as lance_format
from headrace.storage.backends.cloud_options import build_account_uri
from headrace.storage.failures import StoreFullError
from headrace.storage.store import open_store
from headrace.table.reading.data_files import BATCH_BYTES
from tests.support.cloud_emulators import AZURE_ACCOUNT
from tests.support.exports import read_export, read_samples, read_table
from tests.support.table_runs import TWO_ROWS, run_job

pytestmark = pytest.mark.slow

UNDECODABLE = b"\xc1\xff\x00 bytes"


@pytest.mark.parametrize(
    ("row", "name"),
    [
        ({"box": {"area": 1}, "box.area": 2, "zone": 3}, "box.area"),
        ({"tags": ["a"], "tags.element": 2}, "tags.element"),
        ({"box": {"a": {"b": 1}, "a.b": 2}}, "box"),
    ],
)
def test_iceberg_refuses_equal_full_names_before_it_writes(write_rows, tmp_path, row, name):
    with pytest.raises(TableError, match=f"Iceberg cannot hold column '{name}'"):
        hr.export_table(write_rows({"a": [row]}), tmp_path / "target", "iceberg")

    assert not (tmp_path / "target").exists()


def test_iceberg_export_to_azure_gets_paths_with_the_account(az_uri, tmp_path, monkeypatch):
    run_job(table := tmp_path / "table", {"a": TWO_ROWS})
    with monkeypatch.context() as context:
        context.setattr(iceberg, "build_account_uri", str)  # As in release ab58ba4.
        hr.export_table(table, f"{az_uri}/export", "iceberg")

    assert hr.export_table(table, f"{az_uri}/export", "iceberg").copied_count == 0

    location = f"abfss://{az_uri[5:]}@{AZURE_ACCOUNT}.dfs.core.windows.net/export"
    metadata = json.loads(open_store(location).read("metadata/v2.metadata.json"))
    assert metadata["location"] == location
    assert [item["manifest-list"][: len(location)] for item in metadata["snapshots"]] == [location]


@pytest.mark.parametrize(
    ("uri", "expected_uri"),
    [
        ("az://data/a", "abfss://data@name.dfs.core.chinacloudapi.cn/a"),
        ("abfs://data", "abfss://data@name.dfs.core.chinacloudapi.cn"),
        ("az://data@name.dfs.core.windows.net/a", "abfss://data@name.dfs.core.windows.net/a"),
        ("wasbs://data@name.blob.core.windows.net/a", "wasbs://data@name.blob.core.windows.net/a"),
        ("s3://data/a", "s3://data/a"),
    ],
)
def test_account_uri_has_the_cloud_of_the_endpoint(monkeypatch, uri, expected_uri):
    settings = "AccountName=name;AccountKey=a2V5;EndpointSuffix=core.chinacloudapi.cn"
    monkeypatch.setenv("AZURE_STORAGE_CONNECTION_STRING", settings)

    assert build_account_uri(uri) == expected_uri


def test_webdataset_bytes_keep_their_name_if_its_decoder_accepts_them(write_rows, tmp_path):
    np.save(array_file := io.BytesIO(), np.int8(3))
    row = {"ID": b"7", "text": b"a", "meta.json": b"[1]", "npy": array_file.getvalue()}
    row |= {"pkl": pickle.dumps(5), "cls.gz": gzip.compress(b"6", mtime=0), "jpg": UNDECODABLE}
    names = [*row, "index", "msg", "ten", "pth", "npz", "gz"]
    table = write_rows({"a": [row, dict.fromkeys(names, UNDECODABLE)]})

    hr.export_table(table, tmp_path / "target", "webdataset")

    valid_sample, invalid_sample = read_samples(tmp_path / "target")
    assert [valid_sample[name.lower()] for name in row] == [7, "a", [1], 3, 5, 6, UNDECODABLE]
    expected_names = {name if name == "jpg" else f"{name.lower()}.bin" for name in names}
    assert {key for key, value in invalid_sample.items() if value == UNDECODABLE} == expected_names
    [path] = (tmp_path / "target").glob("*.tar")
    with tarfile.open(path) as shard:
        assert len(shard.getnames()) == len(valid_sample) + len(invalid_sample)


def test_webdataset_decodes_a_column_that_starts_with_underscores(write_rows, tmp_path):
    table = write_rows({"a": [{"__index_level_0__": 4, "__key__": UNDECODABLE}]})

    hr.export_table(table, tmp_path / "target", "webdataset")

    [sample] = read_samples(tmp_path / "target")
    assert (sample["%5f_index_level_0__.json"], sample["%5f_key__"]) == (4, UNDECODABLE)


@pytest.mark.parametrize(("name", "expected_count"), [("id", 1), ("jpg", 0)])
def test_shards_of_an_earlier_release_are_replaced_only_if_names_can_differ(
    write_rows, tmp_path, monkeypatch, name, expected_count
):
    table, target = write_rows({"a": [{name: UNDECODABLE}]}), tmp_path / "target"
    with monkeypatch.context() as context:
        context.setattr(webdataset.WebDatasetFormat, "file_version", 0)
        context.setattr(webdataset, "find_validator", lambda name: None)
        hr.export_table(table, target, "webdataset")

    assert hr.export_table(table, target, "webdataset").copied_count == expected_count

    [sample] = read_samples(target)
    assert UNDECODABLE in sample.values()


def test_null_vectors_reach_lance_in_bounded_batches(write_rows, tmp_path, monkeypatch):
    vectors = {index: np.full(4096, index, np.float32) for index in range(0, 3000, 700)}
    write_rows({"a": [{"embedding": vectors.get(index)} for index in range(3000)]})
    table = write_rows({"without column": [{"score": 1}] * 3000})
    write_batch, sizes_bytes = lance_format.LanceFileWriter.write_batch, []

    def record_size(writer, rows):
        sizes_bytes.append(rows["embedding"].nbytes)
        write_batch(writer, rows)

    monkeypatch.setattr(lance_format.LanceFileWriter, "write_batch", record_size)

    hr.export_table(table, tmp_path / "target", "lance")

    assert max(sizes_bytes) < 1.1 * BATCH_BYTES
    assert lance.dataset(tmp_path / "target").schema.field("embedding").type.list_size == 4096
    assert read_export(tmp_path / "target", "lance") == read_table(table)


@pytest.mark.parametrize("method_name", ["__init__", "write_batch", "close"])
def test_full_lance_target_is_named(tmp_path, monkeypatch, method_name):
    def fail_write(*args, **kwargs):
        raise OSError("LanceError(IO): failed to write: No space left on device (os error 28)")

    run_job(table := tmp_path / "table", {"a": TWO_ROWS})
    monkeypatch.setattr(lance_format.LanceFileWriter, method_name, fail_write)

    with pytest.raises(StoreFullError, match=r"cannot write .*/target/.*No space left"):
        hr.export_table(table, tmp_path / "target", "lance")


def test_iceberg_refuses_the_schema_that_an_earlier_release_has_proposed(
    write_rows, tmp_path, monkeypatch
):
    table = write_rows({"a": [{"box": {"area": 1}, "box.area": 2}]})
    with monkeypatch.context() as context, pytest.raises(ValueError, match="multiple fields"):
        context.setattr(iceberg, "_find_schema_error", lambda schema: "")
        hr.export_table(table, tmp_path / "target", "iceberg")

    with pytest.raises(TableError, match="Iceberg cannot hold"):
        hr.export_table(table, tmp_path / "target", "iceberg")


def test_webdataset_members_of_later_batches_have_their_own_bytes(write_rows, tmp_path):
    texts = [f"caption {index}" for index in range(10_000)]
    table = write_rows({"a": [{"txt": text.encode()} for text in texts]})

    hr.export_table(table, tmp_path / "target", "webdataset")

    assert [sample["txt"] for sample in read_samples(tmp_path / "target")] == texts


def test_unfinished_export_of_an_earlier_release_leaves_no_old_shard(
    write_rows, tmp_path, monkeypatch
):
    def interrupt_export(*arguments, **options):
        raise KeyboardInterrupt

    table, target = write_rows({"a": [{"id": UNDECODABLE}]}), tmp_path / "target"
    with monkeypatch.context() as context, pytest.raises(KeyboardInterrupt):
        context.setattr(webdataset.WebDatasetFormat, "file_version", 0)
        context.setattr(webdataset, "find_validator", lambda name: None)
        context.setattr(exporter, "build_next_record", interrupt_export)
        hr.export_table(table, target, "webdataset")

    hr.export_table(table, target, "webdataset")

    [sample] = read_samples(target)
    assert sample["id.bin"] == UNDECODABLE


def test_nested_struct_beside_null_vectors_is_exported_to_lance(write_rows, tmp_path):
    rows = [{"face": {"box": {"x": index}}, "embedding": None} for index in range(3000)]
    rows[0]["embedding"] = np.ones(4096, np.float32)
    write_rows({"a": rows})
    table = write_rows({"without column": [{"face": row["face"]} for row in rows]})

    hr.export_table(table, tmp_path / "target", "lance")

    assert read_export(tmp_path / "target", "lance") == read_table(table)


@pytest.mark.parametrize("removal", [None, "deletion", "replacement"])
def test_migration_keeps_the_versions_of_an_export_unless_rows_were_removed(
    write_rows, tmp_path, monkeypatch, removal
):
    def load_unmigrated_version(table):
        version = table_version.load_table_version(table)
        return dataclasses.replace(version, deletion_marker=version.unmigrated_marker)

    table, target = write_rows({"a": [{"value": 1}], "b": [{"value": 2}]}), tmp_path / "target"
    with monkeypatch.context() as context:
        context.setattr(exporter, "load_table_version", load_unmigrated_version)
        hr.export_table(table, target, "lance")
    if removal == "deletion":
        hr.delete_inputs(table, ["a"])
    write_rows({"a" if removal == "replacement" else "c": [{"value": 3}]})

    hr.export_table(table, target, "lance")

    assert len(lance.dataset(target).versions()) == (1 if removal else 2)
