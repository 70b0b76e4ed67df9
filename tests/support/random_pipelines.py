"""Seeded random stages, and the outcomes that a serial loop gives for them."""

import asyncio
import itertools
import os
import random
import signal
import time
import zlib
from dataclasses import dataclass, field
from pathlib import Path

import deltalake
import numpy as np
import psutil

from tests.support.fault_node import send_signal

JOB_TIMEOUT_S = 90
# Encoding a uint8 array as a Parquet list takes many times its size.
MAX_WRITTEN_ELEMENTS = 1_200_000
OBJECT_SIZES = [0, 1, 4095, 4096, 70_000, 1_500_000]
# Profiles: the most inputs, the most rows per flat_map call, and the payload sizes to draw from.
PROFILES = [
    (400, 4, [0, 6, 6, 6, 60]),
    (12, 300, [12]),
    (40, 20, [0, 6, 4092, 4098, 66_000, 300_000]),
    (6, 3, [0, 600, 600, 600, 1_200_000, 1_200_000, 9_000_000, 39_999_996]),
]
# The payload of each kind, as a function of a uint8 array whose size is a multiple of 6.
PAYLOAD_BUILDERS = {
    "vector": lambda array: array,
    "strided": lambda array: array.reshape(2, 3, -1)[::-1, :, ::2],
    "bytes": lambda array: array.tobytes(),
    "memoryview": lambda array: array.data,
    "text": lambda array: array[: array.size // 2].tobytes().hex() + "é\0" * (array.size % 4),
    "numbers": lambda array: array[: array.size % 7].tolist(),
    "words": lambda array: [str(value) for value in array[: array.size % 7]],
    "nested": lambda array: {"size": array.size, "parts": [{"array": array}, {"array": array[:1]}]},
    "tuple": lambda array: (array[:1], array),
}


class InjectedError(Exception):
    pass


def compute_checksum(value, checksum=0):
    """Return a CRC that is equal for an array, a list and a tuple with the same elements."""
    if isinstance(value, int | np.integer):
        value = str(value)
    if isinstance(value, str):
        value = value.encode()
    if isinstance(value, dict):
        value = [[name, value[name]] for name in sorted(value)]
    checksum = zlib.crc32(b"%d:" % len(value), checksum)
    if isinstance(value, bytes | memoryview):
        return zlib.crc32(value, checksum)
    if len(value) and isinstance(value[0], int | np.integer):
        return zlib.crc32(np.ascontiguousarray(value, np.uint8), checksum)
    for element in value:
        checksum = compute_checksum(element, checksum)
    return checksum


@dataclass
class RandomStage:
    kind: str
    seed: int
    options: dict
    payload_kind: str
    payload_sizes: list[int]
    max_row_count: int
    error_rate: float
    kill_rate: float
    reuses_buffers: bool
    directory: Path = field(repr=False)
    # How a map or flat_map is written: "method", "function", "async" or "groups".
    form: str = "method"
    buffers: dict = field(default_factory=dict, repr=False)

    def add_to_pipeline(self, pipeline):
        if self.kind == "fetch":
            return pipeline.fetch(name=self.options["name"])
        method = getattr(self, f"run_{self.kind}")
        if self.form == "groups":
            return pipeline.flat_map_groups(self.run_group, **self.options)
        forms = {"method": method, "function": lambda row: method(row), "async": self.run_async}
        return getattr(pipeline, self.kind)(forms[self.form], **self.options)

    async def run_async(self, row):
        await asyncio.sleep(row["key"] % 3 / 1000)
        return self.run_map(row) if self.kind == "map" else self.run_flat_map(row)

    def run_group(self, rows):
        """Make each row's output depend on how many rows precede it."""
        for index, row in enumerate(rows):
            row["key"] ^= index
            yield from self.run_serially(row)

    def run_map(self, row):
        return self.build_row(self.consume_row(row))

    def run_filter(self, row):
        return self.read_row(row).random() < 0.7

    def run_flat_map(self, row):
        rng = self.consume_row(row)
        shared_row = {}
        for _ in range(rng.choice([0, 1, 2, self.max_row_count, self.max_row_count])):
            output_row = shared_row if self.reuses_buffers else {}
            output_row.update(self.build_row(rng))
            yield output_row
            self.inject_faults(rng, 1 / self.max_row_count)

    def run_map_batches(self, batch):
        rows = []
        for index in range(len(batch["key"])):
            rng = self.consume_row({name: column[index] for name, column in batch.items()})
            rows.append(self.build_row(rng, buffer_index=index))
        assert len(rows) <= (self.options["batch_size"] or len(rows))
        return {name: [row[name] for row in rows] for name in rows[0]}

    def run_serially(self, row):
        if self.kind == "fetch":
            return [row | {"data": Path(row["uri"]).read_bytes()}]
        if self.kind == "filter":
            return [row] if self.run_filter(row) else []
        return self.run_flat_map(row) if self.kind == "flat_map" else [self.run_map(row)]

    def read_row(self, row):
        """Return a random generator that is seeded by the contents of `row`."""
        rng = random.Random(compute_checksum(row, self.seed))
        self.inject_faults(rng)
        return rng

    def consume_row(self, row):
        """Read `row`, then modify it in place."""
        rng = self.read_row(row)
        if isinstance(row.get("payload"), np.ndarray):
            row["payload"][...] = 0
        row.clear()
        return rng

    def inject_faults(self, rng, rate_scale=1.0):
        if rng.random() < self.error_rate * rate_scale:
            raise InjectedError
        marker_path = self.directory / f"killed-{self.seed}-{rng.randrange(2)}"
        if rng.random() < self.kill_rate * rate_scale and not marker_path.exists():
            marker_path.touch()
            os.kill(os.getpid(), signal.SIGKILL)

    def build_row(self, rng, buffer_index=0):
        size = rng.choice(self.payload_sizes)
        array = np.empty(size, np.uint8)
        if self.reuses_buffers and size * buffer_index < 2_000_000:
            array = self.buffers.setdefault((buffer_index, size), array)
        array[:] = rng.randrange(256)
        array[:6] = list(rng.randbytes(6))[:size]
        return {
            "key": rng.getrandbits(63),
            "uri": f"{self.directory}/{rng.choice(OBJECT_SIZES[: 4 + 2 * (size > 5000)])}.bin",
            "payload": PAYLOAD_BUILDERS[self.payload_kind](array),
        }


def generate_job(seed, directory):
    """Return the input rows and the stages of a random pipeline."""
    rng = random.Random(seed)
    max_input_count, max_row_count, payload_sizes = PROFILES[seed % len(PROFILES)]
    kill_rate = rng.choice([0, 0, 0.02])
    stages = []
    kinds = ["map", "filter", "flat_map", "map_batches", "fetch"]
    for kind in rng.choices(kinds, [2, 1, 3, 4, 1], k=rng.randint(1, 6)):
        options = {"resources": rng.choice([{}, {}, {}, {"model": 1}, {"model": 2}, {"gpu": 1}])}
        options["name"] = f"stage{len(stages)}"
        if kind == "map_batches":
            options["batch_size"] = rng.choice([None, None, 1, 3, 32])
        stages.append(
            RandomStage(
                kind=kind,
                seed=rng.getrandbits(32),
                options=options,
                payload_kind=rng.choice(list(PAYLOAD_BUILDERS)),
                payload_sizes=rng.choices(payload_sizes, k=rng.choice([1, 2, 8])),
                max_row_count=max_row_count,
                error_rate=rng.choice([0, 0, 0.001, 0.03]),
                kill_rate=kill_rate,
                reuses_buffers=rng.random() < 0.5,
                directory=directory,
            )
        )
        if kind == "flat_map":
            max_row_count = 3
    for stage in [stage for stage in stages if stage.kind not in ("filter", "fetch")][-1:]:
        if stage.payload_kind not in ("bytes", "memoryview", "text"):
            stage.payload_sizes = [min(size, MAX_WRITTEN_ELEMENTS) for size in stage.payload_sizes]
    form_rng = random.Random(f"forms {seed}")
    for stage in [stage for stage in stages if stage.kind in ("map", "flat_map")]:
        stage.form = form_rng.choice(["method", "function", "async", "groups"])
    items = [
        {"input_id": str(index), "key": index, "uri": f"{directory}/{rng.choice(OBJECT_SIZES)}.bin"}
        for index in range(rng.randint(max_input_count // 4, max_input_count))
    ]
    return items, stages


def iterate_checksums(stages, row):
    """Yield the checksum of each row that `stages` make of `row`."""
    rows = [row]
    for stage in stages:
        if stage.form == "groups":
            rows = stage.run_group(rows)
        else:
            rows = itertools.chain.from_iterable(map(stage.run_serially, rows))
    for output_row in rows:
        yield compute_checksum(
            {name: value for name, value in output_row.items() if name != "input_id"}
        )


def compute_expected_outcomes(items, stages):
    """Return, by input id, the row checksums or the error type. Inputs without rows are omitted."""
    for stage in stages:
        stage.kill_rate, stage.reuses_buffers = 0, False
    outcomes = {}
    for item in items:
        try:
            if checksums := list(iterate_checksums(stages, dict(item))):
                outcomes[item["input_id"]] = list(enumerate(checksums))
        except InjectedError:
            outcomes[item["input_id"]] = "InjectedError"
    return outcomes


def convert_scalar(scalar):
    """Return an Arrow scalar as a Python value, with arrays instead of long lists of numbers."""
    if hasattr(scalar, "items"):
        return {name: convert_scalar(value) for name, value in scalar.items()}
    if not hasattr(scalar, "values"):
        return scalar.as_py()
    if scalar.values.type.num_fields:
        return [convert_scalar(element) for element in scalar.values]
    return scalar.values.to_numpy(zero_copy_only=False)


def read_outcomes(table_path):
    outcomes = {}
    for batch in deltalake.DeltaTable(table_path).to_pyarrow_dataset().to_batches():
        for scalars in zip(*batch.columns, strict=True):
            row = dict(zip(batch.column_names, map(convert_scalar, scalars), strict=True))
            row_index = row.pop("row_index")
            outcomes.setdefault(row.pop("input_id"), []).append((row_index, compute_checksum(row)))
    for rows in outcomes.values():
        rows.sort()
    errors = deltalake.DeltaTable(table_path / "_errors").to_pyarrow_dataset().to_table()
    for entry in errors.to_pylist():
        assert entry["input_id"] not in outcomes
        outcomes[entry["input_id"]] = f"{entry['error_type']} {entry['message']}".strip()
    return outcomes


def wait_for_job(job, worker_pids, rng):
    """Return the final status of `job`, and possibly kill up to two executors while it runs."""
    kill_count = rng.choice([0, 0, 2])
    deadline_s = time.monotonic() + JOB_TIMEOUT_S
    while not (status := job.get_status()).has_ended:
        if time.monotonic() > deadline_s:
            job.cancel()
            break
        time.sleep(0.05)
        if kill_count and rng.random() < 0.15 and (executors := list_executors(worker_pids)):
            send_signal([rng.choice(executors)], signal.SIGKILL)
            kill_count -= 1
    return status


def list_executors(worker_pids):
    """Return the descendants of the workers, except their fork servers."""
    return [
        process
        for worker in map(psutil.Process, worker_pids)
        for process in set(worker.children(recursive=True)) - set(worker.children())
    ]
