"""Manifests whose inputs depend on their format, or on the way that they are named."""

import pytest

import headrace as hr
from tests.support.expected_failures import build_xfail_param


@pytest.mark.xfail(reason="existing tables store it as text", strict=True, raises=AssertionError)
def test_integer_id_of_json_lines_stays_an_integer(tmp_path):
    (tmp_path / "m.jsonl").write_text('{"id": 7}\n')

    [row] = hr.read_manifest(tmp_path / "m.jsonl", id_column="id").take(1)

    assert row["id"] == 7


@pytest.mark.parametrize(
    "pattern", ["*.jsonl", build_xfail_param("", reason="it may be a writer's metadata")]
)
def test_manifest_whose_name_starts_with_an_underscore_is_read(tmp_path, pattern):
    for name in ("a", "_b"):
        (tmp_path / f"{name}.jsonl").write_text(f'{{"id": "{name}"}}\n')

    assert len(hr.read_manifest(tmp_path / pattern, id_column="id").take(2)) == 2
