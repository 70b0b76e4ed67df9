"""The implementation of `Pipeline.take`."""

import itertools
import sys
import tempfile
import warnings
from collections.abc import Iterator
from contextlib import closing, contextmanager, nullcontext
from pathlib import Path

from cloudpickle.cloudpickle import _DYNAMIC_CLASS_TRACKER_BY_ID
from pyroaring import BitMap

from headrace.batch.columns import Row
from headrace.executor.failures.classification import is_input_fault
from headrace.executor.inline import InlineRunner
from headrace.protocol.messages.job import StageSpec
from headrace.protocol.messages.source import SourceSpec
from headrace.sources.audit import find_duplicates
from headrace.sources.growth import ManifestAppender
from headrace.sources.manifest import Manifest, open_manifest
from headrace.sources.shard_scanner import scan_whole_shard
from headrace.sources.unique_keys import find_key_duplicates
from headrace.storage.uri import redact_text
from headrace.table.commit.records import Progress

# Ids are checked as in a job, but only in a prefix of the manifest that grows from this length.
_MIN_AUDITED_COUNT = 1000


def take_rows(source: SourceSpec, stages: list[StageSpec], row_count: int) -> list[Row]:
    """Return the first `row_count` rows of `stages`, computed in this process."""
    rows: list[Row] = []
    torch = sys.modules.get("torch")
    with (
        # A job's constructors start from the state of this generator.
        torch.random.fork_rng(devices=[]) if torch else nullcontext(),
        tempfile.TemporaryDirectory() as scratch_directory,
        closing(open_manifest(source, Path(scratch_directory), may_grow=True)) as manifest,
        _unpickle_classes_as_copies(),
        InlineRunner(stages) as runner,
    ):
        for position in _iterate_positions(manifest, Path(scratch_directory)):
            (record,) = manifest.read_inputs(BitMap([position]))
            try:
                rows += list(itertools.islice(runner.iterate_rows(record), row_count - len(rows)))
            except Exception as error:
                if not is_input_fault(error):
                    error.add_note(redact_text(f"The input was {record.input_id!r}."))
                    raise
                message = redact_text(f"skipped input {record.input_id!r}: {error}")
                warnings.warn(message, stacklevel=3)
            if len(rows) == row_count:
                break
    return rows


def _iterate_positions(manifest: Manifest, scratch_directory: Path) -> Iterator[int]:
    """Yield the positions of the inputs. A shard is scanned when its first one is needed."""
    audited_count, duplicates = 0, BitMap()
    positions = find_key_duplicates(manifest, Progress(), scratch_directory)
    for position in positions.flip(0, manifest.input_count):
        if position >= audited_count:
            audited_count = max(2 * position, _MIN_AUDITED_COUNT)
            duplicates = find_duplicates(manifest, scratch_directory, audited_count)
        if position not in duplicates:
            yield position
    if source := manifest.growing_source:
        appender = ManifestAppender(manifest, scratch_directory)
        for task in source.scan_tasks:
            start, batches = manifest.input_count, source.add_results([scan_whole_shard(task)])
            duplicates = appender.append_batches(batches)
            yield from duplicates.flip(start, manifest.input_count)


@contextmanager
def _unpickle_classes_as_copies() -> Iterator[None]:
    """Make cloudpickle build new classes, as in an executor.

    In the process that pickled a class, it would instead overwrite the original's methods with
    copies that keep today's values of their global variables.
    """
    originals = dict(_DYNAMIC_CLASS_TRACKER_BY_ID)
    _DYNAMIC_CLASS_TRACKER_BY_ID.clear()
    try:
        yield
    finally:
        _DYNAMIC_CLASS_TRACKER_BY_ID.update(originals)
