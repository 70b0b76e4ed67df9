"""A stage that is loaded in another interpreter computes what it computes in its script."""

import io
import os
import subprocess
import sys
import textwrap
import zipfile

import pytest

from headrace.pipeline.module_state import hash_settings
from headrace.protocol.codec import decode_message
from headrace.protocol.messages.job import JobSpec

MODULE = """
import dataclasses, enum, functools, logging, os, queue, sqlite3, sys, tempfile, threading, time
from concurrent.futures import ThreadPoolExecutor
import numpy as np

SCALE = 1
DEFAULT = object()
CONFIG = {"scale": 1, "mode": DEFAULT}
ALIAS = CONFIG
LABELS = {"cat": 0, "dog": 1}
WEIGHTS = np.ones(3)
LARGE = {"weights": np.ones(200_000), "scale": 1}
SQUARES = {n: n * n for n in range(10_000)}
SCRATCH = (DIRECTORY := tempfile.TemporaryDirectory()).name
IS_READY = HAS_LABELS = HAS_MODEL = False
REGISTRY, SEEN = {}, []
LOCK, POOL, QUEUE = threading.Lock(), ThreadPoolExecutor(1), queue.Queue()
DATABASE = sqlite3.connect(":memory:")
CLIENTS = {"labels": sqlite3.connect(":memory:")}
LOG = open(os.devnull, "a")
LOGGER, ENVIRONMENT = logging.getLogger(__name__), os.environ
CONNECTION = SESSION = LAZY_MODEL = None
if os.environ.get("ROLE") == "executor": DEVICE = "gpu"

class Mode(enum.Enum):
    FAST = 1

@dataclasses.dataclass(frozen=True, slots=True)
class Options:
    mode: Mode = Mode.FAST

class Model:
    scale = 1
    def __init__(self): self.lock, self.start_s, self.offset = threading.Lock(), time.time(), 0
    def __call__(self, row): return self.scale + self.offset

MODEL = Model()

def get_scale(factor=1):
    with LOCK: return SCALE * factor
def predict(row): return get_scale()
def read_config(row): return CONFIG["scale"], CONFIG["mode"] is DEFAULT, ALIAS is CONFIG
def read_default(row, config=CONFIG): return config["scale"]
def configure(scale):
    global SCALE
    SCALE = scale
@functools.cache
def get_cached_scale(): return SCALE
@functools.cache
def get_settings(): return {"scale": 1}
@functools.lru_cache(typed=True)
def load_weights(size, dtype="f8"): return np.ones(size, dtype)
@functools.cache
def get_cached_connection(): return sqlite3.connect(":memory:")
def reconnect(path):
    global DATABASE, LOCK
    DATABASE, LOCK = sqlite3.connect(path), threading.Lock()
def get_connection():
    global CONNECTION
    if CONNECTION is None: CONNECTION = sqlite3.connect(":memory:")
    return CONNECTION
def get_model():
    global LAZY_MODEL
    if LAZY_MODEL is None: LAZY_MODEL = Model()
    return LAZY_MODEL
def initialize():
    global IS_READY
    if not IS_READY:
        os.environ["ROLE"] = "initialized"
        IS_READY = True
    return os.environ["ROLE"]
def load_labels():
    global HAS_LABELS
    if not HAS_LABELS:
        SEEN.append("cat")
        HAS_LABELS = True
    return SEEN
def load_model():
    global HAS_MODEL, LAZY_MODEL
    if not HAS_MODEL: HAS_MODEL, LAZY_MODEL = True, Model()
    return LAZY_MODEL
IS_ENABLED, COLUMNS, TABLE = False, None, None
def enable_flag():
    global IS_ENABLED
    IS_ENABLED = True
def read_flag_once(row):
    global IS_ENABLED
    was_enabled = IS_ENABLED
    IS_ENABLED = False
    return was_enabled
def open_table():
    global COLUMNS, TABLE
    if COLUMNS is None: COLUMNS, TABLE = ["a"], sqlite3.connect(":memory:")
    return TABLE.total_changes
def build_stage(): return lambda row: (SCALE, "sqlite3" in sys.modules)
def build_class():
    class Stage:
        def __call__(self, row): return SCALE, "sqlite3" in sys.modules
    return Stage
def build_locking_stage(): return lambda row: LOCK and SCALE
def build_configuring_stage(): return lambda row: configure(5) or SCALE
def open_session(path):
    global SESSION
    SESSION = sqlite3.connect(path)
def count_calls(row):
    SEEN.append(row)
    return {"count": len(SEEN)}
def use_clients(row):
    LOGGER.debug(LOG.write("") + QUEUE.qsize())
    return POOL.submit(MODEL, row).result(), DATABASE.total_changes, Options().mode.value
"""
SCRIPT = """
import functools, logging, pickle, random, sqlite3, sys
import numpy as np
import model, headrace as hr
from headrace.pipeline import packaging
from headrace.protocol.codec import encode_message
packaging._MAX_STAGE_BYTES = 1_000_000
{code}
spec = hr.from_items([1]).map(stage).write_delta("table").build_job_spec()
sys.stdout.buffer.write(encode_message(spec))
"""
EXECUTOR_CODE = "import pickle, sys; print(pickle.load(sys.stdin.buffer)()({}))"


@pytest.fixture
def build_executor(tmp_path):
    """Run a script, and return a function that calls its stage in a new interpreter."""

    def build(code):
        (tmp_path / "model.py").write_text(MODULE)
        (tmp_path / "main.py").write_text(SCRIPT.format(code=textwrap.dedent(code)))
        output = subprocess.check_output([sys.executable, "main.py"], cwd=tmp_path)
        spec = decode_message(output, JobSpec)
        (tmp_path / "modules").mkdir()
        if spec.module_archive:
            zipfile.ZipFile(io.BytesIO(spec.module_archive)).extractall(tmp_path / "modules")
        return lambda: subprocess.run(
            [sys.executable, "-c", EXECUTOR_CODE],
            input=spec.stages[0].factory,
            cwd=tmp_path / "modules",
            env=os.environ | {"ROLE": "executor"},
            capture_output=True,
        )

    return build


def read_output(process):
    assert process.returncode == 0, process.stderr.decode()
    return process.stdout.decode().strip()


PROGRAMS = {
    "variable": ("model.SCALE = 5; stage = model.predict", "5"),
    "setter": ("model.configure(5); stage = lambda row: model.get_cached_scale()", "5"),
    "imported_object": (
        "from model import DEFAULT, CONFIG\nstage = lambda row: model.CONFIG['mode'] is DEFAULT",
        "True",
    ),
    "lazy_object_with_lock": (
        "model.get_model().offset = 4; stage = lambda row: model.get_model()(row)",
        "5",
    ),
    "flag_that_the_stage_resets": ("model.enable_flag(); stage = model.read_flag_once", "True"),
    "guard_of_a_session": ("model.open_table(); stage = lambda row: model.open_table()", "0"),
    "computed_name": ("model.NEW = 5; stage = lambda row: getattr(model, 'new'.upper())", "5"),
    "inner_import": ("model.SCALE = 5\ndef stage(row):\n import model\n return model.SCALE", "5"),
    "identity": ("model.CONFIG['scale'] = 5; stage = model.read_config", "(5, True, True)"),
    "default_argument": ("model.CONFIG['scale'] = 5; stage = model.read_default", "5"),
    "dict_order": (
        "model.LABELS = {'dog': 1, 'cat': 0}; stage = lambda row: list(model.LABELS)[0]",
        "dog",
    ),
    "long_dict": ("model.SQUARES[2] = 5; stage = lambda row: model.SQUARES[2]", "5"),
    "array": ("model.WEIGHTS[0] = 3; stage = lambda row: model.WEIGHTS.sum()", "5.0"),
    "class_attribute": ("model.Model.scale = 5; stage = model.Model", "5"),
    "base_class": ("model.Model.scale = 5\nclass stage(model.Model): pass", "5"),
    "object_with_lock": ("model.MODEL.offset = 4; stage = lambda row: model.MODEL(row)", "5"),
    "beside_large_array": (
        "model.LARGE['scale'] = 5; stage = lambda row: model.LARGE['scale']",
        "5",
    ),
    "patched_method": ("model.Model.__call__ = lambda self, row: 5; stage = model.Model", "5"),
    "wrapped_function": (
        """
        original, model.SCALE = model.get_scale, 4
        model.get_scale = functools.wraps(original)(lambda: original() + 1)
        stage = model.predict
        """,
        "5",
    ),
    "registered_class": (
        """
        class Plugin:
            def run(self): return model.SCALE
        model.REGISTRY["plugin"], model.SCALE = Plugin, 5
        stage = lambda row: model.REGISTRY["plugin"]().run()
        """,
        "5",
    ),
    "edited_file": (
        """
        with open("model.py", "a") as file: file.write("SCALE = 7; predict = lambda row: -SCALE")
        stage = model.predict
        """,
        "1",
    ),
    "module_argument": (
        "model.SCALE = 5; stage = functools.partial(lambda m, _: vars(m)['scale'.upper()], model)",
        "5",
    ),
    "clients": ("model.use_clients({}); stage = model.use_clients", "(1, 0, 1)"),
    "lazy_client": (
        "model.get_connection(); stage = lambda row: model.get_connection().total_changes",
        "0",
    ),
    "replaced_lock": ("model.reconnect(':memory:'); stage = model.predict", "1"),
    "cached_result": (
        "model.get_settings()['scale'] = 5; stage = lambda row: model.get_settings()['scale']",
        "5",
    ),
    "cached_results_with_arguments": (
        """
        from model import load_weights as load
        load(1)[0], load(1, dtype="i4")[0], _ = 5, 6, load(3_000_000)
        stage = lambda row: f"{load(1)}{load(1, dtype='i4')}{load(2)}{load(3_000_000)[0]}"
        """,
        "[5.][6][1. 1.]1.0",
    ),
    "cached_result_in_script": (
        """
        class Settings:
            def get_scale(self): return get_settings().scale
        @functools.lru_cache(1)
        def get_settings(): return Settings()
        get_settings().scale = 5
        stage = lambda row: get_settings().get_scale()
        """,
        "5",
    ),
    "cached_client": (
        "(get := model.get_cached_connection)(); stage = lambda row: get().total_changes",
        "0",
    ),
    "deleted_variable": ("del model.SCALE; stage = lambda row: getattr(model, 'SCALE', 5)", "5"),
    "deleted_class_attribute": (
        "del model.Model.scale; stage = lambda row: getattr(model.Model, 'scale', 5)",
        "5",
    ),
    "equal_environment": (
        "model.os.environ.update(ROLE='executor', OTHER='1'); from os import getenv\n"
        "stage = lambda row: getenv('ROLE')",
        "executor",
    ),
    "lazy_object": ("model.get_model(); stage = lambda row: model.get_model()(row)", "1"),
    "flag": ("model.initialize(); stage = lambda row: model.initialize()", "initialized"),
    "flag_beside_a_value": (
        "model.load_labels(); stage = lambda _: model.load_labels()",
        "['cat']",
    ),
    "nested_function_without_its_module": (
        "model.SCALE = 5; stage = model.build_stage()",
        "(5, False)",
    ),
    "name_that_only_a_worker_binds": ("stage = lambda row: model.DEVICE", "gpu"),
    "flag_beside_a_lock": ("model.load_model(); stage = lambda row: model.load_model()(row)", "1"),
    "nested_class": ("model.SCALE = 5; stage = model.build_class()", "(5, False)"),
    "nested_function_with_a_lock": ("model.SCALE = 5; stage = model.build_locking_stage()", "5"),
    "nested_function_with_a_setter": ("stage = model.build_configuring_stage()", "5"),
    "scratch": ("stage = lambda row: model.SCRATCH == model.DIRECTORY.name", "True"),
    "unloaded_module": (
        """
        with open("heavy.py", "w") as file: file.write("from model import SCALE")
        model.SCALE = 5
        def stage(row):
            import heavy
            return heavy.SCALE
        """,
        "5",
    ),
    "environment": ("stage = lambda row: model.ENVIRONMENT['ROLE']", "executor"),
    "after_take": (
        "stage = model.count_calls\nfor _ in 'ab': hr.from_items([1]).map(stage).take()",
        "{'count': 1}",
    ),
    "pickle_of_script_class": (
        """
        class Head:
            def predict(self): return model.SCALE
        data, model.SCALE = pickle.dumps(Head()), 5
        stage = lambda row: pickle.loads(data).predict()
        """,
        "5",
    ),
}


@pytest.mark.slow
@pytest.mark.parametrize("name", PROGRAMS)
def test_stage_sees_the_state_at_submission(build_executor, name):
    code, expected_output = PROGRAMS[name]

    assert read_output(build_executor(code)()) == expected_output


@pytest.mark.parametrize(
    ("statement", "name"),
    [
        ("model.open_session(':memory:')", "SESSION"),
        ("model.DATABASE = sqlite3.connect('other.db')", "DATABASE"),
        ("model.reconnect('other.db')", "DATABASE"),
        ("model.CLIENTS['labels'] = sqlite3.connect('other.db')", "CLIENTS"),
        ("model.LARGE['weights'][-1] = 5", "LARGE"),
        ("model.CONNECTION = sqlite3.connect('other.db')", "CONNECTION"),
        ("model.Model.__call__ = lambda self, row, file=sys.stdin: 5", "Model"),
    ],
)
def test_changed_value_that_cannot_be_sent_is_refused_by_name(build_executor, statement, name):
    process = build_executor(
        f"{statement}\nstage = lambda row: (model.{name}, model.get_connection)"
    )()

    assert f"ConfigurationError: model.{name}" in process.stderr.decode()


@pytest.mark.parametrize(
    ("code", "expected_text"),
    [
        (
            """
            model.load_weights(3_000_000)[0] = 5
            stage = lambda row: model.load_weights(3_000_000)
            """,
            "the cached result of model.load_weights",
        ),
        (
            """
            import shutil
            shutil.copy("model.py", "later.py")
            import later
            later.reconnect("other.db")
            stage = lambda row: later.DATABASE
            """,
            "later.DATABASE",
        ),
        (
            """
            model.open_session(":memory:")
            def stage(row):
                import model
                return model.SESSION
            """,
            "model.SESSION",
        ),
        (
            """
            import os
            os.environ[name := "SCALE"] = "5"
            stage = lambda row: os.environ.get(name, 1)
            """,
            "os.environ.SCALE has another value",
        ),
    ],
)
def test_other_state_that_is_not_sent_is_refused_by_name(build_executor, code, expected_text):
    assert f"ConfigurationError: {expected_text}" in build_executor(code)().stderr.decode()


def test_pickle_of_a_function_that_the_stage_does_not_refer_to_is_refused_by_name(build_executor):
    code = "def split(): pass\ndata = pickle.dumps(split)\nstage = lambda row: pickle.loads(data)"

    assert "ConfigurationError: the script's 'split'" in build_executor(code)().stderr.decode()


def test_setter_of_an_opencv_object_changes_its_digest():
    limits = [1.0]
    methods = {"getLimit": lambda _: limits[-1], "setLimit": lambda _, limit: limits.append(limit)}
    equalizer = type("CLAHE", (), methods | {"__module__": "cv2"})()
    original_digest = hash_settings(equalizer)

    equalizer.setLimit(5.0)

    assert hash_settings(equalizer) != original_digest


def test_only_generators_without_a_seed_differ_between_executors(build_executor):
    run_executor = build_executor(
        """
        classes = [random.Random, np.random.RandomState, np.random.default_rng]
        draws = [create(seed).random for seed in (7, None) for create in classes]
        draws += [random.random, np.random.random]
        stage = lambda row: " ".join(str(draw()) for draw in draws)
        """
    )

    first, second = (read_output(run_executor()).split() for _ in range(2))

    assert [a == b for a, b in zip(first, second, strict=True)] == [True] * 3 + [False] * 5


def test_log_levels_of_the_script_apply(build_executor):
    run_executor = build_executor(
        """
        logging.basicConfig(level=logging.INFO)
        logging.getLogger("quiet").setLevel(logging.ERROR)
        def stage(row):
            model.LOGGER.debug("debug record")
            model.LOGGER.info("info record")
            logging.getLogger("quiet").warning("warning record")
        """
    )

    assert run_executor().stderr == b"info record\n"
