"""The measurements that the machines and the driver exchange through the output store."""

import gzip
import json
import time
from concurrent.futures import ThreadPoolExecutor
from typing import Any

from headrace.storage.failures import ObjectNotFoundError, StoreUnavailableError
from headrace.storage.store import open_store


class Records:
    def __init__(self, run_uri: str) -> None:
        self._store = open_store(f"{run_uri}/records")

    def write(self, name: str, value: object) -> None:
        self._store.put(name, gzip.compress(json.dumps(value).encode(), 1))

    def read(self, name: str) -> Any:
        return json.loads(gzip.decompress(self._store.read(name)))

    def wait_for(self, name: str, interval_s: float) -> Any:
        while True:
            try:
                return self.read(name)
            except (ObjectNotFoundError, StoreUnavailableError):
                time.sleep(interval_s)

    def collect(self, directory: str, count: int, timeout_s: float) -> dict[str, Any]:
        """Return the records in `directory` once `count` exist, or those after `timeout_s`."""
        deadline = time.monotonic() + timeout_s
        while len(names := self._store.list_names(directory)) < count:
            if time.monotonic() > deadline:
                break
            time.sleep(0.5)
        with ThreadPoolExecutor(32) as pool:
            values = pool.map(self.read, [f"{directory}/{name}" for name in names])
            return dict(zip(names, values, strict=True))
