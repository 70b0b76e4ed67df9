import gzip
import subprocess
import sys
import tarfile
from contextlib import closing

import pytest

from headrace.errors import ManifestError
from headrace.protocol.messages.source import WebDatasetSource
from headrace.sources.webdataset import load_sample
from headrace.storage.failures import StoreAccessError
from headrace.storage.store import open_store
from tests.support.http_server import LoopbackServer
from tests.support.manifests import read_fingerprint, read_unique_rows
from tests.support.shards import build_shard


def load_samples(pattern, scratch_directory):
    rows = read_unique_rows(WebDatasetSource([str(pattern)]), scratch_directory)
    return list(map(load_sample, rows))


@pytest.mark.parametrize(
    "tar_format", [tarfile.USTAR_FORMAT, tarfile.GNU_FORMAT, tarfile.PAX_FORMAT]
)
def test_adjacent_members_form_one_sample(tmp_path, tar_format):
    long_key = "v1.0-é" * 15 + "/008"
    members = {
        "./": b"",
        "./007.JPG": b"a" * 512,
        "._007.JPG": b"resource fork",
        "007.seg.png": b"",
        "LICENSE": b"text",
        f"{long_key}.jpg": b"b" * 100_001,
    }
    path = tmp_path / "a.tar"
    path.write_bytes(build_shard(members, tar_format))
    expected_members = {
        "007": {"jpg": b"a" * 512, "seg.png": b""},
        long_key: {"jpg": b"b" * 100_001},
    }
    assert load_samples(path, tmp_path) == [
        {"input_id": f"{path}/{key}", "uri": str(path), "__key__": key, **values}
        for key, values in expected_members.items()
    ]


def test_keys_may_repeat_across_s3_shards(tmp_path, s3_uri):
    for index in range(20):
        open_store(s3_uri).put(f"{index:03}.tar", build_shard({"0.cls": bytes([index])}))
    samples = load_samples(s3_uri + "/{000..019}.tar", tmp_path)
    assert [sample["cls"][0] for sample in samples] == list(range(20))
    with pytest.raises(ManifestError, match=r"020\.tar"):
        load_samples(s3_uri + "/{000..020}.tar", tmp_path)


def test_signature_of_an_http_shard_is_not_part_of_the_id(tmp_path):
    shard = build_shard({"0.cls": b"1"})
    with closing(LoopbackServer(lambda request: request.send_body(shard))) as server:
        (sample,) = load_samples(f"{server.endpoint}/a.tar?secret", tmp_path)
    assert (sample["input_id"], sample["cls"]) == (f"{server.endpoint}/a.tar/0", b"1")


@pytest.mark.parametrize(
    ("expected_message", "shard"),
    [
        ("truncated", build_shard({"0.jpg": b"a" * 2000})[:1500]),
        ("truncated", build_shard({"0.jpg": b"a", "1.jpg": b"b"})[:1024]),
        ("invalid header", build_shard({"0.a": b"", "1.a": b""}).replace(b"1.a", b"2.a")),
        ("uncompressed tar", gzip.compress(build_shard({"0.jpg": b"a"}))),
        ("after the end", build_shard({"0.jpg": b"a"}) + build_shard({"1.jpg": b"a"})),
        ("not adjacent", build_shard({"0.jpg": b"", "1.jpg": b"", "0.cls": b""})),
        ("appears twice", build_shard({"0.jpg": b"", "0.JPG": b""})),
        ("is a link", build_shard({"0.jpg": b""}, member_type=tarfile.LNKTYPE)),
    ],
    ids=lambda value: value if isinstance(value, str) else "shard",
)
def test_shard_that_would_lose_samples_is_refused(tmp_path, expected_message, shard):
    (tmp_path / "a.tar").write_bytes(shard)
    with pytest.raises(ManifestError, match=rf"a\.tar: .*{expected_message}"):
        load_samples(tmp_path / "a.tar", tmp_path)


@pytest.mark.parametrize("is_shard_open", [False, True])
def test_overwritten_shard_is_never_read_with_old_offsets(tmp_path, is_shard_open):
    path = tmp_path / "a.tar"
    path.write_bytes(build_shard({"0.jpg": b"a", "1.jpg": b"b" * 200_000}))
    source = WebDatasetSource([str(path)])
    fingerprint = read_fingerprint(source, tmp_path)
    rows = read_unique_rows(source, tmp_path)
    if is_shard_open:
        load_sample(rows[0])
    path.write_bytes(build_shard({"0.jpg": b"c", "1.jpg": b"d" * 200_000}))
    with pytest.raises(ManifestError, match="changed during the job"):
        load_sample(rows[1])
    assert read_fingerprint(source, tmp_path) != fingerprint


def test_directory_of_shards_may_hold_other_files(tmp_path):
    (tmp_path / "0.tar").write_bytes(build_shard({"0.cls": b"1"}))
    (tmp_path / "0_stats.json").write_text("{}")
    assert len(load_samples(tmp_path, tmp_path)) == 1


def test_executor_and_client_modules_import_no_heavy_library():
    script = (
        "import sys, headrace.sources.webdataset, headrace.sources.specs;"
        "print({'numpy', 'pyarrow', 'obstore'} & set(sys.modules))"
    )
    assert subprocess.check_output([sys.executable, "-c", script], text=True) == "set()\n"


def test_samples_keep_shard_order_and_errors_name_their_shard(tmp_path):
    for index in range(5):
        members = {f"{key}.cls": bytes([index]) for key in range(index)}
        (tmp_path / f"{index}.tar").write_bytes(build_shard(members))
    samples = load_samples(tmp_path, tmp_path)
    assert [sample["cls"][0] for sample in samples] == [1, 2, 2, 3, 3, 3, 4, 4, 4, 4]
    (tmp_path / "1.tar").write_bytes(b"text")
    with pytest.raises(ManifestError, match=r"1\.tar: invalid header"):
        load_samples(tmp_path, tmp_path)


@pytest.mark.parametrize("is_open", [False, True])
def test_missing_shard_is_not_the_fault_of_a_sample(tmp_path, is_open):
    path = tmp_path / "a.tar"
    path.write_bytes(build_shard({"0.txt": b"a"}))
    [row] = read_unique_rows(WebDatasetSource([str(path)]), tmp_path)
    if is_open:
        load_sample(row)
    path.unlink()
    with pytest.raises(StoreAccessError, match=r"unmounted.*a\.tar"):
        load_sample(row)


def build_directory_header(member_type, size_bytes, tar_format=tarfile.USTAR_FORMAT):
    directory = tarfile.TarInfo("train/")
    directory.type, directory.size = member_type, size_bytes
    return directory.tobuf(tar_format)


@pytest.mark.parametrize(
    ("size_bytes", "tar_format"), [(1024, tarfile.USTAR_FORMAT), (1 << 40, tarfile.PAX_FORMAT)]
)
def test_size_of_a_directory_hides_no_sample(tmp_path, size_bytes, tar_format):
    header = build_directory_header(tarfile.DIRTYPE, size_bytes, tar_format)
    (tmp_path / "a.tar").write_bytes(header + build_shard({"0.cls": b"0", "1.cls": b"1"}))

    assert [sample["cls"] for sample in load_samples(tmp_path / "a.tar", tmp_path)] == [b"0", b"1"]


def test_file_with_the_name_of_a_directory_and_a_size_is_refused(tmp_path):
    header = build_directory_header(tarfile.AREGTYPE, 1024)
    (tmp_path / "a.tar").write_bytes(header + build_shard({"0.cls": b"0", "1.cls": b"1"}))

    with pytest.raises(ManifestError, match="'train/' has a directory's name and 1024 bytes"):
        load_samples(tmp_path / "a.tar", tmp_path)


def test_bytes_of_a_name_that_are_not_utf8_are_escaped(tmp_path):
    members = {name.decode(errors="surrogateescape"): b"0" for name in (b"caf\xe8.c", b"caf\xe9.c")}
    (tmp_path / "a.tar").write_bytes(build_shard(members, tarfile.GNU_FORMAT))

    samples = load_samples(tmp_path / "a.tar", tmp_path)

    assert [sample["__key__"] for sample in samples] == [r"caf\xe8", r"caf\xe9"]
