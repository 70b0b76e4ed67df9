"""Whether this process has inherited the runtime of `deltalake` without its threads.

A call of that library then panics, or crashes. See journal/bugs/fork-after-bucket-access.md.
"""

import contextlib
import os
import sys

_THREAD_DIRECTORY = "/proc/self/task"

_was_running = _is_inherited = False


def is_inherited() -> bool:
    return _is_inherited


def _inspect_parent() -> None:
    global _was_running
    _was_running = "deltalake" in sys.modules and _has_runtime_thread()


def _record_fork() -> None:
    global _is_inherited
    _is_inherited |= _was_running


def _has_runtime_thread() -> bool:
    for name in os.listdir(_THREAD_DIRECTORY) if os.path.isdir(_THREAD_DIRECTORY) else ():
        with contextlib.suppress(OSError), open(f"{_THREAD_DIRECTORY}/{name}/comm", "rb") as file:
            if file.read().startswith(b"tokio"):
                return True
    return False


os.register_at_fork(before=_inspect_parent, after_in_child=_record_fork)
