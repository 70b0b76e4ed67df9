"""Changes that neither the fingerprint nor replay sees, and an unchanged pipeline's refusal."""

from contextlib import closing

import pytest

import headrace as hr
from headrace.table.maintenance.compaction import compact_table
from tests.sources.test_webdataset import build_shard
from tests.support.expected_failures import build_xfail_param
from tests.support.http_server import LoopbackServer

pytestmark = pytest.mark.slow


@pytest.fixture
def cluster():
    with hr.LocalCluster(memory="768MiB", cpus=1) as cluster:
        yield cluster


@pytest.fixture
def run_job(cluster, tmp_path):
    return lambda rows: cluster.client.submit(rows.write_delta(tmp_path / "table")).wait(60)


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


def build_accepted_param(value, reason):
    return build_xfail_param(value, reason=reason, raises=pytest.fail.Exception)


def add_source_input(cluster, table, value):
    """Return the rows of `table` after adding an input with `value`."""
    rows = hr.from_items([{"input_id": str(value), "value": value}])
    cluster.client.submit(rows.write_delta(table)).wait(60)
    return hr.read_results(table, columns=["value"])


@pytest.mark.parametrize(
    "is_compacted", [False, build_accepted_param(True, "a merged file has no known source schema")]
)
def test_new_weights_that_depend_on_a_widened_column_are_refused(
    cluster, run_job, tmp_path, is_compacted
):
    def label_row(row):
        return {"label": repr(row["value"]) + (tmp_path / "weights").read_text()}

    (tmp_path / "weights").write_text("1")
    for value in (1, 2.0):
        run_job(add_source_input(cluster, tmp_path / "source", value).map(label_row))
    if is_compacted:
        compact_table(tmp_path / "table")
    rows = add_source_input(cluster, tmp_path / "source", 3.0).map(label_row)
    (tmp_path / "weights").write_text("2")

    with pytest.raises(hr.JobFailedError, match="another pipeline"):
        run_job(rows)


@pytest.mark.parametrize(
    "query",
    ["", build_accepted_param(f"?X-Amz-Signature={'0' * 64}", "a signed URL is not stored")],
    ids=["plain", "signed"],
)
def test_new_weights_are_refused_for_a_new_url(run_job, tmp_path, query):
    def label_url(name):
        rows = hr.from_items([{"input_id": name, "uri": f"{server.endpoint}/{name}{query}"}])
        return rows.fetch().map(lambda _: {"label": (tmp_path / "weights").read_text()})

    with closing(LoopbackServer(lambda request: request.send_body(b"data"))) as server:
        (tmp_path / "weights").write_text("1")
        run_job(label_url("a"))
        (tmp_path / "weights").write_text("2")

        with pytest.raises(hr.JobFailedError, match="another pipeline"):
            run_job(label_url("b"))


@pytest.mark.parametrize(
    "text", ["old", build_accepted_param("new", "a changed object is not replayed")]
)
def test_new_weights_are_refused_after_an_unlisted_file_is_written(run_job, tmp_path, text):
    def label_file(name):
        (tmp_path / name).write_text("old")
        rows = hr.from_items([{"uri": str(tmp_path / name)}]).fetch()
        return rows.map(lambda _: {"label": (tmp_path / "weights").read_text()})

    (tmp_path / "weights").write_text("1")
    run_job(label_file("a"))
    (tmp_path / "a").write_text(text)
    (tmp_path / "weights").write_text("2")

    with pytest.raises(hr.JobFailedError, match="another pipeline"):
        run_job(label_file("b"))


@pytest.mark.parametrize(
    "shard_names", ["ab", build_accepted_param("b", "an unlisted sample is not replayed")]
)
def test_new_weights_are_refused_for_a_new_shard(run_job, tmp_path, shard_names):
    def label_shards(names):
        rows = hr.read_webdataset([str(tmp_path / f"{name}.tar") for name in names])
        return rows.map(lambda _: {"label": (tmp_path / "weights").read_text()})

    for name in "ab":
        (tmp_path / f"{name}.tar").write_bytes(build_shard({"0.txt": b"text"}))
    (tmp_path / "weights").write_text("1")
    run_job(label_shards("a"))
    (tmp_path / "weights").write_text("2")

    with pytest.raises(hr.JobFailedError, match="another pipeline"):
        run_job(label_shards(shard_names))
