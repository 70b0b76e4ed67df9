"""Saves the live rows of a watching job, whose source may no longer have them after a restart.

The rows are in immutable segments, and an index says which of them are live. No id has two live
rows. Importing this loads pyarrow. See journal/bugs/found-inputs-after-restart.md.
"""

import secrets
import threading
from collections.abc import Iterator
from contextlib import closing
from typing import NamedTuple

import msgspec
import numpy as np
from pyroaring import BitMap

from headrace.coordinator.runtime.input_store import InputStore
from headrace.sources.watching import Listing, WatchedManifests

MAX_SEGMENT_ROW_COUNT = 1 << 17

_INDEX_NAME = ""


class _Index(msgspec.Struct):
    job_id: str
    # By segment name: the serialized bitmap of its live rows.
    live_rows: dict[str, bytes]


class _Segment(NamedTuple):
    name: str
    # The run's position of each row.
    positions: BitMap


class FoundInputs:
    """Only one thread at a time may use it."""

    def __init__(
        self, job_id: str, watched: WatchedManifests, store: InputStore, stop: threading.Event
    ) -> None:
        self._job_id = job_id
        self._watched = watched
        self._store = store
        self._stop = stop
        self._segments: list[_Segment] = []
        # None while the store may have other rows, such as those of the previous run.
        self._saved_positions: BitMap | None = None

    def iterate_saved_rows(self) -> Iterator[tuple[Listing, BitMap]]:
        """Yield each segment that the previous run has left, with the positions of live rows."""
        data = self._store.read_value(_INDEX_NAME)
        index = msgspec.msgpack.decode(data, type=_Index) if data else _Index("", {})
        for name, rows in index.live_rows.items() if index.job_id == self._job_id else ():
            data = self._store.read_value(name)
            assert data is not None
            with closing(self._watched.decode_rows(data)) as listing:
                yield listing, BitMap.deserialize(rows)

    def save_rows(self, positions: BitMap) -> None:
        """Make the run's rows at `positions` the saved ones, or raise `HeadraceError`."""
        if positions == self._saved_positions:
            return
        kept = [item for item in self._segments if item.positions.intersect(positions)]
        unsaved = positions.difference(BitMap(), *(item.positions for item in kept))
        # As in a binary counter, so that many small appends leave few segments.
        while kept:
            merged = unsaved | (kept[-1].positions & positions)
            if len(merged) > min(2 * len(unsaved), MAX_SEGMENT_ROW_COUNT):
                break
            unsaved, _ = merged, kept.pop()
        added = [
            _Segment(str(secrets.randbits(64)), unsaved[start : start + MAX_SEGMENT_ROW_COUNT])
            for start in range(0, len(unsaved), MAX_SEGMENT_ROW_COUNT)
        ]
        values = {item.name: self._watched.encode_rows(item.positions) for item in added}
        live_rows = {item.name: _serialize_ranks(item, positions) for item in kept + added}
        values[_INDEX_NAME] = msgspec.msgpack.encode(_Index(self._job_id, live_rows))
        # A write that raises may still take effect, and delete the other segments.
        self._segments, self._saved_positions = kept, None
        self._store.replace_values(values, {item.name for item in kept}, self._stop)
        self._segments, self._saved_positions = kept + added, positions.copy()


def _serialize_ranks(segment: _Segment, live_positions: BitMap) -> bytes:
    stored = np.asarray(segment.positions.to_array())
    ranks = stored.searchsorted((segment.positions & live_positions).to_array())
    return BitMap(ranks.tolist()).serialize()
