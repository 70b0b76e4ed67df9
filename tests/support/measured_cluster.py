"""A local cluster whose workers' memory is sampled, and checks of the tables that it writes."""

from collections import Counter
from types import SimpleNamespace

import deltalake
import numpy as np

from headrace import LocalCluster
from headrace.table.reading.inspection import TableSnapshot
from tests.support.clip_stages import compute_frame_value
from tests.support.memory_sampler import MemorySampler


class MeasuredCluster(LocalCluster):
    """One worker with a budget of `budget_bytes`."""

    def __init__(self, budget_bytes, *, slot_count=1, cpus=2, interval_s=0.004, **options):
        super().__init__(memory=budget_bytes, cpus=cpus, resources={"model": slot_count}, **options)
        self.budget_bytes = budget_bytes
        self.is_gated = options.get("memory_enforcement") != "poll"
        self.sampler = MemorySampler(self.process_ids[1], interval_s)

    def close(self):
        self.sampler.close()
        super().close()


def read_errors(table_path):
    """Return the error entries by input id."""
    rows = TableSnapshot(str(table_path)).iterate_error_entries()
    return {row["input_id"]: SimpleNamespace(**row) for row in rows}


def open_dataset(table_path):
    return deltalake.DeltaTable(table_path).to_pyarrow_dataset()


def verify_frames(table_path, clips):
    """Assert that the table has each frame of `clips` once, with its value, and no other row."""
    table = open_dataset(table_path).to_table()
    clip_indexes = table["input_id"].cast("int64").to_numpy()
    row_indexes = table["row_index"].to_numpy()
    expected_counts = {int(clip["input_id"]): clip["frame_count"] for clip in clips}
    assert Counter(clip_indexes.tolist()) == expected_counts
    assert len(np.unique(clip_indexes << 32 | row_indexes)) == len(table)
    assert np.array_equal(table["value"], compute_frame_value(clip_indexes, row_indexes))
