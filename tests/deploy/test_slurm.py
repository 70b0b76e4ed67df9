"""The Slurm scripts on a real Slurm of two nodes.

Slurm runs as `nobody` in a network namespace that has only loopback. So it needs no authentication,
and cannot change a cgroup. Creating the namespace needs root.
"""

import os
import pwd
import re
import shutil
import subprocess
import sys
import tempfile
from pathlib import Path

import polars
import psutil
import pytest

from tests.support.commands import build_environment
from tests.support.node_processes import wait_until

pytestmark = [pytest.mark.slow, pytest.mark.timeout(600)]

SCRIPT_DIRECTORY = Path(__file__).parents[2] / "deploy/slurm"
INPUT_COUNT = 400
ALLOCATION_OPTIONS = ("--cpus-per-task=1", "--mem=1G", "--time=2")
CONFIGURATION = """
ClusterName=test
SlurmctldHost=localhost
SlurmUser=nobody
SlurmdUser=nobody
AuthType=auth/none
CredType=cred/none
ProctrackType=proctrack/linuxproc
TaskPlugin=task/none
JobAcctGatherType=jobacct_gather/none
SelectType=select/cons_tres
SelectTypeParameters=CR_CPU_Memory
SlurmdParameters=config_overrides
MailProg=/bin/true
StateSaveLocation={directory}/controller
SlurmctldPidFile={directory}/controller.pid
SlurmdPidFile={directory}/%n.pid
SlurmdSpoolDir={directory}/%n
NodeName=node[1-2] NodeHostname=localhost Port=[17001-17002] CPUs=1 RealMemory=2000
PartitionName=main Nodes=ALL Default=YES
"""
# A call takes long enough that a drain has started inputs to finish.
PIPELINE = f"""
import os, time
import headrace as hr

def record_call(row):
    with open("calls", "a") as file:
        print(row["item"], file=file)
    time.sleep(0 if os.path.exists("is_fast") else 5)
    return {{"value": row["item"]}}

items = hr.from_items(list(range({INPUT_COUNT})))
pipeline = items.map(record_call).write_delta("table", volatile_files=[os.getcwd()])
"""


class SlurmCluster:
    def __init__(self, directory):
        self.directory = directory
        user = pwd.getpwnam("nobody")
        shutil.copytree(SCRIPT_DIRECTORY, directory, dirs_exist_ok=True)
        (directory / "slurm.conf").write_text(CONFIGURATION.format(directory=directory))
        (directory / "pipeline.py").write_text(PIPELINE)
        os.chown(directory, user.pw_uid, user.pw_gid)
        self._environment = build_environment(
            SLURM_CONF=str(directory / "slurm.conf"),
            PATH=f"{Path(sys.executable).parent}:/usr/sbin:/usr/bin",
            HOME=str(directory),
            HEADRACE_TOKEN="token-of-the-slurm-test",
            HEADRACE_ADDRESS="localhost:7400",
        )
        # With only 127.0.0.1, `AI_ADDRCONFIG` makes every lookup fail.
        setup = "hostname localhost && ip link set lo up && ip address add 127.0.0.2/8 dev lo"
        setup += " && echo && exec sleep infinity"
        command = ["unshare", "--net", "--uts", "sh", "-c", setup]
        holder = psutil.Popen(command, stdout=subprocess.PIPE)
        self._processes = [holder]
        self.has_namespace = bool(holder.stdout.readline())
        self._prefix = ["nsenter", f"--target={holder.pid}", "--net", "--uts"]
        self._prefix += [f"--setuid={user.pw_uid}", f"--setgid={user.pw_gid}"]

    def start_process(self, *command):
        with (self.directory / "daemons.log").open("ab") as log:
            options = {"cwd": self.directory, "env": self._environment, "stdout": log}
            self._processes.append(psutil.Popen([*self._prefix, *command], **options, stderr=log))

    def run_command(self, *command, check=True):
        options = {"cwd": self.directory, "env": self._environment, "text": True}
        result = subprocess.run([*self._prefix, *command], capture_output=True, **options)
        assert not (check and result.returncode), result.stderr
        return result.stdout.strip()

    def list_job_states(self):
        return self.run_command("squeue", "--states=all", "--noheader", "--format=%T").split()

    def read_values(self):
        return sorted(polars.read_delta(self.directory / "table")["value"])

    def read_calls(self):
        return sorted(map(int, (self.directory / "calls").read_text().split()))

    def close(self):
        if len(self._processes) > 1:
            self.run_command("scancel", "--me", check=False)
            wait_until(lambda: not self.run_command("squeue", "--noheader", check=False))
        for process in reversed(self._processes):
            process.terminate()
            process.wait()


@pytest.fixture
def slurm():
    if not shutil.which("slurmd", path="/usr/sbin") or os.geteuid():
        pytest.skip("needs root and the system packages slurmctld, slurmd and slurm-client")
    with tempfile.TemporaryDirectory() as directory:  # `nobody` cannot enter `tmp_path`.
        cluster = SlurmCluster(Path(directory))
        try:
            if not (
                cluster.has_namespace and cluster.run_command("headrace", "--help", check=False)
            ):
                pytest.skip("needs a network namespace, and a Python that `nobody` may run")
            cluster.start_process("slurmctld", "-D")
            for name in ("node1", "node2"):
                cluster.start_process("slurmd", "-D", "-N", name)
            wait_until(lambda: cluster.run_command("sinfo", "-ho%T", check=False) == "idle")
            yield cluster
        finally:
            for path in [*cluster.directory.glob("*.log"), *cluster.directory.glob("*.out")]:
                print(path.name, path.read_text()[-6000:], sep="\n")
            cluster.close()


def test_allocation_drains_before_its_time_limit_and_resumes(slurm):
    command = ["sbatch", "--parsable", "--nodes=2", *ALLOCATION_OPTIONS, "run.sbatch"]
    job_id = slurm.run_command(*command, "pipeline.py")

    wait_until(lambda: "Restarts=1" in slurm.run_command("scontrol", "show", "job", job_id), 180)
    assert 0 < len(slurm.read_values()) < INPUT_COUNT
    assert sorted(set(slurm.read_calls())) == slurm.read_values()
    assert len(slurm.read_calls()) <= len(slurm.read_values()) + 2  # The check of each worker.
    (slurm.directory / "is_fast").touch()
    wait_until(lambda: slurm.list_job_states() == ["PENDING"])
    # Slurm would wait two minutes. It refuses a start within the second of the job's revocation.
    slurm.run_command("scontrol", "update", f"JobId={job_id}", "StartTime=now+5")
    wait_until(lambda: slurm.list_job_states() == ["COMPLETED"])

    assert slurm.read_values() == list(range(INPUT_COUNT))
    output = (slurm.directory / f"slurm-{job_id}.out").read_text()
    assert "TIME LIMIT" not in output
    assert "lost the connection to the worker" not in output


def test_allocation_that_finishes_no_input_is_not_queued_again(slurm):
    source = PIPELINE.replace("map(record_call)", "map(record_call, resources={'model': 1})")
    (slurm.directory / "pipeline.py").write_text(source)
    (slurm.directory / "is_fast").touch()
    command = ["sbatch", "--parsable", *ALLOCATION_OPTIONS, "run.sbatch", "pipeline.py"]

    job_id = slurm.run_command(*command)
    wait_until(lambda: slurm.list_job_states() == ["FAILED"], 180)
    assert "No input has finished" in (slurm.directory / f"slurm-{job_id}.out").read_text()

    slurm.run_command("env", "HEADRACE_WORKER_OPTIONS=--resource=model=1", *command)
    wait_until(lambda: "COMPLETED" in slurm.list_job_states())
    assert slurm.read_values() == list(range(INPUT_COUNT))


def test_scaled_workers_drain_before_their_time_limit_and_are_replaced(slurm):
    def scale_workers():
        slurm.run_command("./scale-workers", "cpu", "1", *ALLOCATION_OPTIONS)
        return slurm.list_job_states()

    slurm.start_process("headrace", "coordinator", "--listen=localhost:7400")
    wait_until(lambda: slurm.run_command("headrace", "status", check=False))
    assert scale_workers() == []
    job_id = slurm.run_command("headrace", "run", "--detach", "pipeline.py")

    wait_until(lambda: "COMPLETED" in scale_workers(), 180)
    (slurm.directory / "is_fast").touch()
    assert len(scale_workers()) == 2
    events = slurm.run_command("headrace", "logs", "--follow", job_id)

    assert slurm.read_values() == list(range(INPUT_COUNT))
    assert re.findall("worker drained|lost the connection", events) == ["worker drained"]
    assert len(scale_workers()) == 2
