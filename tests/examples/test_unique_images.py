from pathlib import Path

import pytest
from PIL import Image

from tests.examples.test_examples import run_example


@pytest.mark.slow
def test_copies_are_left_out_also_in_a_later_job(tmp_path):
    (tmp_path / "images").mkdir()

    for colors_by_name in ({"b": "red", "c": "red", "d": "blue"}, {"a": "red", "e": "lime"}):
        for name, color in colors_by_name.items():
            Image.new("RGB", (40, 40), color).save(tmp_path / "images" / f"{name}.png")
        run_example(tmp_path, "file_digests")
        columns = run_example(tmp_path, "unique_images")

    assert [Path(input_id).stem for input_id in columns["input_id"]] == ["b", "d", "e"]
    assert columns["color"] == [[255, 0, 0], [0, 0, 255], [0, 255, 0]]
