"""Exports that are killed, paused or concurrent, while the table changes."""

import itertools
import random
import shutil
from concurrent.futures import ThreadPoolExecutor
from functools import partial

import lance
import pytest
from deltalake import DeltaTable, Field

import headrace as hr
from headrace.table.maintenance.compaction import compact_table
from headrace.table.maintenance.vacuum import vacuum_table
from tests.support.exports import (
    FORMATS,
    VERSIONED_FORMATS,
    read_export,
    read_files,
    read_table,
    read_versions,
    run_with_crash,
    run_with_pause,
)
from tests.support.table_runs import THREE_ROWS, TWO_ROWS, TableRun, run_job

CHANGES = [
    *itertools.product(FORMATS, ["first", "addition", "deletion"]),
    *itertools.product(["lance", "iceberg", "parquet"], ["column"]),
    *itertools.product(["lance"], ["index", "indexed_column"]),
]


class History:
    """A table with the rows of each of its versions, and its export."""

    def __init__(self, directory, format_name):
        self.table, self.target = directory / "table", directory / "target"
        self.format_name = format_name
        self.rows_by_version = {}
        self.exported_versions = []

    def record_versions(self):
        for version in range(len(self.rows_by_version), DeltaTable(self.table).version() + 1):
            self.rows_by_version[version] = read_table(self.table, version)

    def run_job(self, versions):
        run_job(self.table, versions)
        self.record_versions()

    def delete_inputs(self, input_ids):
        hr.delete_inputs(self.table, input_ids)
        self.record_versions()

    def compact(self):
        compact_table(str(self.table))
        self.record_versions()

    def vacuum(self):
        vacuum_table(str(self.table), retention_hours=0)
        self.record_versions()

    def export(self):

        min_version = max(self.rows_by_version)
        result = hr.export_table(self.table, self.target, self.format_name)
        assert result.table_version >= min_version
        self.exported_versions.append(result.table_version)

    def check_export(self):
        expected_rows = self.rows_by_version[max(self.exported_versions)]
        assert read_export(self.target, self.format_name) == expected_rows
        if self.format_name in VERSIONED_FORMATS:
            for version, rows in read_versions(self.target, self.format_name):
                assert rows == self.rows_by_version[version]

    def export_and_check(self):
        self.export()
        self.check_export()

    def assert_erased(self, input_id):
        files = read_files(self.target)
        assert [path for path, data in files.items() if input_id.encode() in data] == []


def iterate_attempts(tmp_path, format_name, change):
    """Yield each operation index with a history whose next export has `change` to follow."""
    directory, backup = tmp_path / "history", tmp_path / "backup"
    history = History(directory, format_name)
    history.run_job(dict.fromkeys(["a", "b", "withdrawn", "c"], TWO_ROWS))
    if change != "first":
        history.export()
    if change == "addition":
        history.run_job({"d": TWO_ROWS})
    elif change.endswith("column"):
        if change == "indexed_column":
            lance.dataset(history.target).create_scalar_index("input_id", "BTREE")
        DeltaTable(history.table).alter.add_columns(Field("added", "long"))
        history.run_job({"d": TWO_ROWS})
    elif change != "first":
        if change == "index":
            lance.dataset(history.target).create_scalar_index("input_id", "BTREE")
        history.delete_inputs(["a"])
    shutil.copytree(directory, backup)
    rows_by_version = history.rows_by_version
    for index in itertools.count():
        shutil.rmtree(directory)
        shutil.copytree(backup, directory)
        history.rows_by_version, history.exported_versions = dict(rows_by_version), []
        yield index, history


@pytest.mark.slow
@pytest.mark.parametrize(("format_name", "change"), CHANGES)
def test_export_resumes_after_a_crash_at_each_operation(tmp_path, format_name, change):
    for index, history in iterate_attempts(tmp_path, format_name, change):
        if not run_with_crash(history.export, index):
            break
        if change != "first" and format_name in VERSIONED_FORMATS:
            assert read_export(history.target, format_name) in history.rows_by_version.values()
        history.delete_inputs(["withdrawn"])
        history.export_and_check()
        history.assert_erased("withdrawn")
    assert index > 10


@pytest.mark.slow
@pytest.mark.parametrize(("format_name", "change"), CHANGES)
@pytest.mark.parametrize("rival", ["export", "deletion", "vacuum"])
def test_export_is_right_after_a_pause_at_each_operation(tmp_path, format_name, change, rival):
    def run_rival(history):
        if rival != "vacuum":
            history.export_and_check()
        if rival != "export":
            # Without "d", the files can be those from which the paused export has started.
            history.delete_inputs(["d"] if change == "addition" else ["withdrawn"])
            history.vacuum()
        if rival == "deletion":
            history.export_and_check()

    for index, history in iterate_attempts(tmp_path, format_name, change):
        if not run_with_pause(history.export, index, partial(run_rival, history)):
            break
        history.check_export()
        if rival == "deletion":
            expected_rows = history.rows_by_version[max(history.rows_by_version)]
            assert read_export(history.target, format_name) == expected_rows
            if change != "addition":
                history.assert_erased("withdrawn")
    assert index > 10


@pytest.mark.slow
def test_concurrent_exports_rebuild_all_indexes_and_leave_no_deleted_id(tmp_path):
    history, input_ids = History(tmp_path, "lance"), [f"withdrawn-{index}" for index in range(4)]
    history.run_job(dict.fromkeys([*input_ids, "kept"], TWO_ROWS))
    history.export()
    for index in range(5):
        lance.dataset(history.target).create_scalar_index("input_id", "BTREE", f"index_{index}")
    # As a killed export leaves it.
    shutil.copytree(min(history.target.glob("_indices/*")), history.target / "_indices/uncommitted")

    for input_id in input_ids:
        history.delete_inputs([input_id])
        with ThreadPoolExecutor(2) as pool:
            for future in [pool.submit(history.export) for _ in range(2)]:
                future.result()

        history.check_export()
        history.assert_erased(input_id)
    assert lance.dataset(history.target).count_rows("input_id = 'kept'") == 2


@pytest.mark.parametrize("format_name", FORMATS)
def test_export_keeps_the_copies_of_one_that_was_interrupted(tmp_path, format_name):
    history = History(tmp_path, format_name)
    history.run_job(dict.fromkeys("abcdefghi", TWO_ROWS))

    def interrupt(count, _):
        if count == 2:
            raise KeyboardInterrupt

    with pytest.raises(KeyboardInterrupt):
        hr.export_table(history.table, history.target, format_name, on_progress=interrupt)
    progress = []
    hr.export_table(
        history.table, history.target, format_name, on_progress=lambda *item: progress.append(item)
    )

    assert progress[0][0] >= 2
    assert progress[-1] == (3, 3)
    history.export_and_check()


@pytest.mark.parametrize("format_name", FORMATS)
def test_export_during_a_job_has_its_committed_inputs(tmp_path, format_name):
    history = History(tmp_path, format_name)
    job = TableRun(history.table, dict.fromkeys("abcd", THREE_ROWS))
    job.commit_inputs(2)
    history.record_versions()

    history.export_and_check()

    assert {row["input_id"] for row in read_export(history.target, format_name)} == {"a", "b"}
    job.finish()
    history.record_versions()
    history.export_and_check()


@pytest.mark.slow
@pytest.mark.parametrize("format_name", FORMATS)
@pytest.mark.parametrize("seed", range(5))
def test_each_export_equals_one_delta_version_in_a_random_history(tmp_path, format_name, seed):
    generator, history = random.Random(seed), History(tmp_path, format_name)
    input_ids = [f"clip-{index}" for index in range(20)]

    def change_table():
        selected_ids = generator.sample(input_ids, generator.randint(1, 8))
        versions = {input_id: generator.randint(1, 6) for input_id in selected_ids}
        actions = [
            partial(history.run_job, versions),
            partial(history.delete_inputs, selected_ids),
            history.compact,
            history.vacuum,
        ]
        generator.choices(actions, [4, 2, 1, 2])[0]()

    def change_and_export():
        change_table()
        history.export_and_check()

    def export_concurrently():
        with ThreadPoolExecutor(3) as pool:
            for future in [pool.submit(history.export) for _ in range(3)]:
                future.result()

    history.run_job(dict.fromkeys(input_ids[:10], TWO_ROWS))
    for _ in range(25):
        change_table()
        operation_index = generator.randrange(50)
        match generator.choice(["plain", "crash", "pause", "concurrent"]):
            case "plain":
                history.export()
            case "crash" if run_with_crash(history.export, operation_index):
                continue
            case "pause":
                action = generator.choice([change_table, change_and_export])
                run_with_pause(history.export, operation_index, action)
            case "concurrent":
                export_concurrently()
        history.check_export()
