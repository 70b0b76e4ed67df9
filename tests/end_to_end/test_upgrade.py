"""Jobs on a table of an earlier release, and jobs from another version of Python."""

import pytest
from msgspec.structs import replace

import headrace as hr
from headrace.protocol.fingerprint_components import STATE_PREFIX
from tests.support.service_value import ServiceValue


def build_spec(function, table_path, input_count=3, **options):
    inputs = hr.from_items([{"input_id": str(index)} for index in range(input_count)])
    return inputs.map(function, name="stage").write_delta(table_path, **options).build_job_spec()


def downgrade_spec(spec):
    """Return `spec` without the state digests and the observation of files."""
    stages = [
        replace(
            stage,
            fingerprint={k: v for k, v in stage.fingerprint.items() if STATE_PREFIX not in k},
            observes_files=False,
        )
        for stage in spec.stages
    ]
    return replace(spec, stages=stages)


@pytest.fixture
def run_spec(cluster):
    return lambda spec: cluster.client.submit_spec(spec).wait(60)


@pytest.mark.slow
def test_job_without_inputs_adopts_the_state_and_the_files_once(run_spec, tmp_path):
    table_path, weights_path = tmp_path / "table", tmp_path / "weights"
    weights_path.write_text("2")
    (service := ServiceValue(tmp_path / "service")).write_text("1")

    def build_stage(labels):
        return lambda row: {"x": len([weights_path.read_text(), service.read_text(), *labels])}

    stage = build_stage({"a": 1, "b": 2})
    run_spec(downgrade_spec(build_spec(stage, table_path)))

    status = run_spec(build_spec(stage, table_path))

    assert (status.committed_count, status.skipped_count, status.message) == (0, 3, "")
    service.delete()  # A second replay would fail, and report that in the job's message.
    assert run_spec(build_spec(stage, table_path)).message == ""
    service.write_text("1")
    with pytest.raises(hr.JobFailedError, match="differs in order of value labels"):
        run_spec(build_spec(build_stage({"b": 2, "a": 1}), table_path, 4))
    weights_path.write_text("3")
    with pytest.raises(hr.JobFailedError, match="weights, whose content is new"):
        run_spec(build_spec(stage, table_path, 4))


@pytest.mark.slow
def test_job_without_inputs_adopts_nothing_if_its_rows_differ(run_spec, tmp_path):
    table_path, weights_path = tmp_path / "table", tmp_path / "weights"
    weights_path.write_text("2")
    spec = build_spec(lambda row: {"x": weights_path.read_text()}, table_path)
    run_spec(downgrade_spec(spec))
    weights_path.write_text("3")

    assert "a replay has not reproduced its rows" in run_spec(spec).message
    weights_path.write_text("2")
    assert run_spec(spec).message == ""


@pytest.mark.slow
def test_job_from_another_python_version_fails_without_error_entries(cluster, tmp_path):
    spec = build_spec(lambda row: {"x": 1}, tmp_path / "table", max_error_rate=1)
    stages = [replace(stage, python_version="3.9") for stage in spec.stages]
    job = cluster.client.submit_spec(replace(spec, stages=stages))

    with pytest.raises(hr.JobFailedError, match=r"from Python 3\.9, .* submit the job again"):
        job.wait(60)
    assert job.get_status().error_count == 0
