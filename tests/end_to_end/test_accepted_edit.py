"""`on_change="replay"` accepts changed code only if it computes the stored rows."""

import uuid

import pytest

import headrace as hr
from headrace.table.maintenance.verification import verify_table


@pytest.fixture(scope="module")
def cluster():
    with hr.LocalCluster(memory="768MiB", cpus=2) as cluster:
        yield cluster


@pytest.fixture
def run_job(cluster, tmp_path):
    def run_job(function, items, **options):
        inputs = hr.from_items([{"input_id": str(item), "item": item} for item in items])
        pipeline = inputs.map(function).write_delta(tmp_path / "table", **options)
        return cluster.client.submit(pipeline).wait(60)

    return run_job


def double_item(row):
    return {"value": 2 * row["item"]}


def add_item(row):
    return {"value": row["item"] + row["item"]}


@pytest.mark.parametrize("items", [range(6), range(4), [9]], ids=["more", "same", "only_new"])
def test_harmless_edit_becomes_the_pipeline_of_the_table(run_job, tmp_path, items):
    run_job(double_item, range(4))
    with pytest.raises(hr.JobFailedError, match=r'another pipeline.*on_change="replay"'):
        run_job(add_item, items)

    status = run_job(add_item, items, on_change="replay")

    assert (status.committed_count, status.message) == (len({*items} - {*range(4)}), "")
    assert run_job(add_item, [*items, 10]).committed_count == 1
    assert list(verify_table(str(tmp_path / "table")).revision_counts) == [0]
    with pytest.raises(hr.JobFailedError, match="another pipeline"):
        run_job(double_item, range(20))


def change_last_value(row):
    return {"value": 2 * row["item"] + (row["item"] == 11)}


def randomize_value(row):
    return {"value": uuid.uuid4().int % 2**40}


def reject_last_item(row):
    return {"value": 2 * row["item"] + 0 // (row["item"] - 11)}


@pytest.mark.parametrize(
    ("function", "expected_message"),
    [
        (change_last_value, r"column 'value' of input '11'.*volatile_columns=\['value'\]"),
        (randomize_value, "column 'value'"),
        (lambda row: {"other": 2 * row["item"]}, "'value' is missing; the column 'other' is new"),
        (reject_last_item, "cannot accept.*ZeroDivisionError"),
    ],
)
def test_edit_with_an_effect_is_refused(run_job, function, expected_message):
    run_job(double_item, range(12))

    with pytest.raises(hr.JobFailedError, match=expected_message):
        run_job(function, range(14), on_change="replay")

    assert run_job(double_item, range(14)).committed_count == 2


def test_edit_is_refused_if_no_input_can_run_again(cluster, tmp_path):
    def run_week(input_id, function, **options):
        rows = hr.from_items([{"input_id": input_id, "note": "never stored"}]).map(function)
        cluster.client.submit(rows.write_delta(tmp_path / "table", **options)).wait(60)

    run_week("a", lambda row: {"value": len(row["note"])})

    with pytest.raises(hr.JobFailedError, match=r"cannot accept.*no committed input can run"):
        run_week("b", lambda row: {"value": 0 + len(row["note"])}, on_change="replay")


def test_edit_is_refused_with_another_file(run_job, tmp_path):
    def read_weight(row):
        return {"value": float((tmp_path / "weights").read_text())}

    (tmp_path / "weights").write_text("100")
    run_job(read_weight, range(2))
    (tmp_path / "weights").write_text("101")

    with pytest.raises(hr.JobFailedError, match="reads the file"):
        run_job(lambda row: read_weight(row), range(3), on_change="replay")


def test_another_version_is_refused(run_job):
    run_job(double_item, range(2), version="1")

    with pytest.raises(hr.JobFailedError, match="version was '1'") as error:
        run_job(double_item, range(3), version="2", on_change="replay")

    assert "replay" not in str(error.value)


def test_verify_counts_the_outcomes_of_each_revision(run_job, tmp_path):
    run_job(double_item, range(2))
    run_job(change_last_value, range(5), on_change="keep")

    assert verify_table(str(tmp_path / "table")).revision_counts == {0: 2, 1: 3}
