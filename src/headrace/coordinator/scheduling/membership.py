"""The workers that take new work in a run, indexed by the stages that they can run."""

from collections.abc import Callable, Hashable
from typing import Any, TypeVar, cast

from headrace.protocol.messages.job import StageSpec, WorkerSpec
from headrace.protocol.stage_tree import StageTree

# In a larger cluster, a result that depends on all workers is not updated after each message.
IMMEDIATE_UPDATE_WORKER_COUNT = 32

T = TypeVar("T")


class Membership:
    """Connected workers that are neither draining nor excluded.

    Attributes:
        table_mask: The tables for which inputs may still run.
        needed_indexes: Their stages, and the write stage. No other stage needs a worker.
    """

    def __init__(self, stages: list[StageSpec]) -> None:
        self.stages = stages
        self.tree = StageTree(stages)
        self.set_tables(self.tree.table_mask)
        self.workers: dict[str, WorkerSpec] = {}
        self.workers_by_stage: list[dict[str, WorkerSpec]] = [{} for _ in stages]
        # Those that run only replays, because they have yet to match the table's rows.
        self.candidate_ids: set[str] = set()
        # Those that drain while on probation. They are no members, but take part in comparisons.
        self.draining: dict[str, WorkerSpec] = {}
        self.draining_by_stage: list[dict[str, WorkerSpec]] = [{} for _ in stages]
        self._sorted_by_budget: dict[int, list[WorkerSpec]] = {}
        self._scan_results: dict[Hashable, Any] = {}

    @property
    def needed_stages(self) -> list[StageSpec]:
        return [self.stages[index] for index in self.needed_indexes]

    def set_tables(self, table_mask: int) -> None:
        self.table_mask = table_mask
        self.needed_indexes = self.tree.list_stages(table_mask) or [self.tree.write_index]

    def add_worker(self, spec: WorkerSpec) -> None:
        self.workers[spec.worker_id] = spec
        self._index_worker(spec, self.workers_by_stage)
        self._sorted_by_budget.clear()

    def add_draining_worker(self, spec: WorkerSpec) -> None:
        self.draining[spec.worker_id] = spec
        self._index_worker(spec, self.draining_by_stage)

    def remove_worker(self, worker_id: str) -> None:
        for workers in (
            self.workers,
            self.draining,
            *self.workers_by_stage,
            *self.draining_by_stage,
        ):
            workers.pop(worker_id, None)
        self._sorted_by_budget.clear()

    def get_spec(self, worker_id: str) -> WorkerSpec:
        """Return the spec of a member, or of one of `draining`."""
        return self.workers.get(worker_id) or self.draining[worker_id]

    def scan_workers(self, cache_key: Hashable, scan: Callable[[], T]) -> T:
        """Return the result of `scan`. A large cluster reuses it until `clear_scan_results`."""
        if len(self.workers) <= IMMEDIATE_UPDATE_WORKER_COUNT:
            return scan()
        if cache_key not in self._scan_results:
            self._scan_results[cache_key] = scan()
        return cast(T, self._scan_results[cache_key])

    def clear_scan_results(self) -> None:
        self._scan_results.clear()

    def can_hold_leases(self, worker_id: str) -> bool:
        return worker_id in self.workers_by_stage[0]

    def find_stage_index(self, stage_name: str) -> int:
        """Return the index of the stage, or 0 for a name that is not in the pipeline."""
        names = [stage.name for stage in self.stages]
        return names.index(stage_name) if stage_name in names else 0

    def list_by_budget(self, stage_index: int) -> list[WorkerSpec]:
        """Return the workers that can run the stage, largest memory budget first."""
        if stage_index not in self._sorted_by_budget:
            self._sorted_by_budget[stage_index] = sorted(
                self.workers_by_stage[stage_index].values(), key=lambda spec: -spec.memory_bytes
            )
        return self._sorted_by_budget[stage_index]

    def list_unserved_stages(self) -> list[StageSpec]:
        """Return the needed stages that no worker can run."""
        return [self.stages[i] for i in self.needed_indexes if not self.workers_by_stage[i]]

    def describe_wait(self, unserved_stages: list[StageSpec]) -> str:
        if self.workers:
            return describe_unserved_stage(unserved_stages[0])
        names = sorted({name for stage in unserved_stages for name in stage.resources})
        needs = f"; the stages need --resource {', '.join(names)}" if names else ""
        return f"waiting for a worker to connect{needs}"

    def _index_worker(self, spec: WorkerSpec, by_stage: list[dict[str, WorkerSpec]]) -> None:
        for stage, workers in zip(self.stages, by_stage, strict=True):
            if spec.can_run(stage):
                workers[spec.worker_id] = spec


def describe_unserved_stage(stage: StageSpec) -> str:
    """Return a message that names `stage` and the worker options that it needs."""
    options = " ".join(f"--resource {name}={amount}" for name, amount in stage.resources.items())
    requirement = f"with {options} " if options else ""
    return (
        f"no connected worker can run stage {stage.name!r}: "
        f"start a worker {requirement}whose --stages, if given, includes {stage.name}"
    )
