"""External programs that tests need."""

import os
import shutil

import pytest


def require_program(name, package):
    """Return the path of `name`. Without it the test is skipped, or fails in CI."""
    path = shutil.which(name)
    if path is None:
        end_test = pytest.fail if os.environ.get("CI") else pytest.skip
        end_test(f"{name} is not on PATH; install {package}")
    return path
