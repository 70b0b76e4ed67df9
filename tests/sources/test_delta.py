"""A Delta table as a manifest."""

import datetime
import json
import shutil
from contextlib import closing
from decimal import Decimal

import pyarrow as pa
import pyarrow.parquet as pq
import pytest
from deltalake import DeltaTable, write_deltalake
from pyroaring import BitMap

from headrace.errors import ManifestError
from headrace.pipeline.readers import read_delta
from headrace.sources import delta
from headrace.sources.manifest import open_manifest
from headrace.sources.specs import pin_source
from tests.support.manifests import read_fingerprint, read_unique_rows

DAY = datetime.date(2024, 2, 29)


def build_clips(ids, **columns):
    return pa.table({"id": ids, "uri": [f"clips/{index}" for index in ids], **columns})


def read_rows(source, directory):
    return sorted(read_unique_rows(source, directory), key=lambda row: row["id"])


def read_ids(source, directory):
    return [row["id"] for row in read_rows(source, directory)]


@pytest.fixture(autouse=True, params=["small", "large"])
def table_size(request, monkeypatch):
    """A large table is read in place, if its files need no help from the log."""
    if request.param == "large":
        monkeypatch.setattr(delta, "MAX_COPY_BYTES", 0)
    return request.param


@pytest.fixture
def table_path(tmp_path):
    return tmp_path / "clip table"


@pytest.fixture
def source(table_path):
    return read_delta(table_path, "id").source


def test_rows_have_partition_columns_and_added_columns(table_path, source, tmp_path):
    options = {"partition_by": ["day", "studio"], "mode": "append", "schema_mode": "merge"}
    write_deltalake(
        table_path, build_clips([1, 2], day=[DAY, None], studio=["a/b%", "c"]), **options
    )
    write_deltalake(table_path, build_clips([3], day=[DAY], studio=["c"], tags=[["x"]]), **options)

    rows = read_rows(source, tmp_path)

    assert [(row["day"], row["studio"], row["tags"]) for row in rows] == [
        (DAY, "a/b%", None),
        (None, "c", None),
        (DAY, "c", ["x"]),
    ]
    assert (rows[0]["input_id"], rows[0]["uri"]) == ("1", f"{table_path}/clips/1")


def test_files_without_an_added_column_give_null(table_path, source, tmp_path):
    write_deltalake(table_path, build_clips([1]))
    write_deltalake(table_path, build_clips([2], size=[5]), mode="append", schema_mode="merge")

    assert [row["size"] for row in read_rows(source, tmp_path)] == [None, 5]


def test_only_a_large_table_is_read_in_place(table_path, source, tmp_path, table_size):
    time = datetime.datetime(2024, 1, 1, tzinfo=datetime.UTC)
    write_deltalake(table_path, build_clips([1], time=[time], tags=[["x"]]))

    with closing(open_manifest(source, tmp_path)) as manifest:
        assert manifest.describe_position(0).endswith(".parquet") == (table_size == "large")
    (row,) = read_rows(source, tmp_path)
    assert (row["uri"], row["time"], row["tags"]) == (f"{table_path}/clips/1", time, ["x"])


@pytest.mark.parametrize(
    "values",
    [
        pa.array([7, -1], pa.int16()),
        pa.array(["007", "true"]),
        pa.array(["a", ""]),
        pa.array([DAY, datetime.date(1969, 1, 1)]),
        pa.array([True, False]),
        pa.array([0.1, -2.5], pa.float32()),
        pa.array([Decimal("1.50"), Decimal(20)]),
    ],
    ids=lambda values: str(values.type),
)
def test_partitions_in_place_equal_those_of_a_copy(
    table_path, source, tmp_path, monkeypatch, values
):
    write_deltalake(table_path, build_clips([1, 2], group=values), partition_by=["group"])
    results = []

    for max_copy_bytes in (0, 10**9):
        monkeypatch.setattr(delta, "MAX_COPY_BYTES", max_copy_bytes)
        with closing(open_manifest(source, tmp_path)) as manifest:
            is_in_place = manifest.describe_position(0).endswith(".parquet")
            assert is_in_place == (max_copy_bytes == 0 and "" not in values.to_pylist())
            versions = sorted(manifest.read_versions(BitMap([0, 1])))
        results.append((read_rows(source, tmp_path), versions))

    assert results[0] == results[1]


def test_pinned_source_ignores_later_commits(table_path, source, tmp_path):
    for index in range(12):
        write_deltalake(table_path, build_clips([index]), mode="append")
    pinned_source = pin_source(source)
    fingerprint = read_fingerprint(pinned_source, tmp_path)

    write_deltalake(table_path, build_clips([99]), mode="overwrite")

    assert read_ids(pinned_source, tmp_path) == list(range(12))
    assert read_fingerprint(pinned_source, tmp_path) == fingerprint
    assert read_ids(pin_source(source), tmp_path) == [99]


def test_snapshot_that_no_longer_exists_is_refused(table_path, source, tmp_path):
    write_deltalake(table_path, build_clips([1]))
    pinned_source = pin_source(source)
    write_deltalake(table_path, build_clips([2]), mode="overwrite")
    DeltaTable(table_path).vacuum(0, dry_run=False, enforce_retention_duration=False)
    with pytest.raises(ManifestError, match=r"version 0: .*not found|No such file"):
        read_ids(pinned_source, tmp_path)

    shutil.rmtree(table_path)
    write_deltalake(table_path, build_clips([3]))
    with pytest.raises(ManifestError, match="created again"):
        read_ids(pinned_source, tmp_path)


def append_commit(table_path, edit_actions):
    """Commit the actions that `edit_actions` derives from those of the first commit."""
    log_path = table_path / "_delta_log"
    actions = {}
    for line in (log_path / f"{0:020d}.json").read_text().splitlines():
        actions |= json.loads(line)
    (log_path / f"{1:020d}.json").write_text("\n".join(map(json.dumps, edit_actions(actions))))


def build_protocol(feature):
    features = {"readerFeatures": [feature], "writerFeatures": [feature]}
    return {"protocol": {"minReaderVersion": 3, "minWriterVersion": 7, **features}}


def test_deletion_vector_hides_rows(table_path, source, tmp_path):
    write_deltalake(table_path, build_clips(list(range(30))))
    # The bitmap of rows 3, 4, 7, 11, 18 and 29, in the protocol's inline encoding.
    vector = {
        "storageType": "i",
        "pathOrInlineDv": "^Bg9^0rr910000000000iXQKl0rr91000f55c8Xg0@@D72lkbi5=-{L",
        "sizeInBytes": 44,
        "cardinality": 6,
    }
    append_commit(
        table_path,
        lambda actions: [
            build_protocol("deletionVectors"),
            {"remove": {"path": actions["add"]["path"], "dataChange": True}},
            {"add": actions["add"] | {"deletionVector": vector}},
        ],
    )

    assert read_ids(source, tmp_path) == sorted(set(range(30)) - {3, 4, 7, 11, 18, 29})


def test_column_mapping_gives_the_current_names(table_path, source, tmp_path):
    write_deltalake(table_path, build_clips([1], label=["old"], dropped=[0]))

    def rename_columns(actions):
        metadata = actions["metaData"]
        schema = json.loads(metadata["schemaString"])
        del schema["fields"][3]
        for index, field in enumerate(schema["fields"], start=1):
            field["metadata"] = {
                "delta.columnMapping.id": index,
                "delta.columnMapping.physicalName": field["name"],
            }
        schema["fields"][2]["name"] = "caption"
        configuration = {"delta.columnMapping.mode": "name", "delta.columnMapping.maxColumnId": "4"}
        metadata |= {"schemaString": json.dumps(schema), "configuration": configuration}
        return [build_protocol("columnMapping"), {"metaData": metadata}]

    append_commit(table_path, rename_columns)

    expected_row = {"id": 1, "input_id": "1", "uri": f"{table_path}/clips/1", "caption": "old"}
    assert read_rows(source, tmp_path) == [expected_row]


def test_unknown_reader_feature_is_refused_by_name(table_path, source, tmp_path):
    write_deltalake(table_path, build_clips([1]))
    append_commit(table_path, lambda actions: [build_protocol("featureOfTheFuture")])

    with pytest.raises(ManifestError, match="featureOfTheFuture"):
        read_ids(pin_source(source), tmp_path)


def test_empty_table_has_no_inputs(table_path, source, tmp_path):
    DeltaTable.create(table_path, build_clips([1]).schema)

    assert read_ids(source, tmp_path) == []


def test_missing_table_and_missing_column_are_refused(table_path, source, tmp_path):
    with pytest.raises(ManifestError, match="no Delta table"):
        pin_source(source)
    assert not table_path.exists()

    write_deltalake(table_path, build_clips([1]))
    with pytest.raises(ManifestError, match="no column matches id_column='key'"):
        read_ids(read_delta(table_path, "key").source, tmp_path)


@pytest.mark.parametrize(
    ("value", "value_type"),
    [
        ({"codec": "h264", "header": b"1", "size": {"unit": "px"}}, None),
        ([{"label": "dog"}, {"label": None}], None),
        ([("a", ["b"])], pa.map_(pa.string(), pa.list_(pa.string()))),
    ],
)
def test_nested_strings_are_read(table_path, tmp_path, value, value_type):
    write_deltalake(
        table_path, build_clips(range(1100), details=pa.array([value] * 1100, value_type))
    )

    rows = read_rows(read_delta(table_path, "id").source, tmp_path)

    assert [row["details"] for row in rows] == [value] * 1100


def test_int96_timestamps_keep_their_value_in_any_year(table_path, tmp_path):
    times = [datetime.datetime(year, 12, 31, tzinfo=datetime.UTC) for year in (1600, 2024, 9999)]
    clips = build_clips([1, 2, 3], time=times, times=[[time] for time in times])
    write_deltalake(table_path, clips)
    (path,) = table_path.glob("*.parquet")
    old_size = f'"size":{path.stat().st_size}'
    pq.write_table(clips, path, use_deprecated_int96_timestamps=True, store_schema=False)
    (log_path,) = table_path.glob("_delta_log/*.json")
    log_path.write_text(log_path.read_text().replace(old_size, f'"size":{path.stat().st_size}'))

    rows = read_rows(read_delta(table_path, "id").source, tmp_path)

    assert [(row["time"], row["times"]) for row in rows] == [(time, [time]) for time in times]


def test_table_needs_no_uri_column(table_path, tmp_path):
    write_deltalake(table_path, pa.table({"id": [1], "prompt": ["a dog"]}))

    rows = read_rows(read_delta(table_path, "id").source, tmp_path)

    assert rows == [{"id": 1, "prompt": "a dog", "input_id": "1"}]
