"""Open bugs of the output table."""

import pytest

from headrace.protocol.messages.source import ItemSource
from tests.support import table_runs
from tests.support.table_runs import TWO_ROWS, run_job

VERSIONS = dict.fromkeys("abc", TWO_ROWS)


@pytest.mark.xfail(reason="that job has no item versions", strict=True, raises=AssertionError)
def test_items_stay_current_after_a_job_of_release_477185e_has_resumed(tmp_path, monkeypatch):
    with monkeypatch.context() as patch:
        patch.setattr(table_runs, "ItemSource", lambda *columns: ItemSource(*columns[:3]))
        run_job(tmp_path, VERSIONS)

    assert run_job(tmp_path, VERSIONS).changed_count == 0
