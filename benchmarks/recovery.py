"""Measure what failures cost, on real processes with models that sleep. Every table is verified.

Usage: python -m benchmarks.recovery [--repeats N] [SCENARIO ...]
"""

import argparse
import json
import math
import os
import tempfile
import time
from collections import Counter, defaultdict
from contextlib import closing
from functools import partial
from itertools import pairwise, product
from pathlib import Path

import numpy as np

from tests.support.fault_cluster import ROW_DELAY_S, FaultCluster
from tests.support.fault_node import Node
from tests.support.fault_stages import read_clock

WARMUP_S = 15
# Longer than the detection of a silent peer.
OBSERVATION_S = 12
OUTAGE_S = 10
KILL_COUNT = 12
RESTART_WORKER_COUNT = 16
PARTITION_COUNT = 5
PARTITION_S = 8
PARTITIONED_JOB_S = 60


def compute_busy_time(workers, start_s, end_s):
    """Return the mean time per worker that its model spent in calls between the two times."""
    calls = [call for worker in workers for call in worker.read_calls("embed")]
    overlaps_s = (min(call.end_s, end_s) - max(call.start_s, start_s) for call in calls)
    return sum(max(overlap_s, 0) for overlap_s in overlaps_s) / len(workers)


def compute_repeated_time(cluster):
    """Return the model time that has so far been spent on rows for a second time."""
    rows = Counter(index for call in cluster.read_calls("embed") for index in call.input_indexes)
    return ROW_DELAY_S * (rows - Counter(dict(enumerate(cluster.row_counts)))).total()


def measure_repeated_time(cluster):
    """Wait until the inputs that have been started are committed, and return the repeated time."""
    started = {index for call in cluster.read_calls("embed") for index in call.input_indexes}
    cluster.wait_until(lambda: started <= cluster.reader.commit_times_s.keys(), timeout_s=600)
    return compute_repeated_time(cluster)


def find_link_sockets(workers, peer):
    """Return the procfs path and target of each descriptor that connects `workers` to `peer`."""
    links = {(link.raddr, link.laddr) for link in peer.process.net_connections("tcp4")}
    paths = [
        f"/proc/{worker.process.pid}/fd/{link.fd}"
        for worker in workers
        for link in worker.process.net_connections("tcp4")
        if (link.laddr, link.raddr) in links
    ]
    return {path: os.path.realpath(path) for path in paths}


def measure_peer_loss(cluster, *, role, inject_fault):
    """Lose one of two producers or one of three consumers.

    Credit belongs to a link, so it is free once the survivors have closed their links to the peer.
    """
    producers = cluster.add_workers(2, "fetch,decode,write")
    consumers = cluster.add_workers(3, "embed")
    cluster.start_job()
    time.sleep(WARMUP_S + cluster.random.random())
    victim = (producers if role == "producer" else consumers).pop()
    link_sockets = find_link_sockets(producers + consumers, victim)
    assert link_sockets
    fault_time_s = read_clock()
    inject_fault(victim)
    while any(os.path.realpath(path) == target for path, target in link_sockets.items()):
        time.sleep(0.02)
    links_closed_s = read_clock() - fault_time_s
    time.sleep(max(OBSERVATION_S - links_closed_s, 0))
    cluster.finish_job()

    calls = sorted(cluster.read_calls("decode"), key=lambda call: -call.start_s)
    started = {call.input_indexes[0] for call in calls if call.start_s < fault_time_s}
    delays_s = {
        call.input_indexes[0]: call.start_s - fault_time_s
        for call in calls
        if call.start_s >= fault_time_s and call.input_indexes[0] in started
    }
    busy_s = compute_busy_time(consumers, fault_time_s, fault_time_s + OBSERVATION_S)
    return {
        "credit_reclaimed_s": links_closed_s,
        "restarted_input_count": len(delays_s),
        "first_restart_s": min(delays_s.values(), default=0),
        "last_restart_s": max(delays_s.values(), default=0),
        "model_busy_share": busy_s / OBSERVATION_S,
    }


def find_restarts(workers, kill_times_s):
    """Yield the time of the kill that ended each lost attempt, and the start of the next attempt.

    An input awaits its commit for longer than the interval between kills, so it can outlast the
    kill of a worker that had none of its rows. A worker that only queued or wrote the rows leaves
    no record of that; then the last kill before the restart is the cause.
    """
    start_times_s, calls = defaultdict(list), defaultdict(set)
    for worker, stage in product(workers, ("decode", "embed")):
        for call in worker.read_calls(stage):
            for index in call.input_indexes:
                calls[index].add((call.start_s, kill_times_s.get(worker, math.inf)))
                if stage == "decode":
                    start_times_s[index].append(call.start_s)
    for index, times_s in start_times_s.items():
        for start_s, restart_s in pairwise(sorted(times_s)):
            causes_s = [kill_s for call_s, kill_s in calls[index] if start_s <= call_s < kill_s]
            if kills_s := [item for item in kill_times_s.values() if item < restart_s]:
                yield min([*causes_s, max(kills_s)]), restart_s


def measure_restart_latency(cluster):
    """Kill workers of a busy cluster in turn, and time each one's last lost input."""
    workers = cluster.add_workers(RESTART_WORKER_COUNT)
    cluster.start_job()
    time.sleep(WARMUP_S)
    kill_times_s = {}
    for worker in workers[:KILL_COUNT]:
        kill_times_s[worker] = read_clock()
        worker.kill_processes()
        worker.start_process()
        time.sleep(OBSERVATION_S / 2)
    time.sleep(OBSERVATION_S)
    cluster.finish_job()

    delays_s = defaultdict(list)
    for kill_s, restart_s in find_restarts(workers, kill_times_s):
        delays_s[kill_s].append(restart_s - kill_s)
    median_s, worst_s = np.percentile(list(map(max, delays_s.values())), [50, 99])
    restart_count = sum(map(len, delays_s.values()))
    return {"restarted_input_count": restart_count, "p50_s": median_s, "p99_s": worst_s}


def measure_partitions(cluster, *, partitioned_count):
    """Repeatedly block what two producers send to `partitioned_count` of four model workers."""
    producers = cluster.add_workers(2, "fetch,decode,write")
    consumers = cluster.add_workers(4, "embed")
    cluster.row_counts.clear()
    while (model_s := sum(cluster.row_counts) * ROW_DELAY_S) < PARTITIONED_JOB_S * len(consumers):
        cluster.row_counts.append(cluster.random.randint(20, 600))
    cluster.submit_job()
    for _ in range(PARTITION_COUNT):
        time.sleep(PARTITION_S)
        for pair in product(producers, consumers[:partitioned_count]):
            cluster.block_traffic(*pair)
        time.sleep(PARTITION_S)
        cluster.heal_partitions()
    status = cluster.verify_job()
    # TCP needs both directions, so a partitioned model has only the rows that it has queued.
    partitioned_s = PARTITION_COUNT * PARTITION_S * partitioned_count
    return {
        "job_s": status.elapsed_s,
        "model_and_partition_s": (model_s + partitioned_s) / len(consumers),
        "repeated_s_per_model": compute_repeated_time(cluster) / len(consumers),
    }


def measure_rolling_restart(cluster, *, stages, max_row_count):
    """Stop each worker of `stages` with SIGTERM and start it again, one after another."""
    cluster.row_counts[:] = [cluster.random.randint(20, max_row_count) for _ in range(200)]
    if stages:
        cluster.add_workers(2, "fetch,decode,write")
    workers = cluster.add_workers(4, stages)
    cluster.start_job()
    time.sleep(WARMUP_S)
    drain_times_s = []
    for worker in workers:
        start_s = read_clock()
        worker.process.terminate()
        worker.wait_for_exit()
        drain_times_s.append(read_clock() - start_s)
        worker.start_process()
        time.sleep(2)
    repeated_s = measure_repeated_time(cluster)
    cluster.finish_job()
    return {"repeated_s_per_worker": repeated_s / len(workers), "max_drain_s": max(drain_times_s)}


def measure_failure_cost(cluster):
    """Kill workers at evenly spaced file ages, in a job whose clock shows an hour.

    Each worker has one model, so a second of repeated model time is one worker-second.
    """
    cluster.coordinator.set_clock_offsets(0, 0)
    cluster.submit_job()
    cluster.wait_until(lambda: cluster.job.get_status().state == "running")
    cluster.coordinator.set_clock_offsets(0, 3600)
    victims = cluster.add_workers(KILL_COUNT + 2)[:KILL_COUNT]
    cluster.start_nodes()
    cluster.wait_for_progress()
    file_age_s = read_clock() - min(call.start_s for call in cluster.read_calls("embed"))
    start_s = read_clock() + cluster.random.uniform(0, file_age_s / KILL_COUNT)
    for index, worker in enumerate(victims):
        time.sleep(max(start_s + index * file_age_s / KILL_COUNT - read_clock(), 0))
        worker.kill_processes()
        worker.start_process()
    repeated_s = measure_repeated_time(cluster)
    cluster.finish_job()
    return {"file_age_s": file_age_s, "worker_seconds_per_failure": repeated_s / KILL_COUNT}


def measure_coordinator_outage(cluster, *, inject_fault, end_fault):
    workers = cluster.add_workers(4)
    cluster.start_job()
    time.sleep(WARMUP_S + cluster.random.random())
    fault_time_s = read_clock()
    inject_fault(cluster.coordinator)
    time.sleep(OUTAGE_S)
    end_fault(cluster.coordinator)
    cluster.wait_for_progress()
    time.sleep(OBSERVATION_S)
    end_s = read_clock()
    repeated_s = compute_repeated_time(cluster)
    recomputed_count = len(cluster.find_recomputed_inputs())
    cluster.finish_job()
    idle_s = end_s - fault_time_s - compute_busy_time(workers, fault_time_s, end_s)
    return {
        "idle_s_per_model": idle_s,
        "repeated_s_per_model": repeated_s / len(workers),
        "recomputed_committed_count": recomputed_count,
    }


SCENARIOS = {
    **{
        f"{verb}_{role}": partial(measure_peer_loss, role=role, inject_fault=inject_fault)
        for role in ("consumer", "producer")
        for verb, inject_fault in (("kill", Node.kill_processes), ("pause", Node.pause_processes))
    },
    "restart_latency": measure_restart_latency,
    "partition_stages": partial(measure_partitions, partitioned_count=4),
    "partition_worker": partial(measure_partitions, partitioned_count=1),
    "rolling_restart": partial(measure_rolling_restart, stages=None, max_row_count=200),
    "rolling_restart_of_models": partial(
        measure_rolling_restart, stages="embed", max_row_count=2000
    ),
    "failure_cost": measure_failure_cost,
    "kill_coordinator": partial(
        measure_coordinator_outage, inject_fault=Node.kill_processes, end_fault=Node.start_process
    ),
    "pause_coordinator": partial(
        measure_coordinator_outage,
        inject_fault=Node.pause_processes,
        end_fault=Node.resume_processes,
    ),
}


def main():
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("scenarios", nargs="*", default=SCENARIOS, help=", ".join(SCENARIOS))
    parser.add_argument("--repeats", type=int, default=3)
    arguments = parser.parse_args()
    for name in list(arguments.scenarios) * arguments.repeats:
        input_count = 30_000 if name in ("failure_cost", "restart_latency") else 4_000
        options = {"input_count": input_count, "is_proxied": name.startswith("partition")}
        with (
            tempfile.TemporaryDirectory() as directory,
            closing(FaultCluster(Path(directory), **options)) as cluster,
        ):
            results = {key: round(value, 2) for key, value in SCENARIOS[name](cluster).items()}
        print(name, json.dumps(results), flush=True)


if __name__ == "__main__":
    main()
