"""Deduplication by content: the mean color of one image for each digest in ./file-digests.

Copies are neither fetched nor decoded, also if they arrive in a later week.

Usage: headrace run examples/file_digests.py && headrace run examples/unique_images.py
"""

import headrace as hr


def compute_mean_color(row):
    return {"digest": row["digest"], "color": row["image"].mean(axis=(0, 1))}


pipeline = (
    hr.read_delta("file-digests", id_column="input_id", columns=["digest"], unique_by="digest")
    .fetch(checksum_column="digest")  # A file that has changed since the first job fails.
    .decode_image(size=(32, 32))
    .map(compute_mean_color)
    .write_delta("unique-images")
)
