import random
import threading
from contextlib import closing

import numpy as np
import pyarrow as pa
import pytest
from hypothesis import given, settings
from hypothesis import strategies as st

from headrace.digests import hash_strings
from headrace.errors import ManifestError
from headrace.protocol.messages.source import ManifestSource
from headrace.sources.audit import find_duplicates, run_audit
from headrace.sources.manifest import open_manifest
from tests.support.manifests import read_unique_rows, write_parquet_manifest


@pytest.fixture(params=["in_memory", "spilled", "colliding"])
def audit_mode(request, monkeypatch):
    if request.param != "in_memory":
        monkeypatch.setattr("headrace.partitions.BUFFER_BYTES", 4000)
    if request.param == "colliding":
        monkeypatch.setattr(
            "headrace.sources.audit.hash_strings", lambda ids: np.zeros(len(ids), np.uint64)
        )


@pytest.mark.parametrize("id_count", [1, 1000, 10**12])
def test_results_equal_those_of_a_set(tmp_path, audit_mode, id_count):
    generator = random.Random(id_count)
    ids = [f"clip-{generator.randrange(id_count)}" for _ in range(2000)]
    source = write_parquet_manifest(tmp_path / "m.parquet", ids, row_group_size=150)
    with closing(open_manifest(source, tmp_path)) as manifest:
        assert list(find_duplicates(manifest, tmp_path)) == [
            position for position, value in enumerate(ids) if ids.index(value) < position
        ]


def test_conflict_across_files_names_both_rows(tmp_path, audit_mode):
    write_parquet_manifest(tmp_path / "a.parquet", list(range(1000)), row_group_size=150)
    (tmp_path / "b.csv").write_text("id,uri\n5,/clips/5\n7,http://127.0.0.1/7?secret\n")
    source = ManifestSource([f"{tmp_path}/a.parquet", f"{tmp_path}/b.csv"], "id")
    with pytest.raises(ManifestError, match=r"row 8 of .*a.parquet and row 3 of ") as failure:
        read_unique_rows(source, tmp_path)
    assert "secret" not in str(failure.value)


def test_child_process_reports_duplicates_errors_and_a_stop(tmp_path, monkeypatch):
    monkeypatch.setattr("headrace.sources.audit.MAX_IN_PROCESS_INPUT_COUNT", 0)
    stop = threading.Event()

    def audit_ids(ids):
        source = write_parquet_manifest(tmp_path / "m.parquet", ids)
        with closing(open_manifest(source, tmp_path)) as manifest:
            return list(run_audit(manifest, tmp_path, stop))

    assert audit_ids(["a", "b", "a"]) == [2]
    with pytest.raises(ManifestError, match="is empty in row 2"):
        audit_ids(["a", ""])
    stop.set()
    with pytest.raises(ManifestError, match="was stopped"):
        audit_ids(["a"])


def test_null_empty_and_blank_ids_are_refused(tmp_path):
    source = write_parquet_manifest(tmp_path / "m.parquet", ["a", None, "", "b", " "])
    with pytest.raises(ManifestError, match=r"'id' is empty in row 2 .*row 3 .*row 5 "):
        read_unique_rows(source, tmp_path)


@settings(deadline=None)
@given(st.lists(st.text(max_size=40)))
def test_hash_is_independent_of_adjacent_values(values):
    expected_hashes = [hash_strings(pa.array([value]))[0] for value in values]
    assert list(hash_strings(pa.array(["before", *values, "after"])[1:-1])) == expected_hashes


def test_sequential_ids_have_distinct_uniform_hashes():
    hashes = hash_strings(pa.array([f"clip-{index:09}" for index in range(100_000)]))
    assert len(np.unique(hashes)) == len(hashes)
    assert np.bincount((hashes >> 58).astype(int)).max() < 1.2 * len(hashes) / 64
