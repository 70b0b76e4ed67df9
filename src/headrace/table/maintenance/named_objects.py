"""Find the objects of `store_files` that the current rows of given inputs name."""

import re
from collections import defaultdict
from collections.abc import Iterable, Iterator

import pyarrow as pa

from headrace.table.reading.data_files import read_input_rows
from headrace.table.reading.inspection import TableSnapshot
from headrace.table.reading.lookup import find_input_paths

_DIGEST_LENGTH = 64
# A path below the root without its suffix, or else any text that may hold a digest.
_NAME_PATTERN = re.compile(rb"([0-9a-f]{32}/[0-9a-f]{32}/(?:\d+/)?[0-9a-f]{64})|[0-9a-f]{64,}")


def find_named_paths(table_uri: str, input_ids: list[str], paths: Iterable[str]) -> set[str]:
    """Return those of `paths` that occur in the rows of `input_ids`, or whose digest does alone.

    A later stage may have kept only a part of a URI, or put it into a text, a list or a struct.
    """
    paths_by_name: defaultdict[bytes, list[str]] = defaultdict(list)
    for path in paths:
        if match := _NAME_PATTERN.match(path.encode(errors="replace")):
            for name in (match[0], match[0][-_DIGEST_LENGTH:]):
                paths_by_name[name].append(path)
    snapshot, named_paths = TableSnapshot(table_uri, is_columnar=True), set[str]()
    schema, id_array = snapshot.log.get_metadata().schema_string, pa.array(input_ids, pa.string())
    for data_path in find_input_paths(snapshot, input_ids):
        for rows in read_input_rows(snapshot.store, data_path, id_array, schema):
            for name in _iterate_names(rows):
                named_paths.update(paths_by_name.pop(name, ()))
    return named_paths


def _iterate_names(rows: pa.Table) -> Iterator[bytes]:
    """Adjacent values share a buffer, so a digest can start anywhere in a run of hex digits."""
    columns = (column for column in rows.columns if re.search("string|binary", str(column.type)))
    buffers = (
        buffer for column in columns for array in column.chunks for buffer in array.buffers()
    )
    for buffer in filter(None, buffers):
        for match in _NAME_PATTERN.finditer(buffer):
            text = match[0]
            if match[1]:
                yield text
            else:
                starts = range(len(text) - _DIGEST_LENGTH + 1)
                yield from (text[start : start + _DIGEST_LENGTH] for start in starts)
