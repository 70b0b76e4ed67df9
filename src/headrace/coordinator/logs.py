"""The bounded, redacted log of one job."""

import re
from collections import deque
from collections.abc import Callable
from itertools import islice

from msgspec.structs import replace

from headrace.protocol.messages.failure import Failure
from headrace.protocol.messages.job import JobSpec
from headrace.protocol.messages.status import LogRecord
from headrace.protocol.truncation import truncate_middle
from headrace.storage.uri import redact_input_id, redact_text

MAX_RECORD_COUNT = 5000
MAX_TOTAL_LENGTH = 1_000_000
MAX_TEXT_LENGTH = 16_000
MAX_LOGGED_INPUTS_PER_CAUSE = 5


def redact_and_truncate(text: str) -> str:
    """Return `text` without secrets, and without its middle if it exceeds `MAX_TEXT_LENGTH`."""
    return truncate_middle(redact_text(text), MAX_TEXT_LENGTH)


def contains_uri(text: str, uri: str) -> bool:
    """Return whether `text` has `uri` or a path below it, and not only a longer name."""
    return bool(re.search(re.escape(uri) + r"(?![\w.-])", text))


def name_table(spec: JobSpec, table_index: int, text: str) -> str:
    """Return `text`, which is about one table, with that table's URI if the job has several."""
    if not text or len(spec.tables) == 1:
        return text
    uri = redact_text(spec.tables[table_index].uri)
    return text if contains_uri(text, uri) else f"{uri}: {text}"


class LogRing:
    """The newest log records. A record keeps its index when older ones are dropped."""

    def __init__(self, get_time_s: Callable[[], float]) -> None:
        self.next_index = 0
        self._get_time_s = get_time_s
        self._records: deque[LogRecord] = deque()
        self._total_length = 0
        # By stage and error type.
        self._failed_input_ids: dict[tuple[str, str], set[str]] = {}

    def add_record(self, record: LogRecord) -> None:
        text = redact_and_truncate(record.text)
        input_id, time_s = redact_input_id(record.input_id), self._get_time_s()
        self._records.append(replace(record, text=text, input_id=input_id, time_s=time_s))
        self._total_length += len(text)
        self.next_index += 1
        while len(self._records) > MAX_RECORD_COUNT or self._total_length > MAX_TOTAL_LENGTH:
            self._total_length -= len(self._records.popleft().text)

    def add_notice(self, text: str, worker_id: str = "") -> None:
        self.add_record(LogRecord(worker_id=worker_id, text=text))

    def add_failure(self, input_id: str, failure: Failure) -> None:
        """Log a traceback for the first input of each cause, and one line for the next few."""
        input_ids = self._failed_input_ids.setdefault((failure.stage, failure.error_type), set())
        if input_id in input_ids or len(input_ids) > MAX_LOGGED_INPUTS_PER_CAUSE:
            return
        input_ids.add(input_id)
        if len(input_ids) > MAX_LOGGED_INPUTS_PER_CAUSE:
            self.add_notice(
                f"more inputs fail with {failure.error_type} in stage {failure.stage!r}, "
                "and are not logged"
            )
            return
        traceback = failure.traceback if len(input_ids) == 1 else ""
        text = traceback or f"{failure.error_type}: {failure.message}"
        self.add_record(
            LogRecord(
                worker_id=failure.worker_id, stage=failure.stage, input_id=input_id, text=text
            )
        )

    def read_records(self, start_index: int) -> list[LogRecord]:
        """Return the retained records from `start_index` on.

        An index beyond `next_index` comes from before a coordinator restart, and selects all.
        """
        first_index = self.next_index - len(self._records)
        offset = start_index - first_index if first_index <= start_index <= self.next_index else 0
        return list(islice(self._records, offset, None))
