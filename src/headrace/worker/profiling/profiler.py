"""Runs py-spy on one executor at a time, for a second each. See journal/profiling.md.

py-spy only reads the executor's memory (`--nonblocking`), so no call is paused. It runs behind the
gate, in memory that the job leaves free, and is killed as soon as the job waits for memory.
"""

import asyncio
import itertools
import platform
import time
from collections import Counter
from collections.abc import Callable
from pathlib import Path
from typing import NamedTuple

from headrace.errors import HeadraceError
from headrace.executor.process.launcher import ExecutorProcess, ForkServer
from headrace.protocol.messages.profile import StackSamples, StartProfile
from headrace.units import MIB
from headrace.worker.environments.commands import CommandRunner, find_program
from headrace.worker.events import TICK_INTERVAL_S
from headrace.worker.profiling.stacks import Stack, merge_rare_stacks, parse_stacks

# It takes about 10 MiB. This also covers the fork that starts it.
_MIN_HEAP_BYTES = 16 * MIB
# No divisor of 1,000, so that the samples do not follow a periodic stage.
_SAMPLES_PER_S = 97
_SLICE_TIMEOUT_S = 20.0
# A stage with large batches can be idle for many seconds between two calls.
_FIRST_SAMPLE_TIMEOUT_S = 20

_MISSING_PROGRAM = (
    "py-spy is not installed. Install it there, as with `pip install 'headrace[profile]'`; "
    "the worker needs no restart"
)
_NO_MEMORY = "the job leaves py-spy no memory within --memory. Try again, or on a larger worker"
_NO_PERMISSION = (
    "py-spy may not read the executors' memory. Give the worker's container the capability "
    "SYS_PTRACE, or set kernel.yama.ptrace_scope to 0 or 1"
)


class ProfileError(HeadraceError):
    """py-spy has taken no samples."""


class ProfileTarget(NamedTuple):
    process: ExecutorProcess
    stage_offset: int


class _SpareMemoryRunner(CommandRunner):
    overcommits_stacks = False

    def __init__(self, fork_server: ForkServer, reserve_memory: Callable[[int], bool]) -> None:
        super().__init__(fork_server, 0)
        self._reserve_memory = reserve_memory

    def _grant_requests(self, process: ExecutorProcess) -> None:
        size_bytes = process.measure_heap() + sum(item.size_bytes for item in self._requests)
        if self._has_exceeded_budget or not self._reserve_memory(max(size_bytes, _MIN_HEAP_BYTES)):
            self._has_exceeded_budget = True
            process.kill()
            return
        while self._requests:
            process.grant_request(self._requests.popleft().request_id)


class StageProfiler:
    """Concurrent profiles take turns.

    Args:
        list_targets: Returns the executors to sample for the stage with the given name.
        reserve_memory: Sets the bytes that are kept free for py-spy, unless the job needs them.
    """

    def __init__(
        self,
        worker_id: str,
        fork_server: ForkServer,
        directory: Path,
        list_targets: Callable[[str], list[ProfileTarget]],
        reserve_memory: Callable[[int], bool],
    ) -> None:
        self._worker_id = worker_id
        self._runner = _SpareMemoryRunner(fork_server, reserve_memory)
        self._output_path = directory / "stacks.txt"
        self._list_targets = list_targets
        self._reserve_memory = reserve_memory
        self._lock = asyncio.Lock()

    async def record_profile(self, request: StartProfile) -> StackSamples | str:
        """Return the samples, or why there are none. If cancelled, return those taken so far."""
        counts: Counter[Stack] = Counter()
        sampled_s, problem = 0, "the worker has left the job"
        deadline_s = time.monotonic() + request.duration_s
        try:
            for index in itertools.count():
                start_s = time.monotonic()
                try:
                    async with self._lock:
                        slice_counts = await self._record_slice(request.stage_name, index)
                except (HeadraceError, OSError) as error:
                    problem = str(error) or "py-spy did not exit"
                    if problem in (_MISSING_PROGRAM, _NO_PERMISSION):
                        break
                    await asyncio.sleep(TICK_INTERVAL_S)
                else:
                    counts, sampled_s = merge_rare_stacks(counts + slice_counts), sampled_s + 1
                    deadline_s += time.monotonic() - start_s - 1  # Only sampling counts.
                    problem = f"no sample in {sampled_s} s has found the stage with rows"
                    if not counts and sampled_s < _FIRST_SAMPLE_TIMEOUT_S:
                        continue
                if sampled_s >= request.duration_s or time.monotonic() >= deadline_s:
                    break
        except asyncio.CancelledError:
            pass
        if counts:
            return StackSamples(self._worker_id, sampled_s, list(counts.items()))
        return f"cannot profile stage {request.stage_name!r} on worker {self._worker_id}: {problem}"

    async def _record_slice(self, stage_name: str, index: int) -> Counter[Stack]:
        if not (executable := find_program("py-spy")):
            raise ProfileError(_MISSING_PROGRAM)
        if not (targets := self._list_targets(stage_name)):
            raise ProfileError("it has no executor")
        target = targets[index % len(targets)]
        command = [
            *(executable, "record", "--nonblocking", "--idle", "--threads", "--format=raw"),
            *("--duration=1", f"--rate={_SAMPLES_PER_S}"),
            *(f"--pid={target.process.pid}", f"--output={self._output_path}"),
        ]
        if not self._reserve_memory(_MIN_HEAP_BYTES):
            raise ProfileError(_NO_MEMORY)
        try:
            async with asyncio.timeout(_SLICE_TIMEOUT_S):
                result = await self._runner.run_command(command, {"RUST_BACKTRACE": "0"})
            if result.has_exceeded_budget:
                raise ProfileError(_NO_MEMORY)
            if result.exit_code:
                raise ProfileError(_describe_failure(result.output, result.exit_code))
            text = await asyncio.to_thread(self._output_path.read_text, errors="replace")
            return parse_stacks(text, target.stage_offset)
        finally:
            self._reserve_memory(0)


def _describe_failure(output: str, exit_code: int) -> str:
    text = output.lower()
    if "permission denied" in text or "operation not permitted" in text:
        return _NO_PERMISSION
    if "version" in text or "interpreter" in text:
        return (
            f"py-spy does not support Python {platform.python_version()}, or this build of it. "
            f"Upgrade py-spy there. It says: {output}"
        )
    return f"py-spy exited with code {exit_code}: {output}"
