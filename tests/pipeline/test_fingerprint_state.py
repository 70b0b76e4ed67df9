"""Every value that a stage reads counts, unless `volatile_values` names it."""

import importlib
import runpy
import sys
import textwrap
from pathlib import Path

import pytest
from deltalake import DeltaTable

import headrace as hr
from headrace.protocol.fingerprint_components import hide_keys, list_changed_components

IMPORTS = "import argparse, configparser, dataclasses, functools, json, random, types, typing\n"
IMPORTS += "import numpy as np\noptions = {}\n"
# Each program defines `stage`, whose output depends on VALUE, and has the part that then differs.
PROGRAMS = {
    "dict_beside_a_set": (
        """
        CLASSES = dict.fromkeys(json.loads('["cat", "fox"]')[::(-1) ** abs(VALUE)])
        for directory in {"logs", "cache"}: pass
        def stage(row): return list(CLASSES)
        """,
        "order of value CLASSES",
    ),
    "dict_filled_through_a_parameter": (
        """
        THRESHOLDS = {}
        def fill_defaults(table): table["fox"] = VALUE
        fill_defaults(THRESHOLDS)
        def stage(row): return THRESHOLDS.setdefault(row, 5)
        """,
        hide_keys("value THRESHOLDS['fox']", ()),
    ),
    "object_of_the_standard_library": (
        """
        PARSER = configparser.ConfigParser()
        PARSER.read_dict({"model": {"scale": VALUE}})
        def stage(row): return PARSER.getint("model", "scale")
        """,
        "value PARSER",
    ),
    "wrapper_of_a_library": (
        """
        convert = np.vectorize(lambda value: value, otypes=[[int, float][VALUE % 2]])
        def stage(row): return convert(row)
        """,
        "value convert",
    ),
    "generator_after_a_draw": (
        """
        GENERATOR = random.Random(VALUE)
        GENERATOR.random()
        def stage(row): return GENERATOR.random()
        """,
        "value GENERATOR",
    ),
    "modified_result_in_a_cache": (
        """
        @functools.cache
        def get_config(): return {}
        get_config()["scale"] = VALUE
        def stage(row): return get_config()["scale"]
        """,
        "value get_config.cache",
    ),
    "attribute_of_an_argument": (
        """
        options = {"fn_kwargs": {"args": argparse.Namespace(scale=VALUE, limit=VALUE)}}
        def stage(row, args): return args.scale
        """,
        "value args.scale",
    ),
    "attribute_of_the_stage": (
        """
        class Scaler:
            def __call__(self, row): return self.scale
        stage = Scaler()
        stage.scale = VALUE
        """,
        "value self.scale",
    ),
    "attribute_of_a_class": (
        """
        class stage:
            scale = VALUE
            def __call__(self, row): return self.scale
        """,
        "value stage.scale",
    ),
    "key": (
        """
        CONFIG = {"scale": VALUE, "limit": VALUE}
        def stage(row): return CONFIG["scale"]
        """,
        "value CONFIG['scale']",
    ),
    "default": ("def stage(row, scale=VALUE): return scale", "value scale"),
    "partial": (
        "stage = functools.partial(lambda row, scale: scale, scale=VALUE)",
        "argument scale",
    ),
    "order_of_attributes": (
        """
        SIZES = types.SimpleNamespace(**dict.fromkeys("ab"[::(-1) ** abs(VALUE)]))
        def stage(row): return list(vars(SIZES))
        """,
        "value SIZES.__dict__",
    ),
    "choice_among_closures": (
        """
        def build(scale): return lambda: scale
        PRESETS = [build(1), build(2)]
        selected = PRESETS[VALUE % 2]
        def stage(row): return len(PRESETS), selected()
        """,
        "value selected",
    ),
    "private_attribute_of_a_function": (
        "def stage(row): return getattr(stage, '_scale')\nstage._scale = VALUE",
        "code",
    ),
    "docstring": (
        "def stage(row):\n    'Prompt VALUE'\n    return stage.__doc__",
        "docstrings or other special attributes",
    ),
    "special_attribute": (
        "class stage:\n    __version__ = VALUE\n    def __call__(self, _): return self.__version__",
        "docstrings or other special attributes",
    ),
}


def compute_parts(stage, volatile_values=(), **options):
    rows = hr.from_items([1]).map(stage, **options)
    spec = rows.write_delta("table", volatile_values=volatile_values).build_job_spec()
    return spec.stages[0].fingerprint


def compute_program_parts(directory, source, value, volatile_values=()):
    directory.mkdir(exist_ok=True)
    path = directory / f"program_{value}.py"
    path.write_text(IMPORTS + textwrap.dedent(source).replace("VALUE", str(value)))
    program = runpy.run_path(str(path))
    return compute_parts(program["stage"], volatile_values, **program["options"])


@pytest.fixture
def write_module(tmp_path, monkeypatch):
    monkeypatch.syspath_prepend(tmp_path)
    monkeypatch.setattr(sys, "dont_write_bytecode", True)

    def write_source(name, source):
        (tmp_path / f"{name}.py").write_text(source)
        sys.modules.pop(name, None)
        importlib.invalidate_caches()

    yield write_source
    for path in tmp_path.glob("*.py"):
        sys.modules.pop(path.stem, None)


@pytest.mark.parametrize("name", PROGRAMS)
def test_changed_state_is_named(tmp_path, name):
    source, expected_part = PROGRAMS[name]

    first, equal, second = (compute_program_parts(tmp_path, source, v) for v in (-2, -2, -3))

    assert list_changed_components(first, equal) == []
    assert expected_part in list_changed_components(first, second)


@pytest.mark.parametrize(
    "name", [name for name in PROGRAMS if " value " in f" {PROGRAMS[name][1]}"]
)
def test_volatile_value_may_differ_from_the_stored_one(tmp_path, name):
    source, part = PROGRAMS[name]
    names = [part.rpartition(" ")[2]]

    stored = compute_program_parts(tmp_path, source, -2)
    first, second = (compute_program_parts(tmp_path, source, v, names) for v in (-3, -4))

    assert list_changed_components(stored, first) == list_changed_components(first, second) == []


def test_key_that_the_code_does_not_spell_is_in_no_part():
    tenants = {"default": "none", "sk_live_SECRET": "acme"}

    parts = compute_parts(lambda row: tenants.get(row) or (tenants, "default"))

    assert "state of value tenants['default']" in parts
    assert "SECRET" not in str(parts)


def test_volatile_name_omits_no_other_value():
    def build_parts(run_id, run_id_length, suffix):
        options = {"fn_kwargs": {"suffix": suffix}}
        return compute_parts(lambda row, suffix: run_id[:run_id_length], ["run_id"], **options)

    first = build_parts("a", -1, "")

    assert list_changed_components(first, build_parts("b", -2, "")) == ["value run_id_length"]
    assert list_changed_components(first, build_parts("b", -1, "x")) == ["argument suffix"]


@pytest.mark.parametrize(
    "definition",
    [
        "config = dict(run_id=RUN_ID, scale=SCALE)",
        "config = {'model': dict(run_id=RUN_ID, scale=SCALE)}",
        "config = {'model': argparse.Namespace(run_id=RUN_ID, scale=SCALE)}",
        "@dataclasses.dataclass\nclass Config:\n FIELDS",
        "@dataclasses.dataclass(frozen=True, slots=True)\nclass Config:\n FIELDS",
        "class Config(typing.NamedTuple):\n FIELDS",
        "import pydantic\nclass Config(pydantic.BaseModel):\n FIELDS",
    ],
)
def test_volatile_member_omits_no_other_member(tmp_path, definition):
    if "pydantic" in definition:
        pytest.importorskip("pydantic")
    source = definition.replace(
        "FIELDS", "run_id: str = RUN_ID\n scale: int = SCALE\nconfig = Config()"
    )
    source += "\nstage, options = lambda row, config: config, {'fn_args': [config]}"

    def build_parts(run_id, scale, names):
        text = source.replace("RUN_ID", repr(run_id)).replace("SCALE", "VALUE")
        return compute_program_parts(tmp_path / run_id, text, scale, names)

    stored = build_parts("a", -1, [])

    assert list_changed_components(stored, build_parts("b", -1, ["run_id"])) == []
    changes = list_changed_components(stored, build_parts("c", -2, ["run_id"]))
    assert changes
    assert all("scale" in part or hide_keys("['scale']", ()) in part for part in changes)


@pytest.mark.parametrize("names", ["RUN_ID", [""], ["RUN_*"], [1], None])
def test_invalid_volatile_values_are_refused(names):
    with pytest.raises(hr.ConfigurationError, match="volatile_values must be a list of names"):
        hr.from_items([1]).write_delta("table", volatile_values=names)


def test_object_without_readable_state_counts_by_the_source_of_its_module(write_module):
    def build_parts(code):
        source = f"import struct\nHEADER = struct.Struct({code!r})\nstage = lambda row: HEADER.size"
        write_module("local_format", source)
        return compute_parts(importlib.import_module("local_format").stage)

    assert list_changed_components(build_parts("<I"), build_parts("<I")) == []
    assert list_changed_components(build_parts("<I"), build_parts("<Q")) == ["value HEADER"]


def import_model(row):
    import local_model

    return local_model.predict_row(row)


def import_model_by_name(row):
    return importlib.import_module("local_model").predict_row(row)


@pytest.mark.parametrize("stage", [import_model, import_model_by_name])
def test_setting_counts_behind_a_module_that_only_the_stage_imports(write_module, stage):
    write_module("local_model", "import local_scale\npredict_row = lambda _: local_scale.SCALE")
    write_module("local_scale", "SCALE = -1")
    unimported = compute_parts(stage)
    module = importlib.import_module("local_scale")
    imported = compute_parts(stage)

    module.SCALE = -2

    assert list_changed_components(imported, compute_parts(stage)) == ["value SCALE"]
    assert list_changed_components(unimported, compute_parts(stage)) == ["value SCALE"]


def test_modules_that_import_each_other_have_a_fingerprint(write_module):
    def stage(row):
        import local_first, local_second  # noqa: E401, I001

        return local_first.local_second.SCALE, local_second.local_first.SCALE

    write_module("local_first", "import local_second\nSCALE = -1")
    write_module("local_second", "import local_first\nSCALE = -1")
    module = importlib.import_module("local_first")
    original = compute_parts(stage)

    module.SCALE = -2

    assert list_changed_components(original, compute_parts(stage)) == ["value SCALE"]


def test_module_that_take_imports_and_fills_changes_nothing_until_the_script_does(write_module):
    source = (
        "MODEL = None\ndef predict_row(row):\n    global MODEL\n    MODEL = MODEL or {'x': 1}\n"
    )
    write_module("local_model", f"{source}    return MODEL")
    original = compute_parts(import_model)

    hr.from_items([1]).map(import_model).map(lambda row: row).take(1)

    assert list_changed_components(original, compute_parts(import_model)) == []
    sys.modules["local_model"].MODEL = {"y": 2}
    assert list_changed_components(original, compute_parts(import_model)) == ["value MODEL"]


def test_named_paths_come_from_the_code_the_values_and_the_imported_modules(write_module):
    write_module("local_model", "import local_scale\nPATHS = '/usr/a', local_scale.PATH")
    write_module("local_scale", "PATH = None")
    importlib.import_module("local_scale").PATH = "/usr/b"
    paths = [Path("/usr/c"), "relative"]

    def stage(row, path):
        return import_model(row), paths, "/usr/d"

    rows = hr.from_items([1]).map(stage, fn_args=["/usr/e"])
    spec = rows.write_delta("table").build_job_spec().stages[0]

    assert spec.named_paths == tuple(f"/usr/{name}" for name in "abcde")


def test_lambda_inside_another_counts_without_the_outer_one(tmp_path):
    source = "stage = (lambda: (VALUE, lambda row: lambda: RESULT))()[1]"
    first, second, third = (
        compute_program_parts(tmp_path, source.replace("RESULT", result), value)
        for value, result in [(2, "1"), (3, "1"), (4, "2")]
    )

    assert list_changed_components(first, second) == []
    assert list_changed_components(first, third) == ["code"]


def test_import_has_one_digest_in_every_version_of_python():
    def stage(row):
        import os

        return os.sep

    assert compute_parts(stage)["state of code"] == "eba1f6161c5674a7f43337b0206540f7"


def test_path_from_the_file_of_an_imported_module_moves_with_the_checkout(tmp_path, monkeypatch):
    def build_parts(directory):
        directory.mkdir()
        source = "import pathlib\nROOT = pathlib.Path(__file__).parent"
        (directory / "local_paths.py").write_text(source)
        monkeypatch.syspath_prepend(directory)
        source = "from local_paths import ROOT\nPATH = ROOT / 'a.pt'\nstage = lambda row: PATH"
        try:
            return compute_program_parts(directory, source, 0)
        finally:
            del sys.modules["local_paths"]

    assert list_changed_components(build_parts(tmp_path / "a"), build_parts(tmp_path / "b")) == []


@pytest.mark.slow
def test_refusal_names_the_remedy_that_lets_the_job_resume(tmp_path):
    def run_job(input_count, run_id, **options):
        rows = hr.from_items(range(input_count)).map(lambda row: {"length": len(run_id)})
        cluster.client.submit(rows.write_delta(tmp_path / "table", **options)).wait(120)

    with hr.LocalCluster(memory="768MiB", cpus=1) as cluster:
        run_job(1, "a")
        with pytest.raises(hr.JobFailedError, match=r"value run_id.*volatile_values=\['run_id'\]"):
            run_job(2, "b")
        run_job(2, "b", volatile_values=["run_id"])
        run_job(3, "c", volatile_values=["run_id"])

    assert DeltaTable(tmp_path / "table").to_pyarrow_table()["length"].to_pylist() == [1] * 3
