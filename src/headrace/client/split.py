"""`worker --split`: several supervisors that share one worker's limits, and stop together."""

import contextlib
import dataclasses
import logging
import math
import os
import signal
import time
from collections.abc import Sequence

from headrace.client import machine
from headrace.client.process import NodeProcess, stop_processes
from headrace.client.workers import start_workers
from headrace.errors import ConfigurationError
from headrace.protocol.transport.address import MAX_PORT, format_address, parse_address
from headrace.units import MIB, format_size
from headrace.worker.runtime.idle_clock import create_idle_clock_fd
from headrace.worker.runtime.options import MINIMUM_MEMORY_BYTES, WorkerOptions
from headrace.worker.runtime.scratch import compute_default_limit, create_scratch_directory

logger = logging.getLogger(__name__)

# The parent's share of the budget. It has about 22 MiB resident, and handles no rows.
PARENT_MEMORY_BYTES = 40 * MIB
_POLL_INTERVAL_S = 0.05


def split_options(
    options: WorkerOptions, split_count: int, cpu_ids: Sequence[int]
) -> list[WorkerOptions]:
    """Return the options of `split_count` supervisors that together stay within `options`.

    Each is pinned to a consecutive range of `cpu_ids`, unless those are fewer than the supervisors.
    The ranges cover all of `cpu_ids` even if `options.cpu_count` is lower, so that two workers on
    one machine do not compete for its first CPUs.

    Raises:
        ConfigurationError: The memory, the CPUs, a resource or the ports cannot be divided.
    """
    _check_split(options, split_count)
    limit_bytes = options.scratch_limit_bytes
    pinned_ids = tuple(cpu_ids) if len(cpu_ids) >= split_count else ()
    return [
        dataclasses.replace(
            options,
            memory_bytes=(options.memory_bytes - PARENT_MEMORY_BYTES) // split_count,
            cpu_count=len(_select_range(range(options.cpu_count), index, split_count)),
            cpu_ids=_select_range(pinned_ids, index, split_count),
            resources={name: count // split_count for name, count in options.resources.items()},
            listen_address=address,
            scratch_limit_bytes=limit_bytes and max(1, limit_bytes // split_count),
        )
        for index, address in enumerate(_list_addresses(options.listen_address, split_count))
    ]


def run_split_worker(options: WorkerOptions, split_count: int) -> int:
    """Run `split_count` supervisors until all have exited, and return the worker's exit code.

    SIGINT stops them at once. SIGTERM, or the exit of one for any reason, drains the others. The
    exit code is that of the first to fail, or 128 plus the signal that killed it.
    """
    received_signals: set[int] = set()
    for signal_number in (signal.SIGINT, signal.SIGTERM):
        signal.signal(signal_number, lambda number, _: received_signals.add(number))
    log_level = logging.getLevelName(logger.getEffectiveLevel())
    environment = {**os.environ, "HEADRACE_LOG_LEVEL": log_level}
    processes: list[NodeProcess] = []
    with contextlib.ExitStack() as cleanup:
        # It holds the supervisors' directories, so the files of a killed one are deleted too.
        directory = cleanup.enter_context(create_scratch_directory(options.scratch_directory))
        idle_clock_fd = create_idle_clock_fd()
        cleanup.callback(os.close, idle_clock_fd)
        options = dataclasses.replace(
            options,
            scratch_directory=directory,
            scratch_limit_bytes=options.scratch_limit_bytes or compute_default_limit(directory),
            idle_clock_fd=idle_clock_fd,
        )
        supervisors = split_options(options, split_count, machine.list_cpus_by_locality())
        budget = format_size(supervisors[0].memory_bytes)
        logger.info("starting %d supervisors, each with a budget of %s", split_count, budget)
        cleanup.callback(stop_processes, processes)
        processes.extend(start_workers(supervisors, environment, show_logs=True, is_attached=True))
        return _wait_for_supervisors(processes, received_signals, options.drain_timeout_s)


def _wait_for_supervisors(
    processes: Sequence[NodeProcess], received_signals: set[int], drain_timeout_s: float
) -> int:
    """Return the exit code after SIGINT, the last exit or the drain timeout."""
    running = [process.popen for process in processes]
    exit_code, deadline_s = 0, math.inf
    while running and time.monotonic() < deadline_s:
        time.sleep(_POLL_INTERVAL_S)
        exited = [popen for popen in running if popen.poll() is not None]
        if signal.SIGINT in received_signals:
            break
        is_draining = deadline_s < math.inf
        is_terminated = signal.SIGTERM in received_signals
        for popen in exited:
            running.remove(popen)
            code = popen.returncode
            # SIGTERM kills a supervisor that is still starting, which has nothing to drain.
            if code and not (code == -signal.SIGTERM and (is_draining or is_terminated)):
                cause = f"signal {-code}" if code < 0 else f"code {code}"
                logger.error("stopping, because supervisor %d exited with %s", popen.pid, cause)
                exit_code = exit_code or (128 - code if code < 0 else code)
        if not is_draining and (exited or is_terminated):
            deadline_s = time.monotonic() + drain_timeout_s + _POLL_INTERVAL_S
            for popen in running:
                popen.terminate()
    return exit_code


def _check_split(options: WorkerOptions, split_count: int) -> None:
    required_bytes = split_count * MINIMUM_MEMORY_BYTES + PARENT_MEMORY_BYTES
    if options.memory_bytes < required_bytes:
        raise ConfigurationError(
            f"--split {split_count} needs --memory of at least {required_bytes // MIB}MiB "
            f"({format_size(MINIMUM_MEMORY_BYTES)} per supervisor and "
            f"{format_size(PARENT_MEMORY_BYTES)} for their parent), but the budget is "
            f"{format_size(options.memory_bytes)}. Lower --split or raise --memory."
        )
    if options.cpu_count < split_count:
        raise ConfigurationError(
            f"--split {split_count} needs one CPU per supervisor, but --cpus is "
            f"{options.cpu_count}. Lower --split or raise --cpus."
        )
    for name, count in options.resources.items():
        if count % split_count:
            raise ConfigurationError(
                f"--split {split_count} does not divide --resource {name}={count}. Each supervisor "
                "gets the same number of slots, so --split must be a divisor of every count."
            )


def _list_addresses(listen_address: str | None, split_count: int) -> Sequence[str | None]:
    host, port = parse_address(listen_address) if listen_address else ("", 0)
    if port == 0:
        return [listen_address] * split_count
    if port + split_count - 1 > MAX_PORT:
        raise ConfigurationError(
            f"--split {split_count} listens on ports {port} to {port + split_count - 1}, but the "
            f"highest port is {MAX_PORT}. Give --listen a lower one."
        )
    return [format_address(host, port + index) for index in range(split_count)]


def _select_range(items: Sequence[int], index: int, range_count: int) -> Sequence[int]:
    return items[len(items) * index // range_count : len(items) * (index + 1) // range_count]
