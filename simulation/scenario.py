"""The pipeline, workers and inputs of one seed, and the rows that they must produce."""

from dataclasses import dataclass
from functools import cached_property
from random import Random
from typing import Any, ClassVar, Literal, NamedTuple, get_args

from msgspec.structs import replace

from headrace.protocol.messages.job import StageKind, StageSpec, WorkerSpec
from headrace.protocol.stage_tree import StageTree
from headrace.units import KIB, MIB

# "flaky" raises only once, so its input is valid. The other defects recur in every attempt.
# "damaged" raises a `MediaError`, and "sticky" makes all later calls of its executor raise too.
Defect = Literal[
    "flaky", "exception", "damaged", "sticky", "crash", "hang", "oversized", "kills_worker"
]

# No worker has room for this, although it is below the larger of `_BUDGETS_BYTES`.
OVERSIZED_BYTES = 700 * MIB
_BUDGETS_BYTES = (512 * MIB, 512 * MIB, 768 * MIB)
# Each fits in the smallest budget beside one executor of every other stage.
_HEAP_SIZES_BYTES = (0, 0, 0, 30 * MIB, 130 * MIB)
_STAGE_TIMEOUT_S = 1.5

# "model" is a map_batches stage with a resource. "ordered" is an ordered flat_map, and "single" an
# unordered one, that yields each row once.
Kind = StageKind | Literal["model", "ordered", "single"]
_STAGE_KINDS: dict[str, StageKind] = {
    "model": "map_batches",
    "ordered": "flat_map",
    "single": "flat_map",
}
PIPELINES: list[list[Kind]] = [
    ["map"],
    ["model"],
    ["flat_map", "model"],
    ["fetch", "flat_map", "model"],
    ["fetch", "map", "map_batches"],
    ["flat_map", "filter", "map"],
    ["flat_map", "fetch", "filter"],
    ["map", "model", "flat_map"],
    ["flat_map", "model", "filter", "model"],
    ["flat_map", "model", "ordered"],
    ["flat_map", "fetch", "filter", "ordered", "model", "ordered"],
    ["flat_map", "model", "single", "model", "ordered", "map"],
]


class Row(NamedTuple):
    position: int
    row_index: int
    # The stage that is processing the row, or else 1 plus the stage that has produced it.
    stage_index: int
    # A faulty worker has computed it, or a row that it derives from.
    is_wrong: bool = False
    # For a splittable stage: the row stands for this part of its input.
    part_index: int | None = None


@dataclass(slots=True)
class InputProfile:
    # The number of rows that a flat_map stage yields.
    row_count: int = 1
    row_bytes: int = KIB
    row_s: float = 0.01
    # The stage in which `heap_bytes` are allocated and `defect` occurs.
    stage_index: int = 0
    heap_bytes: int = 0
    defect: Defect | None = None
    is_duplicate: bool = False
    # The part that fails its check after its last row.
    mismatch_index: int | None = None


@dataclass
class Scenario:
    stages: list[StageSpec]
    workers: list[WorkerSpec]
    inputs: list[InputProfile]
    fault_count: int = 0
    tick_interval_s: float = 0.3
    # Whether the final commit waits until no worker has an attempt, which exposes leaked ones.
    awaits_idle_workers: bool = True
    # Whether a copy of the first worker that computes wrong rows joins after the first commit.
    has_faulty_worker: bool = False
    # The worker at this address computes wrong rows from the start.
    faulty_address: str | None = None
    # Whether executors repeat a failed call in place. Set it with `enable_retries`.
    repeats_calls: bool = False
    # Whether memory and credits are checked after every step, which takes most of the time.
    checks_invariants: bool = True
    # The rows of one part, if a stage is splittable, and the share of stored parts that vanish.
    part_rows: int = 1
    lost_part_share: float = 0.0
    may_have_stale_outcomes: ClassVar[bool] = True
    # By stage kind: the executors that replace the default ones.
    executor_classes: ClassVar[dict[str, Any]] = {}

    @cached_property
    def tree(self) -> StageTree:
        return StageTree(self.stages)

    @property
    def has_canary(self) -> bool:
        """Whether a valid input has rows in every stage."""
        return any(
            not (profile.defect or profile.is_duplicate)
            and all(self.compute_output(position, i) for i in range(self.tree.table_count))
            for position, profile in enumerate(self.inputs)
        )

    def enable_retries(self) -> None:
        """Repeat failed calls, and mark the stages in which an input can have several rows."""
        self.repeats_calls = True
        for index, stage in enumerate(self.stages[:-1]):
            is_expanded = self.tree.is_expanded(index)
            is_retried = is_expanded and not (stage.is_ordered or stage.kind == "fetch")
            is_retried |= stage.is_splittable
            self.stages[index] = replace(stage, is_retried=is_retried)

    def apply_stage(self, row: Row) -> list[Row]:
        position, row_index, stage_index, is_wrong, part_index = row
        kind = self.stages[stage_index].kind
        if self.stages[stage_index].name.startswith("flat_map"):
            indexes = range(self.inputs[position].row_count)
            if part_index is not None:
                indexes = indexes[part_index * self.part_rows :][: self.part_rows]
            return [Row(position, index, stage_index + 1, is_wrong) for index in indexes]
        is_dropped = kind == "filter" and (position + row_index) % 3 == 0
        return [] if is_dropped else [Row(position, row_index, stage_index + 1, is_wrong)]

    def compute_rows(self, position: int, stage_index: int) -> list[Row]:
        """Return the rows of an input that reach `stage_index` in a sequential run."""
        rows = self._apply_stages(position, self.tree.get_ancestors(stage_index))
        return [row._replace(stage_index=stage_index) for row in rows]

    def compute_output(self, position: int, table_index: int) -> list[Row]:
        """Return the rows of an input in a table."""
        return self._apply_stages(position, self.tree.get_path(table_index)[:-1])

    def receive_rows(self, rows: list[Row], stage_index: int) -> list[Row]:
        """Return `rows` as the input of a stage, which must get only the output of its parent."""
        if (parent_index := self.tree.get_parent(stage_index)) == stage_index - 1:
            return rows
        expected_indexes = (parent_index + 1, stage_index)
        assert all(row.stage_index in expected_indexes for row in rows), f"routing: {rows}"
        return [row._replace(stage_index=stage_index) for row in rows]

    def _apply_stages(self, position: int, stage_indexes: tuple[int, ...]) -> list[Row]:
        rows = [Row(position, 0, 0)]
        for index in stage_indexes:
            rows = [new for row in self.receive_rows(rows, index) for new in self.apply_stage(row)]
        return rows

    def trigger_defect(self, row: Row) -> Defect | None:
        """Return the defect that `row` causes. Only an input's last row causes one."""
        profile = self.inputs[row.position]
        if (defect := profile.defect) is None:
            return None
        if [row._replace(is_wrong=False)] != self.compute_rows(row.position, profile.stage_index)[
            -1:
        ]:
            return None
        if defect == "flaky":
            profile.defect = None
        return defect

    def is_valid(self, position: int, table_index: int = 0) -> bool:
        profile = self.inputs[position]
        is_harmless = profile.defect in (None, "flaky")
        is_harmless |= profile.stage_index not in self.tree.get_path(table_index)
        return is_harmless or not self.compute_rows(position, profile.stage_index)


def build_stages(kinds: list[Kind]) -> list[StageSpec]:
    """Return a stage for each of `kinds`, followed by the write stage."""
    stages = [
        StageSpec(
            name=f"{kind}{index}",
            kind=_STAGE_KINDS.get(kind, kind),
            is_ordered=kind == "ordered",
            resources={"gpu": 1} if kind == "model" else {},
            timeout_s=_STAGE_TIMEOUT_S,
        )
        for index, kind in enumerate(kinds)
    ]
    return [*stages, StageSpec(name="write", kind="write")]


def make_splittable(stages: list[StageSpec]) -> list[StageSpec]:
    """Return `stages` as with `split=` on the first flat_map, which an ordered stage disables."""
    tree = StageTree(stages)
    masks = [tree.find_ordered_tables(index) for index in range(len(stages))]
    return [
        replace(stage, is_splittable=True, ordered_table_mask=masks[index])
        if stage.name.startswith("flat_map") and masks[index] != tree.get_table_mask(index)
        else stage
        for index, stage in enumerate(stages)
    ]


def generate_scenario(random: Random, stages: list[StageSpec] | None = None) -> Scenario:
    stages = stages or build_stages(random.choice(PIPELINES))
    if random.random() < 0.1:
        index = random.randrange(len(stages) - 1)
        stages[index] = replace(stages[index], max_concurrency=random.randint(1, 5))
    workers = [
        WorkerSpec(
            worker_id="",
            address=f"node{index}",
            memory_bytes=random.choice(_BUDGETS_BYTES),
            cpu_count=random.randint(1, 4),
            resources={"gpu": random.choice([1, 1, 2, 2, 6])},
            stage_names=stage_names,
        )
        for index, stage_names in enumerate(_generate_placement(random, stages))
    ]
    scenario = Scenario(
        stages,
        workers,
        _generate_inputs(random, stages),
        fault_count=random.randint(0, 5),
        tick_interval_s=random.choices([0.1, 0.3], [1, 9])[0],
        awaits_idle_workers=random.random() < 0.5,
    )
    # A stage that succeeds for no input stops the job by design.
    needs_canary = any(
        item.defect in ("exception", "sticky", "crash", "hang") for item in scenario.inputs
    )
    while needs_canary and not scenario.has_canary:
        scenario.inputs.append(InputProfile(row_count=2))
    return scenario


def _generate_placement(random: Random, stages: list[StageSpec]) -> list[list[str]]:
    """Return `--stages` for each worker, such that every stage has a worker."""
    share = random.choice([1.0, 1.0, 0.5, 0.0])
    placement = [
        [stage.name for stage in stages if random.random() < share]
        for _ in range(random.choice([1, 2, 2, 2, 3, 3, 4]))
    ]
    for stage in stages:
        if not any(stage.name in names for names in placement):
            random.choice(placement).append(stage.name)
    return [names for names in placement if names]


def _generate_inputs(random: Random, stages: list[StageSpec]) -> list[InputProfile]:
    user_indexes = [index for index, stage in enumerate(stages[:-1]) if stage.kind != "fetch"]
    row_sizes = random.choice([[KIB], [KIB, 200 * KIB], [KIB, MIB, 20 * MIB]])
    inputs = [
        InputProfile(
            row_count=random.choice([0, 1, 1, 2, 3, 6]),
            row_bytes=random.choice(row_sizes),
            row_s=random.choice([0.001, 0.01, 0.2]),
            stage_index=random.choice(user_indexes),
            heap_bytes=random.choice(_HEAP_SIZES_BYTES),
            is_duplicate=random.random() < 0.02,
        )
        for _ in range(random.randint(1, random.choices([4, 24, 100], [3, 16, 1])[0]))
    ]
    for defect in random.choices(
        get_args(Defect), [8, 8, 3, 4, 8, 3, 8, 2], k=random.randint(0, 2)
    ):
        random.choice(inputs).defect = defect
    return inputs
