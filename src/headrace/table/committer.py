"""The single writer of an output table. docs/table-format.md describes the protocol."""

from collections.abc import Callable, Iterator
from concurrent.futures import ThreadPoolExecutor
from contextlib import contextmanager
from functools import partial
from typing import Self

from msgspec.structs import replace
from pyroaring import BitMap

from headrace.errors import FencedError, TableError
from headrace.protocol.outcome import Bundle, ErrorEntry, unpack_input_ids
from headrace.storage.failures import ObjectNotFoundError
from headrace.storage.uri import join_uri
from headrace.table.actions import Action, Transaction, build_add_action
from headrace.table.checkpoint import Checkpointer
from headrace.table.delta_log import DeltaLog
from headrace.table.epoch import claim_epoch
from headrace.table.error_table import ErrorTable
from headrace.table.job_marker import build_marker_path
from headrace.table.layout import (
    DATA_DIRECTORY,
    ERROR_TABLE_DIRECTORY,
    build_data_prefix,
    parse_data_epoch,
)
from headrace.table.preparation import PreparedTable
from headrace.table.record_chain import RecordChain
from headrace.table.records import (
    EPOCH_TRANSACTION,
    OUTPUT_COUNT_TRANSACTION,
    RECORD_ID_TRANSACTION,
    Change,
    ManifestChange,
    Progress,
    Totals,
    build_record_id,
)
from headrace.table.schema import merge_schemas
from headrace.table.table_store import TableStore, delete_garbage, run_concurrently

__all__ = ["Progress", "TableCommitter", "Totals"]

_HAS_SCHEMA_PROPERTY = "headrace.hasSchema"


class TableCommitter:
    """Commits a job's outcomes under one epoch.

    Methods block, retry through store outages until the `stop` of the `PreparedTable` is set, and
    must be called from one thread at a time. After an exception the outcome of the call is unknown:
    close the committer and open the table again. It refuses to commit after a failed commit.
    """

    @classmethod
    def open(
        cls,
        table: PreparedTable,
        *,
        job_id: str,
        manifest_fingerprint: str,
        stage_names: list[str],
        version: str,
    ) -> Self:
        """Create or validate the table, fence its previous owner and load its progress.

        Raises:
            TableError: The table cannot accept this job's output.
        """
        store, log, error_table = table.store, table.log, table.error_table
        published_id = error_table.record_id
        run_concurrently(
            [
                error_table.create_if_absent,
                lambda: claim_epoch(log, stage_names, version),
                lambda: store.put_if_absent(build_marker_path(job_id), b""),
                table.delete_probe,
            ]
        )
        if published_id > log.state.transactions.get(RECORD_ID_TRANSACTION, 0):
            raise TableError(
                f"{error_table.log.display_uri} belongs to an output table that was deleted. "
                "Delete it too, or use another table URI."
            )
        return cls(store, log, error_table, job_id, manifest_fingerprint)

    def __init__(
        self,
        store: TableStore,
        log: DeltaLog,
        error_table: ErrorTable,
        job_id: str,
        manifest_fingerprint: str,
    ) -> None:
        self.epoch = log.state.transactions[EPOCH_TRANSACTION]
        self._store = store
        self._log = log
        self._error_table = error_table
        self._job_id = job_id
        self._manifest_fingerprint = manifest_fingerprint
        # The nonce of this committer's last log entry.
        self._nonce = log.state.nonce
        self._started_record_id = 0
        self._checkpointers = [
            Checkpointer(store.uri, log),
            Checkpointer(join_uri(store.uri, ERROR_TABLE_DIRECTORY), error_table.log),
        ]
        with self._translate_missing_object():
            self._chain = RecordChain(store, log)
            if self._chain.changes:
                error_table.log.refresh()  # The previous owner wrote it until it was fenced.
            error_table.publish_changes(self._chain.changes, self.epoch)

    @property
    def schema(self) -> str | None:
        """The Delta schema of the output, or None until a file has been committed."""
        metadata = self._log.get_metadata()
        return metadata.schema_string if _HAS_SCHEMA_PROPERTY in metadata.configuration else None

    @property
    def generation(self) -> str:
        """Changes at each final commit. Files of another generation may have been deleted."""
        return f"{self._log.get_metadata().id}/{self._chain.summary.final_epoch}"

    @property
    def progress(self) -> Progress | None:
        """A copy of the committed progress, or None if `initialize_progress` must be called."""
        summary = self._chain.summary
        if summary.manifest_fingerprint != self._manifest_fingerprint:
            return None
        if summary.table_totals.error_count != self._error_table.count_rows():
            return None  # A user deleted error entries, so their inputs have no outcome now.
        return summary.progress.copy()

    @property
    def job_totals(self) -> Totals:
        """What this job has committed, across restarts, since another job last committed."""
        summary = self._chain.summary
        return summary.job_totals if summary.job_id == self._job_id else Totals()

    def read_job_start_time(self) -> float:
        """Return the Unix time, on the store's clock, at which this job first opened the table."""
        return self._store.stat(build_marker_path(self._job_id)).modified_s

    @property
    def job_errors(self) -> BitMap:
        """The positions of the error entries that `job_totals` counts."""
        summary = self._chain.summary
        return summary.job_errors.copy() if summary.job_id == self._job_id else BitMap()

    @property
    def has_outcomes(self) -> bool:
        """Whether any input of any manifest has an output or an error entry."""
        return self._chain.summary.table_totals != Totals()

    def iterate_output_ids(self) -> Iterator[list[str]]:
        """Yield the id of every input that has an output, even one without rows."""
        with self._translate_missing_object():
            yield from self._chain.iterate_output_ids()

    def iterate_error_ids(self) -> Iterator[list[str]]:
        """Yield the id of every input that has an error entry."""
        with self._translate_missing_object():
            yield from self._error_table.iterate_ids(self._chain.changes)

    def initialize_progress(self, progress: Progress) -> None:
        """Commit which positions of this job's manifest need no processing."""
        error_count = self._error_table.count_rows()
        manifest = ManifestChange(self._manifest_fingerprint, progress.copy(), error_count)
        self._commit_change("SET MANIFEST", Change(job_id=self._job_id, manifest=manifest), [])

    def commit(
        self, bundles: list[Bundle], errors: list[ErrorEntry], *, is_final: bool = False
    ) -> None:
        """Commit `bundles` and `errors` atomically. An outcome replaces an earlier error entry.

        With `is_final`, the commit also ends the generation, whose orphan files are then deleted.

        Raises:
            FencedError: A newer job owns the table. It sees this commit entirely or not at all.
            TableError: A bundle has an incompatible schema or belongs to another generation, or
                a position would get a second outcome. Nothing was committed.
        """
        self._check_outcomes(bundles, errors)
        files = [file for bundle in bundles for file in bundle.files]
        change = Change(
            job_id=self._job_id,
            outputs=BitMap.union(BitMap(), *(bundle.positions for bundle in bundles)),
            packed_input_ids=[bundle.packed_input_ids for bundle in bundles],
            file_paths=[file.path for file in files],
            row_count=sum(file.row_count for file in files),
            errors=list(errors),
            replaced_ids=self._find_replaced_ids(bundles, errors),
            is_final=is_final,
        )
        self._commit_change("FINISH JOB" if is_final else "WRITE", change, bundles)
        if is_final:
            delete_garbage([self._delete_orphans, self._chain.prune_objects])

    def finish(self) -> None:
        """Make the final commit unless `commit` has, and wait for overdue checkpoints."""
        if self._chain.summary.final_epoch != self.epoch:
            self.commit([], [], is_final=True)
        for checkpointer in self._checkpointers:
            checkpointer.wait_if_overdue()

    def close(self) -> None:
        """Stop the checkpoint processes. This does not access the store."""
        for checkpointer in self._checkpointers:
            checkpointer.close()

    def _check_outcomes(self, bundles: list[Bundle], errors: list[ErrorEntry]) -> None:
        summary = self._chain.summary
        if (bundles or errors) and summary.manifest_fingerprint != self._manifest_fingerprint:
            raise TableError("initialize_progress must precede the first commit for a manifest")
        if summary.final_epoch == self.epoch:
            raise TableError(f"epoch {self.epoch} has already made its final commit")
        positions = BitMap()
        for added in [*(b.positions for b in bundles), *(BitMap([e.position]) for e in errors)]:
            if repeated := (added & positions) | (added & summary.progress.outputs):
                raise TableError(f"manifest position {repeated.min()} already has an outcome")
            positions |= added
        for file in (file for bundle in bundles for file in bundle.files):
            epoch = parse_data_epoch(file.path)
            if epoch is None or epoch <= summary.final_epoch:
                raise TableError(
                    f"{file.path} was not written after the final commit of epoch "
                    f"{summary.final_epoch}, so it may have been deleted"
                )

    def _find_replaced_ids(self, bundles: list[Bundle], errors: list[ErrorEntry]) -> list[str]:
        error_positions = self._chain.summary.progress.errors
        replaced_ids = [entry.input_id for entry in errors if entry.position in error_positions]
        for bundle in bundles:
            if positions := bundle.positions & error_positions:
                input_ids = unpack_input_ids(bundle.packed_input_ids)
                ranks = map(bundle.positions.rank, positions)
                replaced_ids += [input_ids[rank - 1] for rank in ranks]
        return replaced_ids

    def _commit_change(self, operation: str, change: Change, bundles: list[Bundle]) -> None:
        self._check_ownership()
        record_id = build_record_id(self.epoch, self._chain.head_id)
        if record_id == self._started_record_id:
            # The log may refer to the failed commit's record, which this one would overwrite.
            raise TableError(f"an earlier commit to {self._log.display_uri} has an unknown outcome")
        self._started_record_id = record_id
        output_count = self._chain.summary.table_totals.committed_count + len(change.outputs)
        actions = [
            Action(txn=Transaction(RECORD_ID_TRANSACTION, record_id)),
            Action(txn=Transaction(OUTPUT_COUNT_TRANSACTION, output_count)),
            *(build_add_action(file) for bundle in bundles for file in bundle.files),
        ]
        checks: list[Callable[[], None]] = [self._log.check_not_rolled_back]
        checks += [partial(self._check_file_exists, path) for path in change.file_paths]
        with ThreadPoolExecutor(1) as pool:
            store_check = pool.submit(run_concurrently, checks)
            record = self._chain.write_record(record_id, change)
        store_check.result()
        while not self._log.try_append(operation, self._build_schema_actions(bundles) + actions):
            self._check_ownership()
        self._nonce = self._log.state.nonce

        replaces_chain = bool(self._chain.changes) and not isinstance(record.base, list)
        self._chain.apply_record(record_id, record)
        with self._translate_missing_object():
            self._error_table.publish_changes(self._chain.changes, self.epoch)
        if replaces_chain:
            delete_garbage([self._chain.prune_objects])
        for checkpointer in self._checkpointers:
            checkpointer.start_if_due()

    def _check_file_exists(self, path: str) -> None:
        try:
            self._store.stat(path)
        except ObjectNotFoundError as error:
            self._log.refresh()
            self._check_ownership()  # A newer job deletes this job's uncommitted files.
            raise TableError(
                f"{path} has disappeared from {self._log.display_uri} before its commit: it was "
                "deleted, or the store lost an acknowledged write. Run the job again to resume."
            ) from error

    def _build_schema_actions(self, bundles: list[Bundle]) -> list[Action]:
        schema = self.schema
        for bundle_schema in dict.fromkeys(bundle.schema for bundle in bundles):
            if bundle_schema is not None:
                schema = merge_schemas(schema, bundle_schema)
        if schema == self.schema:
            return []
        metadata = self._log.get_metadata()
        configuration = metadata.configuration | {_HAS_SCHEMA_PROPERTY: "true"}
        metadata = replace(metadata, schema_string=schema, configuration=configuration)
        return [Action(meta_data=metadata)]

    def _check_ownership(self) -> None:
        if self._log.state.nonce != self._nonce:
            raise FencedError(
                f"a newer job has taken over {self._log.display_uri}: its epoch is "
                f"{self._log.state.transactions.get(EPOCH_TRANSACTION)}, and this job's is "
                f"{self.epoch}"
            )

    @contextmanager
    def _translate_missing_object(self) -> Iterator[None]:
        """Distinguish metadata that a newer job has pruned from metadata that was lost."""
        try:
            yield
        except ObjectNotFoundError as error:
            self._log.refresh()
            self._check_ownership()
            raise TableError(f"{self._log.display_uri} is incomplete: {error}") from error

    def _delete_orphans(self) -> None:
        """Delete this generation's data files that no commit added.

        A newer job's files have a higher epoch, OPTIMIZE writes outside the data directory, and
        the files that it removed remain in the records.
        """
        epochs = range(self._chain.summary.collected_epoch + 1, self.epoch + 1)
        objects = self._store.list_objects(DATA_DIRECTORY, start_after=build_data_prefix(epochs[0]))
        orphans = {info.path for info in objects if (parse_data_epoch(info.path) or 0) in epochs}
        orphans.difference_update(self._chain.iterate_file_paths())
        if orphans:
            # This read fails if the listing was of a new table at the same URI.
            self._chain.read_record(self._chain.head_id)
            self._store.delete(sorted(orphans))
