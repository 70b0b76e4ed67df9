"""The stage after decoding. It is cheap, so that the benchmark measures decoding."""

import numpy as np

FRAME_SIZE = (224, 224)


def compute_brightness(frames: np.ndarray) -> np.ndarray:
    """Return the mean of every 16th row of each frame."""
    return frames[:, ::16].mean(axis=(1, 2, 3))
