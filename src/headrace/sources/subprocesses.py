"""Runs a pass over a large manifest in a child process.

Beside the threads that lease inputs, its many short numpy calls would mostly wait for the GIL.
"""

import os
import pickle
import select
import signal
import subprocess
import sys
import threading
from collections.abc import Callable

from pyroaring import BitMap

from headrace.errors import HeadraceError, ManifestError

_POLL_INTERVAL_MS = 100


def run_in_subprocess(find_positions: Callable[[], BitMap], stop: threading.Event) -> BitMap:
    """Return the result of `find_positions`, which is pickled. Setting `stop` kills the child."""
    command = [sys.executable, "-P", "-m", __name__]
    with subprocess.Popen(command, stdin=subprocess.PIPE, stdout=subprocess.PIPE) as process:
        assert process.stdin and process.stdout
        try:
            pickle.dump(find_positions, process.stdin)
            process.stdin.flush()
            poller = select.poll()
            poller.register(process.stdout, select.POLLIN)
            while not poller.poll(_POLL_INTERVAL_MS):
                if stop.is_set():
                    raise ManifestError("the job was stopped during the check of its manifest")
            result = pickle.load(process.stdout)
        except (BrokenPipeError, EOFError, pickle.UnpicklingError):
            raise ManifestError(
                f"the process that checks the manifest ended with exit code {process.wait()}"
            ) from None
        finally:
            process.kill()
    if isinstance(result, HeadraceError):
        raise result
    return BitMap(result)


def _serve_call() -> None:
    signal.signal(signal.SIGINT, signal.SIG_IGN)  # The parent decides what Ctrl-C means.
    find_positions = pickle.load(sys.stdin.buffer)
    # The parent keeps the pipe open for as long as it lives.
    threading.Thread(target=lambda: (os.read(0, 1), os._exit(1)), daemon=True).start()
    result: BitMap | HeadraceError
    try:
        result = find_positions()
    except HeadraceError as error:
        result = error
    pickle.dump(result, sys.stdout.buffer)
    sys.stdout.flush()


if __name__ == "__main__":
    _serve_call()
