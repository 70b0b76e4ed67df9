"""The job's own source files that a stage opens. The fingerprint covers only what it imports."""

import ast
import hashlib
import os
from collections.abc import Iterable
from contextlib import suppress
from pathlib import Path

from headrace.protocol.messages.observation import Observation


class SourceFiles:
    """`source_paths` are on the client, and `module_directory` has the worker's copies."""

    def __init__(self, source_paths: Iterable[str], module_directory: str) -> None:
        self._source_paths = set(source_paths)
        # Each package's directory with a slash, and the directory from which it is imported.
        self._roots = {f"{path}/": os.path.dirname(path) for path in self._source_paths}
        self._roots[f"{module_directory}/"] = module_directory
        self._imported_names: set[str] = set()
        # By stage index and module name: the paths that have not been reported.
        self._opened_paths: dict[tuple[int, str], str] = {}

    def __bool__(self) -> bool:
        return bool(self._opened_paths)

    def add_imports(self, module_names: Iterable[str]) -> None:
        self._imported_names.update(module_names)

    def add_file(self, stage_index: int, path: str, *, is_observed: bool) -> bool:
        """Return whether `path` is such a file."""
        if not path.endswith(".py"):
            return False
        for prefix, root in self._roots.items():
            if path.startswith(prefix):
                name = path[len(root) :].removesuffix(".py").removesuffix("/__init__")
                if is_observed:
                    self._opened_paths[stage_index, name.strip("/").replace("/", ".")] = path
                return True
        return path in self._source_paths

    def take_paths(self) -> dict[tuple[int, str], str]:
        """Omit the imported modules, which `torch.compile` and a process pool read again."""
        paths, self._opened_paths = self._opened_paths, {}
        return {key: path for key, path in paths.items() if key[1] not in self._imported_names}


def describe_sources(paths: dict[tuple[int, str], str]) -> list[Observation]:
    """Return an observation of the syntax of each of `SourceFiles.take_paths`. It blocks."""
    observations = []
    for (stage_index, module_name), path in paths.items():
        with suppress(OSError, SyntaxError, ValueError):
            text = ast.unparse(ast.parse(Path(path).read_bytes()))
            digest = hashlib.sha256(text.encode(errors="backslashreplace")).hexdigest()[:32]
            observations.append(describe_code(stage_index, f"the file of {module_name}", digest))
    return observations


def describe_code(stage_index: int, description: str, digest: str) -> Observation:
    return Observation(stage_index, "code", description, description, digest)
