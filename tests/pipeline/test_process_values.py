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


@pytest.mark.parametrize("value", [0.5, 10_000_000])
def test_setting_is_no_process_value_after_a_suspension(monkeypatch, value):
    boot_time_s = time.clock_gettime(time.CLOCK_BOOTTIME)
    monkeypatch.setattr(time, "clock_gettime", lambda _: boot_time_s + 3600)
    monkeypatch.setattr(time, "monotonic", lambda: 60.0)

    assert not is_process_value(value)
