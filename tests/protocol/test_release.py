"""A process notices that the source of Headrace has been replaced."""

import os
import shutil
import subprocess
import sys
from pathlib import Path

import pytest

import headrace

SCRIPT = """
import os, sys
from headrace.protocol import release

release.get_release()
print(release.has_other_release_installed())
os.replace(*sys.argv[1:])
print(release.has_other_release_installed())
"""


@pytest.mark.parametrize("path", ["__init__.py", "media/image/resize.py"])
@pytest.mark.parametrize("suffix", ["", "# Another release.\n"])
def test_replacement_of_one_module_as_by_git_or_rsync_is_noticed(tmp_path, path, suffix):
    package = shutil.copytree(Path(headrace.__file__).parent, tmp_path / "headrace")
    (tmp_path / "new").write_text((package / path).read_text() + suffix)
    command = [sys.executable, "-c", SCRIPT, tmp_path / "new", package / path]

    output = subprocess.check_output(command, env={**os.environ, "PYTHONPATH": str(tmp_path)})

    assert output.decode().split() == ["False", str(bool(suffix))]
