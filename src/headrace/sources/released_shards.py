"""The ids and versions that format versions 1 to 3 gave to HTTP shards, without a record.

Such an id shows only some parameters of its URL, or none. But the fingerprint of the table's last
manifest covers the URLs: if the listed shards give it again, each is the shard that had its id.
"""

import hashlib
import re
from collections.abc import Callable, Collection, Iterator

import msgspec
import pyarrow as pa

from headrace.sources.columns import VERSION_COLUMN, KeyColumns
from headrace.sources.fragments import read_footer, spool_batches
from headrace.sources.shard_ids import (
    DIGEST_PARAMETER,
    build_exact_id,
    build_shard_id,
    get_parameter_name,
    list_id_parameters,
    list_parameters,
    list_unsigned_parameters,
    locate_shard,
    select_parameters,
    split_query,
)
from headrace.sources.shards import SHARDS_NAME, ShardIndex
from headrace.sources.spool import Spool
from headrace.sources.versions import MISSING_VALIDATOR_TAG, is_http, remove_query
from headrace.storage.store import open_object
from headrace.table.commit.record_chain import load_chain
from headrace.table.delta.delta_log import DeltaLog
from headrace.table.delta.table_store import TableStore
from headrace.units import MIB

# The id and the version of a shard.
ShardIdentity = tuple[str, str]

# The id of a shard with a query, in that of a sample. Values and keys may both have slashes.
_QUERY_ID_PATTERN = re.compile(r"[^?]*\?(?:.*&)?(?:[^&]*?\.tar|[^&/]*)(?=/)")


def find_shard_id(input_id: str, locations: Collection[str]) -> str:
    """Return the shard's part of `input_id` if it is at one of `locations`, or ""."""
    if (match := _QUERY_ID_PATTERN.match(input_id)) and locate_shard(match[0]) in locations:
        return match[0]
    shard_id = input_id.partition("?")[0].rpartition("/")[0]
    while shard_id and locate_shard(shard_id) not in locations:
        shard_id = shard_id.rpartition("/")[0]
    return shard_id


def read_selector(shard_id: str, names: Collection[str] | None) -> tuple[str, ...]:
    """Return the parameters of `shard_id` that may select its shard, given `id_parameters`."""
    parameters = split_query(shard_id)
    if names is None:
        return tuple(parameters)
    # A parameter that the id does not show may be in its digest.
    is_shown = set(names) <= set(map(get_parameter_name, parameters))
    return tuple(select_parameters(parameters, names if is_shown else [*names, DIGEST_PARAMETER]))


def predict_selector(url: str, names: Collection[str] | None) -> tuple[str, ...] | None:
    """Return the selector of the id that `url` had, or None if that does not identify its shard."""
    selector = read_selector(build_shard_id(url), names)
    if names is None:
        is_identifying = set(list_unsigned_parameters(url)) <= set(list_id_parameters(url))
    else:
        exact_id = build_exact_id(url, select_parameters(list_parameters(url), names))
        is_identifying = selector == tuple(split_query(exact_id))
    return selector if is_identifying else None


def build_released_version(index: ShardIndex, shard_id: str) -> str:
    """Return the version of the samples of `index` under an id that has no record.

    With opaque parameters, it has a digest of the members' names and sizes, and of the first MiB,
    or the whole shard if that has no validator.
    """
    if f"{DIGEST_PARAMETER}=" not in shard_id:
        return index.version
    with open_object(index.uri) as file:
        digest = hashlib.sha256(file.read(MIB) + msgspec.json.encode(index.references))
        while index.version.endswith(f"-{MISSING_VALIDATOR_TAG}") and (data := file.read(MIB)):
            digest.update(data)
    return f"{index.version}-{digest.hexdigest()[:16]}"


def match_last_manifest(
    table_uri: str,
    read_indexes: Callable[[], Iterator[ShardIndex]],
    stored_ids: Collection[str],
    spool: Spool,
) -> dict[str, ShardIdentity]:
    """Return the identity of each URI in the table's last manifest, or {} if that is another."""
    log = DeltaLog(store := TableStore(table_uri))
    log.refresh()
    expected_fingerprint = load_chain(store, log).summary.manifest_fingerprint
    ids_by_prefix = _index_by_prefix(stored_ids)
    for fingerprint_version in (3, 2, 1):
        identities = {}
        for index in read_indexes():
            shard_id = remove_query(index.uri)
            if fingerprint_version == 3 and is_http(index.uri):
                # A shard kept a stored id that had other opaque parameters, or no query.
                shard_id = build_shard_id(index.uri)
                prefixes = [shard_id, _remove_digest(shard_id), locate_shard(shard_id)]
                shard_id = next(filter(None, map(ids_by_prefix.get, prefixes)), shard_id)
            identities[index.uri] = shard_id, build_released_version(index, shard_id)
        batches = (index.build_batch(*identities[index.uri]) for index in read_indexes())
        if _compute_fingerprint(fingerprint_version, batches, spool) == expected_fingerprint:
            return identities
    return {}


def _index_by_prefix(stored_ids: Collection[str]) -> dict[str, str]:
    ids_by_prefix = {_remove_digest(text): text for text in stored_ids}
    ids_by_prefix |= {locate_shard(text): text for text in stored_ids if "?" not in text}
    return ids_by_prefix | {text: text for text in stored_ids}


def _remove_digest(shard_id: str) -> str:
    """Return `shard_id` up to the value of its digest, or all of it."""
    return "".join(shard_id.partition(f"{DIGEST_PARAMETER}=")[:2])


def _compute_fingerprint(version: int, batches: Iterator[pa.RecordBatch], spool: Spool) -> str:
    if version == 1:
        batches = (batch.drop_columns(VERSION_COLUMN) for batch in batches)
    file = spool_batches(spool, batches, "snappy" if version == 1 else "lz4")
    row_count = sum(group.row_count for group in read_footer(file)[1])
    starts, identity = [0, row_count], [SHARDS_NAME, file.version, KeyColumns("input_id", "uri")]
    fields = {
        1: [1, starts, [identity]],
        2: [2, starts, [[*identity, None]]],
        3: [3, starts, [[*identity, None]], []],
    }[version]
    return hashlib.sha256(msgspec.json.encode(fields)).hexdigest()
