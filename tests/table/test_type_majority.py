"""The choice between a stored type and a conflicting one."""

from contextlib import closing, suppress

import numpy as np
import polars
import pyarrow as pa
import pytest
from pyroaring import BitMap

from headrace.errors import TableError
from headrace.protocol.messages.outcome import TypeCheck
from headrace.table.delta.actions import build_schema_string
from headrace.table.maintenance.compaction import compact_table
from headrace.table.maintenance.verification import verify_table
from headrace.table.schema.conflicts import ColumnRetypedError, count_conflicts
from tests.support.table_jobs import open_committer, start_job
from tests.support.table_runs import crash_after_writes
from tests.support.writer_driver import WriterFactory

MANIFEST = [(0, pa.array([f"input-{index}" for index in range(4)]), np.ones(4, np.uint64))]


@pytest.fixture
def factory(tmp_path):
    with WriterFactory(tmp_path) as factory:
        yield factory


def commit_rows(factory, rows, new_row):
    """Commit one input for each of `rows`. Return the committer and the schema of `new_row`."""
    committer = factory.enter_context(closing(start_job(factory.table_uri)))
    driver = factory.open_driver(epoch=committer.epoch)
    driver.write_inputs([[row] for row in [*rows, new_row]])
    bundle, new_bundle = driver.bundles
    assert new_bundle.has_exact_schema and not bundle.has_exact_schema
    committer.commit([bundle], [])
    return committer, new_bundle.schema


def resolve_conflicts(committer, schema, input_count):
    committer.resolve_type_conflicts(lambda: MANIFEST, TypeCheck({schema: input_count}, True))


@pytest.mark.parametrize(
    ("rare_row", "neutral_row", "common_row", "expected_row"),
    [
        ({"x": "N/A"}, {"x": None}, {"x": [0.5]}, {"x": None}),
        ({"x": {"a": 1}}, {"x": None}, {"x": [0.5]}, {"x": None}),
        ({"x": ["N/A"]}, {"x": [None]}, {"x": [0.5]}, {"x": [None]}),
        ({"x": [{"a": "N/A"}]}, {"x": [{"a": None}]}, {"x": [{"a": 1}]}, {"x": [{"a": None}]}),
        ({"X": "a"}, {}, {"x": 0.5}, {"x": None}),
    ],
)
def test_rare_type_of_an_unfinished_job_is_deleted(
    factory, rare_row, neutral_row, common_row, expected_row
):
    committer, schema = commit_rows(factory, [rare_row, neutral_row], common_row)

    with pytest.raises(ColumnRetypedError):
        resolve_conflicts(committer, schema, 2)

    rows = polars.read_delta(factory.table_uri).to_dicts()
    assert rows == [{"input_id": "input-1", "row_index": 0} | expected_row]
    assert verify_table(factory.table_uri).violations == {}
    with closing(open_committer(factory.table_uri)) as reopened:
        assert reopened.schema == schema
        assert (reopened.job_totals.committed_count, reopened.job_totals.row_count) == (1, 1)


def test_stored_numbers_stay_unless_more_inputs_have_text(factory):
    committer, schema = commit_rows(factory, [{"x": 0.5}, {"x": 1.5}, {"x": None}], {"x": "N/A"})

    resolve_conflicts(committer, schema, 1)
    resolve_conflicts(committer, schema, 2)

    assert polars.read_delta(factory.table_uri)["x"].to_list() == [0.5, 1.5, None]


def test_output_of_a_finished_job_is_not_deleted(factory):
    committer, schema = commit_rows(factory, [{"x": "N/A"}], {"x": 0.5})
    committer.finish()

    with pytest.raises(TableError, match="such as 'input-0'"):
        resolve_conflicts(start_job(factory.table_uri, job_id="second"), schema, 100)


def test_compaction_does_not_make_the_output_of_a_finished_job_deletable(factory):
    committer = factory.enter_context(closing(start_job(factory.table_uri)))
    for position, row in [(1, {"x": "N/A"}), (0, {"x": None})]:
        driver = factory.open_driver(epoch=committer.epoch)
        driver.write_inputs([[row]], position)
        committer.commit(driver.bundles, [], is_final=position == 1)
        committer = factory.enter_context(closing(start_job(factory.table_uri, job_id="second")))
    compact_table(factory.table_uri)

    with pytest.raises(TableError, match="such as 'input-1'"):
        resolve_conflicts(committer, build_schema_string({"x": "double"}), 100)


def test_only_compatible_new_types_count_together():
    counts_by_type = {"boolean": 4, "long": 3, "double": 2, "binary": 1}
    counts = {build_schema_string({"x": name}): count for name, count in counts_by_type.items()}

    [(conflict, input_count, _)] = count_conflicts(build_schema_string({"x": "string"}), counts)

    assert input_count == 5 and "has type long" in conflict.description


def test_inputs_that_conflict_in_another_column_count_for_the_stored_type(factory):
    committer, schema = commit_rows(factory, [{"x": "N/A", "y": 0.5}], {"x": 0.5, "y": 0.5})
    counts = {schema: 6, build_schema_string({"x": "double", "y": "string"}): 2}

    with pytest.raises(ColumnRetypedError):
        committer.resolve_type_conflicts(lambda: MANIFEST, TypeCheck(counts, False))

    assert committer.schema == schema


def test_writer_that_adopts_a_conflicting_schema_isolates_only_the_conflicting_inputs(factory):
    _, schema = commit_rows(factory, [{"x": "N/A"}], {"x": 0.5})
    driver = factory.open_driver()
    driver.write_inputs([[{"x": "N/A"}]])

    driver.writer.adopt_schema(schema)
    driver.write_inputs([[{"x": None}], [{"x": "N/A"}]], 1)

    results = [(list(b.positions), b.schema == schema, b.has_exact_schema) for b in driver.bundles]
    assert results[1:] == [([1], True, False), ([2], False, True)]


def test_change_of_type_leaves_a_stale_error_entry_in_place_of_the_output(factory):
    committer, schema = commit_rows(factory, [{"x": "N/A"}, {"x": None}], {"x": 0.5})

    with pytest.raises(ColumnRetypedError):
        resolve_conflicts(committer, schema, 2)

    report = verify_table(factory.table_uri, [pa.array(["input-0", "input-1"])])
    assert (report.violations, report.totals.error_count) == ({}, 1)
    with closing(open_committer(factory.table_uri)) as reopened:
        progress = reopened.compare_manifest(lambda: MANIFEST, 4, BitMap())
    assert list(progress.errors) == list(progress.stale) == [0]


@pytest.mark.parametrize("write_count", range(6))
def test_crash_during_a_change_of_type_leaves_each_input_one_outcome(factory, write_count):
    committer, schema = commit_rows(factory, [{"x": "N/A"}, {"x": None}], {"x": 0.5})

    with crash_after_writes(write_count), suppress(ColumnRetypedError):
        resolve_conflicts(committer, schema, 2)

    assert verify_table(factory.table_uri, [pa.array(["input-0", "input-1"])]).violations == {}
