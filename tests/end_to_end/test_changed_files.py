"""Changes of a stage's files that replay cannot see, or would take for new weights."""

from contextlib import closing

import pytest

import headrace as hr
from headrace.table.maintenance.compaction import compact_table
from tests.support.http_server import LoopbackServer
from tests.support.shards import build_shard

pytestmark = pytest.mark.slow


@pytest.fixture(scope="module")
def cluster():
    with hr.LocalCluster(memory="768MiB", cpus=1) as cluster:
        yield cluster


@pytest.fixture
def run_job(cluster, tmp_path):
    def run_job(rows, **options):
        return cluster.client.submit(rows.write_delta(tmp_path / "table", **options)).wait(60)

    return run_job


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


def test_new_weights_are_refused_for_only_new_inputs_with_a_text_column(run_job, tmp_path):
    def score_row(row):
        return {"score": len(row["caption"]) * float((tmp_path / "weights").read_text())}

    (tmp_path / "weights").write_text("1")
    run_job(hr.from_items([{"input_id": "a", "caption": "text"}]).map(score_row))
    (tmp_path / "weights").write_text("2")

    with pytest.raises(hr.JobFailedError, match="another pipeline"):
        run_job(hr.from_items([{"input_id": "b", "caption": "text"}]).map(score_row))


def test_filter_that_drops_all_unlisted_inputs_is_refused(run_job, tmp_path):
    def exceeds_threshold(row):
        return row["item"] > int((tmp_path / "threshold").read_text())

    (tmp_path / "threshold").write_text("0")
    run_job(hr.from_items([1]).filter(exceeds_threshold))
    (tmp_path / "threshold").write_text("1")

    with pytest.raises(hr.JobFailedError, match="another pipeline"):
        run_job(hr.from_items([2]).filter(exceeds_threshold))


def test_default_for_an_unlisted_input_does_not_refuse_the_job(run_job, tmp_path):
    def label_row(row):
        return {"is_labeled": row["item"] in (tmp_path / "labels").read_text()}

    for item in "ab":
        (tmp_path / "labels").write_text(item)
        rows = hr.from_items([item]).map(label_row)
        assert run_job(rows, volatile_files=[tmp_path / "labels"]).committed_count == 1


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


def add_source_input(cluster, table, value):
    """Return the rows of `table` after adding an input with `value`."""
    rows = hr.from_items([{"input_id": str(value), "value": value}])
    cluster.client.submit(rows.write_delta(table)).wait(60)
    return hr.read_results(table, columns=["value"])


@pytest.mark.parametrize("is_compacted", [False, True])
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
    ["", f"?X-Amz-Signature={'0' * 64}"],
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


@pytest.mark.parametrize("text", ["old", "new"])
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


@pytest.mark.parametrize("shard_names", ["ab", "b"])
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


@pytest.mark.parametrize("change", ["weights", "version", "code", "nothing"])
def test_reprocess_replaces_the_kept_rows_of_another_pipeline(run_job, tmp_path, change):
    def run_inputs(count, changes=(), **options):
        (tmp_path / "weights").write_text("101" if "weights" in changes else "100")
        offset = int("code" in changes)
        rows = hr.from_items(range(count)).map(
            lambda _: {"score": float((tmp_path / "weights").read_text()) + offset}
        )
        return run_job(rows, version=str("version" in changes), **options).committed_count

    run_inputs(3)
    assert [run_inputs(count, [change], on_change="keep") for count in (4, 5)] == [1, 1]

    assert run_inputs(5, [change], on_change="reprocess") == (0 if change == "nothing" else 3)
    assert run_inputs(5, [change], on_change="reprocess") == 0


def test_replay_accepts_a_load_that_moves_into_the_constructor(run_job, tmp_path):
    def build_rows(count, is_lazy):
        class Model:
            def __init__(self):
                self.weight = None if is_lazy else (tmp_path / "weights").read_text()

            def __call__(self, row):
                return {"weight": self.weight or (tmp_path / "weights").read_text()}

        return hr.from_items(range(count)).map(Model)

    (tmp_path / "weights").write_text("1")
    run_job(build_rows(3, is_lazy=True))

    assert run_job(build_rows(4, is_lazy=False), on_change="replay").committed_count == 1
