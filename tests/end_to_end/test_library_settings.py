"""The script's settings of libraries apply in a job as in `take`."""

import decimal
import json
import subprocess
import sys

import numpy as np
import pillow_heif
import pytest
from PIL import Image, ImageFile

import headrace as hr
from headrace.pipeline.library_settings import read_settings
from headrace.table.commit.pipelines import PipelineFingerprint, list_differences
from tests.support.commands import build_environment

TORCH_SCRIPT = """
import torch
import polars
import headrace as hr

class Model:
    def __init__(self):
        import torch
        self.layer = torch.nn.Linear(1, 1)

    def __call__(self, batch):
        import torch
        values = self.layer(torch.ones(len(batch["item"]), 1)).numpy()
        return {"state": [f"{values.dtype} {torch.get_float32_matmul_precision()}"] * len(values)}

torch.set_grad_enabled(False)
torch.set_default_dtype(torch.float64)
torch.set_float32_matmul_precision("high")
pipeline = hr.from_items([1]).map_batches(Model)
print(pipeline.take(1)[0]["state"])
pipeline.write_delta("table").run(memory="3GiB", cpus=1)
print(*polars.read_delta("table")["state"])
"""
# Each setting gets another value and is read back.
ROUND_TRIP_SCRIPT = """
import importlib, importlib.util, json
from headrace.pipeline import library_settings

values = {
    "decimal.rounding": "ROUND_UP", "numpy.printoptions.floatmode": "fixed",
    "numpy.printoptions.legacy": "1.21", "numpy.printoptions.sign": "+",
    "torch.default_device": "meta", "torch.default_dtype": "float64",
    "torch.float32_matmul_precision": "high",
}
settings = {
    name: setting for name, setting in library_settings._SETTINGS.items()
    if importlib.util.find_spec(setting.module_name.partition(".")[0])
}
for name, setting in settings.items():
    default = setting.default
    changed = {bool: not default, str: "raise"}.get(type(default))
    values.setdefault(name, default + 1 if changed is None else changed)
values = {name: values[name] for name in settings}
if APPLIES:
    library_settings.apply_settings(None, values)
for setting in settings.values():
    importlib.import_module(setting.module_name)
importlib.import_module("PIL.Image").init()
print(json.dumps([library_settings.read_settings(), values]))
"""


def run_script(directory, source):
    (directory / "script.py").write_text(source)
    command, environment = [sys.executable, "script.py"], build_environment()
    result = subprocess.run(command, cwd=directory, env=environment, capture_output=True, text=True)
    assert result.returncode == 0, result.stderr
    return result.stdout


def divide(row):
    return {"text": f"{decimal.Decimal(row['item']) / 3} {np.array([1 / 3])}"}


def compute_fingerprint(**options):
    pipeline = hr.from_items([1]).map(divide).write_delta("/table", **options)
    return PipelineFingerprint.from_job(pipeline.build_job_spec())


def test_defaults_are_those_of_the_libraries(tmp_path):
    assert json.loads(run_script(tmp_path, f"APPLIES = False{ROUND_TRIP_SCRIPT}"))[0] == {}


def test_each_setting_applies_once_its_module_is_imported(tmp_path):
    actual, expected = json.loads(run_script(tmp_path, f"APPLIES = True{ROUND_TRIP_SCRIPT}"))

    assert actual == expected


def test_settings_give_the_same_rows_in_take_and_in_a_job(run_pipeline):
    pipeline = hr.from_items([1]).map(divide)

    with decimal.localcontext(prec=3), np.printoptions(precision=2):
        rows, _ = run_pipeline(pipeline)
        assert [pipeline.take(1)] == list(rows.values()) == [[{"text": "0.333 [0.33]"}]]


def test_settings_apply_to_every_call_of_an_async_stage(run_pipeline):
    async def divide_later(row):
        from decimal import Decimal

        return {"text": f"{Decimal(1) / 3} {np.array([1 / 3])}"}

    pipeline = hr.from_items(list(range(20))).map(divide_later)

    with decimal.localcontext(prec=3), np.printoptions(precision=2):
        rows, _ = run_pipeline(pipeline)
        expected_rows = [{"text": "0.333 [0.33]"}] * 20
        assert pipeline.take(20) == [row for (row,) in rows.values()] == expected_rows


def test_pixel_limit_applies_to_decode_image(run_pipeline, tmp_path, monkeypatch):
    for name, side in (("large", 100), ("small", 10)):
        Image.new("L", (side, side)).save(tmp_path / f"{name}.png")
    monkeypatch.setattr(Image, "MAX_IMAGE_PIXELS", 1000)

    images = hr.read_files(f"{tmp_path}/*.png").fetch().decode_image(size=(8, 8))
    rows, errors = run_pipeline(images)

    assert [key.endswith("small.png") for key in (*rows, *errors)] == [True, False]


@pytest.mark.parametrize("first_module", ["pillow_heif", "PIL.ImageFile", "PIL.Image"])
def test_heif_opener_applies_whichever_module_imports_pillow(run_pipeline, tmp_path, first_module):
    def read_format(row):
        __import__(first_module)
        with __import__("PIL.Image").Image.open(row["item"]) as image:
            return {"format": image.format}

    pillow_heif.register_heif_opener()
    Image.new("RGB", (64, 64)).save(path := str(tmp_path / "image.heic"))

    rows, errors = run_pipeline(hr.from_items([path]).map(read_format))

    assert (list(rows.values()), errors) == ([[{"format": "HEIF"}]], {})


def test_torch_settings_apply_to_a_stage_that_imports_it_later(tmp_path):
    pytest.importorskip("torch")

    assert run_script(tmp_path, TORCH_SCRIPT).splitlines() == ["float64 high"] * 2


def test_only_a_setting_that_changes_rows_counts_in_the_fingerprint(monkeypatch):
    original = compute_fingerprint()
    monkeypatch.setattr(Image, "MAX_IMAGE_PIXELS", None)
    assert list_differences(original, compute_fingerprint()) == []

    with decimal.localcontext(prec=3):
        changed, exempt = compute_fingerprint(), compute_fingerprint(volatile_values=["decimal"])

    expected_differences = ["stage 'divide' differs in value decimal.prec"]
    assert list_differences(original, changed) == expected_differences
    assert list_differences(changed, original) == expected_differences
    assert list_differences(changed, exempt) == []


def test_table_of_an_earlier_release_accepts_a_setting():
    """A local module may have made it there too, so only replay can tell a difference."""
    original = compute_fingerprint()
    for parts in original.digests:
        for part in [part for part in parts if part.startswith("state of ")]:
            del parts[part]

    with decimal.localcontext(prec=3):
        assert list_differences(original, compute_fingerprint()) == []


def test_setting_that_a_stage_makes_in_take_is_not_the_scripts(monkeypatch):
    def allow_truncated_images(row):
        ImageFile.LOAD_TRUNCATED_IMAGES = True
        return row

    monkeypatch.setattr(ImageFile, "LOAD_TRUNCATED_IMAGES", False)

    hr.from_items([1]).map(allow_truncated_images).take(1)

    assert ImageFile.LOAD_TRUNCATED_IMAGES
    assert "PIL.ImageFile.LOAD_TRUNCATED_IMAGES" not in read_settings()


RESET_MODULE = """
import decimal, numpy
decimal.getcontext().prec = 4
numpy.set_printoptions(precision=2)
numpy.seterr(under="raise")
DIVISOR = 3
def format_quotients(): return f"{decimal.Decimal(1) / 3} {numpy.exp([-1e4]) + 1 / 3}"
def format_with_variable(): return format_quotients() * (DIVISOR // 3)
"""
RESET_SCRIPT = """
import decimal, numpy, polars
import headrace as hr
from quotients import {name}
decimal.getcontext().prec = 28
numpy.set_printoptions(precision=8)
numpy.seterr(under="ignore")
pipeline = hr.from_items([1]).map(lambda _: dict(text={name}()))
pipeline.write_delta("table").run(memory="1GiB", cpus=1)
print(*polars.read_delta("table")["text"])
"""


@pytest.mark.parametrize("name", ["format_quotients", "format_with_variable"])
def test_script_restores_a_default_that_an_import_has_changed(tmp_path, name):
    (tmp_path / "quotients.py").write_text(RESET_MODULE)
    (tmp_path / "script.py").write_text(RESET_SCRIPT.format(name=name))

    command = [sys.executable, "script.py"]
    output = subprocess.check_output(command, cwd=tmp_path, env=build_environment(), text=True)

    assert output.strip() == f"0.{'3' * 28} [0.33333333]"
