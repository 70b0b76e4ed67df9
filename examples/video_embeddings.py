"""A ResNet-50 embedding of two frames per second, for each video under ./videos, on CPU.

Usage: pip install torch transformers && headrace run examples/video_embeddings.py
"""

import numpy as np

import headrace as hr

MODEL_NAME = "microsoft/resnet-50"
MEAN, STD = np.float32([0.485, 0.456, 0.406]), np.float32([0.229, 0.224, 0.225])


class Embedder:
    """Constructed once per executor. Only these processes import torch."""

    def __init__(self):
        from transformers import AutoModel

        self.model = AutoModel.from_pretrained(MODEL_NAME).eval()

    def __call__(self, batch):
        import torch

        pixels = torch.from_numpy((batch["frame"] / np.float32(255) - MEAN) / STD)
        with torch.inference_mode():
            embeddings = self.model(pixels.permute(0, 3, 1, 2)).pooler_output.flatten(1)
        return {"timestamp_s": batch["timestamp_s"], "embedding": embeddings.numpy()}


pipeline = (
    hr.read_files("videos")
    .fetch()
    .decode_video(fps=2, size=(224, 224))
    .map_batches(Embedder)
    # The table refuses a job with another model, fps or size, so embeddings never mix.
    .write_delta("video-embeddings")
)
