"""The error entries of a job's table, grouped by cause."""

import threading

from msgspec import json

from headrace.protocol.messages.status import JobStatus
from headrace.storage.uri import redact_input_id

MAX_EXAMPLE_COUNT = 1000


class ErrorBrowser:
    """Scans one table at a time, because it shares the coordinator's interpreter."""

    def __init__(self) -> None:
        self._lock = threading.Lock()

    def encode_groups(self, job: JobStatus, search: str, example_count: int) -> bytes:
        """Return the groups that match `search` as JSON, or raise `HeadraceError`."""
        from headrace.table.reading.inspection import group_errors  # It loads pyarrow.

        example_count = min(example_count, MAX_EXAMPLE_COUNT)
        # No result is cached, because a job on another cluster may have repaired entries.
        with self._lock:
            groups = group_errors(job.table_uri, search=search, example_count=example_count)
        for row in (row for group in groups for row in group.examples):
            row["input_id"] = redact_input_id(row["input_id"])
        return json.encode(groups)
