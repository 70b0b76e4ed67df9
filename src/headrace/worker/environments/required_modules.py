"""The modules of a job's requirements, which precede its local modules. All functions block."""

import json
import os
import re
import sys
from collections.abc import Collection, Iterable
from importlib import metadata
from pathlib import PurePosixPath
from urllib.parse import unquote, urlsplit

ModuleName = tuple[str, ...]

_REQUIREMENT_PATTERN = re.compile(r"\s*([A-Za-z0-9][\w.-]*)\s*(?:\[([^\]]*)\])?")
_EXTRA_PATTERN = re.compile(r"""extra\s*==\s*["']([^"']+)""")


def find_required_modules(
    requirements: str, job_paths: list[str], source_paths: Iterable[str] = ()
) -> dict[ModuleName, str]:
    """Return the location of each outermost module or package of the requirements.

    A package counts whether it is in `job_paths` or the worker had it, so all workers agree. An
    editable one counts only if `source_paths` has another checkout of it.
    """
    locations = {}
    sent_paths = [PurePosixPath(os.path.realpath(path)) for path in source_paths]
    for distribution in _list_distributions(requirements, job_paths):
        for file in distribution.files or ():
            if file.suffix in (".py", ".so"):
                locations[_get_module_name(file)] = str(distribution.locate_file(file))
        origin = json.loads(distribution.read_text("direct_url.json") or "{}")
        if origin.get("dir_info", {}).get("editable"):
            project = os.path.realpath(unquote(urlsplit(origin["url"]).path))
            other_names = {path.stem for path in sent_paths if not path.is_relative_to(project)}
            names = distribution.read_text("top_level.txt") or re.sub(
                "[-.]", "_", distribution.name
            )
            locations |= {(name,): project for name in other_names.intersection(names.split())}
    return {
        name: location
        for name, location in locations.items()
        if not any(prefix in locations for prefix in _list_prefixes(name[:-1]))
    }


def omit_required_modules(paths: list[str], required_names: Collection[ModuleName]) -> list[str]:
    """Return those `paths` of a module archive that would shadow none of `required_names`."""
    return [
        path
        for path in paths
        if not any(
            name in required_names for name in _list_prefixes(_get_module_name(PurePosixPath(path)))
        )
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


def _get_module_name(path: PurePosixPath) -> ModuleName:
    stem = path.name.partition(".")[0]
    return path.parent.parts if stem == "__init__" else (*path.parent.parts, stem)


def _list_prefixes(name: ModuleName) -> Iterable[ModuleName]:
    return (name[:length] for length in range(1, len(name) + 1))
