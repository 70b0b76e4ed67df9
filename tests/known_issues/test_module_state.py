import importlib
import sys
from contextlib import suppress
from functools import partial

import pytest

from headrace.executor.instances import StaleExecutorError
from headrace.protocol.messages.job import StageSpec
from tests.executor.test_instances import module, open_chain  # noqa: F401
from tests.support.expected_failures import build_xfail_param


@pytest.mark.xfail(strict=True, reason="a count per key looks like a count of calls")
def test_limit_per_key_in_a_module_counts_no_failed_call(module, tmp_path):  # noqa: F811
    counter_class, marker_path = module.ClassAttribute, tmp_path / "failed"

    def limit_rows(row):
        counter_class()(row)
        if counter_class.counts[row["key"]] == 2 and not marker_path.exists():
            marker_path.touch()
            raise ConnectionError
        return counter_class.counts[row["key"]] <= 3

    with open_chain(lambda rows: rows.flat_map(lambda row: [row]).filter(limit_rows)) as run:
        assert run(1, 0, [1] * 4) == [1] * 3


@pytest.mark.xfail(strict=True, reason="a filter that is constructed once repeats its own call")
def test_limit_per_key_in_the_only_instance_counts_no_failed_call(tmp_path, monkeypatch):
    monkeypatch.setattr(
        "headrace.pipeline.builder.StageSpec", partial(StageSpec, is_constructed_once=True)
    )

    class Limiter:
        def __init__(self):
            self.count = 0

        def __call__(self, _row):
            self.count += 1
            if not (path := tmp_path / "failed").exists():
                path.touch()
                raise ConnectionError
            return self.count <= 3

    with open_chain(lambda rows: rows.flat_map(lambda row: [row]).filter(Limiter)) as run:
        assert run(1, 0, [1] * 4) == [1] * 3


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="only numbers are compared")
@pytest.mark.parametrize("resources", [None, {"gpu": 1}])
@pytest.mark.parametrize("kind", ["text", "native"])
def test_second_construction_changes_no_decision(module, tmp_path, kind, resources):  # noqa: F811
    source = f"""
import itertools, pathlib
PREFIX, COUNTER = "", itertools.count(1)
class Labeler:
    def __init__(self, kind):
        global PREFIX
        PREFIX += "x"
        self.label = PREFIX if kind == "text" else "x" * next(COUNTER)
    def __call__(self, row):
        self.last_key = row["key"]
        if row["key"] == 2 and not (path := pathlib.Path({str(tmp_path / "failed")!r})).exists():
            path.touch()
            raise ConnectionError
        return self.label == "x"
"""
    (tmp_path / "local_filters.py").write_text(source)
    stage_class = importlib.reload(module).Labeler

    def build_stages(rows):
        rows = rows.flat_map(lambda row: [row])
        return rows.filter(stage_class, fn_constructor_args=[kind], resources=resources)

    with open_chain(build_stages) as run:
        assert run(1, 0, [1, 2, 3]) == [1, 2, 3]


HIDDEN_STATE_MODULE = """
import queue
import numpy as np
KEYS, QUEUE = set(), queue.Queue()
SMALL_BITMAP, LARGE_BITMAP = np.zeros(1 << 20, bool), np.zeros(1 + (1 << 20), bool)
FEW_BUCKETS, MANY_BUCKETS = ([set() for _ in range(count)] for count in (32, 64))
def add_key(keys, key):
    return key not in keys and not keys.add(key)
def set_bit(bitmap, key):
    was_set, bitmap[key] = bitmap[key], True
    return not was_set
def check_set(row): return add_key(KEYS, row["key"])
def check_queue(row): return row["key"] not in QUEUE.queue and not QUEUE.put(row["key"])
def check_small_bitmap(row): return set_bit(SMALL_BITMAP, row["key"])
def check_large_bitmap(row): return set_bit(LARGE_BITMAP, row["key"])
def check_few_buckets(row): return add_key(FEW_BUCKETS[row["key"]], row["key"])
def check_many_buckets(row): return add_key(MANY_BUCKETS[row["key"]], row["key"])
"""


def assert_restart_keeps_rows(function):
    """A second attempt must get the rows of the first, or a new executor."""
    with open_chain(lambda rows: rows.filter(function)) as run:
        assert run(1, 0, [1, 2, 2]) == [1, 2]
        with suppress(StaleExecutorError):
            assert run(2, 0, [1, 2, 2]) == [1, 2]


@pytest.mark.parametrize(
    "name",
    [
        "check_set",
        build_xfail_param(
            "check_queue", reason="a library's object without a length is not described"
        ),
        "check_small_bitmap",
        build_xfail_param("check_large_bitmap", reason="a buffer above 1 MiB is not described"),
        "check_few_buckets",
        build_xfail_param("check_many_buckets", reason="only the latest 32 items are described"),
    ],
)
def test_restarted_input_loses_no_row_to_seen_keys_in_a_module(module, tmp_path, name):  # noqa: F811
    (tmp_path / "local_filters.py").write_text(HIDDEN_STATE_MODULE)

    assert_restart_keeps_rows(getattr(importlib.reload(module), name))


@pytest.mark.parametrize(
    "module_name",
    [
        "package_keys",
        build_xfail_param("package_filters", reason="calls into other modules are not followed"),
    ],
)
def test_restarted_input_loses_no_row_to_seen_keys_in_a_package(tmp_path, monkeypatch, module_name):
    (directory := tmp_path / "site-packages").mkdir()
    (directory / "package_keys.py").write_text(
        "KEYS = set()\n"
        "def check_key(row): return row['key'] not in KEYS and not KEYS.add(row['key'])\n"
    )
    (directory / "package_filters.py").write_text(
        "import package_keys\ndef check_key(row): return package_keys.check_key(row)\n"
    )
    monkeypatch.syspath_prepend(directory)
    for name in ("package_keys", "package_filters"):
        monkeypatch.delitem(sys.modules, name, raising=False)

    assert_restart_keeps_rows(importlib.import_module(module_name).check_key)


@pytest.mark.parametrize(
    "failing_key",
    [None, build_xfail_param(5, reason="a repeated call that gives any row is not suspected")],
)
def test_flat_map_that_fails_after_recording_keys_loses_no_row(module, tmp_path, failing_key):  # noqa: F811
    def list_new_keys(row):
        keys = []
        for key in (2 * row["key"], 2 * row["key"] + 1):
            if key == failing_key and not (path := tmp_path / "failed").exists():
                path.touch()
                raise ConnectionError
            keys += [key] * module.check_variable({"key": key})
        return [{"key": key} for key in keys]

    with open_chain(lambda rows: rows.flat_map(lambda row: [row]).flat_map(list_new_keys)) as run:
        assert run(1, 0, range(4)) == list(range(8))
