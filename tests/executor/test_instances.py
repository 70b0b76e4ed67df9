"""Stages that share a process, each of which is constructed once."""

import contextlib

import headrace as hr
from headrace.executor.failures.retries import RetryBudget
from headrace.executor.stages import StageChain
from headrace.pipeline.preview import _unpickle_classes_as_copies


@contextlib.contextmanager
def open_chain(build_stages):
    spec = build_stages(hr.from_items([0])).write_delta("table").build_job_spec()
    with _unpickle_classes_as_copies():
        yield StageChain(spec.stages[:-1])


def transform_keys(chain, keys):
    return [row["key"] for row in chain.transform_rows({"key": key} for key in keys)]


def test_fused_stages_keep_the_class_attributes_that_their_constructors_set():
    class Scaler:
        factors = {}  # noqa: RUF012

        def __init__(self, name, factor):
            self.name, self.factors[name] = name, factor

        def __call__(self, row):
            row["key"] *= self.factors.get(self.name, 1)
            return True

    def build_stages(rows):
        rows = rows.filter(Scaler, fn_constructor_args=("first", 2))
        return rows.filter(Scaler, fn_constructor_args=("second", 3))

    with open_chain(build_stages) as chain:
        assert transform_keys(chain, [1, 2]) == [6, 12]
    assert build_stages(hr.from_items([{"key": 1}])).take()[0]["key"] == 6


def test_model_with_a_log_in_a_map_is_not_loaded_for_each_failure(tmp_path):
    class Model:
        def __init__(self):
            (tmp_path / "loaded").touch(exist_ok=False)
            self.keys = []

        def __call__(self, row):
            self.keys.append(row["key"])
            if row["key"] % 2 and self.keys.count(row["key"]) == 1:
                raise ConnectionError
            return row

    with open_chain(lambda rows: rows.flat_map(lambda row: [row]).map(Model)) as chain:
        chain.enable_retries(1, RetryBudget(), None)
        assert transform_keys(chain, range(20)) == list(range(20))
