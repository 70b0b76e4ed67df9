"""What the branches of a job share on a worker, and what they must not."""

import os
import threading
import zlib
from collections import Counter
from contextlib import closing

import numpy as np
import pytest

import headrace as hr
from headrace.units import MIB
from tests.support.http_server import LoopbackServer
from tests.support.measured_cluster import read_errors
from tests.support.media_files import build_noise, encode_video
from tests.support.table_jobs import read_columns


@pytest.fixture
def run_tree(cluster, tmp_path):
    def run(**branches):
        pipelines = [rows.write_delta(tmp_path / name) for name, rows in branches.items()]
        return cluster.client.submit(hr.combine(*pipelines)).wait(120)

    return run


def append_line(path, text):
    descriptor = os.open(path, os.O_WRONLY | os.O_CREAT | os.O_APPEND)
    os.write(descriptor, f"{text}\n".encode())
    os.close(descriptor)


def count_up(row):
    return ({"value": np.full(4, index)} for index in range(row["item"]))


def sum_values(row):
    return {"total": int(row["value"].sum())}


def compute_checksum(row):
    return {"checksum": zlib.crc32(row["data"]), "type": type(row["data"]).__name__}


def sum_pixels(row):
    return {"total": int(row["frame"].sum())}


def test_shared_stages_run_once_and_each_object_is_sent_once(tmp_path):
    video = encode_video(build_noise(6, 32, 32), audio_s=2)
    requests, log_path = [], tmp_path / "log"

    def send_video(request):
        requests.append(request.path)
        request.send_body(video)

    def record_call(row):
        append_line(log_path, f"{row['input_id']} {row['frame_index']}")
        return row

    # A second worker would repeat inputs for its check, and take over inputs that are fetched.
    cluster = hr.LocalCluster(1, memory="768MiB", cpus=2)
    with cluster, closing(LoopbackServer(send_video)) as server:
        # The coordinator reads a sample of the objects for later replays, but none with a query.
        items = [{"input_id": str(i), "uri": f"{server.endpoint}/{i}.mp4?key=1"} for i in range(8)]
        clips = hr.from_items(items).fetch()
        frames = clips.decode_video().map(record_call)
        branches = {
            "first": frames.map(sum_pixels),
            "second": frames.map_batches(lambda batch: {"pixel": batch["frame"][:, 0, 0, 0]}),
            "audio": clips.decode_audio(),
            "objects": clips.map(compute_checksum),
        }
        pipelines = [rows.write_delta(tmp_path / name) for name, rows in branches.items()]
        status = cluster.client.submit(hr.combine(*pipelines)).wait(120)

    assert [table.committed_count for table in status.tables.values()] == [8] * 4
    assert Counter(requests) == {f"/{index}.mp4?key=1": 1 for index in range(8)}
    expected_calls = {f"{index} {frame}": 1 for index in range(8) for frame in range(6)}
    assert Counter(log_path.read_text().splitlines()) == expected_calls


def test_no_branch_sees_what_a_sibling_changes_in_place(run_tree, tmp_path):
    def clear_row(row):
        total = sum_values(row)
        row["value"][:] = -1
        return total

    def clear_batch(batch):
        totals = batch["value"].sum(axis=1)
        batch["value"][:] = -1
        return {"total": totals}

    async def clear_later(row):
        return clear_row(row)

    rows = hr.from_items([{"input_id": "a", "item": 3000}]).flat_map(count_up)
    branches = {
        "rows": rows.map(clear_row),
        "batches": rows.map_batches(clear_batch),
        "single": rows.map_batches(clear_batch, batch_size=1),
        "calls": rows.map(clear_later),
    }

    run_tree(**branches)

    for name in branches:
        expected_rows = [(index, 4 * index) for index in range(3000)]
        assert read_columns(tmp_path / name, ["row_index", "total"]) == expected_rows


def test_each_branch_gets_a_shared_file_at_the_offset_that_the_shared_stage_left(
    run_tree, tmp_path
):
    (path := tmp_path / "object").write_bytes(b"header body")

    def skip_header(row):
        row["data"].read(7)
        return row

    files = hr.from_items([{"uri": str(path)}]).fetch(mode="file").map(skip_header)

    run_tree(**{name: files.map(lambda row: {"rest": row["data"].read()}) for name in "ab"})

    assert [read_columns(tmp_path / name, ["rest"]) for name in "ab"] == [[(b"body",)]] * 2


def test_large_object_is_a_file_for_a_decoder_and_bytes_for_its_siblings(run_tree, tmp_path):
    padding = (33 * MIB).to_bytes(4) + b"free" + bytes(33 * MIB - 8)
    data = encode_video(build_noise(4, 32, 32)) + padding
    (path := tmp_path / "video.mp4").write_bytes(data)
    clips = hr.from_items([{"uri": str(path)}]).fetch()

    status = run_tree(
        frames=clips.decode_video().map(sum_pixels),
        rows=clips.map(compute_checksum),
        batches=clips.map_batches(lambda batch: {"size": [len(item) for item in batch["data"]]}),
        copies=clips,
    )

    assert status.tables[str(tmp_path / "frames")].row_count == 4
    assert read_columns(tmp_path / "rows", ["checksum", "type"]) == [(zlib.crc32(data), "bytes")]
    assert read_columns(tmp_path / "batches", ["size"]) == [(len(data),)]
    assert read_columns(tmp_path / "copies", ["data"]) == [(data,)]


def test_row_that_one_table_cannot_store_fails_only_there(run_tree, tmp_path):
    items = [{"input_id": str(index), "item": index} for index in range(1, 9)]
    rows = hr.from_items(items).flat_map(count_up)

    def add_object(row):
        return {"total": object() if row["value"][0] == 7 else 0}

    run_tree(valid=rows.map(sum_values), invalid=rows.map(add_object))

    assert len(read_columns(tmp_path / "valid", ["total"])) == 36
    assert not read_errors(tmp_path / "valid")
    errors = read_errors(tmp_path / "invalid")
    assert {key: entry.stage for key, entry in errors.items()} == {"8": "write"}


def test_value_that_cannot_be_copied_at_a_fork_fails_the_job_with_the_cause(run_tree):
    rows = hr.from_items(range(8)).map(lambda row: {"lock": threading.Lock()})
    with pytest.raises(
        hr.JobFailedError, match=r"cannot pickle.*remove this value before the fork"
    ):
        run_tree(**{name: rows.map(lambda row: {"value": 1}) for name in "ab"})


def test_ordered_stages_after_separate_sources_get_their_rows_in_order(run_tree, tmp_path):
    items = [{"input_id": str(index), "item": 200 + index} for index in range(12)]
    source = hr.from_items(items)

    def build_branch():
        rows = source.flat_map(count_up).map_batches(lambda batch: batch, resources={"model": 1})
        return rows.flat_map_groups(lambda group: [{"order": [r["value"][0] for r in group]}])

    run_tree(first=build_branch(), second=build_branch())

    expected_rows = sorted((item["input_id"], list(range(item["item"]))) for item in items)
    for name in ("first", "second"):
        assert read_columns(tmp_path / name, ["input_id", "order"]) == expected_rows


def test_store_files_in_a_branch_belongs_to_the_table_of_that_branch(run_tree, tmp_path):
    (directory := tmp_path / "files").mkdir()
    rows = hr.from_items([{"input_id": "a"}]).map(lambda row: {"file": b"content"})
    run_tree(plain=rows, stored=rows.store_files("file", directory))
    [(path,)] = read_columns(tmp_path / "stored", ["file"])

    owners = [name for name in ("plain", "stored") if any((tmp_path / name).rglob("directories"))]

    assert owners == ["stored"] and os.path.getsize(path) == len(b"content")
