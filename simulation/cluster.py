"""A simulated cluster, with a service manager and a client that sees the job through."""

import math

from msgspec.structs import replace

from headrace.protocol.stage_tree import StageTree
from simulation.clock import Clock, Process
from simulation.coordinator import FENCED_MESSAGE, REFUSED_MESSAGE, CoordinatorHost
from simulation.network import Network
from simulation.scenario import Scenario
from simulation.table import Store, Table
from simulation.worker import WorkerHost
from simulation.world import World

_POLL_INTERVAL_S = 0.25
_FAULTY_ADDRESS = "faulty"
# It outlasts one exclusion. While it is connected, invalid inputs wait for its return.
_FAULTY_LIFETIME_S = 40.0


class Cluster(Process):
    """Restarts dead processes, and submits the job again if it was lost or fenced."""

    def __init__(self, clock: Clock, scenario: Scenario) -> None:
        super().__init__(clock, "cluster")
        indexes = range(StageTree(scenario.stages).table_count)
        tables = [Table(clock, scenario, index) for index in indexes]
        world = self.world = World(scenario, Network(clock), Store(clock), tables)
        world.faulty_address = scenario.faulty_address
        self.coordinator = CoordinatorHost(world, {})
        world.workers.update({spec.address: WorkerHost(world, spec) for spec in scenario.workers})
        # The earliest time at which a dead process is restarted, by address.
        self.restart_times_s: dict[str, float] = {}
        self.has_succeeded = False
        self._job_id = "job"
        self._poll_job()
        self.call_periodically(_POLL_INTERVAL_S, self._restart_processes)
        self.call_periodically(_POLL_INTERVAL_S, self._poll_job)

    def replace_job_id(self) -> None:
        self._job_id = f"job{self.clock.generate_id()}"

    def _restart_processes(self) -> None:
        world = self.world
        is_due = world.scenario.has_faulty_worker and all(table.outputs for table in world.tables)
        if is_due and _FAULTY_ADDRESS not in world.workers:
            world.faulty_address = _FAULTY_ADDRESS
            spec = replace(world.scenario.workers[0], address=_FAULTY_ADDRESS)
            world.workers[_FAULTY_ADDRESS] = WorkerHost(world, spec)
            self.call_later(_FAULTY_LIFETIME_S, self._remove_faulty_worker)
        for host in (self.coordinator, *world.workers.values()):
            if host.is_alive or self.clock.now_s < self.restart_times_s.get(host.address, 0.0):
                continue
            if isinstance(host, WorkerHost):
                world.workers[host.address] = WorkerHost(world, host.spec)
            else:
                self.coordinator = CoordinatorHost(world, self.coordinator.records)

    def _remove_faulty_worker(self) -> None:
        if self.world.faulty_address:
            self.world.workers[_FAULTY_ADDRESS].kill()
            self.restart_times_s[_FAULTY_ADDRESS] = math.inf

    def _poll_job(self) -> None:
        coordinator = self.coordinator
        if coordinator.is_paused or not coordinator.is_alive:
            return
        records = {record.job_id: record for record in coordinator.records.values()}
        if self._job_id not in records:
            coordinator.submit_job(self._job_id)
        elif status := records[self._job_id].final_status:
            # A new job fails by design if its stage is out of service from the start.
            is_outage = any(
                f"{self.world.scenario.stages[outage.stage_index].name!r} has not succeeded"
                in status.message
                and outage.end_s >= self.clock.now_s - status.elapsed_s
                for outage in self.world.stage_outages
            )
            if is_outage or status.message.endswith((FENCED_MESSAGE, REFUSED_MESSAGE)):
                self.replace_job_id()
                return
            assert status.state == "succeeded", f"job {status.state}: {status.message}"
            assert status.remaining_count == 0, f"job status: {status.remaining_count=}"
            for table in self.world.tables:
                table.check_complete()
            self.has_succeeded = True
