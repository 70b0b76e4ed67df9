"""The processes of a local cluster or a split worker, which never outlive their parent."""

import contextlib
import os
import signal
import subprocess
import sys
import tempfile
import threading
import time
from collections.abc import Mapping, Sequence

_STOP_TIMEOUT_S = 3.0
_PARENT_POLL_INTERVAL_S = 0.2
_MAX_REPORTED_LOG_BYTES = 4096


class NodeProcess:
    """A coordinator or worker.

    Args:
        show_logs: Share this process's stderr. Otherwise the output only explains the exit.
        is_attached: Share this process's stdout and process group, as a part of one command.
            Otherwise Ctrl-C reaches only this process, which then stops the cluster.
    """

    def __init__(
        self,
        arguments: Sequence[str],
        environment: Mapping[str, str],
        *,
        show_logs: bool,
        is_attached: bool = False,
        pass_fds: Sequence[int] = (),
    ) -> None:
        self._kill = os.kill if is_attached else os.killpg
        self._role, self._parent_pid = arguments[0], os.getpid()
        self._log_file = tempfile.TemporaryFile()  # noqa: SIM115 (closed by `close`)
        # -P keeps files in the working directory from shadowing the engine's dependencies.
        command = [sys.executable, "-P", "-m", "headrace", *arguments]
        self.popen = subprocess.Popen(
            [*command, "--parent-pid", str(self._parent_pid)],
            env=environment,
            stdin=subprocess.DEVNULL,
            stdout=None if is_attached else subprocess.DEVNULL,
            stderr=None if show_logs else self._log_file,
            start_new_session=not is_attached,
            pass_fds=pass_fds,
        )

    def describe_exit(self) -> str | None:
        """Return the exit code and the last output of the process, or None while it runs."""
        # In a forked process, `poll` cannot wait for it, and reports the exit code 0.
        if os.getpid() != self._parent_pid or (exit_code := self.popen.poll()) is None:
            return None
        descriptor = self._log_file.fileno()
        offset = max(0, os.fstat(descriptor).st_size - _MAX_REPORTED_LOG_BYTES)
        output = os.pread(descriptor, _MAX_REPORTED_LOG_BYTES, offset).decode(errors="replace")
        cause = f"signal {-exit_code}" if exit_code < 0 else f"code {exit_code}"
        summary = f"a local {self._role} exited with {cause}"
        return ": ".join(filter(None, (summary, output.strip().removeprefix("Error: "))))

    def close(self) -> None:
        """Kill the process and any group of its own if it still runs, and release the log."""
        if self.popen.poll() is None:
            self._kill(self.popen.pid, signal.SIGKILL)
            self.popen.wait()
        self._log_file.close()


def stop_processes(processes: Sequence[NodeProcess]) -> None:
    """Interrupt `processes`, so that they remove their scratch files, and kill any that remain."""
    deadline = time.monotonic() + _STOP_TIMEOUT_S
    try:
        for process in processes:
            process.popen.send_signal(signal.SIGINT)
        with contextlib.suppress(subprocess.TimeoutExpired):
            for process in processes:
                process.popen.wait(deadline - time.monotonic())
    finally:
        for process in processes:
            process.close()


def exit_with_parent(parent_pid: int) -> None:
    """Stop this process as `stop_processes` would, once `parent_pid` has exited.

    PR_SET_PDEATHSIG would fire when the parent's spawning thread ends, and a pipe would stay open
    in any child that the parent forks.
    """

    def watch_parent() -> None:
        while os.getppid() == parent_pid:
            time.sleep(_PARENT_POLL_INTERVAL_S)
        os.kill(os.getpid(), signal.SIGINT)
        time.sleep(_STOP_TIMEOUT_S)
        os.kill(os.getpid(), signal.SIGKILL)

    threading.Thread(target=watch_parent, name="parent-watcher", daemon=True).start()
