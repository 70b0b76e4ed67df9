"""Conversion of WebDataset shards into manifest rows, before a job starts or while it runs."""

from collections.abc import Callable, Iterable, Iterator, Sequence
from functools import partial
from itertools import chain, zip_longest
from typing import IO, TypeVar

import msgspec
import pyarrow as pa

from headrace.protocol.messages.scan import ScanResult, ScanTask
from headrace.protocol.messages.source import WebDatasetSource
from headrace.sources.failures import translate_errors
from headrace.sources.file_stamps import FileStamps
from headrace.sources.fragments import Fragment, build_spooled_fragment
from headrace.sources.listing import has_pattern_syntax, list_files, map_files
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
from headrace.sources.url_ids import build_id_conflict
from headrace.sources.versions import (
    ObjectVersion,
    get_version,
    is_local,
    wait_for_timestamp_change,
)
from headrace.table.delta.table_store import run_concurrently

_Item = TypeVar("_Item", bound=ShardIndex | ScanTask)


def load_shards(
    source: WebDatasetSource,
    spool: Spool,
    table_uris: Sequence[str],
    stamps: Sequence[FileStamps],
    *,
    is_read_only: bool,
    may_grow: bool,
) -> "list[tuple[Fragment, ShardSource]]":
    """Return, for each table, the samples whose shards need no scan, and the source of the others.

    Without `may_grow`, that is all samples. Each shard is listed and read once for all tables.
    """
    with translate_errors(SHARDS_NAME):
        uris, shard_ids = _list_shards(source.patterns), dict[str, str]()
        sources = [
            ShardSource(source, uris, table_uri, item, shard_ids, is_read_only=is_read_only)
            for table_uri, item in zip_longest(table_uris, stamps)
        ]
        may_grow = may_grow and all(item.may_grow for item in sources)
        items = map_files(partial(_load_index, sources, may_grow), uris)
        if len(sources) == 1:
            return [(sources[0].load_fragment(spool, items), sources[0])]
        read_items = _spool_items(items, spool)
        fragments = [item.load_fragment(spool, read_items()) for item in sources]
        sample_uris = {item.sample_uri for item in sources}
        for item in sources:
            item.scan_tasks.sort(key=lambda task: task.uri not in sample_uris)
        return list(zip(fragments, sources, strict=True))


class ShardSource:
    """The shards at `uris`, under the ids that the table at `table_uri` has for them.

    `shard_ids` has the id of each URI, and is shared by the tables of a job, which must agree.

    Attributes:
        scan_tasks: The first task of each shard that `load_fragment` has left to `add_results`.
        sample_uri: The first of those shards that the table has indexed before, until it is added.
    """

    def __init__(
        self,
        source: WebDatasetSource,
        uris: list[str],
        table_uri: str | None,
        stamps: FileStamps,
        shard_ids: dict[str, str],
        *,
        is_read_only: bool,
    ) -> None:
        self.scan_tasks: list[ScanTask] = []
        self.sample_uri: str | None = None
        self.registry = ShardRegistry(uris, source.id_parameters, table_uri)
        self.stored_indexes = StoredIndexes(table_uri, is_read_only=is_read_only)
        self._uris = uris
        self._table_uri = table_uri
        self._stamps = stamps
        self._shard_ids = shard_ids
        self._is_read_only = is_read_only
        # By path: the version of the samples of a local shard that awaits its scan.
        self._local_versions: dict[str, str] = {}
        # By URI: the identity of a shard with an unfinished scan, and its references so far.
        self._open_shards: dict[str, tuple[ShardIdentity, dict[str, str]]] = {}

    @property
    def may_grow(self) -> bool:
        """The ids of an earlier release, and an ambiguous URL, are decided by all samples."""
        return not (self.registry.needs_all_indexes or self.stored_indexes.is_released_table())

    def load_fragment(self, spool: Spool, items: Iterable[ShardIndex | ScanTask]) -> Fragment:
        """Return the samples of the indexes among `items`, which has an element for each shard."""
        indexes: Iterable[ShardIndex] = self._refine_indexes(items)
        if self._table_uri and self.registry.has_ambiguous_released_ids:
            indexes = self._adopt_released_ids(self._table_uri, indexes, spool)
        batches = (index.build_batch(*self._identify_shard(index)) for index in indexes)
        fragment = build_spooled_fragment(SHARDS_NAME, batches, "input_id", spool)
        self.registry.check_new_shards()
        if not self._is_read_only:
            self.registry.save_records()
        has_index = self.stored_indexes.has_index
        self.scan_tasks.sort(key=lambda task: not has_index(task.uri))
        self.sample_uri = next((t.uri for t in self.scan_tasks[:1] if has_index(t.uri)), None)
        return fragment

    def add_results(self, results: list[ScanResult]) -> list[pa.RecordBatch]:
        """Return the rows of each result, and store what a later run needs of finished shards."""
        batches = []
        writes: list[Callable[[], None]] = []
        for result in results:
            index = unpack_index(result.packed_inputs)
            if index.uri == self.sample_uri and (index.references or result.next_task is None):
                self.sample_uri = None
            if index.uri not in self._open_shards:
                index.version = self._local_versions.pop(index.uri, index.version)
                self._open_shards[index.uri] = self._identify_shard(self._select_digest(index)), {}
            identity, references = self._open_shards[index.uri]
            with translate_errors(index.uri):
                if repeated_keys := references.keys() & index.references.keys():
                    raise build_adjacency_error(min(repeated_keys))
            references |= index.references
            batches.append(index.build_batch(*identity))
            if result.next_task is None:
                del self._open_shards[index.uri]
                write_references = self.stored_indexes.write_references
                writes.append(
                    partial(write_references, index.uri, index.object_version, references)
                )
        if writes and not self._is_read_only:
            run_concurrently([self.registry.save_records, *writes])
        return batches

    def _identify_shard(self, index: ShardIndex) -> ShardIdentity:
        identity = self.registry.identify_shard(index)
        if self._shard_ids.setdefault(index.uri, identity[0]) != identity[0]:
            raise build_id_conflict(index.uri)
        return identity

    def _select_digest(self, index: ShardIndex) -> ShardIndex:
        """Omit a digest that only another table has needed, since it would change the version."""
        task = self.registry.build_scan_task(index.uri)
        if index.digest and not needs_digest(task, ObjectVersion(*index.object_version)):
            index.digest = ""
        return index

    def _refine_indexes(self, items: Iterable[ShardIndex | ScanTask]) -> Iterator[ShardIndex]:
        for item in items:
            refine_version = partial(
                self._stamps.refine_version, item.uri, list_uris=self._uris.copy
            )
            if isinstance(item, ShardIndex):
                item.version = refine_version(item.version)
                yield self._select_digest(item)
                continue
            self.scan_tasks.append(item)
            if item.version and is_local(item.uri):
                with translate_errors(item.uri):
                    version = describe_shard(item.uri, item.version)
                self._local_versions[item.uri] = refine_version(version)
        self._stamps.save_entries()

    def _adopt_released_ids(
        self, table_uri: str, indexes: Iterable[ShardIndex], spool: Spool
    ) -> Iterator[ShardIndex]:
        """Match the table's last manifest, and return `indexes` once more."""
        read_indexes = _spool_items(indexes, spool)
        identities = match_last_manifest(table_uri, read_indexes, self.registry.stored_ids, spool)
        self.registry.adopt_identities(identities)
        return read_indexes()


def _load_index(sources: list[ShardSource], may_grow: bool, uri: str) -> ShardIndex | ScanTask:
    task = _merge_tasks([source.registry.build_scan_task(uri) for source in sources])
    stores = [source.stored_indexes for source in sources]
    if is_local(uri) or any(store.has_index(uri) for store in stores):
        version = get_version(uri)
        wait_for_timestamp_change(uri)
        task = msgspec.structs.replace(task, version=version)
        for store in () if needs_digest(task, version) else stores:
            if (references := store.read_references(uri, version)) is not None:
                for other in stores:
                    if not other.has_index(uri):
                        other.write_references(uri, version, references)
                return ShardIndex(uri, references, describe_shard(uri, version), version)
    if may_grow:
        return task
    index = index_shard(task)
    for store in stores:
        store.write_references(uri, index.object_version, index.references)
    return index


def _merge_tasks(tasks: list[ScanTask]) -> ScanTask:
    """Return a task that digests the shard whenever one of `tasks` would."""
    validators = {task.known_validator for task in tasks if task.digest_rule == "if_changed"}
    if not validators:
        return tasks[0]
    validator = validators.pop() if len(validators) == 1 else ""
    return ScanTask(tasks[0].uri, digest_rule="if_changed", known_validator=validator)


def _spool_items(items: Iterable[_Item], spool: Spool) -> Callable[[], Iterator[_Item]]:
    """Return a function that yields copies of `items`, which may not fit in memory."""
    extents = [(type(item), spool.append(partial(_write_item, item))) for item in items]

    def read_items() -> Iterator[_Item]:
        for item_type, extent in extents:
            yield msgspec.json.decode(spool.read_extent(extent), type=item_type)

    return read_items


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


def _write_item(item: ShardIndex | ScanTask, file: IO[bytes]) -> None:
    file.write(msgspec.json.encode(item))
