"""The exempt data files that constructors read. They may change between jobs, like libraries."""

import os
import re
from collections.abc import Sequence
from functools import partial

from headrace.protocol.messages.observation import MISSING_VALUE, FileDigest
from headrace.worker.observation.executor_waits import ExecutorWaits
from headrace.worker.observation.exemptions import is_machine_state
from headrace.worker.observation.libraries import identify_package_file
from headrace.worker.observation.run_observer import RunObserver

# The version of a library stands for these.
_CODE_PATTERN = re.compile(r"\.(pth|py|pyc|so(\.\d+)*)$|/__pycache__/|\.(dist|egg)-info/")


class InstalledFiles:
    """Those of one stage in one executor."""

    def __init__(self, run_observer: RunObserver, waits: ExecutorWaits) -> None:
        self._run = run_observer
        self._waits = waits
        # By path: whether the job's own code has passed it to the function that has opened it.
        self._paths: dict[str, bool] = {}

    def add_file(self, path: str, *, is_passed: bool) -> None:
        if not _CODE_PATTERN.search(path):
            self._paths[path] = is_passed or self._paths.get(path, False)

    async def list_digests(self) -> list[FileDigest]:
        files = []
        keys = await self._run.files.run_call(
            partial(_assign_keys, self._paths, self._run.job_paths)
        )
        stamps = await self._run.files.read_stamps(list(keys))
        for (path, key), stamp in zip(keys.items(), stamps, strict=True):
            digest = None
            if stamp and not self._run.is_written_in_run(stamp):
                digest = await self._waits.read_digest(path, stamp)
            elif not stamp and self._paths[path] and not await self._run.has_own_write(path):
                digest = MISSING_VALUE
            files += [FileDigest(path, digest, "installed", key)] if digest else []
        return files


def _assign_keys(paths: dict[str, bool], job_paths: Sequence[str]) -> dict[str, str]:
    """Return what identifies each file on all machines. It blocks.

    Outside its package, a library reads mostly the state of one machine, so that is omitted.
    """
    keys = {}
    for path, is_passed in sorted(paths.items()):
        if key := identify_package_file(path, job_paths):
            keys[path] = key
        elif is_passed and not is_machine_state(path):
            keys[path] = os.path.basename(path)
    return keys
