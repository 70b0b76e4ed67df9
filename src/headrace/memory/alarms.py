"""Lets a stage's SIGALRM interrupt a blocking call. See journal/bugs/alarm-restarts-read.md.

The gate adds SA_RESTART to every handler but that of `INTERRUPT_SIGNAL`. A thread sends that signal
after an alarm, if the main thread is blocked in a call other than an allocation.
"""

import _thread
import contextlib
import functools
import os
import signal
import threading
import time
from typing import Any

from headrace.memory.gate import ARCHITECTURES, INTERRUPT_SIGNAL, Syscall
from headrace.memory.procfs import read_file

# A call counts as blocking if the thread is in it at both ends of this interval.
_SAMPLE_INTERVAL_S = 0.02

# Empty once the main thread has run its Python handlers.
_pending_signals: set[int] = set()


def install_alarm_hook() -> None:
    """Make `signal.signal` start that thread when it first sets a handler for SIGALRM."""
    set_handler = signal.signal

    @functools.wraps(set_handler)
    def set_handler_and_watch(signalnum: int, handler: Any) -> Any:
        previous_handler = set_handler(signalnum, handler)
        if signalnum == signal.SIGALRM and callable(handler):
            set_handler(INTERRUPT_SIGNAL, lambda *_: _pending_signals.clear())
            writer_fd = _start_watcher(os.getpid())
            previous_fd = signal.set_wakeup_fd(writer_fd, warn_on_full_buffer=False)
            if previous_fd not in (-1, writer_fd):  # An event loop handles the signals.
                signal.set_wakeup_fd(previous_fd)
        return previous_handler

    signal.signal = set_handler_and_watch


@functools.cache
def _start_watcher(pid: int) -> int:
    """Return a descriptor for `signal.set_wakeup_fd`, whose other end a new thread reads."""
    reader_fd, writer_fd = os.pipe()
    os.set_blocking(writer_fd, False)
    os.register_at_fork(after_in_child=lambda: signal.set_wakeup_fd(-1))

    def watch_signals() -> None:
        with contextlib.suppress(OSError):
            while signal_numbers := os.read(reader_fd, 4096):
                if signal.SIGALRM in signal_numbers:
                    _interrupt_blocking_call(pid)

    threading.Thread(target=watch_signals, name="headrace-alarms", daemon=True).start()
    return writer_fd


def _interrupt_blocking_call(pid: int) -> None:
    numbers = ARCHITECTURES[os.uname().machine].numbers
    # The gate only notes a `connect`, which then blocks in the kernel.
    gated_numbers = [number for call, number in numbers.items() if call is not Syscall.CONNECT]
    previous_call = b""
    _pending_signals.add(INTERRUPT_SIGNAL)
    # This schedules the handler without sending a signal.
    _thread.interrupt_main(INTERRUPT_SIGNAL)  # type: ignore[arg-type]
    while _pending_signals:
        call = read_file(f"/proc/self/task/{pid}/syscall")
        number = call.split()[0]
        is_blocked = call == previous_call and number.isdigit()
        if is_blocked and _pending_signals and int(number) not in gated_numbers:
            signal.pthread_kill(threading.main_thread().ident or 0, INTERRUPT_SIGNAL)
            return
        previous_call = call
        time.sleep(_SAMPLE_INTERVAL_S)
