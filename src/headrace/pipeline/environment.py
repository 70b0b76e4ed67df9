"""Refusing a stage that would miss an environment variable that the script has set.

The values are not sent, because they may be secrets and the coordinator stores every job.
"""

import hashlib
import os
from collections.abc import Iterable
from pathlib import Path

from headrace.errors import ConfigurationError

ACCESSOR_NAMES = frozenset(["environ", "environb", "getenv", "expandvars"])
# Each executor gets the devices that it holds.
_EXECUTOR_VARIABLES = frozenset(["CUDA_VISIBLE_DEVICES"])


def list_changed_variables() -> set[str]:
    """Return the environment variables that this process has set or deleted since its start."""
    entries = os.fsdecode(Path("/proc/self/environ").read_bytes()).split("\0")
    initial_items = {entry.partition("=")[::2] for entry in entries if entry}
    return {name for name, _ in initial_items ^ set(os.environ.items())} - _EXECUTOR_VARIABLES


def hash_variables(names: Iterable[str]) -> dict[str, bytes]:
    return {name: hashlib.sha256(ascii(os.environ.get(name)).encode()).digest() for name in names}


def check_environment(digests: dict[str, bytes]) -> None:
    """Raise `ConfigurationError` unless this process has the variables of `hash_variables`."""
    if names := sorted(name for name, _ in digests.items() - hash_variables(digests).items()):
        raise ConfigurationError(
            f"the script has changed the environment variable {', '.join(names)}, which the stage "
            "reads and which has another value on a worker. Environment variables are not sent: "
            "set it for the workers, or pass its value in fn_args."
        )
