"""Cuts each video under ./videos at its scene changes, and stores each scene as a silent MP4 file.

Usage: headrace run examples/scene_clips.py
"""

import io
import itertools
from fractions import Fraction

import av
import numpy as np

import headrace as hr

HEIGHT, WIDTH = 360, 640
# The mean absolute difference between two frames, in levels from 0 to 255, that starts a scene.
CUT_THRESHOLD = 30
TIME_BASE = Fraction(1, 1000)


def number_scenes(rows):
    scene_index, previous = 0, None
    for row in rows:
        thumbnail = row["frame"][::8, ::8].astype(np.int16)
        if previous is not None and np.abs(thumbnail - previous).mean() > CUT_THRESHOLD:
            scene_index += 1
        previous = thumbnail
        yield row | {"scene_index": scene_index}


def encode_scenes(rows):
    """Encodes the frames as they arrive, so only the compressed scene must fit in memory."""
    for _, scene in itertools.groupby(number_scenes(rows), lambda row: row["scene_index"]):
        file, times_s = io.BytesIO(), []
        with av.open(file, "w", "mp4") as container:
            options = {"preset": "veryfast", "x264opts": "cpu-independent=1"}
            stream = container.add_stream("libx264", options=options)
            stream.cctx.height, stream.cctx.width, stream.cctx.time_base = HEIGHT, WIDTH, TIME_BASE
            stream.cctx.thread_count = 1  # Equal bytes on every worker, so a retry adds no file.
            for row in scene:
                times_s.append(row["timestamp_s"])
                frame = av.VideoFrame.from_ndarray(row["frame"], "rgb24")
                frame.pts, frame.time_base = (
                    round((times_s[-1] - times_s[0]) / TIME_BASE),
                    TIME_BASE,
                )
                container.mux(stream.encode(frame))
            container.mux(stream.encode())
        yield {"start_s": times_s[0], "frame_count": len(times_s), "clip": file.getvalue()}


pipeline = (
    hr.read_files("videos")
    .fetch(mode="file")
    .decode_video(size=(HEIGHT, WIDTH), crop="center")
    .flat_map_groups(encode_scenes)
    .store_files("clip", "scenes", suffix=".mp4")
    .write_delta("scene-clips")
)
