"""Ends the calls under `max_concurrency` while the supervisor is paused and cannot do so."""

import os
import signal
import threading
import time

from headrace.protocol.messages.control import SHARE_GRACE_S
from headrace.protocol.status_cell import BACKOFF, StatusCell
from headrace.storage.threads import use_small_stacks

# After a pause above `SHARE_GRACE_S`, the supervisor stops a busy executor itself, and so does not
# take this exit for a crash.
MAX_SUPERVISOR_PAUSE_S = SHARE_GRACE_S + 3.0
_POLL_INTERVAL_S = 0.5


def start_share_watchdog(status: StatusCell) -> None:
    def watch_supervisor() -> None:
        while not is_share_expired(status, time.monotonic()):
            time.sleep(_POLL_INTERVAL_S)
        os.kill(os.getpid(), signal.SIGKILL)

    with use_small_stacks():
        threading.Thread(target=watch_supervisor, name="share-watchdog", daemon=True).start()


def is_share_expired(status: StatusCell, now_s: float) -> bool:
    is_calling = status.read_status().activity < BACKOFF
    return is_calling and now_s > status.get_supervisor_time() + MAX_SUPERVISOR_PAUSE_S
