"""A job with `on_change="keep"` and no new inputs adopts the files that the stages read now."""

import pytest

import headrace as hr
from tests.support.node_processes import TIMEOUT_S
from tests.support.service_value import ServiceValue

pytestmark = pytest.mark.slow


@pytest.fixture(scope="module")
def cluster():
    with hr.LocalCluster(memory="768MiB", cpus=1) as cluster:
        yield cluster


@pytest.fixture(params=["constructor", "call"])
def run_job(request, cluster, tmp_path):
    class Scorer:
        def __init__(self):
            self.text = path.read_text() if is_eager else None

        def __call__(self, row):
            return {"weight": float(self.text or path.read_text()) * float(service.read_text())}

    def run_job(count, text, **options):
        path.write_text(text)
        rows = hr.from_items(range(count)).map(Scorer)
        pipeline = rows.write_delta(tmp_path / "table", **options)
        return cluster.client.submit(pipeline).wait(TIMEOUT_S).committed_count

    path, is_eager = tmp_path / "weights", request.param == "constructor"
    (service := ServiceValue(tmp_path / "service")).write_text("1")
    run_job(2, "1")
    return run_job


@pytest.mark.parametrize(("text", "version"), [("1.0", ""), ("5", ""), ("5", "2")])
def test_next_job_accepts_only_the_adopted_file(run_job, text, version):
    assert run_job(2, text, on_change="keep", version=version) == 0

    for other_text in ("1", "1.01"):
        with pytest.raises(hr.JobFailedError, match="reads the file"):
            run_job(3, other_text, version=version)
    assert run_job(3, text, version=version) == 1


def test_second_keep_adopts_another_file_and_reprocess_replaces_the_rows(run_job):
    assert [run_job(2, text, on_change="keep") for text in ("1.01", "1.02")] == [0, 0]

    assert run_job(3, "1.02") == 1
    assert run_job(3, "1.02", on_change="reprocess") == 2


def test_keep_of_unchanged_files_does_not_disable_the_next_replay(run_job, tmp_path):
    run_job(2, "1", on_change="keep")
    ServiceValue(tmp_path / "service").write_text("2")

    with pytest.raises(hr.JobFailedError, match="column 'weight'"):
        run_job(3, "1")
