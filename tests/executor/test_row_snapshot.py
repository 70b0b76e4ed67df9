"""A failed call is repeated with its row as it was, or not at all."""

import collections
import contextlib
import dataclasses
import datetime
import decimal
import enum
import functools
import io
import os
import re
import threading
import types
import weakref

import av
import numpy as np
import pytest

from headrace.executor.failures.retries import RetryBudget, RetryingFunction
from headrace.executor.failures.row_snapshot import RowSnapshot
from headrace.protocol.messages.executor import RunTask


class Camera(enum.Enum):
    FRONT = "front"


def call_after_failures(value, use_value, failure_count=2):
    """Return what `use_value` gives in each try of a call that fails `failure_count` times."""
    results = []

    def call_stage(row):
        results.append(use_value(row["value"]))
        if len(results) <= failure_count:
            raise ConnectionError
        assert list(row) == ["first", "value", "last"]
        return results

    budget = RetryBudget()
    budget.begin_task(RunTask(0, [], 1, is_retry=True))
    function = RetryingFunction(call_stage, budget, lambda _: None, has_other_rows=True)
    return function.call_function({"first": [0], "value": value, "last": 1})


def create_frame():
    return av.VideoFrame.from_ndarray(np.zeros((16, 16, 3), np.uint8), format="rgb24")


@pytest.mark.parametrize(
    "value",
    [
        *(Camera.FRONT, (), frozenset(), ..., len, lambda: 1, np.ndarray, np, np.dtype("uint8")),
        *(datetime.UTC, decimal.Decimal(1), re.compile("a"), threading.Lock(), threading.RLock()),
        *(create_frame(), [create_frame()], av.AudioFrame("s16", "mono", 16)),
    ],
    ids=lambda value: type(value).__name__,
)
def test_call_is_repeated_with_a_value_that_it_has_not_changed(value):
    assert call_after_failures(value, lambda _: 1) == [1, 1, 1]


@pytest.mark.parametrize("kind", ["memory", "binary", "text"])
def test_call_is_repeated_with_a_file_at_its_offset(tmp_path, kind):
    (path := tmp_path / "file").write_text("header data")
    mode = "r" if kind == "text" else "rb"
    with io.BytesIO(path.read_bytes()) if kind == "memory" else path.open(mode) as file:
        file.seek(7)

        assert call_after_failures(file, lambda file: len(file.read())) == [4, 4, 4]


def brighten_frame(frame):
    frame.planes[0].update(bytes(value + 1 for value in bytes(frame.planes[0])))


def delay_frame(frame):
    frame.pts = (frame.pts or 0) + 1


@pytest.mark.parametrize("change_frame", [brighten_frame, delay_frame])
def test_call_is_not_repeated_with_a_frame_that_it_has_changed(change_frame):
    with pytest.raises(ConnectionError):
        call_after_failures(create_frame(), change_frame, failure_count=1)


def test_call_is_not_repeated_after_its_second_try_has_changed_a_frame():
    changes = iter([id, delay_frame, id])

    with pytest.raises(ConnectionError):
        call_after_failures(create_frame(), lambda frame: next(changes)(frame))


@pytest.mark.parametrize(
    ("mode", "use_file"),
    [("rb", lambda file: file.close()), ("r+b", lambda file: file.write(b"x"))],
    ids=["closed", "written"],
)
def test_call_is_not_repeated_with_a_file_that_cannot_be_restored(tmp_path, mode, use_file):
    (path := tmp_path / "file").write_text("data")

    with path.open(mode) as file, pytest.raises(ConnectionError):
        call_after_failures(file, use_file, failure_count=1)


def create_local_holder(file):
    class Holder:
        source = file

    return Holder()


def create_local_reader(file):
    class Reader:
        def read(self):
            return file.read(1)

    return Reader()


@pytest.mark.parametrize(
    ("create_value", "use_value"),
    [
        (lambda file: lambda: file.read(1), lambda read: read()),
        (lambda file: lambda source=file: source.read(1), lambda read: read()),
        (lambda file: file.read, lambda read: read(1)),
        (lambda file: [file.read], lambda reads: reads[0](1)),
        (lambda file: functools.partial(file.read, 1), lambda read: read()),
        (lambda file: types.SimpleNamespace(read=file.read), lambda reader: reader.read(1)),
        (weakref.ref, lambda reference: reference().read(1)),
        (create_local_reader, lambda reader: reader.read()),
        (create_local_holder, lambda holder: holder.source.read(1)),
    ],
    ids=[
        "closure",
        "default",
        "method",
        "list",
        "partial",
        "attribute",
        "weakref",
        "class",
        "holder",
    ],
)
def test_call_is_not_repeated_with_a_value_that_is_bound_to_a_file(
    tmp_path, create_value, use_value
):
    (path := tmp_path / "file").write_text("data")

    with path.open("rb") as file:
        assert not RowSnapshot({"value": create_value(file)}).is_independent
        with pytest.raises(ConnectionError):
            call_after_failures(create_value(file), use_value, failure_count=1)


@pytest.mark.xfail(strict=True, reason="a descriptor is an integer", raises=AssertionError)
def test_repeated_call_reads_the_same_bytes_of_a_descriptor(tmp_path):
    (path := tmp_path / "file").write_text("data")
    records = []

    with path.open("rb", buffering=0) as file, contextlib.suppress(ConnectionError):
        call_after_failures(
            file.fileno(), lambda fd: records.append(os.read(fd, 1)), failure_count=1
        )

    assert set(records) == {b"d"}


def test_values_of_local_classes_and_functions_without_state_are_copied():
    @dataclasses.dataclass(frozen=True)
    class Box:
        corners: list = dataclasses.field(default_factory=list)

        def __str__(self):
            return super().__str__()

    class Side(enum.Enum):
        LEFT = 1

    point = collections.namedtuple("Point", "x y")(1, np.zeros(3))
    values = [Box(), Side.LEFT, point, collections.defaultdict(lambda: 0), dict.fromkeys, len]

    assert RowSnapshot(dict(enumerate(values))).is_independent
