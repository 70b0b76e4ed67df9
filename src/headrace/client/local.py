"""A coordinator and workers on this machine, one process each."""

import contextlib
import logging
import os
import secrets
import site
import socket
import sys
import sysconfig
from collections import Counter
from collections.abc import Mapping, Sequence
from pathlib import Path
from typing import Literal, Self

from headrace.client import machine
from headrace.client.client import Client
from headrace.client.job import Job
from headrace.client.process import NodeProcess, stop_processes
from headrace.client.workers import start_workers
from headrace.errors import ConfigurationError, JobFailedError, StorageError
from headrace.pipeline.stage import validate_count, validate_resources
from headrace.protocol.messages.job import JobSpec, StageSpec
from headrace.protocol.transport.address import DEFAULT_HOST, format_address, parse_address
from headrace.protocol.transport.security import TOKEN_VARIABLE, Security
from headrace.storage.backends.local import create_directory
from headrace.units import parse_size
from headrace.worker.runtime.options import WorkerOptions

logger = logging.getLogger(__name__)

_WILDCARD_TO_LOOPBACK = {"0.0.0.0": "127.0.0.1", "::": "::1"}


class LocalCluster:
    """Starts a cluster and waits until its workers have connected. Use it as a context manager.

    Args:
        workers: The number of workers.
        memory: Each worker's budget, such as "2GiB". Default: together, half of the machine's or
            container's memory.
        cpus: Each worker's CPU count. Default: together, all that this process may use.
        resources: What each worker offers, such as {"model": 2}. With "gpu", each worker gets
            devices of its own.
        listen: The coordinator's address. Default: a free port on loopback.
        token: The cluster token. Default: a random one.
        use_tls, memory_enforcement, scratch, scratch_limit: As the options of `headrace worker`.
        show_logs: Send the logs of the coordinator and the workers to stderr.

    Raises:
        ConfigurationError: An option is invalid, or a process exited while starting.
    """

    def __init__(
        self,
        workers: int = 1,
        *,
        memory: str | int | None = None,
        cpus: int | None = None,
        resources: Mapping[str, int] | None = None,
        listen: str = f"{DEFAULT_HOST}:0",
        token: str | None = None,
        use_tls: bool = True,
        memory_enforcement: Literal["gate", "poll"] = "gate",
        scratch: str | os.PathLike[str] | None = None,
        scratch_limit: str | int | None = None,
        show_logs: bool = False,
    ) -> None:
        workers = validate_count("workers", workers)
        if memory is None:
            memory = machine.compute_memory_budget(machine.LOCAL_MEMORY_SHARE / workers)
        if cpus is None:
            cpus = max(1, machine.detect_cpu_count() // workers)
        resources = validate_resources(resources)
        if workers * parse_size(memory) > machine.detect_memory_bytes():
            logger.warning("the budgets exceed the memory of this machine or container")

        self.token = token or secrets.token_hex(32)
        self._processes: list[NodeProcess] = []
        self._has_started = False
        with contextlib.ExitStack() as cleanup:
            host, port = parse_address(listen)
            port = cleanup.enter_context(_reserve_port(host, port)).getsockname()[1]
            self.address = format_address(_WILDCARD_TO_LOOPBACK.get(host, host), port)
            self.client: Client = _LocalClient(
                self.address, token=self.token, use_tls=use_tls, health_check=self.check_health
            )
            worker_options = WorkerOptions(
                coordinator_address=self.address,
                security=Security(self.token, use_tls),
                memory_bytes=parse_size(memory),
                cpu_count=validate_count("cpus", cpus),
                resources=dict(resources),
                memory_enforcement=memory_enforcement,
                scratch_directory=None if scratch is None else Path(scratch),
                scratch_limit_bytes=None if scratch_limit is None else parse_size(scratch_limit),
            )
            arguments = ["coordinator", f"--listen={format_address(host, port)}"]
            arguments += [] if use_tls else ["--no-tls"]
            environment = _build_environment(self.token, show_logs)
            cleanup.callback(stop_processes, self._processes)
            self._processes.append(NodeProcess(arguments, environment, show_logs=show_logs))
            self._processes.extend(
                start_workers([worker_options] * workers, environment, show_logs=show_logs)
            )
            self.client.wait_for_workers(workers)
            self._has_started = True
            self._cleanup = cleanup.pop_all()

    def __enter__(self) -> Self:
        return self

    def __exit__(self, *_: object) -> None:
        self.close()

    @property
    def process_ids(self) -> list[int]:
        """The id of the coordinator's process, then that of each worker's supervisor."""
        return [process.popen.pid for process in self._processes]

    def check_health(self) -> None:
        """Raise `JobFailedError` if the coordinator or all workers have exited."""
        if not self._processes:
            raise JobFailedError("the local cluster is closed")
        exits = [process.describe_exit() for process in self._processes]
        if not self._has_started and any(exits):
            raise ConfigurationError(next(filter(None, exits)))
        if exits[0] or all(exits[1:]):
            raise JobFailedError(exits[0] or exits[1])

    def close(self) -> None:
        """Stop all processes without waiting for jobs. Committed output stays."""
        self._cleanup.close()
        self._processes = []


class _LocalClient(Client):
    """It shares its file systems with all workers, so a directory that it creates is theirs."""

    def submit_spec(self, spec: JobSpec) -> Job:
        for path in filter(None, (stage.output_directory for stage in spec.stages)):
            try:
                create_directory(path)
            except StorageError as error:
                raise ConfigurationError(f"store_files cannot use its directory: {error}") from None
        return super().submit_spec(spec)


def compute_required_resources(
    stages: Sequence[StageSpec], overrides: Mapping[str, int] | None = None
) -> dict[str, int]:
    """Return the resources for one executor of each of `stages`, raised to `overrides`."""
    resources = sum((Counter(stage.resources) for stage in stages), Counter[str]())
    for name, count in validate_resources(overrides).items():
        if count < resources[name]:
            raise ConfigurationError(
                f"resources[{name!r}] is {count}, but the stages need {resources[name]} together"
            )
        resources[name] = count
    return dict(resources)


def _reserve_port(host: str, port: int) -> socket.socket:
    """Bind a port without listening, so that workers can start before the coordinator has.

    SO_REUSEADDR lets the coordinator bind it too, and the kernel assigns it to no other socket.
    """
    sock = socket.socket(socket.AF_INET6 if ":" in host else socket.AF_INET)
    try:
        sock.setsockopt(socket.SOL_SOCKET, socket.SO_REUSEADDR, 1)
        sock.bind((host, port))
    except OSError as error:
        sock.close()
        address = format_address(host, port)
        raise ConfigurationError(f"cannot listen on {address}: {error.strerror}") from None
    return sock


def _build_environment(token: str, show_logs: bool) -> dict[str, str]:
    """Return an environment in which executors import what this process can import."""
    # This interpreter's own libraries would break any other Python that a stage starts.
    libraries = (sysconfig.get_path("stdlib"), site.getusersitepackages(), *site.getsitepackages())
    paths = [os.path.abspath(path) for path in map(str, sys.path) if not path.startswith(libraries)]
    return {
        "HEADRACE_LOG_LEVEL": "info" if show_logs else "warning",
        **os.environ,
        TOKEN_VARIABLE: token,
        "PYTHONPATH": os.pathsep.join(filter(os.path.exists, paths)),
    }
