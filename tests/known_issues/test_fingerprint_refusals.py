"""Values that decide no output, but change the fingerprint."""

import importlib
import sys

import pytest

from headrace.table.commit.pipelines import list_changed_parts
from tests.pipeline.test_fingerprint_details import get_fingerprint, settings  # noqa: F401
from tests.pipeline.test_fingerprint_unread_values import list_changes  # noqa: F401
from tests.support.expected_failures import build_xfail_param


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="a callee may iterate the dict")
def test_order_of_a_dict_that_a_method_only_looks_up_does_not_count(tmp_path, monkeypatch):
    (tmp_path / "local_totals.py").write_text(
        "TOTALS = {}\n"
        "class Scorer:\n"
        "    def get_total(self, totals, key): return totals[key]\n"
        "def add_total(row): return {'total': Scorer().get_total(TOTALS, row['item'])}\n"
    )
    monkeypatch.syspath_prepend(tmp_path)
    module, fingerprints = importlib.import_module("local_totals"), []
    try:
        for keys in ("ab", "ba"):
            module.TOTALS = {key: ord(key) for key in keys}
            fingerprints.append(get_fingerprint(module.add_total))
    finally:
        del sys.modules["local_totals"]

    assert list_changed_parts(*fingerprints) == []


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="a computed name may be any variable")
@pytest.mark.parametrize("has_prefix", [False, True])
def test_unread_variable_beside_a_computed_name_does_not_count(settings, has_prefix):  # noqa: F811
    def get_scale(row):
        return getattr(settings, row["name"])

    function = settings.call_function if has_prefix else get_scale
    original = get_fingerprint(function)

    settings.OTHER = 2

    assert list_changed_parts(original, get_fingerprint(function)) == []


@pytest.mark.parametrize(
    "expression",
    [
        "TOTALS['a']",
        build_xfail_param(
            "{key: 2 * TOTALS[key] for key in TOTALS}['a']",
            reason="a result may depend on the order",
        ),
        build_xfail_param("json.dumps(TOTALS, sort_keys=True)", reason="a library may iterate it"),
    ],
    ids=["lookup", "iteration", "library"],
)
def test_order_of_a_dict_that_decides_no_output_does_not_count(list_changes, expression):  # noqa: F811
    source = f"import json\ndef run_stage(row): return {{'total': {expression}}}"

    assert list_changes(source, "TOTALS", [{"a": 1, "b": 2}, {"b": 2, "a": 1}]) == []
