"""`flat_map(split=)` and the parts of a decoder give the rows of the unsplit input."""

import gc

import numpy as np
import pytest

import headrace as hr
from headrace.errors import MediaError
from tests.support.split_stages import RangeDecoder, SlowStartDecoder, count_up, split_range

pytestmark = pytest.mark.slow

STOPS = {"empty": 0, "one part": 7, "several parts": 95, "more rows than parts": 12_000}
ITEMS = [{"input_id": key, "start": 0, "stop": stop} for key, stop in STOPS.items()]


def list_column(rows, name="index"):
    return {key: [row[name] for row in input_rows] for key, input_rows in rows.items()}


def list_expected(transform=list):
    return {key: transform(range(stop)) for key, stop in STOPS.items() if stop}


def test_function_gets_the_rows_of_split(run_pipeline):
    def label_rows(row, offset):
        return ({"index": row["start"] + offset} for _ in count_up(row))

    source = hr.from_items(ITEMS).map(lambda row: row)
    rows, errors = run_pipeline(source.flat_map(label_rows, split=split_range, fn_args=[1]))

    assert not errors
    assert list_column(rows) == list_expected(lambda items: [i // 10 * 10 + 1 for i in items])


def test_input_is_split_after_stages_of_every_kind(run_pipeline):
    async def pass_row(row):
        return row

    def list_bounds(row):
        yield {"bounds": [row["start"], row["stop"]]}

    items = [{"start": 0, "stop": 20, "padding": "x" * 50_000}] * 200
    items = [{"input_id": str(index), **item} for index, item in enumerate(items)]
    source = hr.from_items(items).map(pass_row).map_batches(lambda batch: batch)
    source = source.filter(lambda row: True)
    rows, _ = run_pipeline(source.flat_map(list_bounds, split=split_range))

    assert list(list_column(rows, "bounds").values()) == [[[0, 10], [10, 20]]] * 200


def test_later_stages_may_filter_and_expand(run_pipeline):
    rows, _ = run_pipeline(
        hr.from_items(ITEMS)
        .flat_map(count_up, split=split_range)
        .filter(lambda row: not 10 <= row["index"] < 35)
        .map_batches(lambda batch: batch)
        .flat_map(lambda row: [row] * (row["index"] % 3))
    )

    assert list_column(rows) == list_expected(
        lambda items: [i for i in items if not 10 <= i < 35 for _ in range(i % 3)]
    )


def test_input_of_an_ordered_stage_is_not_split(run_pipeline):
    def refuse_row(row):
        raise AssertionError("split was called")

    def number_rows(rows):
        return ({"index": row["index"], "rank": rank} for rank, row in enumerate(rows))

    source = hr.from_items(ITEMS).flat_map(count_up, split=refuse_row)
    rows, errors = run_pipeline(source.flat_map_groups(number_rows))

    assert not errors
    assert list_column(rows) == list_column(rows, "rank") == list_expected()


def test_split_may_reuse_its_row_and_its_buffer(run_pipeline):
    def reuse_row(row):
        row["bounds"] = np.zeros(2, int)
        for part in split_range(row):
            row["bounds"][:] = part["start"], part["stop"]
            yield row

    def count_bounds(row):
        return count_up(dict(zip(("start", "stop"), row["bounds"], strict=True)))

    rows, _ = run_pipeline(hr.from_items(ITEMS).flat_map(count_bounds, split=reuse_row))

    assert list_column(rows) == list_expected()


@pytest.mark.parametrize("padding_bytes", [1 << 20, 30 << 20])
def test_split_rows_that_exceed_the_budget_run_in_their_executor(
    run_pipeline, tmp_path, padding_bytes
):
    def split_lines(row):
        for line in row["data"]:
            yield {"data": [line], "padding": bytes(padding_bytes)}

    def parse_lines(row):
        return ({"index": int(line)} for line in row["data"])

    (path := tmp_path / "lines").write_text("\n".join(map(str, range(40))))
    source = hr.from_items([{"input_id": "lines", "uri": str(path)}]).fetch(mode="file")
    rows, _ = run_pipeline(source.flat_map(parse_lines, split=split_lines))

    assert list_column(rows) == {"lines": list(range(40))}


def test_split_rows_that_refer_to_one_file_hold_no_open_files(run_pipeline, tmp_path):
    def split_records(row):
        yield from ({"data": row["data"], "index": index} for index in range(250))
        file_count = sum(type(item) is type(row["data"]) for item in gc.get_objects())
        assert file_count < 50

    def read_record(row):
        row["data"].seek(row["index"])
        yield {"index": row["data"].read(1)[0]}

    (path := tmp_path / "records").write_bytes(bytes(range(250)))
    source = hr.from_items([{"input_id": "records", "uri": str(path)}]).fetch(mode="file")
    rows, errors = run_pipeline(source.flat_map(read_record, split=split_records))

    assert not errors
    assert list_column(rows) == {"records": list(range(250))}


@pytest.mark.parametrize("fetches_file", [False, True])
@pytest.mark.parametrize("is_class", [False, True])
def test_transient_error_repeats_only_its_call(run_pipeline, tmp_path, fetches_file, is_class):
    def log_call(name):
        with (tmp_path / name).open("a") as file:
            file.write("x")
            return file.tell()

    def split_requests(row):
        log_call(f"split-{row['input_id']}")
        return split_range(row, step=1)

    def send_request(row):
        head = row["data"].read(4) if fetches_file else b"head"
        if row["start"] % 10 == 5 and log_call(f"request-{row['start']}") == 1:
            raise ConnectionError("the service is busy")
        yield {"index": row["start"], "head": head}

    class RequestSender:
        def __call__(self, row):
            return send_request(row)

    (path := tmp_path / "input").write_text("head and tail")
    source = hr.from_items([{"input_id": "long", "uri": str(path), "start": 0, "stop": 400}])
    source = source.fetch(mode="file") if fetches_file else source
    function = RequestSender if is_class else send_request
    rows, errors = run_pipeline(source.flat_map(function, split=split_requests))

    assert not errors
    assert rows == {"long": [{"index": index, "head": b"head"} for index in range(400)]}
    # Each attempt calls `split_requests`, and 40 calls fail.
    assert (tmp_path / "split-long").stat().st_size < 10


def test_exception_in_split_fails_only_its_input(run_pipeline):
    def split_and_raise(row):
        yield from split_range(row)
        if row["input_id"] == "several parts":
            raise MediaError("the index is damaged")

    rows, errors = run_pipeline(hr.from_items(ITEMS).flat_map(count_up, split=split_and_raise))

    assert {key: entry["stage"] for key, entry in errors.items()} == {"several parts": "count_up"}
    assert rows.keys() == {"one part", "more rows than parts"}


def test_split_that_yields_no_dict_stops_the_job(run_pipeline):
    with pytest.raises(hr.JobFailedError, match="split= of stage 'count_up' yielded int"):
        run_pipeline(hr.from_items(ITEMS).flat_map(count_up, split=lambda row: [row, 5]))


def test_subclass_that_wraps_a_decoder_is_not_split(run_pipeline):
    class NumberingDecoder(RangeDecoder):
        def __call__(self, row):
            return ({"rank": rank} for rank, _ in enumerate(super().__call__(row)))

    items = [{"input_id": "long", "start": 0, "stop": 60, "mismatch_index": -1}]
    rows, _ = run_pipeline(hr.from_items(items).flat_map(NumberingDecoder()))

    assert list_column(rows, "rank") == {"long": list(range(60))}


def test_input_whose_part_fails_its_check_starts_again_unsplit(cluster, run_pipeline, tmp_path):
    items = [
        {"input_id": key, "start": 0, "stop": stop, "mismatch_index": index}
        for key, stop, index in [("valid", 60, -1), ("last part", 60, 59), ("only part", 1, 0)]
    ]
    rows, errors = run_pipeline(hr.from_items(items).flat_map(RangeDecoder()))

    assert not errors
    assert list_column(rows) == {item["input_id"]: list(range(item["stop"])) for item in items}
    assert {key: set(flags) for key, flags in list_column(rows, "is_part").items()} == {
        "valid": {True},
        "last part": {False},
        "only part": {False},
    }
    # The replay of the next job meets the same mismatches.
    items.append({**items[0], "input_id": "new"})
    rows, errors = run_pipeline(hr.from_items(items).flat_map(RangeDecoder()))
    assert len(rows) == 4 and not errors
    assert not list(tmp_path.glob("table/_headrace/parts/*"))


@pytest.mark.parametrize("stop", [100, 1000])
def test_running_part_leaves_its_rest_to_idle_executors(run_pipeline, stop):
    items = [{"input_id": "slow", "start": 0, "stop": stop}]
    items += [{"input_id": str(index), "start": 1, "stop": 3} for index in range(50)]
    indexes = hr.from_items(items).map(lambda row: row).flat_map(SlowStartDecoder())

    rows, errors = run_pipeline(
        indexes.map(lambda row: {**row, "double": 2 * row["index"]}),
        volatile_columns=["part_start", "part_stop"],
    )

    assert not errors and len(rows) == len(items)
    assert [row["double"] for row in rows["slow"]] == list(range(0, 2 * stop, 2))
    first_rows = [row for row in rows["slow"] if row["part_start"] == 0]
    assert len(first_rows) < first_rows[0]["part_stop"]
