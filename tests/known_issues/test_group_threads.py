import threading

import pytest

import headrace as hr
from tests.end_to_end.test_group_threads import read_on_thread, run_job


@pytest.mark.slow
@pytest.mark.xfail(reason="the thread that reads a group runs the earlier fused stages")
def test_stage_whose_library_is_bound_to_a_thread_stays_on_it(tmp_path):
    def decode_frames(row):
        for _ in range(3):
            yield {"thread_id": threading.get_native_id()}

    rows = hr.from_items([1]).flat_map(decode_frames).flat_map_groups(read_on_thread)

    assert len(set(run_job(rows, tmp_path)["thread_id"])) == 1
