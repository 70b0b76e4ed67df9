"""The workers that take new work in a run, indexed by the stages that they can run."""

from headrace.protocol.messages.job import StageSpec, WorkerSpec


class Membership:
    """Connected workers that are neither draining nor excluded."""

    def __init__(self, stages: list[StageSpec]) -> None:
        self.stages = stages
        self.workers: dict[str, WorkerSpec] = {}
        self.workers_by_stage: list[dict[str, WorkerSpec]] = [{} for _ in stages]
        # Those that run only replays, because they have yet to match the table's rows.
        self.candidate_ids: set[str] = set()
        self._sorted_by_budget: dict[int, list[WorkerSpec]] = {}

    def add_worker(self, spec: WorkerSpec) -> None:
        self.workers[spec.worker_id] = spec
        for stage, workers in zip(self.stages, self.workers_by_stage, strict=True):
            if spec.can_run(stage):
                workers[spec.worker_id] = spec
        self._sorted_by_budget.clear()

    def remove_worker(self, worker_id: str) -> None:
        for workers in (self.workers, *self.workers_by_stage):
            workers.pop(worker_id, None)
        self._sorted_by_budget.clear()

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
        """Return the stages that no worker can run."""
        pairs = zip(self.stages, self.workers_by_stage, strict=True)
        return [stage for stage, workers in pairs if not workers]


def describe_unserved_stage(stage: StageSpec) -> str:
    """Return a message that names `stage` and the worker options that it needs."""
    options = " ".join(f"--resource {name}={amount}" for name, amount in stage.resources.items())
    requirement = f"with {options} " if options else ""
    return (
        f"no connected worker can run stage {stage.name!r}: "
        f"start a worker {requirement}whose --stages, if given, includes {stage.name}"
    )
