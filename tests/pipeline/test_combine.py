"""What `combine` shares, what it refuses, and that no table's identity depends on its siblings."""

import pytest
from hypothesis import given, settings
from hypothesis import strategies as st

import headrace as hr
from headrace.protocol.messages.failure import Failure
from headrace.protocol.messages.job import StageIdentity
from headrace.protocol.stage_tree import StageTree

SCALE = 2


def scale(row):
    return {"value": row["value"] * SCALE}


def embed(batch):
    return {"embedding": batch["frame"]}


STEPS = {
    "fetch": lambda rows: rows.fetch(),
    "scale": lambda rows: rows.map(scale),
    "embed": lambda rows: rows.map_batches(embed),
    "named": lambda rows: rows.map(scale, name=f"scale_{len(rows.stages)}"),
    "decode": lambda rows: rows.decode_video(),
    "probe": lambda rows: rows.probe_media(),
}
OPTIONS = [{}, {"volatile_values": ["SCALE"]}, {"volatile_files": ["/labels"], "version": "2"}]
# The prefix that a branch extends, its steps, and the options of its table.
BRANCHES = st.tuples(
    st.integers(0, 20), st.lists(st.sampled_from(list(STEPS)), max_size=3), st.sampled_from(OPTIONS)
)


@pytest.fixture
def clips():
    return hr.read_manifest("/clips.parquet").fetch()


def describe_table(spec):
    return [(stage.kind, StageIdentity.from_stage(stage)) for stage in spec.stages], spec.tables


def list_flags(combined, name):
    return {s.name: getattr(s, name) for s in combined.build_job_spec().stages if getattr(s, name)}


@settings(max_examples=25, deadline=None, derandomize=True)
@given(st.lists(BRANCHES, min_size=1, max_size=4))
def test_each_table_has_the_identity_of_its_pipeline_alone(branches):
    prefixes, pipelines = [hr.read_manifest("/clips.parquet")], []
    for prefix_index, step_names, options in branches:
        pipeline = prefixes[prefix_index % len(prefixes)]
        for name in step_names:
            prefixes.append(pipeline := STEPS[name](pipeline))
        pipelines.append(pipeline.write_delta(f"/table{len(pipelines)}", **options))

    spec = hr.combine(*pipelines).build_job_spec()

    assert len({stage.name for stage in spec.stages}) == len(spec.stages)
    distinct_stages = {id(stage) for pipeline in pipelines for stage in pipeline.stages[:-1]}
    assert sum(not stage.is_implicit for stage in spec.stages[:-1]) == len(distinct_stages)
    for index, pipeline in enumerate(pipelines):
        assert describe_table(spec.select_table(index)) == describe_table(pipeline.build_job_spec())


def test_stages_are_in_preorder_whatever_the_order_of_the_pipelines(clips):
    frames = clips.decode_video()
    combined = hr.combine(
        frames.map_batches(embed).write_delta("/a"),
        clips.decode_audio().write_delta("/b"),
        hr.combine(frames.map_batches(embed).write_delta("/c"), frames.write_delta("/d")),
    )

    tree = StageTree(combined.build_job_spec().stages)

    names = ["fetch", "decode_video", "embed", "embed_2", "decode_audio", "write"]
    assert combined.stage_names == names
    paths = [(0, 1, 2, 5), (0, 4, 5), (0, 1, 3, 5), (0, 1, 5)]
    assert [tree.get_path(index) for index in range(4)] == paths
    assert [tree.get_table_mask(index) for index in range(6)] == [15, 13, 1, 4, 2, 15]


def test_failure_names_the_stage_as_its_own_pipeline_does(clips):
    pipelines = [clips.map(scale).write_delta(uri) for uri in ("/a", "/b")]
    failure = Failure(stage="scale_2", error_type="E", message="stage 'scale_2' did not return")

    translated = hr.combine(*pipelines).build_job_spec().translate_failure(1, failure)

    assert (translated.stage, translated.message) == ("scale", "stage 'scale' did not return")


def test_only_the_branches_without_a_decoder_download_a_large_object():
    clips = hr.read_manifest("/clips.parquet").fetch(checksum_column="md5")
    combined = hr.combine(
        clips.decode_video().write_delta("/a"),
        clips.map(scale).write_delta("/b"),
        clips.write_delta("/c"),
    )

    assert list_flags(combined, "reads_files") == {"fetch": True}
    assert list_flags(combined, "download_table_mask") == {"scale": 0b010, "write": 0b100}


def test_flags_of_a_shared_stage_hold_for_all_its_successors(clips):
    frames = clips.decode_video().map(scale)
    combined = hr.combine(
        frames.write_delta("/a", volatile_files=["/x", "/y"]),
        frames.window(2).write_delta("/b", volatile_files=["/y"]),
        clips.decode_audio().write_delta("/c"),
    )

    assert list_flags(combined, "feeds_writer").keys() == {"window", "decode_audio"}
    assert list_flags(combined, "is_splittable").keys() == {"decode_video", "decode_audio"}
    assert list_flags(combined, "ordered_table_mask") == {"decode_video": 0b010}
    assert list_flags(combined, "volatile_files")["scale"] == ("/y",)


def test_pipelines_with_different_sources_are_refused():
    pipelines = [hr.read_manifest(f"/{name}.csv").write_delta(f"/{name}") for name in "ab"]
    with pytest.raises(hr.ConfigurationError, match="/a and /b have different sources"):
        hr.combine(*pipelines)


@pytest.mark.parametrize(
    ("first", "second", "expected_message"),
    [
        ("/out/a", "file:///out/b/../a/", "the same table"),
        ("s3://bucket/a", "s3a://bucket//a/", "the same table"),
        ("az://box/a", "abfss://box@account.dfs.core.windows.net/a", "the same table"),
        ("/out/a", "/out/a/_errors", "/out/a/_errors is inside /out/a"),
        ("gs://bucket/a/b", "gs://bucket", "gs://bucket/a/b is inside gs://bucket"),
    ],
)
def test_overlapping_tables_are_refused(clips, first, second, expected_message):
    with pytest.raises(hr.ConfigurationError, match=expected_message):
        hr.combine(clips.write_delta(first), clips.map(scale).write_delta(second))


def test_symbolic_link_to_another_table_is_refused(clips, tmp_path):
    (tmp_path / "link").symlink_to(tmp_path / "table")
    with pytest.raises(hr.ConfigurationError, match="the same table"):
        hr.combine(*(clips.write_delta(tmp_path / name) for name in ("table", "link")))


def test_equal_paths_in_two_accounts_are_different_tables(clips):
    uris = [f"abfss://box@{account}.dfs.core.windows.net/a" for account in ("one", "two")]
    assert len(hr.combine(*map(clips.write_delta, uris)).pipelines) == 2


def test_store_files_is_refused_before_a_fork_and_inside_a_sibling_table(clips):
    stored = clips.store_files("data", "/b/files")
    with pytest.raises(hr.ConfigurationError, match=r"'store_files'\) precedes a fork"):
        hr.combine(stored.write_delta("/a"), stored.map(scale).write_delta("/c"))
    with pytest.raises(hr.ConfigurationError, match="inside the table /b"):
        hr.combine(stored.write_delta("/a"), clips.write_delta("/b"))


def test_ordered_siblings_are_refused_only_below_a_shared_flat_map(clips):
    def build_branches(first, second):
        return first.window(2).write_delta("/a"), second.drop_similar_frames(0.1).write_delta("/b")

    frames = clips.decode_video()
    with pytest.raises(hr.ConfigurationError, match="'window' and 'drop_similar_frames'"):
        hr.combine(*build_branches(frames.map_batches(embed), frames))
    assert len(hr.combine(*build_branches(clips.decode_video(), frames)).pipelines) == 2
    windows = frames.window(2)
    assert (
        len(hr.combine(*build_branches(windows, windows)[:1], windows.write_delta("/c")).pipelines)
        == 2
    )


@pytest.mark.parametrize(
    ("build_arguments", "expected_message"),
    [
        (lambda clips: [], "1 to 63 pipelines, not 0"),
        (lambda clips: [clips.write_delta(f"/{index}") for index in range(64)], "not 64"),
        (lambda clips: [[clips.write_delta("/a")]], "argument 1 is a list"),
        (lambda clips: [clips.write_delta("/a"), clips], "argument 2 of combine.. has no output"),
    ],
)
def test_invalid_arguments_are_refused(clips, build_arguments, expected_message):
    with pytest.raises(hr.ConfigurationError, match=expected_message):
        hr.combine(*build_arguments(clips))
