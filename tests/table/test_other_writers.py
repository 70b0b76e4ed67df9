"""Tables that other Delta writers change, between jobs and during one."""

import json
import shutil
from pathlib import Path

import pyarrow as pa
import pytest
from deltalake import DeltaTable, write_deltalake

from headrace.errors import TableError
from headrace.table.commit.deletion import delete_inputs
from headrace.table.maintenance.compaction import compact_table
from headrace.table.maintenance.vacuum import vacuum_table
from headrace.table.maintenance.verification import verify_table
from headrace.table.reading.lookup import read_outputs
from tests.support.table_runs import (
    ERROR,
    NO_ROWS,
    OTHER_TWO_ROWS,
    THREE_ROWS,
    TWO_ROWS,
    TableRun,
    assert_current,
    expire_transactions,
    list_live_files,
    overwrite_with_optimize,
    run_job,
    write_log_entry,
)

VERSIONS = dict.fromkeys("abcdefg", TWO_ROWS) | {"empty": NO_ROWS, "failed": ERROR}


def add_column(table, field):
    lines = "\n".join(map(Path.read_text, sorted(table.glob("_delta_log/*.json")))).split("\n")
    *_, metadata = filter(None, (json.loads(line).get("metaData") for line in lines if line))
    schema = json.loads(metadata["schemaString"])
    metadata["schemaString"] = json.dumps(schema | {"fields": [*schema["fields"], field]})
    write_log_entry(table, [{"metaData": metadata}])


def test_expired_transactions_lose_no_outcome(tmp_path):
    first = run_job(tmp_path, VERSIONS)
    expire_transactions(tmp_path)
    expire_transactions(tmp_path / "_errors")
    assert vacuum_table(tmp_path, retention_hours=0) == []

    run = TableRun(tmp_path, VERSIONS | {"new": TWO_ROWS})

    assert run.pending == [9] and run.snapshot.epoch > first.epoch
    run.finish()
    assert_current(tmp_path, VERSIONS | {"new": TWO_ROWS})


def test_uncommitted_record_is_not_mistaken_for_outputs_after_expiry(tmp_path):
    run = TableRun(tmp_path, VERSIONS)
    run.commit_inputs(3)
    run.commit_inputs(3)
    max(tmp_path.glob("_delta_log/*.json")).unlink()
    expire_transactions(tmp_path)

    run_job(tmp_path, VERSIONS)

    assert_current(tmp_path, VERSIONS)


def test_rows_without_records_are_refused_and_kept(tmp_path):
    run_job(tmp_path, dict.fromkeys("abc", TWO_ROWS))
    expire_transactions(tmp_path)
    shutil.rmtree(tmp_path / "_headrace")

    with pytest.raises(TableError, match="has rows, but no records"):
        run_job(tmp_path, VERSIONS)

    assert all((tmp_path / path).exists() for path in list_live_files(tmp_path))


def test_files_without_a_log_are_refused(tmp_path):
    run_job(tmp_path, dict.fromkeys("abc", TWO_ROWS))
    shutil.rmtree(tmp_path / "_delta_log")

    with pytest.raises(TableError, match="_delta_log was deleted"):
        run_job(tmp_path, VERSIONS)


@pytest.mark.parametrize("predicate", ["input_id = 'b'", "input_id = 'b' AND row_index = 1"])
@pytest.mark.parametrize("is_compacted", [False, True])
def test_next_job_restores_exactly_the_input_that_lost_rows(tmp_path, predicate, is_compacted):
    run_job(tmp_path, VERSIONS)
    if is_compacted:
        compact_table(tmp_path)
    DeltaTable(tmp_path).delete(predicate)

    run = TableRun(tmp_path, VERSIONS)

    assert run.pending == [1]
    run.finish()
    assert_current(tmp_path, VERSIONS)


def test_delete_of_an_unlisted_input_does_not_fail_the_running_job(tmp_path):
    run_job(tmp_path, {"old": TWO_ROWS})
    run = TableRun(tmp_path, VERSIONS)

    DeltaTable(tmp_path).delete("input_id = 'old'")

    run.finish()
    assert [item.examples for item in verify_table(tmp_path).violations.values()] == [["old"]]
    delete_inputs(tmp_path, ["old"])
    assert_current(tmp_path, VERSIONS)


def test_restarted_job_notices_an_earlier_delete_at_its_end(tmp_path):
    TableRun(tmp_path, VERSIONS, job_id="job").commit_inputs(3)
    DeltaTable(tmp_path).delete("input_id = 'b'")

    with pytest.raises(TableError, match="outcomes of 1 inputs"):
        run_job(tmp_path, VERSIONS, job_id="job")

    run_job(tmp_path, VERSIONS, job_id="job")
    assert_current(tmp_path, VERSIONS)


def test_inserted_copies_of_rows_are_replaced(tmp_path):
    run_job(tmp_path, VERSIONS)
    rows = pa.table({"input_id": ["a", "failed"], "row_index": [0, 0], "value": [9, 9]})
    write_deltalake(tmp_path, rows, mode="append")

    run_job(tmp_path, VERSIONS)

    assert_current(tmp_path, VERSIONS)


def test_restored_version_does_not_count_as_current(tmp_path):
    run_job(tmp_path, VERSIONS)
    version, versions = DeltaTable(tmp_path).version(), VERSIONS | {"a": OTHER_TWO_ROWS}
    run_job(tmp_path, versions)
    DeltaTable(tmp_path).restore(version)

    run_job(tmp_path, versions)

    assert_current(tmp_path, versions)


def optimize_table(table):
    DeltaTable(table).optimize.compact()


def keep_files(table):
    pass


@pytest.mark.parametrize("merge_before", [keep_files, compact_table, optimize_table])
@pytest.mark.parametrize("merge_after", [keep_files, compact_table, optimize_table])
def test_restore_across_merges_makes_only_the_replaced_input_stale(
    tmp_path, merge_before, merge_after
):
    run_job(tmp_path, VERSIONS)
    version, versions = DeltaTable(tmp_path).version(), VERSIONS | {"b": OTHER_TWO_ROWS}
    merge_before(tmp_path)
    run_job(tmp_path, versions)
    DeltaTable(tmp_path).restore(version)
    merge_after(tmp_path)

    assert run_job(tmp_path, versions).changed_count == 1

    assert_current(tmp_path, versions)
    optimize_table(tmp_path)
    assert run_job(tmp_path, versions).changed_count == 0


def test_restore_that_keeps_the_properties_is_noticed_by_its_files(tmp_path):
    run_job(tmp_path, VERSIONS)
    version, versions = DeltaTable(tmp_path).version(), VERSIONS | {"b": OTHER_TWO_ROWS}
    compact_table(tmp_path)
    run_job(tmp_path, versions)
    properties = DeltaTable(tmp_path).metadata().configuration
    DeltaTable(tmp_path).restore(version)
    DeltaTable(tmp_path).alter.set_table_properties(properties, raise_if_not_exists=False)

    assert run_job(tmp_path, versions).changed_count == 1

    assert_current(tmp_path, versions)


def test_update_of_a_void_column_survives_compaction_and_replacement(tmp_path):
    run_job(tmp_path, VERSIONS)
    metadata = {"headrace.values": "void"}
    add_column(tmp_path, {"name": "tag", "type": "string", "nullable": True, "metadata": metadata})
    DeltaTable(tmp_path).update({"tag": "'12'"}, predicate="input_id = 'a'")

    compact_table(tmp_path)
    run_job(tmp_path, VERSIONS | {"b": THREE_ROWS})

    assert read_outputs(tmp_path, ["a", "c"])["tag"].to_pylist() == ["12", "12", None, None]


@pytest.mark.parametrize("is_replacement", [False, True])
@pytest.mark.parametrize("later_commit_count", [0, 1])
def test_overwritten_commit_fails_the_job_and_the_next_job_repairs_it(
    tmp_path, is_replacement, later_commit_count
):
    if is_replacement:
        run_job(tmp_path, dict.fromkeys(VERSIONS, OTHER_TWO_ROWS))
    run = TableRun(tmp_path, VERSIONS)
    run.commit_inputs(3)
    run.commit_inputs(3)
    version = DeltaTable(tmp_path).version()
    for _ in range(later_commit_count):
        run.commit_inputs(3)

    overwrite_with_optimize(tmp_path, version)

    # The compacted file also keeps the old rows of the three inputs that are replaced later.
    with pytest.raises(TableError, match=f"outcomes of {6 if is_replacement else 3} inputs"):
        run.finish()
    run_job(tmp_path, VERSIONS)
    assert_current(tmp_path, VERSIONS)


def test_overwritten_last_commit_with_an_error_entry_is_repaired(tmp_path):
    run = TableRun(tmp_path, VERSIONS)
    run.commit_inputs(6)
    run.commit_inputs(3)
    overwrite_with_optimize(tmp_path, DeltaTable(tmp_path).version())

    run_job(tmp_path, VERSIONS)

    assert_current(tmp_path, VERSIONS)


def test_overwritten_commit_of_the_error_table_fails_the_job(tmp_path):
    versions = dict.fromkeys("abc", ERROR)
    run = TableRun(tmp_path, versions)
    run.commit_inputs(1)
    run.commit_inputs(1)
    overwrite_with_optimize(tmp_path / "_errors", DeltaTable(tmp_path / "_errors").version())

    with pytest.raises(TableError, match="outcomes of 1 inputs"):
        run.finish()

    assert TableRun(tmp_path, versions).pending == [1]


@pytest.mark.parametrize("directory", [".", "_errors"])
def test_vacuum_refuses_a_table_with_deletion_vectors(tmp_path, directory):
    run_job(tmp_path, VERSIONS)
    table = tmp_path / directory
    path = min(list_live_files(table))
    features = {"readerFeatures": ["deletionVectors"], "writerFeatures": ["deletionVectors"]}
    vector = {"storageType": "i", "pathOrInlineDv": "", "sizeInBytes": 0, "cardinality": 1}
    actions = [
        {"protocol": {"minReaderVersion": 3, "minWriterVersion": 7} | features},
        {"add": {"path": path, "size": 1, "deletionVector": vector}},
        {"remove": {"path": path, "deletionTimestamp": 0, "dataChange": True}},
    ]
    write_log_entry(table, actions)

    with pytest.raises(TableError, match="another program changed"):
        vacuum_table(tmp_path, retention_hours=0)

    assert (table / path).exists()


@pytest.mark.parametrize(
    ("field", "expected_message"),
    [
        ({"nullable": False}, "NOT NULL on label"),
        ({"metadata": {"delta.invariants": "{}"}}, "an invariant on label"),
        (
            {"type": {"type": "array", "elementType": "long", "containsNull": False}},
            "NOT NULL on the elements of label",
        ),
    ],
)
def test_constraint_stops_the_running_job_and_refuses_the_next(tmp_path, field, expected_message):
    run = TableRun(tmp_path, VERSIONS)
    run.commit_inputs(3)
    add_column(
        tmp_path, {"name": "label", "type": "long", "nullable": True, "metadata": {}} | field
    )

    with pytest.raises(TableError, match=expected_message):
        run.commit_inputs(3)
    with pytest.raises(TableError, match=expected_message):
        run_job(tmp_path, VERSIONS)


def test_append_only_table_accepts_new_inputs_but_no_replacement(tmp_path):
    run_job(tmp_path, VERSIONS)
    DeltaTable(tmp_path).alter.set_table_properties({"delta.appendOnly": "true"})
    versions = VERSIONS | {"new": TWO_ROWS}
    run_job(tmp_path, versions)

    with pytest.raises(TableError, match="appendOnly"):
        run_job(tmp_path, versions | {"a": THREE_ROWS})
    with pytest.raises(TableError, match="appendOnly"):
        delete_inputs(tmp_path, ["a"])

    assert_current(tmp_path, versions)


def test_replacements_continue_from_the_property_if_the_summary_lost_its_count(tmp_path):
    run_job(tmp_path, VERSIONS)
    properties = {"headrace.replacementCount": "5"}
    DeltaTable(tmp_path).alter.set_table_properties(properties, raise_if_not_exists=False)

    run_job(tmp_path, VERSIONS | {"b": OTHER_TWO_ROWS})

    assert DeltaTable(tmp_path).metadata().configuration["headrace.replacementCount"] == "6"
