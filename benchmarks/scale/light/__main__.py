"""Run the archive job on light workers, with a real coordinator, a standby, TLS and MinIO."""

import argparse
import json
import os
import secrets
import shutil
import signal
import socket
import sys
import tempfile
import time
from contextlib import ExitStack, closing
from pathlib import Path

import numpy as np
import psutil

import headrace
from benchmarks.scale.light import job as light_job
from benchmarks.scale.light.worker import CORE_COUNT, WorkerLog
from benchmarks.scale.metrics import compute_percentiles, round_figures
from headrace.protocol.transport.security import FORCE_TLS_VARIABLE, TOKEN_VARIABLE
from headrace.storage.store import open_store
from tests.support.minio_server import MinioServer

# A third of them is lost.
HOST_COUNT = 6
_INTERVAL_S = 10
# As a Prometheus server does.
_CLUSTER_STATUS_INTERVAL_S = 15
_FAULT_WINDOW_S = _FILE_WINDOW_S = 60


class Cluster:
    """Two coordinators, and the processes that host the light workers."""

    def __init__(self, root_uri: str, directory: Path, stack: ExitStack, has_noise: bool) -> None:
        self._directory, self._stack = directory, stack
        self._host_options = ["--noise"] if has_noise else []
        self.hosts: dict[psutil.Popen, Path] = {}
        self.coordinators, addresses = [], []
        for _ in range(2):
            with socket.create_server(("127.0.0.1", 0)) as reservation:
                addresses.append(f"127.0.0.1:{reservation.getsockname()[1]}")
            arguments = [f"--listen={addresses[-1]}", f"--state={root_uri}/state", "--standby"]
            self.coordinators.append(self._start_process("headrace", "coordinator", *arguments))
            headrace.Client(addresses[0], connect_timeout_s=60).get_cluster_status()
        self.address = ",".join(addresses)

    def start_hosts(self, host_count: int, worker_count: int) -> None:
        for _ in range(host_count):
            path = self._directory / f"{secrets.token_hex(4)}.json"
            arguments = (self.address, str(worker_count), str(path), *self._host_options)
            self.hosts[self._start_process("benchmarks.scale.light.host", *arguments)] = path

    def lose_hosts(self, host_count: int, signal_number: int) -> None:
        """The first host always survives, so that its workers show the effect on the others."""
        for host in list(self.hosts)[1 : 1 + host_count]:
            host.send_signal(signal_number)
            del self.hosts[host]

    def suspend_active_coordinator(self) -> None:
        max(self.coordinators, key=psutil.Process.num_fds).suspend()

    def measure_cpu_time(self) -> float:
        """Return the coordinators' CPU seconds, with those of their background processes."""
        return sum(sum(process.cpu_times()[:4]) for process in self.coordinators)

    def collect_logs(self) -> list[WorkerLog]:
        for host in self.hosts:
            host.send_signal(signal.SIGINT)
        psutil.wait_procs(list(self.hosts))
        texts = (path.read_text() for path in self.hosts.values())
        return [WorkerLog(**fields) for text in texts for fields in json.loads(text)]

    def _start_process(self, *arguments: str) -> psutil.Popen:
        with (self._directory / f"{arguments[0]}.log").open("ab") as log:
            process = psutil.Popen([sys.executable, "-m", *arguments], stderr=log)
        self._stack.callback(lambda: process.poll() is None and (process.kill(), process.wait()))
        return process


def monitor_job(cluster: Cluster, client: headrace.Client, job, options) -> tuple[dict, dict]:
    """Inject the faults that are due. Return the figures, and the Unix time of each fault."""
    start_s, lost_count = time.time(), HOST_COUNT // 3
    loss_signal = signal.SIGKILL if options.resets_connections else signal.SIGSTOP
    actions = {
        "takeover": (options.takeover_at_s, cluster.suspend_active_coordinator),
        "cancellation": (options.duration_s, job.cancel),
    }
    for index in range(options.loss_count):
        loss_s, suffix = options.loss_at_s + index * options.loss_interval_s, index or ""
        actions[f"loss{suffix}"] = (loss_s, lambda: cluster.lose_hosts(lost_count, loss_signal))
        actions[f"replacement{suffix}"] = (
            loss_s + options.replacement_delay_s,
            lambda: cluster.start_hosts(lost_count, options.workers // HOST_COUNT),
        )
    times_s, samples, latencies_s, peak_bytes = {}, [(start_s, cluster.measure_cpu_time())], [], 0
    next_status_s = start_s
    while True:
        for name, (due_s, act) in actions.items():
            if name not in times_s and time.time() >= start_s + due_s:
                times_s[name] = time.time()
                act()
        if exited := [host for host in cluster.hosts if host.poll() is not None]:
            raise RuntimeError(f"a host of light workers exited with {exited[0].returncode}")
        request_s = time.time()
        status = job.get_status()
        latencies_s.append(time.time() - request_s)
        if request_s >= next_status_s:
            next_status_s += _CLUSTER_STATUS_INTERVAL_S
            client.get_cluster_status()
        peak_bytes = max(peak_bytes, *(item.memory_info().rss for item in cluster.coordinators))
        if status.has_ended or time.time() >= samples[-1][0] + _INTERVAL_S:
            samples.append((time.time(), cluster.measure_cpu_time()))
            elapsed_s, cpu_s = np.subtract(samples[-1], samples[-2])
            progress = f"{status.committed_count} committed, {status.worker_count} workers"
            text = f"{time.time() - start_s:.0f} s: {cpu_s / elapsed_s:.2f} cores, {progress}"
            print(text, status.message, file=sys.stderr)
        if status.has_ended:
            break
        time.sleep(0.5)
    elapsed_s, cpu_s = np.diff(samples, axis=0).T
    figures = {
        "state": status.state,
        "wall_s": elapsed_s.sum(),
        "committed_count": status.committed_count,
        "coordinator_cores": cpu_s.sum() / elapsed_s.sum(),
        "coordinator_cores_timeline": list(cpu_s / elapsed_s),
        "coordinator_peak_bytes": peak_bytes,
        "status_latency_s": compute_percentiles(latencies_s),
        "event_counts": status.event_counts,
    }
    return figures, times_s | {"start": start_s}


def compute_busy_share(logs: list[WorkerLog], start_s: float, duration_s: float) -> float:
    periods_s = np.array([period for log in logs for period in log.busy_periods_s])
    busy_s = np.diff(periods_s.clip(start_s, start_s + duration_s)).sum()
    return busy_s / (duration_s * CORE_COUNT * len(logs))


def summarize_workers(logs: list[WorkerLog], times_s: dict[str, float], wall_s: float) -> dict:
    """The busy shares are those of the workers that no fault has stopped."""
    start_s = times_s["start"]
    survivors = [log for log in logs if log.start_s < start_s]
    figures = {
        "ready_s": compute_percentiles([log.ready_s - start_s for log in survivors]),
        "busy_share_timeline": [
            compute_busy_share(survivors, start_s + offset_s, _INTERVAL_S)
            for offset_s in range(0, int(wall_s) - _INTERVAL_S, _INTERVAL_S)
        ],
    }
    for name in times_s.keys() & {"loss", "takeover"}:
        share = compute_busy_share(survivors, times_s[name], _FAULT_WINDOW_S)
        figures[f"busy_share_after_{name}"] = share
    if replacements := [log for log in logs if log.start_s >= start_s]:
        delays_s = [log.ready_s - log.start_s for log in replacements if log.ready_s]
        figures["replacement_ready_s"] = compute_percentiles(delays_s or [np.nan])
        figures["unready_replacement_count"] = len(replacements) - len(delays_s)
    if takeover_s := times_s.get("takeover"):
        joins_s = [
            min((time_s for time_s in log.join_times_s if time_s > takeover_s), default=np.nan)
            for log in survivors
        ]
        figures["takeover_join_s"] = compute_percentiles(np.subtract(joins_s, takeover_s))
    figures["max_join_count"] = max(len(log.join_times_s) for log in logs)
    return figures


def summarize_table(table_uri: str, times_s: dict[str, float]) -> dict:
    store = open_store(table_uri)
    names = {uri.rpartition("/")[2] for uri in light_job.open_table(table_uri).file_uris()}
    files = (info for info in store.list_objects("_data/") if info.path.rpartition("/")[2] in names)
    uploads_s = np.sort([info.modified_s for info in files])
    counts = np.searchsorted(uploads_s, uploads_s + _FILE_WINDOW_S) - np.arange(len(uploads_s))
    entries = (info for info in store.list_objects("_delta_log/") if info.path.endswith(".json"))
    commits_s = np.sort([info.modified_s for info in entries])
    figures = {"file_count": len(names), "max_files_per_s": counts.max() / _FILE_WINDOW_S}
    if takeover_s := times_s.get("takeover"):
        # The first entry of the successor claims the table.
        figures["takeover_commit_s"] = commits_s[commits_s > takeover_s + 1][1] - takeover_s
    return figures


def run_benchmark(options: argparse.Namespace, directory: Path, stack: ExitStack) -> dict:
    minio = stack.enter_context(closing(MinioServer(shutil.which("minio"), directory)))
    os.environ |= minio.environment | {TOKEN_VARIABLE: secrets.token_hex(), FORCE_TLS_VARIABLE: "1"}
    root_uri = minio.create_bucket()
    manifest = light_job.build_manifest(options.inputs, options.max_duration_s, options.seed)
    spec = light_job.build_job_spec(root_uri, manifest)
    cluster = Cluster(root_uri, directory, stack, options.noise)
    print("coordinator pids:", *(item.pid for item in cluster.coordinators), file=sys.stderr)
    cluster.start_hosts(HOST_COUNT, options.workers // HOST_COUNT)
    client = headrace.Client(cluster.address)
    client.wait_for_workers(options.workers // HOST_COUNT * HOST_COUNT, timeout_s=120)
    figures, times_s = monitor_job(cluster, client, client.submit_spec(spec), options)
    figures |= summarize_workers(cluster.collect_logs(), times_s, figures["wall_s"])
    print(json.dumps(round_figures(figures)), file=sys.stderr)
    for name in light_job.MODEL_NAMES:
        table_uri, is_complete = f"{root_uri}/{name}", "cancellation" not in times_s
        wrong_count = light_job.count_wrong_inputs(table_uri, manifest, is_complete=is_complete)
        figures[name] = summarize_table(table_uri, times_s) | {"wrong_input_count": wrong_count}
    return figures


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--workers", type=int, default=3000)
    parser.add_argument("--inputs", type=int, default=8_000_000)
    parser.add_argument("--max-duration-s", type=float, default=18_000, help="of one video")
    parser.add_argument("--duration-s", type=float, default=np.inf, help="then cancel the job")
    parser.add_argument("--loss-at-s", type=float, default=np.inf, help="of a third of the workers")
    parser.add_argument("--loss-count", type=int, default=1)
    parser.add_argument("--loss-interval-s", type=float, default=60.0)
    parser.add_argument("--resets-connections", action="store_true", help="else they go silent")
    parser.add_argument("--replacement-delay-s", type=float, default=0.0)
    parser.add_argument("--takeover-at-s", type=float, default=np.inf)
    parser.add_argument("--noise", action="store_true", help="the files of all checks differ")
    parser.add_argument("--seed", type=int, default=secrets.randbits(31))
    parser.add_argument("--directory", type=Path, help="for the store and the logs, which remain")
    options = parser.parse_args()
    with ExitStack() as stack:
        directory = options.directory or Path(stack.enter_context(tempfile.TemporaryDirectory()))
        figures = run_benchmark(options, directory, stack)
    print(json.dumps({"seed": options.seed} | round_figures(figures)))
    sys.exit(any(figures[name]["wrong_input_count"] for name in light_job.MODEL_NAMES))


if __name__ == "__main__":
    main()
