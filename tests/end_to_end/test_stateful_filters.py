"""A stage that remembers rows loses none to a repeated call, a repeated input or a canary."""

import contextlib

import pytest

import headrace as hr

INPUT_COUNT = 12


@pytest.fixture(scope="module")
def cluster():
    with hr.LocalCluster(1, memory="768MiB", cpus=1) as cluster:
        yield cluster


def raise_once(marker_path):
    with contextlib.suppress(FileExistsError):
        marker_path.touch(exist_ok=False)
        raise ValueError("transient")


class Deduplicator:
    def __init__(self, marker_path=None):
        self.seen_keys, self.marker_path = set(), marker_path

    def __call__(self, row):
        if row["key"] in self.seen_keys:
            return False
        self.seen_keys.add(row["key"])
        if self.marker_path and row["key"] == 51:
            raise_once(self.marker_path)
        return True


def create_inputs(keys):
    return hr.from_items([{"input_id": str(index), "key": key} for index, key in enumerate(keys)])


def create_frames():
    inputs = create_inputs(range(INPUT_COUNT))
    return inputs.flat_map(lambda row: [{"key": 10 * row["key"] + i} for i in (0, 0, 1, 1, 2)])


def list_keys(rows):
    return sorted(row["key"] for input_rows in rows.values() for row in input_rows)


def test_repeated_call_keeps_the_row_that_the_failed_call_has_recorded(run_pipeline, tmp_path):
    options = {"fn_constructor_args": (tmp_path / "marker",), "max_concurrency": 1}

    rows, errors = run_pipeline(create_frames().filter(Deduplicator, **options))

    expected_keys = [10 * index + i for index in range(INPUT_COUNT) for i in range(3)]
    assert (list_keys(rows), errors) == (expected_keys, {})


@pytest.mark.parametrize("form", ["class", "closure", "flat_map"])
def test_input_that_fails_in_a_later_stage_gets_its_rows_again(run_pipeline, tmp_path, form):
    def check_row(row):
        if row["key"] == 5:
            raise_once(tmp_path / "marker")
        if row["key"] == 7:
            raise KeyError("invalid")
        yield row

    inputs, is_new = create_inputs(range(INPUT_COUNT)), Deduplicator()
    unique_rows = {
        "class": inputs.filter(Deduplicator),
        "closure": inputs.filter(lambda row: is_new(row)),
        "flat_map": inputs.flat_map(lambda row: [row] * is_new(row)),
    }[form]

    rows, errors = run_pipeline(unique_rows.flat_map_groups(lambda rows: check_row(next(rows))))

    assert list_keys(rows) == [key for key in range(INPUT_COUNT) if key != 7]
    assert list(errors) == ["7"]


@pytest.mark.xfail(strict=False, raises=AssertionError, reason="a replay's process gets new inputs")
def test_replay_of_committed_inputs_leaves_no_state(run_pipeline):
    run_pipeline(create_inputs([0, 1]).filter(Deduplicator))

    rows, _ = run_pipeline(create_inputs([0, 1, *range(2, 500), 0, 1]).filter(Deduplicator))

    assert list_keys(rows) == [0, 0, 1, *range(1, 500)]
