"""A generator never sees what a fused stage does to its array, however it reads it again."""

import ctypes
import sys

import numpy as np
import pytest

from headrace.executor.state_checks.isolation import isolate_row
from headrace.units import MIB

FRAME_COUNT = 12


def read_variable():
    frame = np.zeros(2 * MIB, np.uint8)
    for _ in range(FRAME_COUNT):
        frame = frame + 1
        yield {"frame": frame}


def read_address():
    frame = np.zeros(2 * MIB, np.uint8)
    address = frame.ctypes.data
    for _ in range(FRAME_COUNT):
        frame = np.frombuffer(ctypes.string_at(address, 2 * MIB), np.uint8) + 1
        address = frame.ctypes.data
        yield {"frame": frame}


def read_stack_frame_late():
    def get_caller_frame():
        return sys._getframe(1).f_locals["frame"]

    for index in range(FRAME_COUNT):
        frame = get_caller_frame() + 1 if index == 9 else np.full(2 * MIB, index + 1, np.uint8)
        yield {"frame": frame}


@pytest.mark.parametrize("generate_rows", [read_variable, read_address, read_stack_frame_late])
def test_generator_does_not_see_a_modification_by_the_next_stage(generate_rows):
    values = []

    for row in generate_rows():
        frame = isolate_row(row)["frame"]
        values.append(frame[0])
        frame[:] = 200

    assert values == list(range(1, FRAME_COUNT + 1))
