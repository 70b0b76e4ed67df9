"""Serializes user code for executors that cannot see the user's files.

Code reaches an executor in one of three ways:

- Installed modules (the standard library, site-packages, Headrace) are imported by name.
- Local modules that the stages import, directly or not, are sent as sources in a zip archive.
  Each stage carries the variables that it can read in them.
- Code whose module must not or cannot be imported again is pickled by value: the main script, a
  notebook, a pytest module, a module loaded from a path, or one whose import is still running.
"""

import contextlib
import io
import logging
import os
import pickle
import re
import sys
import zipfile
from collections.abc import Iterator, Mapping
from dataclasses import dataclass
from types import FunctionType
from typing import Any

from headrace.errors import ConfigurationError
from headrace.pipeline.capture import VariableCollector
from headrace.pipeline.environment import (
    ACCESSOR_NAMES,
    check_environment,
    hash_variables,
    list_changed_variables,
)
from headrace.pipeline.functions import restore_script
from headrace.pipeline.imported_objects import Location
from headrace.pipeline.local_modules import list_local_sources
from headrace.pipeline.module_state import Variable, restore_variables
from headrace.pipeline.pickler import CodePickler
from headrace.protocol.job import SCRIPT_MODULE_NAMES
from headrace.units import MIB, format_size

MAX_SOURCE_BYTES = 64 * MIB

# Variables are sent until the stages have this size, which leaves room for the rest of a job.
_MAX_STAGE_BYTES = 200 * MIB
# The limit for a class or function of the script that only a pickle file may refer to.
_MAX_DEFINITION_BYTES = MIB
_IMPORT_PATTERN = re.compile(r"\bfrom[ \t]+([\w.]+)[ \t]+import\b|\bimport[ \t]+([\w., \t]+)")
# A script's function that no stage refers to is sent only if it uses at most this many functions,
# classes and modules. `main` reaches the whole program, whose analysis takes seconds.
_MAX_REACHED_DEFINITIONS = 32
# As in `pickle.loads`, `torch.load` and `pandas.read_pickle`.
_UNPICKLING_PATTERN = re.compile(r"^load|[pP]ickle")

# For each variable that a stage changed in this process: its digest afterwards, and its old state.
_stage_effects: dict[Location, tuple[str, Variable | None]] = {}
# The environment variables that a stage has set in this process, with their values.
_stage_environment: set[tuple[str, str | None]] = set()


@dataclass
class _DeferredCall:
    """Unpickles as `function(*arguments)`. The arguments are unpickled in order."""

    function: Any
    arguments: tuple[Any, ...]

    def __reduce__(self) -> tuple[Any, ...]:
        return self.function, self.arguments


class CodePackager:
    """Pickles stages, and archives the local modules that they need."""

    def __init__(self) -> None:
        self._module_names: set[str] = set()
        self._free_bytes = _MAX_STAGE_BYTES

    def pickle_stage(self, stage_name: str, factory: object) -> bytes:
        """Return a pickle that restores the client's state, and then gives `factory`."""
        with _report_pickling_error(stage_name):
            collector, variables = self._collect_variables(factory, self._free_bytes)
            definitions = self._package_script(collector)
            restoration: list[object] = [_DeferredCall(restore_variables, (variables,))]
            if names := _list_environment_reads(collector, factory, variables):
                # Unpickling `factory` imports its modules, which may set some of them.
                digests = hash_variables(names)
                restoration += [factory, _DeferredCall(check_environment, (digests,))]
            call = _DeferredCall(
                restore_script, (restoration, factory, definitions, _get_log_levels())
            )
            data = CodePickler(self._module_names).pickle_value(call)
        self._free_bytes -= len(data)
        return data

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

    def _collect_variables(
        self,
        root: object,
        free_bytes: int,
        max_root_bytes: int = sys.maxsize,
        max_definition_count: int = sys.maxsize,
    ) -> tuple[VariableCollector, list[Variable]]:
        pickler = CodePickler(self._module_names, max_root_bytes)
        collector = VariableCollector(
            self._module_names, free_bytes - len(pickler.pickle_value(root))
        )
        variables = collector.collect_variables(pickler.definitions, max_definition_count)
        return collector, _undo_stage_effects(variables)

    def _package_script(self, collector: VariableCollector) -> dict[str, object]:
        """Return the script's classes and functions, if the stage may load a pickle of them.

        Those that the stage does not refer to are pickles, which an executor loads on demand.
        """
        if not _may_load_pickle(collector):
            return {}
        namespaces = [getattr(value, "__globals__", {}) for value in collector.definitions.values()]
        scripts = (
            n for n in namespaces if type(n) is dict and n.get("__name__") in SCRIPT_MODULE_NAMES
        )
        definitions: dict[str, object] = {}
        for name, value in list(next(scripts, vars(sys.modules["__main__"])).items()):
            if (
                not isinstance(value, type | FunctionType)
                or value.__module__ not in SCRIPT_MODULE_NAMES
            ):
                continue
            if id(value) in collector.definitions:
                definitions[name] = value
                continue
            max_count = sys.maxsize if isinstance(value, type) else _MAX_REACHED_DEFINITIONS
            with contextlib.suppress(Exception):  # A pickle that needs it reports its name.
                _, variables = self._collect_variables(
                    value, _MAX_DEFINITION_BYTES, _MAX_DEFINITION_BYTES, max_count
                )
                restoration = _DeferredCall(restore_variables, (variables,))
                call = _DeferredCall(restore_script, (restoration, value, {}, {}))
                definitions[name] = CodePickler(self._module_names).pickle_value(call)
        return definitions


def _may_load_pickle(collector: VariableCollector) -> bool:
    """A name such as `load_model` does not count if it is the user's own, whose code is seen."""
    own_names: set[str] = set()
    for value in collector.definitions.values():
        if isinstance(value, type):
            own_names.update(vars(value), getattr(value, "__dataclass_fields__", ()))
        elif isinstance(value, FunctionType):
            own_names.add(value.__name__)
    names = collector.names - {name for name in own_names if name.startswith("load_")}
    return any(_UNPICKLING_PATTERN.search(str(name)) for name in names)


def pickle_inline_stage(stage_name: str, factory: object) -> bytes:
    """Return a pickle of `factory` for this process, which already has the client's state."""
    with _report_pickling_error(stage_name):
        return CodePickler(set()).pickle_value(factory)


@contextlib.contextmanager
def record_stage_effects(factories: object) -> Iterator[None]:
    """Keep what `factories` change in local modules inside this block out of later jobs."""
    pickler = CodePickler(set())
    pickler.pickle_value(factories)

    def collect_variables() -> list[Variable]:
        return VariableCollector(set(), _MAX_STAGE_BYTES).collect_variables(pickler.definitions)

    previous = {
        variable.location: variable for variable in _undo_stage_effects(collect_variables())
    }
    previous_environment = set(os.environ.items())
    try:
        yield
    finally:
        _stage_environment.update(set(os.environ.items()) - previous_environment)
        for variable in collect_variables():
            original = previous.get(variable.location)
            if original is None or original.digest != variable.digest:
                _stage_effects[variable.location] = (variable.digest, original)


def _list_environment_reads(
    collector: VariableCollector, factory: object, variables: list[Variable]
) -> list[str]:
    """Return the environment variables that the script has changed, and that the stage names."""
    if ACCESSOR_NAMES.isdisjoint(collector.names):
        return []
    pickles = [CodePickler(set()).pickle_value(factory), *(item.data for item in variables)]

    def is_named(name: str) -> bool:
        # In a pickle, a short string follows its opcode and its length.
        text = pickle.SHORT_BINUNICODE + bytes([len(name) % 256]) + os.fsencode(name)
        return name in collector.names or any(text in data for data in pickles)

    names = list_changed_variables() - collector.assigned_environment
    return sorted(
        n for n in names if (n, os.environ.get(n)) not in _stage_environment and is_named(n)
    )


def _undo_stage_effects(variables: list[Variable]) -> list[Variable]:
    originals = []
    for variable in variables:
        digest, original = _stage_effects.get(variable.location, (None, None))
        if digest != variable.digest:
            _stage_effects.pop(variable.location, None)  # The script has changed it since.
        originals.append(original if digest == variable.digest else variable)
    return list(filter(None, originals))


@contextlib.contextmanager
def _report_pickling_error(stage_name: str) -> Iterator[None]:
    try:
        yield
    except Exception as error:
        raise ConfigurationError(
            f"stage {stage_name!r} cannot be sent to workers: {error}. Create locks, files, "
            "connections and models in the constructor of a stage class, not in a variable "
            "that the function refers to."
        ) from error


def _get_log_levels() -> Mapping[str, int]:
    """Return the level of each logger that has one, except the root logger's default."""
    loggers = [
        item for item in logging.root.manager.loggerDict.copy().items() if item[0] != "headrace"
    ]
    levels = {name: level for name, logger in loggers if (level := getattr(logger, "level", 0))}
    return levels if logging.root.level == logging.WARNING else levels | {"": logging.root.level}


def _find_imported_names(source: bytes) -> list[str]:
    """Return a superset of the names in the import statements of `source`."""
    matches = _IMPORT_PATTERN.finditer(source.decode(errors="replace"))
    clauses = (clause for match in matches for clause in (match[1] or match[2]).split(","))
    return [clause.split()[0] for clause in clauses if clause.strip()]
