"""Indexing of WebDataset shards: one reference per sample, from the tar headers."""

import hashlib
from collections.abc import Iterator
from typing import BinaryIO

import msgspec

from headrace.sources.columns import VERSION_COLUMN
from headrace.sources.shard_ids import has_opaque_parameters
from headrace.sources.tar import iterate_members
from headrace.sources.versions import (
    MISSING_VALIDATOR_TAG,
    check_version,
    describe_local_file,
    describe_object,
    get_version,
    is_local,
    wait_for_timestamp_change,
)
from headrace.sources.webdataset import KEY_COLUMN, REFERENCE_COLUMN, Members, SampleReference
from headrace.storage.store import open_object
from headrace.units import MIB

# Columns by name, with one row per sample.
ShardIndex = dict[str, list[str]]


def index_shard(uri: str) -> ShardIndex:
    """Return a row without an id for each sample of the shard at `uri`, for `load_sample`."""
    version = get_version(uri)
    wait_for_timestamp_change(uri)
    encode_json = msgspec.json.Encoder().encode
    with open_object(uri) as file:
        references = {
            key: encode_json(SampleReference(version, members)).decode()
            for key, members in _iterate_samples(file)
        }
        # Such a shard is recognized by its version, and two shards can have equal validators.
        is_opaque = has_opaque_parameters(uri)
        suffix = f"-{_digest_shard(file, references, version.tag)}" if is_opaque else ""
    # A header does not show whether the content of a member has changed.
    shard = describe_local_file(uri) if is_local(uri) else describe_object(uri, version)
    check_version(uri, version)
    return {
        "uri": [uri] * len(references),
        KEY_COLUMN: list(references),
        REFERENCE_COLUMN: list(references.values()),
        VERSION_COLUMN: [shard.version + suffix] * len(references),
    }


def _digest_shard(file: BinaryIO, references: dict[str, str], tag: str) -> str:
    """Return a digest of the members' names and sizes, and of the first MiB or the whole shard."""
    file.seek(0)
    digest = hashlib.sha256(file.read(MIB) + msgspec.json.encode(references))
    while tag == MISSING_VALIDATOR_TAG and (data := file.read(MIB)):
        digest.update(data)
    return digest.hexdigest()[:16]


def _iterate_samples(file: BinaryIO) -> Iterator[tuple[str, Members]]:
    """Group adjacent members by key: the path up to the first dot of the file name."""
    seen_keys = set()
    sample_key = ""
    members: Members = {}
    for path, offset, size_bytes in iterate_members(file):
        directory, separator, name = path.removeprefix("./").rpartition("/")
        stem, _, extension = name.partition(".")
        if not stem or not extension:
            continue
        key = directory + separator + stem
        if key != sample_key:
            if members:
                yield sample_key, members
            if key in seen_keys:
                raise ValueError(
                    f"the members of sample {key!r} are not adjacent; "
                    "create the shard with tar --sort=name"
                )
            seen_keys.add(key)
            sample_key, members = key, {}
        extension = extension.lower()
        if extension in members:
            raise ValueError(f"member {path!r} appears twice")
        members[extension] = (offset, size_bytes)
    if members:
        yield sample_key, members
