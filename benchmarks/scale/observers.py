"""Observes the Delta log from outside the engine."""

import json
import threading
import time
from urllib.parse import unquote

from deltalake import DeltaTable

from headrace.storage.failures import ObjectNotFoundError, retry_while_unavailable
from headrace.storage.store import get_delta_location, open_store

POLL_INTERVAL_S = 0.05
STORE_TIMEOUT_S = 120.0


class LogObserver:
    """Polls for the next log entry, to record when a reader could first see each data file."""

    def __init__(self, table_uri: str) -> None:
        self.visible_s_by_name = {}
        self.commit_count = 0
        self._table_uri = table_uri
        self._store = open_store(table_uri)
        self._is_closed = False
        self._thread = threading.Thread(target=self._follow_log, daemon=True)
        self._thread.start()

    def close(self) -> None:
        """Read the remaining entries and stop."""
        self._is_closed = True
        self._thread.join()

    def list_live_files(self) -> list[tuple[str, float]]:
        """Return the path of each file that `deltalake` lists, and when it became visible."""
        url, options = get_delta_location(self._table_uri)
        table = DeltaTable(url, storage_options=options)
        return [
            (
                uri.partition(f"{self._table_uri}/")[2],
                self.visible_s_by_name[uri.rpartition("/")[2]],
            )
            for uri in table.file_uris()
        ]

    def _read_next_entry(self) -> bytes:
        return self._store.read(f"_delta_log/{self.commit_count:020}.json")

    def _follow_log(self) -> None:
        while True:
            was_closed = self._is_closed
            try:
                entry = retry_while_unavailable(self._read_next_entry, timeout_s=STORE_TIMEOUT_S)
            except ObjectNotFoundError:
                if was_closed:
                    return
                time.sleep(POLL_INTERVAL_S)
                continue
            for action in map(json.loads, entry.splitlines()):
                if "add" in action:
                    name = unquote(action["add"]["path"]).rpartition("/")[2]
                    self.visible_s_by_name[name] = time.time()
            self.commit_count += 1
