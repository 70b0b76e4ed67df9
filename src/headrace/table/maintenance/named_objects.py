"""Find the objects of `store_files` that the current rows of given inputs name."""

import re
from collections.abc import Iterable, Iterator, Set

import pyarrow as pa

from headrace.table.reading.data_files import read_input_rows
from headrace.table.reading.inspection import TableSnapshot
from headrace.table.reading.lookup import find_input_paths

_DIGEST_LENGTH = 64
_HEX_PATTERN = re.compile(rb"[0-9a-f]{%d,}" % _DIGEST_LENGTH)


def parse_digest(path: str) -> bytes:
    return path.rpartition("/")[2][:_DIGEST_LENGTH].encode()


def find_named_digests(table_uri: str, input_ids: list[str], digests: Set[bytes]) -> set[bytes]:
    """Return those of `digests` that occur anywhere in the rows of `input_ids`.

    A later stage may have kept only a part of a URI, or put it into a text, a list or a struct.
    """
    snapshot, named_digests = TableSnapshot(table_uri, is_columnar=True), set[bytes]()
    schema, id_array = snapshot.log.get_metadata().schema_string, pa.array(input_ids, pa.string())
    for path in find_input_paths(snapshot, input_ids):
        for rows in read_input_rows(snapshot.store, path, id_array, schema):
            arrays = (chunk for column in rows.columns for chunk in column.chunks)
            named_digests.update(filter(digests.__contains__, _iterate_candidates(arrays)))
    return named_digests


def _iterate_candidates(arrays: Iterable[pa.Array]) -> Iterator[bytes]:
    """Adjacent values share a buffer, so a digest can start anywhere in a run of hex digits."""
    for array in arrays:
        if not re.search("string|binary", str(array.type)):
            continue
        for buffer in filter(None, array.buffers()):
            for text in _HEX_PATTERN.findall(buffer):
                for start in range(len(text) - _DIGEST_LENGTH + 1):
                    yield text[start : start + _DIGEST_LENGTH]
