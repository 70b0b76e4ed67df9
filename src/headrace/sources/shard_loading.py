"""Conversion of WebDataset shards into a part with one row per sample."""

from collections.abc import Iterable, Iterator
from functools import partial
from itertools import chain
from typing import IO

import msgspec

from headrace.protocol.messages.source import WebDatasetSource
from headrace.sources.failures import translate_errors
from headrace.sources.file_stamps import FileStamps
from headrace.sources.listing import list_files, map_files
from headrace.sources.parts import Part, build_spooled_part
from headrace.sources.released_shards import match_last_manifest
from headrace.sources.shard_pool import choose_process_count, index_in_subprocesses
from headrace.sources.shard_registry import ShardRegistry
from headrace.sources.shards import SHARDS_NAME, ShardIndex
from headrace.sources.spool import Spool
from headrace.sources.versions import is_local


def load_shards(
    source: WebDatasetSource,
    spool: Spool,
    table_uri: str | None,
    stamps: FileStamps,
    *,
    is_read_only: bool,
) -> Part:
    """Index the shards of `source`, under the ids that the table at `table_uri` has for them."""
    with translate_errors(SHARDS_NAME):
        uris = list(dict.fromkeys(chain.from_iterable(map(_list_shards, source.patterns))))
        registry = ShardRegistry(uris, source.id_parameters, table_uri)
        indexes: Iterable[ShardIndex] = _index_shards(uris, registry, stamps)
        if table_uri and registry.has_ambiguous_released_ids:
            extents = [spool.append(partial(_write_index, index)) for index in indexes]

            def read_indexes() -> Iterator[ShardIndex]:
                for extent in extents:
                    yield msgspec.json.decode(spool.read_extent(extent), type=ShardIndex)

            identities = match_last_manifest(table_uri, read_indexes, registry.stored_ids, spool)
            registry.adopt_identities(identities)
            indexes = read_indexes()
        batches = (index.build_batch(*registry.identify_shard(index)) for index in indexes)
        part = build_spooled_part(SHARDS_NAME, batches, "input_id", spool)
        registry.check_new_shards()
        if not is_read_only:
            registry.save_records()
    return part


def _list_shards(pattern: str) -> list[str]:
    """Expand `pattern`. In a directory, ignore the metadata files beside the shards."""
    uris = list_files(pattern, is_shard=True)
    if uris[0].startswith(pattern.rstrip("/") + "/"):
        return [uri for uri in uris if uri.lower().endswith((".tar", ".tar.gz", ".tgz"))] or uris
    return uris


def _index_shards(
    uris: list[str], registry: ShardRegistry, stamps: FileStamps
) -> Iterator[ShardIndex]:
    process_count = choose_process_count(len(uris))
    if process_count > 1 and all(map(is_local, uris)):
        indexes = index_in_subprocesses(uris, process_count)
    else:
        indexes = map_files(registry.read_index, uris)
    for index in indexes:
        index.version = stamps.refine_version(index.uri, index.version, uris.copy)
        yield index
    stamps.save_entries()


def _write_index(index: ShardIndex, file: IO[bytes]) -> None:
    file.write(msgspec.json.encode(index))
