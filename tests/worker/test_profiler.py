"""What the worker answers if py-spy cannot sample, and which stacks it keeps."""

import asyncio
import subprocess
from collections import Counter
from contextlib import closing
from types import SimpleNamespace

import pytest

from headrace.executor.process.launcher import ForkServer
from headrace.memory.shared import SharedMemory
from headrace.protocol.messages.profile import StartProfile
from headrace.units import GIB
from headrace.worker.profiling import profiler, stacks


def record_profile(tmp_path, reserve_memory=lambda _: True):
    """Profile a process that is no Python interpreter."""

    async def run_profiler(pid):
        entry_point = "headrace.executor.process.main:run_executor"
        with closing(ForkServer(entry_point, memory.fd, GIB, is_gated=True)) as server:
            targets = [profiler.ProfileTarget(SimpleNamespace(pid=pid), 0)]
            instance = profiler.StageProfiler(
                "a", server, tmp_path, lambda _: targets, reserve_memory
            )
            return await instance.record_profile(StartProfile("run", 1, "embed", 1))

    memory = SharedMemory(GIB)
    with subprocess.Popen(["cat"], stdin=subprocess.PIPE) as process:
        return asyncio.run(run_profiler(process.pid))


def test_missing_program_is_reported_with_the_package(tmp_path, monkeypatch):
    monkeypatch.setattr(profiler, "find_program", lambda _: None)

    message = record_profile(tmp_path)

    assert message.startswith("cannot profile stage 'embed' on worker a: py-spy is not installed")
    assert "headrace[profile]" in message


def test_unknown_interpreter_is_reported_with_the_python_version(tmp_path):
    assert "py-spy does not support Python 3." in record_profile(tmp_path)


def test_denied_access_is_reported_with_the_capability(tmp_path, monkeypatch):
    path = tmp_path / "py-spy"
    path.write_text("#!/bin/sh\necho 'Permission Denied: Try running again' >&2\nexit 1\n")
    path.chmod(0o755)
    monkeypatch.setattr(profiler, "find_program", lambda _: str(path))

    assert "SYS_PTRACE" in record_profile(tmp_path)


@pytest.mark.parametrize("granted_count", [0, 1])
def test_profiler_gives_up_its_memory_if_the_job_needs_it(tmp_path, granted_count):
    sizes = []

    def reserve_memory(size_bytes):
        sizes.append(size_bytes)
        return len(sizes) <= granted_count

    assert "the job leaves py-spy no memory" in record_profile(tmp_path, reserve_memory)
    assert not granted_count or 0 in sizes


def test_stack_belongs_to_its_innermost_fused_stage():
    start = "thread (7): MainThread;main (fork_server.py:1);Row.serve_forever (row_runner.py:2)"
    outer, inner = "run_fused_stage_1 (stages.py:3)", "run_fused_stage_0 (stages.py:3)"
    text = (
        f"{start};{outer};{inner};decode (a.py:4) 5\n"
        f"{start};{outer};resize (a.py:5) 6\n"
        f"{start};Context.receive_message (process/context.py:6);poll (a.py:7) 70\n"
        f"{start};emit_block (output.py:8) 1\n"
    )

    shared = {("thread: MainThread", "emit_block (output.py:8)"): 1}
    assert stacks.parse_stacks(text, 0) == shared | {("thread: MainThread", "decode (a.py:4)"): 5}
    assert stacks.parse_stacks(text, 1) == shared | {("thread: MainThread", "resize (a.py:5)"): 6}


def test_waiting_event_loop_keeps_its_frame():
    frame = "AsyncRunner.serve_forever (async_runner.py:2)"

    counts = stacks.parse_stacks(f"thread (7): MainThread;main (a.py:1);{frame} 9", 0)

    assert counts == {("thread: MainThread", frame): 9}


def test_rare_stacks_are_merged_beyond_the_bound():
    counts = Counter({(f"frame {i}",) * 100: 1 + i for i in range(1000)})

    merged = stacks.merge_rare_stacks(counts)

    assert merged.total() == counts.total()
    assert sum(map(len, merged)) == stacks.MAX_FRAME_COUNT + 1
    assert ("frame 999",) * 100 in merged
