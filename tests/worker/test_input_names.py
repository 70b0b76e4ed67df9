"""Which input names a file."""

import datetime
import pickle
from pathlib import Path

import pytest

from headrace.worker.observation.input_names import NamedFiles, RunningInput, find_naming_inputs


def build_input(input_id, **columns):
    return RunningInput(1, 0, input_id, "", pickle.dumps({"input_id": input_id, **columns}), False)


@pytest.mark.parametrize(
    ("path", "input_id", "columns", "is_named"),
    [
        ("/data/clips/a.json", "/data/clips/a.mp4", {}, True),
        ("/data/clips/a.mp4.json", "/data/clips/a.mp4", {}, True),
        ("/data/labels/a_boxes.json", "/data/clips/a.mp4", {}, True),
        ("/data/clips/a/labels.json", "/data/clips/a/video.mp4", {}, True),
        ("labels/caption-00007.txt", "7", {}, True),
        ("labels/00007.txt", "x", {"number": 7, "day": datetime.date(2020, 1, 1)}, True),
        ("/labels/cat.txt", "x", {"paths": [Path("/labels/cat.txt")]}, True),
        ("/data/clips/weights.bin", "/data/clips/a.mp4", {}, False),
        ("/models/resnet18.pt", "18", {}, False),
        ("/models/run-7/weights.bin", "7", {}, False),
        ("/models/caption.bin", "x", {"caption": "text"}, False),
    ],
)
def test_input_names_a_file_by_what_distinguishes_it(path, input_id, columns, is_named):
    item, other_item = build_input(input_id, **columns), build_input("/data/clips/b.mp4")

    namers = find_naming_inputs(path, [item], [other_item])

    assert [namer for namer, _ in namers] == [item] * is_named


def test_second_input_with_the_same_names_finds_a_file():
    first, files = build_input("1/2.mp4", language="de"), NamedFiles()
    for path in ("/models/de.bin", "/labels/1/2.json"):
        [(_, names)] = find_naming_inputs(path, [first])
        files.add_file(names, first.input_id, path, path)

    assert files.take_files(first) == []
    assert files.take_files(build_input("2/1.mp4", language="en")) == []
    assert files.take_files(build_input("1/3.mp4", language="de")) == ["/models/de.bin"]
