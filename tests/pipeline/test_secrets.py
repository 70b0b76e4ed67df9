"""A job holds neither the client's environment nor a secret that no stage refers to."""

import os
import pickle
import subprocess
import sys
import textwrap

import pytest

from headrace.protocol.codec import decode_message
from headrace.protocol.messages.job import JobSpec

SECRET = "secret-of-the-client"
SCRIPT = """
import os, pickle, sys, headrace as hr
from headrace.protocol.codec import encode_message
items, options = [0], {{}}
{code}
spec = hr.from_items(items).map(stage, **options).write_delta("table").build_job_spec()
sys.stdout.buffer.write(encode_message(spec))
"""
EXECUTOR_CODE = """
import pickle, sys
factory, row = pickle.load(sys.stdin.buffer)
print(pickle.loads(factory)()(pickle.loads(row)))
"""


def build_job(directory, code):
    (directory / "main.py").write_text(SCRIPT.format(code=textwrap.dedent(code)))
    environment = os.environ | {"PASSWORD": SECRET, "REGION": "client"}
    return subprocess.check_output([sys.executable, "main.py"], cwd=directory, env=environment)


def run_stage(job):
    spec = decode_message(job, JobSpec)
    process = subprocess.run(
        [sys.executable, "-c", EXECUTOR_CODE],
        input=pickle.dumps((spec.stages[0].factory, spec.source.rows[0])),
        env=os.environ | {"REGION": "worker"},
        capture_output=True,
    )
    return (process.stdout + process.stderr).decode().strip()


@pytest.mark.parametrize(
    "code",
    [
        "from os import environ\nstage = lambda row: environ['REGION']",
        "from os import environb\nstage = lambda row: environb[b'REGION'].decode()",
        "get = os.environ.get\nstage = lambda row: get('REGION')",
        "stage = lambda row, env=os.environ: env['REGION']",
        "stage, options = lambda row, env: env['REGION'], {'fn_args': [os.environ]}",
        """
        from os import environ
        class Clip:
            def get_region(self): return environ["REGION"]
        items, stage = [Clip()], lambda row: row["item"].get_region()
        """,
    ],
    ids=["environ", "environb", "method", "default", "argument", "item"],
)
def test_stage_reads_the_environment_of_its_worker(tmp_path, code):
    job = build_job(tmp_path, code)

    assert SECRET.encode() not in job
    assert run_stage(job) == "worker"


def test_changed_variable_that_the_stage_reads_through_an_alias_must_match(tmp_path):
    code = "os.environ['REGION'], get = 'other', os.environ.get\nstage = lambda row: get('REGION')"

    assert "os.environ.REGION has another value" in run_stage(build_job(tmp_path, code))


@pytest.mark.parametrize(
    "definition",
    [
        "PASSWORD = {}\nclass Mailer:\n def send_mail(self): return PASSWORD",
        "CONFIG = dict(port=25, key={})\nclass Mailer:\n def get_port(self): return CONFIG['port']",
        "class Mailer:\n password = {}",
        "class Mailer:\n def __init__(self, password={}): pass",
        "class Mailer:\n def log_in(self, server): server.log_in(password={})",
    ],
    ids=["variable", "dict", "attribute", "default", "constant"],
)
@pytest.mark.parametrize("value", [repr(SECRET), "os.environ['PASSWORD']"])
@pytest.mark.parametrize("result", ["1", "pickle.loads(row)"])
def test_secret_of_an_unused_class_is_not_sent(tmp_path, definition, value, result):
    code = f"{definition.format(value)}\nstage = lambda row: {result}"

    assert SECRET.encode() not in build_job(tmp_path, code)


@pytest.mark.parametrize(
    ("member", "reference", "expected"),
    [
        ("def predict(self): return 7", "", "7"),
        ("def predict(self): return LABELS[0]", "", "as in `_ = Head`."),
        ("def predict(self): return 'cat'", "", "as in `_ = Head`."),
        ("def predict(self): return LABELS[0]", "_ = Head", "cat"),
    ],
)
def test_class_with_data_in_a_pickle_needs_a_reference(tmp_path, member, reference, expected):
    code = f"""
        LABELS = ["cat"]
        class Head:
            {member}
        data = pickle.dumps(Head())
        def stage(row):
            {reference}
            return pickle.loads(data).predict()
    """

    assert run_stage(build_job(tmp_path, code)).endswith(expected)
