"""OpenBLAS gets threads, and their buffers, only in an executor that multiplies matrices."""

import numpy as np
import threadpoolctl

from headrace.executor.process.threads import set_thread_count
from headrace.units import MIB
from tests.support.gate_supervisor import provide_executor, provide_supervisor  # noqa: F401


def test_threads_are_added_after_the_first_product(supervisor, executor):
    def multiply_with_threads():
        total = float((np.ones((300, 300)) @ np.ones((300, 300))).sum())
        set_thread_count(4)
        return total, threadpoolctl.threadpool_info()[0]["num_threads"]

    idle_bytes = executor.measure_heap()
    supervisor.call_function(executor, set_thread_count, 4)
    assert executor.measure_heap() < idle_bytes + 16 * MIB

    assert supervisor.call_function(executor, multiply_with_threads) == (300**3, 4)
