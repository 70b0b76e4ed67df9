"""Runs the promise check with seeded faults on one machine. Needs root, nft and minio.

\b
unshare --net --pid --fork --mount-proc python -m benchmarks.promise_check.single_machine ...

Each node has its own network namespace, and none has a route to any other network. The PID
namespace shortens the process list that each memory sample reads.
"""

import contextlib
import os
import random
import signal
import socket
import subprocess
import sys
import time
from collections.abc import Iterator
from pathlib import Path

import click
import psutil

from benchmarks.promise_check.events import append_event
from benchmarks.promise_check.scenarios import WORKLOADS
from benchmarks.promise_check.service import THROTTLE_FILE_NAME, URL_VARIABLE
from benchmarks.promise_check.stages import OUTAGE_FILE_NAME

_BUDGET_MIB = 640
_ROOT_URI = "s3://check/run"
_MODULE = ("-m", "benchmarks.promise_check")
_SUBNET = "192.0.2"
_HOST_ADDRESS = f"{_SUBNET}.1"
_STORE_INDEX = 2
_COORDINATOR_INDEXES = (3, 4)
_ENVIRONMENT = {
    "AWS_ENDPOINT_URL": f"http://{_SUBNET}.{_STORE_INDEX}:9000",
    "AWS_ACCESS_KEY_ID": "dummy-access-key",
    "AWS_SECRET_ACCESS_KEY": "dummy-secret-key",
    "AWS_REGION": "us-east-1",
    "AWS_ALLOW_HTTP": "true",
    "AWS_EC2_METADATA_DISABLED": "true",
    "MINIO_ROOT_USER": "dummy-access-key",
    "MINIO_ROOT_PASSWORD": "dummy-secret-key",
    "MINIO_BROWSER": "off",
    "MINIO_UPDATE": "off",
    "HEADRACE_TOKEN": "promise-check-dummy-token",
    "HEADRACE_ADDRESS": ",".join(f"{_SUBNET}.{index}:7400" for index in _COORDINATOR_INDEXES),
}
_PARTITION_HOOKS = {"partition": ("input", "output"), "one-way": ("output",)}
_DEFAULT_FAULTS = (
    "kill:worker,kill:workers,pause:worker,terminate:worker,partition:worker,one-way:worker,"
    "kill:active,pause:active,partition:active,one-way:active,pause:store,outage:workers"
)


class Node:
    """A process tree in its own network namespace, with a record directory."""

    def __init__(self, directory: Path, index: int) -> None:
        self.directory = directory
        self.address = f"{_SUBNET}.{index}"
        directory.mkdir()
        self._holder = subprocess.Popen(
            ["unshare", "--net", "sh", "-c", "echo; exec sleep infinity"], stdout=subprocess.PIPE
        )
        self._holder.stdout.readline()
        self._prefix = ["nsenter", f"--target={self._holder.pid}", "--net"]
        configure_links(
            f"link add node{index} type veth peer eth0 netns {self._holder.pid}",
            f"link set node{index} master bridge0 up",
        )
        commands = ("link set lo up", f"address add {self.address}/24 dev eth0", "link set eth0 up")
        configure_links(*commands, prefix=self._prefix)

    def start_command(self, *command: str) -> None:
        self._process = psutil.Process(start_process(self.directory, *self._prefix, *command).pid)

    def start_monitor(self, *arguments: str) -> None:
        self.start_command(
            sys.executable, *_MODULE, "monitor", str(self.directory), "--", *arguments
        )

    def is_listening(self, port: int) -> bool:
        with socket.socket() as connection:
            connection.settimeout(1)
            return connection.connect_ex((self.address, port)) == 0

    @contextlib.contextmanager
    def inject_fault(self, action: str) -> Iterator[None]:
        """Apply `action` until the context ends. The monitor restarts what a signal has ended."""
        children = self._process.children(recursive=True)
        with contextlib.ExitStack() as stack:
            if action == "kill":
                send_signal(children, signal.SIGKILL)
            elif action == "terminate":
                send_signal(self._process.children(), signal.SIGTERM)
            elif action == "pause":
                send_signal([self._process, *children], signal.SIGSTOP)
                stack.callback(send_signal, [self._process, *children], signal.SIGCONT)
            elif action in _PARTITION_HOOKS:
                chains = "".join(
                    f"chain on_{hook} {{ type filter hook {hook} priority 0; "
                    f'{hook[0]}ifname "eth0" drop; }}; '
                    for hook in _PARTITION_HOOKS[action]
                )
                subprocess.check_call([*self._prefix, "nft", f"table inet fault {{ {chains} }}"])
                stack.callback(subprocess.check_call, [*self._prefix, "nft", "flush ruleset"])
            else:
                path = (
                    self.directory
                    / {"outage": OUTAGE_FILE_NAME, "throttle": THROTTLE_FILE_NAME}[action]
                )
                path.touch()
                stack.callback(path.unlink)
            yield


def configure_links(*commands: str, prefix: list[str] | None = None) -> None:
    for command in commands:
        subprocess.check_call([*(prefix or []), "ip", *command.split()])


def start_process(directory: Path, *command: str) -> subprocess.Popen:
    with (directory / "output.log").open("a") as log:
        return subprocess.Popen(command, stdout=log, stderr=log)


def send_signal(processes: list[psutil.Process], signal_number: int) -> None:
    for process in processes:
        with contextlib.suppress(psutil.NoSuchProcess):
            if process.is_running():  # psutil would signal the reused pid of an exited process.
                process.send_signal(signal_number)


def start_nodes(directory: Path) -> dict[str, list[Node]]:
    """Start a store, a service, two coordinators and four workers, of which two are specialized."""
    configure_links(
        "link set lo up",
        "link add bridge0 type bridge",
        f"address add {_HOST_ADDRESS}/24 dev bridge0",
        "link set bridge0 up",
    )
    store = Node(directory / "store", _STORE_INDEX)
    store.start_command("minio", "server", "--quiet", str(store.directory / "data"))
    while not store.is_listening(9000):
        time.sleep(0.1)
    service = Node(directory / "service", 5)
    os.environ[URL_VARIABLE] = f"http://{service.address}:8000"
    service.start_command(sys.executable, *_MODULE, "serve", str(service.directory), "--port=8000")
    return {
        "store": [store],
        "service": [service],
        "coordinator": [
            Node(directory / f"coordinator-{each}", each) for each in _COORDINATOR_INDEXES
        ],
        "worker": [Node(directory / f"worker-{index}", index) for index in range(10, 14)],
    }


def start_cluster(nodes: dict[str, list[Node]], workload: str) -> None:
    for node in nodes["coordinator"]:
        node.start_monitor(
            "coordinator", "--listen=0.0.0.0:7400", "--state=s3://check/state", "--standby"
        )
    first_stages, last_stages = "fetch,decode,select,resize", "embed,write"
    if workload == "ordered":
        first_stages, last_stages = f"{first_stages},count", f"{last_stages},window,hash"
    elif workload == "service":
        first_stages += ",call"
    model = ("--resource", "model=1")
    roles = (model, model, ("--stages", first_stages), ("--stages", last_stages, *model))
    for node, role in zip(nodes["worker"], roles, strict=True):
        node.start_monitor("worker", f"--memory={_BUDGET_MIB}MiB", "--cpus=2", *role)


def select_nodes(nodes: dict[str, list[Node]], target: str, generator: random.Random) -> list[Node]:
    if target == "active":
        return [node for node in nodes["coordinator"] if node.is_listening(7400)]
    if target == "workers":
        return generator.sample(nodes["worker"], generator.choice([3, 4, 4]))
    return [generator.choice(nodes[target])]


def inject_faults(
    nodes: dict[str, list[Node]], faults: list[str], seed: int, client: subprocess.Popen, path: Path
) -> None:
    """Inject `faults` in a shuffled order, repeatedly, until `client` exits."""
    generator = random.Random(seed)
    while faults:
        for fault in generator.sample(faults, len(faults)):
            with contextlib.suppress(subprocess.TimeoutExpired):
                client.wait(generator.uniform(6, 14))
                return
            action, target = fault.split(":")
            targets = select_nodes(nodes, target, generator)
            duration_s = 0 if action in ("kill", "terminate") else generator.uniform(4, 15)
            names = [node.directory.name for node in targets]
            append_event(path, "fault", action=action, nodes=names, duration_s=duration_s)
            with contextlib.ExitStack() as stack:
                for node in targets:
                    stack.enter_context(node.inject_fault(action))
                time.sleep(duration_s)


@click.command(help=__doc__)
@click.argument("directory", type=click.Path(path_type=Path, resolve_path=True))
@click.option("--seed", type=int, required=True)
@click.option("--input-count", type=int, required=True)
@click.option("--workload", type=click.Choice(WORKLOADS), default="clips")
@click.option("--faults", default=_DEFAULT_FAULTS, help="ACTION:TARGET,...", show_default=True)
@click.option("--released-python", help="For a migration, the Python of the earlier release.")
def run_check(
    directory: Path, seed: int, input_count: int, workload: str, faults: str, released_python: str
) -> None:
    if [name for _, name in socket.if_nameindex()] != ["lo"]:
        raise click.UsageError("run this command in a new network namespace, with `unshare --net`")
    directory.mkdir(parents=True)
    os.environ.update(_ENVIRONMENT)
    options = (f"--seed={seed}", f"--input-count={input_count}", f"--workload={workload}")
    arguments = (_ROOT_URI, str(directory), *options)
    command = (sys.executable, *_MODULE)
    try:
        nodes = start_nodes(directory)
        subprocess.check_call([*command, "prepare", _ROOT_URI, *options])
        start_cluster(nodes, workload)
        reader = start_process(directory, *command, "read", *arguments)
        if workload == "migration":
            subprocess.check_call([released_python, *_MODULE, "submit", *arguments, "--first-step"])
        client = start_process(directory, *command, "submit", *arguments, "--worker-count=4")
        fault_names = [name for name in faults.split(",") if name]
        inject_faults(nodes, fault_names, seed, client, directory / "faults.jsonl")
        client.wait()
        reader.wait()
    finally:
        send_signal(psutil.Process().children(recursive=True), signal.SIGKILL)
    budget = f"--budget-mib={_BUDGET_MIB}"
    sys.exit(subprocess.call([*command, "check", str(directory), *options, budget]))


if __name__ == "__main__":
    run_check()
