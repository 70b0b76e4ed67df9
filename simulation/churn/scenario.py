"""A workload under churn, and the scenario that has its stages, workers and inputs."""

from dataclasses import dataclass
from random import Random
from typing import ClassVar, Literal, get_args

from msgspec.structs import replace

from headrace.protocol.messages.job import WorkerSpec
from headrace.units import KIB, MIB
from simulation.churn.executors import StreamingDecoder, TimedModel
from simulation.scenario import Defect, InputProfile, Scenario, make_splittable
from simulation.trees import Path, build_tree

# "kill" closes a worker's connections, "silent" sends nothing, and "drain" is SIGTERM with notice.
RemovalMode = Literal["kill", "silent", "drain"]


@dataclass(frozen=True)
class ChurnWorkload:
    """Times are seconds of the model, which has one slot on each worker."""

    worker_count: int = 24
    # Per worker.
    work_s: float = 300.0
    # The mean. An input takes from 0.5 to 1.5 times as long.
    input_s: float = 60.0
    # Further inputs, near the start of the manifest.
    long_input_count: int = 0
    long_input_s: float = 180.0
    # That of one row of `split=`, or 0 without it.
    part_s: float = 0.0
    row_s: float = 0.2
    load_s: float = 20.0
    # The rate of one decoder divided by that of the model.
    decode_speedup: float = 10.0
    is_decoder_computing: bool = False
    has_ordered_stage: bool = False
    # Further tables, each with a fast stage after the decoder. The goodput counts only the model.
    sibling_count: int = 0
    # The share of the workers that is replaced per minute, until `churn_end_s`.
    churn_share: float = 0.25
    churn_end_s: float = 3600.0
    removal_mode: RemovalMode = "kill"
    notice_s: float = 30.0
    # Each is given to one input, in the stage with that index.
    defects: tuple[tuple[Defect, int], ...] = ()
    timeout_s: float = 600.0


class ChurnScenario(Scenario):
    may_have_stale_outcomes = False
    executor_classes: ClassVar = {"flat_map": StreamingDecoder, "map_batches": TimedModel}
    decoder_index = 0

    def __init__(self, workload: ChurnWorkload, random: Random) -> None:
        path: Path = ((0, "flat_map"), (0, "model"), (0, "ordered"))[
            : 2 + workload.has_ordered_stage
        ]
        siblings: list[Path] = [
            (path[0], (1 + index, "map")) for index in range(workload.sibling_count)
        ]
        stages = build_tree([path, *siblings])
        stages = [replace(stage, timeout_s=workload.timeout_s) for stage in stages]
        stages = make_splittable(stages) if workload.part_s else stages
        workers = [
            WorkerSpec(
                worker_id="",
                address=f"node{index}",
                memory_bytes=512 * MIB,
                cpu_count=2,
                resources={"gpu": 1},
            )
            for index in range(workload.worker_count)
        ]
        super().__init__(stages, workers, _generate_inputs(workload, random))
        self.awaits_idle_workers = False
        self.part_rows = round(workload.part_s / workload.row_s)
        self.workload = workload
        # When the model finished each row that it got, and the last such time before its commit.
        self.call_times_s: list[float] = []
        self.row_times_s: dict[tuple[int, int], float] = {}


def draw_churn_workload(random: Random) -> ChurnWorkload:
    """Return a small workload whose inputs take from 1% to over 100% of a worker's lifetime."""
    input_s = random.choice([1, 10, 30, 60])
    return ChurnWorkload(
        worker_count=random.randint(2, 6),
        work_s=max(40, 2 * input_s),
        input_s=input_s,
        long_input_count=random.choice([0, 0, 1, 2]),
        long_input_s=random.choice([60, 120]),
        row_s=0.5,
        load_s=random.choice([0.5, 5]),
        decode_speedup=random.choice([1, 10]),
        is_decoder_computing=random.random() < 0.5,
        has_ordered_stage=random.random() < 0.25,
        churn_share=random.choice([0.25, 0.5, 1.0]),
        churn_end_s=random.choice([60, 180]),
        removal_mode=random.choice(get_args(RemovalMode)),
        notice_s=random.choice([5, 30, 120]),
    )


def _generate_inputs(workload: ChurnWorkload, random: Random) -> list[InputProfile]:
    long_row_count = round(workload.long_input_s / workload.row_s)
    remaining_count = workload.worker_count * workload.work_s / workload.row_s
    remaining_count -= workload.long_input_count * long_row_count
    row_counts: list[int] = []
    while remaining_count > 0:
        mean_count = workload.input_s / workload.row_s
        row_counts.append(max(1, round(mean_count * random.uniform(0.5, 1.5))))
        remaining_count -= row_counts[-1]
    for _ in range(workload.long_input_count):
        row_counts.insert(random.randrange(len(row_counts) // 20 + 1), long_row_count)
    inputs = [InputProfile(count, row_bytes=48 * KIB, row_s=1e-4) for count in row_counts]
    profiles = random.sample(inputs, len(workload.defects))
    for profile, (defect, stage_index) in zip(profiles, workload.defects, strict=True):
        profile.defect, profile.stage_index = defect, stage_index
    return inputs
