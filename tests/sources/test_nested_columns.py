"""Nested manifest columns that Arrow's cast would misread or corrupt."""

from datetime import datetime

import pyarrow as pa
import pyarrow.compute as pc
import pyarrow.parquet as pq
import pytest

import headrace as hr
from headrace.digests import digest_array, digest_json_values

TIMESTAMP = pa.timestamp("ns")
NOTE = pa.struct({"text": pa.string(), "score": pa.null()})
COLUMNS = {
    "list view": (pa.list_view(TIMESTAMP), lambda time: [time] * (time.day % 3)),
    "fixed size": (pa.list_(TIMESTAMP, 2), lambda time: [time, None]),
    "map": (pa.map_(pa.string(), TIMESTAMP), lambda time: [("a", time)] * (time.day % 2)),
    "null in a map": (
        pa.map_(pa.string(), NOTE),
        lambda time: [(key, {"text": str(time), "score": None}) for key in "abc"],
    ),
    "null beside nanoseconds": (
        pa.struct({"notes": pa.list_(NOTE), "time": TIMESTAMP}),
        lambda time: {"notes": [{"text": "a", "score": None}] * 3, "time": time},
    ),
}


@pytest.mark.parametrize("name", COLUMNS)
@pytest.mark.parametrize("ids", [range(20, 28), range(1, 28, 2)], ids=["slice", "scattered"])
def test_selected_rows_have_their_own_values(tmp_path, name, ids):
    value_type, build_value = COLUMNS[name]
    values = [build_value(datetime(2024, 1, index + 1)) for index in range(28)]
    values[21] = values[21] if name == "fixed size" else None  # Parquet cannot hold that null.
    path = tmp_path / "m.parquet"
    pq.write_table(pa.table({"id": range(28), "value": pa.array(values, value_type)}), path)

    rows = hr.read_manifest(path, id_column="id", filter=pc.field("id").isin(ids)).take(28)

    assert [row["value"] for row in rows] == [values[index] for index in ids]


def test_digest_of_a_sliced_map_with_a_null_field_equals_that_of_json():
    values = [{key: {"text": str(index)} for key in "abc"} for index in range(10)]
    values[8] = None

    digests = digest_array(pa.array(values, pa.map_(pa.string(), NOTE))[7:])

    assert digests.tolist() == digest_json_values(values[7:]).tolist()
