"""Keeps the found inputs of a job with `watch_s` from one of its runs to the next."""

import threading
from collections.abc import Mapping

from headrace.coordinator.runtime.fenced_state import FencedState


class InputStore:
    """Named values in `--state`, or in memory without one. Methods block and are thread-safe.

    A row can have credentials, like a job's definition, so no table may store it.

    Args:
        key_prefix: It precedes each name, which is empty or a number.
    """

    def __init__(self, state: FencedState | None = None, key_prefix: str = "") -> None:
        self._state = state
        self._key_prefix = key_prefix
        self._values: dict[str, bytes] = {}
        self._lock = threading.Lock()

    def read_value(self, name: str) -> bytes | None:
        with self._lock:
            if self._state:
                return self._state.read_value(self._key_prefix + name)
            return self._values.get(name)

    def replace_values(
        self, values: Mapping[str, bytes], kept_names: set[str], stop: threading.Event
    ) -> None:
        """Atomically write `values`, and delete all others except `kept_names`.

        It does nothing once `stop` is set, since the job's next run may have read the values.
        """
        with self._lock:
            if stop.is_set():
                return
            if self._state is None:
                self._values = {name: self._values[name] for name in kept_names} | dict(values)
                return
            prefix = self._key_prefix
            keys = set(self._state.list_keys(prefix)) - {prefix + name for name in kept_names}
            changes = {prefix + name: data for name, data in values.items()}
            self._state.write_values({**dict.fromkeys(keys), **changes})
