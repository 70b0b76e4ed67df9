"""The names of the objects of `store_files`, which show whose they are.

An object is `ROOT/OWNER/INPUT/SHA256.ext`. OWNER is random, and belongs to one table at one URI.
INPUT is a digest of the input's id. After a vacuum has erased objects, a generation precedes the
last part, so that no later job finds an object that this vacuum may still delete.
See journal/bugs/stored-files-remain.md.
"""

import hashlib
import os
import re
from contextlib import suppress

import msgspec

from headrace.storage.failures import ObjectNotFoundError
from headrace.table.delta.layout import STORED_FILE_DIRECTORY
from headrace.table.delta.table_store import TableStore

_OWNER_DIRECTORY = f"{STORED_FILE_DIRECTORY}/owners"
_GENERATION_DIRECTORY = f"{STORED_FILE_DIRECTORY}/generations"
_OWNERSHIP_PATTERN = re.compile(r"[0-9a-f]{32}/[0-9a-f]{32}/(?:\d+/)?(?=[0-9a-f]{64})")


class Owner(msgspec.Struct, frozen=True):
    """The directory `name` under `root_uri` has the objects of the table at `table_uri`."""

    root_uri: str
    table_uri: str
    name: str


def register_owner(table: TableStore, root_uri: str) -> Owner:
    """Return the directory of `table` under `root_uri`. A copy of the table gets another one."""
    path = f"{_OWNER_DIRECTORY}/{_hash_text(f'{root_uri} {table.uri}')}"
    with suppress(ObjectNotFoundError):
        return msgspec.json.decode(table.read(path), type=Owner)
    table.put_if_absent(path, msgspec.json.encode(Owner(root_uri, table.uri, os.urandom(16).hex())))
    return msgspec.json.decode(table.read(path), type=Owner)


def list_owners(table: TableStore) -> list[Owner]:
    paths = (info.path for info in table.list_objects(_OWNER_DIRECTORY))
    return [msgspec.json.decode(data, type=Owner) for data in table.read_all(paths)]


def read_generation(table: TableStore) -> int:
    names = (os.path.basename(info.path) for info in table.list_objects(_GENERATION_DIRECTORY))
    return max(map(int, filter(str.isdecimal, names)), default=0)


def advance_generation(table: TableStore, min_generation: int) -> int:
    """Return the last generation that no job that opens `table` from now on will use."""
    generation = max(read_generation(table), min_generation)
    table.put_if_absent(f"{_GENERATION_DIRECTORY}/{generation + 1}", b"")
    return generation


def build_input_directory(owner: Owner, input_id: str, generation: int = 0) -> str:
    directory = f"{owner.name}/{_hash_text(input_id)}"
    return f"{directory}/{generation}" if generation else directory


def parse_generation(path: str) -> int:
    """Return the generation of the object at `path`, which is relative to the root."""
    _, _, *directories, _ = path.split("/")
    return int(directories[0]) if directories and directories[0].isdecimal() else 0


def remove_ownership(text: str) -> str:
    """Return `text` with each stored object named by its root and content alone."""
    return _OWNERSHIP_PATTERN.sub("", text)


def _hash_text(text: str) -> str:
    return hashlib.sha256(text.encode(errors="surrogatepass")).hexdigest()[:32]
