"""The committed inputs that a new job runs again, and the comparison of their rows."""

import io
import math
import threading
from collections import defaultdict
from collections.abc import Collection, Container, Iterable, Iterator, Mapping
from concurrent.futures import ThreadPoolExecutor
from contextlib import nullcontext
from dataclasses import dataclass, field
from functools import lru_cache, partial
from itertools import chain as chain_iterables
from itertools import zip_longest
from typing import NamedTuple

import pyarrow as pa
from pyroaring import BitMap

from headrace.protocol.messages.outcome import OutputFiles
from headrace.table.commit.record_chain import RecordChain
from headrace.table.delta.delta_log import load_snapshot
from headrace.table.delta.layout import parse_data_epoch, parse_origin
from headrace.table.delta.live_files import LiveFiles
from headrace.table.delta.table_store import TableStore
from headrace.table.index.lineage import FileLineage
from headrace.table.index.search import SortedIndex, search_index
from headrace.table.reading.data_files import (
    DataFileReader,
    Opener,
    build_file_schema,
    conform_rows,
    estimate_decoded_bytes,
    iterate_input_rows,
    iterate_rows,
    match_rows,
    open_ahead,
    open_file,
)
from headrace.table.replay.comparison import Output
from headrace.table.replay.large_values import Summaries, extract_large_values
from headrace.units import MIB

SAMPLE_COUNT = 16
# A source column with so few values, such as a language, may select a model or a setting.
_MAX_CATEGORY_COUNT, _MAX_RARE_COUNT = 16, 4
# Of a longer output, the later rows are only counted.
_MAX_COMPARED_BYTES = 4 * MIB
_MAX_DOWNLOAD_BYTES = MIB
MAX_CONCURRENT_READS = 4
# Held to decode or compare rows, never for a request. Each thread that waits for the GIL instead
# would preempt the coordinator's event loop once per switch interval.
COMPUTE_LOCK = threading.Lock()
# Held to decode rows above `_MAX_COMPARED_BYTES`, each of which takes several times its size.
_LARGE_ROW_LOCK = threading.Lock()


class _StoredOutput(NamedTuple):
    revision: int
    # The version of the input, or 0 if it has no output.
    version: int
    # According to the index, which also counts rows that a copy of the file has dropped.
    row_counts: dict[str, int]


def select_candidates(outputs: BitMap, count: int) -> BitMap:
    """Return evenly spaced positions of `outputs`, including the first and the last one."""
    ranks = [(len(outputs) - 1) * index // (count - 1) for index in range(count)]
    return BitMap(outputs[rank] for rank in ranks if outputs)


def select_rare_inputs(rows: Mapping[int, Mapping[str, object]]) -> BitMap:
    """Return a position for each of the rarest values in the columns that have few values."""
    positions: dict[str, dict[object, list[int]]] = defaultdict(lambda: defaultdict(list))
    for position, row in rows.items():
        for name, value in row.items():
            if isinstance(value, str | int | None):
                positions[name][value].append(position)
    columns = [column for column in positions.values() if len(column) <= _MAX_CATEGORY_COUNT]
    groups = [g for c in columns for g in c.values() if len(g) * SAMPLE_COUNT < len(rows)]
    first_positions = dict.fromkeys(group[0] for group in sorted(groups, key=len))
    return BitMap(list(first_positions)[:_MAX_RARE_COUNT])


class ReplaySample:
    """Those of the `candidate_ids`, by position, whose outputs are compared.

    Args:
        revisions: Only the outputs of these revisions of the pipeline are compared.
        preferred_positions: These candidates follow the first two inputs of the sample.

    Attributes:
        positions: The sample. Its first inputs are the shortest ones of each revision.
        versions: The committed version of each of its inputs, or 0 if it has no output.
        nonempty_count: The number of its inputs that have rows.
        stored_outputs: The rows of each of its inputs, by position.
        epochs: The epoch that has computed each of those, unless its file was rewritten.
    """

    def __init__(
        self,
        store: TableStore,
        chain: RecordChain,
        schema: str | None,
        candidate_ids: Mapping[int, str],
        revisions: Container[int],
        preferred_positions: Container[int] = (),
    ) -> None:
        input_ids = list(candidate_ids.values())
        find_outputs = partial(_find_outputs, store, input_ids)
        outputs = search_index(store, chain, find_outputs, selected_ids=set(input_ids))
        paths = {path for output in outputs.values() for path in output.row_counts}
        updated_paths = find_updated_files(store, paths)
        # The number of rows, by revision and position.
        row_counts: dict[int, dict[int, int]] = defaultdict(dict)
        for position, input_id in candidate_ids.items():
            output = outputs.get(input_id)
            if (
                output
                and output.revision in revisions
                and updated_paths.isdisjoint(output.row_counts)
            ):
                row_counts[output.revision][position] = sum(output.row_counts.values())
        turns = zip_longest(*map(_select_shortest, row_counts.values()))
        keys = [key for key in chain_iterables(*turns) if key is not None]
        keys[2:2] = [k for k in chain_iterables(*row_counts.values()) if k in preferred_positions]
        self.positions = list(dict.fromkeys(keys))[:SAMPLE_COUNT]
        self.versions = {key: outputs[candidate_ids[key]].version for key in self.positions}
        self.nonempty_count = sum(
            bool(outputs[candidate_ids[key]].row_counts) for key in self.positions
        )
        self.epochs = {
            key: epoch
            for key in self.positions
            for path in outputs[candidate_ids[key]].row_counts
            if (epoch := parse_data_epoch(path)) and epoch == parse_origin(path)
        }
        # They are read now, because compaction and VACUUM may delete their files.
        files = [
            OutputFiles(schema, tuple(outputs[candidate_ids[key]].row_counts))
            for key in self.positions
        ]
        input_ids = [candidate_ids[key] for key in self.positions]
        with ThreadPoolExecutor(MAX_CONCURRENT_READS) as pool:
            stored_outputs = list(pool.map(partial(read_output, store), input_ids, files))
        self.stored_outputs = dict(zip(self.positions, stored_outputs, strict=True))

    def list_dropped_inputs(
        self, outputs: Mapping[int, Output], unlisted_positions: Collection[int]
    ) -> list[int]:
        """Return the unlisted inputs of the epochs of which none has rows in `outputs`.

        They are not compared, because a stage's own data may omit all inputs of an earlier job.
        """
        epochs = {self.epochs.get(key) for key in unlisted_positions if outputs[key].row_count}
        epochs.discard(None)
        return [
            key
            for key in unlisted_positions
            if not outputs[key].row_count and self.epochs.get(key) not in epochs
        ]


def read_output(store: TableStore, input_id: str, files: OutputFiles) -> Output:
    """Open each file once. A remote one of the size of a check's rows takes one request."""
    if (
        len(files.file_digests) == len(files.paths) == 1
        and 0 < files.size_bytes <= _MAX_DOWNLOAD_BYTES
    ):
        opener = partial(io.BytesIO, store.read(files.paths[0]))
        with COMPUTE_LOCK:
            return _decode_output(store, input_id, files, [(files.paths[0], opener)])
    return _decode_output(store, input_id, files, open_ahead(store, files.paths))


def _decode_output(
    store: TableStore, input_id: str, files: OutputFiles, openers: Iterable[tuple[str, Opener]]
) -> Output:
    id_array, row_count, size_bytes = pa.array([input_id]), 0, 0
    tables: list[pa.Table] = []
    read_count, summaries = 0, Summaries()
    is_replay = bool(files.file_digests)  # Its files have no rows of other inputs.
    for path, opener in openers:
        with open_file(store, path, opener=opener) as file:
            if is_replay:
                row_count += file.metadata.num_rows
            else:
                row_count += int(match_rows(file, id_array).sum())
            if not files.schema or read_count == row_count or size_bytes > _MAX_COMPARED_BYTES:
                continue
            batches = (
                _iterate_all_rows(file, files.schema)
                if is_replay
                else iterate_input_rows(file, id_array, files.schema)
            )
            with _LARGE_ROW_LOCK if _has_large_rows(file) else nullcontext():
                for rows in batches:
                    size_bytes, read_count = size_bytes + rows.nbytes, read_count + len(rows)
                    rows, new_summaries = extract_large_values(rows)
                    summaries |= new_summaries
                    # The copy releases the rows of other inputs that were read with these.
                    tables.append(rows.sort_by("row_index"))
                    if size_bytes > _MAX_COMPARED_BYTES or read_count == row_count:
                        break
                del batches  # It refers to the last batch.
    if not tables:
        return Output(0, pa.table({}))
    return Output(row_count, pa.concat_tables(tables, promote_options="default"), summaries)


def _has_large_rows(file: DataFileReader) -> bool:
    groups = map(file.metadata.row_group, range(file.num_row_groups))
    return any(estimate_decoded_bytes(g) > _MAX_COMPARED_BYTES * g.num_rows for g in groups)


def _iterate_all_rows(file: DataFileReader, schema: str) -> Iterator[pa.Table]:
    file_schema = build_file_schema(schema)
    for batch in iterate_rows(file):
        yield conform_rows(pa.Table.from_batches([batch]), schema, file_schema)


@dataclass(frozen=True)
class _OutputKey:
    input_id: str
    schema: str | None
    # The digest of each file, or else its path.
    contents: tuple[bytes | str, ...]
    files: OutputFiles = field(compare=False)


class OutputCache:
    """Remembers recent results of `read_output`. Several threads may use it.

    Many workers are compared with the same committed outputs, and most write identical files.
    """

    def __init__(self, store: TableStore) -> None:
        self._read_key = lru_cache(2 * SAMPLE_COUNT)(
            lambda key: read_output(store, key.input_id, key.files)
        )

    def read_output(self, input_id: str, files: OutputFiles) -> Output:
        contents = files.file_digests or files.paths
        return self._read_key(_OutputKey(input_id, files.schema, contents, files))


def _select_shortest(row_counts: dict[int, int]) -> list[int]:
    """Return the position with the fewest rows in each group of neighbors, the shortest first."""

    def rank_output(position: int) -> tuple[bool, int]:
        return not row_counts[position], row_counts[position]  # No rows show the least.

    positions, step = list(row_counts), math.ceil(len(row_counts) / SAMPLE_COUNT)
    groups = [positions[start : start + step] for start in range(0, len(positions), step)]
    return sorted((min(group, key=rank_output) for group in groups), key=rank_output)


def _find_outputs(
    store: TableStore, input_ids: list[str], index: SortedIndex
) -> dict[str, _StoredOutput]:
    files = LiveFiles(load_snapshot(store, is_columnar=True))
    states = index.find_ids(input_ids)
    versions = (states.versions * states.has_output).tolist()
    items = zip(input_ids, states.revisions.tolist(), versions, strict=True)
    outputs = {key: _StoredOutput(revision, version, {}) for key, revision, version in items}
    lineage = FileLineage(index.read_file_rows(), files)
    for row_index, file_index in zip(*lineage.find_live_files(states.file_keys), strict=True):
        input_id, path = input_ids[states.input_indexes[row_index]], str(files.paths[file_index])
        outputs[input_id].row_counts[path] = int(states.row_counts[row_index])
    # Another program may have moved some rows since the job opened the table.
    ids_with_rows = {input_ids[input_index] for input_index in states.input_indexes}
    return {
        key: item for key, item in outputs.items() if item.row_counts or key not in ids_with_rows
    }


def find_updated_files(store: TableStore, paths: Iterable[str]) -> set[str]:
    """Return those of `paths` in which another program may have changed values."""
    if not (foreign_paths := {path for path in paths if parse_data_epoch(path) is None}):
        return set()
    files = load_snapshot(store).get_active_files()
    return {path for path in foreign_paths if path not in files or files[path].data_change}
