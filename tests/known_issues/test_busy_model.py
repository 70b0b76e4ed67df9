"""Open bugs that leave a model idle without a fault."""

import pytest

import headrace as hr
from headrace.units import MIB
from tests.support.clip_stages import add_model, build_clips, count_model_loads, decode_frames


@pytest.mark.slow
@pytest.mark.xfail(
    reason="an input is oversized only once it has had the worker to itself",
    strict=False,  # The model is loaded again only if other inputs remain.
)
def test_input_with_many_small_allocations_does_not_evict_the_model(tmp_path):
    def decode_clip(row):
        blocks = [bytearray(32 * MIB) for _ in range(64 * (row["input_id"] == "3"))]
        del blocks
        return decode_frames(row)

    frames = hr.from_items(build_clips(60, 30, 1000)).flat_map(decode_clip, max_concurrency=1)
    with hr.LocalCluster(1, memory="640MiB", cpus=2, resources={"model": 1}) as cluster:
        cluster.client.submit(add_model(frames, tmp_path).write_delta(tmp_path / "table")).wait(60)

    assert count_model_loads(tmp_path) == 1
