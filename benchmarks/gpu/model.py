"""A vision transformer with seeded weights, as a stage. Only its constructor imports torch."""

import os
import time

IMAGE_SIZE = (224, 224)
# Layers and width: ViT-L/16, ViT-S/16, and one that a CPU can run.
MODEL_SHAPES = {"large": (24, 1024), "small": (12, 384), "tiny": (1, 64)}
POISONED_INDEX = 7


class Encoder:
    """Embeds the column "image". Each option turns on one thing that models do on a device."""

    def __init__(
        self,
        shape,
        device,
        *,
        is_pinned=False,
        is_compiled=False,
        returns_tensors=False,
        is_poisoned=False,
        max_rows=None,
    ):
        import torch

        self.torch, self.device = torch, device
        self.is_pinned, self.returns_tensors = is_pinned and device == "cuda", returns_tensors
        self.is_poisoned, self.max_rows = is_poisoned, max_rows
        layer_count, width = MODEL_SHAPES[shape]
        torch.manual_seed(0)
        with torch.device(device):
            self.patches = torch.nn.Conv2d(3, width, 16, 16, dtype=torch.bfloat16)
            layer = torch.nn.TransformerEncoderLayer(
                width,
                width // 64,
                4 * width,
                batch_first=True,
                norm_first=True,
                dtype=torch.bfloat16,
            )
            self.layers = torch.nn.TransformerEncoder(
                layer, layer_count, enable_nested_tensor=False
            ).eval()
        if is_compiled:
            self.embed_images = torch.compile(self.embed_images, dynamic=True)

    def embed_images(self, images):
        pixels = images.permute(0, 3, 1, 2).to(self.torch.bfloat16) / 127.5 - 1
        return self.layers(self.patches(pixels).flatten(2).transpose(1, 2)).mean(1)

    def __call__(self, batch):
        torch = self.torch
        images = torch.as_tensor(batch["image"])
        if self.is_pinned:
            images = images.pin_memory()
        if self.is_poisoned and POISONED_INDEX in batch["index"]:
            # On a GPU this is a device-side assert, after which every call fails.
            torch.zeros(1, device=self.device)[torch.tensor([5], device=self.device)].cpu()
        if self.max_rows and len(images) > self.max_rows:
            torch.empty(1 << 40, device=self.device)
        with torch.inference_mode():
            embeddings = self.embed_images(images.to(self.device, non_blocking=self.is_pinned))
        return {
            "index": batch["index"],
            "embedding": embeddings if self.returns_tensors else embeddings.float().cpu().numpy(),
            "finished_s": [time.time()] * len(images),
            "batch_rows": [len(images)] * len(images),
            "pid": [os.getpid()] * len(images),
        }
