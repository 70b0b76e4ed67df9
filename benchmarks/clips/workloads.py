"""The workloads. docs/internals/benchmarks.md has their targets and results."""

from dataclasses import replace

from benchmarks.clips.spec import ClipGroup, ModelSpec, Size, Workload
from benchmarks.harness.network import Link
from benchmarks.harness.topology import FaultStep, Worker

MB = 10**6


def _build_workers(count: int, memory_mib: int, slot_count: int = 3) -> list[Worker]:
    return [Worker(4, memory_mib, {"model": slot_count})] * count


def _build_weekly_clips(count: int) -> ClipGroup:
    return ClipGroup(count, (0.5 * MB, 5 * MB), (1, 500), ((360, 640), (480, 854)))


def _build_short_clips(count: int = 400) -> ClipGroup:
    """Return clips of 1 to 720 frames, 58 on average."""
    return ClipGroup(count, (0.2 * MB, MB), (1, 500))


def _build_clips_of_size(count: int, mean_frame_count: int, size: Size) -> ClipGroup:
    expansion = 200
    mean_bytes = mean_frame_count * size[0] * size[1] * 3 / expansion
    return ClipGroup(count, (0.4 * mean_bytes, 2 * mean_bytes), (expansion, expansion), (size,))


SMOKE = Workload(
    "A few seconds on two cores",
    [Worker(1, 768, {"model": 1})] * 2,
    [
        ClipGroup(60, (0.1 * MB, MB), (1, 500), fault_probabilities={"truncated": 0.05}),
        ClipGroup(1, (5 * MB, 5 * MB), (400, 400), ((720, 1280),)),
    ],
    (ModelSpec(row_ms=2),),
    decode_ms=0.2,
)

_WEEKLY = Workload(
    "2 MB clips that expand 1 to 500 times, with a run of clips that decode to 2 GB",
    _build_workers(4, 2048),
    [
        _build_weekly_clips(220),
        ClipGroup(12, (5 * MB, 5 * MB), (400, 400)),
        _build_weekly_clips(220),
    ],
)
_DISAGGREGATED = Workload(
    "All models are on one worker, so most frames cross the network",
    [*[Worker(4, 1024)] * 3, Worker(4, 4096, {"model": 8})],
    [ClipGroup(900, (0.5 * MB, 5 * MB), (20, 500))],
    (ModelSpec(row_ms=0.6, mode="sleep", weights_mib=100),),
)

STANDARD = {
    "weekly": _WEEKLY,
    "weekly-512": replace(
        _WEEKLY, description="weekly with 512 MiB per worker", workers=_build_workers(4, 512)
    ),
    "burst": Workload(
        "Clips that expand 1 to 4 times, then 28 that expand 400 to 500 times",
        _build_workers(4, 1024),
        [ClipGroup(400, (MB, 3 * MB), (1, 4)), ClipGroup(28, (5 * MB, 5 * MB), (400, 500))],
    ),
    "saturated": Workload(
        "A model on every core, so each cycle that the engine uses is lost throughput",
        _build_workers(4, 1024, slot_count=4),
        [_build_weekly_clips(600)],
    ),
    "images": Workload(
        "300,000 inputs of one frame, and a fast model",
        _build_workers(4, 1024),
        [ClipGroup(300_000, (100, 100), (15, 100), ((128, 128), (96, 160)))],
        (ModelSpec(row_ms=1),),
        decode_ms=0.1,
        model_input_size=(64, 64),
    ),
    "disaggregated": _DISAGGREGATED,
    "dirty": Workload(
        "Damaged files, and decoders that crash, hang or allocate more than the budget",
        _build_workers(4, 2048),
        [
            ClipGroup(
                400,
                (0.3 * MB, 3 * MB),
                (1, 500),
                fault_probabilities={
                    "truncated": 0.02,
                    "garbage": 0.01,
                    "empty": 0.01,
                    "missing": 0.01,
                    "crash": 0.01,
                    "hang": 0.005,
                },
            ),
            ClipGroup(6, (MB, MB), (50, 50), allocation_mib=800),
            ClipGroup(6, (MB, MB), (50, 50), allocation_mib=4000, is_oversized=True),
        ],
        is_shuffled=True,
        decode_timeout_s=5,
    ),
    "mixed-faults": replace(
        _WEEKLY,
        description="weekly while a worker and the coordinator are killed and a worker is paused",
        fault_steps=(
            FaultStep(0.20, "kill", "worker0"),
            FaultStep(0.25, "start", "worker0"),
            FaultStep(0.40, "kill", "coordinator"),
            FaultStep(0.45, "start", "coordinator"),
            FaultStep(0.55, "pause", "worker1"),
            FaultStep(0.85, "resume", "worker1"),
        ),
    ),
}
# Neither peer completes "dirty", and each runs on one node, where "mixed-faults" has no meaning.
PEER_WORKLOAD_NAMES = ("weekly", "burst", "saturated", "images", "disaggregated")

_WORKERS = _build_workers(2, 1024)
_HEAVY_CLIPS = ClipGroup(3, (8 * MB, 10 * MB), (500, 500))
_LIGHT_CLIPS = ClipGroup(150, (0.5 * MB, 2 * MB), (2, 30))
_RISING_EXPANSION = [
    ClipGroup(4, (0.7 * MB, 1.2 * MB), (500 ** (step / 25),) * 2) for step in range(26)
]
_REMOTE_MODELS = Workload(
    "Three workers decode for a fourth, which has the models: 300 MB/s of frames",
    [*[Worker(2, 1024)] * 3, Worker(2, 2048, {"model": 4})],
    [_build_short_clips(700)],
    (ModelSpec(row_ms=2, mode="sleep"),),
    decode_ms=2,
)

VARIATIONS = {
    "heavy-first": Workload(
        "The first 3 of 303 inputs hold 80% of the work",
        _WORKERS,
        [_HEAVY_CLIPS, _LIGHT_CLIPS, _LIGHT_CLIPS],
    ),
    "heavy-middle": Workload(
        "The middle 3 of 303 inputs hold 80% of the work",
        _WORKERS,
        [_LIGHT_CLIPS, _HEAVY_CLIPS, _LIGHT_CLIPS],
    ),
    "heavy-last": Workload(
        "The last 3 of 303 inputs hold 80% of the work",
        _WORKERS,
        [_LIGHT_CLIPS, _LIGHT_CLIPS, _HEAVY_CLIPS],
    ),
    "drifting": Workload(
        "Expansion rises from 1 to 500 and falls again",
        _WORKERS,
        [*_RISING_EXPANSION, *reversed(_RISING_EXPANSION)],
    ),
    "alternating": Workload(
        "40 clips that expand 1 to 2 times alternate with 3 that expand 400 to 500 times",
        _WORKERS,
        [ClipGroup(40, (MB, 3 * MB), (1, 2)), ClipGroup(3, (2 * MB, 2 * MB), (400, 500))] * 6,
    ),
    "resolutions": Workload(
        "Frames from 240p to 8K, at 2 ms of decoding per megapixel",
        _WORKERS,
        [
            _build_clips_of_size(120, 150, (240, 426)),
            _build_clips_of_size(40, 100, (720, 1280)),
            _build_clips_of_size(25, 60, (1080, 1920)),
            _build_clips_of_size(12, 25, (2160, 3840)),
            _build_clips_of_size(8, 10, (4320, 7680)),
        ],
        is_shuffled=True,
        decode_ms=0,
        decode_ms_per_megapixel=2,
    ),
    "large-frames": Workload(
        "Decoding 4K and 8K frames is the bottleneck, and memory limits the decoders",
        [Worker(8, 2048, {"model": 1})],
        [_build_clips_of_size(60, 20, (2160, 3840)), _build_clips_of_size(18, 10, (4320, 7680))],
        (ModelSpec(row_ms=1, mode="sleep"),),
        is_shuffled=True,
        ids_per_file=3,
        decode_ms_per_megapixel=4,
        measures_cpu=True,
    ),
    "unequal-models": Workload(
        "Models of 2 GiB load in 3 s on two unequal workers, and two others have none",
        [
            Worker(1, 512),
            Worker(1, 1024),
            Worker(2, 4864, {"model": 2}),
            Worker(4, 9216, {"model": 4}),
        ],
        [_build_short_clips(420)],
        (ModelSpec(weights_mib=2048, load_s=3),),
        decode_ms=1.5,
        measures_cpu=True,
    ),
    "unequal-workers": Workload(
        "Workers with 1, 2 and 5 cores, 0.5 to 4 GiB, and 1, 1 and 4 model slots",
        [Worker(1, 512, {"model": 1}), Worker(2, 768, {"model": 1}), Worker(5, 4096, {"model": 4})],
        [_build_short_clips()],
    ),
    "large-models": Workload(
        "Models of 1.5 GiB that load in 4 s fill 82% of each budget",
        _build_workers(2, 5632),
        [_build_short_clips(330)],
        (ModelSpec(weights_mib=1536, load_s=4),),
    ),
    "costly-calls": Workload(
        "Each model call costs 50 ms more, which the lower bound omits",
        _WORKERS,
        [_build_short_clips()],
        (ModelSpec(call_ms=50),),
    ),
    "slow-decode": Workload(
        "Decoding costs ten times as much as the model",
        _build_workers(2, 1024, slot_count=1),
        [_build_short_clips(500)],
        (ModelSpec(row_ms=0.5),),
        decode_ms=5,
    ),
    "slow-fetch": Workload(
        "1 GB of clips comes from S3 at 50 MB/s",
        _WORKERS,
        [ClipGroup(550, (MB, 3 * MB), (1, 20))],
        store_link=Link(download_bytes_per_s=50 * MB),
    ),
    "slow-write": Workload(
        "760 MB of embeddings goes to S3 at 40 MB/s",
        _WORKERS,
        [_build_short_clips()],
        (ModelSpec(row_ms=1),),
        embedding_length=8192,
        store_link=Link(upload_bytes_per_s=40 * MB),
    ),
    "store-latency": Workload(
        "The manifest, the clips and the table are on S3, with a round trip of 100 ms",
        _WORKERS,
        [_build_short_clips()],
        store_link=Link(round_trip_ms=100),
    ),
    "remote-models": _REMOTE_MODELS,
    "remote-tls": replace(_REMOTE_MODELS, description="remote-models with TLS", use_tls=True),
    "remote-latency": replace(
        _REMOTE_MODELS,
        description="remote-models with a round trip of 20 ms between all nodes",
        node_link=Link(round_trip_ms=20),
    ),
    "two-models": Workload(
        "Frames pass through two model stages, of which the second is slower",
        [Worker(4, 1024, {"detector": 1, "model": 2})] * 2,
        [_build_short_clips(350)],
        (ModelSpec(row_ms=1.5, resource="detector"), ModelSpec(row_ms=4)),
    ),
    "ten-inputs": Workload(
        "Ten long clips for six model slots",
        _WORKERS,
        [ClipGroup(10, (2 * MB, 5 * MB), (500, 500))],
    ),
    "large-batches": Workload(
        "An accelerator that takes 0.5 ms per frame and 8 ms per call, which the bound omits",
        _build_workers(2, 2048, slot_count=1),
        [_build_clips_of_size(400, 150, (240, 320))],
        (ModelSpec(row_ms=0.5, call_ms=8, mode="sleep"),),
    ),
    "decode-worker": Workload(
        "Models use every core of two workers, and a third worker can only decode",
        [Worker(2, 1024), *[Worker(3, 1024, {"model": 3})] * 2],
        [_build_clips_of_size(300, 35, (240, 320))],
        (ModelSpec(row_ms=10),),
        decode_ms=2.5,
    ),
    "long-last": Workload(
        "The last 3 clips take 4 s each to decode, and two decoders are needed",
        _build_workers(1, 4096, slot_count=2),
        [
            _build_clips_of_size(170, 53, (240, 320)),
            ClipGroup(3, (2.3 * MB, 2.3 * MB), (200, 200), ((240, 320),)),
        ],
        (ModelSpec(row_ms=2, mode="sleep"),),
        decode_ms=2,
    ),
    "tight-memory": Workload(
        "Three models leave 50 MiB for clips of up to 27 MB",
        _build_workers(1, 1024),
        [ClipGroup(84, (0.3 * MB, 27 * MB), (50, 50), ((720, 1280),))],
        (ModelSpec(weights_mib=200),),
    ),
    "million-inputs": Workload(
        "A million inputs of one small frame, with 0.14 ms of work each",
        _build_workers(2, 1024, slot_count=2),
        [ClipGroup(20_000, (50, 50), (15, 50), ((32, 32),))],
        (ModelSpec(row_ms=0.1),),
        ids_per_file=50,
        decode_ms=0.04,
        model_input_size=(16, 16),
        embedding_length=16,
    ),
}
