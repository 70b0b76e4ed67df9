"""Stages whose state belongs to a process: variables of modules, and constructors that run once."""

import importlib
import multiprocessing
import os
import sys
import types

import deltalake
import pytest

import headrace as hr

pytestmark = pytest.mark.slow

MODULE = """
import functools, os, pathlib, time
import numpy as np
SEEN_KEYS, LAST_KEY, LABELS = set(), None, set()

def fail_once(path):
    if not os.path.exists(path):
        pathlib.Path(path).touch()
        raise ConnectionError("transient")
class ClassAttribute:
    counts = {}
    def __call__(self, row):
        self.counts[row["key"]] = self.counts.get(row["key"], 0) + 1
        return self.counts[row["key"]] == 1
def check_variable(row):
    return row["key"] not in SEEN_KEYS and not SEEN_KEYS.add(row["key"])
def check_last_key(row):
    global LAST_KEY
    previous_key, LAST_KEY = LAST_KEY, row["key"]
    return previous_key != LAST_KEY
def check_default(row, keys=set()):
    return row["key"] not in keys and not keys.add(row["key"])
def check_other_module(row):
    import unimported_filters
    return unimported_filters.check_variable(row)
def check_and_fail(row, directory):
    is_new = check_variable(row)
    if row["key"] % 7 == 0:
        fail_once(f"{directory}/failed-{row['key']}")
    return is_new
COUNTS, CALLS = {}, []
def count_errors(row):
    CALLS.append(row["key"])
    if len(CALLS) % 10 == 0:
        COUNTS["errors"] = COUNTS.get("errors", 0) + 1
        raise ConnectionError("transient")
    return row["key"] % 5 == 0
def score_with_cache(row, directory, interval):
    SEEN_KEYS.add(row["key"])
    if row["key"] % 10 == 9:
        fail_once(f"{directory}/failed-{row['key']}")
    yield from [row] * (row["key"] % interval == 0)
def check_and_score(row, directory, check_key):
    if is_new := check_key(row):
        if row["key"] % 14 == 0:
            fail_once(f"{directory}/failed-{row['key']}")
    return is_new and row["key"] % 2 == 0
GENERATOR = np.random.default_rng(0)
class RandomModel:
    def __init__(self):
        self.weight = GENERATOR.normal()
    def __call__(self, row, directory):
        self.last_key = row["key"]
        if row["key"] == 30:
            fail_once(f"{directory}/failed")
        row["weight"] = float(self.weight)
        return True
class IntegerModel(RandomModel):
    def __init__(self):
        self.weight = int(GENERATOR.integers(1000))
@functools.cache
def load_weight():
    return np.array(255.0)
class ScalingModel(RandomModel):
    def __init__(self):
        self.weight = load_weight()
        self.weight /= 255
NAMES = ["cat"]
class InsertingModel(RandomModel):
    def __init__(self):
        NAMES.insert(0, "background")
        self.weight = NAMES.index("cat")
class AppendingModel(RandomModel):
    def __init__(self, directory):
        self.path = f"{directory}/{os.getpid()}"
        with open(self.path, "a") as file:
            file.write("x")
    weight = property(lambda self: os.path.getsize(self.path))
class TimedFilter:
    def __init__(self):
        self.cpu_time_ns, self.call_count = time.process_time_ns(), 0
    def __call__(self, row, directory):
        self.call_count += 1
        if row["key"] % 7 == 0:
            fail_once(f"{directory}/failed-{row['key']}")
        return row["key"] % 7 != 0
def record_current_row(row, directory):
    COUNTS["current"] = row["key"]
    if row["key"] % 10 == 9:
        fail_once(f"{directory}/failed-{row['key']}")
    return row["key"] % 2 == 0
def check_label(row):
    if not LABELS:
        LABELS.update(range(100))
    row["pid"] = os.getpid()
    return row["key"] in LABELS
"""


@pytest.fixture(scope="module")
def cluster():
    with hr.LocalCluster(memory="768MiB", cpus=2, resources={"slot": 1}) as cluster:
        yield cluster


@pytest.fixture
def module(tmp_path, monkeypatch):
    for name in ("process_filters", "unimported_filters"):
        (tmp_path / f"{name}.py").write_text(MODULE)
    monkeypatch.syspath_prepend(tmp_path)
    yield importlib.import_module("process_filters")
    del sys.modules["process_filters"]


@pytest.fixture
def run_job(cluster, tmp_path):
    def run_job(rows):
        cluster.client.submit(rows.write_delta(tmp_path / "table")).wait(120)
        return read_columns(tmp_path / "table")

    return run_job


def read_columns(path):
    return deltalake.DeltaTable(path).to_pyarrow_dataset().to_table().to_pydict()


def build_rows(input_count=20):
    return hr.from_items(range(input_count)).flat_map(lambda row: [{"key": row["item"]}] * 2)


@pytest.mark.parametrize(
    "name",
    ["ClassAttribute", "check_variable", "check_last_key", "check_default", "check_other_module"],
)
def test_filter_state_in_a_local_module_loses_no_row(run_job, module, tmp_path, name):
    def fail_once(row):
        if row["key"] in (0, 7, 19):
            module.fail_once(tmp_path / f"failed-{row['key']}")
        return row

    rows = build_rows().filter(getattr(module, name)).map_batches(lambda batch: batch)
    rows = rows.flat_map_groups(lambda group: list(map(fail_once, group)))

    assert set(run_job(rows)["key"]) == set(range(20))


def test_filter_that_fails_after_changing_its_module_loses_no_row(run_job, module, tmp_path):
    rows = build_rows().filter(module.check_and_fail, fn_args=[tmp_path])

    assert set(run_job(rows)["key"]) == set(range(20))


def test_filter_that_fails_after_runs_of_equal_keys_loses_no_row(run_job, module, tmp_path):
    rows = hr.from_items([0]).flat_map(lambda _: [{"key": 1 + index // 5} for index in range(50)])

    assert set(run_job(rows.filter(module.check_and_fail, fn_args=[tmp_path]))["key"]) == {
        *range(1, 11)
    }


def build_long_input(directory):
    """Return 200 rows of one input, each of whose attempts adds a character to a file."""

    def generate_rows(_row):
        with (directory / "attempts").open("a") as file:
            file.write("x")
        return [{"key": key} for key in range(1, 201)]

    return hr.from_items([0]).flat_map(generate_rows)


@pytest.mark.parametrize("resources", [None, {"slot": 1}])
@pytest.mark.parametrize("name", ["check_variable", "check_last_key"])
def test_filter_that_drops_new_rows_and_fails_after_recording_one_loses_no_row(
    run_job, module, tmp_path, name, resources
):
    arguments = [tmp_path, getattr(module, name)]
    rows = build_long_input(tmp_path)

    columns = run_job(rows.filter(module.check_and_score, fn_args=arguments, resources=resources))

    actual = sorted(zip(columns["row_index"], columns["key"], strict=True))
    assert actual == list(enumerate(range(2, 201, 2)))
    assert columns.keys() == {"input_id", "row_index", "key"}
    assert (tmp_path / "attempts").read_text() == "x"


@pytest.mark.parametrize("name", ["check_variable", "check_last_key"])
def test_filter_before_an_ordered_stage_that_fails_after_recording_a_row_loses_none(
    run_job, module, tmp_path, name
):
    rows = hr.from_items([0]).flat_map(lambda _: [{"key": key} for key in range(1, 21)])
    rows = rows.filter(module.check_and_score, fn_args=[tmp_path, getattr(module, name)])

    assert run_job(rows.flat_map_groups(lambda group: group))["key"] == list(range(2, 21, 2))


@pytest.mark.parametrize("resources", [None, {"slot": 1}])
def test_errors_on_dropped_rows_after_a_constructor_that_works_once(run_job, tmp_path, resources):
    class Scorer:
        def __init__(self):
            multiprocessing.set_start_method("spawn")
            self.keys = set()

        def __call__(self, row):
            if row["key"] in self.keys or self.keys.add(row["key"]):
                return False
            if row["key"] % 7 == 0 and not (path := tmp_path / str(row["key"])).exists():
                path.touch()
                raise ConnectionError("transient")
            return row["key"] % 2 == 0

    keys = run_job(build_long_input(tmp_path).filter(Scorer, resources=resources))["key"]

    assert sorted(keys) == list(range(2, 201, 2))
    assert (tmp_path / "attempts").read_text() == "x"


def test_filter_that_notes_its_row_before_an_ordered_stage_restarts_no_input(
    run_job, module, tmp_path
):
    rows = build_long_input(tmp_path).filter(module.record_current_row, fn_args=[tmp_path])

    assert run_job(rows.flat_map_groups(lambda group: group))["key"] == list(range(2, 201, 2))
    assert (tmp_path / "attempts").read_text() == "x"


def test_call_that_logs_and_counts_its_error_is_repeated_in_place(run_job, module):
    rows = hr.from_items([0]).flat_map(lambda _: [{"key": key} for key in range(50)])

    assert run_job(rows.filter(module.count_errors))["key"] == list(range(0, 50, 5))


def test_only_the_restarted_input_needs_a_new_executor(run_job, module, tmp_path):
    def fail_once(group):
        if (rows := list(group))[0]["key"] == 19:
            module.fail_once(tmp_path / "failed")
        return rows

    rows = build_rows().filter(module.check_label, resources={"slot": 1})
    pids = run_job(rows.flat_map_groups(fail_once))["pid"]

    assert len(pids) == 40
    assert len(set(pids)) == 2


@pytest.mark.parametrize("resources", [None, {"slot": 1}])
@pytest.mark.parametrize("method", ["filter", "flat_map"])
def test_constructor_that_works_once_per_process(run_job, tmp_path, method, resources):
    class Scorer:
        def __init__(self):
            multiprocessing.set_start_method("spawn")
            self.weight = (tmp_path / "weights").read_text()

        def __call__(self, row):
            if row["key"] == 17:
                raise ValueError("invalid input")
            row["weight"] = self.weight
            return [row]

    def run_scorer(input_count):
        return run_job(getattr(build_rows(input_count), method)(Scorer, resources=resources))

    (tmp_path / "weights").write_text("1")
    assert len(run_scorer(40)["key"]) == 78
    assert read_columns(tmp_path / "table" / "_errors")["error_type"] == ["ValueError"]
    (tmp_path / "weights").write_text("2")
    with pytest.raises(hr.JobFailedError, match="another pipeline"):
        run_scorer(50)


@pytest.mark.parametrize("resources", [None, {"slot": 1}])
@pytest.mark.parametrize(
    "name", ["RandomModel", "IntegerModel", "ScalingModel", "InsertingModel", "AppendingModel"]
)
def test_constructor_that_changes_its_module_gives_all_rows_one_weight(
    run_job, module, tmp_path, name, resources
):
    for input_count in (10, 40):
        rows = build_rows(input_count)
        rows = rows.filter(
            getattr(module, name),
            fn_args=[tmp_path],
            fn_constructor_args=[tmp_path] * (name == "AppendingModel"),
            resources=resources,
        )
        weights = run_job(rows)["weight"]

    assert weights == weights[:1] * 80


@pytest.mark.parametrize("name", ["RandomModel", "ScalingModel", "InsertingModel"])
def test_constructor_that_changes_its_module_gives_one_weight_before_an_ordered_stage(
    run_job, module, tmp_path, name
):
    rows = build_rows(40).filter(getattr(module, name), fn_args=[tmp_path])

    weights = run_job(rows.flat_map_groups(lambda group: group))["weight"]

    assert weights == weights[:1] * 80


def test_retry_of_the_input_that_has_loaded_the_data_keeps_its_rows(run_job, module, tmp_path):
    rows = build_rows().filter(module.check_label)
    rows = rows.flat_map_groups(lambda group: module.fail_once(tmp_path / "failed") or group)

    assert sorted(run_job(rows)["key"]) == sorted([*range(20)] * 2)


@pytest.mark.parametrize("interval", [1, 5])
def test_call_that_fills_a_cache_is_repeated(run_job, module, tmp_path, interval):
    rows = hr.from_items([0]).flat_map(lambda _: [{"key": key} for key in range(50)])
    rows = rows.flat_map(module.score_with_cache, fn_args=[tmp_path, interval])

    assert run_job(rows)["key"] == list(range(0, 50, interval))


@pytest.mark.parametrize("resources", [None, {"slot": 1}])
@pytest.mark.parametrize("deduplicates", [False, True])
def test_transient_errors_after_a_constructor_that_works_once(
    run_job, tmp_path, resources, deduplicates
):
    class Scorer:
        index = types.SimpleNamespace(keys=set())

        def __init__(self):
            multiprocessing.set_start_method("spawn")

        def __call__(self, row):
            if deduplicates and (row["key"] in self.index.keys or self.index.keys.add(row["key"])):
                return False
            path = tmp_path / f"failed-{row['key']}-{0 if deduplicates else os.getpid()}"
            if row["key"] % (100 if deduplicates else 5) == 4 and not path.exists():
                path.touch()
                raise ConnectionError("transient")
            return True

    rows = hr.from_items([0]).flat_map(lambda _: [{"key": key} for key in range(300)])

    assert sorted(run_job(rows.filter(Scorer, resources=resources))["key"]) == list(range(300))


@pytest.mark.parametrize("method", ["filter", "flat_map"])
def test_constructor_that_works_once_loses_no_row_to_hidden_state(run_job, tmp_path, method):
    class Deduplicator:
        def __init__(self):
            multiprocessing.set_start_method("spawn")
            self.get_keys = {"keys": set()}.get

        def __call__(self, row):
            if row["key"] in (keys := self.get_keys("keys")):
                return False if method == "filter" else []
            keys.add(row["key"])
            if row["key"] in (5, 12, 17) and not (path := tmp_path / str(row["key"])).exists():
                path.touch()
                raise ConnectionError("transient")
            return True if method == "filter" else [row]

    rows = hr.from_items([0]).flat_map(lambda _: [{"key": key} for key in range(20)])

    assert run_job(getattr(rows, method)(Deduplicator))["key"] == list(range(20))


@pytest.mark.parametrize("is_ordered", [False, True])
@pytest.mark.parametrize("state", ["module", "duration"])
def test_filter_does_not_restart_its_input_for_each_transient_error(
    run_job, module, tmp_path, state, is_ordered
):
    rows = build_long_input(tmp_path).filter(lambda row: row["key"] <= 30)
    if state == "module":
        rows = rows.filter(module.check_and_fail, fn_args=[tmp_path])
    else:
        rows = rows.filter(module.TimedFilter, fn_args=[tmp_path])

    run_job(rows.flat_map_groups(lambda group: group) if is_ordered else rows)

    assert (tmp_path / "attempts").read_text() == "x"


@pytest.mark.parametrize("first_key", [21, 25])
def test_filter_before_an_ordered_stage_that_fails_in_an_early_call_loses_no_row(
    run_job, module, tmp_path, first_key
):
    rows = hr.from_items([0]).flat_map(lambda _: [{"key": key} for key in range(first_key, 35)])
    rows = rows.filter(module.check_and_score, fn_args=[tmp_path, module.check_variable])

    assert 28 in run_job(rows.flat_map_groups(lambda group: group))["key"]
