import os
import subprocess
import sys

CODE = """
import numpy, threadpoolctl
from headrace.executor.process.threads import set_thread_count
for thread_count in (2, 0, 1):
    set_thread_count(thread_count)
    print(threadpoolctl.threadpool_info()[0]["num_threads"])
threadpoolctl.threadpool_limits(3)
set_thread_count(2)
print(threadpoolctl.threadpool_info()[0]["num_threads"])
"""


def test_thread_count_applies_unless_the_stage_has_chosen_one():
    environment = os.environ | {"OMP_NUM_THREADS": "1"}

    output = subprocess.check_output([sys.executable, "-c", CODE], env=environment, text=True)

    assert output.split() == ["2", "2", "1", "3"]
