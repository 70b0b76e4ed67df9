"""Quotation marks, long values and special numbers in text manifests."""

import csv
import json
import math
import pickle
from contextlib import closing

import pytest

import headrace as hr
from headrace.errors import ManifestError
from headrace.sources.manifest import open_manifest
from tests.support.manifests import read_unique_rows


def read_values(path):
    source = hr.read_manifest(path, id_column="id").source
    return [row["value"] for row in read_unique_rows(source, path.parent)]


@pytest.mark.parametrize("line_ending", ["\n", "\r\n", "\r"])
@pytest.mark.parametrize(
    "values",
    [
        ['"Sunset over the bay', "A dog", '12" vinyl'],
        ['"Quoted"', '"Hello" she said', "A dog"],
        ["A dog", '"Never closed'],
    ],
)
def test_tsv_without_quoting_keeps_its_quotation_marks(tmp_path, values, line_ending):
    lines = ["id\tvalue\turi", *(f"{index}\t{value}\ta" for index, value in enumerate(values))]
    (tmp_path / "captions.tsv").write_bytes(line_ending.join(lines).encode())

    assert read_values(tmp_path / "captions.tsv") == values


@pytest.mark.slow
@pytest.mark.parametrize("delimiter", ",\t")
def test_quoted_values_may_be_long_and_have_separators(tmp_path, delimiter):
    values = ['"Hello" she said', "two\nlines", "a\tb,c", "x" * 3_000_000, *["y" * 2_000_000] * 4]
    with (tmp_path / "captions.csv").open("w", newline="") as file:
        rows = [[index, "a", value] for index, value in enumerate(values)]
        csv.writer(file, delimiter=delimiter).writerows([["id", "uri", "value"], *rows])

    assert read_values(tmp_path / "captions.csv") == values


@pytest.mark.parametrize(
    "text",
    [
        'id\tvalue\na\t"Speakers\nAnna\tBen"\n',
        'id\tvalue\turi\n1\t"Sunset\ta\n2\tVinyl, 12"\ta\n',
        'id\n"a\nb"\n',
    ],
)
def test_tsv_whose_rows_depend_on_the_reading_is_refused(tmp_path, text):
    (tmp_path / "captions.tsv").write_text(text)

    with pytest.raises(ManifestError, match=r"row 2: .*looks like another row"):
        read_values(tmp_path / "captions.tsv")


def test_quoted_header_allows_values_that_look_like_rows(tmp_path):
    (tmp_path / "captions.tsv").write_text('"id"\t"value"\na\t"Speakers\nAnna\tBen"\n')

    assert read_values(tmp_path / "captions.tsv") == ["Speakers\nAnna\tBen"]


def test_tsv_that_fits_neither_reading_is_refused(tmp_path):
    (tmp_path / "captions.tsv").write_text('id\turi\tvalue\n1\ta\t"one\n2\tb\ttwo\nthree"\n')

    with pytest.raises(ManifestError, match=r"row 2: .*looks like another row"):
        read_values(tmp_path / "captions.tsv")


def test_json_lines_keep_every_value_that_python_writes(tmp_path):
    values = [math.nan, [math.inf, -math.inf, None], None, "NaN", 10**30, "\ud800", 0.1]
    rows = [{"id": index, "uri": "a", "value": value} for index, value in enumerate(values)]
    (tmp_path / "scores.jsonl").write_text("\n".join(map(json.dumps, rows)))

    assert repr(read_values(tmp_path / "scores.jsonl")) == repr(values)


def test_pickled_manifest_reads_the_converted_rows(tmp_path):
    (tmp_path / "clips.csv").write_text("id,uri\n\n7,a\n")
    source = hr.read_manifest(tmp_path / "clips.csv", id_column="id").source

    with (
        closing(open_manifest(source, tmp_path)) as manifest,
        closing(pickle.loads(pickle.dumps(manifest))) as copy,
    ):
        assert copy.find_input("7") == manifest.find_input("7") is not None
        assert copy.describe_position(0).startswith("row 3 ")
