import asyncio
import itertools

import pytest

import headrace as hr


def count_forever(row):
    return ({"n": n} for n in itertools.count(row["item"]))


async def add_square(row):
    await asyncio.sleep(0)
    return row | {"square": row["n"] ** 2}


def test_take_computes_only_the_first_rows_and_writes_nothing(tmp_path):
    pipeline = (
        hr.from_items([10, None])
        .flat_map(count_forever)
        .map_batches(lambda batch: {"n": batch["n"] + 1}, resources={"gpu": 1})
        .map(add_square)
        .window(2)
        .write_delta(tmp_path / "table")
    )

    rows = pipeline.take(2)

    assert [row["square"].tolist() for row in rows] == [[121, 144], [169, 196]]
    assert not list(tmp_path.iterdir())


def test_take_works_inside_an_event_loop_and_returns_fewer_rows_if_there_are_no_more():
    async def run_notebook_cell():
        return hr.from_items([1, 2]).map(lambda row: {"n": row["item"]}).map(add_square).take()

    assert asyncio.run(run_notebook_cell()) == [{"n": 1, "square": 1}, {"n": 2, "square": 4}]


def test_take_skips_a_damaged_input_with_a_warning(tmp_path):
    (tmp_path / "damaged.png").write_bytes(b"no image")

    with pytest.warns(UserWarning, match="damaged.png"):
        assert hr.read_files(tmp_path).fetch().decode_image().take() == []


def test_exception_of_a_stage_names_the_input():
    with pytest.raises(KeyError, match="The input was 'first'"):
        hr.from_items(["first"]).map(lambda row: row["missing"]).take()


def test_take_leaves_the_classes_of_a_script_unchanged():
    script = {"__name__": "__main__", "SCALE": 2}
    exec("class Model:\n    def __call__(self, row): return {'y': SCALE}", script)
    pipeline = hr.from_items([1]).map(script["Model"])
    assert pipeline.take(1)[0]["y"] == 2

    script["SCALE"] = 3

    assert script["Model"]()({})["y"] == pipeline.take(1)[0]["y"] == 3


def test_asyncio_timeout_applies_across_the_yields_of_a_stage():
    async def stream_values(row):
        try:
            async with asyncio.timeout(0.01):
                yield {"value": "first"}
                await asyncio.sleep(2)
        except TimeoutError:
            yield {"value": "timeout"}

    rows = hr.from_items([1]).flat_map(stream_values).take()

    assert [row["value"] for row in rows] == ["first", "timeout"]


def test_async_generator_ends_when_a_later_stage_skips_its_input():
    async def stream_data(row):
        while True:
            yield {"data": b"no image"}

    with pytest.warns(UserWarning, match="skipped input") as warnings:
        assert hr.from_items([1, 2]).flat_map(stream_data).decode_image().take() == []
    assert len(warnings) == 2


@pytest.mark.parametrize(
    ("last_line", "expected_error"),
    [("0,/0", None), ("0,/other", "two URIs"), (",/other", "'id' is empty")],
)
def test_take_checks_ids_as_a_job_does(tmp_path, last_line, expected_error):
    lines = ["id,uri", *(f"{index},/{index}" for index in range(1001))]
    (tmp_path / "a.csv").write_text("\n".join(lines))
    (tmp_path / "b.csv").write_text(f"id,uri\n{last_line}")
    pipeline = hr.read_manifest([tmp_path / "a.csv", tmp_path / "b.csv"], id_column="id")

    assert len(pipeline.take(2)) == 2
    if expected_error:
        with pytest.raises(hr.ManifestError, match=expected_error):
            pipeline.take(2000)
    else:
        assert len(pipeline.take(2000)) == 1001
