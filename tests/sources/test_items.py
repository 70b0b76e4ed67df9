import subprocess
import sys
import threading
from contextlib import closing

import numpy as np
import pytest
from pyroaring import BitMap

from headrace.errors import ManifestError
from headrace.pipeline.readers import from_items
from headrace.protocol.messages.source import ItemSource
from headrace.sources.audit import find_duplicates
from headrace.sources.manifest import open_manifest
from tests.support.manifests import read_fingerprint, read_unique_rows


def build_item_source(items, id_column=None):
    return from_items(items, id_column=id_column).source


def test_scalar_items_keep_their_repeats(tmp_path):
    assert read_unique_rows(build_item_source([7, "007", 7]), tmp_path) == [
        {"item": 7, "input_id": "7"},
        {"item": "007", "input_id": "007"},
        {"item": 7, "input_id": "7#2"},
    ]


def test_empty_list_has_no_inputs(tmp_path):
    assert read_unique_rows(build_item_source([]), tmp_path) == []


def test_derived_ids_follow_content_and_not_order():
    first = build_item_source([{"a": 1, "b": np.arange(3)}, {"a": 2, "b": None}])
    second = build_item_source([{"a": 3, "b": None}, {"b": np.arange(3), "a": 1}])
    assert set(first.input_ids) & set(second.input_ids) == {first.input_ids[0]}


def test_relative_uri_resolves_against_the_working_directory(tmp_path, monkeypatch):
    monkeypatch.chdir(tmp_path)
    source = build_item_source([{"uri": "a.mp4"}])
    assert source.input_ids == source.uris == [f"{tmp_path}/a.mp4"]


def test_equal_items_with_one_id_are_processed_once(tmp_path):
    items = [{"id": 1, "x": np.arange(3)}, {"x": np.arange(3), "id": 1}]
    assert len(read_unique_rows(build_item_source(items, "id"), tmp_path)) == 1
    with pytest.raises(ManifestError, match="row 1 of the items and row 3 of the items"):
        read_unique_rows(build_item_source([*items, {"id": 1, "x": 0}], "id"), tmp_path)


def test_changed_value_changes_the_fingerprint(tmp_path):
    first, second = (build_item_source([{"id": 1, "x": value}], "id") for value in (1, 2))
    assert read_fingerprint(first, tmp_path) != read_fingerprint(second, tmp_path)


def test_rows_are_never_unpickled(tmp_path):
    source = ItemSource(["a", "a"], ["", ""], [b"not a pickle"] * 2)
    with closing(open_manifest(source, tmp_path)) as manifest:
        assert find_duplicates(manifest, tmp_path) == BitMap([1])
        assert manifest.find_input("a").row == b"not a pickle"


@pytest.mark.parametrize(
    ("item", "expected_message"),
    [
        ({"x": 1}, "no key matches id_column='id'"),
        ({"id": 1.5}, "not float"),
        ({"id": 2, "lock": threading.Lock()}, "cannot pickle"),
    ],
)
def test_invalid_item_is_refused_with_its_index(item, expected_message):
    with pytest.raises(ManifestError, match=rf"items\[1\]: .*{expected_message}"):
        build_item_source([{"id": 1}, item], "id")


def test_ids_of_instances_of_a_script_class_are_equal_in_each_run():
    code = """if True:
        import dataclasses, enum, headrace as hr
        Split = enum.Enum("Split", ["TRAIN", "TEST"])
        Clip = dataclasses.make_dataclass("Clip", ["path"], namespace={"__module__": __name__})
        print(*hr.from_items([Clip("a"), Clip("b"), *Split]).source.input_ids)
    """

    first, second = (subprocess.check_output([sys.executable, "-c", code]).split() for _ in "ab")

    assert first == second
    assert len({input_id.partition(b"#")[0] for input_id in first}) == 4
