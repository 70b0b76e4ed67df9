"""Decoding a stored object in parts, as a job does."""

import itertools
import pickle
from dataclasses import dataclass, field

from headrace.batch.splits import SplitMismatchError


@dataclass
class StoredObject:
    data: bytes
    uri: str = "memory://video"
    can_prefetch: bool = False
    read_sizes: list = field(default_factory=list)

    @property
    def size_bytes(self):
        return len(self.data)

    def read_range(self, offset, size_bytes):
        self.read_sizes.append(size_bytes)
        return self.data[offset : offset + size_bytes]

    def close(self):
        pass


def build_parts(decoder, row, select_cuts=list):
    """Return the parts between the cuts that `select_cuts` takes from all possible ones."""
    if not (split := decoder.plan_split(row)):
        return [row]
    unit_count = len(split.costs_s)
    bounds = [0, *select_cuts(range(1, unit_count)), unit_count]
    return [split.build_part(start, stop) for start, stop in itertools.pairwise(bounds)]


def decode_parts(decoder, row, parts):
    """Return the rows of pickled copies of `parts` or, after a mismatch, those of `row`."""
    try:
        return [item for part in parts for item in decoder(pickle.loads(pickle.dumps(part)))]
    except SplitMismatchError:
        return list(decoder(row))
