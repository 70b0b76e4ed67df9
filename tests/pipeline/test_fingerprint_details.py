"""The parts of a fingerprint that a table of an earlier release lacks, and times as text."""

import datetime
import enum
import functools
import importlib
import pickle
import sys
import time

import pytest

import headrace as hr
from headrace.pipeline.process_values import is_process_value
from headrace.protocol.fingerprint_components import list_changed_components
from headrace.protocol.messages.job import compute_name_checksum
from headrace.table.commit.pipelines import PipelineFingerprint, select_revision


def get_fingerprint(stage, **options):
    pipeline = hr.from_items([1]).map(stage, **options).write_delta("table")
    return pipeline.build_job_spec().stages[0].fingerprint


@pytest.fixture
def settings(tmp_path, monkeypatch):
    source = "import argparse\nSCALE = OTHER = 1\nargs = argparse.Namespace(scale=1, limit=1)\n"
    source += "def get_scale(): return SCALE\n"
    source += "def call_function(row): return globals()['get_' + row['name']]()\n"
    (tmp_path / "local_settings.py").write_text(source)
    monkeypatch.syspath_prepend(tmp_path)
    yield importlib.import_module("local_settings")
    del sys.modules["local_settings"]


def import_variable(row):
    from local_settings import SCALE

    return SCALE


def import_function(row):
    import local_settings

    return row["model"].eval() and local_settings.get_scale()


def import_arguments(row):
    from local_settings import args

    return args.scale


@pytest.mark.parametrize("form", ["variable", "function", "arguments", "argument", "getattr"])
def test_only_the_settings_that_a_stage_reads_from_a_module_count(settings, form):
    stage, options = {
        "variable": (import_variable, {}),
        "function": (import_function, {}),
        "arguments": (import_arguments, {}),
        "argument": (lambda row, module: module.SCALE, {"fn_args": [settings]}),
        "getattr": (lambda row: getattr(settings, "SCALE", 1), {}),
    }[form]
    original = get_fingerprint(stage, **options)

    settings.OTHER = settings.args.limit = 2
    assert get_fingerprint(stage, **options) == original
    settings.SCALE = settings.args.scale = 2
    assert list_changed_components(original, get_fingerprint(stage, **options))


def test_setting_of_a_function_with_a_computed_name_counts(settings):
    original = get_fingerprint(settings.call_function)

    settings.SCALE = 2

    assert list_changed_components(original, get_fingerprint(settings.call_function))


class Classifier:
    def __init__(self, classes):
        self.classes = classes

    def __call__(self, row):
        return list(self.classes).index(row["label"])


def test_order_of_an_argument_counts_unless_the_stage_only_looks_up_keys():
    def list_changes(stage, option):
        arguments = ([dict.fromkeys(keys, 1)] for keys in ("ab", "ba"))
        return list_changed_components(*(get_fingerprint(stage, **{option: a}) for a in arguments))

    assert list_changes(Classifier, "fn_constructor_args") == ["order of argument classes"]
    assert list_changes(lambda row, table: row in table and table[row], "fn_args") == []
    assert list_changes(lambda row, *table: list(table[0]), "fn_args") == [
        "order of argument args[0]"
    ]


def test_member_of_an_enum_of_a_library_counts(monkeypatch):
    weights = enum.Enum("Weights", {"V1": object(), "V2": object()}, module="enum")
    monkeypatch.setattr(enum, "Weights", weights, raising=False)
    first, second = (get_fingerprint(lambda row, _: row, fn_args=[item]) for item in weights)

    assert list_changed_components(first, second)


def test_layers_of_a_torch_model_count():
    torch = pytest.importorskip("torch")

    class Scale(torch.nn.Module):
        def __init__(self, factor):
            super().__init__()
            self.factor = factor

    def build(layer, change=lambda model: None):
        torch.manual_seed(0)
        change(model := torch.nn.Sequential(torch.nn.Linear(2, 2), layer))
        return get_fingerprint(lambda row: model(row))

    nn = torch.nn
    layers = [nn.ReLU(), nn.Tanh(), nn.LeakyReLU(), nn.LeakyReLU(0.5), Scale(1), Scale(2)]
    changes = [nn.Module.eval, lambda model: model.register_forward_hook(lambda *_: 1)]
    fingerprints = [*map(build, layers), *(build(nn.ReLU(), change) for change in changes)]

    assert build(nn.ReLU()) == fingerprints[0]
    assert len({item["state of value model"] for item in fingerprints}) == len(fingerprints)
    assert list_changed_components(*fingerprints[:2]) == ["value model"]


def test_table_without_the_details_accepts_its_pipeline_and_returns_to_its_revision():
    parts = get_fingerprint(Classifier, fn_constructor_args=[{"a": 1, "b": 1}])
    old_parts = {name: digest for name, digest in parts.items() if not name.startswith("state")}
    new, old, other = (
        PipelineFingerprint(["a"], "", [p]) for p in (parts, old_parts, {"code": "1"})
    )

    assert select_revision([old], 0, new, "error") == ([old], 0)
    assert select_revision([old, other], 1, new, "reprocess") == ([old, other], 0)


@pytest.mark.parametrize(
    "format_time",
    [
        datetime.datetime.isoformat,
        datetime.datetime.ctime,
        str,
        lambda moment: moment.astimezone(
            datetime.timezone(datetime.timedelta(hours=5))
        ).isoformat(),
        lambda moment: moment.strftime("%Y%m%d-%H%M%S"),
        lambda moment: moment.date().isoformat(),
        lambda moment: str(moment.timestamp()),
    ],
)
def test_start_time_as_text_matches_any_start_time_but_no_constant(format_time):
    def build(text):
        return get_fingerprint(lambda row: text)

    now, earlier_run = datetime.datetime.now(), build(time.time())

    assert list_changed_components(earlier_run, build(format_time(now))) == []
    last_week = format_time(now - datetime.timedelta(days=7))
    assert list_changed_components(earlier_run, build(last_week)) == ["value text"]


def test_start_time_among_other_arguments_is_ignored():
    def build(scale):
        return get_fingerprint(lambda row, *_: row, fn_args=[datetime.datetime.now(), scale])

    assert list_changed_components(build(-1), build(-1)) == []
    assert list_changed_components(build(-1), build(-2)) == ["argument args[1]"]


def test_singledispatch_function_of_a_script_is_sent():
    @functools.singledispatch
    def describe_value(value):
        return "other"

    describe_value.register(int, lambda value: f"int and {describe_value(str(value))}")
    describe_value(1.0)
    pipeline = hr.from_items([1]).map(lambda row: describe_value(1)).write_delta("table")

    assert pickle.loads(pipeline.build_job_spec().stages[0].factory)()({}) == "int and other"


def test_value_that_differs_with_each_import_counts(settings, tmp_path):
    source = "import uuid\nRUN_ID = uuid.uuid4().hex\nSCALE = f'scratch-{RUN_ID}'\n"
    (tmp_path / "local_settings.py").write_text(source)

    first, second = (importlib.reload(settings) and get_fingerprint(import_variable) for _ in "ab")

    assert list_changed_components(first, second) == ["value SCALE"]


def test_columns_that_bound_a_segment_count_as_named():
    rows = hr.from_items([{"data": b""}]).decode_video(start_column="begin", end_column="finish")

    checksums = rows.write_delta("table").build_job_spec().tables[0].name_checksums

    assert {compute_name_checksum("begin"), compute_name_checksum("finish")} <= set(checksums)


def test_unix_start_time_with_the_form_of_a_date_is_a_process_value():
    assert is_process_value(f"{time.time() - 0.0001:.4f}")
