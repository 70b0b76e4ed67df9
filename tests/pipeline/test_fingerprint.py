"""A fingerprint is equal for the same program, and differs when the output may differ."""

import datetime
import importlib
import json
import os
import random
import runpy
import subprocess
import sys
import textwrap
import time
from concurrent.futures import ThreadPoolExecutor

import numpy as np
import pytest

import headrace as hr
from headrace.pipeline.fingerprint import compute_digest
from headrace.protocol.fingerprint_components import list_changed_components

IMPORTS = """
import abc, argparse, collections, contextlib, dataclasses, datetime, decimal, enum, functools
import logging, operator, re, threading, typing
from pathlib import Path
import numpy as np
import headrace as hr
"""
# Each program defines `stage`. Its output depends on the literal that replaces VALUE.
PROGRAMS = {
    "constant": "def stage(row): return {'x': VALUE}",
    "global": "SCALE = VALUE\nstage = lambda row: {'x': SCALE}",
    "closure": "def build(scale): return lambda row: {'x': scale}\nstage = build(VALUE)",
    "default": "def stage(row, scale=VALUE, *, cache=None): return {'x': scale}",
    "keyword_default": "def stage(row, *, scale=VALUE): return {'x': scale}",
    "comprehension": "N = VALUE\ndef stage(row): return {'x': [i * N for i in range(3)]}",
    "lambdas_on_one_line": "other, stage = lambda row: {}, lambda row: {'x': VALUE}",
    "recursion": """
        def stage(row): return count(row)
        def count(row): return stage({}) if row else {'x': VALUE}
    """,
    "set": """
        LABELS = {'cat', 'dog', 'bird', 'fish', ('a', frozenset('bcd')), str(VALUE)}
        INDEX = collections.defaultdict(int, {label: 1 for label in LABELS})
        def stage(row): return {'x': len(LABELS) + len(INDEX), 'y': 'a' in {'a', 'b', 'c'}}
    """,
    "set_of_objects": """
        class Node:
            def __init__(self, name): self.name, self.neighbors = name, set()
        NODES = {Node(name) for name in [*'abcdefghijkl', str(VALUE)]}
        for node in NODES: node.neighbors |= NODES
        def stage(row): return {'x': len(NODES)}
    """,
    "class": """
        class Base(abc.ABC):
            SCALE = VALUE
            @property
            def scale(self): return self.SCALE
        class stage(Base):
            def __call__(self, row): return {'x': super().scale}
    """,
    "method": """
        class Model:
            def __init__(self, scale): self.scale = scale
            @staticmethod
            def wrap(x): return {'x': x}
            def predict(self, row): return self.wrap(self.scale)
        stage = Model(VALUE).predict
    """,
    "partial": "stage = functools.partial(lambda row, scale: {'x': scale}, scale=VALUE)",
    "decorator": """
        def scale(factor):
            def decorate(function):
                @functools.wraps(function)
                def call(row): return {'x': factor * function(row)}
                return call
            return decorate
        @scale(VALUE)
        def stage(row): return 1
    """,
    "library_decorator": """
        class Scope(contextlib.ContextDecorator, contextlib.nullcontext): pass
        @Scope()
        def stage(row): return {'x': VALUE}
    """,
    "dataclass": """
        @dataclasses.dataclass(frozen=True, slots=True)
        class Options:
            sizes: list = dataclasses.field(default_factory=lambda: [VALUE])
        def stage(row): return {'x': Options().sizes}
    """,
    "enum": """
        class Mode(enum.Enum):
            FAST = VALUE
        class Size(typing.NamedTuple):
            height: int
        MODE, SIZE = Mode.FAST, Size(3)
        def stage(row): return {'x': MODE.value * SIZE.height}
    """,
    "array": """
        WEIGHTS = np.zeros((3000, 1000), np.float32)[::2].T
        WEIGHTS[-1, -1] = VALUE
        TABLE = np.array([(1, 2.0)], np.dtype([('a', 'u1'), ('b', 'f8')], align=True))
        def stage(row): return {'x': WEIGHTS.sum(), 'y': len(TABLE)}
    """,
    "loaded_objects": """
        PATTERN, LOGGER = re.compile('a{VALUE}', re.I), logging.getLogger(__name__)
        OTHERS = [datetime.date(2020, 1, 1), decimal.Decimal('1.5'), operator.itemgetter(1),
                  np.random.default_rng(0), collections.defaultdict(list), np.float32(1), np.add]
        def stage(row): return {'x': PATTERN.pattern, 'y': LOGGER.level, 'z': len(OTHERS)}
    """,
    "path": """
        WEIGHTS = Path(__file__).resolve().parent.parent / 'weights' / 'VALUE.npy'
        def stage(row): return {'x': WEIGHTS.name, 'y': len(__file__) > 0}
    """,
    "arguments": """
        import os
        args = argparse.Namespace(scale=VALUE, pid=os.getpid())
        config = {'model': {'name': 'small'}, 'pid': os.getpid()}
        def stage(row): return {'x': args.scale, 'y': config['model']['name']}
    """,
    "caches": """
        MODEL, CACHE, SCALE = None, None, VALUE
        LOADED = None
        SQUARES = {}
        @functools.cache
        def get_scale(): return SCALE
        def stage(row, seen=[]):
            global LOADED
            if LOADED is None: LOADED = object()
            seen.append(row)
            SQUARES[row['n']] = row['n'] ** 2
            return {'x': get_scale()}
    """,
    "closure_cache": """
        def build(scale):
            cache = {}
            return lambda row: {'x': cache.setdefault(row['n'], scale)}
        stage = build(VALUE)
    """,
    "instance_caches": """
        class Model:
            squares = {}
            def __init__(self, scale):
                self.scale = scale
                self.weights = None
                self.call_count = 0
            @functools.cached_property
            def offset(self): return 1
            def load(self): self.weights = np.ones(3)
            def __call__(self, row):
                if self.weights is None: self.load()
                self.call_count += 1
                self.squares[row['n']] = self.offset
                return {'x': self.scale}
        stage = Model(VALUE)
    """,
    "prefilled_cache": """
        CACHE = {}
        CACHE[0] = VALUE
        def stage(row): return {'x': CACHE.setdefault(0, 5)}
    """,
    "request_template": """
        REQUEST = {'model': VALUE}
        def send(request): return request['model']
        def stage(row):
            REQUEST['model'] = send(REQUEST)
            return {'x': send(REQUEST)}
    """,
    "registry": """
        SCALES = {}
        def register(name, scale): SCALES[name] = scale
        register('a', VALUE)
        def stage(row): return {'x': sum(SCALES.values())}
    """,
    "setter": """
        SCALE = None
        class stage:
            @staticmethod
            def configure(scale):
                global SCALE
                SCALE = scale
            def __call__(self, row): return {'x': SCALE}
        stage.configure(VALUE)
    """,
    "cache_that_the_script_fills": """
        MODEL = None
        def get_model(scale=1):
            global MODEL
            if MODEL is None: MODEL = scale
            return MODEL
        get_model(VALUE)
        def stage(row): return {'x': get_model()}
    """,
    "dict_order": """
        CONFIG = {'labels': dict.fromkeys(['cat', 'dog'][::(-1) ** VALUE])}
        def stage(row): return {'x': list(CONFIG['labels'])[0]}
    """,
    "attribute_dict_order": """
        class Model:
            def __call__(self, row): return {'x': next(iter(self.rules.items()))}
        stage = Model()
        stage.rules = dict.fromkeys('ab'[::(-1) ** VALUE])
    """,
    "nested_dict_order": """
        PROMPTS = {4: dict.fromkeys('ab'[::(-1) ** VALUE])}
        def stage(row): return {'x': list(PROMPTS[row['n']])}
    """,
    "default_dict_order": """
        def stage(row, rules=dict.fromkeys('ab'[::(-1) ** VALUE])): return {'x': list(rules)}
    """,
    "iterated_dict_from_a_set": """
        WEIGHTS = {label: VALUE for label in set('abcdefgh')}
        def stage(row): return {label: 2 * weight for label, weight in WEIGHTS.items()}
    """,
    "literal_beside_a_set": """
        UNUSED = list({'a', 'b'})
        CLASSES = [{'cat': 0, 'dog': 0}, {'dog': 0, 'cat': 0}][VALUE % 2]
        def stage(row): return {'x': list(CLASSES).index('cat')}
    """,
    "dict_from_a_set": """
        LABELS = {'cat', 'dog', 'bird', 'fish'}
        WEIGHTS = {label: VALUE for label in LABELS}
        OFFSETS = collections.defaultdict(int, WEIGHTS)
        def stage(row): return {'x': max(WEIGHTS.values()), 'y': sorted(OFFSETS.items())}
    """,
    "member_order": """
        Label = enum.Enum('Label', [('CAT', 1), ('DOG', 2)][::(-1) ** VALUE], module=__name__)
        def stage(row): return {'x': list(Label)[0].name}
    """,
    "function_name": """
        def metric_VALUE(row): return 1
        METRICS = [metric_VALUE]
        def stage(row): return {metric.__name__: metric(row) for metric in METRICS}
    """,
    "wrapped_partial": """
        def scale(row, factor): return {'x': factor}
        stage = functools.update_wrapper(functools.partial(scale, factor=VALUE), scale)
    """,
    "seeded_generator": """
        GENERATOR = np.random.default_rng(VALUE)
        def stage(row): return {'x': GENERATOR.random()}
    """,
    "volatile_values": """
        import random, time
        from numpy.random import rand
        from random import uniform
        START_S = time.time()
        JITTER = random.Random()
        GENERATOR = np.random.default_rng()
        def stage(row):
            delay_s = uniform(0, 1) * rand() * JITTER.random() * GENERATOR.random()
            return {'x': VALUE, 'is_late': time.time() + delay_s > START_S}
    """,
}
MODIFIED_NAMES = {
    "caches": ["LOADED", "SQUARES", "seen"],
    "closure_cache": ["cache"],
    "instance_caches": [
        *("Model.squares", "self.__dict__", "self.call_count", "self.offset", "self.weights")
    ],
    "seeded_generator": ["GENERATOR"],
    # After a draw, its state no longer shows that it had no seed, so it is sent.
    "volatile_values": ["JITTER"],
}
BUILD_CODE = """
rows = hr.from_items([{"n": 4}]).map(stage)
def get_fingerprint(**options):
    spec = rows.write_delta("table", **options).build_job_spec(include_modules=False)
    return spec.stages[0].fingerprint
"""
PRINT_CODE = """
import importlib, json, runpy, sys
sys.path.insert(0, sys.argv[1])
load = {
    "script": lambda name: runpy.run_path(f"{sys.argv[1]}/{name}.py", run_name="__main__"),
    "import": lambda name: vars(importlib.import_module(name)),
}[sys.argv[2]]
print(json.dumps({name: load(name)["get_fingerprint"]() for name in sys.argv[3:]}))
"""


def write_program(directory, name, value, header=""):
    directory.mkdir(parents=True, exist_ok=True)
    path = directory / f"program_{name}.py"
    body = textwrap.dedent(PROGRAMS[name]).replace("VALUE", str(value))
    path.write_text(f"{header}{IMPORTS}{body}\n{BUILD_CODE}")
    return path


def run_programs(directory, mode, hash_seed, names):
    command = [sys.executable, "-c", PRINT_CODE, directory, mode, *names]
    return json.loads(
        subprocess.check_output(command, env=os.environ | {"PYTHONHASHSEED": hash_seed})
    )


def get_fingerprint(pipeline):
    return pipeline.write_delta("table").build_job_spec().stages[-2].fingerprint


def test_process_directory_hash_seed_comments_and_launch_method_do_not_matter(tmp_path):
    first, second = tmp_path / "first" / "jobs", tmp_path / "moved" / "again" / "jobs"
    names = [write_program(first, name, 2).stem for name in PROGRAMS]
    for name in PROGRAMS:
        write_program(second, name, 2, header='"""A docstring."""\n# A comment.\n\n')

    old, new = run_programs(first, "script", "1", names), run_programs(second, "import", "2", names)

    changes = {name: list_changed_components(old[name], new[name]) for name in names}
    assert {name: parts for name, parts in changes.items() if parts} == {
        # These pass on or iterate a dict that has the order of a set.
        "program_set": ["order of value INDEX"],
        "program_iterated_dict_from_a_set": ["order of value WEIGHTS"],
        "program_dict_from_a_set": ["order of value OFFSETS", "order of value WEIGHTS"],
    }


@pytest.mark.parametrize("name", PROGRAMS)
def test_changed_value_changes_the_fingerprint(name, tmp_path):
    first, second = (
        runpy.run_path(str(write_program(tmp_path / str(value) / "jobs", name, value)))
        for value in (2, 3)
    )

    assert list_changed_components(first["get_fingerprint"](), second["get_fingerprint"]())


@pytest.mark.parametrize("name", PROGRAMS)
def test_call_of_the_stage_changes_only_the_values_that_it_modifies(name, tmp_path):
    program = runpy.run_path(str(write_program(tmp_path / "jobs", name, 2)))
    original, stage = program["get_fingerprint"](), program["stage"]
    expected_names = MODIFIED_NAMES.get(name, [])

    (stage() if isinstance(stage, type) else stage)({"n": 4})

    changes = list_changed_components(original, program["get_fingerprint"]())
    assert changes == [f"value {name}" for name in expected_names]
    fingerprint = program["get_fingerprint"](volatile_values=expected_names)
    assert list_changed_components(original, fingerprint) == []


@pytest.mark.parametrize("is_imported", [False, True], ids=["script", "module"])
@pytest.mark.parametrize(
    "name", [*MODIFIED_NAMES, "prefilled_cache", "cache_that_the_script_fills"]
)
def test_take_does_not_change_the_fingerprint(name, is_imported, tmp_path, write_module):
    path = write_program(tmp_path, name, 2)
    program = vars(importlib.import_module(path.stem)) if is_imported else runpy.run_path(str(path))
    original = program["get_fingerprint"]()

    for _ in range(2):
        program["rows"].take(1)

    assert list_changed_components(original, program["get_fingerprint"]()) == []


@pytest.mark.parametrize("value", [2, 30], ids=["moved", "changed"])
def test_editing_a_running_script_does_not_change_its_fingerprint(value, tmp_path):
    program = runpy.run_path(str(write_program(tmp_path, "constant", 2)))
    expected_fingerprint = program["get_fingerprint"]()

    write_program(tmp_path, "constant", value, header="import sys\n\n")

    assert program["get_fingerprint"]() == expected_fingerprint


def test_code_without_a_source_file_counts_by_its_bytecode():
    def build(source):
        exec(source, namespace := {})
        return get_fingerprint(hr.from_items([1]).map(namespace["stage"]))

    expected_fingerprint = build("def stage(row): return {'x': 1 if row else 2}")

    assert build("\n\ndef stage(row):\n return {'x': 1 if row else 2}") == expected_fingerprint
    assert build("def stage(row): return {'x': 1 if row else 3}") != expected_fingerprint


def test_docstrings_annotations_and_execution_options_do_not_matter():
    def first(batch):
        return {"x": batch["item"] + 1}

    def second(batch: dict) -> dict:
        """Add one."""
        return {
            "x": (batch["item"] + 1),
        }

    options = {"batch_size": 4, "timeout_s": 1, "resources": {"gpu": 1}, "max_concurrency": 2}
    inputs = hr.from_items([1])

    assert get_fingerprint(inputs.map_batches(first)) == get_fingerprint(
        inputs.map_batches(second, **options)
    )


def test_split_function_and_its_values_count():
    def build_split(count):
        return lambda row: [row] * count

    splits = [None, build_split(1), build_split(2), lambda row: [], build_split(1)]
    *others, repeated = [
        get_fingerprint(hr.from_items([{}]).flat_map(lambda row: [row], split=split))
        for split in splits
    ]

    assert [item == repeated for item in others] == [False, True, False, False]


def test_seed_of_a_generator_in_an_argument_counts():
    def build(generator):
        return get_fingerprint(hr.from_items([1]).map(lambda row, _: row, fn_args=[generator]))

    for create in (random.Random, np.random.RandomState, np.random.default_rng):
        assert build(create(2)) == build(create(2)) != build(create(3))


@pytest.mark.parametrize(
    "get_time", [time.time, time.time_ns, time.perf_counter, datetime.datetime.now]
)
def test_start_time_matches_another_start_time_but_no_constant(get_time):
    def build(start):
        return get_fingerprint(hr.from_items([1]).map(lambda row: {"x": start}))

    assert list_changed_components(build(get_time()), build(get_time())) == []
    assert list_changed_components(build(get_time()), build(-1)) == ["value start"]


def test_changed_function_is_named():
    def build(resize):
        return get_fingerprint(hr.from_items([1]).map(lambda row: resize(row)))

    def resize(row):
        return row

    first = build(resize)

    def resize(row):
        return {}

    assert list_changed_components(first, build(resize)) == ["code of resize"]


def test_concurrent_threads_compute_the_same_fingerprint(tmp_path):
    programs = [runpy.run_path(str(write_program(tmp_path, name, 2))) for name in PROGRAMS]
    functions = [program["get_fingerprint"] for program in programs for _ in range(4)]

    with ThreadPoolExecutor(4) as pool:
        fingerprints = list(pool.map(lambda function: function(), functions))

    assert fingerprints == [function() for function in functions]


def test_part_names_say_what_differs():
    def build(threshold, label):
        def stage(row, label):
            return {label: threshold}

        return get_fingerprint(hr.from_items([1]).map(stage, fn_kwargs={"label": label}))

    assert list_changed_components(build(1, "a"), build(2, "a")) == ["value threshold"]
    assert list_changed_components(build(1, "a"), build(1, "b")) == ["argument label"]


@pytest.fixture
def write_module(tmp_path, monkeypatch):
    monkeypatch.syspath_prepend(tmp_path)
    monkeypatch.setattr(sys, "dont_write_bytecode", True)

    def write(name, source):
        (tmp_path / f"{name}.py").write_text(source)
        importlib.invalidate_caches()

    yield write
    for path in tmp_path.glob("*.py"):
        sys.modules.pop(path.stem, None)


def test_only_the_used_members_of_a_local_module_matter(write_module):
    def build(source):
        write_module("local_model", f"import threading\nLOCK = threading.Lock()\n{source}")
        module = importlib.reload(importlib.import_module("local_model"))
        return get_fingerprint(hr.from_items([1]).map(lambda row: module.predict(row)))

    source = "SCALE = 2\ndef predict(row):\n    with LOCK: return {'x': SCALE}\n"
    expected_fingerprint = build(source)

    assert build(f"{source}def unused(): pass") == expected_fingerprint
    assert list_changed_components(build(source.replace("2", "30")), expected_fingerprint) == [
        "value SCALE"
    ]


@pytest.mark.parametrize(
    "construction", ["MODEL = Model(VALUE)", "MODEL = Model(1); MODEL.k = VALUE"]
)
def test_object_with_a_lock_counts_by_its_other_attributes(write_module, construction):
    def build(value):
        definition = "class Model:\n    def __init__(self, k): self.k, self.lock = k, Lock()\n"
        source = f"from threading import Lock\n{definition}{construction}"
        write_module("local_weights", source.replace("VALUE", value))
        write_module("local_model", "from local_weights import MODEL\ndef predict(_): MODEL()")
        for name in ("local_weights", "local_model"):
            module = importlib.reload(importlib.import_module(name))
        return get_fingerprint(hr.from_items([1]).map(module.predict))

    assert build("2") == build("2") != build("30")


def test_edit_of_an_imported_module_counts_after_a_reload(write_module):
    write_module("local_model", "SCALE = 2\ndef predict(row): return {'x': SCALE}")
    pipeline = hr.from_items([1]).map(importlib.import_module("local_model").predict)
    previous_fingerprint = get_fingerprint(pipeline)

    write_module("local_model", "SCALE = 30\ndef predict(row): return {'x': SCALE}")

    assert get_fingerprint(pipeline) == previous_fingerprint
    importlib.reload(sys.modules["local_model"])
    assert get_fingerprint(pipeline) != previous_fingerprint


def test_module_that_only_the_stage_imports_counts_with_its_imports(write_module):
    def stage(row):
        from local_model import predict

        return predict(row)

    pipeline = hr.from_items([1]).map(stage)
    write_module("local_model", "import local_scale\npredict = lambda row: local_scale.SCALE")
    write_module("local_scale", "SCALE = 2")
    previous_fingerprint = get_fingerprint(pipeline)

    write_module("local_scale", "SCALE = 2  # A comment.")
    assert get_fingerprint(pipeline) == previous_fingerprint
    write_module("local_scale", "SCALE = 30")
    assert get_fingerprint(pipeline) != previous_fingerprint


def test_package_in_a_pip_target_directory_counts_as_a_library(write_module, tmp_path):
    def stage(row):
        import vendored

        return vendored.predict(row)

    (tmp_path / "vendored-1.0.dist-info").mkdir()
    (tmp_path / "vendored-1.0.dist-info" / "RECORD").write_text("other/a.py,,\nvendored.py,,\n")
    write_module("vendored", "VERSION = 1")
    expected_fingerprint = get_fingerprint(hr.from_items([1]).map(stage))

    write_module("vendored", "VERSION = 20")

    assert get_fingerprint(hr.from_items([1]).map(stage)) == expected_fingerprint


def test_digest_distinguishes_types_shapes_and_nesting():
    values = [1, 1.0, True, "1", b"1", [1], (1,), {1}, {1: 1}, [[1], 2], [[1, 2]], [1, [2]], None]
    values += [np.ones(2), np.ones((1, 2)), np.ones(2, np.int64), np.ma.array([1.0, 1.0], mask=1)]

    assert len(set(map(compute_digest, values))) == len(values)


def test_digest_of_a_torch_module_follows_its_weights():
    torch = pytest.importorskip("torch")

    def build(seed):
        torch.manual_seed(seed)
        layers = [torch.nn.Conv2d(3, 4, 3), torch.nn.BatchNorm2d(4), torch.nn.ReLU()]
        return torch.nn.Sequential(*layers).eval().to(torch.bfloat16)

    first, second, third = build(0), build(0), build(1)

    assert compute_digest(first) == compute_digest(second) != compute_digest(third)


def test_built_in_stage_counts_by_the_options_that_are_not_at_their_default():
    clips = hr.read_files("clips").fetch()
    expected_fingerprint = get_fingerprint(clips.decode_video(fps=2, size=(8, 8)))

    assert expected_fingerprint.keys() == {"kind", "code", "option fps", "option size"}
    assert get_fingerprint(clips.decode_video(2.0, [8, 8], crop=None)) == expected_fingerprint
    changed_fingerprint = get_fingerprint(clips.decode_video(2, (8, 8), crop="center"))
    assert list_changed_components(changed_fingerprint, expected_fingerprint) == ["option crop"]


def test_fingerprint_without_the_names_of_functions_is_comparable():
    assert list_changed_components({"code": "1"}, {"code": "1", "code of resize": "3"}) == []
    assert list_changed_components({"code": "1"}, {"code": "2", "code of resize": "3"}) == ["code"]


def test_digests_that_tables_store_never_change():
    """A release or a Python version that changed them would refuse every existing table."""

    def scale(row, factor):
        return {"x": [factor * value for value in row["x"] if value > threshold]}

    threshold = 0.5
    pipeline = (
        hr.read_webdataset("shard.tar")
        .fetch(mode="file")
        .decode_video(fps=2)
        .window(4)
        .map(scale, fn_kwargs={"factor": np.ones(2)})
    )

    stages = pipeline.write_delta("table").build_job_spec().stages
    fingerprints = [stage.fingerprint for stage in stages]
    base_parts = [
        {p: d for p, d in f.items() if not p.startswith("state of")} for f in fingerprints
    ]

    assert compute_digest(base_parts) == "e332f7144f0d70a2a6b5e08fb6a17b5d"
    for fingerprint in fingerprints:  # A comparison ignores it unless both have it.
        fingerprint.pop("state of setting format", None)
    assert compute_digest(fingerprints) == "e096227948911da703f2f241d4f777c7"
