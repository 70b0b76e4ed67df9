"""Holds the rewrites of every Python process that has this directory on PYTHONPATH.

A copy of a file of epoch 1 keeps its `.partial` name while the file HOLD_PATH exists.
"""

import os
import time
from pathlib import Path

replace_path = Path.replace


def replace_when_released(path, target):
    while path.match("1-*.partial") and os.path.exists(os.environ["HOLD_PATH"]):
        time.sleep(0.01)
    return replace_path(path, target)


Path.replace = replace_when_released
