"""The fingerprint of an `import` statement depends on the version of Python."""

import ast
import sys

import pytest

from headrace.pipeline.source_file import describe_syntax


@pytest.mark.xfail(
    sys.version_info >= (3, 15), reason="it has `is_lazy`", strict=True, raises=AssertionError
)
def test_import_has_the_description_of_python_3_11():
    statement = ast.parse("import os").body[0]

    assert describe_syntax(statement) == ["Import", "names", 1, "alias", "name", 1, "os"]
