"""One machine of workers: measures its bare decoders, runs the workers and samples its time."""

import contextlib
import os
import signal
import subprocess
import sys
import threading
import time
from collections import Counter
from pathlib import Path

import psutil

from benchmarks.archive.bare import BareDecoders, decode_with_headrace, decode_with_pyav
from benchmarks.archive.job import MODEL_NAMES, read_model_logs
from benchmarks.archive.losses import NOTICE_S
from benchmarks.harness.cpu import CpuAccount
from benchmarks.harness.memory import list_process_tree, read_tree_bytes
from benchmarks.time_breakdown.catalog import Catalog
from benchmarks.time_breakdown.input_server import InputServer
from benchmarks.time_breakdown.records import Records

MODEL_LOG_DIRECTORY = Path("/tmp/headrace-time-breakdown")
_MEMORY_MIB_PER_CORE = 2048
_SAMPLE_INTERVAL_S, _SAMPLES_PER_MEMORY_SAMPLE = 1.0, 10
_LOG_TAIL_BYTES = 3000


class MachineSampler(CpuAccount):
    """Records cumulative core-seconds by role and by state, and the workers' peak memory."""

    def __init__(self, root_pids: dict[str, int]) -> None:
        super().__init__(root_pids)
        self.samples: list[dict[str, float]] = []
        self.peak_bytes = 0

    def _sample_until_stopped(self) -> None:
        while not self._stopped.wait(_SAMPLE_INTERVAL_S):
            self._take_sample()
            if len(self.samples) % _SAMPLES_PER_MEMORY_SAMPLE == 0:
                sizes = map(read_tree_bytes, list(self._root_pids.values()))
                self.peak_bytes = max(self.peak_bytes, *sizes)

    def _take_sample(self) -> None:
        super()._take_sample()
        ticks = Counter(self._core_samples[-1])
        for role, user_ticks, system_ticks in self._ticks.values():
            ticks[role] += user_ticks + system_ticks
        times, network = psutil.cpu_times(percpu=True), psutil.net_io_counters(pernic=True)
        self.samples.append(
            {name: count / os.sysconf("SC_CLK_TCK") for name, count in ticks.items()}
            | {
                "time": time.time(),
                "disk": sum(times[core].iowait for core in self._cores),
                "benchmark": time.process_time(),
                "sent_bytes": max(
                    (item.bytes_sent for name, item in network.items() if name != "lo"), default=0
                ),
            }
        )


class Workers:
    """The workers of this machine, each on its own `cpu_count` cores."""

    def __init__(self, addresses: str, cpu_count: int, directory: Path) -> None:
        self.root_pids: dict[str, int] = {}
        # A collected `Popen` would reap its process.
        self._processes: list[subprocess.Popen[bytes]] = []
        self._addresses, self._cpu_count, self._directory = addresses, cpu_count, directory

    def start(self) -> None:
        cores = sorted(os.sched_getaffinity(0))
        for start in range(0, len(cores) - self._cpu_count + 1, self._cpu_count):
            name = f"worker{len(self.root_pids)}"
            command = [
                *("taskset", "-c", ",".join(map(str, cores[start : start + self._cpu_count]))),
                *(sys.executable, "-m", "headrace", "worker", f"--coordinator={self._addresses}"),
                f"--memory={_MEMORY_MIB_PER_CORE * self._cpu_count}MiB",
                *(f"--resource={model}=1" for model in MODEL_NAMES),
            ]
            with (self._directory / f"{name}.log").open("wb") as log:
                self._processes.append(subprocess.Popen(command, stdout=log, stderr=log))
            self.root_pids[name] = self._processes[-1].pid

    def drain(self, timeout_s: float) -> None:
        """Send SIGTERM, and return when all workers have exited or after `timeout_s`."""
        deadline = time.monotonic() + timeout_s
        for pid in self.root_pids.values():
            os.kill(pid, signal.SIGTERM)
        # An exited worker is not reaped, so that no other process gets its id.
        options = os.WEXITED | os.WNOHANG | os.WNOWAIT
        for pid in self.root_pids.values():
            while time.monotonic() < deadline and not os.waitid(os.P_PID, pid, options):
                time.sleep(0.05)

    def send_signal(self, signal_number: int) -> None:
        for process in [item for pid in self.root_pids.values() for item in list_process_tree(pid)]:
            with contextlib.suppress(psutil.NoSuchProcess):
                process.send_signal(signal_number)

    def read_log_tails(self) -> dict[str, str]:
        paths = {name: self._directory / f"{name}.log" for name in self.root_pids}
        return {name: path.read_text()[-_LOG_TAIL_BYTES:] for name, path in paths.items()}


def run_machine(
    catalog: Catalog,
    records: Records,
    name: str,
    addresses: str,
    cpu_count: int,
    latency_s: float,
    directory: Path,
) -> None:
    core_count = len(os.sched_getaffinity(0)) // cpu_count * cpu_count
    costs = _measure_bare_costs(catalog)
    MODEL_LOG_DIRECTORY.mkdir(exist_ok=True)
    for path in MODEL_LOG_DIRECTORY.iterdir():
        path.unlink()
    server, workers = InputServer(catalog, latency_s), Workers(addresses, cpu_count, directory)
    threading.Thread(target=server.serve_forever, daemon=True).start()
    workers.start()
    try:
        with MachineSampler(workers.root_pids) as sampler:
            records.write(
                f"machines/{name}",
                {
                    "core_count": core_count,
                    "worker_count": core_count // cpu_count,
                    "costs": costs,
                },
            )
            plan = records.wait_for("plan", interval_s=5)
            absence_times = []
            if loss := plan["losses"].get(name):
                time.sleep(max(0, loss["time"] - time.time()))
                if loss["mode"] == "notice":
                    workers.drain(NOTICE_S)
                # A stopped process keeps its connections open, as a machine that has vanished does.
                workers.send_signal(signal.SIGSTOP)
                absence_times = [time.time(), time.time() + plan["replacement_s"]]
                time.sleep(plan["replacement_s"])
                workers.start()
            records.wait_for("end", interval_s=5)
        workers.send_signal(signal.SIGKILL)
        rows, model_cpu_s = read_model_logs(MODEL_LOG_DIRECTORY)
        rows[:, 0] -= plan["start_time"]
        records.write(
            f"results/{name}",
            {
                "costs": _measure_bare_costs(catalog),
                "samples": sampler.samples,
                "requests": server.requests,
                "peak_share": sampler.peak_bytes / (_MEMORY_MIB_PER_CORE * cpu_count << 20),
                "absence_times": absence_times,
                "row_columns": rows.T.astype(int).tolist(),
                "model_cpu_s": model_cpu_s,
                "logs": workers.read_log_tails(),
            },
        )
    finally:
        workers.send_signal(signal.SIGKILL)


def _measure_bare_costs(catalog: Catalog) -> list[dict[str, float]]:
    """Return each bare decoder's core-seconds per second of video, by the encoding's name."""
    with contextlib.closing(BareDecoders(catalog.library)) as bare:
        bare.take_costs(decode_with_headrace)  # The first frames of a process are slower.
        costs = [bare.take_costs(decode) for decode in (decode_with_pyav, decode_with_headrace)]
    return [{key.name: cost for key, cost in item.items()} for item in costs]
