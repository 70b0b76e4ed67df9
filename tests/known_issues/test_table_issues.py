"""Open bugs of the output table."""

import pytest

from headrace.protocol.messages.outcome import unpack_input_ids
from headrace.protocol.messages.source import ItemSource
from headrace.table.commit.deletion import delete_inputs
from headrace.table.maintenance.vacuum import vacuum_table
from headrace.table.reading.inspection import TableSnapshot
from tests.support import table_runs
from tests.support.table_runs import TWO_ROWS, run_job

VERSIONS = dict.fromkeys("abc", TWO_ROWS)


@pytest.mark.xfail(reason="that job has no item versions", strict=True, raises=AssertionError)
def test_items_stay_current_after_a_job_of_release_477185e_has_resumed(tmp_path, monkeypatch):
    with monkeypatch.context() as patch:
        patch.setattr(table_runs, "ItemSource", lambda *columns: ItemSource(*columns[:3]))
        run_job(tmp_path, VERSIONS)

    assert run_job(tmp_path, VERSIONS).changed_count == 0


@pytest.mark.xfail(reason="the index is never rewritten", strict=True, raises=AssertionError)
def test_vacuum_erases_the_id_of_a_deleted_input(tmp_path):
    run_job(tmp_path, VERSIONS)
    delete_inputs(tmp_path, ["a"])

    vacuum_table(tmp_path, retention_hours=0)

    entries = TableSnapshot(tmp_path).chain.iterate_entries()
    assert not any("a" in unpack_input_ids(entry.packed_input_ids) for entry in entries)
