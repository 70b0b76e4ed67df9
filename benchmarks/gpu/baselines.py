"""What a job is compared with. Each function runs in a process of its own, which owns the GPU."""

import itertools
import time

import numpy as np
from PIL import Image

from benchmarks.gpu.model import IMAGE_SIZE, Encoder


class ImageFiles:
    def __init__(self, paths, row_count):
        self.paths, self.row_count = paths, row_count

    def __len__(self):
        return self.row_count

    def __getitem__(self, index):
        with Image.open(self.paths[index % len(self.paths)]) as image:
            image.draft("RGB", IMAGE_SIZE)
            pixels = np.array(image.convert("RGB").resize(IMAGE_SIZE, Image.Resampling.BILINEAR))
        return {"image": pixels, "index": index}


def compute_references(paths, shape, device):
    images = np.stack([ImageFiles(paths, len(paths))[i]["image"] for i in range(len(paths))])
    return Encoder(shape, device)({"image": images, "index": []})["embedding"]


def measure_bare_rate(shape, device, duration_s):
    """Return the best images per second of the model on batches that are on the device already."""
    encoder, rates = Encoder(shape, device), []
    torch = encoder.torch
    for row_count in (128, 512):
        images = torch.randint(256, (row_count, *IMAGE_SIZE, 3), dtype=torch.uint8, device=device)
        with torch.inference_mode():
            encoder.embed_images(images).cpu()
            started_s, call_count = time.monotonic(), 0
            while time.monotonic() < started_s + duration_s:
                encoder.embed_images(images).cpu()
                call_count += 1
        rates.append(call_count * row_count / (time.monotonic() - started_s))
    return max(rates)


def measure_loader_rate(paths, shape, device, row_count, cpu_count):
    """Return the best steady images per second of the model behind a `DataLoader`."""
    encoder, rates = Encoder(shape, device), []
    for worker_count, batch_size in itertools.product((cpu_count - 2, cpu_count), (64, 256)):
        loader = encoder.torch.utils.data.DataLoader(
            ImageFiles(paths, row_count),
            batch_size,
            num_workers=worker_count,
            pin_memory=device == "cuda",
            multiprocessing_context="fork",
        )
        times_s = np.concatenate([encoder(batch)["finished_s"] for batch in loader])
        rates.append(compute_steady_rate(times_s))
    return max(rates)


def compute_steady_rate(times_s):
    """Return the rows per second after the first third of the rows, which is the warmup."""
    start_s = np.quantile(times_s, 1 / 3, method="lower")
    return float(np.sum(times_s > start_s) / max(1e-9, times_s.max() - start_s))
