"""Real executors report the evidence that tells an invalid input from a broken stage."""

import time

import pytest

import headrace as hr


def create_inputs(input_count):
    return hr.from_items([{"input_id": str(index), "index": index} for index in range(input_count)])


class StickyModel:
    """Raises for ever after one of `invalid_indexes`, as after a device-side assertion."""

    def __init__(self, invalid_indexes):
        self.invalid_indexes, self.is_broken = set(invalid_indexes), False

    def __call__(self, rows):
        indexes = rows["index"].tolist() if hasattr(rows["index"], "shape") else [rows["index"]]
        self.is_broken |= not self.invalid_indexes.isdisjoint(indexes)
        if self.is_broken:
            raise RuntimeError("device-side assert triggered")
        return {"index": rows["index"]}


@pytest.mark.parametrize(
    ("operator", "resources", "invalid_indexes"),
    [
        ("map_batches", {"model": 1}, [0, 300]),
        pytest.param("map", {"model": 1}, [300, 301], marks=pytest.mark.slow),
        pytest.param("map", {}, [0, 999], marks=pytest.mark.slow),
    ],
)
def test_executor_with_a_sticky_error_is_replaced(
    run_pipeline, operator, resources, invalid_indexes
):
    add_stage = getattr(create_inputs(1000), operator)
    pipeline = add_stage(StickyModel, fn_constructor_args=(invalid_indexes,), resources=resources)

    rows, errors = run_pipeline(pipeline)

    assert errors.keys() == set(map(str, invalid_indexes))
    assert len(rows) == 1000 - len(invalid_indexes)


def test_sticky_error_is_found_on_a_line_that_has_raised_harmless_ones(run_pipeline):
    class Model:
        is_broken = False

        def __call__(self, row):
            time.sleep(0.002)
            self.is_broken |= row["index"] == 100
            if self.is_broken or row["index"] in (5, 55, 95):
                raise RuntimeError(f"failed for input {row['index']}")
            return row

    _, errors = run_pipeline(create_inputs(200).map(Model, max_concurrency=1))

    assert errors.keys() == {"5", "55", "95", "100"}


def test_outage_behind_a_fused_filter_creates_no_error_entry(run_pipeline, tmp_path):
    def call_service(row):
        path = tmp_path / "outage"
        if row["index"] == 200 and not path.exists():
            path.touch()
        if path.exists() and time.time() < path.stat().st_mtime + 1:
            raise ConnectionError("connection refused")
        return row

    pipeline = create_inputs(600).filter(lambda row: row["index"] % 10 == 0).map(call_service)

    rows, errors = run_pipeline(pipeline)

    assert (len(rows), errors) == (60, {})
