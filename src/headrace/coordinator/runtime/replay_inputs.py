"""The inputs that a job replays, and those that it stores for later jobs. This loads pyarrow."""

import json
import pickle
import re
from collections.abc import Iterable, Mapping
from contextlib import suppress
from functools import cache, cached_property, lru_cache, partial
from itertools import compress, islice

import pyarrow as pa
import pyarrow.compute as pc
from msgspec.structs import replace
from pyroaring import BitMap

from headrace.coordinator.commands import CompareOutputs
from headrace.coordinator.events import Differences
from headrace.coordinator.replay.samples import MAX_STORED_INPUT_COUNT
from headrace.errors import StorageError, TableError
from headrace.protocol.messages.job import InputRecord, JobSpec, compute_name_checksum
from headrace.protocol.messages.outcome import Bundle, OutputFiles
from headrace.protocol.messages.source import ResultSource, WebDatasetSource
from headrace.sources.blocks import Block
from headrace.sources.manifest import Manifest
from headrace.sources.versions import get_version
from headrace.sources.webdataset import KEY_COLUMN, REFERENCE_COLUMN, decode_reference
from headrace.storage.reachability import DigestCache
from headrace.storage.uri import redact_text
from headrace.table.commit.committer import TableCommitter
from headrace.table.delta.table_store import TableStore, run_concurrently
from headrace.table.reading.data_files import build_file_schema
from headrace.table.replay.comparison import Output, compare_outputs
from headrace.table.replay.samples import (
    COMPUTE_LOCK,
    MAX_CONCURRENT_READS,
    SAMPLE_COUNT,
    OutputCache,
    ReplaySample,
    find_updated_files,
    select_candidates,
    select_rare_inputs,
)
from headrace.table.replay.stored_inputs import (
    StoredInput,
    StoredInputs,
    build_stored_input,
    load_plain_row,
    read_stored_inputs,
    remove_deleted_inputs,
    stage_stored_inputs,
)
from headrace.units import MIB

# An output without rows shows nothing about the stages after a filter, so the search widens until
# the sample has this many others.
_CANDIDATE_COUNTS, _MIN_NONEMPTY_COUNT = (64, 4096, 65_536), 4
_RARE_SEARCH_COUNT, _RARE_SEARCH_BYTES = 2048, 4 * MIB
_CALENDAR_NAME_PATTERN = re.compile("week|(^|_)(date|day|month|year)($|_)", re.I)


class ReplayInputs:
    """`spec` has one table. A stored input that the manifest lacks has a later position."""

    def __init__(
        self,
        spec: JobSpec,
        manifest: Manifest,
        committer: TableCommitter,
        store: TableStore,
        digests: DigestCache,
    ) -> None:
        self._digests = digests
        self._spec = spec
        self._manifest = manifest
        self._committer = committer
        self._store = store
        self._fetch_stage = next((s for s in spec.stages if "fetch" in (s.kind, s.name)), None)
        self._sample: ReplaySample | None = None
        # The stored inputs that the sample was selected from.
        self._unlisted_inputs: dict[int, StoredInput] = {}
        # Some inputs with rows that this run has committed.
        self._positions_with_rows = BitMap()
        self._has_saved = False
        # "keep" has declared its differences harmless, which "reprocess" takes back.
        self._includes_kept = spec.tables[0].on_change == "reprocess"
        self._outputs = OutputCache(store)
        # By position and files: recent outputs whose files were compacted and deleted.
        self._relocated: dict[tuple[int, OutputFiles], Output] = {}
        self._get_input_id = lru_cache(4 * SAMPLE_COUNT)(self._find_input_id)
        self._reads_shards = isinstance(spec.source, WebDatasetSource)
        # A source table lists every input in each job.
        self._stores_inputs = not (
            spec.tables[0].name_checksums is None or isinstance(spec.source, ResultSource)
        )

    def load_unlisted_inputs(self) -> bool:
        """Return whether the table stores an input that the manifest lacks."""
        if self._stores_inputs and not self._unlisted_inputs:
            store, chain = self._store, self._committer.chain
            inputs = self._remove_listed_inputs(read_stored_inputs(store, chain).inputs)
            inputs = remove_deleted_inputs(store, chain, inputs)
            positions = enumerate(inputs[:MAX_STORED_INPUT_COUNT], self._manifest.position_limit)
            self._unlisted_inputs = dict(positions)
        return bool(self._unlisted_inputs)

    def select_sample(self, outputs: BitMap) -> tuple[list[int], dict[int, int]]:
        """Return the committed inputs that the job should replay, and their nonzero row counts."""
        if self._spec.tables[0].on_change == "keep":  # Without work, it only observes files.
            self._includes_kept = not self._committer.job_totals.committed_count
        positions = self._select_positions(outputs)
        assert self._sample is not None
        stored = self._sample.stored_outputs
        return positions, {key: stored[key].row_count for key in positions if stored[key].row_count}

    def _select_positions(self, outputs: BitMap) -> list[int]:
        rare_positions = self._find_rare_inputs(outputs)
        for count in _CANDIDATE_COUNTS:
            input_ids = self._list_candidates(select_candidates(outputs, count) | rare_positions)
            sample = self._sample = self._select_outputs(input_ids, rare_positions)
            if sample.nonempty_count >= _MIN_NONEMPTY_COUNT or not self._committer.has_rows:
                return sample.positions
            if count >= len(outputs):
                break
        if self.load_unlisted_inputs():
            input_ids |= self._list_unchanged_inputs()
            sample = self._sample = self._select_outputs(input_ids)
        return [
            position
            for position in sample.positions
            if not (item := self._unlisted_inputs.get(position))
            or sample.versions[position] == item.version
        ]

    def compare_outputs(self, command: CompareOutputs) -> Differences | None:
        """Return None if a file cannot be read. Several threads may call this at once."""
        try:
            old, new = self._read_outputs(command.old), self._read_outputs(command.new)
        except (StorageError, TableError):
            return None  # VACUUM deletes the files of a replay, and those that were compacted.
        # A prefix stands for any output that is at least as long.
        for files, outputs, others in ((command.old, old, new), (command.new, new, old)):
            for position in (key for key, item in files.items() if item and item.is_prefix):
                row_count = max(outputs[position].row_count, others[position].row_count)
                outputs[position] = outputs[position]._replace(row_count=row_count)
        unlisted_positions = new.keys() & self._unlisted_inputs
        if self._sample and None in command.old.values() and not command.is_strict:
            for position in self._sample.list_dropped_inputs(new, unlisted_positions):
                del new[position]
        ignored_columns = set(self._spec.tables[0].volatile_columns)
        if (unlisted_positions or command.ignores_calendar) and not command.is_strict:
            for output in (*old.values(), *new.values()):
                ignored_columns.update(_list_calendar_columns(output.rows.schema))
        old_by_id = {self._get_input_id(position): output for position, output in old.items()}
        new_by_id = {self._get_input_id(position): output for position, output in new.items()}
        with COMPUTE_LOCK:
            differences = compare_outputs(old_by_id, new_by_id)
        return {
            path: redact_text(text)
            for path, text in differences.items()
            if ignored_columns.isdisjoint(path[:1])
        }

    def relocate_outputs(self, command: CompareOutputs) -> None:
        """Read the committed outputs of `command` through the index, which knows merged files.

        Call it on the table's thread.
        """
        files = {
            position: item
            for position, item in command.old.items()
            # Only the files of a replay have digests.
            if item and not item.file_digests and (position, item) not in self._relocated
        }
        outputs: dict[int, Output] = {}
        with suppress(StorageError, TableError):
            if input_ids := {position: self._get_input_id(position) for position in files}:
                outputs = self._select_outputs(input_ids).stored_outputs
        found = {(key, files[key]): output for key, output in outputs.items() if output.row_count}
        self._relocated = dict([*self._relocated.items(), *found.items()][-2 * SAMPLE_COUNT :])

    def find_returned_inputs(self, listing: Manifest, positions: BitMap) -> BitMap:
        """Return the unlisted inputs whose id or URI is in `listing` at one of `positions`."""
        if not self._unlisted_inputs:
            return BitMap()
        blocks = (block for _, block in listing.iterate_rows(positions))
        keys = _find_listed_keys(self._unlisted_inputs.values(), blocks)
        inputs = self._unlisted_inputs.items()
        return BitMap(key for key, item in inputs if not keys.isdisjoint((item.input_id, item.uri)))

    def read_unlisted_inputs(self, positions: BitMap, is_repetition: bool) -> list[InputRecord]:
        """Omitted columns differ in a repetition, so what depends on them counts as random."""
        return [
            item.build_record(position, uses_substitutes=is_repetition)
            for position, item in self._unlisted_inputs.items()
            if position in positions
        ]

    def restore_source_schemas(
        self, records: list[InputRecord], is_repetition: bool
    ) -> list[InputRecord]:
        """Let each input of the sample be read with the source schema of its stored output.

        If that is unknown, the first run has the oldest schema and a repetition the newest, so what
        depends on the schema counts as random.
        """
        if self._sample is None or len(schemas := self._source_schemas) < 2:
            return records
        epochs = dict.fromkeys(self._sample.positions, max(schemas) if is_repetition else 0)
        epochs |= self._sample.epochs

        def restore_schema(record: InputRecord) -> InputRecord:
            earlier_epochs = [epoch for epoch in schemas if epoch <= epochs[record.position]]
            schema = schemas[max(earlier_epochs, default=min(schemas))]
            return replace(record, row=pickle.dumps(pickle.loads(record.row) | {"schema": schema}))

        return [restore_schema(item) if item.position in epochs else item for item in records]

    def prepare_commit(self, bundles: list[Bundle], *, is_final: bool) -> None:
        """Store a sample with the job's first output, its first rows and its final commit."""
        had_rows = bool(self._positions_with_rows)
        for bundle in bundles:
            has_rows = map(any, zip(*bundle.row_counts, strict=True))
            self._positions_with_rows.update(
                islice(compress(bundle.positions, has_rows), SAMPLE_COUNT)
            )
        has_outputs = bundles or self._committer.job_totals.committed_count
        has_first_rows = not had_rows and self._positions_with_rows
        if has_outputs and (is_final or has_first_rows or not self._has_saved):
            self._has_saved = True
            # The outputs matter more. A later job reports the lack of a sample.
            with suppress(StorageError, TableError):
                inputs = self._select_stored_inputs(bundles, is_final)
                stored = StoredInputs(inputs, self._source_schemas)
                if stored != read_stored_inputs(self._store, self._committer.chain):
                    stage_stored_inputs(self._committer.chain, stored)

    def _select_stored_inputs(self, bundles: list[Bundle], is_final: bool) -> list[StoredInput]:
        """`bundles` are about to be committed."""
        if not self._stores_inputs:
            return []
        positions = select_candidates(self._positions_with_rows, SAMPLE_COUNT)
        if len(positions) < SAMPLE_COUNT and (progress := self._committer.progress):
            outputs = BitMap.union(
                progress.outputs - progress.stale, *(b.positions for b in bundles)
            )
            # The replay's sample has inputs with rows from earlier jobs and runs.
            replayed = self._sample.stored_outputs if self._sample else {}
            positions |= outputs & BitMap(key for key, item in replayed.items() if item.row_count)
            if len(positions) < SAMPLE_COUNT:
                positions |= select_candidates(outputs, SAMPLE_COUNT)
        versions = self._manifest.read_versions(positions).tolist()
        records = self._manifest.read_inputs(positions)
        schemas = {self._committer.schema, *(bundle.schema for bundle in bundles)}
        columns = {name for item in filter(None, schemas) for name in build_file_schema(item).names}

        @cache
        def read_outputs() -> dict[int, Output]:
            files = {key: b.locate_output(key) for b in bundles for key in positions & b.positions}
            input_ids = {r.position: r.input_id for r in records if r.position not in files}
            committed = self._select_outputs(input_ids).stored_outputs if input_ids else {}
            return committed | self._read_outputs(files)

        def is_in_output(position: int, column: str, value: object) -> bool:
            if self._reads_shards and column in (KEY_COLUMN, REFERENCE_COLUMN):
                return True  # The id has the key, and the reference has only offsets.
            output = read_outputs().get(position) if column in columns else None
            if not (output and column in output.rows.column_names):
                return False
            return bool(output.rows[column][0].as_py() == value)

        inputs = [
            build_stored_input(
                record, version, self._is_named, partial(is_in_output, record.position)
            )
            for record, version in zip(records, versions, strict=True)
        ]
        # The commit waits for this, and only workers may be able to reach the inputs. An input
        # without a digest stays in the sample. While workers fetch, a request for a remote object
        # could also exceed `max_concurrency`.
        readable = (item for item in inputs if item and (is_final or item.uri.startswith("/")))
        digests = self._read_digests(readable, retries_refusal=False)
        stored = [replace(item, object_digest=digests.get(item.uri, "")) for item in inputs if item]
        return [*stored, *self._unlisted_inputs.values()][:MAX_STORED_INPUT_COUNT]

    def _read_outputs(self, outputs: Mapping[int, OutputFiles | None]) -> dict[int, Output]:
        def read_position(position: int) -> Output:
            if files := outputs[position]:
                if output := self._relocated.get((position, files)):
                    return output
                return self._outputs.read_output(self._get_input_id(position), files)
            assert self._sample is not None
            return self._sample.stored_outputs[position]

        reads = (partial(read_position, position) for position in outputs)
        return dict(zip(outputs, run_concurrently(reads, MAX_CONCURRENT_READS), strict=True))

    def _find_input_id(self, position: int) -> str:
        if item := self._unlisted_inputs.get(position):
            return item.input_id
        return self._manifest.read_inputs(BitMap([position]))[0].input_id

    def _is_named(self, column: str) -> bool:
        return compute_name_checksum(column) in (self._spec.tables[0].name_checksums or ())

    def _find_rare_inputs(self, outputs: BitMap) -> BitMap:
        """Search the first `outputs`, which need few blocks of the manifest."""
        rows: dict[int, dict[str, object]] = {}
        positions, free_bytes = outputs[:_RARE_SEARCH_COUNT], _RARE_SEARCH_BYTES
        for start in range(0, len(positions), step := _CANDIDATE_COUNTS[0]):
            if free_bytes <= 0 or not self._stores_inputs:
                break
            for record in self._manifest.read_inputs(positions[start : start + step]):
                free_bytes -= len(record.row)
                with suppress(Exception):
                    rows[record.position] = load_plain_row(record)
        return select_rare_inputs(rows)

    def _list_candidates(self, positions: BitMap) -> dict[int, str]:
        if isinstance(source := self._spec.source, ResultSource):
            records = _remove_updated_inputs(source, self._manifest.read_inputs(positions))
            return {record.position: record.input_id for record in records}
        # The other columns of so many rows may not fit memory.
        return {
            position: input_id
            for selected, rows in self._manifest.iterate_rows(positions)
            for position, input_id in zip(
                selected.tolist(), rows.read_ids().to_pylist(), strict=True
            )
        }

    def _list_unchanged_inputs(self) -> dict[int, str]:
        """A fetch from a host or bucket that is gone would hold all commits, or fail the job."""
        digests = self._read_digests(self._unlisted_inputs.values())
        get_shard_version = cache(get_version)

        def is_sample_current(item: StoredInput) -> bool:
            with suppress(StorageError, OSError, LookupError, ValueError):
                reference = decode_reference(load_plain_row(item.build_record(0)))
                return reference.version == get_shard_version(item.uri)
            return False

        return {
            position: item.input_id
            for position, item in self._unlisted_inputs.items()
            if item.object_digest in ("", digests.get(item.uri))
            and (item.uri in digests or not self._is_remote_fetch(item.uri))
            and (not self._reads_shards or (item.uri in digests and is_sample_current(item)))
        }

    def _read_digests(
        self, inputs: Iterable[StoredInput], *, retries_refusal: bool = True
    ) -> dict[str, str]:
        uris = {i.uri for i in inputs if i.uri.startswith("/") or self._is_remote_fetch(i.uri)}
        max_concurrency = self._fetch_stage.max_concurrency if self._fetch_stage else None
        return self._digests.read_digests(uris, max_concurrency, retries_refusal=retries_refusal)

    def _is_remote_fetch(self, uri: str) -> bool:
        return (self._fetch_stage is not None or self._reads_shards) and "://" in uri

    def _select_outputs(
        self, input_ids: dict[int, str], preferred_positions: BitMap | None = None
    ) -> ReplaySample:
        return self._committer.select_sample(
            input_ids, includes_kept=self._includes_kept, preferred_positions=preferred_positions
        )

    def _remove_listed_inputs(self, inputs: list[StoredInput]) -> list[StoredInput]:
        """Omit those whose id or URI the manifest lists, because their objects may have changed."""
        blocks = self._manifest.iterate_blocks(keys_only=True) if inputs else ()
        listed_keys = _find_listed_keys(inputs, (block for _, block in blocks))
        return [item for item in inputs if listed_keys.isdisjoint((item.input_id, item.uri))]

    @cached_property
    def _source_schemas(self) -> dict[int, str]:
        """A new column or field, or a wider type, changes the source rows of earlier inputs."""
        source = self._spec.source
        if not (isinstance(source, ResultSource) and source.snapshot and source.snapshot.schema):
            return {}
        schema = json.loads(source.snapshot.schema)
        if source.columns is not None:
            schema["fields"] = [item for item in schema["fields"] if item["name"] in source.columns]
        schemas = read_stored_inputs(self._store, self._committer.chain).source_schemas
        text = json.dumps(schema)
        is_unchanged = schemas and schemas[max(schemas)] == text
        return schemas if is_unchanged else schemas | {self._committer.epoch: text}


def _find_listed_keys(inputs: Iterable[StoredInput], blocks: Iterable[Block]) -> set[str]:
    """Return the ids and URIs of `inputs` that are in `blocks`."""
    keys = {key for item in inputs for key in (item.input_id, item.uri) if key}
    key_array, listed_keys = pa.array(keys, pa.string()), set()
    for block in blocks if keys else ():
        for column in (block.read_ids(), block.read_uris()):
            listed_keys.update(column.filter(pc.is_in(column, key_array)).to_pylist())
    return listed_keys


def _list_calendar_columns(schema: pa.Schema) -> list[str]:
    """Return the columns that may hold the day or the week in which they were computed."""
    return [
        field.name
        for field in schema
        if pa.types.is_temporal(field.type)
        or (_CALENDAR_NAME_PATTERN.search(field.name) and not pa.types.is_floating(field.type))
    ]


def _remove_updated_inputs(source: ResultSource, records: list[InputRecord]) -> list[InputRecord]:
    """Omit those whose rows another program's UPDATE may have changed in the source table."""
    # This process has pickled these references.
    paths = [pickle.loads(record.row)["paths"] for record in records]
    updated_paths = find_updated_files(TableStore(source.uri), set().union(*paths))
    return [r for r, item in zip(records, paths, strict=True) if updated_paths.isdisjoint(item)]
