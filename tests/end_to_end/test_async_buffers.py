import asyncio

import numpy as np

import headrace as hr


def test_async_flat_map_may_reuse_the_buffer_of_a_returned_list(run_pipeline):
    class Splitter:
        def __init__(self):
            self.buffer = np.zeros((4, 1), np.int64)

        async def __call__(self, row):
            await asyncio.sleep(0.01)
            self.buffer[:] = row["item"]
            return [{"value": view} for view in self.buffer]

    rows, _ = run_pipeline(hr.from_items(range(50)).flat_map(Splitter))

    assert rows == {str(item): [{"value": [item]}] * 4 for item in range(50)}
