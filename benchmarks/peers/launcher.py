"""Runs a peer with telemetry off, a private /dev/shm, and no network but loopback.

It needs root, `unshare`, `ip` and `uv`.
"""

import contextlib
import os
import pickle
import shutil
import socket
import subprocess
import sys
import time
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path

import psutil

from benchmarks.harness.cores import move_to_spare_cores
from benchmarks.harness.memory import SAMPLE_INTERVAL_S, list_process_tree, read_tree_bytes
from benchmarks.harness.trial import REPOSITORY_ROOT
from benchmarks.peers.job import PeerJob

PEER_ENGINES = ("ray", "daft")

_VENV_DIRECTORY = REPOSITORY_ROOT / "build" / "peers"
_PYTHON = _VENV_DIRECTORY / "bin" / "python"
_TIMEOUT_S = 600
_MEMORY_LIMIT_BYTES = 40 * 10**9
_NAMESPACE_SETUP = 'ip link set lo up && mount -t tmpfs tmpfs /dev/shm && exec "$@"'
_DRIVER_SOURCE = (
    "import pickle, pkgutil, sys; pkgutil.resolve_name(sys.argv[1])(pickle.load(sys.stdin.buffer))"
)
_ENVIRONMENT = {
    "RAY_USAGE_STATS_ENABLED": "0",
    "RAY_ENABLE_WINDOWS_OR_OSX_CLUSTER": "0",  # Keeps the node IP at 127.0.0.1 on Linux too.
    "DO_NOT_TRACK": "1",
    "DAFT_ANALYTICS_ENABLED": "0",
    "DAFT_PROGRESS_BAR": "0",
    "AWS_EC2_METADATA_DISABLED": "true",
    # Tuning: glibc reuses frame buffers instead of page-faulting on each allocation.
    "MALLOC_MMAP_THRESHOLD_": str(32 << 20),
    "MALLOC_TRIM_THRESHOLD_": str(256 << 20),
    "NUMPY_MADVISE_HUGEPAGE": "0",
    "OPENBLAS_NUM_THREADS": "1",
}


def install_peers() -> None:
    """Create or update the peers' virtual environment. Daft needs an older pyarrow than ours."""
    if not _PYTHON.exists():
        subprocess.run(["uv", "venv", "-q", "-p", sys.executable, _VENV_DIRECTORY], check=True)
    requirements_path = Path(__file__).with_name("requirements.txt")
    # Without precompiled bytecode, each of Ray's processes starts seconds later.
    options = ["-q", "-p", _PYTHON, "--compile-bytecode", "-r", requirements_path]
    subprocess.run(["uv", "pip", "install", *options], check=True)


def is_in_namespace() -> bool:
    """Return whether loopback is the only network of this process."""
    return [name for _, name in socket.if_nameindex()] == ["lo"]


def enter_namespace() -> None:
    """Start this program again without a network, so that peers can reach its servers."""
    os.execvp("unshare", [*_build_namespace_command(), *sys.orig_argv])


def _build_namespace_command() -> list[str]:
    options = ["--mount"] if is_in_namespace() else ["--net", "--mount"]
    return ["unshare", *options, "sh", "-c", _NAMESPACE_SETUP, "sh"]


def run_driver(entry_point: str, job: PeerJob, *, uses_own_python: bool = False) -> int:
    """Call the "module:function" `entry_point` with `job`, and return its tree's peak bytes."""
    # Without this file in HOME, Ray queries cloud metadata even with usage statistics disabled.
    (job.run_directory / "ray_bootstrap_config.yaml").write_text("{}")
    python = sys.executable if uses_own_python else _PYTHON
    command = [*_build_namespace_command(), python, "-c", _DRIVER_SOURCE, entry_point]
    environment = os.environ | _ENVIRONMENT | {"HOME": str(job.run_directory)}
    if ffmpeg_path := "spdl" in entry_point and shutil.which("ffmpeg"):
        # SPDL loads the shared libraries of an installed FFmpeg.
        environment["LD_LIBRARY_PATH"] = str(Path(ffmpeg_path).resolve().parents[1] / "lib")
    driver = subprocess.Popen(command, env=environment, stdin=subprocess.PIPE)
    with driver.stdin:
        pickle.dump(job, driver.stdin)
    with ThreadPoolExecutor(1, initializer=move_to_spare_cores) as pool:
        return pool.submit(_supervise_driver, entry_point, driver).result()


def _supervise_driver(entry_point: str, driver: subprocess.Popen[bytes]) -> int:
    deadline = time.monotonic() + _TIMEOUT_S
    processes, peak_bytes = set(), 0
    try:
        while driver.poll() is None:
            processes.update(list_process_tree(driver.pid))
            peak_bytes = max(peak_bytes, read_tree_bytes(driver.pid))
            if peak_bytes > _MEMORY_LIMIT_BYTES:
                raise MemoryError(f"{entry_point} used more than {_MEMORY_LIMIT_BYTES} bytes")
            if time.monotonic() > deadline:
                raise TimeoutError(f"{entry_point} did not finish in {_TIMEOUT_S} s")
            time.sleep(SAMPLE_INTERVAL_S)
    finally:
        for process in processes:
            with contextlib.suppress(psutil.NoSuchProcess):
                process.kill()
        psutil.wait_procs(processes, timeout=5)
    if driver.returncode:
        raise subprocess.CalledProcessError(driver.returncode, entry_point)
    return peak_bytes
