"""Stateless filters that count as deduplicators, whose replay may have more rows."""

import pytest

import headrace as hr


def add_score(_model, row):
    row["score"] = 1


class HelperFilter:
    def __call__(self, row):
        add_score(self, row)


class BufferFilter:
    def __init__(self):
        self.buffer = [0]

    def __call__(self, row):
        self.buffer[:] = [row["item"]]


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="any item assignment may add a key")
@pytest.mark.parametrize("stage_class", [HelperFilter, BufferFilter])
def test_stateless_filter_does_not_deduplicate(stage_class):
    pipeline = hr.from_items([1]).filter(stage_class).write_delta("table")

    assert not pipeline.build_job_spec().may_deduplicate
