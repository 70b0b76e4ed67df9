"""The paths of stored parts, and their removal. Needs no numpy or Arrow."""

import hashlib
import re
from collections.abc import Iterable
from typing import NamedTuple

from headrace.protocol.messages.parts import PartId
from headrace.table.delta.layout import PART_DIRECTORY
from headrace.table.delta.table_store import TableStore

_PATH_PATTERN = re.compile(
    rf"{PART_DIRECTORY}/(.+)-([0-9a-f]{{32}})-([0-9a-f]{{32}})-(\d+)-(\d+)(\..*)?"
)


class PartPath(NamedTuple):
    path: str
    job_id: str
    # Its `position` is 0.
    part: PartId
    # False for a file of a directory store that a writer has not finished.
    is_complete: bool


def compute_input_key(input_id: str) -> str:
    return hashlib.sha256(input_id.encode(errors="surrogatepass")).hexdigest()[:32]


def build_part_path(job_id: str, part: PartId) -> str:
    fields = (job_id, part.input_key, part.digest, part.start, part.stop)
    return f"{PART_DIRECTORY}/{'-'.join(map(str, fields))}"


def parse_part_paths(paths: Iterable[str]) -> list[PartPath]:
    """Return those of `paths` that belong to a part."""
    return [
        PartPath(
            match[0],
            match[1],
            PartId(0, match[2], match[3], int(match[4]), int(match[5])),
            not match[6],
        )
        for match in filter(None, map(_PATH_PATTERN.fullmatch, paths))
    ]


def list_parts(store: TableStore) -> list[PartPath]:
    return parse_part_paths(info.path for info in store.list_objects(PART_DIRECTORY))


def delete_input_parts(store: TableStore, input_ids: Iterable[str]) -> None:
    """Delete the parts that any job has stored for `input_ids`."""
    if parts := list_parts(store):
        input_keys = set(map(compute_input_key, input_ids))
        store.delete([item.path for item in parts if item.part.input_key in input_keys])
