"""The mean color of two frames per second, for each video under ./videos.

Usage: headrace run examples/video_colors.py
"""

import headrace as hr


def compute_mean_color(batch):
    return {"timestamp_s": batch["timestamp_s"], "color": batch["frame"].mean(axis=(1, 2))}


pipeline = (
    hr.read_files("videos")
    .fetch(mode="file")  # Reads on demand, so a video may be larger than a worker's memory.
    .decode_video(fps=2, size=(64, 64))
    .map_batches(compute_mean_color)
    .write_delta("video-colors")
)
