"""The counts of a job whose manifest has another fingerprint after a restart."""

from contextlib import closing

from tests.support.table_runs import ERROR, TWO_ROWS, TableRun


def test_error_entries_count_towards_the_limit_if_positions_are_unchanged(tmp_path):
    versions = {"a": TWO_ROWS, "b": ERROR, "c": ERROR} | dict.fromkeys("defg", TWO_ROWS)
    with closing(TableRun(tmp_path, versions, job_id="job", limit=4)) as run:
        run.commit_inputs(3)

    with closing(TableRun(tmp_path, versions | {"h": TWO_ROWS}, job_id="job", limit=4)) as run:
        assert run.pending == [3]


def test_error_entries_count_towards_the_limit_if_positions_have_moved(tmp_path):
    versions = {"b": TWO_ROWS, "c": ERROR, "d": ERROR} | dict.fromkeys("efgh", TWO_ROWS)
    with closing(TableRun(tmp_path, versions, job_id="job", limit=4)) as run:
        run.commit_inputs(3)

    with closing(TableRun(tmp_path, {"a": TWO_ROWS} | versions, job_id="job", limit=4)) as run:
        assert run.pending == [0]
