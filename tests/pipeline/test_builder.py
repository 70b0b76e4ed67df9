import functools
import pickle
import threading

import pytest

import headrace as hr
from headrace.protocol.messages.source import FileSource, ManifestSource, WebDatasetSource

SOURCE = hr.read_manifest("clips.csv")


def scale(row, factor=1, *, offset=0):
    return {"value": row["value"] * factor + offset}


def generate_rows(row):
    yield row


async def download(row):
    return row


class Scaler:
    def __init__(self, factor, *, offset=0):
        self.factor, self.offset = factor, offset
        self.lock = threading.Lock()

    def __call__(self, row, extra=0):
        return scale(row, self.factor, offset=self.offset + extra)


def load_last_function(pipeline):
    return pickle.loads(pipeline.write_delta("table").build_job_spec().stages[-2].factory)()


def test_job_spec_holds_the_options_and_absolute_paths(tmp_path, monkeypatch):
    monkeypatch.chdir(tmp_path)
    spec = (
        hr.read_manifest("clips.parquet", id_column="id", uri_column="path")
        .fetch()
        .flat_map(generate_rows, timeout_s=60)
        .map_batches(Scaler, fn_constructor_args=[2], resources={"model": 1}, batch_size=8)
        .write_delta("table/", version="v2", max_error_rate=0.1)
        .build_job_spec(limit=5, retry_errors=True)
    )

    assert spec.source == ManifestSource(
        [str(tmp_path / "clips.parquet")], "id", "path", requires_uri=True
    )
    assert spec.tables[0].uri == str(tmp_path / "table")
    assert (spec.tables[0].version, spec.tables[0].max_error_rate) == ("v2", 0.1)
    assert (spec.limit, spec.retry_errors) == (5, True)
    assert [stage.kind for stage in spec.stages] == ["fetch", "flat_map", "map_batches", "write"]
    assert [stage.name for stage in spec.stages] == ["fetch", "generate_rows", "Scaler", "write"]
    assert spec.stages[1].timeout_s == 60
    assert (spec.stages[2].resources, spec.stages[2].batch_size) == ({"model": 1}, 8)


def test_builder_methods_leave_the_original_unchanged():
    base = SOURCE.fetch()
    first, second = base.map(scale), base.filter(len)

    assert base.stage_names == ["fetch"]
    assert (first.stage_names, second.stage_names) == (["fetch", "scale"], ["fetch", "len"])


def test_stage_names_are_unique():
    def write(row):
        return row

    pipeline = (
        SOURCE.map(scale)
        .map(functools.partial(scale, factor=2))
        .map(scale, name="scale_2")
        .filter(lambda row: True)
        .map(write)
        .write_delta("table")
    )

    assert pipeline.stage_names == ["scale", "scale_3", "scale_2", "filter", "write_2", "write"]


def test_function_receives_extra_arguments():
    pipeline = SOURCE.map(scale, fn_args=(3,), fn_kwargs={"offset": 1})
    assert load_last_function(pipeline)({"value": 2}) == {"value": 7}


def test_traceback_of_a_stage_names_its_source_file():
    with pytest.raises(KeyError) as caught:
        load_last_function(SOURCE.map(scale))({})
    assert str(caught.traceback[-1].path) == __file__


def test_class_is_constructed_after_unpickling():
    pipeline = SOURCE.map(
        Scaler, fn_constructor_args=(3,), fn_constructor_kwargs={"offset": 1}, fn_args=(10,)
    )
    assert load_last_function(pipeline)({"value": 2}) == {"value": 17}


def test_file_mode_fetch_yields_a_seekable_file(tmp_path):
    (tmp_path / "clip").write_bytes(b"0123456789")
    pipeline = SOURCE.fetch(mode="file")

    with load_last_function(pipeline)({"uri": str(tmp_path / "clip")})["data"] as file:
        file.seek(7)
        assert file.read() == b"789"
    assert pipeline.stage_names == ["fetch"]


def test_readers_and_decoders_add_their_sources_and_stages():
    shards = hr.read_webdataset(["s3://bucket/*.tar"]).decode_image(size=(2, 2))
    files = hr.read_files("file:///clips/*.mp4").decode_video(fps=1).decode_audio(name="audio")

    assert shards.source == WebDatasetSource(["s3://bucket/*.tar"])
    assert shards.stage_names == ["load_sample", "decode_image"]
    assert files.source == FileSource("/clips/*.mp4")
    assert files.stage_names == ["decode_video", "audio"]


@pytest.mark.parametrize(
    ("build_pipeline", "expected_message"),
    [
        (lambda: SOURCE.map(None), "needs a function or a class, not NoneType"),
        (lambda: SOURCE.map(generate_rows), "only flat_map accepts a generator"),
        (lambda: SOURCE.map_batches(download), "only map and flat_map accept an async"),
        (lambda: SOURCE.flat_map_groups(download), "only map and flat_map accept an async"),
        (lambda: SOURCE.window(0), "size must be a positive integer"),
        (lambda: SOURCE.map(lambda: None), "must accept a row"),
        (lambda: SOURCE.map(threading.Thread), "needs a __call__"),
        (lambda: SOURCE.map(Scaler), "fn_constructor_args.*'factor'"),
        (lambda: SOURCE.map(scale, fn_constructor_args=(1,)), "need a class"),
        (lambda: SOURCE.map(scale, fn_args="text"), "fn_args must be a tuple"),
        (lambda: SOURCE.map(scale, num_gpus=1), "no option 'num_gpus'.*resources"),
        (lambda: SOURCE.map(scale, timeout_s=0), "timeout_s must be"),
        (lambda: SOURCE.map(scale, resources={"gpu": 1.5}), "positive integer, not 1.5"),
        (lambda: SOURCE.map(scale, resources="gpu"), "resources must be a dict"),
        (lambda: SOURCE.map(scale, name="a,b"), "invalid stage name"),
        (lambda: SOURCE.map(scale, name="a").map(scale, name="a"), "two stages have name='a'"),
        (lambda: SOURCE.map_batches(scale, batch_size=0), "batch_size must be"),
        (lambda: SOURCE.flat_map(generate_rows, split=10), "split must be a function"),
        (lambda: SOURCE.flat_map(generate_rows, split=Scaler), "split must be a function"),
        (lambda: SOURCE.flat_map(generate_rows, split=lambda: []), "split must accept a row"),
        (lambda: SOURCE.flat_map(download, split=generate_rows), "neither fn nor split"),
        (lambda: SOURCE.flat_map(generate_rows, split=download), "neither fn nor split"),
        (lambda: SOURCE.fetch(mode="stream"), "not 'stream'"),
        (lambda: SOURCE.decode_video(fps=-1), "fps must be"),
        (lambda: SOURCE.write_delta("https://host.invalid/table"), "cannot write to"),
        (lambda: SOURCE.write_delta("table", max_error_rate=5), "from 0 to 1"),
        (lambda: SOURCE.write_delta("table").map(scale), "must be the last stage"),
        (lambda: SOURCE.write_delta("table").run(limit=0), "limit must be"),
        (lambda: SOURCE.run(), "end it with .write_delta"),
        (lambda: hr.read_manifest([]), "empty list"),
        (lambda: hr.read_files("ftp://host.invalid/clips"), "unsupported URI"),
    ],
)
def test_mistake_is_reported_before_anything_runs(build_pipeline, expected_message):
    with pytest.raises(hr.ConfigurationError, match=expected_message):
        build_pipeline()


def test_unpicklable_closure_names_the_stage_and_the_object():
    lock = threading.Lock()
    pipeline = SOURCE.filter(lambda row: lock.locked(), name="check").write_delta("table")

    with pytest.raises(hr.ConfigurationError, match=r"stage 'check'.*_thread\.lock"):
        pipeline.run()


def test_table_in_the_listed_directory_is_refused():
    with pytest.raises(hr.ConfigurationError, match="would become inputs"):
        hr.read_files("/videos").write_delta("/videos/table")
    assert hr.read_files("/videos").write_delta("/videos-table").table_uri == "/videos-table"
    assert hr.read_files("/videos/*.mp4").write_delta("/videos/table").table_uri == "/videos/table"
