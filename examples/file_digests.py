"""The SHA-256 digest of each file under ./images: the first job of unique_images.py.

Usage: headrace run examples/file_digests.py
"""

import hashlib

import headrace as hr


def compute_digest(row):
    return {"uri": row["uri"], "digest": f"sha256:{hashlib.sha256(row['data']).hexdigest()}"}


pipeline = hr.read_files("images").fetch().map(compute_digest).write_delta("file-digests")
