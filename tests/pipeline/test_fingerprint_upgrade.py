"""A table of an earlier release accepts its unchanged pipeline, and then gets the new parts."""

import json
import runpy
import sys
from pathlib import Path

import pytest

from headrace.errors import TableError
from headrace.protocol.fingerprint_components import list_changed_components
from headrace.table.commit.pipelines import PipelineFingerprint
from tests.pipeline.test_fingerprint import write_program
from tests.support.table_jobs import commit_positions, start_job

# What release 187154c computes for the programs of `write_program` with the value 2.
RELEASED_PARTS = json.loads(Path(__file__).with_name("released_fingerprints.json").read_text())


def compute_parts(directory, name, value, **options):
    program = runpy.run_path(str(write_program(directory / str(value) / "jobs", name, value)))
    return program["get_fingerprint"](**options)


@pytest.mark.parametrize("name", RELEASED_PARTS)
def test_released_digests_match_the_unchanged_program(tmp_path, name):
    if name in ("enum", "member_order") and sys.version_info < (3, 11, 7):
        pytest.skip("that release also computed other digests for this version's enum classes")
    assert list_changed_components(RELEASED_PARTS[name], compute_parts(tmp_path, name, 2)) == []


def test_released_digests_refuse_another_value_unless_it_is_volatile(tmp_path):
    def list_changes(**options):
        parts = compute_parts(tmp_path, "global", 3, **options)
        return list_changed_components(RELEASED_PARTS["global"], parts)

    assert list_changes() == ["value SCALE"]
    assert list_changes(volatile_values=["SCALE"]) == []


def test_table_adopts_the_new_parts_with_its_next_output(tmp_path):
    def run_job(position, parts):
        pipeline = PipelineFingerprint(["stage"], "", [parts])
        committer = start_job(tmp_path / "table", job_id=f"job-{position}", pipeline=pipeline)
        commit_positions(committer, tmp_path / "table", [position])
        committer.finish()

    run_job(0, RELEASED_PARTS["dict_order"])
    run_job(1, compute_parts(tmp_path, "dict_order", 2))

    with pytest.raises(TableError, match=r"differs in order of value CONFIG\['labels'\]"):
        run_job(2, compute_parts(tmp_path, "dict_order", 3))
