"""A setting is no start time, although it may equal the uptime."""

import time

import pytest

from headrace.pipeline.process_values import is_process_value


@pytest.mark.parametrize(
    ("value", "expected"),
    [(127.5, False), (127.675, False), (383 / 3, False), (127.500000001, True)],
)
def test_only_a_reading_of_the_clock_is_a_process_value(monkeypatch, value, expected):
    monkeypatch.setattr(time, "monotonic", lambda: value)

    assert is_process_value(value) == expected
