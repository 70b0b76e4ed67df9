"""The faults that a seed injects. Each takes a duration, after which it has ended."""

import math
import signal
from collections.abc import Callable

from simulation.clock import Process
from simulation.cluster import Cluster
from simulation.coordinator import CoordinatorHost
from simulation.executor import Executor
from simulation.network import Host
from simulation.stage_faults import StageOutage, StageQuota
from simulation.table import Table
from simulation.worker import WorkerHost

Fault = Callable[[Cluster, float], None]


def kill_worker(cluster: Cluster, duration_s: float) -> None:
    _kill_host(cluster, _choose_worker(cluster), duration_s)


def kill_busy_workers(cluster: Cluster, duration_s: float) -> None:
    """Kill all workers that have rows at the same instant, as a power loss does."""
    for worker in [worker for worker in cluster.world.workers.values() if worker.has_attempts]:
        _kill_host(cluster, worker, duration_s)


def remove_worker(cluster: Cluster, duration_s: float) -> None:
    """Kill a worker permanently, unless a stage would be left without one."""
    world, worker = cluster.world, _choose_worker(cluster)
    others = [item.spec for item in world.workers.values() if item.is_alive and item is not worker]
    others = [spec for spec in others if spec.address != world.faulty_address]
    is_spare = all(any(spec.can_run(stage) for spec in others) for stage in world.scenario.stages)
    _kill_host(cluster, worker, math.inf if is_spare else duration_s)


def drain_worker(cluster: Cluster, duration_s: float) -> None:
    worker = _choose_worker(cluster)
    worker.run_callback(worker.request_drain)


def pause_worker(cluster: Cluster, duration_s: float) -> None:
    worker = _choose_worker(cluster)
    for process in (worker, *_list_executors(worker)):
        _pause_process(cluster, process, duration_s)


def pause_supervisor(cluster: Cluster, duration_s: float) -> None:
    _pause_process(cluster, _choose_worker(cluster), duration_s)


def kill_executor(cluster: Cluster, duration_s: float) -> None:
    if executors := _list_executors(_choose_worker(cluster)):
        cluster.clock.random.choice(executors).exit_process(-signal.SIGKILL)


def pause_executor(cluster: Cluster, duration_s: float) -> None:
    if executors := _list_executors(_choose_worker(cluster)):
        _pause_process(cluster, cluster.clock.random.choice(executors), duration_s)


def kill_coordinator(cluster: Cluster, duration_s: float) -> None:
    _kill_host(cluster, cluster.coordinator, duration_s)


def pause_coordinator(cluster: Cluster, duration_s: float) -> None:
    _pause_process(cluster, cluster.coordinator, duration_s)


def lose_coordinator_state(cluster: Cluster, duration_s: float) -> None:
    kill_coordinator(cluster, duration_s)
    cluster.coordinator.records.clear()
    if cluster.clock.random.random() < 0.5:
        cluster.replace_job_id()


def start_second_coordinator(cluster: Cluster, duration_s: float) -> None:
    """Fail over while the first coordinator still runs, and keeps some of its workers."""
    world, first, random = cluster.world, cluster.coordinator, cluster.clock.random
    world.coordinator_address = f"coordinator{cluster.clock.generate_id()}"
    cluster.coordinator = CoordinatorHost(world, random.choice([{}, dict(first.records)]))
    for socket in list(world.network.sockets):
        if socket.remote.host is first and random.random() < 0.5:
            socket.close()
    cluster.call_later(duration_s, first.kill)


def reset_connection(cluster: Cluster, duration_s: float) -> None:
    if sockets := cluster.world.network.sockets:
        socket = cluster.clock.random.choice(sockets)
        socket.close()
        socket.remote.close()


def reset_links_then_kill(cluster: Cluster, duration_s: float) -> None:
    """Reset all links between workers five times, and then kill the busy workers."""

    def reset_links() -> None:
        for socket in list(cluster.world.network.sockets):
            if isinstance(socket.host, WorkerHost) and isinstance(socket.remote.host, WorkerHost):
                socket.close()

    for index in range(5):
        cluster.call_later(index * duration_s / 6, reset_links)
    cluster.call_later(5 * duration_s / 6, lambda: kill_busy_workers(cluster, duration_s / 6))


def partition_one_way(cluster: Cluster, duration_s: float) -> None:
    _block_routes(cluster, _choose_routes(cluster), duration_s)


def partition_both_ways(cluster: Cluster, duration_s: float) -> None:
    routes = _choose_routes(cluster)
    _block_routes(cluster, routes + [(target, source) for source, target in routes], duration_s)


def interrupt_store(cluster: Cluster, duration_s: float) -> None:
    for address in cluster.world.network.hosts:
        if cluster.clock.random.random() < 0.6:
            cluster.world.store.start_outage(address, duration_s)


def submit_competing_job(cluster: Cluster, duration_s: float) -> None:
    cluster.coordinator.run_callback(cluster.coordinator.submit_competing_job)


def _choose_table(cluster: Cluster) -> Table:
    tables = cluster.world.tables
    return cluster.clock.random.choice(tables) if len(tables) > 1 else tables[0]


def interrupt_table(cluster: Cluster, duration_s: float) -> None:
    """Make the store refuse one table to all machines."""
    cluster.world.store.start_table_outage(_choose_table(cluster).index, duration_s)


def run_second_writer(cluster: Cluster, duration_s: float) -> None:
    """Take over the table, briefly for a deletion or else for a job of another cluster."""
    if duration_s < 1:
        _choose_table(cluster).delete_inputs(share=0.3)
    else:
        _choose_table(cluster).run_second_writer(share=0.3)


def run_refused_job(cluster: Cluster, duration_s: float) -> None:
    _choose_table(cluster).run_refused_job(duration_s)


def interrupt_stage(cluster: Cluster, duration_s: float, refused_share: float = 1.0) -> None:
    world, clock = cluster.world, cluster.clock
    stage_index = clock.random.randrange(len(world.scenario.stages) - 1)
    world.stage_outages.append(StageOutage(stage_index, clock.now_s + duration_s, refused_share))


def throttle_stage(cluster: Cluster, duration_s: float) -> None:
    interrupt_stage(cluster, duration_s, cluster.clock.random.uniform(0.05, 0.95))


def limit_stage(cluster: Cluster, duration_s: float) -> None:
    """Impose a quota, whose windows may be too short for an input."""
    world, clock, random = cluster.world, cluster.clock, cluster.clock.random
    stage_index, end_s = random.randrange(len(world.scenario.stages) - 1), clock.now_s + duration_s
    window_s = duration_s / random.uniform(2, 10)
    world.stage_outages.append(StageQuota(stage_index, end_s, random.randint(1, 8), window_s))


# Where calls are repeated, these are drawn about as often as all other faults together.
STAGE_FAULTS: list[Fault] = [interrupt_stage, throttle_stage, limit_stage] * 7
FAULTS: list[Fault] = [
    kill_worker,
    kill_busy_workers,
    remove_worker,
    drain_worker,
    pause_worker,
    pause_supervisor,
    kill_executor,
    pause_executor,
    kill_coordinator,
    pause_coordinator,
    lose_coordinator_state,
    start_second_coordinator,
    reset_connection,
    reset_links_then_kill,
    partition_one_way,
    partition_both_ways,
    interrupt_store,
    submit_competing_job,
    run_second_writer,
    interrupt_stage,
    throttle_stage,
]


def _choose_worker(cluster: Cluster) -> WorkerHost:
    return cluster.clock.random.choice(list(cluster.world.workers.values()))


def _list_executors(worker: WorkerHost) -> list[Executor]:
    return list(worker.run.executors.values()) if worker.run else []


def _kill_host(cluster: Cluster, host: Host, duration_s: float) -> None:
    host.kill()
    cluster.restart_times_s[host.address] = cluster.clock.now_s + duration_s


def _pause_process(cluster: Cluster, process: Process, duration_s: float) -> None:
    process.pause()
    cluster.call_later(duration_s, process.resume)


def _choose_routes(cluster: Cluster) -> list[tuple[str, str]]:
    """Return the routes from one random set of hosts to another. Some hosts may be in neither."""
    random, addresses = cluster.clock.random, [cluster.coordinator.address, *cluster.world.workers]
    addresses = random.sample(addresses, random.randint(2, len(addresses)))
    index = random.randrange(1, len(addresses))
    return [(source, target) for source in addresses[:index] for target in addresses[index:]]


def _block_routes(cluster: Cluster, routes: list[tuple[str, str]], duration_s: float) -> None:
    partitions = cluster.world.network.partitions
    partitions.update(routes)
    cluster.call_later(duration_s, lambda: partitions.subtract(routes))
