"""How the coordinators of one `--state` learn the addresses of each other's dashboards.

Each has an empty object `dashboards/ADDRESS.TERM`, so one listing shows them all. ADDRESS is in
hexadecimal, and TERM is the last that it has held, or 0. A coordinator that takes over deletes the
other objects, and those that are still running create theirs again.
"""

import contextlib
import re
import time
from pathlib import Path

from headrace.errors import HeadraceError
from headrace.protocol.messages.status import DashboardLink
from headrace.storage.store import open_store
from headrace.storage.uri import normalize_uri

POLL_INTERVAL_S = 2.0

_DIRECTORY = "dashboards"
_PATH_PATTERN = re.compile(rf"{_DIRECTORY}/((?:[0-9a-f]{{2}})+)\.(\d+)")


class DashboardRegistry:
    """One thread polls. Any thread may set `term_number` and read `other_dashboards`."""

    def __init__(self, state_uri: str, address: str) -> None:
        self.term_number = 0
        self.other_dashboards: list[DashboardLink] = []
        self._store = open_store(state_uri)
        state_uri = normalize_uri(state_uri)
        self._local_root = Path(state_uri) if state_uri.startswith("/") else None
        self._address = address
        self._published_path = ""

    def poll_forever(self) -> None:
        while True:
            # The first delay lets `FencedState` create a local directory with private permissions.
            time.sleep(POLL_INTERVAL_S)
            # The lease uses the same store, and reports its faults.
            with contextlib.suppress(HeadraceError, OSError):
                self.update_entries()

    def update_entries(self) -> None:
        """Publish this coordinator's entry if it is missing or outdated, and read the others."""
        term_number = self.term_number
        own_path = f"{_DIRECTORY}/{self._address.encode().hex()}.{term_number}"
        listing = self._store.list_objects(_DIRECTORY)
        entries = list(filter(None, (_PATH_PATTERN.fullmatch(info.path) for info in listing)))
        paths = {entry[0] for entry in entries}
        if own_path not in paths:
            if self._local_root:
                (self._local_root / _DIRECTORY).mkdir(mode=0o700, parents=True, exist_ok=True)
            self._store.put(own_path, b"")
            if self._local_root:
                (self._local_root / own_path).chmod(0o600)
        if term_number and own_path != self._published_path:
            self._store.delete(sorted(paths - {own_path}))
        self._published_path = own_path
        terms = {
            bytes.fromhex(entry[1]).decode(errors="replace"): int(entry[2])
            for entry in sorted(entries, key=lambda entry: int(entry[2]))
        }
        active_term = max(1, term_number, *terms.values())
        self.other_dashboards = [
            DashboardLink(address, is_active=term == active_term)
            for address, term in sorted(terms.items())
            if address != self._address
        ]
