import os
import random
from concurrent.futures import ThreadPoolExecutor
from contextlib import closing

import pytest
from pyroaring import BitMap

from headrace.errors import ManifestError
from headrace.protocol.messages.source import ManifestSource
from headrace.sources.audit import find_duplicates
from headrace.sources.manifest import open_manifest
from headrace.storage.store import open_store
from tests.support.http_server import LoopbackServer
from tests.support.manifests import read_fingerprint, read_unique_rows, write_parquet_manifest


@pytest.fixture
def in_place_reads(monkeypatch):
    monkeypatch.setattr("headrace.sources.manifest_files.MAX_COPY_BYTES", 0)


def write_overwritable_manifest(path):
    """Return a source, and a function that edits it but keeps its size, footer and mtime."""
    source = write_parquet_manifest(path, ["a", "old", "z"], compression="none")

    def overwrite_file():
        status = path.stat()
        path.write_bytes(path.read_bytes().replace(b"old", b"new"))
        os.utime(path, ns=(status.st_atime_ns, status.st_mtime_ns))

    return source, overwrite_file


def test_random_reads_are_correct_during_an_audit(tmp_path, monkeypatch):
    monkeypatch.setattr("headrace.sources.fragments.MAX_BLOCK_ROW_COUNT", 16)
    monkeypatch.setattr("headrace.sources.manifest.MAX_CACHED_BLOCK_COUNT", 3)
    for index, (start, stop) in enumerate([(0, 300), (300, 300), (300, 301), (301, 1000)]):
        path = tmp_path / f"{index}.parquet"
        write_parquet_manifest(path, list(range(start, stop)), row_group_size=100)
    generator = random.Random(0)
    source = ManifestSource([f"{tmp_path}/*.parquet"], "id")
    with closing(open_manifest(source, tmp_path)) as manifest, ThreadPoolExecutor() as pool:
        duplicates = pool.submit(find_duplicates, manifest, tmp_path)
        for _ in range(100):
            positions = BitMap(generator.sample(range(1000), generator.randrange(8)))
            records = manifest.read_inputs(positions)
            assert [(record.position, record.input_id) for record in records] == [
                (position, str(position)) for position in positions
            ]
        assert duplicates.result() == BitMap()
        input_ids = [value for ids in manifest.iterate_ids() for value in ids.to_pylist()]
        assert input_ids == list(map(str, range(1000)))
        assert manifest.find_input("777").position == 777
        assert manifest.find_input("0777") is None
        assert manifest.describe_position(300) == f"row 1 of {tmp_path}/2.parquet"


def test_small_manifest_survives_an_overwrite(tmp_path):
    source, overwrite_file = write_overwritable_manifest(tmp_path / "m.parquet")
    with closing(open_manifest(source, tmp_path)) as manifest:
        assert read_fingerprint(source, tmp_path) == manifest.fingerprint
        overwrite_file()
        assert manifest.read_inputs(BitMap([1]))[0].input_id == "old"
        assert read_fingerprint(source, tmp_path) != manifest.fingerprint


def test_large_manifest_reports_an_overwrite(tmp_path, in_place_reads):
    source, overwrite_file = write_overwritable_manifest(tmp_path / "m.parquet")
    with closing(open_manifest(source, tmp_path)) as manifest:
        assert read_fingerprint(source, tmp_path) == manifest.fingerprint
        overwrite_file()
        with pytest.raises(ManifestError, match="changed during the job"):
            manifest.read_inputs(BitMap([1]))
        assert read_fingerprint(source, tmp_path) != manifest.fingerprint


def test_large_s3_manifest_reports_an_overwrite(tmp_path, s3_uri, in_place_reads):
    path = tmp_path / "m.parquet"
    _, overwrite_file = write_overwritable_manifest(path)
    open_store(s3_uri).put("m.parquet", path.read_bytes())
    source = ManifestSource([f"{s3_uri}/m.parquet"], "id")
    with closing(open_manifest(source, tmp_path)) as manifest:
        assert [ids.to_pylist() for ids in manifest.iterate_ids()] == [["a", "old", "z"]]
        overwrite_file()
        open_store(s3_uri).put("m.parquet", path.read_bytes())
        with pytest.raises(ManifestError, match="changed during the job"):
            manifest.read_inputs(BitMap([1]))
        assert read_fingerprint(source, tmp_path) != manifest.fingerprint


def test_s3_manifest_reports_an_overwrite_during_a_scan(tmp_path, s3_uri, in_place_reads):
    def upload_manifest():
        input_ids = [os.urandom(100_000).hex() for _ in range(100)]
        write_parquet_manifest(tmp_path / "m.parquet", input_ids, row_group_size=2)
        open_store(s3_uri).put("m.parquet", (tmp_path / "m.parquet").read_bytes())
        return set(input_ids)

    original_ids = upload_manifest()
    source = ManifestSource([f"{s3_uri}/m.parquet"], "id")
    with closing(open_manifest(source, tmp_path)) as manifest:
        id_arrays = manifest.iterate_ids()
        next(id_arrays)
        upload_manifest()
        with pytest.raises(ManifestError, match="changed during the job"):
            for ids in id_arrays:
                assert original_ids.issuperset(ids.to_pylist())


def test_fingerprint_depends_on_location_order_and_key_columns(tmp_path):
    first, second = (tmp_path / name / "m.csv" for name in "ab")
    for path in (first, second):
        path.parent.mkdir()
        path.write_text("id,uri,proxy\n1,a,b\n")
    sources = [
        ManifestSource([str(first)]),
        ManifestSource([str(second)]),
        ManifestSource([str(first)], "id"),
        ManifestSource([str(first)], "id", "proxy"),
        ManifestSource([str(first), str(second)]),
        ManifestSource([str(second), str(first)]),
    ]
    assert len({read_fingerprint(source, tmp_path) for source in sources}) == len(sources)


def test_http_manifest_resolves_paths_and_hides_its_signature(tmp_path, monkeypatch):
    monkeypatch.setattr("headrace.storage.failures.UnexpectedResponseError.timeout_s", 0.1)

    def handle_request(request):
        request.send_body(b"uri\na.mp4\n", 200 if request.path == "/x/m.csv?secret" else 404)

    with closing(LoopbackServer(handle_request)) as server:
        (row,) = read_unique_rows(ManifestSource([f"{server.endpoint}/x/m.csv?secret"]), tmp_path)
        with pytest.raises(ManifestError, match="404") as failure:
            read_unique_rows(ManifestSource([f"{server.endpoint}/n.parquet?secret"]), tmp_path)
    assert row["uri"] == f"{server.endpoint}/x/a.mp4"
    assert "secret" not in str(failure.value)
