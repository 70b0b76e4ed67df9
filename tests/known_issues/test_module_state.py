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
