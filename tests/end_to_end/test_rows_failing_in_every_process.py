"""A flat_map may get a row again only in a new process, where these rows fail again."""

import pytest

import headrace as hr

pytestmark = pytest.mark.slow


@pytest.fixture(scope="module")
def status(tmp_path_factory):
    tmp_path = tmp_path_factory.mktemp("job")
    failed_keys = set()

    def score_row(row):
        if row["key"] % 10 == 9 and row["key"] not in failed_keys:
            failed_keys.add(row["key"])
            raise ConnectionError("transient")
        yield row

    rows = hr.from_items([0]).flat_map(lambda _: [{"key": key} for key in range(50)])
    pipeline = rows.flat_map(score_row).write_delta(tmp_path / "table")
    with hr.LocalCluster(memory="1GiB", cpus=1) as cluster:
        return cluster.client.submit(pipeline).wait(45)


def test_job_ends_if_rows_of_its_only_input_fail_once_in_every_process(status):
    assert status.committed_count + status.error_count == 1


@pytest.mark.xfail(
    strict=True, reason="the process in which a call has failed may remember its row"
)
def test_rows_that_fail_once_in_every_process_are_stored(status):
    assert (status.row_count, status.error_count) == (50, 0)


def test_placeholder_of_an_invalid_row_is_not_stored(run_pipeline):
    """Like `score_row`, it raises once in each process, and then always gives the same row."""
    scores = {}

    def score_with_cache(row):
        if (key := row["key"]) not in scores:
            scores[key] = 0.0
            scores[key] += 1 / (key != (3, 9))
        yield {"score": scores[key]}

    rows = hr.from_items(range(4)).flat_map(lambda r: [{"key": (r["item"], i)} for i in range(12)])

    outputs, errors = run_pipeline(rows.flat_map(score_with_cache))

    assert list(errors) == ["3"]
    assert list(outputs.values()) == [[{"score": 1.0}] * 12] * 3
