"""The Helm chart, and its KEDA rule against a real Prometheus."""

import json
import math
import subprocess
import time
from contextlib import closing, suppress
from http.client import HTTPConnection
from pathlib import Path
from urllib.parse import urlencode

import pytest
import yaml

import headrace as hr
from headrace.cli import main
from headrace.dashboard.server import derive_dashboard_key
from tests.support.node_processes import wait_until
from tests.support.programs import require_program

CHART_DIRECTORY = Path(__file__).parents[2] / "deploy/helm/headrace"
REQUIRED_VALUES = "image=headrace,state=s3://bucket/state"


def run_helm(*arguments, values=""):
    helm = require_program("helm", "the conda-forge package kubernetes-helm")
    command = [helm, *arguments, CHART_DIRECTORY, f"--set={REQUIRED_VALUES}", f"--set={values}"]
    return subprocess.run(command, capture_output=True, text=True)


def render_chart(values):
    """Return the objects by kind and name."""
    result = run_helm("template", "test", "--namespace=default", values=values)
    assert result.returncode == 0, result.stderr
    objects = filter(None, yaml.safe_load_all(result.stdout))
    return {(item["kind"], item["metadata"]["name"]): item["spec"] for item in objects}


def get_command(workload):
    return workload["template"]["spec"]["containers"][0]["command"]


def send_get_request(address, path):
    with closing(HTTPConnection(address, timeout=30)) as connection:
        connection.request("GET", path)
        return connection.getresponse().read()


class PoolScaler:
    """Applies a `ScaledObject` as KEDA does, without its delays, to processes instead of pods."""

    def __init__(self, nodes, prometheus_address, objects, name):
        self.workers = []
        self._nodes = nodes
        self._prometheus_address = prometheus_address
        self._rule = objects["ScaledObject", name]
        deployment = objects["Deployment", self._rule["scaleTargetRef"]["name"]]
        self._options = [item for item in get_command(deployment)[2:] if "scratch" not in item]

    def read_count(self):
        """Return the replica count, or None if Prometheus has no value."""
        trigger = self._rule["triggers"][0]["metadata"]
        path = f"/api/v1/query?{urlencode({'query': trigger['query']})}"
        with suppress(ConnectionError, json.JSONDecodeError):  # It is still starting.
            response = json.loads(send_get_request(self._prometheus_address, path))
            if results := response["data"]["result"]:
                (result,) = results
                count = math.ceil(float(result["value"][1]) / float(trigger["threshold"]))
                return min(max(count, self._rule["minReplicaCount"]), self._rule["maxReplicaCount"])
        return None

    def scale_pool(self):
        """Return the number of workers."""
        if (count := self.read_count()) is not None:
            while len(self.workers) < count:
                self.workers.append(self._nodes.start_worker(*self._options))
            while len(self.workers) > count:
                self.workers.pop().terminate()
        return len(self.workers)


def start_prometheus(nodes, dashboard_address):
    executable = require_program("prometheus", "the conda-forge package prometheus")
    scrape_config = {
        "job_name": "default/test",  # The Prometheus Operator names a PodMonitor's job like this.
        "scrape_interval": "1s",
        "authorization": {"credentials": derive_dashboard_key(nodes.token)},
        "static_configs": [{"targets": [dashboard_address]}],
    }
    (nodes.directory / "prometheus.yml").write_text(yaml.dump({"scrape_configs": [scrape_config]}))
    address = nodes.reserve_address()
    nodes.start_process(executable, f"--web.listen-address={address}")
    return address


def copy_slowly(row):
    time.sleep(0.2)
    return {"value": row["item"]}


def test_chart_passes_the_linter():
    result = run_helm("lint", "--strict", values="pools.gpu.offers.gpu=1")

    assert result.returncode == 0, result.stdout


def test_commands_of_all_containers_are_valid():
    objects = render_chart("pools.gpu.offers.gpu=2,pools.gpu.arguments={--stages=embed}")
    commands = [get_command(spec) for spec in objects.values() if "template" in spec]

    options = [main.get_command(None, c[1]).make_context(c[1], c[2:]).params for c in commands]

    assert [item.get("resources") for item in options] == [{}, {"gpu": 2}, None]


def test_pod_of_a_split_pool_counts_as_several_workers():
    objects = render_chart("pools.cpu.split=3")

    assert "--split=3" in get_command(objects["Deployment", "test-cpu"])
    assert objects["ScaledObject", "test-cpu"]["triggers"][0]["metadata"]["threshold"] == "3"


def test_two_pools_without_a_resource_are_refused():
    result = run_helm("template", values="pools.large.cpus=8")

    assert "the pools cpu and large offer no resource" in result.stderr


@pytest.mark.slow
@pytest.mark.parametrize("has_cpu_pool", [True, False])
def test_rule_scales_a_pool_from_and_to_zero(nodes, tmp_path, has_cpu_pool):
    values = "poolDefaults.memory=768MiB,poolDefaults.cpus=1,poolDefaults.maxReplicas=3"
    values += ",pools.model.offers.model=1" + ("" if has_cpu_pool else ",pools.cpu=null")
    objects = render_chart(values)
    dashboard_address = nodes.reserve_address()
    coordinator = nodes.start_coordinator(f"--dashboard={dashboard_address}")
    address = start_prometheus(nodes, dashboard_address)
    names = [name for kind, name in objects if kind == "ScaledObject"]
    scalers = {name: PoolScaler(nodes, address, objects, name) for name in names}

    def scale_pools():
        counts = {name: scaler.scale_pool() for name, scaler in scalers.items()}
        return {name: count for name, count in counts.items() if count}

    wait_until(lambda: all(scaler.read_count() == 0 for scaler in scalers.values()))
    assert send_get_request(dashboard_address, "/healthz") == b"ok\n"

    items = hr.from_items(list(range(100_000)))
    large_job = nodes.client.submit(
        items.map(copy_slowly, resources={"model": 1}).write_delta(tmp_path / "large")
    )
    wait_until(lambda: scale_pools() == {"test-model": 3})
    wait_until(lambda: large_job.get_status().worker_count == 3)
    large_job.cancel()
    wait_until(lambda: not scale_pools())
    wait_until(lambda: not nodes.client.get_cluster_status().workers)

    small_job = nodes.client.submit(items.map(copy_slowly).write_delta(tmp_path / "small"), limit=5)
    assert wait_until(scale_pools) == {"test-cpu" if has_cpu_pool else "test-model": 1}
    assert small_job.wait().committed_count == 5
    wait_until(lambda: not scale_pools())

    coordinator.kill()
    wait_until(lambda: all(scaler.read_count() is None for scaler in scalers.values()))
