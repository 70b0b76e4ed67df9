"""Whatever the kind of stage, exception and failure pattern, only invalid inputs get entries.

More seeds: HEADRACE_FAILURE_SEEDS=1000 pytest -m slow tests/end_to_end/test_random_failures.py
"""

import asyncio
import contextlib
import os
import random
import signal
import socket
import time
from dataclasses import dataclass
from pathlib import Path

import pytest

import headrace as hr

STAGE_KINDS = [
    "map",
    "filter",
    "flat_map",
    "stateful",
    "flat_map_groups",
    "map_batches",
    "async_map",
]
ERROR_TYPES = [ValueError, KeyError, RuntimeError, ConnectionError, TimeoutError, PermissionError]
# How valid inputs fail:
# once, timeout, crash: the first call of some rows raises, hangs or ends the process.
# random:  a share of all calls raises.
# outage:  all calls raise for `OUTAGE_S`, and with partial_outage those of every fourth input.
# sticky:  an invalid input makes all later calls of its executor raise.
PATTERNS = ["none", "once", "timeout", "crash", "random", "outage", "partial_outage", "sticky"]
OUTAGE_S = 2.0
SLOW_SEED_COUNT = int(os.environ.get("HEADRACE_FAILURE_SEEDS", 48))


@dataclass
class Scenario:
    stage_kind: str
    pattern: str
    error_type: type
    input_count: int
    # None means that the stage gets the manifest row itself.
    rows_per_input: int | None
    invalid_indexes: list[int]
    failed_share: float

    @property
    def waits_for_outage(self):
        may_be_outage = issubclass(self.error_type, OSError) or "outage" in self.pattern
        return may_be_outage and (bool(self.invalid_indexes) or self.pattern != "none")


def draw_scenario(seed):
    generator = random.Random(seed)
    input_count, rows_per_input = generator.choice([(200, None), (20, None), (60, 4), (6, 300)])
    return Scenario(
        stage_kind=generator.choice(STAGE_KINDS),
        pattern=generator.choice(PATTERNS),
        error_type=generator.choice(ERROR_TYPES),
        input_count=input_count,
        rows_per_input=rows_per_input,
        invalid_indexes=generator.sample(
            range(input_count), generator.choice([0, 1, 2, input_count // 5])
        ),
        failed_share=generator.choice([0.03, 0.2]),
    )


class FailingStage:
    def __init__(self, scenario_fields, directory: Path, port):
        vars(self).update(scenario_fields)
        self.directory, self.port, self.is_broken = directory, port, False

    def create_marker(self, name):
        with contextlib.suppress(FileExistsError):
            (self.directory / name).touch(exist_ok=False)
            return True
        return False

    def check_rows(self, keys):
        """Raise if a call with the (index, frame_index) `keys` fails. Return how long it hangs."""
        last_frame_index = (self.rows_per_input or 1) - 1
        is_invalid = any(i in self.invalid_indexes and j == last_frame_index for i, j in keys)
        self.is_broken |= is_invalid and self.pattern == "sticky"
        if is_invalid or self.is_broken or self.is_refused(keys):
            raise self.error_type("refused")
        stride = 20 if self.pattern == "once" else self.input_count * (last_frame_index + 1) // 3
        for i, j in keys if self.pattern in ("once", "timeout", "crash") else ():
            if (i * (last_frame_index + 1) + j) % stride == 1 and self.create_marker(f"{i}-{j}"):
                if self.pattern == "once":
                    raise self.error_type("refused")
                if self.pattern == "crash":
                    os.kill(os.getpid(), signal.SIGSEGV)
                return 3600
        return 0

    def is_refused(self, keys):
        if self.pattern == "random":
            # An ordered stage never gets a row twice, so the share applies to whole inputs.
            is_ordered = self.stage_kind in ("stateful", "flat_map_groups")
            return (
                not (is_ordered and keys[0][1])
                and random.SystemRandom().random() < self.failed_share
            )
        if "outage" not in self.pattern:
            return False
        with socket.socket(type=socket.SOCK_DGRAM) as connection:
            connection.connect(("127.0.0.1", self.port))
        if any(index >= self.input_count // 3 for index, _ in keys):
            self.create_marker("outage")
        with contextlib.suppress(FileNotFoundError):
            is_affected = self.pattern == "outage" or any(index % 4 == 1 for index, _ in keys)
            end_time = (self.directory / "outage").stat().st_mtime + OUTAGE_S
            return is_affected and time.time() < end_time
        return False

    def __call__(self, row):
        if duration_s := self.check_rows([(row["index"], row["frame_index"])]):
            time.sleep(duration_s)
        return True if self.stage_kind == "filter" else row


class FailingGenerator(FailingStage):
    def __call__(self, rows):
        for row in rows if self.stage_kind == "flat_map_groups" else [rows]:
            yield super().__call__(row)


class FailingModel(FailingStage):
    def __call__(self, batch):
        keys = zip(batch["index"].tolist(), batch["frame_index"].tolist(), strict=True)
        time.sleep(self.check_rows(list(keys)))
        return batch


class FailingService(FailingStage):
    async def __call__(self, row):
        await asyncio.sleep(0.001)
        await asyncio.sleep(self.check_rows([(row["index"], row["frame_index"])]))
        return row


def build_pipeline(scenario, directory, port):
    indexes, row_count = range(scenario.input_count), scenario.rows_per_input
    rows = hr.from_items([{"input_id": str(i), "index": i, "frame_index": 0} for i in indexes])
    if row_count:
        rows = rows.flat_map(lambda row: (row | {"frame_index": j} for j in range(row_count)))
    arguments = (vars(scenario), directory, port)
    timeout_s = 1 if scenario.pattern == "timeout" else 600
    if scenario.stage_kind == "flat_map":
        stage = FailingGenerator(*arguments)
        return rows.flat_map(lambda row: stage(row), timeout_s=timeout_s)
    method_name, stage_class = {
        "stateful": ("flat_map", FailingGenerator),
        "flat_map_groups": ("flat_map_groups", FailingGenerator),
        "map_batches": ("map_batches", FailingModel),
        "async_map": ("map", FailingService),
    }.get(scenario.stage_kind, (scenario.stage_kind, FailingStage))
    add_stage = getattr(rows, method_name)
    return add_stage(stage_class, fn_constructor_args=arguments, timeout_s=timeout_s)


def list_parameters():
    for seed in range(SLOW_SEED_COUNT):
        scenario = draw_scenario(seed)
        is_fast = seed < 24 and not scenario.waits_for_outage and scenario.pattern != "timeout"
        yield pytest.param(scenario, id=str(seed), marks=[] if is_fast else pytest.mark.slow)


@pytest.mark.parametrize("scenario", list(list_parameters()))
def test_job_ends_and_only_invalid_inputs_get_entries(scenario, run_pipeline, tmp_path):
    with socket.socket(type=socket.SOCK_DGRAM) as service:
        service.bind(("127.0.0.1", 0))
        rows, errors = run_pipeline(build_pipeline(scenario, tmp_path, service.getsockname()[1]))

    assert set(map(int, errors)) == set(scenario.invalid_indexes), scenario
    frame_indexes = {int(key): [row["frame_index"] for row in rows[key]] for key in rows}
    valid_indexes = set(range(scenario.input_count)) - set(scenario.invalid_indexes)
    row_count = scenario.rows_per_input or 1
    assert frame_indexes == {index: list(range(row_count)) for index in valid_indexes}
