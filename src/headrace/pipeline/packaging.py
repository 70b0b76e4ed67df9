"""Serializes user code for executors that cannot see the user's files.

Code reaches an executor in one of three ways:

- Installed modules (the standard library, site-packages, Headrace) are imported by name.
- Local modules that the stages import, directly or not, are sent as sources in a zip archive.
- Code whose module must not or cannot be imported again is pickled by value: the main script, a
  notebook, a pytest module, a module loaded from a path, or one whose import is still running.
"""

import contextlib
import dis
import io
import re
import site
import sys
import sysconfig
import threading
import zipfile
from functools import cache
from importlib.machinery import ModuleSpec, SourceFileLoader
from pathlib import Path
from types import CodeType, FunctionType, ModuleType
from typing import Any

import cloudpickle

from headrace.errors import ConfigurationError
from headrace.pipeline.functions import restore_code
from headrace.units import MIB, format_size

MAX_SOURCE_BYTES = 64 * MIB

_IMPORT_PATTERN = re.compile(r"\bfrom[ \t]+([\w.]+)[ \t]+import\b|\bimport[ \t]+([\w., \t]+)")
# cloudpickle keeps the modules that it pickles by value in a global registry.
_REGISTRY_LOCK = threading.Lock()


class CodePackager:
    """Pickles stages, and archives the local modules that they need."""

    def __init__(self) -> None:
        self._module_names: set[str] = set()

    def pickle_stage(self, stage_name: str, factory: object) -> bytes:
        """Return the pickle of `factory`, or raise `ConfigurationError`."""
        file = io.BytesIO()
        try:
            with _REGISTRY_LOCK, contextlib.ExitStack() as registrations:
                _RecordingPickler(file, self._module_names, registrations).dump(factory)
        except Exception as error:
            raise ConfigurationError(
                f"stage {stage_name!r} cannot be sent to workers: {error}. Create locks, files, "
                "connections and models in the constructor of a stage class, not in a variable "
                "that the function refers to."
            ) from error
        return file.getvalue()

    def build_archive(self) -> bytes:
        """Return a zip archive of the local modules, or b"" if the stages import none."""
        sources: dict[str, bytes] = {}
        size_bytes = 0
        pending_names = sorted(self._module_names)
        visited_names = {"", "__main__"}
        while pending_names:
            name = pending_names.pop().partition(".")[0]
            if name in visited_names:
                continue
            visited_names.add(name)
            for archive_path, path in _list_local_sources(name).items():
                sources[archive_path] = source = path.read_bytes()
                pending_names += _find_imported_names(source)
                size_bytes += len(source)
                if size_bytes > MAX_SOURCE_BYTES:
                    raise ConfigurationError(
                        f"with module {name!r}, the local source files exceed "
                        f"{format_size(MAX_SOURCE_BYTES)}; install it on the client and the workers"
                    )
        file = io.BytesIO()
        with zipfile.ZipFile(file, "w") as archive:
            for archive_path, source in sorted(sources.items()):
                archive.writestr(zipfile.ZipInfo(archive_path), source, zipfile.ZIP_DEFLATED)
        return file.getvalue() if sources else b""


class _RecordingPickler(cloudpickle.Pickler):  # type: ignore[misc]
    """Adds to `module_names` each module that loading or running the pickled code imports."""

    def __init__(
        self, file: io.BytesIO, module_names: set[str], registrations: contextlib.ExitStack
    ) -> None:
        super().__init__(file)
        self._module_names = module_names
        self._registrations = registrations

    def reducer_override(self, value: object) -> Any:
        if isinstance(value, CodeType):
            self._module_names.update(
                instruction.argval
                for instruction in dis.get_instructions(value)
                if instruction.opname == "IMPORT_NAME"
            )
            return restore_code, (value.co_filename, *self.dispatch_table[CodeType](value))
        if isinstance(value, ModuleType):
            self._record_module(value.__name__)
        elif isinstance(value, type | FunctionType) or hasattr(value, "cache_info"):
            self._record_module(value.__module__)
        return super().reducer_override(value)

    def _record_module(self, name: str) -> None:
        module = sys.modules.get(name)
        if module is None or name in cloudpickle.list_registry_pickle_by_value():
            return
        if _is_importable(module):
            self._module_names.add(name)
        else:
            cloudpickle.register_pickle_by_value(module)
            self._registrations.callback(cloudpickle.unregister_pickle_by_value, module)


def _is_importable(module: ModuleType) -> bool:
    """Return whether an executor can safely get `module` by importing its name."""
    filename = getattr(module, "__file__", None) or ""
    if not filename.endswith(".py") or _is_installed(filename):
        return True
    spec = module.__spec__
    return (
        spec is not None
        and isinstance(spec.loader, SourceFileLoader)
        and not getattr(spec, "_initializing", False)
        and any(
            Path(filename).resolve().is_relative_to(path.resolve())
            for path in _find_local_paths(spec.name.partition(".")[0])
        )
    )


def _find_local_paths(name: str) -> list[Path]:
    """Return the file or directories of the top-level module `name`, unless it is installed."""
    # `importlib.util.find_spec` would also return modules that were only added to `sys.modules`.
    specs = (finder.find_spec(name, None) for finder in sys.meta_path)
    spec: ModuleSpec | None = next(filter(None, specs), None)
    if spec is None:
        return []
    locations = spec.submodule_search_locations or ([str(spec.origin)] if spec.has_location else [])
    return [Path(location) for location in locations if not _is_installed(location)]


def _list_local_sources(name: str) -> dict[str, Path]:
    """Return the source files of the top-level module `name`, by their path in the archive."""
    sources: dict[str, Path] = {}
    for root in _find_local_paths(name):
        if root.is_file() and root.suffix == ".py":
            sources[f"{name}.py"] = root
        for path in root.rglob("*.*"):
            relative_path = path.relative_to(root)
            if not all(part.isidentifier() for part in relative_path.parent.parts):
                continue
            if path.suffix == ".so":
                # Its sources alone would shadow the complete package on the workers.
                return {}
            if path.suffix == ".py" and path.is_file():
                sources.setdefault(f"{name}/{relative_path}", path)
    return sources


def _find_imported_names(source: bytes) -> list[str]:
    """Return a superset of the names in the import statements of `source`."""
    matches = _IMPORT_PATTERN.finditer(source.decode(errors="replace"))
    clauses = (clause for match in matches for clause in (match[1] or match[2]).split(","))
    return [clause.split()[0] for clause in clauses if clause.strip()]


@cache
def _is_installed(location: str) -> bool:
    roots = [sysconfig.get_path("stdlib"), *site.getsitepackages(), Path(__file__).parents[1]]
    path = Path(location).resolve()
    return "site-packages" in Path(location).parts or any(
        path.is_relative_to(Path(str(root)).resolve()) for root in roots
    )
