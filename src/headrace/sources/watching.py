"""Repeated listings of a source, for a job with `watch_s`. See journal/watching.md."""

import dataclasses
from collections.abc import Iterable, Sequence
from contextlib import closing
from itertools import chain, groupby
from pathlib import Path
from typing import Self

import msgspec
import numpy as np
import pyarrow as pa
from msgspec.structs import replace
from pyroaring import BitMap

from headrace.errors import ManifestError
from headrace.protocol.messages.job import JobSpec, TableSpec
from headrace.protocol.messages.source import DeltaSource, FileSource, ManifestSource, SourceSpec
from headrace.sources.blocks import Block
from headrace.sources.failures import translate_errors
from headrace.sources.fragment_codec import EncodedFragment, decode_fragment, encode_fragment
from headrace.sources.fragments import Fragment, read_footer, spool_batches
from headrace.sources.listing import has_matches
from headrace.sources.manifest import Manifest, open_manifests
from headrace.sources.spool import Spool
from headrace.sources.url_ids import UrlIds
from headrace.storage.uri import redact_text


@dataclasses.dataclass
class Listing:
    """The inputs that a source has at one time.

    Attributes:
        manifests: By table index, as from `open_manifests`. It is empty if there is no file.
        notice: Why some or all inputs may be missing.
    """

    manifests: list[Manifest] = dataclasses.field(default_factory=list)
    notice: str = ""

    @classmethod
    def open(cls, source: SourceSpec, scratch_directory: Path, tables: Sequence[TableSpec]) -> Self:
        """List `source` as it is now, or raise `ManifestError`. A pattern may match nothing."""
        patterns = []
        if isinstance(source, DeltaSource):
            source = replace(source, snapshot=None)
        elif isinstance(source, FileSource):
            patterns = [source.pattern]
        else:
            assert isinstance(source, ManifestSource)
            patterns = source.uris
        matched = list(filter(has_matches, patterns))
        unmatched = [pattern for pattern in patterns if pattern not in matched]
        notice = f"no file matches {redact_text(unmatched[0])} yet" if unmatched else ""
        if patterns and not matched:
            return cls([], notice)
        if isinstance(source, ManifestSource):
            source = replace(source, uris=matched, pinned_files=[])
        paths: list[str] = []
        manifests = open_manifests(source, scratch_directory, tables, incomplete_uris=paths)
        if paths and not notice:
            notice = f"the last line of {redact_text(paths[0])} is incomplete"
        return cls(manifests, notice)

    @property
    def input_count(self) -> int:
        return self.manifests[0].input_count if self.manifests else 0

    def check_values(self, positions: BitMap) -> None:
        """Raise the `ManifestError` that the lease of a row at `positions` would raise."""
        for selected, block in self.manifests[0].iterate_rows(positions) if positions else ():
            block.build_records(selected.tolist())

    def close(self) -> None:
        for manifest in self.manifests:
            manifest.close()


def list_current_ids(spec: JobSpec, scratch_directory: Path) -> pa.Array:
    """Return the ids that the job's source has now, or none if it cannot be read."""
    try:
        with closing(Listing.open(spec.source, scratch_directory, spec.tables)) as listing:
            items = listing.manifests[0].iterate_blocks(keys_only=True) if listing.manifests else ()
            chunks = [block.read_ids().cast(pa.large_string()) for _, block in items]
    except ManifestError:
        chunks = []
    return pa.chunked_array(chunks, pa.large_string()).combine_chunks()


class WatchedManifests:
    """A manifest for each table. They start empty, and gain copies of the rows of listings."""

    def __init__(self, scratch_directory: Path, tables: Sequence[TableSpec]) -> None:
        self._scratch_directory = scratch_directory
        self._spool = Spool(scratch_directory)
        self._has_versions_by_table = False
        self._url_ids = UrlIds([table.uri for table in tables])
        self.manifests = [Manifest([], self._spool, is_growing=True) for _ in tables]

    def append_rows(self, listing: Listing, positions: BitMap) -> None:
        """Give the rows at `positions` the next positions. After an error no manifest has any."""
        fragments_by_manifest = {
            manifest: self._copy_rows(manifest, positions, self._spool)
            for manifest in set(listing.manifests)
        }
        self._has_versions_by_table |= len(fragments_by_manifest) > 1
        for manifest, source in zip(self.manifests, listing.manifests, strict=False):
            manifest.append_fragments(fragments_by_manifest[source])

    def encode_rows(self, positions: BitMap) -> bytes:
        """Return the rows at `positions`, for `decode_rows` in any run of the job."""
        manifests = self.manifests if self._has_versions_by_table else self.manifests[:1]
        with closing(Spool(self._scratch_directory)) as spool:
            copies = (self._copy_rows(manifest, positions, spool) for manifest in manifests)
            return msgspec.msgpack.encode([list(map(encode_fragment, item)) for item in copies])

    def decode_rows(self, data: bytes) -> Listing:
        spool = Spool(self._scratch_directory)
        manifests = [
            Manifest([decode_fragment(item, spool, self._url_ids) for item in items], spool)
            for items in msgspec.msgpack.decode(data, type=list[list[EncodedFragment]])
        ]
        return Listing(manifests * (len(self.manifests) // len(manifests)))

    def _copy_rows(self, manifest: Manifest, positions: BitMap, spool: Spool) -> list[Fragment]:
        blocks = (block for _, block in manifest.iterate_rows(positions))
        groups = groupby(blocks, key=lambda block: id(block.fragment))
        fragments = [self._copy_blocks(group, spool) for _, group in groups]
        # A copy with another version would be processed again at every poll.
        with closing(Manifest(fragments, spool).iterate_blocks(keys_only=False)) as copies:
            for start, block in copies:
                expected = manifest.read_versions(positions[start : start + len(block)])
                if not np.array_equal(block.read_versions(), expected):
                    raise ManifestError(
                        f"watch_s does not support the column types of "
                        f"{redact_text(block.fragment.name)}; select other ones with columns="
                    )
        return fragments

    def _copy_blocks(self, blocks: Iterable[Block], spool: Spool) -> Fragment:
        """`blocks` are rows of one fragment."""
        first_block = next(blocks := iter(blocks))
        fragment = first_block.fragment
        names = [name for name in first_block.batch.schema.names if name not in fragment.partition]
        with translate_errors(fragment.name):
            batches = (block.batch.select(names) for block in chain([first_block], blocks))
            file = spool_batches(spool, batches)
            _, row_groups = read_footer(file)
        row_count = sum(group.row_count for group in row_groups)
        return dataclasses.replace(
            fragment,
            file=file,
            row_groups=row_groups,
            row_numbers=None if fragment.row_numbers is None else BitMap(range(1, row_count + 1)),
            url_ids=fragment.url_ids and self._url_ids,
        )
