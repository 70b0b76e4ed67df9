"""`fetch(checksum_column=)` on every store, and for objects above the memory budget."""

import hashlib
import json
import os

import pytest

import headrace as hr
from headrace.errors import ConfigurationError, JobFailedError
from headrace.pipeline.checksums import ChecksumError, ChecksumVerifier
from headrace.storage.store import open_store
from headrace.units import MIB
from tests.support.measured_cluster import open_dataset
from tests.support.media_files import build_noise, encode_video

CONTENT = b"content"
SHA256 = "sha256:" + hashlib.sha256(CONTENT).hexdigest()
MD5 = "md5:" + hashlib.md5(CONTENT).hexdigest()


def run_pipeline(pipeline, directory):
    """Return the rows, and the message of each error entry by id."""
    pipeline.write_delta(directory / "table").run(memory="768MiB", cpus=2)
    entries = open_dataset(directory / "table" / "_errors").to_table().to_pylist()
    rows = open_dataset(directory / "table").to_table().to_pylist()
    return rows, {entry["input_id"]: entry["message"] for entry in entries}


def check_job(root_uri, mode, directory):
    def read_content(row):
        return {"content": row["data"].read() if mode == "file" else row["data"]}

    items = [
        {"input_id": f"{name} {checksum[:3]}", "uri": f"{root_uri}/{name}", "checksum": checksum}
        for name in ("valid", "damaged")
        for checksum in (SHA256, MD5, "crc32:0")
    ]
    objects = hr.from_items(items).fetch(mode, checksum_column="checksum")

    rows, messages = run_pipeline(objects.map(read_content), directory)

    assert {row["input_id"]: row["content"] for row in rows} == {
        "valid sha": CONTENT,
        "valid md5": CONTENT,
    }
    assert len(messages) == 4 and "not 'crc32:0'" in messages["valid crc"]
    assert SHA256 in messages["damaged sha"] and MD5 in messages["damaged md5"]


@pytest.mark.slow
@pytest.mark.parametrize("mode", ["bytes", "file"])
def test_damaged_object_gets_an_error_entry(root_uri, mode, tmp_path):
    store = open_store(root_uri)
    store.put("valid", CONTENT)
    store.put("damaged", CONTENT.upper())

    check_job(root_uri, mode, tmp_path)


@pytest.mark.slow
@pytest.mark.parametrize("mode", ["bytes", "file"])
def test_damaged_http_object_gets_an_error_entry(start_http_server, mode, tmp_path):
    def handle_request(request):
        request.send_body(CONTENT if request.path == "/valid" else CONTENT.upper())

    check_job(start_http_server(handle_request), mode, tmp_path)


@pytest.mark.slow
@pytest.mark.parametrize("mode", ["bytes", "file"])
def test_video_above_the_budget_is_verified_to_its_last_byte(mode, tmp_path):
    padding_bytes, video = 1024 * MIB, encode_video(build_noise(5))
    for name in ("valid", "damaged"):
        with open(tmp_path / name, "wb") as file:
            file.write(video + padding_bytes.to_bytes(4) + b"free")
            file.seek(len(video) + padding_bytes - 1)
            file.write(bytes([name == "damaged"]))
    with open(tmp_path / "valid", "rb") as file:
        checksum = "sha256:" + hashlib.file_digest(file, "sha256").hexdigest()
    items = [{"uri": str(tmp_path / name), "sum": checksum} for name in ("valid", "damaged")]
    frames = hr.from_items(items).fetch(mode, checksum_column="sum").decode_video()

    rows, messages = run_pipeline(frames, tmp_path)

    assert [os.path.basename(row["uri"]) for row in rows] == ["valid"] * 5
    assert checksum in messages[str(tmp_path / "damaged")]


@pytest.mark.slow
def test_json_row_without_the_key_gets_an_error_entry(tmp_path):
    (tmp_path / "object").write_bytes(CONTENT)
    rows = [{"id": index, "uri": "object", "checksum": MD5} for index in range(5)]
    del rows[0]["checksum"]
    (tmp_path / "m.jsonl").write_text("\n".join(map(json.dumps, rows)))
    objects = hr.read_manifest(tmp_path / "m.jsonl", id_column="id")

    rows, messages = run_pipeline(objects.fetch(checksum_column="checksum"), tmp_path)

    assert (len(rows), list(messages)) == (4, ["0"])
    assert "checksum_column='checksum'" in messages["0"]


@pytest.mark.slow
def test_missing_column_fails_the_job(tmp_path):
    (tmp_path / "object").write_bytes(CONTENT)
    objects = hr.read_files(tmp_path / "object").fetch(checksum_column="checksum")

    with pytest.raises(JobFailedError, match="checksum_column='checksum'"):
        run_pipeline(objects, tmp_path)


@pytest.mark.slow
def test_earlier_inputs_are_replayed_for_a_manifest_of_only_new_ones(tmp_path, monkeypatch):
    def run_job(name, label):
        monkeypatch.setenv("LABEL", label)
        (tmp_path / name).write_bytes(CONTENT)
        items = hr.from_items([{"uri": str(tmp_path / name), "checksum": SHA256}])
        objects = items.fetch(checksum_column="checksum")
        run_pipeline(objects.map(lambda _: {"label": os.environ["LABEL"]}), tmp_path)

    run_job("a", "old")
    with pytest.raises(JobFailedError, match="column 'label'"):
        run_job("b", "new")


@pytest.mark.parametrize("value", [f" {SHA256.upper()}\n", SHA256[7:], MD5[4:]])
def test_letter_case_spaces_and_prefix_are_optional(value):
    row = {"data": CONTENT, "checksum": value}

    assert ChecksumVerifier("checksum")(row) == row


@pytest.mark.parametrize(
    "value", [None, "", 7, "md5:" + SHA256[7:], SHA256[:-1], MD5[:-1] + "g", b"md5:"]
)
def test_malformed_checksum_is_an_error(value):
    with pytest.raises(ChecksumError, match="'checksum' must have \"sha256:\" and 64"):
        ChecksumVerifier("checksum")({"data": CONTENT, "checksum": value})


@pytest.mark.parametrize("column", ["", True, ["checksum"]])
def test_invalid_column_name_is_refused(column):
    with pytest.raises(ConfigurationError, match="checksum_column must be"):
        hr.read_files("/clips").fetch(checksum_column=column)
