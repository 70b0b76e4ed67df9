"""A workload of `benchmarks.clips` as a scenario, with the same clips for the same seed."""

from typing import NamedTuple

from benchmarks.clips.dataset import draw_clip_shape, list_clip_groups
from benchmarks.clips.spec import Workload
from headrace.protocol.messages.job import StageSpec, WorkerSpec
from headrace.units import MIB
from simulation.efficiency.executors import EXECUTOR_CLASSES
from simulation.scenario import InputProfile, Scenario

_CHECKSUM_S_PER_BYTE = 0.45e-9


class ClipCost(NamedTuple):
    size_bytes: int
    frame_bytes: int
    frame_s: float


class ClipScenario(Scenario):
    executor_classes = EXECUTOR_CLASSES

    def __init__(self, workload: Workload, seed: int) -> None:
        (self.model,) = workload.models
        resources = {self.model.resource: 1} if self.model.has_slots else {}
        stages = [
            StageSpec(name="fetch", kind="fetch"),
            StageSpec(name="flat_map", kind="flat_map"),
            StageSpec(name="embed", kind="map_batches", resources=resources),
            StageSpec(name="write", kind="write"),
        ]
        workers = [
            WorkerSpec(
                worker_id="",
                address=f"node{index}",
                memory_bytes=worker.memory_mib * MIB,
                cpu_count=worker.cpu_count,
                resources=worker.slots,
            )
            for index, worker in enumerate(workload.workers)
        ]
        groups = enumerate(list_clip_groups(workload, seed))
        shapes = [draw_clip_shape(seed, *pair)[1] for pair in groups] * workload.ids_per_file
        inputs = [InputProfile(row_count=shape.frame_count) for shape in shapes]
        super().__init__(stages, workers, inputs, tick_interval_s=0.1, awaits_idle_workers=False)
        self.checks_invariants = False
        self.clips = [
            ClipCost(
                shape.frame_count * shape.random_bytes,
                shape.height * shape.width * 3,
                workload.compute_decode_cost(shape.height, shape.width),
            )
            for shape in shapes
        ]
        self.model_input_bytes = workload.model_input_size[0] * workload.model_input_size[1] * 3
        self.embedding_bytes = 4 * workload.embedding_length
        self.checksum_s = _CHECKSUM_S_PER_BYTE * self.model_input_bytes
        link = workload.store_link
        self.store_latency_s = link.round_trip_ms / 1000 if link else 1e-4
        self._workload = workload

    def compute_lower_bound(self) -> float:
        model, workload = self.model, self._workload
        clips = zip(self.inputs, self.clips, strict=True)
        decode_times_s = [item.row_count * clip.frame_s for item, clip in clips]
        frame_count = sum(item.row_count for item in self.inputs)
        model_s = frame_count * model.row_ms / 1000
        model_cpu_s = model_s if model.mode == "cpu" else frame_count * self.checksum_s
        return max(
            model.load_s + model_s / workload.count_model_executors(model),
            (sum(decode_times_s) + model_cpu_s) / workload.cpu_count,
            max(decode_times_s),
        )
