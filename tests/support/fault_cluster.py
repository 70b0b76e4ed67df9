"""A cluster of real processes that runs one job while a test injects faults.

The job has minutes of model time, so it is still under load whenever a fault arrives, on a machine
of any speed. `finish_job` then shortens the model's delay.
"""

import io
import json
import random
import secrets
import sys
import tarfile
import time
from collections import defaultdict
from contextlib import ExitStack, closing

import headrace as hr
from headrace.storage.store import open_store
from tests.support.commands import HEADRACE_COMMAND, build_environment
from tests.support.fault_node import Node
from tests.support.fault_stages import Embedder, decode, read_clock
from tests.support.snapshot_reader import SnapshotReader
from tests.support.tcp_proxy import Direction, TcpProxy

ROW_DELAY_S = 0.02
FINAL_ROW_DELAY_S = 0.0002
TIMEOUT_S = 90
# Stands for the object store in `block_traffic`.
STORE = "store"

# Uneven work, with inputs that yield no rows and inputs that span many batches.
_ROW_COUNT_WEIGHTS = {0: 4, 1: 20, 5: 40, 12: 32, 60: 4}
# Each process resolves this to its own working directory, so each node has mounts of its own.
_MOUNT_ROOT = "/proc/self/cwd"


class FaultCluster:
    """Nodes on loopback, their storage, and a `SnapshotReader`.

    Args:
        s3_uri: The bucket for the inputs and the table. Default: local directories.
        store_endpoint: Where nodes reach S3. This process uses its own AWS_* variables.
        is_proxied: Route all traffic between nodes through proxies, for `block_traffic`.
    """

    def __init__(
        self, directory, *, input_count=1200, s3_uri=None, store_endpoint=None, is_proxied=False
    ):
        self.seed = secrets.randbits(32)
        self.random = random.Random(self.seed)
        self.row_counts = self.random.choices(
            list(_ROW_COUNT_WEIGHTS), list(_ROW_COUNT_WEIGHTS.values()), k=input_count
        )
        self.directory = directory
        self.token = secrets.token_hex(16)
        self.table_uri = f"{s3_uri or directory}/output/table"
        self.nodes, self.workers = [], []
        self.pipeline = self.job = None
        self._s3_uri = s3_uri
        self._store_endpoint = store_endpoint
        self._is_proxied = is_proxied
        self._directions = defaultdict(Direction)
        self._routes = defaultdict(dict)
        self._cleanup = ExitStack()
        for name in ("inputs", "output"):
            (directory / name).mkdir()
        self.reader = self._close_at_exit(SnapshotReader(self.table_uri, self.row_counts))
        self.coordinator = self.add_coordinator()
        self.client = self.connect_client(self.coordinator)

    def add_coordinator(self):
        return self._add_node("coordinator", "--state=state")

    def add_worker(self, stages=None, coordinator=None, memory="768MiB"):
        """Return a new worker, which has not been started."""
        worker = self._add_node(
            "worker",
            f"--coordinator={(coordinator or self.coordinator).address}",
            *[f"--memory={memory}", "--cpus=2", "--resource=model=1", "--scratch=scratch"],
            *([f"--stages={stages}"] if stages else []),
        )
        worker.set_row_delay(ROW_DELAY_S)
        worker.write_file("weights", "")
        self.workers.append(worker)
        return worker

    def add_workers(self, count, stages=None):
        return [self.add_worker(stages) for _ in range(count)]

    def connect_client(self, coordinator):
        return hr.Client(
            coordinator.address,
            token=self.token,
            connect_timeout_s=TIMEOUT_S,
            reconnect_timeout_s=TIMEOUT_S,
            health_check=self.check_health,
        )

    def corrupt_inputs(self, stride):
        """Make every `stride`-th input invalid. Call it before the job is submitted."""
        self.row_counts[::stride] = [None] * len(self.row_counts[::stride])

    def build_source(self, *, uri_template=None, fetch_mode="bytes"):
        """Write the inputs: one shard if `fetch_mode` is "tar", or else objects and a manifest.

        `uri_template` formats an object's name as its URI.
        """
        uri_template = uri_template or (self._s3_uri or _MOUNT_ROOT) + "/inputs/{}"
        if fetch_mode == "tar":
            return hr.read_webdataset(uri_template.format(self._write_shard().name))
        manifest_path = self._write_manifest(uri_template)
        return hr.read_manifest(manifest_path, id_column="id").fetch(fetch_mode)

    def build_pipeline(self, *, uri_template=None, fetch_mode="bytes", **write_options):
        root = self._s3_uri or _MOUNT_ROOT
        return (
            self.build_source(uri_template=uri_template, fetch_mode=fetch_mode)
            .flat_map(decode, timeout_s=20)
            .map_batches(Embedder, name="embed", resources={"model": 1})
            .write_delta(f"{root}/output/table", **write_options)
        )

    def start_nodes(self):
        """Start every node that is down."""
        for node in self.nodes:
            if node.process is None:
                node.start_process()

    def submit_job(self, **pipeline_options):
        self.start_nodes()
        self.pipeline = self.build_pipeline(**pipeline_options)
        self.wait_for_worker_count(len(self.workers))
        self.job = self.client.submit(self.pipeline)

    def start_job(self, **pipeline_options):
        """Submit the job, and return when it is under load."""
        self.submit_job(**pipeline_options)
        self.wait_for_progress()

    def finish_job(self):
        """Wait for the job to succeed, and check its tables and counts."""
        for worker in self.workers:
            worker.set_row_delay(FINAL_ROW_DELAY_S)
        return self.verify_job()

    def verify_job(self):
        status = self.job.wait(TIMEOUT_S)
        self.reader.check_complete()
        outcome_count = status.committed_count + status.error_count + status.skipped_count
        assert (outcome_count, status.remaining_count) == (len(self.row_counts), 0), status
        if not status.skipped_count:
            assert status.row_count == sum(filter(None, self.row_counts)), status
        return status

    def wait_until(self, condition, timeout_s=TIMEOUT_S):
        """Return the first true result of `condition()`."""
        deadline_s = time.monotonic() + timeout_s
        while not (result := condition()):
            self.check_health()
            assert time.monotonic() < deadline_s, f"the condition is false after {timeout_s} s"
            time.sleep(0.1)
        return result

    def wait_for_progress(self, workers=None):
        """Wait for the commit of an input that a model of `workers` processes after this call."""
        start_s = read_clock()
        previous_indexes = set(self.reader.commit_times_s)
        self.wait_until(
            lambda: any(
                index in self.reader.commit_times_s and index not in previous_indexes
                for call in self.read_calls("embed", workers)
                if call.start_s > start_s
                for index in call.input_indexes
            )
        )

    def wait_for_worker_count(self, count):
        self.wait_until(lambda: len(self.client.get_cluster_status().workers) == count)

    def get_worker_status(self, worker):
        statuses = self.client.get_cluster_status().workers
        return next((status for status in statuses if status.spec.address == worker.address), None)

    def read_calls(self, stage, workers=None):
        return [call for worker in workers or self.workers for call in worker.read_calls(stage)]

    def find_recomputed_inputs(self):
        """Return the inputs whose decoding started after their output was visible."""
        commit_times_s = self.reader.commit_times_s
        return {
            index
            for call in self.read_calls("decode")
            for index in call.input_indexes
            if call.start_s > commit_times_s.get(index, call.start_s)
        }

    def block_traffic(self, source, destination):
        """Block one direction between two nodes, or a node and `STORE`. Return the `Direction`."""
        assert self._is_proxied
        self._directions[source, destination].block_traffic()
        return self._directions[source, destination]

    def heal_partitions(self):
        for direction in self._directions.values():
            direction.allow_traffic()

    def check_health(self):
        """Assert that all snapshots were valid, and that no node has exited by itself."""
        self.reader.raise_violation()
        for node in self.nodes:
            # Another thread may be killing the node, which resets `node.process` first.
            if (process := node.process) and process.poll() is not None:
                assert node.process is None, f"{node.name} has exited: {node.read_log()}"

    def close(self):
        self.heal_partitions()
        self._cleanup.close()

    def _write_manifest(self, uri_template):
        manifest_path = self.directory / "manifest.csv"
        store = open_store(f"{self._s3_uri or self.directory}/inputs")
        for row_count in set(self.row_counts):
            store.put(str(row_count), str(row_count).encode())
        lines = [f"{i},{uri_template.format(count)}" for i, count in enumerate(self.row_counts)]
        manifest_path.write_text("\n".join(["id,uri", *lines]))
        return manifest_path

    def _write_shard(self):
        shard_path = self.directory / "inputs" / "shard.tar"
        with tarfile.open(shard_path, "w") as archive:
            for index, row_count in enumerate(self.row_counts):
                member, data = tarfile.TarInfo(f"{index}.data"), str(row_count).encode()
                member.size = len(data)
                archive.addfile(member, io.BytesIO(data))
        return shard_path

    def _close_at_exit(self, resource):
        return self._cleanup.enter_context(closing(resource))

    def _add_node(self, role, *arguments):
        environment = build_environment(HEADRACE_TOKEN=self.token)
        node = self._close_at_exit(Node(self.directory / f"{role}{len(self.nodes)}", environment))
        node.command = [*HEADRACE_COMMAND, role, *arguments]
        for name in ("inputs", "output"):
            (node.directory / name).symlink_to(self.directory / name)
        if self._store_endpoint:
            node.environment["AWS_ENDPOINT_URL"] = self._store_endpoint
        if self._is_proxied:
            node.command = [sys.executable, "-m", "tests.support.proxied_node", role, *arguments]
            self._add_routes(node)
        self.nodes.append(node)
        return node

    def _add_routes(self, node):
        if self._store_endpoint:
            address = self._start_proxy(node, STORE, self._store_endpoint.removeprefix("http://"))
            node.environment["AWS_ENDPOINT_URL"] = f"http://{address}"
        for other in self.nodes:
            for source, target in ((node, other), (other, node)):
                routes = self._routes[source]
                routes[target.address] = self._start_proxy(source, target, target.address)
                source.write_file("routes.json", json.dumps(routes))

    def _start_proxy(self, source, target, target_address):
        directions = self._directions[source, target], self._directions[target, source]
        return self._close_at_exit(TcpProxy(target_address, *directions)).address
