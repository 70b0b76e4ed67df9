import datetime
import decimal
import os
import pickle
import uuid
import zoneinfo
from contextlib import closing

import pytest

from headrace.batch.omitted_value import OmittedValue
from headrace.protocol.messages.job import InputRecord
from headrace.table.commit.ownership import OwnedTable
from headrace.table.commit.preparation import PreparedTable
from headrace.table.replay.stored_inputs import (
    StoredInputs,
    build_stored_input,
    read_stored_inputs,
    stage_stored_inputs,
)

NOON = datetime.datetime(2024, 5, 6, 12)


@pytest.fixture
def table(tmp_path):
    with closing(OwnedTable(PreparedTable(str(tmp_path)), "START JOB", "job")) as table:
        yield table


def store_row(row, is_in_output=lambda *_: True):
    return build_stored_input(
        InputRecord(0, "id", "", pickle.dumps(row)), 1, lambda name: name != "unused", is_in_output
    )


def test_stored_row_has_the_same_values_and_types(table):
    zones = [None, datetime.UTC, zoneinfo.ZoneInfo("Asia/Tokyo")]
    row = {
        "scalars": [None, True, 2**70, float("nan"), "é", b"\0", ("list", {1: []})],
        "times": [NOON.date(), NOON.time(), *(NOON.replace(tzinfo=zone) for zone in zones)],
        "others": [datetime.timedelta(-1, 2, 3), decimal.Decimal("1.50"), uuid.uuid4()],
    }

    stage_stored_inputs(table.chain, StoredInputs([store_row(row)]))

    (stored_input,) = read_stored_inputs(table.store, table.chain).inputs
    assert repr(pickle.loads(stored_input.build_record(0).row)) == repr(row)


@pytest.mark.parametrize(
    "row",
    [
        {"uri": "https://host/clip?X-Amz-Signature=abc"},
        {"mirrors": ["https://user:password@host/clip"]},
        {"function": os.getcwd},
        {"data": bytes(100_000)},
    ],
)
def test_row_with_a_credential_code_or_much_data_is_not_stored(row):
    assert store_row(row) is None


def test_damaged_object_counts_as_missing(tmp_path, table):
    (tmp_path / "_headrace").mkdir(exist_ok=True)
    (tmp_path / "_headrace" / "replay.json").write_text('{"inputs": [')

    assert read_stored_inputs(table.store, table.chain) == StoredInputs()


def test_only_named_numbers_and_uris_are_stored_besides_the_output():
    def store_values(**row):
        return store_row(row, lambda *_: False)

    row = pickle.loads(store_values(start_s=2.5, path="/a.mp4", unused=7).build_record(0).row)

    assert (row["start_s"], row["path"]) == (2.5, "/a.mp4")
    with pytest.raises(LookupError):
        str(row["unused"])
    assert store_values(access_token="abc") is store_values(patient="Ann") is None


@pytest.mark.parametrize(
    ("text", "is_stored"),
    [
        ("s3://bucket/day=1/clip-1.mp4", True),
        ("http://host:8000/a%20b.mp4", True),
        ("abfss://media@account.dfs.core.windows.net/a.mp4", True),
        ("sqlserver://db;password=SECRET;domain=corp.com", False),
        ("db2://host/db:password=SECRET;domain=corp.com", False),
        ("/cc Ann, write to jane@example.com", False),
        ("/cc Ann see example.com", False),
    ],
)
def test_named_text_is_stored_only_if_it_is_a_file_uri(text, is_stored):
    assert (store_row({"note": text}, lambda *_: False) is not None) == is_stored


@pytest.mark.parametrize(
    "use_value",
    [
        *(float, int, round, len, list),
        lambda value: 2 * value,
        lambda value: value > 0,
        lambda value: value[:4],
        lambda value: value.strip(),
    ],
)
def test_use_of_an_omitted_value_raises_lookup_error(use_value):
    with pytest.raises(LookupError, match="does not store"):
        use_value(OmittedValue())
