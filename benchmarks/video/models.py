"""The models that follow decoding. Each maps uint8 images of 224 x 224 to embeddings."""

import itertools

import numpy as np


class TrivialModel:
    """Costs almost nothing, so that the job measures decoding."""

    def __call__(self, images: np.ndarray) -> np.ndarray:
        cells = images[:, ::8, ::8].reshape(len(images), 4, 7, 4, 7, 3)
        return cells.mean(axis=(2, 4), dtype=np.float32).reshape(len(images), -1)


class ResNet18:
    """ResNet-18 on the CPU, with seeded random weights and batch normalization folded away."""

    def __init__(self) -> None:
        import torch

        generator = torch.Generator().manual_seed(0)

        def build_weight(output_count: int, input_count: int, side: int) -> torch.Tensor:
            weight = torch.randn(output_count, input_count, side, side, generator=generator)
            weight /= side * input_count**0.5
            return weight.contiguous(memory_format=torch.channels_last)

        self._stem = build_weight(64, 3, 7)
        widths = [64, 64, 64, 128, 128, 256, 256, 512, 512]
        self._blocks = [
            (
                build_weight(width, previous_width, 3),
                build_weight(width, width, 3),
                build_weight(width, previous_width, 1) if width != previous_width else None,
            )
            for previous_width, width in itertools.pairwise(widths)
        ]

    def __call__(self, images: np.ndarray) -> np.ndarray:
        import torch
        from torch.nn.functional import conv2d, max_pool2d

        with torch.inference_mode():
            features = torch.from_numpy(images / np.float32(255)).permute(0, 3, 1, 2)
            features = max_pool2d(conv2d(features, self._stem, None, 2, 3).relu_(), 3, 2, 1)
            for first, second, projection in self._blocks:
                stride = 1 if projection is None else 2
                residual = conv2d(
                    conv2d(features, first, None, stride, 1).relu_(), second, None, 1, 1
                )
                shortcut = features if projection is None else conv2d(features, projection, None, 2)
                features = residual.add_(shortcut).relu_()
            return features.mean(dim=(2, 3)).numpy()


MODELS = {"resnet18": ResNet18, "trivial": TrivialModel}
