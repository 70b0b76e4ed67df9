"""Blocking operations on the manifest and the tables of one job. Importing this loads pyarrow."""

import hashlib
import math
import tempfile
import threading
from contextlib import ExitStack, closing, suppress
from functools import partial, reduce
from operator import xor
from pathlib import Path

from pyroaring import BitMap

from headrace.coordinator.commands import SendLease
from headrace.coordinator.events import RunSnapshot
from headrace.coordinator.logs import name_table
from headrace.coordinator.runtime import table_storage
from headrace.coordinator.runtime.input_store import InputStore
from headrace.coordinator.runtime.source_poller import SourcePoller
from headrace.coordinator.runtime.source_tables import check_other_table
from headrace.coordinator.runtime.table_storage import TableContext, TableStorage
from headrace.errors import TableError
from headrace.protocol.messages.admission import Admission
from headrace.protocol.messages.job import InputRecord, JobSpec
from headrace.protocol.messages.parts import PartId
from headrace.protocol.stage_tree import iterate_tables
from headrace.sources.audit import run_audit
from headrace.sources.manifest import open_manifests
from headrace.table.commit.committer import check_pipeline
from headrace.table.commit.pipelines import PipelineFingerprint
from headrace.table.commit.preparation import PreparedTable, TablePrefetch
from headrace.table.commit.record_chain import load_chain
from headrace.table.delta.table_store import run_concurrently
from headrace.table.maintenance.rewrite_pools import RewritePool
from headrace.units import MIB

MAX_LEASE_BYTES = 16 * MIB
# Canaries and replays have fewer inputs, and cannot be returned.
_MAX_WHOLE_COUNT = 256


class RunStorage:
    """The constructor opens the manifest, and changes no table. `stop` ends any wait for a store.

    Then call `open_table`, `TableStorage.load_snapshot` and `identify_run`, each for all tables
    before the next. Different tables may be used by different threads.

    Attributes:
        tables: By index, those that are open.
        poller: Set if the job has `watch_s`.
    """

    def __init__(
        self,
        job_id: str,
        spec: JobSpec,
        stop: threading.Event,
        admission: Admission | None = None,
        *,
        is_recovered: bool = False,
        input_store: InputStore | None = None,
    ) -> None:
        self.poller: SourcePoller | None = None
        self.tables: dict[int, TableStorage] = {}
        self._spec = spec
        self._admission = admission
        self._duplicates: BitMap | None = None
        self._audit_lock = threading.Lock()
        self._prepared: dict[int, PreparedTable] = {}
        with ExitStack() as cleanup:
            directory = cleanup.enter_context(tempfile.TemporaryDirectory(prefix="headrace-job-"))
            self._context = TableContext(job_id, spec, stop, Path(directory), self._find_duplicates)
            cleanup.callback(self._delete_probes)
            with ExitStack() as stack:
                prefetches = [
                    stack.enter_context(closing(TablePrefetch(table.uri, stop)))
                    for table in spec.tables
                ]
                if spec.watch_s:
                    store = input_store or InputStore()
                    poller = SourcePoller(self._context, store, is_recovered=is_recovered)
                    self.poller, self._duplicates = poller, poller.duplicates
                    self._manifests = poller.manifests
                else:
                    self._manifests = open_manifests(
                        spec.source, Path(directory), spec.tables, may_grow=True
                    )
                for manifest in self._manifests:
                    cleanup.enter_context(closing(manifest))
                if self._manifests[0].input_count <= table_storage.BLOCKING_AUDIT_MAX_INPUT_COUNT:
                    self._find_duplicates()  # A job that this refuses fences no other.
                run_concurrently(partial(self._prepare_table, *i) for i in enumerate(prefetches))
            self._cleanup = cleanup.pop_all()

    def open_table(self, index: int, rewrite_pool: RewritePool | None = None) -> TableStorage:
        """Fence the table's previous owner."""
        manifest, prepared = self._manifests[index], self._prepared.pop(index)
        table = TableStorage(
            self._context, index, manifest, prepared, rewrite_pool, self._admission
        )
        self._cleanup.enter_context(closing(table))
        self.tables[index] = table
        return table

    def identify_run(self, identities: list[str], snapshot: RunSnapshot, index: int) -> RunSnapshot:
        """Give a table's `snapshot` the id that follows from the `run_id` of all."""
        snapshot.run_id = hashlib.sha256("\n".join(identities).encode()).hexdigest()[:24]
        self.tables[index].parts.load_parts()
        return snapshot

    def read_inputs(self, lease: SendLease) -> list[InputRecord]:
        """Return the inputs of `lease` in position order. The first table of each reads its row.

        A lease is sized by the rows of the previous one. Where rows grow, the result therefore
        lacks the inputs after `MAX_LEASE_BYTES` of each group.
        """
        records = []
        max_bytes = MAX_LEASE_BYTES if len(lease.positions) > _MAX_WHOLE_COUNT else math.inf
        for table_mask, positions in lease.groups.items():
            # A worker may request the row of an input that needs no table any more.
            first, *others = [self.tables[index] for index in iterate_tables(table_mask or 1)]
            group = first.read_inputs(positions, max_bytes, is_repetition=lease.is_repetition)
            for record in group:
                record.table_mask = table_mask or 1
                record.stored_parts = lease.stored_parts.get(record.position, ())
                records.append(record)
            for table in others:
                table.load_versions(BitMap(record.position for record in group))
        if len(lease.groups) > 1:
            records.sort(key=lambda record: record.position)
        return records

    def prepare_parts(self, lease: SendLease, records: list[InputRecord]) -> list[PartId]:
        """Give the `records` of `lease` their versions and unclaimed parts, and return those."""
        if not self.tables[0].parts.is_used:
            return []
        records_by_position, parts = {record.position: record for record in records}, []
        # An invalidation changes all versions, because the parts may be of the replaced pipeline.
        revision = sum(table.oldest_revision for table in self.tables.values())
        for table_mask, positions in lease.groups.items():
            tables = [self.tables[index] for index in iterate_tables(table_mask or 1)]
            # The inputs of replays that the manifest lacks follow its last position.
            positions = positions[: positions.range_cardinality(0, tables[0].manifest.input_count)]
            positions &= BitMap(records_by_position)
            group = [records_by_position[position] for position in positions]
            columns = [table.read_versions(positions) for table in tables]
            for record, *versions in zip(group, *columns, strict=True):
                # Tables rarely differ in it, so it stays the same when one has committed the input.
                record.version = reduce(xor, set(versions), revision)
            parts += [part for table in tables for part in table.parts.claim_parts(group)]
        return parts

    def close(self) -> None:
        self._cleanup.close()

    def _prepare_table(self, index: int, prefetch: TablePrefetch) -> None:
        self._prepared[index] = table = prefetch.take_table()
        spec = self._spec.select_table(index)
        check_other_table(spec, table)
        # Opening it makes this check too, but by then the job has created or fenced the others.
        chain = None
        if len(self._spec.tables) > 1 and table.log.state.metadata:
            with suppress(TableError):  # Opening the table may repair it.
                chain = load_chain(table.store, table.log, table.error_table.record_id)
        if chain:
            pipeline, options = PipelineFingerprint.from_job(spec), spec.tables[0]
            try:
                check_pipeline(
                    table.log, pipeline, options.on_change, options.declared_schema, chain
                )
            except TableError as error:
                raise TableError(name_table(self._spec, index, str(error))) from None

    def _delete_probes(self) -> None:
        for table in self._prepared.values():
            table.delete_probe()

    def _find_duplicates(self) -> BitMap:
        with self._audit_lock:
            if self._duplicates is None:
                directory, stop = self._context.scratch_directory, self._context.stop
                self._duplicates = run_audit(self._manifests[0], directory, stop)
            return self._duplicates.copy()
