"""Reading and auditing a table without fencing its job."""

import random
import string
import uuid

import pyarrow as pa
import pytest
from deltalake import DeltaTable
from msgspec.structs import replace

from headrace import partitions
from headrace.table.commit.committer import Totals
from headrace.table.index import id_join
from headrace.table.maintenance.verification import Violation, verify_table
from headrace.table.reading.inspection import TableSnapshot, group_errors
from tests.support.table_jobs import (
    build_error,
    build_rows,
    commit_positions,
    flatten_ids,
    start_job,
    write_bundle,
)


@pytest.fixture(autouse=True)
def use_several_partitions(monkeypatch):
    monkeypatch.setattr(partitions, "BUFFER_BYTES", 100)
    monkeypatch.setattr(id_join, "_BATCH_ROW_COUNT", 8)


def test_snapshot_does_not_fence_the_job(tmp_path):
    committer = start_job(tmp_path)
    commit_positions(committer, tmp_path, [0], errors=[1])

    snapshot = TableSnapshot(tmp_path)
    commit_positions(committer, tmp_path, [1])

    assert snapshot.totals == Totals(committed_count=1, error_count=1, row_count=2)
    assert flatten_ids(snapshot.iterate_error_ids()) == ["id-1"]


def test_snapshot_includes_commits_that_the_error_table_lacks(tmp_path):
    committer = start_job(tmp_path)
    commit_positions(committer, tmp_path, errors=[0, 1])
    commit_positions(committer, tmp_path, [0], errors=[2])

    max(tmp_path.glob("_errors/_delta_log/*.json")).unlink()

    assert flatten_ids(TableSnapshot(tmp_path).iterate_error_ids()) == ["id-1", "id-2"]


def test_errors_are_grouped_without_their_numbers_uris_and_ids(tmp_path):
    errors = [
        build_error(0, message="the object is empty"),
        build_error(1, stage="fetch", message="HTTP 403"),
        build_error(2, stage="fetch", message="HTTP 404"),
        *(
            build_error(index, input_id=name, uri=f"/{name}", message=f"{name}: /{name} at {index}")
            for index, name in enumerate(["a", "b7", "12", "3", "c-1", "1.5x"], start=3)
        ),
    ]
    start_job(tmp_path).commit([], errors)

    groups = group_errors(tmp_path)

    assert [group.entry_count for group in groups] == [6, 1, 1, 1]
    assert groups[0].message == "*: * at *"
    assert groups[0].example_ids == ["a", "b7", "12", "3", "c-1"]


@pytest.mark.parametrize(
    ("label", "generate_id"),
    [
        ("", lambda source: uuid.UUID(int=source.getrandbits(128))),
        ("ref ", lambda source: source.randbytes(3).hex()),
        ("", lambda source: f"req_{source.randbytes(12).hex()}"),
        ("Request ID: ", lambda source: "".join(source.choices(string.ascii_letters + "0+", k=9))),
    ],
)
def test_errors_that_differ_in_a_request_id_are_one_group(tmp_path, label, generate_id):
    source = random.Random(0)
    causes = ["HTTP 500 for float32 after 30 s"] * 200 + ["HTTP 500 for float64 after 30 s"] * 2
    messages = [f"{cause} ({label}{generate_id(source)})" for cause in causes]
    errors = [build_error(index, message=message) for index, message in enumerate(messages)]
    start_job(tmp_path).commit([], errors)

    groups = [(group.entry_count, group.message) for group in group_errors(tmp_path)]

    assert groups == [(200, f"{causes[0]} ({label}*)"), (2, f"{causes[-1]} ({label}*)")]


def test_empty_table_has_no_violations(tmp_path):
    start_job(tmp_path).finish()

    assert verify_table(tmp_path, [pa.array([], pa.string())]).violations == {}


def test_rows_in_any_order_and_inputs_without_rows_are_valid(tmp_path):
    rows = build_rows(range(40), row_count=3)
    bundle = write_bundle(tmp_path, 1, range(50), rows[61:] + rows[60::-1])
    start_job(tmp_path).commit([bundle], [build_error(50)])
    manifest_ids = pa.array([f"id-{index}" for index in [*range(2, 51), 2]], pa.large_string())

    report = verify_table(tmp_path, [manifest_ids])

    assert (report.violations, report.unlisted_count) == ({}, 2)
    assert report.totals == Totals(committed_count=50, error_count=1, row_count=120)


@pytest.mark.parametrize("row_indices", [[1, 2], [0, 2], [0, 1, 0, 1], [0, 1, 1, 3], [0, None]])
def test_wrong_row_indices_are_reported(tmp_path, row_indices):
    rows = build_rows(range(1, 40)) + [("id-0", index) for index in row_indices]
    start_job(tmp_path).commit([write_bundle(tmp_path, 1, range(40), rows)], [])

    expected_violations = {"inputs with missing or repeated rows": Violation(1, ["id-0"])}
    assert verify_table(tmp_path).violations == expected_violations


def test_unrecorded_repeated_and_missing_inputs_are_reported(tmp_path):
    bundle = replace(write_bundle(tmp_path, 1, [0], build_rows([0, 1])), row_counts=[[4]])
    start_job(tmp_path).commit([bundle], [build_error(5, input_id="id-0")])

    assert verify_table(tmp_path, [pa.array(["id-0", "id-2"])]).violations == {
        "inputs with more than one outcome": Violation(1, ["id-0"]),
        "inputs with rows but no commit": Violation(1, ["id-1"]),
        "inputs without an outcome": Violation(1, ["id-2"]),
    }


def test_deleted_last_row_is_reported(tmp_path):
    commit_positions(start_job(tmp_path), tmp_path, [0, 1])
    DeltaTable(tmp_path).delete("input_id = 'id-0' AND row_index = 1")

    assert verify_table(tmp_path).violations == {
        "rows added or deleted after their commit": Violation(1, ["found 3, committed 4"])
    }


def test_missing_and_truncated_files_are_reported(tmp_path):
    committer = start_job(tmp_path)
    paths = commit_positions(committer, tmp_path, [0]) + commit_positions(committer, tmp_path, [1])
    (tmp_path / paths[0]).unlink()
    (tmp_path / paths[1]).write_bytes(b"PAR1")

    violation = verify_table(tmp_path).violations["missing or unreadable files"]
    assert (violation.count, sorted(violation.examples)) == (2, sorted(paths))


def test_message_with_an_id_that_has_lost_its_query_has_one_cause(tmp_path):
    urls = [f"https://example.com/{name}" for name in "abc"]
    errors = [
        build_error(index, input_id=f"{url}?v=1", uri="", message=f"cannot read {url}")
        for index, url in enumerate(urls)
    ]
    start_job(tmp_path).commit([], errors)

    assert [group.message for group in group_errors(tmp_path)] == ["cannot read *"]
