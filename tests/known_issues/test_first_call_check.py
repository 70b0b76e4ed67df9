"""The check of an executor whose first call has failed."""

import sys

import pytest

import headrace as hr


@pytest.mark.slow
@pytest.mark.xfail(
    reason="a second process runs the whole input",
    raises=AssertionError,
    strict=False,  # The valid input may be an executor's first.
)
def test_valid_input_after_an_invalid_first_one_is_computed_once(tmp_path):
    def generate_rows(row):
        if row["item"] == 0:
            raise ValueError("bad header")
        yield from ({"index": index} for index in range(3))
        with (tmp_path / "processes").open("a") as file:
            file.write(f"{'retry_child' in ' '.join(sys.orig_argv)}\n")

    rows = hr.from_items(range(2)).flat_map(generate_rows)

    with hr.LocalCluster(memory="512MiB", cpus=1) as cluster:
        cluster.client.submit(rows.write_delta(tmp_path / "table")).wait(120)

    assert "True" not in (tmp_path / "processes").read_text()
