"""An input whose type no column can hold beside those of the others gets an error entry."""

import polars
import pyarrow as pa
import pytest

import headrace as hr
from headrace.table.maintenance.verification import verify_table
from tests.support.expected_failures import build_xfail_param

pytestmark = pytest.mark.slow


def write_values(cluster, table, values, limit=None, **options):
    items = [{"id": f"{index:04}", "value": value} for index, value in enumerate(values)]
    pipeline = hr.from_items(items, id_column="id").map(lambda item: {"x": item["value"]})
    return cluster.client.submit(pipeline.write_delta(table, **options), limit=limit).wait()


def assert_outcomes(table, values, invalid_value="N/A"):
    expected_values = [value for value in values if value != invalid_value]
    assert polars.read_delta(table).sort("input_id")["x"].to_list() == expected_values
    error_ids = sorted(polars.read_delta(table / "_errors")["input_id"])
    assert error_ids == [f"{i:04}" for i, value in enumerate(values) if value == invalid_value]
    assert verify_table(table).violations == {}


@pytest.mark.parametrize(("index", "input_count"), [(0, 30), (15, 30), (0, 3000)])
def test_one_text_among_numbers_gets_an_entry(cluster, tmp_path, index, input_count):
    values = [None if number % 3 == 1 else number + 0.5 for number in range(input_count)]
    values[index] = "N/A"

    status = write_values(cluster, tmp_path, values)

    assert (status.committed_count, status.error_count) == (input_count - 1, 1)
    assert status.row_count == input_count - 1
    assert_outcomes(tmp_path, values)


@pytest.mark.parametrize("remedy", ["delete", "reprocess", "declare"])
def test_text_of_a_finished_job_gives_way_only_on_request(cluster, tmp_path, remedy):
    values = ["N/A", None, *(number + 0.5 for number in range(20))]
    write_values(cluster, tmp_path, values[:2])
    with pytest.raises(hr.JobFailedError, match=r"such as '0000'.*delete.*--on-change reprocess"):
        write_values(cluster, tmp_path, values)

    if remedy == "delete":
        hr.delete_inputs(tmp_path, ["0000"])
        values[0] = None
        write_values(cluster, tmp_path, values)
    else:
        schema = pa.schema({"x": pa.float64()}) if remedy == "declare" else None
        write_values(cluster, tmp_path, values, schema=schema, on_change="reprocess")

    assert_outcomes(tmp_path, values)


def test_job_with_a_limit_deletes_no_output(cluster, tmp_path):
    write_values(cluster, tmp_path, [0.5])

    with pytest.raises(hr.JobFailedError, match="no --limit"):
        write_values(cluster, tmp_path, [0.5] + ["a"] * 40, limit=20, on_change="reprocess")

    assert_outcomes(tmp_path, [0.5])


def test_wrong_declaration_of_a_sparse_column_deletes_no_output(cluster, tmp_path):
    values, schema = [0.5] + [None] * 20, pa.schema({"x": pa.string()})
    write_values(cluster, tmp_path, values)

    with pytest.raises(hr.JobFailedError, match="'x' has type string"):
        write_values(cluster, tmp_path, values, schema=schema, on_change="reprocess")

    assert_outcomes(tmp_path, values)


def test_changed_pipeline_with_another_type_replaces_no_output_by_an_entry(cluster, tmp_path):
    values = [None, None, 0.5, 1.5, 2.5]
    write_values(cluster, tmp_path, values)
    items = [{"id": f"{index:04}", "text": text} for index, text in enumerate([None, None, "a"])]
    pipeline = hr.from_items(items, id_column="id").map(lambda item: {"x": item["text"]})

    with pytest.raises(hr.JobFailedError, match="'x' has type string"):
        cluster.client.submit(pipeline.write_delta(tmp_path, on_change="reprocess")).wait()

    assert_outcomes(tmp_path, values)


def test_changed_input_keeps_the_output_of_a_finished_job_until_it_has_a_new_one(cluster, tmp_path):
    write_values(cluster, tmp_path, [0.5])

    with pytest.raises(hr.JobFailedError, match="--on-change reprocess"):
        write_values(cluster, tmp_path, ["a"] * 40)

    assert_outcomes(tmp_path, [0.5])
    assert write_values(cluster, tmp_path, ["a"] * 40, on_change="reprocess").changed_count == 1
    assert_outcomes(tmp_path, ["a"] * 40)


@pytest.mark.parametrize("values", [[0.5, "N/A", None], ["N/A", 0.5], ["N/A"] * 9 + [[1]] * 9])
def test_text_gets_the_entries_if_two_types_have_equally_many_inputs(cluster, tmp_path, values):
    status = write_values(cluster, tmp_path, values)

    assert (status.error_count, status.changed_count) == (values.count("N/A"), 0)
    assert_outcomes(tmp_path, values)


@pytest.mark.slow
@pytest.mark.xfail(reason="no type has half of the outputs", raises=hr.JobFailedError)
def test_most_frequent_of_three_types_is_stored(cluster, tmp_path):
    status = write_values(cluster, tmp_path, [0.5] * 4 + ["N/A"] * 3 + [[1]] * 3)

    assert status.error_count == 6


@pytest.mark.xfail(reason="neither type has a majority", raises=hr.JobFailedError, strict=True)
def test_tie_with_the_output_of_a_finished_job_gives_an_entry(cluster, tmp_path):
    write_values(cluster, tmp_path, [0.5])

    assert write_values(cluster, tmp_path, [0.5, "N/A"]).error_count == 1


@pytest.mark.xfail(reason="no input has both first types", raises=hr.JobFailedError, strict=True)
def test_tie_in_two_columns_gives_one_entry(cluster, tmp_path):
    rows = hr.from_items(range(2)).map(
        lambda row: {"x": "N/A", "y": 0.5} if row["item"] else {"x": 0.5, "y": "N/A"}
    )

    assert cluster.client.submit(rows.write_delta(tmp_path)).wait(60).error_count == 1


@pytest.mark.parametrize(
    "value",
    [2**53, build_xfail_param(2**53 + 1, reason="all integers count against the floats")],
)
def test_large_integer_among_floats_gets_at_most_its_own_entry(cluster, tmp_path, value):
    write_values(cluster, tmp_path, values := [value, *range(9)])

    assert write_values(cluster, tmp_path, [*values, 0.5, 1.5]).error_count <= 1
