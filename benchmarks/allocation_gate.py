"""Compare the allocation gate with RLIMIT_DATA and polling, and measure what the gate costs.

Run from the repository root: python -m benchmarks.allocation_gate
"""

import asyncio
import mmap
import resource
import time
import timeit

import psutil

from headrace.units import GIB, MIB
from tests.support.gate_executor import allocate_array
from tests.support.gate_supervisor import GateSupervisor

LIMIT_BYTES = 512 * MIB
EXECUTOR_COUNT = 4
REPEAT_COUNT = 5


def allocate_without_end():
    try:
        while True:
            allocate_array(40 * MIB)
    except MemoryError:
        time.sleep(60)


def measure_peak(mechanism, interval_s):
    """Return the peak anonymous MiB of executors that allocate until `mechanism` stops them."""
    with GateSupervisor(is_gated=mechanism == "gate") as supervisor:
        executors = [supervisor.start_executor() for _ in range(EXECUTOR_COUNT)]
        counters = [psutil.Process(executor.pid) for executor in executors]
        supervisor.limit_bytes = LIMIT_BYTES
        for executor in executors:
            if mechanism == "rlimit":
                limits = (LIMIT_BYTES // EXECUTOR_COUNT, resource.RLIM_INFINITY)
                resource.prlimit(executor.pid, resource.RLIMIT_DATA, limits)
            supervisor.submit_call(executor, allocate_without_end)
        peak_bytes, deadline_s = 0, time.monotonic() + 1
        while peak_bytes <= LIMIT_BYTES and time.monotonic() < deadline_s:
            supervisor.run(asyncio.sleep(interval_s))
            samples = [process.memory_info() for process in counters]
            peak_bytes = max(peak_bytes, sum(sample.rss - sample.shared for sample in samples))
        return peak_bytes // MIB


def time_mapping():
    return timeit.timeit(lambda: mmap.mmap(-1, MIB, mmap.MAP_PRIVATE).close(), number=2000) / 2000


def time_recursion():
    def recurse(depth):
        return recurse(depth - 1) + 1 if depth else 0

    return timeit.timeit(lambda: recurse(600), number=1000) / 1000


def report_call_costs():
    with GateSupervisor() as gated, GateSupervisor(is_gated=False) as polled:
        for function in (time_mapping, time_recursion):
            durations_us = {"gate": [], "poll": []}
            for _ in range(REPEAT_COUNT):
                for name, supervisor in (("gate", gated), ("poll", polled)):
                    duration_s = supervisor.call_function(supervisor.start_executor(), function)
                    durations_us[name].append(round(duration_s * 1e6))
            print(f"{function.__name__} (us): {durations_us}")


def report_polling_costs():
    async def poll_executors(executors, duration_s):
        started_cpu_s = time.process_time()
        for _ in range(duration_s * 10):
            for executor in executors:
                executor.measure_heap()
                executor.sample_activity()
            await asyncio.sleep(0.1)
        return (time.process_time() - started_cpu_s) / duration_s

    with GateSupervisor() as supervisor:
        executors = [supervisor.start_executor() for _ in range(8)]
        for executor in executors:
            supervisor.call_function(executor, allocate_array, GIB // 4)
        supervisor.run(asyncio.sleep(1))
        for method in (executors[0].measure_heap, executors[0].sample_activity):
            print(f"{method.__name__}: {timeit.timeit(method, number=1000) * 1e3:.1f} us")
        for _ in range(3):
            share = supervisor.run(poll_executors(executors, 4))
            print(f"polling 8 executors at 10 Hz: {share:.2%} of a core")


if __name__ == "__main__":
    for mechanism, interval_s in (("gate", 0.01), ("rlimit", 0.01), ("poll", 0.01), ("poll", 0.1)):
        peaks = sorted(measure_peak(mechanism, interval_s) for _ in range(REPEAT_COUNT))
        print(f"{mechanism}, sampled every {interval_s} s: peak MiB {peaks}")
    report_call_costs()
    report_polling_costs()
