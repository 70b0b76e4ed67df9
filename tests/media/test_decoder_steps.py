"""`timeout_s` limits the decoding of one frame, also while no frame is selected."""

import pytest

from headrace.batch.progress import decoder_progress
from headrace.executor.process.decoder_steps import observe_decoders
from headrace.media.video import VideoDecoder
from headrace.protocol.status_cell import STATUS_CELL_BYTES, StatusCell
from tests.support.field_coding import encode_fields


class Stage:
    def __init__(self, fresh_column):
        self.fresh_column = fresh_column


@pytest.mark.parametrize(("activity", "expected_count"), [(0, 0), (1, 51)])
def test_counting_frames_restarts_only_the_step_of_a_built_in_decoder(
    activity, expected_count, monkeypatch
):
    monkeypatch.setattr(decoder_progress, "report_frame", None)
    status = StatusCell(memoryview(bytearray(STATUS_CELL_BYTES)), 0)
    observe_decoders(status, [Stage(None), Stage("frame")])
    status.begin_step(activity)
    rows = VideoDecoder(frame_count=2)({"data": encode_fields(50, lambda _: True)})

    next(rows)

    assert status.read_status()[:2] == (1 + expected_count, activity)
