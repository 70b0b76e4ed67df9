"""Changes that neither the fingerprint nor replay sees, and an unchanged pipeline's refusal."""

import pytest

import headrace as hr

pytestmark = pytest.mark.slow


@pytest.fixture
def run_job(tmp_path):
    with hr.LocalCluster(memory="768MiB", cpus=1) as cluster:
        yield lambda rows: cluster.client.submit(rows.write_delta(tmp_path / "table")).wait(60)


@pytest.mark.xfail(strict=True, reason="replay compares 16 inputs, and accepts an error of 3%")
@pytest.mark.parametrize(
    "compute_score",
    [lambda item, weight: weight * (item == 1), lambda item, weight: 100.0 + weight],
    ids=["one_input", "small_change"],
)
def test_new_weights_with_a_small_effect_are_refused(run_job, tmp_path, compute_score):
    def score_row(row):
        return {"score": compute_score(row["item"], int((tmp_path / "weights").read_text()))}

    (tmp_path / "weights").write_text("1")
    run_job(hr.from_items(range(1000)).map(score_row))
    (tmp_path / "weights").write_text("2")

    with pytest.raises(hr.JobFailedError, match="another pipeline"):
        run_job(hr.from_items(range(1001)).map(score_row))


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


@pytest.mark.xfail(strict=True, reason="a table stores no source text that its output lacks")
def test_new_weights_are_refused_for_only_new_inputs_with_a_text_column(run_job, tmp_path):
    def score_row(row):
        return {"score": len(row["caption"]) * float((tmp_path / "weights").read_text())}

    (tmp_path / "weights").write_text("1")
    run_job(hr.from_items([{"input_id": "a", "caption": "text"}]).map(score_row))
    (tmp_path / "weights").write_text("2")

    with pytest.raises(hr.JobFailedError, match="another pipeline"):
        run_job(hr.from_items([{"input_id": "b", "caption": "text"}]).map(score_row))


@pytest.mark.xfail(strict=True, reason="an unlisted input that gives no rows is not compared")
def test_filter_that_drops_all_unlisted_inputs_is_refused(run_job, tmp_path):
    def exceeds_threshold(row):
        return row["item"] > int((tmp_path / "threshold").read_text())

    (tmp_path / "threshold").write_text("0")
    run_job(hr.from_items([1]).filter(exceeds_threshold))
    (tmp_path / "threshold").write_text("1")

    with pytest.raises(hr.JobFailedError, match="another pipeline"):
        run_job(hr.from_items([2]).filter(exceeds_threshold))


@pytest.mark.xfail(
    strict=True, raises=hr.JobFailedError, reason="a changed lookup file looks like new weights"
)
def test_default_for_an_unlisted_input_does_not_refuse_the_job(run_job, tmp_path):
    def label_row(row):
        return {"is_labeled": row["item"] in (tmp_path / "labels").read_text()}

    for item in "ab":
        (tmp_path / "labels").write_text(item)
        assert run_job(hr.from_items([item]).map(label_row)).committed_count == 1


@pytest.mark.xfail(strict=True, reason="a cache looks like the seen keys of a deduplicating filter")
def test_flat_map_with_a_cache_that_gives_unlisted_inputs_more_rows_is_refused(run_job, tmp_path):
    counts = {}

    def detect_objects(row):
        counts[row["item"]] = int((tmp_path / "weights").read_text())
        return [row] * counts[row["item"]]

    (tmp_path / "weights").write_text("1")
    run_job(hr.from_items([1]).flat_map(detect_objects))
    (tmp_path / "weights").write_text("2")

    with pytest.raises(hr.JobFailedError, match="another pipeline"):
        run_job(hr.from_items([2]).flat_map(detect_objects))
