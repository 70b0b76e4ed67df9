"""A stage that remembers rows of one input loses none, wherever in its process it keeps them."""

import importlib
import itertools
import os
import signal
import socket
import subprocess
import sys
import threading
import time

import numpy as np
import pytest

import headrace as hr
from headrace.units import MIB
from tests.end_to_end.test_stage_processes import read_columns
from tests.support.service_value import ServiceValue

pytestmark = pytest.mark.slow

MODULE = """
import collections, multiprocessing, os, pathlib, queue, sqlite3
import numpy as np
QUEUE, BITMAP, BUCKETS = queue.Queue(), np.zeros(2 << 20, bool), [set() for _ in range(64)]
COUNTS, LAST_KEY, PREFIX = collections.Counter(), None, ""

def fail_once(directory, row, site):
    if row["fault"] == site and row["key"] == 3 and not (directory / "failed").exists():
        (directory / "failed").touch()
        raise ConnectionError("transient")

class Base:
    def __init__(self, directory):
        self.directory = directory
        self.set_up()
    def set_up(self):
        pass
    def __call__(self, row):
        is_kept = self.check_key(row["key"])
        fail_once(self.directory, row, "call")
        return is_kept

class LibraryObject(Base):
    def check_key(self, key):
        return key not in QUEUE.queue and not QUEUE.put(key)
class LargeBuffer(Base):
    def check_key(self, key):
        was_set, BITMAP[key] = BITMAP[key], True
        return not was_set
class ManyBuckets(Base):
    def check_key(self, key):
        return key not in BUCKETS[key] and not BUCKETS[key].add(key)
class LimitPerKey(Base):
    def check_key(self, key):
        COUNTS["all"] += 1
        return COUNTS["all"] <= 8
class LastKey(Base):
    def check_key(self, key):
        global LAST_KEY
        previous_key, LAST_KEY = LAST_KEY, key
        return previous_key != key
class ProcessDatabase(Base):
    def set_up(self):
        self.database = sqlite3.connect(self.directory / f"{os.getpid()}.db", isolation_level=None)
        self.database.execute("create table if not exists keys(key primary key)")
    def check_key(self, key):
        return bool(self.database.execute("insert or ignore into keys values (?)", [key]).rowcount)
class AppendingConstructor(Base):
    def set_up(self):
        with (path := self.directory / f"{os.getpid()}.txt").open("a") as file:
            file.write("x")
        self.label, self.keys = path.read_text(), set()
    def check_key(self, key):
        return self.label == "x" and key not in self.keys and not self.keys.add(key)
class EnvironmentConstructor(Base):
    def set_up(self):
        self.label = os.environ["STAGE_LABEL"] = os.environ.get("STAGE_LABEL", "") + "x"
    def check_key(self, key):
        self.last_key = key
        return self.label == "x"
class SingleConstruction(Base):
    def set_up(self):
        multiprocessing.set_start_method("spawn")
        self.count = 0
    def check_key(self, key):
        self.count += 1
        return self.count <= 8
class ClassAttribute(Base):
    def check_key(self, key):
        keys = getattr(type(self), "keys", frozenset())
        type(self).keys = keys | {key}
        return key not in keys
class DuplicateAssertion(Base):
    def check_key(self, key):
        assert key not in BUCKETS[0]
        return not BUCKETS[0].add(key)
"""
CLASS_NAMES = [
    *("LibraryObject", "LargeBuffer", "ManyBuckets", "LimitPerKey", "LastKey", "ProcessDatabase"),
    *("AppendingConstructor", "EnvironmentConstructor", "SingleConstruction", "ClassAttribute"),
    "DuplicateAssertion",
]


@pytest.fixture(scope="module")
def cluster():
    with hr.LocalCluster(memory="1GiB", cpus=1, resources={"slot": 1}) as cluster:
        yield cluster


@pytest.fixture
def module(tmp_path, monkeypatch):
    (tmp_path / "local_filters.py").write_text(MODULE)
    monkeypatch.syspath_prepend(tmp_path)
    yield importlib.import_module("local_filters")
    del sys.modules["local_filters"]


@pytest.fixture
def run_job(cluster, tmp_path):
    """Return a function that returns the sorted keys in the table."""

    def run_job(rows, error_count=0, on_log=lambda _: None):
        job = cluster.client.submit(rows.write_delta(tmp_path / "table"))
        assert job.wait(120, on_log=on_log).error_count == error_count
        return sorted(read_columns(tmp_path / "table")["key"])

    return run_job


def fail_once(path):
    if not path.exists():
        path.touch()
        raise ConnectionError("transient")


def record_event(path):
    with path.open("a") as file:
        file.write("x")


def build_rows(directory, input_count=1, row_count=8):
    """Return rows with distinct keys. The file `attempts` gets a character for each attempt."""

    def generate_rows(row):
        record_event(directory / "attempts")
        return [{"key": row_count * row["item"] + index} for index in range(row_count)]

    return hr.from_items(range(input_count)).flat_map(generate_rows)


@pytest.mark.parametrize("is_ordered", [False, True], ids=["unordered", "ordered"])
@pytest.mark.parametrize("fault", ["call", "restart"])
@pytest.mark.parametrize("name", CLASS_NAMES)
def test_filter_keeps_all_rows(run_job, module, tmp_path, name, fault, is_ordered):
    def generate_rows(_row):
        for key in range(8):
            yield (row := {"key": key, "fault": fault})
            module.fail_once(tmp_path, row, "restart")

    rows = hr.from_items([0]).flat_map(generate_rows)
    rows = rows.filter(getattr(module, name), fn_constructor_args=[tmp_path])

    keys = run_job(rows.flat_map_groups(lambda group: group) if is_ordered else rows)

    assert keys == list(range(8))


def test_restarted_input_loses_no_row_to_seen_keys_in_a_package(run_job, tmp_path):
    def is_new_key(row):
        keys = vars(importlib.import_module("numpy")).setdefault("seen_keys", set())
        return row["key"] not in keys and not keys.add(row["key"])

    def fail_at_end(group):
        yield from group
        fail_once(tmp_path / "failed")

    assert run_job(build_rows(tmp_path).filter(is_new_key).flat_map_groups(fail_at_end)) == [
        *range(8)
    ]


@pytest.mark.parametrize("failure_count", [1, 2])
def test_flat_map_that_fails_after_recording_keys_loses_no_row(run_job, tmp_path, failure_count):
    seen_keys = set()

    def list_new_keys(row):
        rows = []
        for key in (2 * row["key"], 2 * row["key"] + 1):
            for index in range(failure_count * (key == 5)):
                fail_once(tmp_path / f"failed-{index}")
            rows += [{"key": key}] * (key not in seen_keys)
            seen_keys.add(key)
        return rows

    assert run_job(build_rows(tmp_path).flat_map(list_new_keys)) == list(range(16))
    assert (tmp_path / "attempts").read_text() == "x"


def test_limit_per_key_counts_no_failed_call(run_job, tmp_path):
    keys = []

    def limit_rows(row):
        keys.append(row["key"] // 4)
        if row["key"] % 4 == 1:
            fail_once(tmp_path / f"failed-{row['key']}")
        return keys.count(row["key"] // 4) <= 3

    assert run_job(build_rows(tmp_path).filter(limit_rows)) == [0, 1, 2, 4, 5, 6]


@pytest.mark.parametrize("method", ["filter", "flat_map"])
def test_row_that_is_recorded_and_then_invalid_gets_an_entry(run_job, tmp_path, method):
    class InvalidRowError(Exception):
        def __init__(self, key, lock):  # It cannot be unpickled.
            super().__init__(f"key {key} is invalid")
            self.lock = lock

    seen_keys = set()

    def check_row(row):
        if row["key"] in seen_keys or seen_keys.add(row["key"]):
            return []
        if row["key"] == 0:
            raise InvalidRowError(row["key"], threading.Lock())
        return [row]

    keys = run_job(getattr(build_rows(tmp_path, 20, 1), method)(check_row), error_count=1)

    assert keys == list(range(1, 20))
    entries = read_columns(tmp_path / "table" / "_errors")
    assert (entries["error_type"], entries["message"]) == (
        ["InvalidRowError"],
        ["key 0 is invalid"],
    )
    assert "in check_row" in entries["traceback"][0]
    assert "headrace/executor" not in entries["traceback"][0]


def test_entry_of_a_repeated_call_has_the_stderr_of_its_subprocess(cluster, tmp_path):
    def check_row(row):
        return subprocess.run(["sh", "-c", "echo $((6 * 7)) errors >&2; exit 1"], check=True)

    pipeline = build_rows(tmp_path).filter(check_row).write_delta(tmp_path / "t", max_error_rate=1)
    cluster.client.submit(pipeline).wait(120, on_log=lambda _: None)

    assert "42 errors" in read_columns(tmp_path / "t" / "_errors")["traceback"][0]


def test_model_with_a_cache_and_a_native_client_is_loaded_twice(run_job, tmp_path):
    class Model:
        def __init__(self):
            record_event(tmp_path / "loads")
            self.client, self.cache = itertools.repeat("response"), {}

        def __call__(self, row):
            self.cache[row["key"]] = next(self.client)
            fail_once(tmp_path / f"failed-{row['key']}")
            return row["key"] % 2

    rows = build_rows(tmp_path, row_count=20).filter(Model, resources={"slot": 1})

    assert run_job(rows) == list(range(1, 20, 2))
    assert (tmp_path / "loads").read_text() == "xx"


def test_invalid_inputs_load_no_model_again(run_job, tmp_path):
    class Decoder:
        def __init__(self):
            record_event(tmp_path / "loads")

        def __call__(self, row):
            if row["item"] in (30, 35):
                raise ValueError("damaged")
            return [{"key": row["item"]}]

    rows = hr.from_items(range(40)).flat_map(Decoder, resources={"slot": 1})

    assert len(run_job(rows, error_count=2)) == 38
    # The second load checks the stage, if an invalid input was the executor's first.
    assert (tmp_path / "loads").read_text() in ("x", "xx")


def test_repeated_call_prints_to_the_log_and_has_its_own_timeout(run_job, tmp_path):
    class SlowStarter:
        def __init__(self):
            time.sleep(3 * (tmp_path / "failed").exists())

        def __call__(self, row):
            fail_once(tmp_path / "failed")
            print("called with", row["key"])
            return True

    records = []
    run_job(build_rows(tmp_path).filter(SlowStarter, timeout_s=2), on_log=records.append)

    assert "called with 0" in [record.text for record in records]
    assert (tmp_path / "attempts").read_text() == "x"


@pytest.mark.parametrize("fault", ["exit", "signal", "hang"])
def test_fault_of_a_repeated_call_restarts_the_input(run_job, tmp_path, fault):
    def check_row(row):
        if row["key"] == 3:
            fail_once(tmp_path / "failed")
            if not (path := tmp_path / "crashed").exists():
                path.touch()
                time.sleep(600 * (fault == "hang"))
                os._exit(3) if fault == "exit" else signal.raise_signal(signal.SIGSEGV)
        return True

    assert run_job(build_rows(tmp_path).filter(check_row, timeout_s=3)) == list(range(8))
    assert (tmp_path / "attempts").read_text() == "xx"


@pytest.mark.parametrize("obstacle", ["memory", "address"])
def test_input_restarts_if_no_second_process_can_run_the_stage(run_job, tmp_path, obstacle):
    class Deduplicator:
        def __init__(self):
            self.keys = set()
            if obstacle == "memory":
                self.weights = np.ones(480 * MIB, np.uint8)
            else:
                self.server = socket.socket(socket.AF_UNIX)
                self.server.bind(f"\0{hash(tmp_path)}")

        def __call__(self, row):
            is_new = row["key"] not in self.keys and not self.keys.add(row["key"])
            if row["key"] == 3:
                fail_once(tmp_path / "failed")
            return is_new

    assert run_job(build_rows(tmp_path).filter(Deduplicator)) == list(range(8))
    assert (tmp_path / "attempts").read_text() == "xxx"  # The second one is the dry run.


class FallbackStage:
    backend = "primary"

    def __init__(self, min_key=0):
        self.min_key = min_key

    def __call__(self, row):
        if self.backend == "primary":
            self.backend = "fallback"
            raise ConnectionError("the primary backend is down")
        return [row] * (row["key"] % 8 >= self.min_key)


def test_filter_that_switches_to_a_fallback_keeps_its_first_row(run_job, tmp_path):
    assert run_job(build_rows(tmp_path, 3).filter(FallbackStage)) == list(range(24))


@pytest.mark.parametrize("case", ["filter", "flat_map", "first_stage"])
def test_stage_whose_first_call_fails_in_every_process_fails_the_job(run_job, tmp_path, case):
    stage = FallbackStage()
    rows = {
        "filter": build_rows(tmp_path, 20).filter(FallbackStage, fn_constructor_args=[1]),
        "flat_map": build_rows(tmp_path, 20).flat_map(lambda row: stage(row)),
        "first_stage": hr.from_items([{"key": key} for key in range(20)]).flat_map(FallbackStage),
    }[case]

    with pytest.raises(hr.JobFailedError, match=r"backend is down\) at its first call in 8 new"):
        run_job(rows)


def test_replay_gets_a_process_that_has_not_had_its_input(run_job, tmp_path):
    class Deduplicator:
        def __init__(self):
            self.keys = set()

        def __call__(self, row):
            row["noise"] = np.random.default_rng().random()  # Replay then runs a second time.
            return row["key"] not in self.keys and not self.keys.add(row["key"])

    for input_count in (5, 10):
        keys = run_job(build_rows(tmp_path, input_count).filter(Deduplicator))

    assert keys == list(range(80))


def test_another_number_of_rows_is_refused_behind_a_deduplicating_filter(tmp_path):
    """In a used process, the repetition would drop all rows, and their number would look random."""
    (weights := ServiceValue(tmp_path / "weights")).write_text("2")

    class Deduplicator:
        def __init__(self):
            self.keys = set()

        def __call__(self, row):
            return row["key"] not in self.keys and not self.keys.add(row["key"])

    def run_job(input_count):
        rows = hr.from_items([{"key": key} for key in range(input_count)]).filter(Deduplicator)
        rows = rows.flat_map(lambda row: [row] * int(weights.read_text()))
        rows.write_delta(tmp_path / "table").run(memory="768MiB", cpus=1)

    run_job(5)
    weights.write_text("3")

    with pytest.raises(hr.JobFailedError, match="has 3 rows, not 2"):
        run_job(10)


def test_row_that_fails_once_in_every_process_gives_only_its_input_an_entry(tmp_path):
    failed_keys = set()

    def score_row(row):
        if row["key"] == (0, 9) and not failed_keys:
            failed_keys.add(row["key"])
            raise ValueError("only the first time")
        yield {"score": row["key"][1]}

    rows = hr.from_items(range(4)).flat_map(lambda r: [{"key": (r["item"], i)} for i in range(20)])
    status = rows.flat_map(score_row).write_delta(tmp_path / "table").run(memory="1GiB", cpus=1)

    assert (status.committed_count, status.row_count, status.error_count) == (3, 60, 1)
