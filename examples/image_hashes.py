"""A perceptual hash of each image under ./images. Near-duplicates differ in only a few bits.

Usage: headrace run examples/image_hashes.py
"""

import numpy as np

import headrace as hr


def compute_difference_hash(row):
    """Set one bit for each pixel that is brighter than its left neighbor."""
    gray = row["image"].mean(axis=2)
    return {"hash": np.packbits(gray[:, 1:] > gray[:, :-1]).tobytes().hex()}


pipeline = (
    hr.read_files("images")
    .fetch()
    .decode_image(size=(8, 9))
    .map(compute_difference_hash)
    .write_delta("image-hashes")
)
