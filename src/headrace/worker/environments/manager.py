"""Installs a job's requirements with uv, and gives the fork server their interpreter."""

import asyncio
import logging
import os
import re
import secrets
import sys
from collections.abc import Iterable
from pathlib import Path

from headrace.errors import HeadraceError
from headrace.executor.process.launcher import ForkServer, LaunchError
from headrace.protocol.messages.job import Requirements
from headrace.protocol.release import has_other_release_installed
from headrace.units import MIB, format_size
from headrace.worker.environments.commands import CommandRunner, find_program
from headrace.worker.environments.overlay import Overlay
from headrace.worker.observation.libraries import find_library
from headrace.worker.runtime.options import WorkerOptions

logger = logging.getLogger(__name__)

# Their files are hard links into the cache of uv, so each costs little more than its bytecode.
MAX_ENVIRONMENT_COUNT = 8
# Each download or installation of uv has threads and buffers of its own.
_BUDGET_PER_TASK_BYTES = 256 * MIB
# uv's report that an index without upload times has no release for `--exclude-newer`.
_MISSING_TIMES_PATTERN = re.compile(r"is missing an upload date.*No solution found", re.DOTALL)
_BUILT_PATTERN = re.compile(r"^ *Built (?:\S+ @ )?(\S+)$", re.MULTILINE)
_INSTALLED_PATTERN = re.compile(r"^ \+ ([\w-]+)==\S+ \(from (\S+)\)$", re.MULTILINE)
# One failure can be a transient error of the index.
_MAX_FAILURE_COUNT = 2


class InstallationError(HeadraceError):
    """A job's requirements cannot be installed on this worker."""


# Executors inherit it from the fork server, but report the version that is installed.
_PRELOADED_MODULE_NAME = "numpy"


class EnvironmentManager:
    """Call its methods only while no executor runs."""

    def __init__(self, fork_server: ForkServer, options: WorkerOptions, directory: Path) -> None:
        self.commands = CommandRunner(fork_server, options.memory_bytes)
        self._fork_server = fork_server
        self._preloaded_library = find_library(_PRELOADED_MODULE_NAME)
        self._options = options
        self._directory = directory
        # By the digest of their lock, the least recently used first.
        self._overlays: dict[str, Overlay] = {}
        self._job_id = ""
        self._task: asyncio.Task[list[str]] | None = None

    @property
    def is_installing(self) -> bool:
        return self._task is not None and not self._task.done()

    async def start_activation(
        self, job_id: str, requirements: Requirements | None
    ) -> asyncio.Task[list[str]]:
        """Return the task that makes the fork server serve the job, which may be running already.

        Its result is the directories whose packages precede the worker's. It may raise
        `InstallationError`.
        """
        if self._task is None or job_id != self._job_id:
            await self.reset_activation()
            self._job_id, self._task = job_id, asyncio.create_task(self._activate(requirements))
        return self._task

    async def reset_activation(self) -> None:
        """Stop an installation, or forget its result."""
        if task := self._task:
            self._task = None
            task.cancel()
            await asyncio.gather(task, return_exceptions=True)

    async def _activate(self, requirements: Requirements | None) -> list[str]:
        try:
            overlay = await self._install_overlay(requirements) if requirements else None
            library = await asyncio.to_thread(find_library, _PRELOADED_MODULE_NAME)
            # A new server would also load another release of Headrace, if one is installed.
            is_outdated = library != self._preloaded_library and not has_other_release_installed()
            await self._fork_server.set_interpreter(
                str(overlay.python_path) if overlay else sys.executable, is_outdated=is_outdated
            )
            self._preloaded_library = library if is_outdated else self._preloaded_library
        except (LaunchError, OSError) as error:
            raise InstallationError(f"cannot use the job's environment: {error}") from error
        return [str(overlay.package_directory)] if overlay else []

    async def _install_overlay(self, requirements: Requirements) -> Overlay | None:
        """Return None if the worker's own packages satisfy `requirements`."""
        overlay: Overlay = Overlay(self._directory / secrets.token_hex(8))
        try:
            await asyncio.to_thread(overlay.prepare_installation, requirements.text)
            output = await self._run_uv(overlay, requirements)
            # uv's cache does not notice a new build of one version in a directory.
            names = await asyncio.to_thread(overlay.list_installed_names)
            if cached_names := set(names) - _find_built_names(output):
                await self._run_uv(overlay, requirements, cached_names)
            if not (names := await asyncio.to_thread(overlay.finish_installation)):
                return None
            if any(name.lower().startswith("headrace-") for name in names):
                raise InstallationError("the job's requirements must not replace Headrace itself")
            digest = await asyncio.to_thread(overlay.compute_digest)
            if digest not in self._overlays:
                logger.info("installed %s", ", ".join(names))
            # An earlier one has compiled bytecode, and perhaps the running fork server.
            earlier = self._overlays.pop(digest, overlay)
            if earlier is not overlay and not await asyncio.to_thread(earlier.has_all_files):
                earlier = overlay  # A cleaner has deleted some.
            self._overlays[digest] = earlier
            if len(self._overlays) > MAX_ENVIRONMENT_COUNT:
                overlay = self._overlays.pop(next(iter(self._overlays)))
            return self._overlays[digest]
        finally:
            if overlay not in self._overlays.values():
                asyncio.get_running_loop().run_in_executor(None, overlay.delete)

    async def _run_uv(
        self, overlay: Overlay, requirements: Requirements, refreshed_names: Iterable[str] = ()
    ) -> str:
        if not (executable := find_program("uv")):
            raise InstallationError("the job has requirements, but uv is not on the worker's PATH")
        command = [
            *(executable, "pip", "install", "--no-progress", "--color=never"),
            f"--directory={overlay.directory}",
            f"--python={overlay.python_path}",
            f"--requirements={overlay.requirements_path}",
            f"--constraints={overlay.constraints_path}",
            *(f"--reinstall-package={name}" for name in refreshed_names),
        ]
        variables = self._build_variables()
        # A worker that joins later must find the same versions.
        options, failure_count = [f"--exclude-newer={requirements.submission_time}"], 0
        while failure_count < _MAX_FAILURE_COUNT:
            result = await self.commands.run_command([*command, *options], variables)
            if result.has_exceeded_budget:
                budget = format_size(self._options.memory_bytes)
                raise InstallationError(
                    f"installing the job's requirements needs more than --memory={budget}"
                )
            if not result.exit_code:
                return result.output
            if options and _MISSING_TIMES_PATTERN.search(result.output):
                options = []
            else:
                failure_count += 1
        raise InstallationError(
            f"uv cannot install the job's requirements (exit code {result.exit_code}):\n"
            f"{result.output}"
        )

    def _build_variables(self) -> dict[str, str]:
        """Return the settings of uv that the worker's own variables do not override."""
        task_count = max(self._options.memory_bytes // _BUDGET_PER_TASK_BYTES, 1)
        variables = {
            # Address space is charged, so the allocator must return it.
            "_RJEM_MALLOC_CONF": "narenas:1,retain:false,tcache:false",
            "UV_CONCURRENT_BUILDS": "1",
            "UV_CONCURRENT_DOWNLOADS": str(min(task_count, 8)),
            "UV_CONCURRENT_INSTALLS": str(min(task_count, self._options.cpu_count, 4)),
        }
        # Its default cache outlasts the worker, but hard links need one file system.
        home = os.environ.get("XDG_CACHE_HOME") or os.path.expanduser("~")
        if not os.access(home, os.W_OK) or os.stat(home).st_dev != self._directory.stat().st_dev:
            variables["UV_CACHE_DIR"] = str(self._directory / "cache")
        return {name: value for name, value in variables.items() if name not in os.environ}


def _find_built_names(output: str) -> set[str]:
    """Return the packages from a path or URL that uv has just built, according to its `output`."""
    urls = _BUILT_PATTERN.findall(output)
    pairs = _INSTALLED_PATTERN.findall(output)
    return {name.replace("-", "_") for name, url in pairs if url in urls}
