"""Read a table's ids and error entries without fencing the job that writes it.

`headrace.table.maintenance.verification.verify_table` audits the rows against them.
"""

from collections.abc import Iterator
from contextlib import suppress
from itertools import compress

from msgspec import Struct

from headrace.storage.failures import ObjectNotFoundError
from headrace.storage.uri import redact_input_id
from headrace.table.commit.error_table import ErrorRow, ErrorTable
from headrace.table.commit.record_chain import load_chain
from headrace.table.commit.records import RECORD_ID_TRANSACTION, Outcome, Totals
from headrace.table.delta.delta_log import FILE_COLUMNS, DeltaLog
from headrace.table.delta.table_store import COMMAND_TIMEOUT_S, TableStore
from headrace.table.reading.error_causes import merge_parts, split_message
from headrace.table.repair.missing_files import list_deleted_error_ids, list_unapplied_deletions

MAX_EXAMPLE_COUNT = 5
# Beyond this many causes, further messages are grouped by stage and error type alone.
_MAX_CAUSE_COUNT = 1000
_SEARCHED_COLUMNS = ("input_id", "uri", "stage", "error_type", "message")


class TableSnapshot:
    """The latest committed state of the table at `table_uri`.

    Raises:
        TableError: There is no Headrace table at `table_uri`, or it lacks its last records.
    """

    def __init__(
        self, table_uri: str, *, tracks_files: bool = False, is_columnar: bool = False
    ) -> None:
        self.store = TableStore(table_uri, timeout_s=COMMAND_TIMEOUT_S)
        self.log = DeltaLog(
            self.store, file_columns=FILE_COLUMNS if tracks_files else (), is_columnar=is_columnar
        )
        self.error_table = ErrorTable(self.store)
        self.log.refresh()
        self.chain = load_chain(self.store, self.log)
        # The error table must include the records that precede the chain, and none that follow it.
        while True:
            self.chain.check_not_behind()
            self.error_table.log.refresh()
            published_id = self.chain.head_id
            if self.error_table.record_id <= published_id:
                break
            self.chain = load_chain(self.store, self.log, self.error_table.record_id)
            if not self.chain.lost_record_id and min(self.chain.changes) <= published_id:
                break

    @property
    def has_committed_head(self) -> bool:
        """A head of `chain` that the log does not point to may still await its commit."""
        return self.log.state.transactions.get(RECORD_ID_TRANSACTION) == self.chain.head_id

    @property
    def totals(self) -> Totals:
        """The counts over all jobs and manifests."""
        return self.chain.summary.table_totals

    def check_not_restored(self) -> None:
        """Raise `TableError` if either table in the store does not descend from this snapshot."""
        self.log.check_not_restored()
        self.error_table.log.check_not_restored()

    def list_unapplied_deletions(self) -> list[str]:
        """Return the deleted inputs that still have an outcome, in a copy with an older log."""
        input_ids = set(self._list_later_deletions())
        with suppress(ObjectNotFoundError):  # The callers report missing files themselves.
            input_ids.update(list_deleted_error_ids(self.store, self.chain, self.error_table))
        return sorted(input_ids)

    def _list_later_deletions(self) -> list[str]:
        input_ids = list_unapplied_deletions(self.store, self.log, self.chain)
        if not input_ids:
            return []
        (log := DeltaLog(self.store)).refresh()
        if log.state.nonce != self.log.state.nonce:  # The deletion may follow the snapshot.
            return []
        if not self.has_committed_head:  # The index does not describe this log.
            return input_ids
        from headrace.table.index.search import search_index  # It imports pyarrow.

        states = search_index(self.store, self.chain, lambda index: index.find_ids(input_ids))
        return list(compress(input_ids, states.outcomes > Outcome.NONE))

    def iterate_error_ids(self) -> Iterator[list[str]]:
        """Yield the id of every input that has an error entry."""
        return self.error_table.iterate_ids(self.chain.changes)

    def iterate_error_entries(self) -> Iterator[ErrorRow]:
        """Yield every committed error entry, even one that the error table lacks after a crash."""
        for rows in self.error_table.iterate_rows(self.chain.changes):
            yield from rows


class ErrorGroup(Struct, kw_only=True):
    """The error entries with one cause.

    `message` has "*" for each value that differs between them. `traceback` is that of the first.
    """

    stage: str
    error_type: str
    message: str
    traceback: str
    entry_count: int = 0
    examples: list[ErrorRow] = []

    @property
    def example_ids(self) -> list[str]:
        return [row["input_id"] for row in self.examples]


def group_errors(
    table_uri: str, *, search: str = "", example_count: int = MAX_EXAMPLE_COUNT
) -> list[ErrorGroup]:
    """Return the error entries grouped by cause, most frequent first.

    A cause is a stage, an error type and a message without its numbers, request ids, URI and input
    id. Only entries that contain `search` count, in any case and any column but the traceback.
    A `search` with a part that would be redacted must equal an id.
    """
    groups: dict[tuple[str, ...], ErrorGroup] = {}
    message_parts: dict[tuple[str, ...], list[str]] = {}
    is_exact = redact_input_id(search) != search
    for row in TableSnapshot(table_uri).iterate_error_entries():
        # A search for a substring must not reveal what the displayed text hides.
        texts = (redact_input_id(row[name]).casefold() for name in _SEARCHED_COLUMNS)
        if is_exact and row["input_id"] != search:
            continue
        if search and not is_exact and not any(search.casefold() in text for text in texts):
            continue
        message, parts = row["message"], split_message(row)
        cause = (row["stage"], row["error_type"], *parts[::2])
        if cause not in groups and len(groups) >= _MAX_CAUSE_COUNT:
            cause, parts = cause[:2], [message]
        if (group := groups.get(cause)) is None:
            group = groups[cause] = ErrorGroup(
                stage=row["stage"],
                error_type=row["error_type"],
                message=message,
                traceback=row["traceback"],
            )
            message_parts[cause] = parts
        elif message != group.message:
            message_parts[cause] = merge_parts(message_parts[cause], parts)
            group.message = "".join(message_parts[cause])
        group.entry_count += 1
        if len(group.examples) < example_count:
            group.examples.append(row)
    return sorted(groups.values(), key=lambda group: -group.entry_count)
