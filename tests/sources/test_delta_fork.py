import os
import subprocess
import sys

SCRIPT = """
import multiprocessing, sys
import deltalake, pyarrow as pa
import headrace as hr

def take_row():
    try:
        return hr.read_delta(sys.argv[1], id_column="id").take(1)
    except hr.HeadraceError as error:
        return error

deltalake.write_deltalake(sys.argv[1], pa.table({"id": ["a"]}))
with multiprocessing.get_context("fork").Pool(1) as pool:
    print(pool.apply_async(take_row).get(60), flush=True)
"""


def test_read_delta_in_a_fork_says_which_start_method_works(tmp_path):
    command = [sys.executable, "-c", SCRIPT, str(tmp_path / "table")]
    environment = os.environ | {"MALLOC_PERTURB_": "38"}  # Freed memory is overwritten.

    result = subprocess.run(command, env=environment, capture_output=True, text=True, check=False)

    assert "'spawn' or 'forkserver'" in result.stdout, result.stderr
