"""Which stored parts rest on another version of a sidecar. See journal/bugs/changed-sidecar.md.

A part depends on all that its attempt had read until then. It lists only the entries that no
earlier part of that attempt has, so that the footers grow with the files and not with their square.
"""

import uuid
from collections import defaultdict
from collections.abc import Mapping
from typing import TypeVar

import msgspec
import numpy as np

from headrace.protocol.messages.parts import SIDECAR_BYTES, Sidecars

K = TypeVar("K")

# A log of up to this size is whole in each part, which can then be used without any other.
_WHOLE_LOG_BYTES = 128 * SIDECAR_BYTES


class SidecarRange(msgspec.Struct, frozen=True, array_like=True):
    """The `entries` from byte `start` on of one attempt's log."""

    log_id: str = ""
    start: int = 0
    entries: Sidecars = b""

    @property
    def stop(self) -> int:
        return self.start + len(self.entries)


class AttemptSidecars:
    """The log of one attempt, on its writer."""

    def __init__(self) -> None:
        self.entries = bytearray()
        self._log_id = uuid.uuid4().hex
        self._stored_bytes = 0

    def select_range(self) -> SidecarRange:
        """Return the footer's entries for a part of the rows so far."""
        start = self._stored_bytes if len(self.entries) > _WHOLE_LOG_BYTES else 0
        return SidecarRange(self._log_id, start, bytes(self.entries[start:]))

    def record_upload(self, stored: SidecarRange) -> None:
        """Any thread may call it. A lost update only repeats entries."""
        self._stored_bytes = max(self._stored_bytes, stored.stop)


def find_outdated_parts(current: Sidecars, ranges: Mapping[K, SidecarRange]) -> set[K]:
    """Return the parts with a gap in their log, or with one of several versions of a file.

    A version is valid nevertheless if it is the only one in `current`, the log of the retry.
    """
    logs = defaultdict[str, bytearray](bytearray)
    for item in sorted(ranges.values(), key=lambda item: item.start):
        if item.start <= len(log := logs[item.log_id]):
            log += item.entries[len(log) - item.start :]
    conflicting_ids = _find_conflicting_ids(b"".join([current, *logs.values()]))
    own_entries = _decode_entries(current)
    own_entries = own_entries[np.isin(own_entries[:, 0], conflicting_ids)]
    invalid_ids = set(_find_conflicting_ids(current).tolist())
    versions = {key: version for key, version in own_entries.tolist() if key not in invalid_ids}
    valid_bytes = {}
    for log_id, log in logs.items():
        entries = _decode_entries(log)
        indexes = np.flatnonzero(np.isin(entries[:, 0], conflicting_ids)).tolist()
        outdated = (i for i in indexes if versions.get(int(entries[i, 0])) != int(entries[i, 1]))
        valid_bytes[log_id] = next(outdated, len(entries)) * SIDECAR_BYTES
    return {key for key, item in ranges.items() if item.stop > valid_bytes[item.log_id]}


def _decode_entries(sidecars: Sidecars | bytearray) -> "np.typing.NDArray[np.uint64]":
    return np.frombuffer(sidecars, np.uint64).reshape(-1, 2)


def _find_conflicting_ids(sidecars: Sidecars) -> "np.typing.NDArray[np.uint64]":
    entries = _decode_entries(sidecars)
    ids, versions = entries[np.argsort(entries[:, 0])].T
    return np.asarray(ids[1:][(ids[1:] == ids[:-1]) & (versions[1:] != versions[:-1])])
