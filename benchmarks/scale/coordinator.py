"""Run a coordinator until SIGTERM, and upload what it uses to ROOT_URI/coordinators/.

Arguments that this program does not know are passed to `headrace coordinator`.
"""

import argparse
import contextlib
import json
import signal
import sys
import threading
import time
import uuid

import psutil

from headrace.errors import StorageError
from headrace.storage.store import open_store

SAMPLE_INTERVAL_S = 2.0


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__, allow_abbrev=False)
    parser.add_argument("root_uri")
    options, arguments = parser.parse_known_args()
    stop = threading.Event()
    signal.signal(signal.SIGTERM, lambda *_: stop.set())
    store, path = open_store(options.root_uri), f"coordinators/{uuid.uuid4().hex}.json"
    command = [sys.executable, "-m", "headrace", "coordinator", f"--state={options.root_uri}/state"]
    samples = []
    with psutil.Popen(command + arguments) as process:
        while not stop.wait(SAMPLE_INTERVAL_S) and process.poll() is None:
            with contextlib.suppress(StorageError, psutil.Error):
                cpu_s = sum(process.cpu_times()[:4])
                samples.append((time.time(), cpu_s, process.memory_info().rss))
                store.put(path, json.dumps(samples).encode())
        with contextlib.suppress(psutil.NoSuchProcess):
            process.terminate()


if __name__ == "__main__":
    main()
