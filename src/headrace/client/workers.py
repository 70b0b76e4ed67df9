"""Starts several workers on this machine, for a local cluster or for `worker --split`."""

import contextlib
import os
from collections.abc import Iterator, Mapping, Sequence

from headrace.client import machine
from headrace.client.process import NodeProcess
from headrace.worker.runtime.options import WorkerOptions


def start_workers(
    workers: Sequence[WorkerOptions],
    environment: Mapping[str, str],
    *,
    show_logs: bool,
    is_attached: bool = False,
) -> Iterator[NodeProcess]:
    """Start and yield a process for each of `workers`, with GPUs of its own.

    `environment` must hold the token. The other arguments are those of `NodeProcess`.

    Raises:
        ConfigurationError: The workers offer more GPUs than exist. No process was started.
    """
    gpu_counts = [options.resources.get("gpu", 0) for options in workers]
    free_gpus = machine.select_gpus(sum(gpu_counts))
    for options, gpu_count in zip(workers, gpu_counts, strict=True):
        gpus, free_gpus = free_gpus[:gpu_count], free_gpus[gpu_count:]
        variables = {"CUDA_VISIBLE_DEVICES": ",".join(gpus)} if gpus else {}
        with _pin_thread(options.cpu_ids):
            process = NodeProcess(
                _build_arguments(options),
                {**environment, **variables},
                show_logs=show_logs,
                is_attached=is_attached,
                pass_fds=[] if options.idle_clock_fd is None else [options.idle_clock_fd],
            )
        yield process


def _build_arguments(options: WorkerOptions) -> list[str]:
    values = {
        "coordinator": options.coordinator_address,
        "memory": options.memory_bytes,
        "cpus": options.cpu_count,
        "stages": options.stage_names and ",".join(options.stage_names),
        "listen": options.listen_address,
        "drain-timeout": options.drain_timeout_s,
        "idle-timeout": options.idle_timeout_s,
        "idle-clock-fd": options.idle_clock_fd,
        "memory-enforcement": options.memory_enforcement,
        "scratch": options.scratch_directory,
        "scratch-limit": options.scratch_limit_bytes,
    }
    return [
        "worker",
        *(f"--{name}={value}" for name, value in values.items() if value is not None),
        *(f"--resource={name}={count}" for name, count in options.resources.items()),
        *([] if options.security.use_tls else ["--no-tls"]),
    ]


@contextlib.contextmanager
def _pin_thread(cpu_ids: Sequence[int]) -> Iterator[None]:
    """Restrict this thread to `cpu_ids`, if any. A child inherits that before it allocates."""
    if not cpu_ids:
        yield
        return
    previous_ids = os.sched_getaffinity(0)
    os.sched_setaffinity(0, cpu_ids)
    try:
        yield
    finally:
        os.sched_setaffinity(0, previous_ids)
