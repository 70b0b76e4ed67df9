"""A light worker's output: real data files and stored parts, with tiny rows."""

import asyncio
import hashlib
from collections import Counter
from functools import cache

from msgspec.structs import replace

from benchmarks.scale.light.job import SCHEMA, build_rows, encode_table
from headrace.protocol.messages.control import StartRun
from headrace.protocol.messages.job import InputRecord
from headrace.protocol.messages.outcome import Bundle, DataFile, OutputFiles
from headrace.protocol.messages.parts import PartId
from headrace.table.delta.layout import build_data_path
from headrace.table.delta.table_store import TableStore
from headrace.table.writing.bundles import build_bundle
from headrace.table.writing.part_names import build_part_path

_open_store = cache(TableStore)


async def write_bundle(run: StartRun, table_index: int, row_counts: dict[int, int]) -> Bundle:
    """Upload one file with `row_counts[position]` rows of each input."""
    table = run.tables[table_index]
    path, data = build_data_path(table.epoch), encode_table(build_rows(row_counts))
    await asyncio.to_thread(_open_store(table.uri).put, path, data)
    files = {DataFile(path, len(data), sum(row_counts.values())): Counter(row_counts)}
    bundle = build_bundle({position: str(position) for position in row_counts}, files, SCHEMA)
    return replace(bundle, table_index=table_index)


async def write_replay(
    run: StartRun, record: InputRecord, row_count: int, *, has_noise: bool
) -> OutputFiles:
    """With `has_noise`, no two files have the same digest, as on GPUs or with a timestamp."""
    row_counts = {record.position: row_count}
    bundle = await write_bundle(run, record.table_mask.bit_length() - 1, row_counts)
    data = bundle.bundle_id.encode() if has_noise else encode_table(build_rows(row_counts))
    digest = hashlib.sha256(data).digest()
    return replace(bundle.locate_output(record.position), file_digests=(digest,))


async def write_part(run: StartRun, part: PartId) -> None:
    """Upload an empty object, which a takeover lists and a commit deletes."""
    store = _open_store(run.tables[part.table_index].uri)
    await asyncio.to_thread(store.put, build_part_path(run.job_id, part), b"")
