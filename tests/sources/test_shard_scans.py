"""Scanning shards in ranges, the cache of their bytes, and appending their samples."""

import gzip
import pickle
import zlib
from contextlib import closing

import pytest
from pyroaring import BitMap

from headrace.errors import ManifestError
from headrace.protocol.messages.failure import MIN_OUTAGE_TIMEOUT_S, OUTAGE_TIMEOUT_S
from headrace.protocol.messages.scan import ScanFailure, ScanTask
from headrace.protocol.messages.source import WebDatasetSource
from headrace.sources import cached_shards, webdataset
from headrace.sources.cached_shards import CachedShardReader
from headrace.sources.growth import ManifestAppender
from headrace.sources.manifest import open_manifest
from headrace.sources.shard_scanner import ShardScanner
from headrace.sources.webdataset import load_sample
from headrace.storage.backends import object_store
from headrace.storage.range_cache import RangeCache
from headrace.storage.store import open_store
from headrace.table.commit.records import decode_object, encode_object
from headrace.units import GIB, KIB, MIB
from tests.support.http_server import LoopbackServer
from tests.support.manifests import read_unique_rows
from tests.support.shards import RangeServer, build_shard, compute_checksums, draw_members

# It gives ranges of 2 MiB.
BUDGET_BYTES = 256 * MIB


@pytest.fixture(autouse=True)
def synchronous_readahead(monkeypatch):
    """A thread could outlive the test's server."""
    monkeypatch.setattr(cached_shards, "start_call", lambda function, *items: function(*items))


@pytest.fixture
def cache(tmp_path, monkeypatch):
    cache = RangeCache(tmp_path / "ranges", GIB)
    monkeypatch.setattr(webdataset, "_cached_shards", CachedShardReader(cache))
    return cache


@pytest.fixture
def request_sizes(monkeypatch):
    """The size of each range that is requested from a bucket."""
    sizes, read_range = [], object_store._ObjectVersion.read_range

    def record_request(self, offset, size_bytes):
        sizes.append(size_bytes)
        return read_range(self, offset, size_bytes)

    monkeypatch.setattr(object_store._ObjectVersion, "read_range", record_request)
    return sizes


def scan_rows(uris, cache, directory, *, keeps_data=True, table_uri=None):
    """Scan as a job does, and return the rows of the inputs and the number of tasks."""
    scanner, task_count = ShardScanner(cache, BUDGET_BYTES), 0
    source = WebDatasetSource(list(map(str, uris)))
    with closing(open_manifest(source, directory, table_uri, may_grow=True)) as manifest:
        appender, shards = ManifestAppender(manifest, directory), manifest.growing_source
        tasks = list(shards.scan_tasks) if shards else []
        while tasks:
            result = scanner.run_task(tasks.pop(0), keeps_data=keeps_data)
            if isinstance(result, ScanFailure):
                assert result.is_permanent
                raise ManifestError(result.message)
            assert not appender.append_batches(shards.add_results([result]))
            tasks += filter(None, [result.next_task])
            task_count += 1
        records = manifest.read_inputs(BitMap(range(manifest.input_count)))
    return [pickle.loads(record.row) for record in records], task_count


def load_checksums(rows):
    return {sample["input_id"]: zlib.crc32(sample["bin"]) for sample in map(load_sample, rows)}


@pytest.mark.parametrize("keeps_data", [False, True])
@pytest.mark.parametrize("store", ["local", "s3", "http"])
def test_ranges_give_the_rows_of_the_whole_shard(tmp_path, request, cache, store, keeps_data):
    members = draw_members(200, 80 * KIB) | {"large.bin": bytes(9 * MIB), "last.bin": b"a"}
    with closing(RangeServer({"/a.tar": build_shard(members)})) as server:
        root = server.endpoint
        if store != "http":
            root = request.getfixturevalue("s3_uri") if store == "s3" else str(tmp_path)
            open_store(root).put("a.tar", server.objects["/a.tar"])
        rows, task_count = scan_rows([f"{root}/a.tar"], cache, tmp_path, keeps_data=keeps_data)

        assert task_count > 3
        assert rows == read_unique_rows(WebDatasetSource([f"{root}/a.tar"]), tmp_path)
        assert load_checksums(rows) == compute_checksums(members, f"{root}/a.tar")


@pytest.mark.parametrize(("sample_count", "max_bytes"), [(800, 30 * KIB), (12, 3 * MIB)])
def test_each_byte_is_requested_once(
    tmp_path, s3_uri, cache, request_sizes, sample_count, max_bytes
):
    members = draw_members(sample_count, max_bytes)
    open_store(s3_uri).put("a.tar", shard := build_shard(members))
    rows, task_count = scan_rows([f"{s3_uri}/a.tar"], cache, tmp_path)

    assert load_checksums(rows) == compute_checksums(members, f"{s3_uri}/a.tar")
    assert sum(request_sizes) == len(shard)
    assert len(request_sizes) <= 2 * task_count


def test_samples_without_a_scan_are_read_ahead_in_blocks_unless_they_are_sparse(
    tmp_path, s3_uri, cache, request_sizes
):
    members = draw_members(1000, 30 * KIB)
    open_store(s3_uri).put("a.tar", shard := build_shard(members))
    rows, _ = scan_rows([f"{s3_uri}/a.tar"], cache, tmp_path, keeps_data=False)
    request_sizes.clear()
    load_checksums(rows[::200])
    assert sum(request_sizes) < MIB

    request_sizes.clear()
    assert load_checksums(rows) == compute_checksums(members, f"{s3_uri}/a.tar")
    assert len(request_sizes) < 10
    assert sum(request_sizes) < len(shard) + MIB


@pytest.mark.parametrize("directory_name", ["ranges", "missing/ranges"])
def test_full_or_unwritable_cache_costs_only_requests(
    tmp_path, s3_uri, monkeypatch, directory_name
):
    cache = RangeCache(tmp_path / directory_name, 5 * MIB)
    monkeypatch.setattr(webdataset, "_cached_shards", CachedShardReader(cache))
    members = draw_members(300, 80 * KIB)
    open_store(s3_uri).put("a.tar", build_shard(members))
    rows, _ = scan_rows([f"{s3_uri}/a.tar"], cache, tmp_path)

    assert sum(path.stat().st_size for path in tmp_path.glob("ranges/*")) <= 5 * MIB
    assert load_checksums(rows) == compute_checksums(members, f"{s3_uri}/a.tar")


@pytest.mark.parametrize(
    ("expected_message", "damage_shard"),
    [
        ("truncated", lambda members: build_shard(members)[: 5 * MIB]),
        ("after the end", lambda members: build_shard(members) * 2),
        (
            "'0' are not adjacent",
            lambda members: build_shard({"0.a": b""} | members | {"0.b": b""}),
        ),
    ],
)
def test_damage_in_a_later_range_is_refused(tmp_path, cache, expected_message, damage_shard):
    (tmp_path / "a.tar").write_bytes(damage_shard(draw_members(150, 80 * KIB)))
    with pytest.raises(ManifestError, match=rf"a\.tar: .*{expected_message}"):
        scan_rows([tmp_path / "a.tar"], cache, tmp_path)


@pytest.mark.parametrize("is_same_worker", [False, True])
def test_shard_that_changes_between_its_ranges_is_refused(s3_uri, cache, is_same_worker):
    scanner, store = ShardScanner(cache, BUDGET_BYTES), open_store(s3_uri)
    store.put("a.tar", build_shard(draw_members(150, 80 * KIB)))
    task = scanner.run_task(ScanTask(f"{s3_uri}/a.tar"), keeps_data=True).next_task
    store.put("a.tar", build_shard(draw_members(150, 80 * KIB, seed=1)))
    scanner = scanner if is_same_worker else ShardScanner(cache, BUDGET_BYTES)
    failure = scanner.run_task(task, keeps_data=True)

    assert "changed during the job" in failure.message
    assert failure.is_permanent


def test_samples_of_two_shards_with_one_id_are_refused(tmp_path, cache):
    objects = {"/a": build_shard({"b/0.bin": b"1"}), "/a/b": build_shard({"0.bin": b"2"})}
    with (
        closing(RangeServer(objects)) as server,
        pytest.raises(ManifestError, match=r"/a/b/0' has two URIs"),
    ):
        scan_rows([server.endpoint + path for path in objects], cache, tmp_path)


def test_index_of_a_release_that_skipped_samples_is_not_reused(tmp_path, cache):
    def scan_table():
        return scan_rows([f"{tmp_path}/*.tar"], cache, tmp_path, table_uri=str(tmp_path / "table"))

    (tmp_path / "0.tar").write_bytes(build_shard(draw_members(5, KIB)))
    rows, _ = scan_table()
    [path] = tmp_path.glob("table/_headrace/shard-indexes/*")
    version = decode_object(path.read_bytes(), dict, "")["version"]
    path.write_bytes(encode_object({"version": version, "references": {}}))

    assert [scan_table(), scan_table()] == [(rows, 1), (rows, 0)]


def test_only_shards_without_a_current_stored_index_are_scanned_again(tmp_path, s3_uri, cache):
    def scan_table():
        return scan_rows([f"{s3_uri}/*.tar"], cache, tmp_path, table_uri=str(tmp_path / "table"))

    for index in range(3):
        open_store(s3_uri).put(f"{index}.tar", build_shard(draw_members(5, KIB, index)))
    rows, task_count = scan_table()
    assert (task_count, scan_table()) == (3, (rows, 0))

    next(tmp_path.glob("table/_headrace/shard-indexes/*")).write_bytes(b"corrupt")
    assert scan_table()[1] == 1
    open_store(s3_uri).put("2.tar", build_shard(draw_members(6, KIB)))
    rows, task_count = scan_table()
    assert (len(rows), task_count) == (16, 1)


@pytest.mark.parametrize("keeps_data", [False, True])
@pytest.mark.parametrize("is_chunked", [False, True])
def test_shard_whose_headers_omit_its_size_is_read(tmp_path, cache, is_chunked, keeps_data):
    members = draw_members(100, 80 * KIB)
    shard = build_shard(members)
    body = shard if is_chunked else gzip.compress(shard, 1)

    def send_shard(request):
        request.send_response(200)
        request.send_header("ETag", '"1"')
        if is_chunked:
            request.send_header("Transfer-Encoding", "chunked")
        else:
            request.send_header("Content-Encoding", "gzip")
            request.send_header("Content-Length", str(len(body)))
        request.end_headers()
        request.wfile.write(b"%x\r\n%b\r\n0\r\n\r\n" % (len(body), body) if is_chunked else body)

    with closing(LoopbackServer(send_shard)) as server:
        uri = f"{server.endpoint}/a.tar"
        rows, _ = scan_rows([uri], cache, tmp_path, keeps_data=keeps_data)

        assert rows == read_unique_rows(WebDatasetSource([uri]), tmp_path)
        assert load_checksums(rows) == compute_checksums(members, uri)


def test_failure_is_an_outage_unless_the_shard_has_never_existed(tmp_path, cache):
    def get_timeout(task):
        return ShardScanner(cache, BUDGET_BYTES).run_task(task, keeps_data=True).outage_timeout_s

    (tmp_path / "other.tar").touch()
    assert get_timeout(ScanTask(f"{tmp_path}/a.tar", version=(1, "1"))) == OUTAGE_TIMEOUT_S
    assert get_timeout(ScanTask(f"{tmp_path}/mount/a.tar", version=(1, "1"))) == OUTAGE_TIMEOUT_S
    with closing(LoopbackServer(lambda request: request.send_body(b"", 403))) as server:
        assert get_timeout(ScanTask(f"{server.endpoint}/a.tar")) == MIN_OUTAGE_TIMEOUT_S


def test_missing_object_of_a_bucket_is_no_outage(s3_uri, cache):
    failure = ShardScanner(cache, BUDGET_BYTES).run_task(
        ScanTask(f"{s3_uri}/a.tar"), keeps_data=True
    )

    assert (failure.is_permanent, failure.outage_timeout_s) == (False, 0)
