import contextlib
import os
import random
import select
import shutil
import subprocess
import sys
import tracemalloc
from concurrent.futures import ThreadPoolExecutor, wait

import numpy as np
import pytest
from pyroaring import BitMap

from headrace.batch.columns import Columns
from headrace.batch.sequence import extend_path
from headrace.protocol.messages.executor import BundleReplaced
from headrace.protocol.messages.outcome import unpack_input_ids
from headrace.storage.failures import StoreAccessError
from headrace.table.writing.writer import Attempt
from headrace.units import KIB, MIB
from tests.support.writer_driver import WriterFactory


@pytest.fixture
def factory(tmp_path):
    with WriterFactory(tmp_path) as factory:
        yield factory


def add_payload_segments(driver, attempt_id, indexes, *, is_whole=True, position=None):
    """Add one segment per index, each a row with 16 KiB of incompressible data."""
    for index in indexes:
        path = extend_path((), index, is_whole and index == indexes[-1])
        row = {"x": index, "payload": random.Random(index).randbytes(16 * KIB)}
        driver.add_segment(attempt_id, [row], path, position)


def split_segments(values, generator, path=()):
    """Yield the path and records of each segment in a random tree over `values`."""
    if len(path) == 3 or generator.random() < 0.3:
        if generator.random() < 0.5:
            yield path, [Columns(x=np.array(values))]
        else:
            yield path, [{"x": value} for value in values]
        return
    cuts = [0, *sorted(generator.choices(range(len(values) + 1), k=2)), len(values)]
    for index in range(3):
        child_path = extend_path(path, index, index == 2)
        yield from split_segments(values[cuts[index] : cuts[index + 1]], generator, child_path)


def rewrite_bundle(driver, bundle, conflicts):
    driver.writer.rewrite_bundle(bundle, BitMap(conflicts))
    [event] = driver.wait_for_events()
    assert event == BundleReplaced(bundle.bundle_id, event.bundle)
    return event.bundle


@pytest.mark.parametrize("seed", range(8))
def test_shuffled_segments_are_written_once_in_row_order_and_can_be_rewritten(factory, seed):
    generator = random.Random(seed)
    driver = factory.open_driver(buffer_limit_bytes=64 * KIB, file_limit_bytes=8 * KIB)
    row_counts = generator.choices([0, 1, 5, 40, 600], k=30)
    segments = [
        (position, records, path)
        for position, row_count in enumerate(row_counts)
        for path, records in split_segments(range(position, position + row_count), generator)
    ]
    generator.shuffle(segments)

    for segment in segments:
        driver.add_segment(*segment)
    driver.close_bundle(30)

    def check_bundle(bundle):
        expected_ids = [f"input-{position}" for position in bundle.positions]
        assert unpack_input_ids(bundle.packed_input_ids) == expected_ids
        for file, counts in zip(bundle.files, bundle.row_counts, strict=True):
            file_ids = [row["input_id"] for row in driver.read_file(file)]
            assert counts == list(map(file_ids.count, expected_ids))
        rows = sorted(
            driver.read_rows([bundle]), key=lambda row: expected_ids.index(row["input_id"])
        )
        assert rows == [
            {"input_id": f"input-{position}", "row_index": index, "x": position + index}
            for position in bundle.positions
            for index in range(row_counts[position])
        ]

    positions = [position for bundle in driver.bundles for position in bundle.positions]
    assert sorted(positions) == list(range(30))
    assert list(driver.scratch_directory.iterdir()) == []
    conflicts = BitMap(generator.sample(range(30), 10))
    for bundle in driver.bundles:
        replacement = rewrite_bundle(driver, bundle, conflicts)
        assert replacement.positions == bundle.positions - conflicts
        check_bundle(replacement)
        check_bundle(bundle)


def test_engine_columns_replace_user_columns(factory):
    driver = factory.open_driver()
    driver.write_inputs([[{"input_id": 5, "row_index": "a"}, {}]])
    assert driver.read_rows() == [{"input_id": "input-0", "row_index": index} for index in (0, 1)]


def test_inputs_without_rows_form_a_bundle_without_files(factory):
    driver = factory.open_driver()
    driver.writer.close_bundle()
    driver.write_inputs([[], [Columns(x=np.zeros(0))]])
    [bundle] = driver.bundles
    assert (list(bundle.positions), bundle.files, bundle.schema) == ([0, 1], [], None)


def test_bundle_closes_at_the_input_limit(factory):
    driver = factory.open_driver()
    for position in range(50_001):
        driver.add_segment(position, [{}])
    driver.wait_for_attempts(50_000)
    assert [bundle.positions for bundle in driver.bundles] == [BitMap(range(50_000))]


@pytest.mark.parametrize(("first_count", "second_count"), [(1, 2), (1, 20), (20, 1), (20, 21)])
def test_bundle_keeps_the_first_attempt_at_a_position(factory, first_count, second_count):
    driver = factory.open_driver(buffer_limit_bytes=MIB)
    add_payload_segments(driver, 1, range(first_count), position=0)
    add_payload_segments(driver, 2, range(second_count), position=0)
    driver.close_bundle(2)
    assert (len(driver.bundles), driver.errors) == (1, {})
    assert [row["x"] for row in driver.read_rows()] == list(range(first_count))


def test_second_attempt_is_kept_if_the_first_is_rejected(factory):
    driver = factory.open_driver()
    driver.add_segment(1, [{"x": object()}], position=0)
    driver.add_segment(2, [{"x": 2}], position=0)
    driver.close_bundle(2)
    assert list(driver.errors) == [1]
    assert [row["x"] for row in driver.read_rows()] == [2]


def test_first_bundles_close_without_a_request_and_double_in_size(factory):
    driver = factory.open_driver(buffer_limit_bytes=MIB)
    driver.write_inputs([[{"vector": np.ones((MIB + KIB) // 4, np.float32)}]] * 32)
    assert [len(bundle.positions) for bundle in driver.bundles] == [4, 8, 16, 4]


def test_input_far_larger_than_the_buffer_gets_its_own_files_in_one_bundle(factory):
    driver = factory.open_driver(buffer_limit_bytes=MIB, file_limit_bytes=8 * MIB)
    add_payload_segments(driver, 0, range(1))
    tracemalloc.start()
    add_payload_segments(driver, 1, range(2000))
    _, peak_bytes = tracemalloc.get_traced_memory()
    tracemalloc.stop()
    add_payload_segments(driver, 2, range(1))
    driver.close_bundle(3)

    assert peak_bytes < 1.5 * MIB
    layout = [(list(bundle.positions), len(bundle.files)) for bundle in driver.bundles]
    assert layout == [([0], 1), ([1], 4), ([2], 1)]
    assert [row["x"] for row in driver.read_rows()] == [0, *range(2000), 0]


def test_conflict_in_the_last_segment_of_a_spilled_attempt_leaves_no_rows(factory):
    driver = factory.open_driver(buffer_limit_bytes=MIB)
    add_payload_segments(driver, 0, range(1))
    add_payload_segments(driver, 1, range(100), is_whole=False)
    driver.add_segment(1, [{"x": "text"}], extend_path((), 100, True))
    driver.close_bundle(2)

    assert "'x' has type string" in str(driver.errors[1])
    assert [row["input_id"] for row in driver.read_rows()] == ["input-0"]
    assert list(driver.scratch_directory.iterdir()) == []


def test_scratch_limit_rejects_only_an_attempt_that_exceeds_it_alone(factory):
    driver = factory.open_driver(buffer_limit_bytes=64 * KIB, scratch_limit_bytes=MIB)
    add_payload_segments(driver, 0, range(200), is_whole=False)
    add_payload_segments(driver, 1, range(20))
    driver.close_bundle(2)

    assert "exceeds the scratch limit of 1.0 MiB" in str(driver.errors[0])
    assert [row["input_id"] for row in driver.read_rows()] == ["input-1"] * 20
    assert list(driver.scratch_directory.iterdir()) == []


def test_attempts_that_exceed_the_scratch_limit_together_run_in_turn(factory):
    driver = factory.open_driver(buffer_limit_bytes=64 * KIB, scratch_limit_bytes=MIB)
    add_payload_segments(driver, 0, range(55), is_whole=False)
    add_payload_segments(driver, 1, range(20))
    add_payload_segments(driver, 0, range(55, 58))
    driver.close_bundle(2)

    assert (driver.errors, driver.dropped_ids) == ({}, [1])
    assert [row["input_id"] for row in driver.read_rows()] == ["input-0"] * 58
    assert list(driver.scratch_directory.iterdir()) == []


def test_discarded_attempt_leaves_neither_spill_nor_schema(factory):
    driver = factory.open_driver(buffer_limit_bytes=64 * KIB)
    add_payload_segments(driver, 7, range(10), is_whole=False)
    [spill_path] = driver.scratch_directory.iterdir()
    assert spill_path.stat().st_mode & 0o777 == 0o600

    driver.writer.discard_attempts([7, 8])
    driver.write_inputs([[{"x": "text"}]])

    assert not spill_path.exists()
    assert driver.read_rows() == [{"input_id": "input-0", "row_index": 0, "x": "text"}]


def test_unusable_scratch_directory_blames_no_input(factory):
    driver = factory.open_driver(buffer_limit_bytes=64 * KIB)
    shutil.rmtree(driver.scratch_directory)
    with pytest.raises(StoreAccessError, match="scratch"):
        add_payload_segments(driver, 0, range(10))
    assert driver.writer.collect() == []


def test_rewrite_keeps_one_copy_of_a_repeated_manifest_row(factory):
    driver = factory.open_driver()
    for position in range(2):
        driver.writer.add_segment(position, position, "repeated", (), [{"x": 0}, {"x": 1}])
    driver.close_bundle(2)
    replacement = rewrite_bundle(driver, driver.bundles[0], [1])
    assert [row["x"] for row in driver.read_rows([replacement])] == [0, 1]


def test_rewrite_of_a_corrupt_or_missing_file_reports_no_bundle(factory):
    driver = factory.open_driver()
    driver.write_inputs([[{"x": 0}], [{"x": 1}]])
    [bundle] = driver.bundles
    driver.store.put(bundle.files[0].path, b"not a Parquet file")
    assert rewrite_bundle(driver, bundle, [0]) is None
    driver.store.delete([bundle.files[0].path])
    assert rewrite_bundle(driver, bundle, [0]) is None


def test_store_outage_blocks_the_caller_and_loses_nothing(factory, s3_uri, fault_proxy):
    driver = factory.open_driver(s3_uri, buffer_limit_bytes=64 * KIB, file_limit_bytes=32 * KIB)
    fault_proxy.is_down = True

    def add_inputs():
        for position in range(20):
            add_payload_segments(driver, position, range(2))

    with ThreadPoolExecutor(1) as pool:
        future = pool.submit(add_inputs)
        try:
            while not fault_proxy.fault_counts["dropped"] and not future.done():
                wait([future], timeout=0.01)
            assert wait([future], timeout=0.3).not_done
            assert len(list(driver.scratch_directory.iterdir())) <= 3
        finally:
            fault_proxy.is_down = False
        future.result()
    driver.close_bundle(20)

    assert len(driver.read_rows()) == 40


def test_missing_bucket_is_raised_from_collect(factory, s3_uri):
    driver = factory.open_driver(f"{s3_uri}-missing")
    driver.add_segment(0, [{"x": 0}])
    driver.writer.close_bundle()
    assert select.select([driver.writer], [], [], 60)[0]
    with pytest.raises(StoreAccessError):
        driver.writer.collect()


def test_writer_imports_no_unused_library(tmp_path):
    (tmp_path / "pandas.py").write_text("raise SystemExit('pandas was imported')")
    script = """
import pathlib, sys
from headrace.table.writing.writer import BundleWriter
writer = BundleWriter("table", epoch=1, schema=None, scratch_directory=pathlib.Path("scratch"),
                      scratch_limit_bytes=2**20, buffer_limit_bytes=2**20)
writer.add_segment(0, 0, "a", (), [{"x": [{"y": 1}, None]}, {"x": None}])
writer.close_bundle()
writer.close()
print({"pandas", "deltalake", "pyarrow.compute", "pyarrow.dataset"} & set(sys.modules))
"""
    output = subprocess.check_output([sys.executable, "-c", script], cwd=tmp_path, text=True)
    assert output == "set()\n"


def test_single_rows_are_written_once_and_rejected_individually(factory):
    driver = factory.open_driver()

    def add_rows(attempt_ids, positions, values):
        attempts = [Attempt(key, p, str(p)) for key, p in zip(attempt_ids, positions, strict=True)]
        driver.writer.add_single_rows(attempts, Columns(day=np.array(values, "datetime64[D]")))

    add_rows([1, 2, 3], [1, 2, 3], ["2001-01-01", "20002-01-01", "2003-01-01"])
    add_rows([4, 5], [3, 4], ["2003-01-01", "2004-01-01"])
    driver.close_bundle(5)

    rows = [(row["input_id"], row["row_index"], row["day"].year) for row in driver.read_rows()]
    assert rows == [("1", 0, 2001), ("3", 0, 2003), ("4", 0, 2004)]
    assert list(driver.errors) == [2]


def test_single_rows_that_are_nested_too_deeply_are_rejected(factory):
    driver = factory.open_driver()
    attempts = [Attempt(key, key, str(key)) for key in (1, 2)]

    driver.writer.add_single_rows(attempts, Columns(x=np.zeros((2, *[1] * 20))))
    driver.close_bundle(2)

    assert list(driver.errors) == [1, 2]


def test_files_that_await_upload_count_against_the_scratch_limit(factory, s3_uri):
    driver = factory.open_driver(s3_uri, buffer_limit_bytes=256 * KIB, scratch_limit_bytes=2 * MIB)
    peak_bytes = 0

    for attempt_id in range(300):
        driver.add_segment(attempt_id, [{"payload": os.urandom(16 * KIB)}])
        with contextlib.suppress(FileNotFoundError):
            sizes = [path.stat().st_size for path in driver.scratch_directory.iterdir()]
            peak_bytes = max(peak_bytes, sum(sizes))
    driver.close_bundle(300)

    assert 0 < peak_bytes <= 2 * MIB
