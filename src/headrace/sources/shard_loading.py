"""Conversion of WebDataset shards into manifest rows, before a job starts or while it runs."""

from collections.abc import Callable, Iterable, Iterator
from functools import partial
from itertools import chain
from typing import IO

import msgspec
import pyarrow as pa

from headrace.protocol.messages.scan import ScanResult, ScanTask
from headrace.protocol.messages.source import WebDatasetSource
from headrace.sources.failures import translate_errors
from headrace.sources.file_stamps import FileStamps
from headrace.sources.listing import has_pattern_syntax, list_files, map_files
from headrace.sources.parts import Part, build_spooled_part
from headrace.sources.released_shards import ShardIdentity, match_last_manifest
from headrace.sources.shard_registry import ShardRegistry
from headrace.sources.shards import (
    SHARDS_NAME,
    ShardIndex,
    build_adjacency_error,
    describe_shard,
    index_shard,
    needs_digest,
    unpack_index,
)
from headrace.sources.spool import Spool
from headrace.sources.stored_indexes import StoredIndexes
from headrace.sources.versions import get_version, is_local, wait_for_timestamp_change
from headrace.table.delta.table_store import run_concurrently


class ShardSource:
    """The shards of `source`, under the ids that the table at `table_uri` has for them.

    Attributes:
        scan_tasks: The first task of each shard that `load_part` has left to `add_results`.
    """

    def __init__(
        self,
        source: WebDatasetSource,
        table_uri: str | None,
        stamps: FileStamps,
        *,
        is_read_only: bool,
    ) -> None:
        self.scan_tasks: list[ScanTask] = []
        self._table_uri = table_uri
        self._stamps = stamps
        self._is_read_only = is_read_only
        with translate_errors(SHARDS_NAME):
            self._uris = _list_shards(source.patterns)
            self._registry = ShardRegistry(self._uris, source.id_parameters, table_uri)
            self._stored_indexes = StoredIndexes(table_uri, is_read_only=is_read_only)
        # By path: the version of the samples of a local shard that awaits its scan.
        self._local_versions: dict[str, str] = {}
        # By URI: the identity of a shard with an unfinished scan, and its references so far.
        self._open_shards: dict[str, tuple[ShardIdentity, dict[str, str]]] = {}

    def load_part(self, spool: Spool, *, may_grow: bool) -> Part:
        """Return the samples whose shards need no scan. Without `may_grow`, that is all of them."""
        registry = self._registry
        with translate_errors(SHARDS_NAME):
            # The ids of an earlier release, and an ambiguous URL, are decided by all samples.
            may_grow = may_grow and not (
                registry.needs_all_indexes or self._stored_indexes.is_released_table()
            )
            indexes: Iterable[ShardIndex] = self._load_indexes(may_grow)
            if self._table_uri and registry.has_ambiguous_released_ids:
                indexes = self._adopt_released_ids(self._table_uri, indexes, spool)
            batches = (index.build_batch(*registry.identify_shard(index)) for index in indexes)
            part = build_spooled_part(SHARDS_NAME, batches, "input_id", spool)
            registry.check_new_shards()
            if not self._is_read_only:
                registry.save_records()
        # A replay takes its sample from the first shard that is scanned.
        self.scan_tasks.sort(key=lambda task: not self._stored_indexes.has_index(task.uri))
        return part

    def add_results(self, results: list[ScanResult]) -> list[pa.RecordBatch]:
        """Return the rows of each result, and store what a later run needs of finished shards."""
        batches = []
        writes: list[Callable[[], None]] = []
        for result in results:
            index = unpack_index(result.packed_inputs)
            if index.uri not in self._open_shards:
                index.version = self._local_versions.pop(index.uri, index.version)
                self._open_shards[index.uri] = self._registry.identify_shard(index), {}
            identity, references = self._open_shards[index.uri]
            with translate_errors(index.uri):
                if repeated_keys := references.keys() & index.references.keys():
                    raise build_adjacency_error(min(repeated_keys))
            references |= index.references
            batches.append(index.build_batch(*identity))
            if result.next_task is None:
                del self._open_shards[index.uri]
                write_references = self._stored_indexes.write_references
                writes.append(
                    partial(write_references, index.uri, index.object_version, references)
                )
        if writes and not self._is_read_only:
            run_concurrently([self._registry.save_records, *writes])
        return batches

    def _load_indexes(self, may_grow: bool) -> Iterator[ShardIndex]:
        for item in map_files(partial(self._load_index, may_grow), self._uris):
            refine_version = partial(
                self._stamps.refine_version, item.uri, list_uris=self._uris.copy
            )
            if isinstance(item, ShardIndex):
                item.version = refine_version(item.version)
                yield item
                continue
            self.scan_tasks.append(item)
            if item.version and is_local(item.uri):
                with translate_errors(item.uri):
                    version = describe_shard(item.uri, item.version)
                self._local_versions[item.uri] = refine_version(version)
        self._stamps.save_entries()

    def _load_index(self, may_grow: bool, uri: str) -> ShardIndex | ScanTask:
        task, stored_indexes = self._registry.build_scan_task(uri), self._stored_indexes
        if is_local(uri) or stored_indexes.has_index(uri):
            version = get_version(uri)
            wait_for_timestamp_change(uri)
            task = msgspec.structs.replace(task, version=version)
            if not needs_digest(task, version):
                references = stored_indexes.read_references(uri, version)
                if references is not None:
                    return ShardIndex(uri, references, describe_shard(uri, version), version)
        if may_grow:
            return task
        index = index_shard(task)
        stored_indexes.write_references(uri, index.object_version, index.references)
        return index

    def _adopt_released_ids(
        self, table_uri: str, indexes: Iterable[ShardIndex], spool: Spool
    ) -> Iterator[ShardIndex]:
        """Match the table's last manifest, and return `indexes` once more."""
        extents = [spool.append(partial(_write_index, index)) for index in indexes]

        def read_indexes() -> Iterator[ShardIndex]:
            for extent in extents:
                yield msgspec.json.decode(spool.read_extent(extent), type=ShardIndex)

        identities = match_last_manifest(table_uri, read_indexes, self._registry.stored_ids, spool)
        self._registry.adopt_identities(identities)
        return read_indexes()


def _list_shards(patterns: list[str]) -> list[str]:
    def expand_pattern(pattern: str) -> list[str]:
        # As in braces, the scan finds a missing shard without a request for each at the start.
        is_listed = len(patterns) > 1 and pattern.endswith(".tar") and not is_local(pattern)
        if is_listed and not has_pattern_syntax(pattern):
            return [pattern]
        uris = list_files(pattern, is_shard=True)
        if uris[0].startswith(pattern.rstrip("/") + "/"):  # Ignore the metadata in a directory.
            return [
                uri for uri in uris if uri.lower().endswith((".tar", ".tar.gz", ".tgz"))
            ] or uris
        return uris

    return list(dict.fromkeys(chain.from_iterable(map(expand_pattern, patterns))))


def _write_index(index: ShardIndex, file: IO[bytes]) -> None:
    file.write(msgspec.json.encode(index))
