"""The commands that start processes: `coordinator`, `worker` and `cluster`."""

import logging
import math
import os
import resource
import shlex
import signal
import tempfile
import time
from functools import partial
from pathlib import Path
from typing import Any, Literal

import click

from headrace.cli import options
from headrace.cli.dashboard import DASHBOARD_VARIABLE, dashboard_option, serve_dashboard
from headrace.client import machine
from headrace.client.process import exit_with_parent
from headrace.protocol.transport.address import ADDRESS_VARIABLE, DEFAULT_ADDRESS
from headrace.protocol.transport.security import TOKEN_VARIABLE, Security, read_token
from headrace.worker.runtime.options import DEFAULT_DRAIN_TIMEOUT_S, WorkerOptions

logger = logging.getLogger(__name__)

# The usual soft limit of 1,024 descriptors is too low for a coordinator with 1,000 workers.
_DESCRIPTOR_LIMIT = 65_536

_parent_pid_option = click.option("--parent-pid", type=int, hidden=True)
_listen_option = click.option(
    "--listen",
    metavar="HOST:PORT",
    default=DEFAULT_ADDRESS,
    show_default=True,
    help="The coordinator's address. Use 0.0.0.0 as HOST to accept other machines.",
)


@click.command("coordinator")
@_listen_option
@click.option(
    "--state",
    metavar="URI",
    help="A directory, or an s3://, gs:// or az:// prefix, for the jobs and their history. A "
    "restart or a standby resumes them.",
)
@click.option(
    "--standby",
    is_flag=True,
    help="Serve only while no other coordinator holds the lease in --state. Give it to every "
    "coordinator that shares one --state.",
)
@dashboard_option
@options.no_tls_option
@options.log_level_option
@_parent_pid_option
def start_coordinator(
    listen: str,
    state: str | None,
    standby: bool,
    dashboard: str | None,
    no_tls: bool,
    parent_pid: int | None,
) -> None:
    """Run a coordinator. It reads the cluster token from HEADRACE_TOKEN."""
    security = Security.from_environment(use_tls=not no_tls)
    _prepare_process(parent_pid)
    from headrace.coordinator.runtime.process import run_coordinator

    run_coordinator(
        listen_address=listen,
        state_uri=state,
        is_standby=standby,
        is_local=parent_pid is not None and not state,
        security=security,
        on_listening=lambda address: click.echo(f"The coordinator is listening on {address}"),
        start_dashboard=partial(serve_dashboard, dashboard, security.token) if dashboard else None,
    )


@click.command("worker")
@options.build_address_option("--coordinator")
@click.option(
    "--memory",
    metavar="SIZE",
    callback=options.convert_size,
    help="The budget of the whole process tree.  [default: 80% of the machine or container]",
)
@click.option("--cpus", type=click.IntRange(min=1), help="The CPUs to use.  [default: all]")
@options.resource_option
# A split gave nearly free stages up to 1.3 times the rate on 5 cores. The default is 1, because an
# input or a stage must fit one supervisor's share: see journal/several-supervisors.md. Raise it
# when the status names the supervisor or the writer as the limit.
@click.option(
    "--split",
    "split_count",
    type=click.IntRange(min=1),
    default=1,
    show_default=True,
    metavar="N",
    help="Run N supervisors, each with 1/N of the memory, CPUs, resources and scratch space.",
)
@click.option("--stages", metavar="NAME,...", help="Run only these stages.  [default: all]")
@click.option(
    "--listen",
    metavar="HOST:PORT",
    help="The address for other workers.  [default: any port on the route to the coordinator]",
)
@click.option(
    "--drain-timeout",
    type=float,
    default=DEFAULT_DRAIN_TIMEOUT_S,
    show_default=True,
    metavar="SECONDS",
    help="The time from SIGTERM to the exit, in which started inputs can finish.",
)
@click.option(
    "--idle-timeout",
    type=float,
    default=math.inf,
    metavar="SECONDS",
    help="Exit with code 0 after this long without work.  [default: never]",
)
@click.option("--idle-clock-fd", type=int, hidden=True)
@options.memory_enforcement_option
@options.scratch_option
@options.scratch_limit_option
@options.no_tls_option
@options.log_level_option
@_parent_pid_option
def start_worker(
    coordinator: str,
    memory: int | None,
    cpus: int | None,
    resources: dict[str, int],
    split_count: int,
    stages: str | None,
    listen: str | None,
    drain_timeout: float,
    idle_timeout: float,
    idle_clock_fd: int | None,
    memory_enforcement: Literal["gate", "poll"],
    scratch: Path | None,
    scratch_limit: int | None,
    no_tls: bool,
    parent_pid: int | None,
) -> None:
    """Run a worker. It reads the cluster token from HEADRACE_TOKEN.

    SIGTERM commits what finishes within --drain-timeout and hands back the rest. SIGINT stops the
    worker at once.
    """
    stage_names = None if stages is None else stages.replace(",", " ").split()
    if stage_names == []:
        raise click.BadParameter("expected names such as fetch,decode", param_hint="--stages")
    if memory is None:
        memory = machine.compute_memory_budget(machine.DEDICATED_MEMORY_SHARE)
    worker_options = WorkerOptions(
        coordinator_address=coordinator,
        security=Security.from_environment(use_tls=not no_tls),
        memory_bytes=memory,
        cpu_count=cpus or machine.detect_cpu_count(),
        resources=resources,
        stage_names=stage_names,
        listen_address=listen,
        memory_enforcement=memory_enforcement,
        scratch_directory=scratch,
        scratch_limit_bytes=scratch_limit,
        drain_timeout_s=drain_timeout,
        idle_timeout_s=idle_timeout,
        idle_clock_fd=idle_clock_fd,
    )
    if memory > machine.detect_memory_bytes():
        logger.warning("--memory exceeds the memory of this machine or container")
    _prepare_process(parent_pid)
    if split_count > 1:
        from headrace.client.split import run_split_worker

        raise SystemExit(run_split_worker(worker_options, split_count))
    machine.select_gpus(resources.get("gpu", 0))
    from headrace.worker.runtime.server import run_worker

    run_worker(worker_options)


@click.command("cluster")
@click.option("--workers", type=click.IntRange(min=1), default=1, show_default=True)
@click.option(
    "--memory",
    metavar="SIZE",
    callback=options.convert_size,
    help="Each worker's budget.  [default: together, half of the machine or container]",
)
@click.option(
    "--cpus", type=click.IntRange(min=1), help="Each worker's CPUs.  [default: together, all]"
)
@options.resource_option
@_listen_option
@dashboard_option
@options.memory_enforcement_option
@options.scratch_option
@options.scratch_limit_option
@options.no_tls_option
def start_cluster(dashboard: str | None, no_tls: bool, **cluster_options: Any) -> None:
    """Run a coordinator and workers on this machine until Ctrl-C.

    Without HEADRACE_TOKEN, it generates a token and saves it in a private file.
    """
    from headrace.client.local import LocalCluster

    for signal_number in (signal.SIGINT, signal.SIGTERM):
        signal.signal(signal_number, _exit_successfully)
    if dashboard:
        os.environ[DASHBOARD_VARIABLE] = dashboard  # The coordinator's process inherits it.
    token = read_token()
    with (
        LocalCluster(token=token, use_tls=not no_tls, show_logs=True, **cluster_options) as cluster,
        tempfile.NamedTemporaryFile("w", prefix="headrace-token-") as token_file,
    ):
        exports = f"{ADDRESS_VARIABLE}={cluster.address}"
        if not token:
            print(cluster.token, file=token_file, flush=True)
            exports += f" {TOKEN_VARIABLE}=$(cat {shlex.quote(token_file.name)})"
        click.echo(f"The cluster is ready. To use it from another shell:\n  export {exports}")
        while True:
            cluster.check_health()
            time.sleep(0.5)


def _exit_successfully(*_: object) -> None:
    raise SystemExit(0)


def _prepare_process(parent_pid: int | None) -> None:
    soft_limit, hard_limit = resource.getrlimit(resource.RLIMIT_NOFILE)
    soft_limit = max(soft_limit, min(hard_limit, _DESCRIPTOR_LIMIT))
    resource.setrlimit(resource.RLIMIT_NOFILE, (soft_limit, hard_limit))
    if parent_pid is not None:
        exit_with_parent(parent_pid)
