"""Open bugs of the output table."""

import shutil

import numpy as np
import pytest

from headrace.errors import TableError
from headrace.table import data_files
from tests.support.table_runs import TWO_ROWS, assert_current, run_job
from tests.support.writer_driver import WriterFactory, write_files

VERSIONS = dict.fromkeys("abc", TWO_ROWS)


@pytest.mark.xfail(reason="the newer rows have no records", strict=True, raises=TableError)
def test_job_completes_a_copy_whose_records_are_older_than_its_log(tmp_path):
    table, backup, versions = tmp_path / "table", tmp_path / "backup", VERSIONS | {"d": TWO_ROWS}
    run_job(table, VERSIONS)
    shutil.copytree(table, backup)
    run_job(table, versions)
    shutil.copytree(table, backup, ignore=shutil.ignore_patterns("_headrace"), dirs_exist_ok=True)

    run_job(backup, versions)

    assert_current(backup, versions)


@pytest.mark.xfail(reason="Arrow decodes such a row whole", strict=True, raises=AssertionError)
def test_huge_row_inside_a_dict_that_gains_a_key_is_widened_page_by_page(tmp_path, monkeypatch):
    iterate_rows, batch_sizes = data_files.iterate_rows, []

    def record_batches(*arguments):
        for batch in iterate_rows(*arguments):
            batch_sizes.append(batch.nbytes)
            yield batch

    monkeypatch.setattr(data_files, "iterate_rows", record_batches)
    mask = np.ones(1 << 20, np.float32)
    with WriterFactory(tmp_path) as factory:
        write_files(factory, [[{"x": {"mask": mask}}]])

        write_files(factory, [[{"x": {"mask": [0.1], "score": 1}}]])

    assert max(batch_sizes, default=0) < mask.nbytes
