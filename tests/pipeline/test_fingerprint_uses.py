"""Dict orders and module variables count unless the code shows that it cannot read them."""

import importlib
import sys

import pytest

from headrace.protocol.fingerprint_components import list_changed_components
from headrace.table.commit.pipelines import build_refusal
from tests.pipeline.test_fingerprint_details import get_fingerprint


@pytest.fixture
def list_changes(tmp_path, monkeypatch):
    def list_changed_module_parts(source, name, values):
        (tmp_path / "local_stages.py").write_text(source)
        monkeypatch.syspath_prepend(tmp_path)
        module, fingerprints = importlib.import_module("local_stages"), []
        for value in values:
            setattr(module, name, value)
            fingerprints.append(get_fingerprint(module.run_stage))
        return list_changed_components(*fingerprints)

    yield list_changed_module_parts
    del sys.modules["local_stages"]


HELPERS = """
import functools
def get_total(totals, key): return totals[key] if key in totals else totals.get("a")
def get_first(totals, key): return totals[key], next(iter(totals))
def get_second(totals, key): return totals["a"], list(key)
def pass_keywords(totals): return dict(**totals)
def read_locals(totals): return str(locals())
def collect_arguments(*totals): return totals[0]
def collect_keywords(totals, /, **others): return others
@functools.wraps(get_total)
def wrap_total(*args): return get_first(*args)
def create_closure(get_total): return lambda: get_total(TOTALS, "a")
call_closure = create_closure(get_first)
"""


@pytest.mark.parametrize(
    ("statement", "is_counted"),
    [
        ("TOTALS[row], TOTALS.get(row), row in TOTALS, row not in TOTALS", False),
        ("TOTALS[row] = 1", False),
        ("TOTALS[row], row[TOTALS]", True),
        ("TOTALS[row], TOTALS in row", True),
        ("TOTALS[row], eval(row)", True),
        ("TOTALS[row], [key for key in TOTALS]", True),
        ("dict(**TOTALS)", True),
        ("max(TOTALS.values())", True),
        ("get_total(TOTALS, row)", True),
        ("get_total(key=row, totals=TOTALS)", True),
        ("totals = TOTALS; get_total(totals, row)", True),
        ("get_total(TOTALS, row), list(TOTALS)", True),
        ("get_first(TOTALS, row)", True),
        ("get_second(row, TOTALS)", True),
        ("get_second(*[], *[row], TOTALS)", True),
        ("pass_keywords(TOTALS)", True),
        ("read_locals(TOTALS)", True),
        ("collect_arguments(TOTALS)", True),
        ("collect_keywords(row, totals=TOTALS)", True),
        ("wrap_total(TOTALS, row)", True),
        ("get_total(TOTALS, row), call_closure()", True),
        ("get_total(row, 1), (lambda get_total: get_total(TOTALS, 1))(get_first)", True),
    ],
)
def test_order_of_a_dict_counts_unless_the_code_only_looks_up_keys(
    list_changes, statement, is_counted
):
    source = f"{HELPERS}def run_stage(row): {statement}\n"

    changes = list_changes(source, "TOTALS", [dict.fromkeys(keys, 1) for keys in ("ab", "ba")])

    assert changes == ["order of value TOTALS"] * is_counted


@pytest.mark.parametrize(("key", "path"), [("a", "TOTALS['a']"), (("a", 1), "TOTALS")])
def test_order_of_a_nested_dict_that_a_callee_returns_counts(list_changes, key, path):
    source = f"{HELPERS}def run_stage(row): return list(get_total(TOTALS, row))\n"
    values = [{key: dict.fromkeys(keys, 1), "b": 1} for keys in ("xy", "yx")]

    assert list_changes(source, "TOTALS", values) == [f"order of value {path}"]


@pytest.mark.parametrize(
    "expression",
    [
        "globals()['SCALE_' + row]",
        "globals()[row]",
        "globals()[f'{row}_SMALL']",
        "globals()[('size_' + row).upper()]",
        "globals()['SIZE_' + row], globals().get(row)",
        "globals()['SIZE_' + row], eval(row)",
        "getattr(*[local_stages, row], 'SIZE_' + row)",
        "globals()['_get_' + row]()",
        "getattr(local_stages, 'SCALE_' + row)",
        "getattr(local_stages, '_get_' + row)()",
        "vars(local_stages)[row]",
    ],
)
def test_variable_counts_if_a_computed_name_can_reach_it(list_changes, expression):
    source = (
        "import local_stages\n"
        "def _get_small(): return SCALE_SMALL\n"
        f"def run_stage(row): return {expression}\n"
    )

    assert list_changes(source, "SCALE_SMALL", [-1, -2]) == ["value SCALE_SMALL"]


def test_refusal_for_the_order_of_a_dict_advises_sorting():
    assert "dict(sorted(" in str(build_refusal(["stage 'a' differs in order of value TOTALS"]))
    assert "volatile_values" not in str(build_refusal(["stage 'a' differs in order of value A"]))
    assert "dict(sorted(" not in str(build_refusal(["stage 'a' differs in value TOTALS"]))
