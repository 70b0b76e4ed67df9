"""An unchanged pipeline's refusal."""

import pytest

import headrace as hr

pytestmark = pytest.mark.slow


@pytest.fixture
def run_job(tmp_path):
    with hr.LocalCluster(memory="768MiB", cpus=1) as cluster:
        yield lambda rows: cluster.client.submit(rows.write_delta(tmp_path / "table")).wait(60)


@pytest.mark.xfail(
    strict=True, raises=hr.JobFailedError, reason="a replayed input keeps its duplicate rows"
)
def test_unchanged_deduplicating_filter_is_accepted(run_job):
    seen_keys = set()

    def is_new_key(row):
        return row["item"] // 100 not in seen_keys and not seen_keys.add(row["item"] // 100)

    run_job(hr.from_items(range(8)).filter(is_new_key, max_concurrency=1))
    status = run_job(hr.from_items(range(9)).filter(is_new_key, max_concurrency=1))

    assert status.committed_count == 1
