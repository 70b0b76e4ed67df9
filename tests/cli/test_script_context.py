import subprocess
import sys

import deltalake

SCRIPT = """
from unittest import mock
import config, headrace as hr
with mock.patch.object(config, "SCALE", 5):
    hr.from_items([0]).map(lambda row: {"scale": config.SCALE}).write_delta("table").run(cpus=1)
raise AssertionError("the command continued after the job")
"""


def test_job_has_the_values_of_the_with_block_that_starts_it(tmp_path):
    (tmp_path / "config.py").write_text("SCALE = 1")
    (tmp_path / "script.py").write_text(SCRIPT)

    subprocess.run([sys.executable, "-m", "headrace", "run", "script.py"], cwd=tmp_path, check=True)

    rows = deltalake.DeltaTable(tmp_path / "table").to_pyarrow_dataset().to_table()
    assert rows["scale"].to_pylist() == [5]
