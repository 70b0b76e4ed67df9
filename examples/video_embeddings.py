"""A ResNet-18 embedding of two frames per second, for each video under ./videos, on CPU.

Usage: pip install timm && headrace run examples/video_embeddings.py
"""

import headrace as hr

MODEL_NAME = "hf-hub:timm/resnet18.a1_in1k"


class Embedder:
    """Constructed once per executor. Only these processes import torch."""

    def __init__(self):
        import timm
        import torch

        self.model = timm.create_model(MODEL_NAME, pretrained=True, num_classes=0).eval()
        self.mean = torch.tensor(self.model.pretrained_cfg["mean"])
        self.std = torch.tensor(self.model.pretrained_cfg["std"])

    def __call__(self, batch):
        import torch

        with torch.inference_mode():
            pixels = (torch.from_numpy(batch["frame"]) / 255 - self.mean) / self.std
            embeddings = self.model(pixels.permute(0, 3, 1, 2))
        return {"timestamp_s": batch["timestamp_s"], "embedding": embeddings.numpy()}


pipeline = (
    hr.read_files("videos")
    .fetch()
    .decode_video(fps=2, size=(224, 224))
    .map_batches(Embedder)
    # The table refuses a job with another model, fps or size, so embeddings never mix.
    .write_delta("video-embeddings")
)
