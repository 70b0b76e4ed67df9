"""Each release has saved a half-finished job of each pipeline in released_programs/pipeline.py."""

import shutil
import sys
import tarfile
from pathlib import Path

import pytest
from deltalake import DeltaTable

from headrace.table.maintenance.verification import verify_table
from tests.faults.test_upgrade import resume_jobs
from tests.support.commands import run_headrace
from tests.support.fault_cluster import TIMEOUT_S

SOURCE_DIRECTORY = Path(__file__).with_name("released_programs")
JOB_COUNTS = {"477185e": 9, "52cf5c4": 11, "a55ee90": 15, "187154c": 15, "ab58ba4": 16}
# The sorted column "value" of each table, in the order of the jobs.
EXPECTED_VALUES = {
    "manifest": [1, 1, 3],
    "items": [1, 1, 4, 4, 7, 10],
    "shards": [2, 4],
    "video": [18] * 4,
    "audio": [2000] * 4,
    "image": [18] * 2,
    "video_subclass": [18] * 4,
    "audio_subclass": [2000] * 4,
    "image_subclass": [18] * 2,
    "delta": [2, 12],
    "lookup": [1, 2],
    "state": [27, 47],
    "results": [1, 1, 3],
    "similar": [18] * 2,
    "stored": [2, 4],
    "checksum": [0, 0, 1, 1, 2, 3],
}

pytestmark = [
    pytest.mark.slow,
    pytest.mark.skipif(sys.version_info[:2] != (3, 11), reason="the jobs have bytecode of 3.11"),
]


@pytest.mark.timeout(900)
@pytest.mark.parametrize("release", JOB_COUNTS)
def test_saved_jobs_resume_and_their_tables_accept_the_unchanged_program(tmp_path, release):
    directory, names = tmp_path / "job", list(EXPECTED_VALUES)[: JOB_COUNTS[release]]
    with tarfile.open(SOURCE_DIRECTORY / f"{release}.tar.gz") as archive:
        archive.extractall(directory, filter="data")
    (directory / "state").symlink_to("data/state")
    for file_name in ("pipeline.py", "released_state.py"):
        shutil.copy(SOURCE_DIRECTORY / file_name, directory)

    with resume_jobs(tmp_path, "data") as jobs:
        statuses = [job.wait(len(names) * TIMEOUT_S) for job in jobs]

    assert [status.error_count for status in statuses] == [0] * 2 * len(names)
    for name in names:
        table = directory / "data" / name
        values = DeltaTable(table).to_pyarrow_dataset().to_table()["value"].to_pylist()
        assert (name, sorted(values)) == (name, EXPECTED_VALUES[name])
        assert verify_table(table).violations == {}
        run_headrace(directory, "run", "pipeline.py", "--dry-run", JOB=name)
