"""The live files of a table as columns. A million of them load in under a second."""

import msgspec
import numpy as np
import pyarrow as pa
import pyarrow.compute as pc
from numpy.typing import NDArray

from headrace.table.delta.actions import FIRST_EPOCH_TAG, SOURCES_TAG
from headrace.table.delta.delta_log import LogState

_TAGS = dict.fromkeys([SOURCES_TAG, FIRST_EPOCH_TAG], pa.large_string())
_SCHEMA = pa.schema({"path": pa.large_string(), "size": pa.int64()} | _TAGS)


class LiveFiles:
    """The files of `state`, which is that of a `DeltaLog` with `is_columnar`."""

    def __init__(self, state: LogState) -> None:
        recent_files = state.get_active_files()
        columns = [
            list(recent_files),
            [file.size for file in recent_files.values()],
            *([(file.tags or {}).get(tag) for file in recent_files.values()] for tag in _TAGS),
        ]
        tables = [pa.table(columns, schema=_SCHEMA)]
        if state.checkpoint_files:
            files = pa.concat_tables(map(_convert_actions, state.checkpoint_files))
            changed_paths = pa.array(list(state.file_actions), pa.large_string())
            tables.append(files.filter(pc.invert(pc.is_in(files["path"], changed_paths))))
        files = pa.concat_tables(tables)
        self.paths: pa.Array = files["path"].combine_chunks()
        self.sizes: NDArray[np.int64] = files["size"].to_numpy()
        self._first_epochs = files[FIRST_EPOCH_TAG]
        self._sources = files[SOURCES_TAG]

    def select_first_epochs(self, paths: list[str]) -> list[int]:
        """Return `AddFile.first_epoch` for each of `paths`."""
        is_selected = pc.is_in(self.paths, pa.array(paths, pa.large_string()))
        columns = (
            item.filter(is_selected).to_pylist() for item in (self.paths, self._first_epochs)
        )
        texts = dict(zip(*columns, strict=True))
        return [int(texts[path] or 0) for path in paths]

    def read_sources(self, indexes: NDArray[np.int64]) -> dict[str, list[str]]:
        """Return `AddFile.source_paths` of the merged files among those at `indexes`, by path."""
        paths, texts = (column.take(indexes).to_pylist() for column in (self.paths, self._sources))
        decoder = msgspec.json.Decoder(list[str])
        return {path: decoder.decode(text) for path, text in zip(paths, texts, strict=True) if text}


def _convert_actions(adds: pa.StructArray) -> pa.Table:
    has_tags = "tags" in adds.type.names
    columns = [adds.field("path"), adds.field("size")] + [
        pc.map_lookup(adds.field("tags"), tag, "first") if has_tags else pa.nulls(len(adds))
        for tag in _TAGS
    ]
    return pa.table(columns, _SCHEMA.names).cast(_SCHEMA)
