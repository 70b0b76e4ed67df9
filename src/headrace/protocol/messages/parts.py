"""Stored parts: durable results of a long input's ranges. See journal/stored-parts.md."""

import hashlib

from msgspec import Struct

# The work that one part should take, in wall time.
PART_S = 20.0
# The rows of a part until their rate is measured. A model of 150 ms per row takes `PART_S`.
INITIAL_PART_ROWS = 128

# Ranges of an input's units, with their start and stop as shares of the unit count. Adjacent ranges
# have no unit in common. A range whose start equals its stop has the one unit at that share.
UnitShares = tuple[tuple[float, float], ...]


# Files that an attempt has read and that no table may record, as entries of `SIDECAR_BYTES`. The
# first half of an entry is a digest of the path, and the second one of the content.
Sidecars = bytes
SIDECAR_BYTES = 16


class PartId(Struct, frozen=True, order=True, array_like=True, gc=False):
    """The output of the units from `start` to `stop` of one input in one job."""

    # That of the input in the current run. The part's path does not depend on it.
    position: int
    # A digest of the input's id, by which a deletion finds the part.
    input_key: str
    # A digest of the input's version, and of the values that define all its units.
    digest: str
    start: int
    stop: int
    # The table in whose directory it is stored.
    table_index: int = 0


class PartMarker(Struct, frozen=True, array_like=True, gc=False):
    """What a segment without rows tells the writer. A unit has at most one marker per table."""

    digest: str
    start: int
    stop: int
    # The marker's siblings from this index up to the marker have the output of those units. With
    # None, the output is a stored part, and belongs at the marker's path.
    first_child_index: int | None


class SplitOptions(Struct, frozen=True, array_like=True):
    """What an attempt knows of its input, and from the earlier attempts at that."""

    stored_parts: tuple[PartId, ...] = ()
    is_unsplit: bool = False
    # Set for a replay of a whole input. It is in each digest, so a role uses only its own parts.
    replay_role: str = ""
    input_version: int = 0
    # Set for a canary that runs only these units.
    unit_shares: UnitShares = ()


class RejectedParts(Struct, frozen=True, tag=True, array_like=True):
    """The result of an attempt that must start again without `parts`, or else unsplit."""

    parts: tuple[PartId, ...] = ()
    # Only this writer cannot read them, so they remain for other attempts.
    may_be_intact: bool = False
    # They conflict with the other parts, which the next attempt can use.
    is_conflict: bool = False


def encode_sidecar(identifier: str, version: str) -> Sidecars:
    texts = (identifier.encode(), version.encode())
    return b"".join(hashlib.blake2b(t, digest_size=SIDECAR_BYTES // 2).digest() for t in texts)
