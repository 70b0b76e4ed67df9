"""A process that a stage forks ends when it leaves the stage's code."""

import os
import sys

import pytest

import headrace as hr

EXIT_CODES = {"exit": 7, "raise": 1, "return": 0}


@pytest.mark.parametrize("action", EXIT_CODES)
@pytest.mark.parametrize("kind", ["map", "flat_map", "map_batches", "async", "constructor"])
def test_forked_child_is_no_second_executor(run_pipeline, kind, action):
    def run_child():
        """Return the child's exit code, or -1 in the child."""
        if pid := os.fork():
            return os.waitstatus_to_exitcode(os.waitpid(pid, 0)[1])
        if action == "raise":
            raise ConnectionError
        return -1 if action == "return" else sys.exit(7)

    async def run_async(_):
        return {"exit_code": run_child()}

    class Stage:
        def __init__(self):
            self.exit_code = run_child()

        def __call__(self, _):
            return {"exit_code": self.exit_code}

    items = hr.from_items(range(4))
    pipeline = {
        "map": items.map(lambda _: {"exit_code": run_child()}),
        "flat_map": items.flat_map(lambda _: [{"exit_code": run_child()}]),
        "map_batches": items.map_batches(lambda b: {"exit_code": [run_child()] * len(b["item"])}),
        "async": items.map(run_async),
        "constructor": items.map(Stage),
    }[kind]

    rows, errors = run_pipeline(pipeline)

    assert not errors
    assert [row["exit_code"] for (row,) in rows.values()] == [EXIT_CODES[action]] * 4
