"""No call that changes an object leaves its digest both complete and equal."""

import array
import functools
import io
import itertools
import mmap
import queue
import random
import sqlite3
import threading
import time
from collections import Counter, OrderedDict, deque
from pathlib import Path
from types import SimpleNamespace

import numpy as np
import pytest
from pyroaring import BitMap

from headrace.executor.instance_state import compute_state_digest


class SlottedState:
    __slots__ = ("first", "second")


CHANGES = {
    "nested": (lambda: {key: set() for key in range(1000)}, lambda x: x[0].add(1)),
    "bound_method": (lambda: {"keys": set()}.get, lambda x: x("keys").add(1)),
    "string_key": (lambda: {"a": 1}, lambda x: x.update(b=x.pop("a"))),
    "order": (lambda: OrderedDict(a=1, b=1), lambda x: x.move_to_end("a")),
    "equal_hash": (lambda: Counter(a=-1), lambda x: x.subtract("a")),
    "full_deque": (lambda: deque([1], 1), lambda x: x.append(2)),
    "slots": (SlottedState, lambda x: setattr(x, "first", 1)),
    "namespace": (SimpleNamespace, lambda x: setattr(x, "key", 1)),
    "view": (lambda: np.zeros((9, 9))[::2, ::2], lambda x: x.put(7, 1)),
    "objects": (lambda: np.array([set()]), lambda x: x[0].add(1)),
    "mask": (lambda: np.ma.zeros(3), lambda x: x.put(1, np.ma.masked)),
    "bytearray": (lambda: bytearray(9), lambda x: x.insert(0, x.pop() + 1)),
    "cache": (lambda: functools.cache(abs), lambda x: x(1)),
    "count": (itertools.count, next),
    "generator": (lambda: (key for key in range(9)), next),
    "random": (random.Random, lambda x: x.random()),
    "bitmap": (BitMap, lambda x: x.add(1)),
    "array": (lambda: array.array("i"), lambda x: x.append(1)),
    "file": (io.BytesIO, lambda x: x.write(b"x")),
    "mapping": (lambda: np.frombuffer(mmap.mmap(-1, 64)), lambda x: x.fill(1)),
    "queue": (queue.SimpleQueue, lambda x: x.put(1)),
    "local": (threading.local, lambda x: setattr(x, "key", 1)),
    "database": (lambda: sqlite3.connect(":memory:"), lambda x: x.close()),
}


@pytest.mark.parametrize("name", CHANGES)
def test_change_is_visible_or_the_digest_is_incomplete(name):
    create_value, change_value = CHANGES[name]
    initial = compute_state_digest(value := create_value())
    assert compute_state_digest(value) == initial

    change_value(value)

    assert not initial.is_complete or compute_state_digest(value) != initial


def test_start_time_is_no_weight():
    pairs = [(0.5, time.time() - 1), (0.5, time.time()), (0.25, time.time())]

    first, second, third = (compute_state_digest(pair).weights for pair in pairs)

    assert first == second != third


def test_reading_plain_objects_changes_no_digest():
    value = SimpleNamespace(path=Path("/a") / "b", state=SlottedState(), weights=[np.ones(3), 0.5])
    initial = compute_state_digest(value)

    repr(value)

    assert initial.is_complete
    assert compute_state_digest(value) == initial
