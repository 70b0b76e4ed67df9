"""An async generator that always raises after its first row stops its job."""

import pytest

import headrace as hr

pytestmark = pytest.mark.slow


@pytest.mark.parametrize("should_yield", [False, True])
def test_async_generator_that_always_raises_stops_the_job(tmp_path, should_yield):
    def decode_frames(row):
        yield from ({"frame": index} for index in range(300 if row["item"] < 8 else 3))

    async def generate_values(row):
        if should_yield:
            yield {"value": "start"}
        yield {"value": row["misspelled"]}

    rows = hr.from_items(range(20)).flat_map(decode_frames).flat_map(generate_values)
    with hr.LocalCluster(workers=2, memory="768MiB", cpus=2) as cluster:
        job = cluster.client.submit(rows.write_delta(tmp_path / "table"))
        with pytest.raises(hr.JobFailedError, match="has not succeeded for any input"):
            job.wait(30 if should_yield else 120)
