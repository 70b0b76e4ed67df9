"""One sequence of ordinary use for each page of the reference that the fault runs do not reach."""

import hashlib
import json
import os
import tarfile
import time
import urllib.error
import urllib.request
from collections import Counter
from contextlib import closing
from pathlib import Path

import pyarrow as pa
import pyarrow.dataset

import headrace as hr
from benchmarks.promise_check.targeted.cluster import CheckedCluster, build_inputs, group_values
from benchmarks.promise_check.targeted.triggers import decode_frames, list_frames
from tests.support.http_server import LoopbackServer
from tests.support.node_processes import wait_until

_SECRET = "dummy-signature-0123456789abcdef"


def scale_index(row: dict, gain_path: str) -> dict:
    time.sleep(0.02)
    return {"value": row["index"] * float(Path(gain_path).read_text())}


def list_scaled(input_count: int, gain: float) -> dict[str, list[float]]:
    return {str(index): [index * gain] for index in range(input_count)}


def add_offset(row: dict) -> dict:
    time.sleep(0.02)
    return {"value": row["index"] + int(os.environ["OFFSET"])}


def check_worker_agreement(cluster: CheckedCluster) -> None:
    """One of three workers has another environment, from before the table's first row."""
    cluster.start_coordinator()
    for offset in "100":
        cluster.start_worker(OFFSET=offset)
    cluster.client.wait_for_workers(3)
    for input_count in (300, 6000):  # The second job must outlast the check of that worker.
        job = cluster.submit_job(build_inputs(input_count).map(add_offset))
        cluster.wait_for_job("a majority agrees", job)
        cluster.compare_table("a differing worker emits no row", list_scaled(input_count, 1))
        kinds = {event.kind for event in job.get_history().events}
        cluster.compare_values("an event names that worker", "worker_excluded" in kinds, True)


def check_change_detection(cluster: CheckedCluster) -> None:
    """A file that calls read changes by 1%, which replay alone would accept."""
    cluster.start_nodes()
    path = cluster.directory / "gain.txt"

    def run_job(promise: str, input_count: int, state: str = "succeeded", **options) -> None:
        stages = build_inputs(input_count).map(scale_index, fn_args=(str(path),))
        cluster.run_job(promise, stages, state, **options)

    path.write_text("2")
    run_job("P1", 20)
    run_job("another version is refused", 30, "failed", version="2")
    path.write_text("2.02")
    run_job("a changed file is refused", 30, "failed")
    cluster.compare_table("a refused job commits nothing", list_scaled(20, 2))
    run_job("keep accepts a change", 30, on_change="keep", version="2")
    cluster.compare_table("keep keeps old rows", list_scaled(30, 2.02) | list_scaled(20, 2))
    run_job("reprocess follows keep", 30, on_change="reprocess", version="2")
    cluster.compare_table("reprocess replaces kept rows", list_scaled(30, 2.02))


def select_value(row: dict) -> dict:
    return {"value": {3: "text", 5: object(), 30: 0.5}.get(row["index"], row["index"])}


def check_column_types(cluster: CheckedCluster) -> None:
    cluster.start_nodes()
    expected = {key: value for key, value in list_scaled(30, 1).items() if key not in ("3", "5")}
    cluster.run_job("P1", build_inputs(30).map(select_value))
    cluster.compare_table("minority and unsupported types give entries", expected, "35")
    cluster.run_job("a column widens", build_inputs(31).map(select_value))
    cluster.compare_table("widening keeps all values", expected | {"30": [0.5]}, "35")
    schema = pa.schema({"value": pa.int64()})
    stages = build_inputs(32).map(select_value)
    cluster.run_job("a schema that stored rows violate is refused", stages, "failed", schema=schema)


def copy_data(row: dict) -> dict:
    return {"value": bytes(row["data"])}


def check_fetching(cluster: CheckedCluster) -> None:
    """Of 40 signed URLs, each is throttled once, and three are missing, truncated or changed."""
    request_counts = Counter()

    def serve_object(request) -> None:
        name = request.path[1:].partition("?")[0]
        request_counts[name] += 1
        if request_counts[name] == 1:
            request.send_body(b"", 429, {"Retry-After": 1})
        elif name == "8":
            request.close_connection = True
            request.send_body(b"8", headers={"Content-Length": 100})
        else:
            request.send_body(
                b"changed" if name == "9" else name.encode(), 404 if name == "7" else 200
            )

    server = cluster.enter_context(closing(LoopbackServer(serve_object)))
    lines = [
        f"{name},{server.endpoint}/{name}?X-Amz-Signature={_SECRET},"
        + hashlib.sha256(name.encode()).hexdigest()
        for name in map(str, range(40))
    ]
    path = cluster.directory / "manifest.csv"
    path.write_text("\n".join(["id,uri,checksum", *lines]))
    cluster.start_nodes()
    objects = hr.read_manifest(str(path), id_column="id").fetch(checksum_column="checksum")
    cluster.run_job("P4", objects.map(copy_data))
    expected = {name: [name.encode()] for name in map(str, range(40)) if name not in tuple("789")}
    cluster.compare_table("fetch returns the stored bytes", expected, "789")
    texts = [entry["message"] + entry["traceback"] for entry in cluster.read_rows("/_errors")]
    texts += [path.read_text() for path in cluster.directory.glob("process-*.log")]
    cluster.compare_values("messages and logs omit signatures", _SECRET in "".join(texts), False)


def encode_value(row: dict) -> dict:
    return {"value": str(row["value"]).encode()}


def check_derived_outputs(cluster: CheckedCluster) -> None:
    """A derived table stores files, and a deletion reaches both."""
    cluster.start_nodes()
    derived_uri, directory = f"{cluster.table_uri}-derived", cluster.directory / "files"
    directory.mkdir()
    cluster.run_job("P1", build_inputs(10).flat_map(decode_frames))
    for first_index in (0, 1):
        stages = hr.read_results(cluster.table_uri).map(encode_value)
        pipeline = stages.store_files("value", str(directory)).write_delta(derived_uri)
        cluster.wait_for_job("P1", cluster.client.submit(pipeline))
        cluster.run_command("vacuum works", "vacuum", derived_uri, "--retention-hours=0")
        actual = {
            input_id: [int(Path(uri.removeprefix("file://")).read_bytes()) for uri in uris]
            for input_id, uris in cluster.read_values("-derived").items()
        }
        expected = list_frames(range(first_index, 10))
        cluster.compare_outputs("rows name the source's values, in order", actual, expected)
        file_count = sum(len(path.name) == 64 for path in directory.rglob("*"))
        row_count = sum(map(len, expected.values()))
        cluster.compare_values("vacuum erases the files of deleted inputs", file_count, row_count)
        hr.delete_inputs(cluster.table_uri, [str(first_index)])


def read_export(target: Path, format_name: str) -> list[dict]:
    if format_name == "lance":
        import lance

        return lance.dataset(target).to_table().to_pylist()
    if format_name == "iceberg":
        from pyiceberg.table import StaticTable

        return StaticTable.from_metadata(str(target)).scan().to_arrow().to_pylist()
    if format_name == "parquet":
        return pyarrow.dataset.dataset(target).to_table().to_pylist()
    samples = {}
    for path in target.glob("*.tar"):
        with tarfile.open(path) as archive:
            for member in archive:
                key, column, suffix = member.name.split(".")
                text = archive.extractfile(member).read().decode()
                samples.setdefault(key, {})[column] = text if suffix == "txt" else json.loads(text)
    return list(samples.values())


def check_exports(cluster: CheckedCluster) -> None:
    """Each format equals the table after a job, a second job, a compaction and a deletion."""
    cluster.start_nodes()

    def compare_exports(indexes: range) -> None:
        for name in ("lance", "iceberg", "parquet", "webdataset"):
            target = cluster.directory / name
            hr.export_table(cluster.table_uri, str(target), name)
            actual = group_values(read_export(target, name))
            cluster.compare_outputs(f"{name} equals the table", actual, list_frames(indexes))

    for input_count in (10, 20):
        cluster.run_job("P1", build_inputs(input_count).flat_map(decode_frames))
        compare_exports(range(input_count))
    cluster.run_command("compact works", "compact", cluster.table_uri)
    compare_exports(range(20))
    cluster.run_command("delete works", "delete", cluster.table_uri, "0")
    compare_exports(range(1, 20))
    arguments = ("export", cluster.table_uri, "lance", "--format=parquet")
    cluster.run_command("a foreign target is refused", *arguments, exit_code=1)


def check_monitoring_and_token(cluster: CheckedCluster) -> None:
    address = cluster.reserve_address()
    cluster.start_coordinator(f"--dashboard={address}")
    job = cluster.submit_job(build_inputs(10).flat_map(decode_frames))
    wait_until(lambda: "worker" in job.get_status().message)
    key = cluster.run_command("the key is printed", "dashboard-key").strip()
    for token in ("another-dummy-token-0123456789abcdef", key):
        error_type = None
        try:
            hr.Client(cluster.address, token=token).get_job(job.job_id).cancel()
        except hr.HeadraceError as error:
            error_type = type(error)
        cluster.compare_values("only the token can cancel", error_type, hr.AuthenticationError)
    cluster.start_worker()
    cluster.wait_for_job("P4: a job waits for its first worker", job)

    def fetch_metrics(credentials: str) -> tuple[int, str]:
        headers = {"Authorization": f"Bearer {credentials}"}
        opener = urllib.request.build_opener(urllib.request.ProxyHandler({}))
        try:
            reply = opener.open(urllib.request.Request(f"http://{address}/metrics", None, headers))
        except urllib.error.HTTPError as error:
            return error.code, ""
        return reply.status, reply.read().decode()

    cluster.compare_values("metrics need the key", fetch_metrics("another-key")[0], 401)
    lines = fetch_metrics(key)[1].splitlines()
    counts = [float(line.split()[-1]) for line in lines if line.startswith("headrace_job_rows_t")]
    cluster.compare_values(
        "the metric of rows equals the table", counts, [len(cluster.read_rows())]
    )
