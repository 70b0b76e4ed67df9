"""A job that reads the table of an earlier one."""

import datetime
import shutil
from pathlib import Path

import numpy as np
import pyarrow as pa
import pytest
from deltalake import DeltaTable, WriterProperties, write_deltalake

import headrace as hr
from headrace import partitions
from headrace.sources import result_reader, row_cache
from headrace.table.maintenance.compaction import compact_table
from headrace.table.maintenance.verification import verify_table
from headrace.table.reading import data_files

FORMAT_1_PATH = Path(__file__).parents[1] / "table/fixtures/format_version_1"


def split_words(row):
    if row["text"] == "bad":
        raise hr.errors.MediaError("bad text")
    return [{"word": word, "vector": np.float32([len(word), 1])} for word in row["text"].split()]


def capitalize_words(batch):
    return {"word": [word.upper() for word in batch["word"]], "length": batch["vector"][:, 0]}


@pytest.fixture
def source_path(tmp_path):
    return tmp_path / "words"


@pytest.fixture
def write_words(cluster, source_path):
    def write_words(version="", **texts):
        items = hr.from_items([{"input_id": key, "text": text} for key, text in texts.items()])
        options = {"version": version, "on_change": "reprocess", "max_error_rate": 1}
        cluster.client.submit(
            items.flat_map(split_words).write_delta(source_path, **options)
        ).wait()

    return write_words


@pytest.fixture
def update_table(cluster, source_path, tmp_path):
    """Run the second job. Return its number of new outputs, and the table's text by input."""

    def update_table(**options):
        results = hr.read_results(source_path, ["word", "vector"]).map_batches(capitalize_words)
        status = cluster.client.submit(results.write_delta(tmp_path / "table", **options)).wait()
        assert not verify_table(str(tmp_path / "table"), None, tmp_path).violations
        return status.committed_count, read_texts(tmp_path / "table")

    return update_table


def read_texts(table_path):
    texts = {}
    rows = DeltaTable(table_path).to_pyarrow_dataset().to_table().sort_by("row_index")
    for row in rows.to_pylist():
        texts[row["input_id"]] = f"{texts.get(row['input_id'], '')} {row['word']}".strip()
    return texts


def test_second_job_follows_new_replaced_failed_and_deleted_inputs(
    write_words, update_table, source_path
):
    write_words(a="one two", b="three", c="four", d="five", e="six", empty="", failed="bad")
    assert update_table() == (
        6,
        {"a": "ONE TWO", "b": "THREE", "c": "FOUR", "d": "FIVE", "e": "SIX"},
    )

    write_words(b="seven", c="bad", e="", failed="eight")
    hr.delete_inputs(source_path, ["d"])

    expected_texts = {"a": "ONE TWO", "b": "SEVEN", "failed": "EIGHT"}
    assert update_table() == (3, expected_texts)
    assert update_table() == (0, expected_texts)
    write_words(version="2", a="one two")
    assert update_table() == (1, expected_texts)
    hr.delete_inputs(source_path, ["a", "b", "e", "empty", "failed"])
    assert update_table() == (0, {})


@pytest.mark.parametrize(
    "merge_files", [compact_table, lambda uri: DeltaTable(uri).optimize.z_order(["word"])]
)
def test_merging_files_changes_no_input(write_words, update_table, source_path, merge_files):
    write_words(a="z b y a")
    write_words(b="x c")
    update_table()

    merge_files(str(source_path))

    assert update_table()[0] == 0
    rows = sorted(hr.read_results(source_path).take(9), key=lambda row: row["input_id"])
    assert "".join(row["word"] for row in rows) == "zbyaxc"
    write_words(b="w d", c="e")
    assert update_table() == (2, {"a": "Z B Y A", "b": "W D", "c": "E"})


def test_input_that_lost_some_rows_to_another_program_gets_an_error_entry(
    write_words, update_table, source_path, tmp_path
):
    write_words(a="one two", b="two", c="three")
    update_table()

    DeltaTable(source_path).delete("word = 'two'")

    assert update_table() == (0, {"c": "THREE"})
    [entry] = DeltaTable(tmp_path / "table/_errors").to_pyarrow_dataset().to_table().to_pylist()
    assert (entry["input_id"], entry["error_type"]) == ("a", "DamagedOutputError")


def test_input_whose_replacement_was_undone_loses_its_rows_until_it_is_repaired(
    write_words, update_table, source_path
):
    write_words(a="one", b="two")
    version = DeltaTable(source_path).version()
    write_words(b="three")
    update_table()

    DeltaTable(source_path).restore(version)

    assert update_table() == (0, {"a": "ONE"})
    write_words(b="two")
    assert update_table() == (1, {"a": "ONE", "b": "TWO"})


def test_source_that_was_created_again_is_refused(write_words, update_table, source_path):
    write_words(a="one", b="two")
    update_table()
    shutil.rmtree(source_path)
    write_words(a="one")

    with pytest.raises(hr.JobFailedError, match="source_table_id"):
        update_table()


@pytest.mark.slow
def test_inputs_that_a_recreated_source_lacks_are_deleted_only_by_reprocessing(
    write_words, update_table, source_path, tmp_path
):
    write_words(a="one", b="two", c="three four", empty="")
    DeltaTable(source_path).delete("word = 'four'")
    update_table()
    shutil.rmtree(source_path)
    write_words(a="five", d="six")

    with pytest.raises(hr.JobFailedError, match=r"3 inputs that .*words has never had.* 'b'"):
        update_table(on_change="keep")
    assert read_texts(tmp_path / "table") == {"a": "ONE", "b": "TWO"}

    assert update_table(on_change="reprocess") == (2, {"a": "FIVE", "d": "SIX"})
    assert DeltaTable(tmp_path / "table/_errors").to_pyarrow_dataset().count_rows() == 0
    assert update_table() == (0, {"a": "FIVE", "d": "SIX"})


@pytest.mark.slow
def test_z_ordered_source_is_decoded_a_bounded_number_of_times(cluster, source_path, monkeypatch):
    def build_rows(row):
        keys = np.random.default_rng(int(row["input_id"])).random(20)
        return [{"input_id": row["input_id"], "key": key, "pair": key * np.ones(2)} for key in keys]

    def count_decoded_rows(*arguments):
        for batch in data_files.iterate_rows(*arguments):
            decoded_counts.append(len(batch))
            yield batch

    items, decoded_counts = [{"input_id": f"{index:03}"} for index in range(500)], []
    cluster.client.submit(hr.from_items(items).flat_map(build_rows).write_delta(source_path)).wait()
    properties = WriterProperties(max_row_group_size=1000)
    DeltaTable(source_path).optimize.z_order(["key"], writer_properties=properties)
    monkeypatch.setattr(result_reader, "iterate_rows", count_decoded_rows)
    results = hr.read_results(source_path, ["key", "pair"])

    rows = sorted(results.take(10_000), key=lambda row: row["input_id"])

    np.testing.assert_equal(rows, [row for item in items for row in build_rows(item)])
    assert sum(decoded_counts) < 15 * len(rows)


def test_rows_that_are_scattered_beyond_the_cache_size_stop_the_job(monkeypatch):
    monkeypatch.setattr(row_cache, "MAX_SIZE_BYTES", 1)
    cache, rows = row_cache.RowCache(), [("a", 0, {"key": 1})]
    cache.add_file("first", rows)
    cache.add_file("second", rows)

    assert ("first" in cache, "second" in cache) == (False, True)
    with pytest.raises(row_cache.ScatteredRowsError, match="Z-order"):
        cache.add_file("first", rows)


def test_source_under_another_uri_is_not_overwritten(
    write_words, update_table, source_path, tmp_path
):
    write_words(a="one")
    shutil.copytree(source_path, tmp_path / "table")

    with pytest.raises(hr.JobFailedError, match="the table that the pipeline reads"):
        update_table()


@pytest.mark.slow
def test_missing_file_stops_the_job_and_blames_no_input(write_words, update_table, source_path):
    write_words(a="one")
    shutil.rmtree(source_path / "_data")

    with pytest.raises(hr.JobFailedError, match=r"a file of .*words is unmounted or unreadable"):
        update_table()


@pytest.mark.slow
def test_type_of_a_value_does_not_depend_on_its_neighbors(cluster, source_path, run_pipeline):
    date = datetime.date(2020, 1, 2)
    rows = [
        {"boxes": np.ones((2, 4), "f4"), "count": np.int32(1), "tags": ["a"], "meta": {"on": date}},
        {"boxes": np.ones((1, 4), "f4"), "count": None, "tags": [], "meta": None},
        {"boxes": [np.ones(1, "f4"), None], "count": np.int32(3), "tags": None, "meta": None},
    ]
    pipeline = hr.from_items(["a"]).flat_map(lambda _: rows).write_delta(source_path)
    cluster.client.submit(pipeline).wait()
    results = hr.read_results(source_path, rows[0])

    outputs, _ = run_pipeline(results.map(lambda row: {"text": repr(row)}))

    expected_texts = [repr({"input_id": "a"} | row) for row in rows]
    expected_texts[2] = expected_texts[2].replace("array([1.], dtype=float32)", "[1.0]")
    assert [row["text"] for row in outputs["a"]] == expected_texts
    assert list(map(repr, results.take())) == expected_texts


def test_inputs_are_listed_in_the_order_of_their_rows(cluster, source_path, monkeypatch):
    counts = hr.from_items(range(400)).flat_map(lambda row: [row] * (1 + row["item"] % 7))
    cluster.client.submit(counts.write_delta(source_path)).wait()
    monkeypatch.setattr(partitions, "BUFFER_BYTES", 1)
    monkeypatch.setattr(data_files, "BATCH_BYTES", 100)

    text = " ".join(str(row["item"]) for row in hr.read_results(source_path).take(10_000))

    files = DeltaTable(source_path).to_pyarrow_dataset().get_fragments()
    file_texts = [" ".join(map(str, file.to_table()["item"].to_pylist())) for file in files]
    assert all(file_text in text for file_text in file_texts)
    assert len(text) == len(" ".join(file_texts))


def test_table_of_format_version_1_is_read_without_a_migration():
    rows = hr.read_results(FORMAT_1_PATH, ["word"]).take(10)

    words = [row["word"] for row in sorted(rows, key=lambda row: row["input_id"])]
    assert words == ["one", "two", "three", "four", "five", "six"]
    assert len(hr.read_results(FORMAT_1_PATH, []).take(10)) == 6


def test_mistakes_are_refused_with_their_cause(tmp_path):
    write_deltalake(tmp_path / "foreign", pa.table({"id": [1]}))

    for pipeline, expected_text in [
        (hr.read_results(tmp_path / "missing"), "there is no table"),
        (hr.read_delta(FORMAT_1_PATH), "use read_results"),
        (hr.read_results(tmp_path / "foreign"), "Headrace did not create"),
        (hr.read_results(FORMAT_1_PATH, ["words"]), "no column 'words'; the columns are .*'word'"),
    ]:
        with pytest.raises(hr.ManifestError, match=expected_text):
            pipeline.take()
    with pytest.raises(hr.ConfigurationError, match="must be a list of column names"):
        hr.read_results(tmp_path, "word")
    with pytest.raises(hr.ConfigurationError, match="write to another table"):
        hr.read_results(tmp_path).write_delta(tmp_path)


@pytest.mark.slow
def test_job_reports_how_many_inputs_it_has_deleted(cluster, write_words, source_path, tmp_path):
    write_words(a="one", b="two", failed="bad")
    pipeline = hr.read_results(source_path).write_delta(tmp_path / "table")
    assert cluster.client.submit(pipeline).wait().message == ""

    hr.delete_inputs(source_path, ["a", "b"])

    assert "deleted 2 inputs" in cluster.client.submit(pipeline).wait().message
