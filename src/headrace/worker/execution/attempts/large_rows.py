"""Asks the coordinator for one large manifest row at a time, once the ledger has room for it."""

from headrace.protocol.messages.control import MAX_ROW_SHARE, RequestRow
from headrace.protocol.messages.job import InputRecord
from headrace.worker.context import RunContext
from headrace.worker.execution.attempts.dataflow import Dataflow

# A row is in the supervisor's heap twice, and then in the arena.
ROW_COPY_COUNT = 3
# The ledger's account for those copies. No executor has this id.
_ACCOUNT_ID = -1


def is_row_omitted(record: InputRecord) -> bool:
    """Return whether a leased `record` has only the size of its row, in `size_bytes`."""
    return not record.row and record.size_bytes > 0


def is_row_too_large(record: InputRecord, budget_bytes: int) -> bool:
    return is_row_omitted(record) and record.size_bytes > MAX_ROW_SHARE * budget_bytes


class LargeRowLoader:
    def __init__(self, context: RunContext, flow: Dataflow) -> None:
        self._context = context
        self._flow = flow

    def request_row(self, record: InputRecord) -> bool:
        """Ask for the row of `record` unless one is on its way. Return False if it does not fit."""
        context = self._context
        if self._flow.loading_position is None:
            if not context.ledger.grow_heap(_ACCOUNT_ID, ROW_COPY_COUNT * record.size_bytes):
                return False
            self._flow.loading_position = record.position
            context.send_to_coordinator(RequestRow(context.run_id, record.position))
        return True

    def claim_row(self, records: list[InputRecord]) -> InputRecord | None:
        """Return the requested record and release its memory, if `records` are the answer."""
        if [record.position for record in records if record.row] != [self._flow.loading_position]:
            return None
        self.cancel_request()
        return records[0]

    def cancel_request(self) -> None:
        self._flow.loading_position = None
        self._context.ledger.set_heap(_ACCOUNT_ID, 0)
