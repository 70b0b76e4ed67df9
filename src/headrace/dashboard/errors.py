"""The error entries of a table, grouped by cause."""

import hmac
import secrets
import threading

from msgspec import json

from headrace.storage.uri import redact_input_id

MAX_EXAMPLE_COUNT = 1000


class ErrorBrowser:
    """Scans one table at a time, because it shares the coordinator's interpreter."""

    def __init__(self) -> None:
        self._lock = threading.Lock()
        # Without a secret key, a tag would confirm a guess of the redacted value offline.
        self._tag_key = secrets.token_bytes()

    def encode_groups(self, table_uri: str, search: str, example_count: int) -> bytes:
        """Return the groups that match `search` as JSON, or raise `HeadraceError`."""
        from headrace.table.reading.inspection import group_errors  # It loads pyarrow.

        example_count = min(example_count, MAX_EXAMPLE_COUNT)
        # No result is cached, because a job on another cluster may have repaired entries.
        with self._lock:
            groups = group_errors(table_uri, search=search, example_count=example_count)
        for group in groups:
            group.examples = [
                row | self._describe_id(row["input_id"], search) for row in group.examples
            ]
        return json.encode(groups)

    def _describe_id(self, input_id: str, search: str) -> dict[str, str]:
        """Redact `input_id` unless the request has all of it. A tag tells redacted ids apart."""
        shown_id = input_id if input_id == search else redact_input_id(input_id)
        tag = hmac.digest(self._tag_key, input_id.encode(), "sha256").hex()[:8]
        return {"input_id": shown_id, "id_tag": "" if shown_id == input_id else tag}
