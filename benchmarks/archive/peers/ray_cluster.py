"""Ray nodes on loopback, each on its own cores, which are lost and replaced as in a cloud."""

import contextlib
import json
import os
import signal
import threading
import time
from collections.abc import Iterator
from concurrent.futures import ThreadPoolExecutor

import ray
from ray.cluster_utils import Cluster
from ray.core.generated.autoscaler_pb2 import DRAIN_NODE_REASON_PREEMPTION

from benchmarks.archive.losses import NOTICE_S
from benchmarks.archive.peers.stages import ArchivePeerJob
from benchmarks.harness.cores import move_to_spare_cores
from benchmarks.harness.memory import list_process_tree

_OBJECT_STORE_SHARE = 0.3
# By default, Ray needs about a minute to find a silent node.
_SYSTEM_CONFIG = {
    "health_check_initial_delay_ms": 1000,
    "health_check_period_ms": 1000,
    "health_check_timeout_ms": 2000,
    "health_check_failure_threshold": 2,
}


class RayCluster:
    """The head and the driver run on the spare cores, and are never lost."""

    def __init__(self, job: ArchivePeerJob) -> None:
        os.environ["ARROW_DEFAULT_MEMORY_POOL"] = "system"
        os.environ["RAY_TMPDIR"] = str(job.run_directory)
        move_to_spare_cores()
        self._job, self._cluster = job, Cluster(shutdown_at_exit=False)
        self._cluster.add_node(
            num_cpus=0,
            object_store_memory=1 << 30,
            include_dashboard=False,
            node_ip_address="127.0.0.1",
            _system_config=_SYSTEM_CONFIG,
        )
        self._nodes = [self._start_node(cores) for cores in job.machine_cores]
        ray.init(address=self._cluster.address, _node_ip_address="127.0.0.1")

    @contextlib.contextmanager
    def preempt_nodes(self) -> Iterator[None]:
        """Apply the job's losses meanwhile, and write the boot time of each to `boots_path`."""
        stopped, boots_s = threading.Event(), []
        future = ThreadPoolExecutor(1).submit(self._replace_nodes, stopped, boots_s)
        try:
            yield
        finally:
            stopped.set()
        if future.done():
            future.result()
        self._job.boots_path.write_text(json.dumps(boots_s))
        # The launcher kills the nodes. An orderly shutdown would wait for the stopped ones.
        os._exit(0)

    def _replace_nodes(self, stopped: threading.Event, boots_s: list[float]) -> None:
        for loss in self._job.losses:
            if stopped.wait(loss.delay_s):
                return
            index = loss.machine_index
            node = self._nodes[index]
            if loss.mode == "notice":
                deadline_ms = int(1000 * (time.time() + NOTICE_S))
                client = ray._private.worker.global_worker.gcs_client
                client.drain_node(node.node_id, DRAIN_NODE_REASON_PREEMPTION, "", deadline_ms)
                if stopped.wait(NOTICE_S):
                    return
            for infos in node.all_processes.values():
                for process in list_process_tree(infos[0].process.pid):
                    with contextlib.suppress(ProcessLookupError):
                        os.kill(process.pid, signal.SIGSTOP)
            start_time = time.monotonic()
            self._nodes[index] = self._start_node(self._job.machine_cores[index])
            boots_s.append(time.monotonic() - start_time)

    def _start_node(self, cores: list[int]):
        memory_bytes = self._job.memory_bytes // len(self._job.machine_cores)
        os.sched_setaffinity(0, cores)
        node = self._cluster.add_node(
            num_cpus=len(cores),
            resources=dict.fromkeys(self._job.model_names, 1),
            object_store_memory=int(memory_bytes * _OBJECT_STORE_SHARE),
            node_ip_address="127.0.0.1",
        )
        move_to_spare_cores()
        return node
