"""A job's first inputs need under an eighth of the budget, and do not fit beside a large model."""

import numpy as np
import pytest

import headrace as hr
from headrace.units import MIB

pytestmark = pytest.mark.slow


def test_only_the_oversized_first_inputs_get_entries(cluster):
    class Model:
        def __init__(self):
            self.weights = np.ones(1250 * MIB, np.uint8)

        def __call__(self, row):
            return {"size_bytes": np.ones(row["size_mib"] * MIB, np.uint8).nbytes}

    cluster.add_worker("Model,write", memory="1536MiB")
    cluster.start_nodes()
    cluster.wait_for_worker_count(1)
    items = [{"size_mib": size_mib} for size_mib in [180] * 3 + [1] * 30]
    rows = hr.from_items(items).map(Model, resources={"model": 1})

    status = cluster.client.submit(rows.write_delta(cluster.directory / "table")).wait(200)

    assert (status.row_count, status.error_count) == (30, 3)
