"""Programs and files that equal others with another right outcome. See journal/promise-audit.md."""

import io
import os
from contextlib import closing

import av
import pytest

import headrace as hr
from headrace.errors import MediaError
from tests.end_to_end.test_stage_state import (  # noqa: F401
    FallbackStage,
    cluster,
    fail_once,
    record_event,
    run_job,
)
from tests.faults.test_job_order import start_cluster_without_state, submit_item
from tests.media.test_edited_files import count_samples
from tests.support.fault_cluster import TIMEOUT_S
from tests.support.media_files import build_tone, encode_audio


@pytest.mark.slow
@pytest.mark.xfail(strict=True, raises=pytest.fail.Exception, reason="half precision differs more")
def test_service_whose_floats_change_by_one_percent_is_refused(tmp_path, monkeypatch):
    def scale_item(row):
        return {"value": float(os.environ["TEST_GAIN"]) * (1 + row["item"])}

    def run_items(count, gain):
        monkeypatch.setenv("TEST_GAIN", gain)
        pipeline = hr.from_items(range(count)).map(scale_item).write_delta(tmp_path / "table")
        pipeline.run(cpus=1, memory="768MiB")

    run_items(4, "1")

    with pytest.raises(hr.JobFailedError):
        run_items(8, "1.01")


@pytest.mark.slow
@pytest.mark.xfail(strict=True, raises=AssertionError, reason="a generator has no checkpoint")
def test_transient_error_of_a_decoder_without_parts_repeats_no_row(run_job, tmp_path):  # noqa: F811
    def decode_rows(row):
        for key in range(8):
            if key == 3:
                fail_once(tmp_path / "failed")
            record_event(tmp_path / "rows")
            yield {"key": key}

    run_job(hr.from_items([0]).flat_map(decode_rows))

    assert len((tmp_path / "rows").read_text()) == 8


@pytest.mark.slow
@pytest.mark.xfail(strict=True, raises=hr.JobFailedError, reason="a used process may drop rows")
def test_flat_map_that_switches_to_a_fallback_finishes(run_job):  # noqa: F811
    rows = hr.from_items([{"key": key} for key in range(20)]).flat_map(FallbackStage)

    assert run_job(rows) == list(range(20))


@pytest.mark.slow
@pytest.mark.xfail(strict=True, raises=hr.JobFailedError, reason="it might undo the later job")
def test_job_with_other_inputs_than_a_later_job_resumes_without_state(tmp_path):
    with closing(start_cluster_without_state(tmp_path)) as nodes:
        nodes.start_nodes()
        old_job = submit_item(nodes, "a")
        nodes.coordinator.kill_processes()
        nodes.coordinator.start_process()
        nodes.add_worker().start_process()
        submit_item(nodes, "b").wait(TIMEOUT_S)

        old_job.wait(TIMEOUT_S)


@pytest.mark.xfail(strict=True, raises=MediaError, reason="it equals a truncated file")
def test_first_flac_segment_with_the_header_of_the_whole_file_is_decoded():
    data = encode_audio(build_tone(2, 48_000), 48_000, "flac", "flac")
    with av.open(io.BytesIO(data)) as container:
        packets = list(container.demux())

    assert count_samples(data[: packets[3].pos]) == 3 * packets[0].duration
