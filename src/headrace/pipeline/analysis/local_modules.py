"""Telling the user's modules from installed ones, and finding their source files."""

import importlib
import os
import re
import site
import sys
from functools import cache
from importlib.machinery import ModuleSpec, SourceFileLoader
from pathlib import Path
from types import FunctionType, ModuleType
from typing import Any

from headrace.protocol.messages.job import REQUIRED_LOCATIONS_NAME


def is_library_class(cls: type) -> bool:
    """Return whether a library defines `cls`, as opposed to building it from the user's code."""
    functions = [member for member in vars(cls).values() if isinstance(member, FunctionType)]
    return is_library_module(cls.__module__) and (
        getattr(sys.modules[cls.__module__], cls.__qualname__, None) is cls
        or all(is_library_module(function.__globals__.get("__name__")) for function in functions)
    )


def is_library_module(name: object) -> bool:
    """Return whether `name` is a loaded module that is installed or built in."""
    module = sys.modules.get(name) if isinstance(name, str) and name != "__main__" else None
    if module is None:
        return False
    if filename := getattr(module, "__file__", None):
        return not filename.endswith(".py") or is_library_path(filename)
    package = module.__name__.rpartition(".")[0]
    locations = list(getattr(module, "__path__", ()))
    return (
        module.__name__.partition(".")[0] in sys.stdlib_module_names
        or is_library_module(package)
        or (bool(locations) and all(map(is_library_path, locations)))
    )


@cache
def is_replaced_module(name: str) -> bool:
    """Return whether this executor imports a job's requirement for the client's module `name`."""
    parts, locations = name.split("."), _list_required_locations()
    for length in range(1, len(parts) + 1) if locations else ():
        module = importlib.import_module(".".join(parts[:length]))
        if filename := getattr(module, "__file__", None):  # A namespace package has none.
            return any(map(Path(filename).resolve().is_relative_to, locations))
    return False


@cache
def _list_required_locations() -> list[Path]:
    paths = (Path(directory, REQUIRED_LOCATIONS_NAME) for directory in sys.path)
    text = next((path.read_bytes() for path in paths if os.access(path, os.R_OK)), b"")
    return [Path(os.fsdecode(item)).resolve() for item in text.split(b"\0") if item]


def find_local_module(namespace: dict[str, Any]) -> ModuleType | None:
    """Return the module of `namespace`, if it is local and executors import it by name."""
    name = namespace.get("__name__")
    module = sys.modules.get(name) if isinstance(name, str) and name != "__main__" else None
    if module is None or vars(module) is not namespace or is_library_module(name):
        return None
    return module if namespace.get("__file__") and is_importable(module) else None


def is_importable(module: ModuleType) -> bool:
    """Return whether an executor can safely get `module` by importing its name."""
    filename = getattr(module, "__file__", None) or ""
    if not filename.endswith(".py") or is_installed(filename):
        return True
    spec = module.__spec__
    return (
        spec is not None
        and isinstance(spec.loader, SourceFileLoader)
        and not getattr(spec, "_initializing", False)
        and _is_on_search_path(filename, spec.name.partition(".")[0], (os.getcwd(), *sys.path))
    )


@cache
def _is_on_search_path(filename: str, top_name: str, _search_path: tuple[str, ...]) -> bool:
    path = Path(filename).resolve()
    return any(path.is_relative_to(root.resolve()) for root in _find_local_paths(top_name))


def _find_local_paths(name: str) -> list[Path]:
    """Return the file or directories of the top-level module `name`, unless it is installed."""
    # `importlib.util.find_spec` would also return modules that were only added to `sys.modules`.
    specs = (finder.find_spec(name, None) for finder in sys.meta_path)
    spec: ModuleSpec | None = next(filter(None, specs), None)
    if spec is None:
        return []
    locations = spec.submodule_search_locations or ([str(spec.origin)] if spec.has_location else [])
    return [Path(location) for location in locations if not is_installed(location)]


def find_local_files(name: str) -> list[tuple[str, Path]]:
    """Return the local modules that importing the dotted `name` executes, with their files."""
    top_name, *parts = name.split(".")
    files = []
    roots = _find_local_paths(top_name) if top_name not in ("", "__main__") else []
    for root in [root for root in roots if not is_library_path(str(root))]:
        for count in range(len(parts) + 1):
            module_name, path = ".".join([top_name, *parts[:count]]), root.joinpath(*parts[:count])
            candidates = [path / "__init__.py", path.with_suffix(".py")]
            files += [(module_name, file) for file in candidates if file.is_file()]
    return files


def list_local_sources(name: str) -> dict[str, Path]:
    """Return the source files of the top-level module `name`, by their path in the archive."""
    sources: dict[str, Path] = {}
    for root in _find_local_paths(name):
        if root.is_file() and root.suffix == ".py":
            sources[f"{name}.py"] = root
        for directory, directory_names, file_names in os.walk(root):
            directory_names[:] = filter(str.isidentifier, directory_names)
            prefix = name + directory.removeprefix(str(root))
            for file_name in file_names:
                suffix = os.path.splitext(file_name)[1]
                if suffix == ".so":
                    # Its sources alone would shadow the complete package on the workers.
                    return {}
                if suffix == ".py" and (path := Path(directory, file_name)).is_file():
                    sources.setdefault(f"{prefix}/{file_name}", path)
    return sources


@cache
def is_installed(location: str) -> bool:
    path = os.path.realpath(location) + os.sep
    return "site-packages" in location.split(os.sep) or path.startswith(_list_install_prefixes())


@cache
def _list_install_prefixes() -> tuple[str, ...]:
    roots = [
        Path(os.__file__).parent,
        Path(__file__).parents[2],
        *map(Path, site.getsitepackages()),
    ]
    return tuple(os.path.realpath(root) + os.sep for root in roots)


@cache
def is_library_path(location: str) -> bool:
    """Return whether `location` is installed, also in a directory of `pip install --target`."""
    path = Path(location)
    return is_installed(location) or any(
        entry.name in _list_distributed_names(entry.parent) for entry in (path, *path.parents)
    )


@cache
def _list_distributed_names(directory: Path) -> frozenset[str]:
    """Return the entries of `directory` that belong to a distribution that is installed in it."""
    if str(directory) not in map(os.path.abspath, sys.path):
        return frozenset()
    records = [path.read_text(errors="replace") for path in directory.glob("*.dist-info/RECORD")]
    return frozenset(re.findall(r"^[^/,]+", "\n".join(records), re.MULTILINE))
