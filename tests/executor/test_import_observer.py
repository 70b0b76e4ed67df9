"""Only the imports of a stage count as its libraries."""

import subprocess
import sys

CODE = """
import numpy
from headrace.executor.process.observation import ImportObserver
from headrace.executor.process.threads import set_thread_count
observer = ImportObserver("/no/modules")
observer.take_reports()
set_thread_count(7)
import psutil
print(*(name for report in observer.take_reports() for name in report.names))
"""


def test_change_of_the_thread_count_adds_no_library():
    assert subprocess.check_output([sys.executable, "-c", CODE], text=True).split() == ["psutil"]
