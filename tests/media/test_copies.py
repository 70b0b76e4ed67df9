"""A remote file that is scanned and then decoded is requested once."""

import pickle
from dataclasses import dataclass

import numpy as np
import pytest
from deltalake import DeltaTable

import headrace as hr
from headrace.media.video import VideoDecoder
from headrace.storage import object_copies
from headrace.storage.range_cache import RangeCache
from headrace.storage.reader import open_version
from headrace.storage.store import open_store
from tests.media.test_long_videos import encode_recording
from tests.support.media_parts import StoredObject, build_parts

FRAGMENTED = {"container_options": {"movflags": "frag_keyframe+empty_moov"}}
FORMATS = {"matroska": {"container_format": "matroska"}, "fragmented": FRAGMENTED}


@dataclass
class TaggedObject(StoredObject):
    etag: str = "1"


@pytest.fixture
def set_cache_limit(tmp_path, monkeypatch):
    return lambda limit_bytes: monkeypatch.setattr(
        object_copies, "_cache", RangeCache(tmp_path, limit_bytes)
    )


def decode_in_parts(decoder, stored):
    parts = build_parts(decoder, {"data": open_version(stored)}, lambda cuts: cuts[9::10])
    assert len(parts) > 1
    return [row for part in parts for row in decoder(part)]


@pytest.mark.parametrize("is_split", [False, True])
@pytest.mark.parametrize("name", FORMATS)
def test_scanned_file_is_requested_once(name, is_split, set_cache_limit):
    stored = TaggedObject(encode_recording(frame_count=300, **FORMATS[name]))
    set_cache_limit(stored.size_bytes)
    decoder, row = VideoDecoder(fps=2), {"data": open_version(stored)}

    rows = decode_in_parts(decoder, stored) if is_split else list(decoder(row))

    np.testing.assert_equal(rows, list(decoder({"data": stored.data})))
    assert sum(stored.read_sizes) < 1.01 * stored.size_bytes
    assert len(stored.read_sizes) <= 4


def test_copy_of_another_version_is_evicted_and_never_read(set_cache_limit, tmp_path):
    first = TaggedObject(encode_recording("matroska", frame_count=300))
    second = TaggedObject(encode_recording("matroska", "qp=20", frame_count=300), etag="2")
    second.data = second.data.ljust(first.size_bytes, b"\0")
    set_cache_limit(first.size_bytes)
    decoder = VideoDecoder(fps=2)

    for stored in (first, second):
        rows = decode_in_parts(decoder, stored)

        np.testing.assert_equal(rows, list(decoder({"data": stored.data})))
        assert [path.read_bytes() for path in tmp_path.iterdir()] == [stored.data]


@pytest.mark.parametrize("name", FORMATS)
def test_file_beyond_the_limit_is_read_from_its_store(name, set_cache_limit, tmp_path):
    stored = TaggedObject(encode_recording(frame_count=300, **FORMATS[name]))
    set_cache_limit(stored.size_bytes - 1)
    decoder = VideoDecoder(fps=2)

    rows = decode_in_parts(decoder, stored)

    np.testing.assert_equal(rows, list(decoder({"data": stored.data})))
    assert not list(tmp_path.iterdir())


def test_part_of_a_fragmented_file_requests_only_its_packets_on_another_worker():
    stored, decoder = StoredObject(encode_recording(frame_count=300, **FRAGMENTED)), VideoDecoder()
    parts = build_parts(decoder, {"data": open_version(stored)}, lambda cuts: cuts[9::10])
    part = pickle.loads(pickle.dumps(parts[1]))
    read_sizes = part["data"].file.raw.version.read_sizes
    read_sizes.clear()

    assert len(list(decoder(part))) == 100
    assert len(read_sizes) <= 3 and sum(read_sizes) < 0.4 * stored.size_bytes


@pytest.mark.parametrize("name", FORMATS)
def test_job_decodes_a_recording_from_the_copy_of_its_worker(name, s3_uri, tmp_path):
    def summarize_frame(row):
        copies = list(tmp_path.glob("scratch/**/copies/*"))
        return {"sum": int(row["frame"].sum()), "copy_count": len(copies)}

    data = encode_recording(frame_count=600, **FORMATS[name])
    open_store(s3_uri).put("recording", data)
    files = hr.from_items([{"uri": f"{s3_uri}/recording"}]).fetch(mode="file")
    pipeline = files.decode_video().map(summarize_frame).write_delta(tmp_path / "table")

    pipeline.run(memory="1GiB", cpus=2, scratch=tmp_path / "scratch")

    table = DeltaTable(tmp_path / "table").to_pyarrow_dataset().to_table().sort_by("row_index")
    expected_sums = [row["frame"].sum() for row in VideoDecoder()({"data": data})]
    assert table["sum"].to_pylist() == expected_sums
    assert set(table["copy_count"].to_pylist()) == {1}
