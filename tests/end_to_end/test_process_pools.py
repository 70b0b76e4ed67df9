"""Process pools in a stage run the script's code, in a job and in `take`."""

import concurrent.futures
import multiprocessing
import subprocess
import sys

import pytest

import headrace as hr
from headrace.protocol.transport.start_encoder import CHUNK_BYTES
from tests.support.commands import build_environment

START_METHODS = ["fork", "spawn", "forkserver"]
# It has no `__main__` guard. Its two stages are fused, so one process has two copies of `main`.
SCRIPT = """
import dataclasses, multiprocessing, sys
import polars
import headrace as hr
import settings

settings.FACTOR = 10
OFFSET = None
context = multiprocessing.get_context(sys.argv[1])

@dataclasses.dataclass
class Result:
    value: int

@dataclasses.dataclass
class Item:
    number: int

def set_offset(offset):
    global OFFSET
    OFFSET = offset

def main(item):
    return Result(settings.scale(item.number) + OFFSET)

def call_pool(row):
    with context.Pool(1, set_offset, (1,)) as pool:
        result = pool.apply_async(main, (row["item"],)).get(60)
    assert type(result) is Result
    return row | {"first": result.value}

class PoolOwner:
    def __init__(self):
        self.pool = context.Pool(1, set_offset, (2,))

    def __call__(self, row):
        second = self.pool.apply_async(main, (row["item"],)).get(60).value
        return {"values": f"{row['first']} {second}"}

print("started", flush=True)
pipeline = hr.from_items([Item(3)]).map(call_pool).map(PoolOwner)
if sys.argv[2] == "take":
    print(pipeline.take(1)[0]["values"])
else:
    if sys.argv[2] == "run":
        pipeline.write_delta("table").run(memory="1GiB", cpus=1)
    else:
        with hr.LocalCluster(memory="1GiB", cpus=1) as cluster:
            cluster.client.submit(pipeline.write_delta("table")).wait()
    print(*polars.read_delta("table")["values"])
"""


def square(value):
    return value * value


def sum_squares(row, method):
    context = multiprocessing.get_context(method)
    with concurrent.futures.ProcessPoolExecutor(1, context) as pool:
        return {"value": sum(pool.map(square, range(row["item"]), timeout=60))}


@pytest.mark.parametrize("method", START_METHODS)
@pytest.mark.parametrize("mode", ["take", "run", "submit"])
def test_children_share_the_definitions_and_variables_of_the_script(tmp_path, method, mode):
    (tmp_path / "script.py").write_text(SCRIPT)
    (tmp_path / "settings.py").write_text("FACTOR = 1\ndef scale(value): return FACTOR * value\n")
    command = [sys.executable, "script.py", method, mode]

    result = subprocess.run(
        command, cwd=tmp_path, env=build_environment(), capture_output=True, text=True, timeout=120
    )

    assert result.stdout.splitlines() == ["started", "31 32"], result.stderr


@pytest.mark.parametrize("method", [*START_METHODS, None])
def test_children_run_a_function_of_a_module_that_is_sent_by_value(run_pipeline, method):
    pipeline = hr.from_items([4]).map(sum_squares, fn_args=[method])

    rows, errors = run_pipeline(pipeline)

    assert (list(rows.values()), errors) == ([[{"value": 14}]], {})


def test_children_load_a_stage_that_is_stored_in_a_file(run_pipeline):
    def call_pool(row, _weights):
        return sum_squares(row, "spawn")

    rows, errors = run_pipeline(hr.from_items([4]).map(call_pool, fn_args=[bytes(2 * CHUNK_BYTES)]))

    assert (list(rows.values()), errors) == ([[{"value": 14}]], {})


def test_take_leaves_multiprocessing_unchanged():
    def read_hooks():
        pickler_class = multiprocessing.reduction.ForkingPickler
        return multiprocessing.spawn.get_preparation_data, dict(vars(pickler_class))

    class BrokenStage:
        def __init__(self):
            raise ValueError("broken")

        def __call__(self, row):
            return row

    pipeline = hr.from_items([4]).map(sum_squares, fn_args=["spawn"])
    assert pipeline.take(1) == [{"value": 14}]
    hooks = read_hooks()
    with pytest.raises(ValueError, match="broken"):
        pipeline.map(BrokenStage).take(1)

    assert read_hooks() == hooks
    assert "reducer_override" not in hooks[1]
