"""An import in one function binds a submodule that any other function of the stage can use."""

import runpy

from headrace.protocol.fingerprint_components import list_changed_components
from tests.pipeline.test_fingerprint_details import get_fingerprint

STAGE = """
import bound_package

def load_operators():
    import bound_package.operators

def run_stage(row):
    load_operators()
    return bound_package.operators.get_scale()
"""


def test_edit_of_a_function_that_another_function_has_imported_is_refused(tmp_path, monkeypatch):
    (package := tmp_path / "bound_package").mkdir()
    (package / "__init__.py").touch()
    (path := tmp_path / "stage.py").write_text(STAGE)
    monkeypatch.syspath_prepend(tmp_path)

    def compute_fingerprint(value):
        (package / "operators.py").write_text(f"def get_scale():\n    return {value}\n")
        return get_fingerprint(runpy.run_path(str(path))["run_stage"])

    assert list_changed_components(compute_fingerprint("1"), compute_fingerprint("1.01"))
