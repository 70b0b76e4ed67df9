"""The modules of a job's requirements, which precede its local modules. All functions block."""

import re
import sys
from collections.abc import Iterable
from importlib import metadata
from pathlib import PurePosixPath

_REQUIREMENT_PATTERN = re.compile(r"\s*([A-Za-z0-9][\w.-]*)\s*(?:\[([^\]]*)\])?")
_EXTRA_PATTERN = re.compile(r"""extra\s*==\s*["']([^"']+)""")


def omit_required_modules(paths: list[str], requirements: str, job_paths: list[str]) -> list[str]:
    """Return those `paths` of a module archive that would shadow no required module.

    A package counts whether it is in `job_paths` or the worker had it, so all workers agree.
    """
    required_names = set()
    for distribution in _list_distributions(requirements, job_paths) if paths else ():
        for file in distribution.files or ():
            if file.suffix in (".py", ".so"):
                required_names.add(_get_module_name(file))
    return [
        path
        for path in paths
        if required_names.isdisjoint(_list_prefixes(_get_module_name(PurePosixPath(path))))
    ]


def _list_distributions(requirements: str, job_paths: list[str]) -> list[metadata.Distribution]:
    """Return the distributions that `requirements` need, directly or not."""
    lines = [*requirements.splitlines(), *(d.name for d in metadata.distributions(path=job_paths))]
    search_path = [*job_paths, *sys.path]
    distributions, visited_lines = [], set()
    while lines:
        if not (match := _REQUIREMENT_PATTERN.match(lines.pop())) or match[0] in visited_lines:
            continue
        visited_lines.add(match[0])
        extras = {extra.strip() for extra in (match[2] or "").split(",")}
        candidates = metadata.distributions(name=match[1], path=search_path)
        # The `.egg-info` of a checkout has no RECORD.
        if distribution := next((d for d in candidates if d.read_text("RECORD")), None):
            distributions.append(distribution)
            for line in distribution.requires or ():
                if not (names := _EXTRA_PATTERN.findall(line)) or extras.intersection(names):
                    lines.append(line)
    return distributions


def _get_module_name(path: PurePosixPath) -> tuple[str, ...]:
    stem = path.name.partition(".")[0]
    return path.parent.parts if stem == "__init__" else (*path.parent.parts, stem)


def _list_prefixes(name: tuple[str, ...]) -> Iterable[tuple[str, ...]]:
    return (name[:length] for length in range(1, len(name) + 1))
