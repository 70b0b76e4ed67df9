"""What all simulated processes share."""

from abc import abstractmethod
from dataclasses import dataclass, field

from headrace.protocol.messages.job import WorkerSpec
from simulation.network import Host, Network
from simulation.scenario import Scenario
from simulation.stage_faults import StageFault
from simulation.table import Store, Table


class WorkerProcess(Host):
    """What a worker's run, its executors and the coordinator use of the worker."""

    world: "World"
    spec: WorkerSpec

    @property
    @abstractmethod
    def has_attempts(self) -> bool: ...


@dataclass
class World:
    scenario: Scenario
    network: Network
    store: Store
    tables: list[Table]
    # Workers resolve this each time that they connect.
    coordinator_address: str = "coordinator"
    # The worker at this address computes wrong rows.
    faulty_address: str | None = None
    stage_outages: list[StageFault] = field(default_factory=list)
    # The latest worker at each address, which may be dead.
    workers: dict[str, WorkerProcess] = field(default_factory=dict)

    @property
    def table(self) -> Table:
        """The table of a linear pipeline."""
        [table] = self.tables
        return table
