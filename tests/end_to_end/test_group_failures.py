"""A grouped stage whose failures move from row to row has not met an invalid input."""

import pytest

import headrace as hr


@pytest.mark.parametrize(("row_step", "expected_error_count"), [(1, 0), (0, 1)])
def test_rows_without_integers_are_told_apart(cluster, tmp_path, row_step, expected_error_count):
    attempts_path = tmp_path / "attempts"

    def count_rows(rows):
        for index, row in enumerate(rows):
            if row["timestamp_s"] == 0.5:
                with attempts_path.open("a") as file:
                    attempt_count = file.tell() + file.write(".")
            if index and attempt_count <= 6 and index == 2 + row_step * attempt_count:
                raise ValueError("refused")
        yield {"row_count": index + 1}

    rows = hr.from_items([1, 1, 1, 20]).flat_map(
        lambda row: ({"timestamp_s": index / 2} for index in range(row["item"]))
    )
    pipeline = rows.map_batches(lambda batch: batch).flat_map_groups(count_rows)

    status = cluster.client.submit(pipeline.write_delta(tmp_path / "table")).wait(60)

    assert status.error_count == expected_error_count
    assert status.row_count == 4 - expected_error_count
