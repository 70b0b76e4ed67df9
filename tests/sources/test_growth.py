"""Appending rows to an open manifest."""

from contextlib import closing

import numpy as np
import pyarrow as pa
import pytest
from pyroaring import BitMap

from headrace import key_runs
from headrace.errors import ManifestError
from headrace.sources.fragments import build_spooled_fragment
from headrace.sources.growth import ManifestAppender
from headrace.sources.manifest import Manifest
from headrace.sources.spool import Spool


def build_batch(input_ids, uri="/a"):
    return pa.record_batch({"input_id": list(input_ids), "uri": [uri] * len(input_ids)})


@pytest.fixture
def manifest(tmp_path):
    spool = Spool(tmp_path)
    part = build_spooled_fragment("the rows", [build_batch("ab")], "input_id", spool)
    with closing(Manifest([part], spool, growing_source=object())) as manifest:
        yield manifest


def test_appended_rows_are_readable_after_the_earlier_ones_were_read(manifest, tmp_path):
    appender = ManifestAppender(manifest, tmp_path)
    for position, input_id in enumerate("cde", 2):
        manifest.read_inputs(BitMap(range(position)))
        appender.append_batches([build_batch(input_id)])
        assert manifest.read_inputs(BitMap([position]))[0].input_id == input_id


@pytest.mark.parametrize("has_collisions", [False, True])
def test_identical_rows_are_duplicates(manifest, tmp_path, monkeypatch, has_collisions):
    if has_collisions:
        monkeypatch.setattr(
            "headrace.sources.growth.hash_strings", lambda ids: np.zeros(len(ids), np.uint64)
        )
    appender = ManifestAppender(manifest, tmp_path)

    assert appender.append_batches([build_batch("cac")]) == BitMap([3, 4])
    assert appender.append_batches([build_batch("d"), build_batch("ac")]) == BitMap([6, 7])


@pytest.mark.parametrize("input_id", ["a", "c"])
def test_another_row_with_an_initial_or_appended_id_is_refused(manifest, tmp_path, input_id):
    appender = ManifestAppender(manifest, tmp_path)
    appender.append_batches([build_batch("c")])
    with pytest.raises(ManifestError, match=f"id '{input_id}' has two URIs"):
        appender.append_batches([build_batch(input_id, uri="/b")])


def test_key_runs_find_entries_in_memory_and_in_scratch_files(tmp_path, monkeypatch):
    monkeypatch.setattr(key_runs, "MAX_RUN_LENGTH", 100)
    keys = np.random.default_rng(0).integers(500, size=1000, dtype=np.uint64)
    runs = key_runs.KeyRuns(tmp_path)
    for values in np.array_split(np.arange(1000, dtype=np.uint32), 77):
        runs.add_entries(keys[values], values)
    indexes, values = runs.find_entries(np.arange(600, dtype=np.uint64))

    assert sorted(values) == list(range(1000))
    assert np.array_equal(keys[values], indexes)
