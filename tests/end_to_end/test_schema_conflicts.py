"""Output that the table's schema cannot hold fails the job and blames no input."""

import re
from pathlib import Path

import polars
import pytest

import headrace as hr

COLUMN_TYPES_PAGE = Path(__file__).parents[2] / "docs" / "column-types.md"


def write_rows(cluster, table_uri, rows):
    items = [{"index": index} for index in range(len(rows))]
    pipeline = hr.from_items(items, id_column="index").map(lambda item: rows[item["index"]])
    return cluster.client.submit(pipeline.write_delta(table_uri, max_error_rate=1)).wait()


@pytest.mark.parametrize("row", [{"label": "a"}, {"score": "a"}, {"score": 1, "label": "a"}])
def test_one_input_with_another_schema_fails_the_job(cluster, tmp_path, row):
    write_rows(cluster, tmp_path, [{"score": 0}])

    with pytest.raises(hr.JobFailedError, match="write to a new table"):
        write_rows(cluster, tmp_path, [{"score": 0}, row])

    assert polars.read_delta(tmp_path / "_errors").is_empty()
    assert write_rows(cluster, tmp_path, [{"score": 0}, {"score": 1}]).committed_count == 1


def test_job_resumes_after_the_documented_conversion_of_an_integer_column(cluster, tmp_path):
    rows = [{"score": 0}, {"score": 1, "label": "a"}, {"score": 1.5}, {"score": 2}]
    write_rows(cluster, tmp_path, rows[:2])
    with pytest.raises(hr.JobFailedError, match="'score' has type double, but is stored as long"):
        write_rows(cluster, tmp_path, rows[:3])

    [conversion] = re.findall(r"```python\n(.*?)```", COLUMN_TYPES_PAGE.read_text(), re.DOTALL)
    exec(conversion, {"table_uri": tmp_path})
    status = write_rows(cluster, tmp_path, rows)

    assert (status.committed_count, status.skipped_count, status.error_count) == (2, 2, 0)
    assert sorted(polars.read_delta(tmp_path)["score"]) == [0, 1, 1.5, 2]
