"""A job that resumes does not undo what another writer has committed meanwhile."""

import shutil

import pytest
from deltalake import DeltaTable

import headrace as hr


@pytest.mark.parametrize(
    "recovery", ["restart", pytest.param("resubmission", marks=pytest.mark.slow)]
)
@pytest.mark.parametrize("writer", ["deletion", pytest.param("job", marks=pytest.mark.slow)])
def test_resumed_job_fails_without_a_commit(cluster, recovery, writer):
    cluster.add_worker()
    cluster.start_job()
    cluster.reader.close()
    cluster.coordinator.kill_processes()
    input_ids = list(cluster.reader.commit_times_s)
    if writer == "deletion":
        assert hr.delete_inputs(cluster.table_uri, input_ids) == len(input_ids)
    else:
        rows = hr.from_items([{"id": input_id} for input_id in input_ids], id_column="id")
        rows.map(lambda row: {"label": "later"}).write_delta(
            cluster.table_uri, on_change="reprocess"
        ).run()
    version = DeltaTable(cluster.table_uri).version()
    if recovery == "resubmission":
        shutil.rmtree(cluster.coordinator.directory / "state")

    cluster.coordinator.start_process()

    with pytest.raises(hr.JobFailedError, match="a newer job has taken over"):
        cluster.verify_job()
    assert DeltaTable(cluster.table_uri).version() == version
