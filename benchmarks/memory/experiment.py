"""What the memory benchmarks share: one measured worker, a sleeping model and the report."""

import contextlib
import json
import tempfile
from pathlib import Path

import numpy as np

import headrace
from headrace.units import MIB
from tests.support.clip_stages import add_model, count_model_loads, read_model_calls
from tests.support.measured_cluster import MeasuredCluster, verify_frames

CLIP_BYTES = 5_000_000
FRAME_BYTES = 1080 * 1920 * 3
SLOT_COUNT = 2
CPU_COUNT = 4


class Experiment(contextlib.ExitStack):
    """One job over `clips`, whose model takes `row_s` per frame in each of `SLOT_COUNT` slots."""

    def __init__(self, clips, budget_bytes, row_s, interval_s=0.01, enforcement="gate"):
        super().__init__()
        self.clips = clips
        self.row_s = row_s
        self.directory = Path(self.enter_context(tempfile.TemporaryDirectory()))
        self.cluster = self.enter_context(
            MeasuredCluster(
                budget_bytes,
                slot_count=SLOT_COUNT,
                cpus=CPU_COUNT,
                interval_s=interval_s,
                memory_enforcement=enforcement,
            )
        )

    def fetch_clips(self):
        """Return a pipeline that fetches `CLIP_BYTES` for each clip."""
        path = self.directory / "clip"
        path.write_bytes(np.random.default_rng().bytes(CLIP_BYTES))
        return headrace.from_items([clip | {"uri": str(path)} for clip in self.clips]).fetch()

    def submit_job(self, frames):
        """Embed the rows of the pipeline `frames` and write them."""
        pipeline = add_model(frames, self.directory, row_s=self.row_s)
        return self.cluster.client.submit(pipeline.write_delta(self.directory / "table"))

    def compute_busy_share(self, start_s, end_s):
        intervals = read_model_calls(self.directory)[:, :2].clip(start_s, end_s)
        return round(np.diff(intervals).sum() / SLOT_COUNT / (end_s - start_s), 3)

    def report_result(self, status, **figures):
        """Verify the table, and print one line of JSON."""
        self.cluster.check_health()
        verify_frames(self.directory / "table", self.clips)
        starts_s, ends_s, row_counts = read_model_calls(self.directory).T
        frame_count = sum(clip["frame_count"] for clip in self.clips)
        figures |= {
            "budget_mib": self.cluster.budget_bytes // MIB,
            "peak_mib": self.cluster.sampler.peak_bytes // MIB,
            "elapsed_s": round(status.elapsed_s, 1),
            "efficiency": round(frame_count * self.row_s / SLOT_COUNT / status.elapsed_s, 3),
            "embed_busy": self.compute_busy_share(starts_s.min(), ends_s.max()),
            "embedded_over_expected": round(row_counts.sum() / frame_count, 3),
            "model_loads": count_model_loads(self.directory),
        }
        print(json.dumps(figures), flush=True)


def build_expanding_clips(count, min_expansion, max_expansion):
    """Return clips of 1080p frames that decode to a random multiple of `CLIP_BYTES`."""
    expansions = np.random.default_rng().uniform(min_expansion, max_expansion, count)
    frame_counts = np.ceil(expansions * CLIP_BYTES / FRAME_BYTES)
    return [
        {"input_id": str(index), "frame_count": int(frame_count), "frame_bytes": FRAME_BYTES}
        for index, frame_count in enumerate(frame_counts)
    ]
