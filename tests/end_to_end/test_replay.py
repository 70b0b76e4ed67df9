"""A job runs committed inputs again, and notices changes that no fingerprint or file shows."""

import datetime
import functools
import http.server
import os
import shutil
import tarfile
import threading
import uuid
from collections import Counter

import deltalake
import numpy as np
import pytest
from msgspec.structs import replace

import headrace as hr
from headrace.table.maintenance.compaction import compact_table
from tests.support.service_value import ServiceValue


@pytest.fixture(scope="module")
def cluster():
    with hr.LocalCluster(memory="768MiB", cpus=2) as cluster:
        yield cluster


@pytest.fixture
def weights(tmp_path):
    value = ServiceValue(tmp_path / "weights")
    value.write_text("2")
    return value


@pytest.fixture
def table_path(tmp_path):
    return tmp_path / "table"


@pytest.fixture
def run_job(cluster, table_path):
    def run_job(generate_rows, input_count, **options):
        inputs = hr.from_items([{"input_id": str(i), "index": i} for i in range(input_count)])
        pipeline = inputs.flat_map(generate_rows).write_delta(table_path, **options)
        return cluster.client.submit(pipeline).wait(60)

    return run_job


@pytest.fixture
def embed_clip(weights):
    def embed_clip(row):
        for _ in range(3):
            yield {"scale": (scale := float(weights.read_text())), "vector": np.full(4, scale)}

    return embed_clip


def count_scales(table_path):
    rows = deltalake.DeltaTable(table_path).to_pyarrow_dataset().to_table()
    return Counter(rows["scale"].to_pylist())


def test_new_weights_are_refused_and_the_old_ones_still_resume(
    run_job, embed_clip, weights, table_path
):
    run_job(embed_clip, 4)
    weights.write_text("3")

    with pytest.raises(hr.JobFailedError, match=r"another pipeline.*'vector' of input '\d'.* 33%"):
        run_job(embed_clip, 6)

    assert count_scales(table_path) == {2: 12}
    weights.write_text("2.01")
    assert run_job(embed_clip, 6).committed_count == 2
    assert count_scales(table_path) == {2: 12, 2.01: 6}


def test_reprocess_repairs_a_mistaken_keep(run_job, embed_clip, weights, table_path):
    run_job(embed_clip, 1)
    weights.write_text("3")
    run_job(embed_clip, 100, on_change="keep")
    run_job(embed_clip, 101)
    assert count_scales(table_path) == {2: 3, 3: 300}

    run_job(embed_clip, 101, on_change="reprocess")

    assert count_scales(table_path) == {3: 303}
    assert run_job(embed_clip, 101, on_change="reprocess").committed_count == 0


def test_keep_without_work_does_not_disable_the_next_replay(run_job, embed_clip, weights):
    run_job(embed_clip, 2)
    run_job(embed_clip, 2, on_change="keep")
    weights.write_text("3")

    with pytest.raises(hr.JobFailedError, match="another pipeline"):
        run_job(embed_clip, 3)


def test_bytes_that_depend_on_the_core_count_are_refused_with_the_remedy(
    cluster, table_path, tmp_path
):
    """An encoder such as x264 derives its thread count, and so its output, from the machine."""
    core_count = ServiceValue(tmp_path / "cores")

    def encode_clip(row):
        return {"clip": f"clip {row['item']} by {core_count.read_text()} threads".encode()}

    def transcode_clips(input_count, **options):
        clips = hr.from_items(list(range(input_count))).map(encode_clip)
        files = clips.store_files("clip", tmp_path / "clips", suffix=".h264")
        return cluster.client.submit(files.write_delta(table_path, **options)).wait(60)

    (tmp_path / "clips").mkdir()
    core_count.write_text("2")
    transcode_clips(4)
    core_count.write_text("4")

    with pytest.raises(hr.JobFailedError, match=r"volatile_columns=\['clip'\]"):
        transcode_clips(6)

    status = transcode_clips(6, volatile_columns=["clip"])
    assert (status.skipped_count, status.committed_count) == (4, 2)


def test_random_and_volatile_columns_are_ignored_but_hide_no_other(run_job, weights, tmp_path):
    date_value = ServiceValue(tmp_path / "date")

    def label_clip(row):
        labels = {"scale": weights.read_text(), "date": date_value.read_text()}
        response = {"request": uuid.uuid4().hex, "scale": labels.pop("scale")}
        yield labels | {"response": response, "executor": os.getpid()}

    for input_count in (3, 4):
        date_value.write_text(f"week {input_count}")
        status = run_job(label_clip, input_count, volatile_columns=["date"])
    assert (status.committed_count, status.message) == (1, "")

    weights.write_text("3")
    with pytest.raises(hr.JobFailedError, match=r"column 'response\.scale'") as error:
        run_job(label_clip, 5, volatile_columns=["date"])
    assert str(error.value).count("column '") == 1


def test_another_number_of_rows_is_refused(run_job, weights):
    def sample_frames(row):
        return [{"value": 1}] * (int(weights.read_text()) - 2)

    run_job(sample_frames, 2)
    weights.write_text("5")

    with pytest.raises(hr.JobFailedError, match="has 3 rows, not 0"):
        run_job(sample_frames, 3)


def test_status_says_that_no_sample_could_be_read(run_job, tmp_path):
    def read_source(row):
        yield {"names": len(os.listdir(tmp_path / row["input_id"]))}

    (tmp_path / "0").mkdir()
    run_job(read_source, 1)
    shutil.move(tmp_path / "0", tmp_path / "1")

    status = run_job(read_source, 2)

    assert (status.committed_count, status.error_count) == (1, 0)
    assert "only the fingerprint" in status.message


def test_status_says_that_the_manifest_lists_no_committed_input(
    cluster, run_job, embed_clip, table_path
):
    run_job(embed_clip, 1)
    for path in table_path.glob("_headrace/*.replay"):
        path.unlink()

    pipeline = hr.from_items(["new"]).flat_map(embed_clip).write_delta(table_path)

    assert "only the fingerprint" in cluster.client.submit(pipeline).wait(60).message


def test_values_that_another_program_updated_are_not_compared(run_job, embed_clip, table_path):
    run_job(embed_clip, 2)
    deltalake.DeltaTable(table_path).update({"scale": "7.0"})

    run_job(embed_clip, 3)

    assert count_scales(table_path) == {7: 6, 2: 3}


def test_update_that_optimize_has_merged_is_refused_until_one_job_keeps_it(
    run_job, embed_clip, table_path
):
    for input_count in (1, 2):
        run_job(embed_clip, input_count)
    deltalake.DeltaTable(table_path).update({"scale": "7.0"}, predicate="input_id = '0'")
    deltalake.DeltaTable(table_path).optimize.compact()

    with pytest.raises(hr.JobFailedError, match=r"'scale' of input '0'.*keep.*UPDATE"):
        run_job(embed_clip, 3)

    assert count_scales(table_path) == {7: 3, 2: 3}
    run_job(embed_clip, 3, on_change="keep")
    run_job(embed_clip, 4)
    assert count_scales(table_path) == {7: 3, 2: 9}


def test_setting_in_a_variable_that_the_stage_modifies_is_refused(run_job):
    def build_stage(cache):
        return lambda row: [{"scale": cache.setdefault("scale", 1)}]

    run_job(build_stage({"scale": 2}), 1)

    with pytest.raises(hr.JobFailedError, match=r"another pipeline.*differs in value cache"):
        run_job(build_stage({"scale": 3}), 2)


def test_job_with_nothing_to_do_calls_no_stage(run_job, embed_clip, weights):
    run_job(embed_clip, 2)
    weights.delete()

    assert run_job(embed_clip, 2).message == ""


@pytest.mark.slow
def test_job_fails_with_the_error_of_a_stage_that_prevents_the_second_run(run_job, tmp_path):
    def call_service(row):
        with open(tmp_path / f"calls-{row['input_id']}", "a") as file:
            if file.tell() + file.write("x") > 2:
                raise ValueError("quota exceeded")
        yield {"request_id": uuid.uuid4().hex}

    run_job(call_service, 2)

    with pytest.raises(hr.JobFailedError, match="'call_service' raised ValueError: quota exceeded"):
        run_job(call_service, 3)


@pytest.fixture
def run_week(cluster, embed_clip, table_path):
    def run_week(*items, **options):
        pipeline = hr.from_items(items).flat_map(embed_clip).write_delta(table_path, **options)
        return cluster.client.submit(pipeline).wait(60)

    return run_week


def test_manifest_of_only_new_inputs_is_compared_with_stored_inputs(run_week, weights, table_path):
    run_week("a", "b")
    assert run_week("c").message == ""
    weights.write_text("3")

    with pytest.raises(hr.JobFailedError, match="another pipeline"):
        run_week("d")

    assert count_scales(table_path) == {2: 9}
    run_week("d", on_change="keep")
    assert run_week("e").message == ""


def test_input_whose_object_the_manifest_reuses_is_not_replayed(cluster, tmp_path, table_path):
    for week in ("first", "second"):
        (tmp_path / "clip").write_text(week)
        inputs = hr.from_items([{"input_id": week, "uri": str(tmp_path / "clip")}])
        status = cluster.client.submit(inputs.fetch().write_delta(table_path)).wait(60)

    assert status.committed_count == 1


@pytest.mark.slow
def test_sample_has_an_input_of_a_rare_category(cluster, weights, table_path):
    def label_row(row):
        return {"label": weights.read_text() if row["language"] == "cy" else ""}

    def run_job(input_count):
        languages = ["cy" if index % 200 == 37 else "en" for index in range(input_count)]
        items = [{"input_id": str(i), "language": item} for i, item in enumerate(languages)]
        cluster.client.submit(hr.from_items(items).map(label_row).write_delta(table_path)).wait(60)

    run_job(1000)
    run_job(1001)
    weights.write_text("3")

    with pytest.raises(hr.JobFailedError, match="another pipeline"):
        run_job(1002)


def test_sample_has_the_few_inputs_that_a_filter_keeps(run_job, embed_clip, weights):
    def embed_rare_clip(row):
        return embed_clip(row) if row["index"] % 250 == 100 else []

    run_job(embed_rare_clip, 500)
    weights.write_text("3")

    with pytest.raises(hr.JobFailedError, match="another pipeline"):
        run_job(embed_rare_clip, 1000)


@pytest.mark.parametrize("change", ["field", "update"])
def test_derived_pipeline_follows_its_source_but_refuses_new_weights(
    cluster, tmp_path, weights, table_path, change
):
    def describe_row(row):
        return {"text": str(row), "scale": float(weights.read_text())}

    def run_jobs(*scores):
        items = [{"input_id": str(i), "n": 1, "scores": item} for i, item in enumerate(scores)]
        cluster.client.submit(hr.from_items(items).write_delta(tmp_path / "source")).wait(60)
        derived = hr.read_results(tmp_path / "source").map(describe_row).write_delta(table_path)
        return cluster.client.submit(derived).wait(60)

    scores = [{"cat": 1}, {"dog" if change == "field" else "cat": 1}, {"cat": 2}, {"cat": 3}]
    run_jobs(*scores[:1])
    if change == "update":
        deltalake.DeltaTable(tmp_path / "source").update({"n": "2"})

    assert [run_jobs(*scores[:count]).committed_count for count in (2, 3)] == [1, 1]
    weights.write_text("3")
    with pytest.raises(hr.JobFailedError, match="'scale'"):
        run_jobs(*scores)


def test_manifest_of_only_new_inputs_may_return_another_week(cluster, weights, table_path):
    def label_week(row):
        week = int(weights.read_text())
        return {"week": week, "monday": datetime.date.fromisocalendar(2027, week, 1)}

    for week in "12":
        weights.write_text(week)
        pipeline = hr.from_items([week]).map(label_week).write_delta(table_path)
        assert cluster.client.submit(pipeline).wait(60).committed_count == 1
    resumed = hr.from_items(["2", "other"]).map(label_week).write_delta(table_path)
    assert cluster.client.submit(resumed).wait(60).committed_count == 1


def test_unlisted_input_with_more_rows_is_refused(cluster, weights, table_path):
    cache = {}

    def sample_frames(row):
        return [row] * cache.setdefault(row["item"], int(weights.read_text()))

    def run_week(item):
        pipeline = hr.from_items([item]).flat_map(sample_frames).write_delta(table_path)
        return cluster.client.submit(pipeline).wait(60)

    run_week("a")
    weights.write_text("3")

    with pytest.raises(hr.JobFailedError, match="has 3 rows, not 2"):
        run_week("b")


def test_unlisted_input_that_a_lookup_file_omits_is_not_compared(cluster, tmp_path, table_path):
    def find_segments(row):
        return [row] * (tmp_path / "segments").read_text().count(row["item"])

    for item in "ab":
        (tmp_path / "segments").write_text(2 * item)
        rows = hr.from_items([item]).flat_map(find_segments)
        pipeline = rows.write_delta(table_path, volatile_files=[tmp_path / "segments"])
        assert cluster.client.submit(pipeline).wait(60).row_count == 2


@pytest.mark.slow
def test_stored_input_is_replayed_only_while_its_host_exists(
    cluster, tmp_path, weights, table_path
):
    def run_week(uri):
        inputs = hr.from_items([{"uri": uri}]).fetch()
        rows = inputs.map(lambda row: {"scale": float(weights.read_text())})
        return cluster.client.submit(rows.write_delta(table_path)).wait(90)

    (tmp_path / "clip").write_text("data")
    handler = functools.partial(http.server.SimpleHTTPRequestHandler, directory=tmp_path)
    with http.server.ThreadingHTTPServer(("127.0.0.1", 0), handler) as server:
        threading.Thread(target=server.serve_forever, daemon=True).start()
        run_week(f"http://127.0.0.1:{server.server_port}/clip")
        weights.write_text("3")
        with pytest.raises(hr.JobFailedError, match="'scale'"):
            run_week(str(tmp_path / "clip"))
        server.shutdown()
    weights.write_text("2")

    assert run_week(str(tmp_path / "clip")).committed_count == 1


@pytest.mark.parametrize("reads_all_columns", [False, True])
def test_dropped_source_column_is_not_stored(cluster, weights, table_path, reads_all_columns):
    def embed_batch(batch):
        scale = float(weights.read_text())
        size = len(repr(batch)) if reads_all_columns else 0
        return {"label": batch["label"], "scale": [scale + size] * len(batch["label"])}

    def run_week(input_id):
        inputs = hr.from_items([{"input_id": input_id, "label": "cat", "owner": "private"}])
        pipeline = inputs.flat_map(lambda row: [row] * 3).map_batches(embed_batch)
        return cluster.client.submit(pipeline.write_delta(table_path)).wait(60)

    run_week("a")
    status = run_week("b")

    assert (status.committed_count, bool(status.message)) == (1, reads_all_columns)
    texts = [path.read_text() for path in table_path.glob("_headrace/*.replay")]
    assert texts
    assert "private" not in "".join(texts)


def test_stage_that_selects_columns_by_type_is_not_refused(cluster, table_path):
    def sum_numbers(row):
        return {"total": sum(value for value in row.values() if isinstance(value, float))}

    for input_id in "ab":
        rows = hr.from_items([{"input_id": input_id, "length": 2.5}]).map(sum_numbers)
        assert cluster.client.submit(rows.write_delta(table_path)).wait(60).committed_count == 1


def test_deleted_shard_of_an_earlier_job_is_not_read(cluster, tmp_path, weights, table_path):
    for path in (tmp_path / "first.tar", tmp_path / "second.tar"):
        with tarfile.open(path, "w") as archive:
            archive.add(__file__, "sample.txt")
        pipeline = hr.read_webdataset(path).write_delta(table_path)
        assert cluster.client.submit(pipeline).wait(60).committed_count == 1
        path.unlink()


def test_new_source_column_hides_no_change_of_labels(cluster, tmp_path, weights, table_path):
    def run_jobs(item):
        cluster.client.submit(hr.from_items([item]).write_delta(tmp_path / "source")).wait(60)
        rows = hr.read_results(tmp_path / "source").map(lambda _: {"x": weights.read_text()})
        cluster.client.submit(rows.write_delta(table_path)).wait(60)

    run_jobs({"input_id": "a", "first": 1})
    weights.write_text("3")
    with pytest.raises(hr.JobFailedError, match="another pipeline"):
        run_jobs({"input_id": "b", "first": 1, "second": 2})


def test_omitted_column_passes_through_a_batch_stage(cluster, weights, table_path):
    def run_job(input_id):
        rows = hr.from_items([{"input_id": input_id, "note": "private"}])
        rows = rows.map_batches(lambda batch: batch).map(lambda _: {"x": weights.read_text()})
        cluster.client.submit(rows.write_delta(table_path)).wait(60)

    run_job("a")
    weights.write_text("3")
    with pytest.raises(hr.JobFailedError, match="another pipeline"):
        run_job("b")


@pytest.mark.slow
@pytest.mark.parametrize(
    ("narrow_value", "wide_value"),
    [({"cat": 1}, {"dog": 1}), (1, 1.5), (None, "text"), ([{"x": 1}, None], [{"x": 0.5, "y": []}])],
    ids=["field", "number", "null", "nested"],
)
def test_widened_source_column_hides_no_change_of_labels(
    cluster, tmp_path, weights, table_path, narrow_value, wide_value
):
    def label_row(row):
        return {"text": repr(row["value"]), "label": weights.read_text()}

    def add_input(input_id, value):
        rows = hr.from_items([{"input_id": input_id, "value": value}]).flat_map(lambda r: [r] * 2)
        cluster.client.submit(rows.write_delta(tmp_path / "source")).wait(60)

    def run_job(**options):
        rows = hr.read_results(tmp_path / "source", columns=["value"]).map(label_row)
        return cluster.client.submit(rows.write_delta(table_path, **options)).wait(60)

    add_input("a", narrow_value)
    run_job()
    for input_id in "bc":
        add_input(input_id, wide_value)
        weights.write_text("3")
        with pytest.raises(hr.JobFailedError, match="another pipeline: column 'label'"):
            run_job()
        weights.write_text("2")
        assert run_job().message == ""

    weights.write_text("3")
    run_job(on_change="reprocess")
    source_rows = hr.read_results(tmp_path / "source").filter(lambda r: r["input_id"] == "a")
    expected_text = repr(source_rows.take(1)[0]["value"])
    assert hr.read_outputs(table_path, ["a"])["text"].to_pylist() == [expected_text] * 2


@pytest.mark.slow
def test_unchanged_pipeline_is_accepted_after_a_widening_and_a_compaction(
    cluster, tmp_path, table_path
):
    for value in (1, 1.5, 2.5):
        if value == 2.5:
            compact_table(table_path)
        rows = hr.from_items([{"input_id": str(value), "value": value}])
        cluster.client.submit(rows.write_delta(tmp_path / "source")).wait(60)
        rows = hr.read_results(tmp_path / "source", columns=["value"])
        rows = rows.map(lambda row: {"result": 2.0 * row["value"]})

        assert cluster.client.submit(rows.write_delta(table_path)).wait(60).committed_count == 1


def test_unlisted_input_is_replayed_unless_its_object_has_changed(
    cluster, tmp_path, weights, table_path
):
    def run_week(name):
        (tmp_path / name).write_text(name)
        rows = hr.from_items([{"uri": str(tmp_path / name)}]).fetch()
        rows = rows.map(lambda row: {**row, "label": weights.read_text()})
        return cluster.client.submit(rows.write_delta(table_path)).wait(60)

    run_week("first")
    (tmp_path / "first").write_text("other")
    assert run_week("second").committed_count == 1

    (tmp_path / "second").touch()
    weights.write_text("3")
    with pytest.raises(hr.JobFailedError, match="'label'"):
        run_week("third")


@pytest.mark.parametrize("value", [2.5, "2027-01-04"], ids=["exact_type", "caught_exception"])
def test_unchanged_stage_with_a_default_value_is_accepted(cluster, table_path, value):
    def convert_value(item):
        if value == 2.5:
            return item if type(item) is float else 0.0
        try:
            return datetime.date.fromisoformat(item.strip()).year
        except Exception:
            return 0

    for input_id in "ab":
        rows = hr.from_items([{"input_id": input_id, "unnamed": value}])
        rows = rows.map(lambda row: {"total": sum(map(convert_value, row.values()))})
        assert cluster.client.submit(rows.write_delta(table_path)).wait(60).committed_count == 1


def test_omitted_column_does_not_change_the_batch_of_new_inputs(cluster, table_path):
    def sum_numbers(batch):
        columns = [column for column in batch.values() if column.dtype.kind == "f"]
        return {"total": sum(columns, np.zeros(len(batch["input_id"])))}

    for week in "ab":
        input_ids = [f"{week}{index}" for index in range(500)]
        rows = hr.from_items([{"input_id": key, "unnamed": 2.5} for key in input_ids])
        cluster.client.submit(rows.map_batches(sum_numbers).write_delta(table_path)).wait(60)
        assert hr.read_outputs(table_path, input_ids)["total"].to_pylist() == [2.5] * 500


def test_filter_that_drops_some_unlisted_inputs_is_refused(cluster, weights, table_path):
    def run_week(*items):
        rows = hr.from_items(items).filter(lambda row: row["item"] > int(weights.read_text()))
        cluster.client.submit(rows.write_delta(table_path)).wait(60)

    run_week(3, 4)
    weights.write_text("3")

    with pytest.raises(hr.JobFailedError, match="has 0 rows, not 1"):
        run_week(5)


def test_status_says_that_a_filter_has_dropped_all_unlisted_inputs(cluster, weights, table_path):
    for item in (3, 4):
        weights.write_text(str(item))
        rows = hr.from_items([item]).filter(lambda r: r["item"] >= int(weights.read_text()))
        status = cluster.client.submit(rows.write_delta(table_path)).wait(60)

    assert "only the fingerprint" in status.message


def test_job_of_an_earlier_release_replays_no_unlisted_input(cluster, table_path):
    seen_keys = set()

    for items in (["xa", "xb"], ["xc"]):
        rows = hr.from_items(items).flat_map(lambda row: [{"key": key} for key in row["item"]])
        rows = rows.filter(
            lambda row: row["key"] not in seen_keys and not seen_keys.add(row["key"]),
            max_concurrency=1,
        )
        spec = rows.write_delta(table_path).build_job_spec()
        spec = replace(spec, tables=[replace(spec.tables[0], name_checksums=None)])
        assert cluster.client.submit_spec(spec).wait(60).committed_count == len(items)


@pytest.mark.slow
def test_derived_outputs_of_unknown_epochs_follow_their_source(
    cluster, tmp_path, weights, table_path
):
    def label_keys(row):
        return [{"key": key, "label": weights.read_text()} for key in list(row["scores"])[1:]]

    def run_jobs(input_id, key):
        rows = hr.from_items([{"input_id": input_id, "scores": {key: 1}}])
        cluster.client.submit(rows.write_delta(tmp_path / "source")).wait(60)
        rows = hr.read_results(tmp_path / "source").flat_map(label_keys)
        return cluster.client.submit(rows.write_delta(table_path)).wait(60)

    assert [run_jobs(key, key).row_count for key in "abc"] == [0, 1, 2]
    deltalake.DeltaTable(table_path).optimize.compact()
    assert run_jobs("d", "c").row_count == 2
    weights.write_text("3")
    with pytest.raises(hr.JobFailedError, match="'label'"):
        run_jobs("e", "c")
