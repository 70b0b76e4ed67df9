"""Serializes user code for executors that cannot see the user's files.

Code reaches an executor in one of three ways:

- Installed modules (the standard library, site-packages, Headrace) are imported by name.
- Local modules that the stages import, directly or not, are sent as sources in a zip archive.
- Code whose module must not or cannot be imported again is pickled by value: the main script, a
  notebook, a pytest module, a module loaded from a path, or one whose import is still running.
"""

import contextlib
import dis
import functools
import io
import re
import sys
import threading
import zipfile
from types import CodeType, FunctionType, ModuleType
from typing import Any

import cloudpickle

from headrace.errors import ConfigurationError
from headrace.pipeline.functions import restore_cache, restore_code
from headrace.pipeline.local_modules import is_importable, list_local_sources
from headrace.units import MIB, format_size

MAX_SOURCE_BYTES = 64 * MIB

_IMPORT_PATTERN = re.compile(r"\bfrom[ \t]+([\w.]+)[ \t]+import\b|\bimport[ \t]+([\w., \t]+)")
_CACHED_FUNCTION_TYPE: Any = type(functools.cache(len))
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
            for archive_path, path in list_local_sources(name).items():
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
        if type(value) is functools.cached_property:  # In Python 3.11, it holds a lock.
            return type(value), (value.func,), {"attrname": value.attrname}
        if isinstance(value, ModuleType):
            self._record_module(value.__name__)
        elif isinstance(value, type | FunctionType) or hasattr(value, "cache_info"):
            self._record_module(value.__module__)
            if isinstance(value, _CACHED_FUNCTION_TYPE) and self._is_sent_by_value(value):
                return restore_cache, (value.__wrapped__, value.cache_parameters())
        return super().reducer_override(value)

    def _is_sent_by_value(self, function: Any) -> bool:
        """Return whether an executor cannot look `function` up by its name, as pickle expects."""
        name = function.__module__
        is_imported = name != "__main__" and name in self._module_names
        return not is_imported or "<locals>" in function.__qualname__

    def _record_module(self, name: str) -> None:
        module = sys.modules.get(name)
        if module is None or name in cloudpickle.list_registry_pickle_by_value():
            return
        if is_importable(module):
            self._module_names.add(name)
        else:
            cloudpickle.register_pickle_by_value(module)
            self._registrations.callback(cloudpickle.unregister_pickle_by_value, module)


def _find_imported_names(source: bytes) -> list[str]:
    """Return a superset of the names in the import statements of `source`."""
    matches = _IMPORT_PATTERN.finditer(source.decode(errors="replace"))
    clauses = (clause for match in matches for clause in (match[1] or match[2]).split(","))
    return [clause.split()[0] for clause in clauses if clause.strip()]
