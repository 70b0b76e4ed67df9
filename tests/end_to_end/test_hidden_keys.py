"""Only the submitting client shows a dict's key that the stage's code does not spell."""

import pytest

import headrace as hr


def test_refusal_names_the_key_that_nothing_stores(cluster, tmp_path):
    def submit_job(config, **options):
        rows = hr.from_items([{"n": 1}]).map(lambda row: {"x": len(config)}, name="stage")
        return cluster.client.submit(rows.write_delta(tmp_path / "table", **options))

    submit_job({"sk_SECRET": 1}, volatile_values=["other['sk_SECRET']"]).wait(60)
    job = submit_job({"sk_SECRET": 2}, volatile_values=["other['sk_SECRET']"])

    with pytest.raises(hr.JobFailedError, match=r"volatile_values=\[\"config\['sk_SECRET'\]\"\]"):
        job.wait(60)
    assert "SECRET" not in str([job.get_status(), job.get_logs(), job.get_history()])
    submit_job({"sk_SECRET": 2}, volatile_values=["config['sk_SECRET']"]).wait(60)
    paths = [path for path in tmp_path.rglob("*") if path.is_file()]
    assert not any(b"SECRET" in path.read_bytes() for path in paths)
