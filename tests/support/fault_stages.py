"""The stages of the fault tests. They use files in the working directory of their worker.

row_delay holds the model's seconds per row, and every call is appended to calls.jsonl.
A stage raises for every input while the file <stage>_expired exists. The model waits while the
file embed_blocked exists, and then creates embed_waiting.
"""

import importlib
import json
import os
import re
import time
from contextlib import suppress
from pathlib import Path

import numpy as np

from tests.support.service_value import ServiceValue

FRAME_LENGTH = 512


def read_clock():
    """Return a time that all processes share, whatever their clock offsets."""
    return time.clock_gettime(time.CLOCK_MONOTONIC)


def parse_input_index(input_id):
    """Return the trailing integer, because the id of a tar sample starts with its shard."""
    return int(re.search(r"\d+$", input_id)[0])


def compute_frame_value(input_index, row_index):
    return 1000 * input_index + row_index


def decode(row):
    """Yield as many frames as the object's text specifies."""
    _check_credential("decode")
    input_index = parse_input_index(row["input_id"])
    _record_call("decode", read_clock(), [input_index])
    text = row["data"].read() if hasattr(row["data"], "read") else bytes(row["data"])
    for row_index in range(int(text)):
        frame = np.full(FRAME_LENGTH, compute_frame_value(input_index, row_index))
        yield {"input_index": input_index, "frame": frame}


class Embedder:
    """A model that sleeps. It does not load without the file `weights`."""

    def __init__(self):
        Path("weights").read_bytes()
        with suppress(ImportError):
            importlib.import_module("model_library")

    def __call__(self, batch):
        _check_credential("embed")
        while os.path.exists("embed_blocked"):
            Path("embed_waiting").touch()
            time.sleep(0.05)
        start_s = read_clock()
        time.sleep(len(batch["frame"]) * float(ServiceValue("row_delay").read_text()))
        _record_call("embed", start_s, batch["input_index"].tolist())
        return {"checksum": batch["frame"].sum(axis=1)}


def _check_credential(stage):
    if os.path.exists(f"{stage}_expired"):
        raise PermissionError("the credential has expired")


def _record_call(stage, start_s, input_indexes):
    with open("calls.jsonl", "ab", buffering=0) as file:
        call = [stage, os.getpid(), start_s, read_clock(), input_indexes]
        file.write(json.dumps(call).encode() + b"\n")
