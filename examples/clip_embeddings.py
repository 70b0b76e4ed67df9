"""One embedding for each video under ./videos: the mean over its overlapping 4-second windows.

Usage: pip install torch transformers && headrace run examples/clip_embeddings.py
"""

import numpy as np

import headrace as hr

MODEL_NAME = "facebook/dinov2-small"
MEAN, STD = np.float32([0.485, 0.456, 0.406]), np.float32([0.229, 0.224, 0.225])


class WindowEmbedder:
    """Takes (windows, frames, height, width, 3), as a video model does."""

    def __init__(self):
        from transformers import AutoModel

        self.model = AutoModel.from_pretrained(MODEL_NAME).eval()

    def __call__(self, batch):
        import torch

        pixels = torch.from_numpy((batch["frame"] / np.float32(255) - MEAN) / STD)
        with torch.inference_mode():
            features = self.model(pixels.flatten(0, 1).permute(0, 3, 1, 2)).pooler_output
        return {"embedding": features.unflatten(0, pixels.shape[:2]).amax(dim=1).numpy()}


def average_windows(windows):
    """Gets the windows of one video as they arrive, so a video of any length fits."""
    total = window_count = 0
    for window in windows:
        total += window["embedding"]
        window_count += 1
    yield {"embedding": total / window_count, "window_count": window_count}


pipeline = (
    hr.read_files("videos")
    .fetch(mode="file")
    .decode_video(fps=2, size=(224, 224))
    .window(8, stride=4)
    .map_batches(WindowEmbedder)
    .flat_map_groups(average_windows)
    .write_delta("clip-embeddings")
)
