import importlib
from functools import partial

import pytest

from headrace.protocol.job import StageSpec
from tests.executor.test_instances import module, open_chain  # noqa: F401


@pytest.mark.xfail(strict=True, reason="a count per key looks like a count of calls")
def test_limit_per_key_in_a_module_counts_no_failed_call(module, tmp_path):  # noqa: F811
    counter_class, marker_path = module.ClassAttribute, tmp_path / "failed"

    def limit_rows(row):
        counter_class()(row)
        if counter_class.counts[row["key"]] == 2 and not marker_path.exists():
            marker_path.touch()
            raise ConnectionError
        return counter_class.counts[row["key"]] <= 3

    with open_chain(lambda rows: rows.flat_map(lambda row: [row]).filter(limit_rows)) as run:
        assert run(1, 0, [1] * 4) == [1] * 3


@pytest.mark.xfail(strict=True, reason="a filter that is constructed once repeats its own call")
def test_limit_per_key_in_the_only_instance_counts_no_failed_call(tmp_path, monkeypatch):
    monkeypatch.setattr(
        "headrace.pipeline.builder.StageSpec", partial(StageSpec, is_constructed_once=True)
    )

    class Limiter:
        def __init__(self):
            self.count = 0

        def __call__(self, _row):
            self.count += 1
            if not (path := tmp_path / "failed").exists():
                path.touch()
                raise ConnectionError
            return self.count <= 3

    with open_chain(lambda rows: rows.flat_map(lambda row: [row]).filter(Limiter)) as run:
        assert run(1, 0, [1] * 4) == [1] * 3


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="only numbers are compared")
@pytest.mark.parametrize("resources", [None, {"gpu": 1}])
@pytest.mark.parametrize("kind", ["text", "native"])
def test_second_construction_changes_no_decision(module, tmp_path, kind, resources):  # noqa: F811
    source = f"""
import itertools, pathlib
PREFIX, COUNTER = "", itertools.count(1)
class Labeler:
    def __init__(self, kind):
        global PREFIX
        PREFIX += "x"
        self.label = PREFIX if kind == "text" else "x" * next(COUNTER)
    def __call__(self, row):
        self.last_key = row["key"]
        if row["key"] == 2 and not (path := pathlib.Path({str(tmp_path / "failed")!r})).exists():
            path.touch()
            raise ConnectionError
        return self.label == "x"
"""
    (tmp_path / "local_filters.py").write_text(source)
    stage_class = importlib.reload(module).Labeler

    def build_stages(rows):
        rows = rows.flat_map(lambda row: [row])
        return rows.filter(stage_class, fn_constructor_args=[kind], resources=resources)

    with open_chain(build_stages) as run:
        assert run(1, 0, [1, 2, 3]) == [1, 2, 3]
