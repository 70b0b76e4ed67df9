"""How `worker --split` divides a worker's limits among its supervisors."""

import os

import pytest

from headrace import ConfigurationError
from headrace.client.machine import list_cpus_by_locality
from headrace.client.split import PARENT_MEMORY_BYTES, split_options
from headrace.protocol.transport.security import Security
from headrace.units import GIB, MIB
from headrace.worker.runtime.options import WorkerOptions


def build_options(**overrides):
    values = {"memory_bytes": 16 * GIB, "cpu_count": 8} | overrides
    return WorkerOptions("127.0.0.1:7400", Security("token"), **values)


@pytest.mark.parametrize("split_count", [2, 3, 6])
@pytest.mark.parametrize("cpu_count", [6, 7, 20])
def test_shares_add_up_to_the_limits(split_count, cpu_count):
    options = build_options(cpu_count=cpu_count, resources={"gpu": 6}, scratch_limit_bytes=1200)

    shares = split_options(options, split_count, range(10, 30))

    unused_bytes = 16 * GIB - PARENT_MEMORY_BYTES - sum(share.memory_bytes for share in shares)
    assert 0 <= unused_bytes < split_count
    cpu_counts = [share.cpu_count for share in shares]
    assert sum(cpu_counts) == cpu_count
    assert max(cpu_counts) - min(cpu_counts) <= 1
    assert all(share.cpu_count <= len(share.cpu_ids) for share in shares)
    assert [cpu_id for share in shares for cpu_id in share.cpu_ids] == list(range(10, 30))
    assert [share.resources for share in shares] == [{"gpu": 6 // split_count}] * split_count
    assert [share.scratch_limit_bytes for share in shares] == [1200 // split_count] * split_count


def test_supervisors_that_outnumber_the_cpus_are_not_pinned():
    assert [share.cpu_ids for share in split_options(build_options(), 3, [0, 1])] == [()] * 3


@pytest.mark.parametrize(
    ("address", "expected_addresses"),
    [
        (None, [None, None]),
        ("0.0.0.0:0", ["0.0.0.0:0", "0.0.0.0:0"]),
        ("[::]:65534", ["[::]:65534", "[::]:65535"]),
    ],
)
def test_fixed_port_is_the_first_of_a_range(address, expected_addresses):
    shares = split_options(build_options(listen_address=address), 2, range(8))

    assert [share.listen_address for share in shares] == expected_addresses


@pytest.mark.parametrize(
    ("overrides", "expected_message"),
    [
        ({"resources": {"gpu": 4, "model": 6}}, "--split 4 does not divide --resource model=6"),
        ({"memory_bytes": 1191 * MIB}, "--split 4 needs --memory of at least 1192MiB"),
        ({"cpu_count": 3}, "--split 4 needs one CPU per supervisor, but --cpus is 3"),
        ({"listen_address": ":65533"}, "ports 65533 to 65536"),
    ],
)
def test_limit_that_cannot_be_divided_is_refused(overrides, expected_message):
    with pytest.raises(ConfigurationError, match=expected_message):
        split_options(build_options(**overrides), 4, range(8))


def test_supervisors_get_whole_cores_of_one_numa_node(tmp_path, monkeypatch):
    monkeypatch.setattr(os, "sched_getaffinity", lambda _: set(range(8)))
    for cpu_id in range(8):
        directory = tmp_path / f"sys/devices/system/cpu/cpu{cpu_id}"
        (directory / f"node{cpu_id % 2}").mkdir(parents=True)
        (directory / "topology").mkdir()
        (directory / "topology/thread_siblings_list").write_text(f"{cpu_id % 4},{cpu_id % 4 + 4}\n")

    shares = split_options(build_options(), 4, list_cpus_by_locality(tmp_path))

    assert [share.cpu_ids for share in shares] == [(0, 4), (2, 6), (1, 5), (3, 7)]


def test_cpus_without_topology_files_are_in_numeric_order(tmp_path):
    assert list_cpus_by_locality(tmp_path) == sorted(os.sched_getaffinity(0))
