"""What all simulated processes share."""

from dataclasses import dataclass, field
from typing import TYPE_CHECKING

from simulation.network import Network
from simulation.scenario import Scenario
from simulation.stage_faults import StageOutage
from simulation.table import Store, Table

if TYPE_CHECKING:
    from simulation.worker import WorkerHost


@dataclass
class World:
    scenario: Scenario
    network: Network
    store: Store
    table: Table
    # Workers resolve this each time that they connect.
    coordinator_address: str = "coordinator"
    stage_outages: list[StageOutage] = field(default_factory=list)
    # The latest worker at each address, which may be dead.
    workers: dict[str, "WorkerHost"] = field(default_factory=dict)
