"""The parameters of a workload."""

from dataclasses import dataclass, field
from typing import Literal

from benchmarks.harness.network import Link
from benchmarks.harness.topology import FaultStep, Worker

Size = tuple[int, int]
Fault = Literal["truncated", "garbage", "empty", "missing", "crash", "hang"]


@dataclass(frozen=True)
class ClipGroup:
    """Consecutive clips of a manifest. Each range is sampled log-uniformly."""

    count: int
    compressed_bytes: tuple[float, float]
    expansion: tuple[float, float]
    resolutions: tuple[Size, ...] = ((360, 640),)
    fault_probabilities: dict[Fault, float] = field(default_factory=dict)
    # The decoder allocates this much halfway through each clip.
    allocation_mib: int = 0
    is_oversized: bool = False


@dataclass(frozen=True)
class ModelSpec:
    """A model whose call costs `call_ms + row_ms * row_count`.

    The cost is CPU time in mode "cpu", and wall time in mode "sleep", as on an accelerator.
    """

    row_ms: float = 5.0
    call_ms: float = 0.0
    mode: Literal["cpu", "sleep"] = "cpu"
    weights_mib: int = 0
    load_s: float = 0.0
    resource: str = "model"
    # Without slots, the stage declares no resources and the engine chooses its executors.
    has_slots: bool = True


@dataclass(frozen=True)
class Workload:
    """A cluster, a collection of clips, and the cost of each stage."""

    description: str
    workers: list[Worker]
    clip_groups: list[ClipGroup]
    models: tuple[ModelSpec, ...] = (ModelSpec(),)
    is_shuffled: bool = False
    # The manifest lists all files this many times, under distinct ids.
    ids_per_file: int = 1
    decode_ms: float = 0.5
    decode_ms_per_megapixel: float = 0.0
    decode_timeout_s: float = 60.0
    model_input_size: Size = (224, 224)
    embedding_length: int = 512
    # With a link, the manifest, the clips and the table are on an S3 server behind it.
    store_link: Link | None = None
    node_link: Link | None = None
    use_tls: bool = False
    fault_steps: tuple[FaultStep, ...] = ()
    # Whether the lower bound uses the CPU time measured inside the stages, and not their nominal
    # cost, which omits the resize step and whatever a busy machine adds.
    measures_cpu: bool = False

    @property
    def cpu_count(self) -> int:
        return sum(worker.cpu_count for worker in self.workers)

    @property
    def memory_mib(self) -> int:
        return sum(worker.memory_mib for worker in self.workers)

    def count_slots(self, resource: str = "model") -> int:
        return sum(worker.slots.get(resource, 0) for worker in self.workers)

    def count_model_executors(self, model: ModelSpec) -> int:
        """Return how many calls of `model` can make progress at once."""
        if not model.has_slots:
            return self.cpu_count
        if model.mode == "sleep":
            return self.count_slots(model.resource)
        return sum(min(w.cpu_count, w.slots.get(model.resource, 0)) for w in self.workers)

    def compute_decode_cost(self, height: int, width: int) -> float:
        """Return the CPU seconds that decoding one frame takes at least."""
        return (self.decode_ms + self.decode_ms_per_megapixel * height * width / 1e6) / 1000
