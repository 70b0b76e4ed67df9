"""Runs the `headrace` command as a user does."""

import os
import subprocess
import sys

HEADRACE_COMMAND = (sys.executable, "-m", "headrace")

# The id of the input whose file does not hold a number. A terminal would interpret parts of it.
BROKEN_ID = "[red]b\x1b[2J"

_PIPELINE_SOURCE = """
import headrace as hr
from number_stages import parse

pipeline = hr.read_manifest("inputs.csv", id_column="id").fetch().map(parse).write_delta("table")
"""
_STAGE_SOURCE = """
def parse(row):
    text = bytes(row["data"]).decode()
    print("parsing", text)
    if not text.isdigit():
        raise ValueError(f"{row['input_id']} is not a number")
    return {"value": int(text)}
"""


def build_environment(**variables):
    """Return the environment without the developer's own cluster settings."""
    return {k: v for k, v in os.environ.items() if not k.startswith("HEADRACE_")} | variables


def run_headrace(directory, *arguments, expected_code=0, stdin_text="", **variables):
    """Run a command in `directory`, check its exit code, and return the completed process."""
    result = subprocess.run(
        [*HEADRACE_COMMAND, *arguments],
        cwd=directory,
        env=build_environment(**variables),
        input=stdin_text,
        capture_output=True,
        text=True,
        timeout=90,
    )
    assert result.returncode == expected_code, result.stdout + result.stderr
    assert "\x1b" not in result.stdout + result.stderr
    return result


def write_project(directory):
    """Write pipeline.py, a local module and three inputs, of which `BROKEN_ID` fails."""
    for name, text in {
        "pipeline.py": _PIPELINE_SOURCE,
        "number_stages.py": _STAGE_SOURCE,
        "inputs.csv": f"id,uri\na,a.txt\n{BROKEN_ID},b.txt\nc,c.txt\n",
        "a.txt": "1",
        "b.txt": "two",
        "c.txt": "3",
    }.items():
        (directory / name).write_text(text)
    return directory
