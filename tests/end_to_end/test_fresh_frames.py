"""A stage that is fused with `decode_video` owns its frame, although that is not copied."""

import numpy as np

import headrace as hr
from headrace.media.video import VideoDecoder
from tests.support.media_files import build_noise, encode_video

VIDEO = encode_video(build_noise(12))


def test_fused_stage_may_keep_and_modify_the_frames_of_decode_video(run_pipeline):
    class MarkFrames:
        def __init__(self):
            self.frames = []

        def __call__(self, row):
            checksum = int(row["frame"].sum())
            row["frame"][:] = len(self.frames)
            self.frames.append(row["frame"])
            is_intact = all(np.all(frame == index) for index, frame in enumerate(self.frames))
            return {"checksum": checksum, "is_intact": is_intact}

    rows, _ = run_pipeline(
        hr.from_items([{"input_id": "0", "data": VIDEO}]).decode_video().map(MarkFrames)
    )

    frames = [row["frame"] for row in VideoDecoder()({"data": VIDEO})]
    assert rows == {"0": [{"checksum": frame.sum(), "is_intact": True} for frame in frames]}


def test_frames_of_a_decoder_subclass_are_copied(run_pipeline):
    class RepeatingDecoder(VideoDecoder):
        def __call__(self, row):
            frame = next(super().__call__(row))["frame"]
            return [{"frame": frame} for _ in range(3)]

    def clear_frame(row):
        is_black = not row["frame"].any()
        row["frame"][:] = 0
        return {"is_black": is_black}

    frames = hr.from_items([{"input_id": "0", "data": VIDEO}]).flat_map(RepeatingDecoder())
    rows, _ = run_pipeline(frames.map(clear_frame))

    assert rows == {"0": [{"is_black": False}] * 3}
