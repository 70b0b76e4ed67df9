"""Changes by other programs that keep the table's totals, or that a later job has recorded."""

import pyarrow as pa
import pytest
from deltalake import DeltaTable, write_deltalake

from headrace.errors import TableError
from headrace.table.commit.deletion import delete_inputs
from headrace.table.delta.table_store import TableStore
from headrace.table.maintenance.compaction import compact_table
from headrace.table.maintenance.verification import verify_table
from headrace.table.reading.output_listing import OutputListing, pin_outputs
from tests.support.table_runs import (
    ERROR,
    NO_ROWS,
    OTHER_TWO_ROWS,
    TWO_ROWS,
    TableRun,
    assert_current,
    run_job,
)

VERSIONS = dict.fromkeys("abcdef", TWO_ROWS)


def list_reported_ids(table):
    violations = verify_table(table).violations.values()
    return sorted(example for violation in violations for example in violation.examples)


def list_damaged_outputs(table):
    """Return the inputs for which `read_results` gives an error entry."""
    store = TableStore(str(table))
    tables = OutputListing(store, pin_outputs(store)).iterate_outputs()
    rows = [row for outputs in tables for row in outputs.to_pylist()]
    return sorted(row["input_id"] for row in rows if row["paths"] and not row["row_count"])


def optimize_table(table):
    DeltaTable(table).optimize.compact()


def keep_files(table):
    pass


def test_lost_output_is_reported_until_it_is_replaced_or_deleted(tmp_path):
    run_job(tmp_path, VERSIONS)
    DeltaTable(tmp_path).delete("input_id IN ('a', 'b')")

    run_job(tmp_path, {"new": TWO_ROWS})
    assert list_reported_ids(tmp_path) == ["a", "b"]

    run_job(tmp_path, {"a": TWO_ROWS})
    delete_inputs(tmp_path, ["b"])
    assert list_reported_ids(tmp_path) == []


def test_lost_error_entry_is_reported_after_a_job_that_does_not_list_it(tmp_path):
    run_job(tmp_path, {"failed": ERROR})
    DeltaTable(tmp_path / "_errors").delete()

    run_job(tmp_path, VERSIONS)

    assert list_reported_ids(tmp_path) == ["failed"]


def test_undone_replacement_with_equally_many_rows_is_reported(tmp_path):
    run_job(tmp_path, VERSIONS)
    version = DeltaTable(tmp_path).version()
    run_job(tmp_path, VERSIONS | {"b": OTHER_TWO_ROWS})

    DeltaTable(tmp_path).restore(version)

    assert list_reported_ids(tmp_path) == ["b"]


def test_undone_replacement_without_rows_is_not_read_as_an_output(tmp_path):
    run_job(tmp_path, VERSIONS)
    version = DeltaTable(tmp_path).version()
    run_job(tmp_path, VERSIONS | {"b": NO_ROWS})

    DeltaTable(tmp_path).restore(version)

    assert list_damaged_outputs(tmp_path) == ["b"]


def test_commit_does_not_hide_a_restore_during_its_job(tmp_path):
    run_job(tmp_path, VERSIONS)
    version, versions = DeltaTable(tmp_path).version(), VERSIONS | {"b": OTHER_TWO_ROWS}
    run_job(tmp_path, versions)
    run = TableRun(tmp_path, {"new": TWO_ROWS})
    DeltaTable(tmp_path).restore(version)
    optimize_table(tmp_path)
    run.finish()

    run_job(tmp_path, versions)

    assert_current(tmp_path, versions | {"new": TWO_ROWS})


@pytest.mark.parametrize("merge_files", [keep_files, compact_table, optimize_table])
def test_delete_and_insert_of_equally_many_rows_is_repaired_once(tmp_path, merge_files):
    run_job(tmp_path, VERSIONS)
    DeltaTable(tmp_path).delete("input_id = 'b'")
    rows = pa.table({"input_id": ["b", "b"], "row_index": [0, 1], "value": [9, 9]})
    write_deltalake(tmp_path, rows, mode="append")
    merge_files(tmp_path)

    assert list_reported_ids(tmp_path) == list_damaged_outputs(tmp_path) == ["b"]
    assert run_job(tmp_path, VERSIONS).changed_count == 1

    optimize_table(tmp_path)
    assert_current(tmp_path, VERSIONS)
    assert list_damaged_outputs(tmp_path) == []
    assert run_job(tmp_path, VERSIONS).changed_count == 0


@pytest.mark.parametrize("reversal", ["restore", "optimize_and_restore", "delete"])
def test_reverted_insert_is_no_damage_after_optimize(tmp_path, reversal):
    run_job(tmp_path, VERSIONS)
    version = DeltaTable(tmp_path).version()
    rows = pa.table({"input_id": ["b", "b"], "row_index": [0, 1], "value": [9, 9]})
    write_deltalake(tmp_path, rows, mode="append")
    if reversal == "optimize_and_restore":
        optimize_table(tmp_path)
    if reversal == "delete":
        DeltaTable(tmp_path).delete("value = 9")
    else:
        DeltaTable(tmp_path).restore(version)

    optimize_table(tmp_path)

    assert list_reported_ids(tmp_path) == list_damaged_outputs(tmp_path) == []
    assert run_job(tmp_path, VERSIONS).changed_count == 0


def test_update_is_no_damage(tmp_path):
    run_job(tmp_path, VERSIONS)

    DeltaTable(tmp_path).update({"value": "9"}, predicate="input_id = 'b'")

    assert list_reported_ids(tmp_path) == list_damaged_outputs(tmp_path) == []


def test_restored_error_table_with_equally_many_entries_is_repaired(tmp_path):
    run_job(tmp_path, {"a": ERROR, "b": TWO_ROWS})
    version, versions = DeltaTable(tmp_path / "_errors").version(), {"a": TWO_ROWS, "b": ERROR}
    run_job(tmp_path, versions)
    DeltaTable(tmp_path / "_errors").restore(version)

    run_job(tmp_path, versions)

    assert_current(tmp_path, versions)


def test_error_entries_are_counted_without_statistics_in_the_log(tmp_path):
    versions = VERSIONS | {"failed": ERROR}
    run_job(tmp_path, versions)
    properties = {"delta.checkpoint.writeStatsAsJson": "false"}
    DeltaTable(tmp_path / "_errors").alter.set_table_properties(properties)
    DeltaTable(tmp_path / "_errors").create_checkpoint()

    run_job(tmp_path, versions)

    assert_current(tmp_path, versions)


@pytest.mark.parametrize("bit_mask", [1, 128])
def test_corrupt_column_name_is_reported_and_never_rewritten(tmp_path, bit_mask):
    run_job(tmp_path, VERSIONS)
    path = min(tmp_path.glob("_data/*/*"))
    data = bytearray(path.read_bytes())
    data[data.index(b"\x05value") + 2] ^= bit_mask
    path.write_bytes(data)

    violation = verify_table(tmp_path).violations["missing or unreadable files"]

    assert violation.examples == [str(path.relative_to(tmp_path))]
    with pytest.raises(TableError, match="cannot read"):
        compact_table(tmp_path)
