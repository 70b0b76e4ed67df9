"""Serializes user code for executors that cannot see the user's files.

Code reaches an executor in one of three ways:

- Installed modules (the standard library, site-packages, Headrace) are imported by name.
- Local modules that the stages import, directly or not, are sent as sources in a zip archive.
  Each stage carries the variables that it can read in them.
- Code whose module must not or cannot be imported again is pickled by value: the main script, a
  notebook, a pytest module, a module loaded from a path, or one whose import is still running.
"""

import ast
import contextlib
import functools
import inspect
import io
import logging
import os
import pickle
import re
import sys
import threading
import zipfile
import zlib
from collections.abc import Callable, Iterable, Iterator, Mapping
from dataclasses import dataclass
from pathlib import Path
from types import FunctionType, ModuleType
from typing import Any

import zstandard
from msgspec.structs import replace

from headrace.batch.class_state import register_programs
from headrace.errors import ConfigurationError
from headrace.executor.process.child_processes import register_definitions
from headrace.pipeline.analysis.bytecode import list_reads
from headrace.pipeline.analysis.imported_objects import Location
from headrace.pipeline.analysis.local_modules import (
    is_library_class,
    is_library_module,
    list_local_sources,
)
from headrace.pipeline.analysis.object_state import describe_class, get_engine_options
from headrace.pipeline.analysis.source_file import find_definition
from headrace.pipeline.analysis.stage_effects import StageEffects
from headrace.pipeline.executed_code import enable_code_digests, list_references
from headrace.pipeline.functions import restore_script
from headrace.pipeline.library_settings import (
    apply_settings,
    copy_to_thread,
    ignore_changed_settings,
    read_settings,
    undo_import_changes,
)
from headrace.pipeline.module_state import Variable, load_program
from headrace.pipeline.packaging.capture import Capture
from headrace.pipeline.packaging.pickler import CodePickler
from headrace.pipeline.pinned_sources import load_with_sources
from headrace.protocol.messages.job import SCRIPT_MODULE_NAMES, StageSpec, compute_name_checksum
from headrace.units import MIB, format_size

MAX_SOURCE_BYTES = 64 * MIB

# Variables are sent until the stages have this size, which leaves room for the rest of a job.
_MAX_STAGE_BYTES = 200 * MIB
# The limit for a class of the script that only a pickle file may refer to.
_MAX_DEFINITION_BYTES = MIB
_THREAD_PATTERN = re.compile(r"Thread(Pool(Executor)?)?|imap(_unordered)?")
_THREAD_BOUND_PATTERN = re.compile(r"sqlite3|SIGALRM|main_thread|sync_playwright")
_IMPORT_PATTERN = re.compile(r"\bfrom[ \t]+([\w.]+)[ \t]+import\b|\bimport[ \t]+([\w., \t]+)")

_stage_effects = StageEffects[Location, Variable](lambda variable: variable.digest)


@dataclass
class _DeferredCall:
    """Unpickles as `function(*arguments)`. The arguments are unpickled in order."""

    function: Any
    arguments: tuple[Any, ...]

    def __reduce__(self) -> tuple[Any, ...]:
        return self.function, self.arguments


class _PickledDefinitions:
    """Unpickles as the user's functions and classes that precede it in the pickle."""


class _StagePickler(CodePickler):
    """Refers to an object that a local module holds too, which a copy would turn into two."""

    def __init__(self, module_names: set[str], capture: Capture) -> None:
        self._locations = capture.locate_objects()
        super().__init__(module_names, imported_modules=capture.modules)

    def persistent_id(self, value: object) -> Location | None:
        return self._locations.get(id(value))

    def reducer_override(self, value: object) -> Any:
        if type(value) is not _PickledDefinitions:
            return super().reducer_override(value)
        definitions = [item for item in self.definitions if not isinstance(item, ModuleType)]
        return list, ([item for item in definitions if not is_library_module(item.__module__)],)


class CodePackager:
    """Pickles stages, and archives the local modules that they need."""

    def __init__(self, item_classes: Iterable[type] = ()) -> None:
        # By stage name: the names and strings in its code, and the columns that its options name.
        self._code_names: dict[str, set[str]] = {}
        self._column_names: dict[str, set[str]] = {}
        self._module_names: set[str] = set()
        self._free_bytes = _MAX_STAGE_BYTES
        self._class_pickles: dict[object, bytes] = {}
        # By such a pickle.
        self._class_digests: dict[bytes, str] = {}
        self._variable_programs: dict[type, bytes] = {}
        # The definitions of the items and of earlier stages, to which rows may refer, by their ids.
        self._row_definitions: dict[int, object] = {id(cls): cls for cls in item_classes}

    def pickle_stage(self, stage_name: str, factory: object) -> bytes:
        """Return a pickle that restores the client's state, and then gives `factory`."""
        with _report_pickling_error(stage_name):
            capture = Capture(factory, self._module_names, self._free_bytes)
            root = _add_process_state(stage_name, factory)
            if programs := self._package_row_classes(capture):
                root = _DeferredCall(register_programs, (root, programs))
            script = self._package_script(capture)
            digests = {
                name: self._class_digests[data]
                for name, data in script.items()
                if type(data) is bytes
            }
            if not str(getattr(getattr(factory, "fn", None), "__module__", "")).startswith(
                "headrace."
            ):
                references = list_references((self._row_definitions | capture.definitions).values())
                arguments = (root, digests, capture.reflection_names, references)
                root = _DeferredCall(enable_code_digests, arguments)
            data = self._pickle_program(root, capture, script)
        options = get_engine_options(getattr(factory, "fn", None)) or {}
        columns = {value for name, value in options.items() if name.endswith("_column")}
        if column := options.get("checksum_column"):
            columns.add(f"checksum_column={column}")  # `build_stored_input` keeps its values.
        self._code_names[stage_name], self._column_names[stage_name] = capture.names, columns
        self._row_definitions |= capture.definitions
        if isinstance(stage_class := getattr(factory, "fn", None), type):
            self._variable_programs[stage_class] = b""  # It may read a large model.
        self._free_bytes -= len(data)
        return data

    def has_thread_conflict(self, stage_name: str, earlier_names: list[str]) -> bool:
        """Return whether a stage uses threads, after one that is bound to its thread."""
        earlier = (name for key in earlier_names for name in self._code_names.get(key, ()))
        uses_threads = any(map(_THREAD_PATTERN.fullmatch, self._code_names.get(stage_name, ())))
        return uses_threads and any(map(_THREAD_BOUND_PATTERN.fullmatch, earlier))

    def list_name_checksums(self, stage_names: Iterable[str]) -> list[int]:
        """Return the `TableSpec.name_checksums` of a table with these stages."""
        keys = self._code_names.keys() & stage_names
        names = (name for key in keys for name in self._code_names[key] | self._column_names[key])
        return sorted(set(map(compute_name_checksum, names)))

    def build_archive(self) -> bytes:
        """Return a zip archive of the local modules, or b"" if the stages import none."""
        sources, file = self._sources, io.BytesIO()
        with zipfile.ZipFile(file, "w") as archive:
            for archive_path, (_, source) in sorted(sources.items()):
                info = zipfile.ZipInfo(archive_path)
                archive.writestr(info, source, zipfile.ZIP_DEFLATED, compresslevel=1)
        return file.getvalue() if sources else b""

    def pin_sources(self, stages: list[StageSpec]) -> list[StageSpec]:
        """Return `stages` for executors that import local modules in place, despite edits."""
        try:
            sources = self._sources
        except ConfigurationError:  # So much source is a library.
            return stages
        names = {name.partition("/")[0].removesuffix(".py") for name in sources}
        texts = {os.path.realpath(path): zlib.compress(text, 1) for path, text in sources.values()}
        if not 0 < len(stages) * sum(map(len, texts.values())) <= self._free_bytes:
            return stages
        calls = [_DeferredCall(load_with_sources, (names, texts, s.factory)) for s in stages]
        return [
            replace(stage, factory=stage.factory and pickle.dumps(call))
            for stage, call in zip(stages, calls, strict=True)
        ]

    def list_source_paths(self) -> tuple[str, ...]:
        """Return the client's files, and package directories, whose code the job contains."""
        functions = [f for f in self._row_definitions.values() if isinstance(f, FunctionType)]
        paths = {f.__code__.co_filename for f in functions if not is_library_module(f.__module__)}
        with contextlib.suppress(ConfigurationError):  # Nothing is sent then.
            for archive_path, (path, _) in self._sources.items():
                paths.add(str(path).rsplit("/", archive_path.count("/"))[0])
        return tuple(sorted(map(os.path.abspath, paths)))

    @functools.cached_property
    def _sources(self) -> dict[str, tuple[Path, bytes]]:
        """The path and text of each local source file, by its path in the archive."""
        sources: dict[str, tuple[Path, bytes]] = {}
        size_bytes = 0
        pending_names = sorted(self._module_names)
        visited_names = {"", "__main__"}
        while pending_names:
            name = pending_names.pop().partition(".")[0]
            if name in visited_names:
                continue
            visited_names.add(name)
            for archive_path, path in list_local_sources(name).items():
                sources[archive_path] = path, (source := path.read_bytes())
                pending_names += _find_imported_names(source)
                size_bytes += len(source)
                if size_bytes > MAX_SOURCE_BYTES:
                    raise ConfigurationError(
                        f"with module {name!r}, the local source files exceed "
                        f"{format_size(MAX_SOURCE_BYTES)}; install it on the client and the workers"
                    )
        return sources

    def _pickle_program(self, root: object, capture: Capture, script: dict[str, object]) -> bytes:
        variables = _compress_variables(_stage_effects.restore_originals(capture.variables))
        call = _DeferredCall(restore_script, (root, script, _get_log_levels()))
        pickler = _StagePickler(self._module_names, capture)
        if not capture.variables:  # Executors then need not import the code that restores them.
            return pickler.pickle_value(_preserve_settings(call))
        call = _DeferredCall(load_program, (variables, pickler.pickle_value(call)))
        return pickle.dumps(_preserve_settings(call))

    def _package_row_classes(self, capture: Capture) -> dict[tuple[str, str], bytes]:
        """Return programs that restore what the methods of a row's object read, by its class.

        Only a row shows that the stage needs one, so an executor loads it on demand.
        """
        programs = {}
        for key, cls in self._row_definitions.items():
            if (
                isinstance(cls, type)
                and key not in capture.definitions
                and not is_library_class(cls)
            ):
                if cls not in self._variable_programs:
                    self._variable_programs[cls] = self._pickle_variables(cls)
                if program := self._variable_programs[cls]:
                    programs[cls.__module__, cls.__qualname__] = program
        return programs

    def _pickle_variables(self, cls: type) -> bytes:
        capture = Capture(cls, self._module_names, _MAX_DEFINITION_BYTES)
        return self._pickle_program(None, capture, {}) if capture.variables else b""

    def _package_script(self, capture: Capture) -> dict[str, object]:
        """Return what a pickle file may refer to: the script's classes, and the stage's functions.

        A class that the stage does not refer to is a pickle, which an executor loads on demand.
        """
        namespaces = {
            function.__globals__.get("__name__"): function.__globals__
            for function in capture.definitions.values()
            if isinstance(function, FunctionType)
        }
        if all(map(is_library_module, namespaces)):
            return {}
        scripts = filter(None, map(namespaces.get, SCRIPT_MODULE_NAMES))
        definitions: dict[str, object] = {}
        for name, value in list(next(scripts, vars(sys.modules["__main__"])).items()):
            if isinstance(value, type | FunctionType) and value.__module__ in SCRIPT_MODULE_NAMES:
                is_reached = id(value) in capture.definitions
                definitions[name] = value if is_reached else self._pickle_class(value)
        return definitions

    def _pickle_class(self, cls: object) -> bytes | None:
        """Pickle a class that the stage does not refer to, unless it may hold a secret."""
        # It imports numpy, which a client that only watches jobs does not need.
        from headrace.pipeline.fingerprint.state_walker import compute_class_digest

        if isinstance(cls, type) and cls not in self._class_pickles:
            with contextlib.suppress(Exception):  # A pickle that needs it reports its name.
                CodePickler(set(), _MAX_DEFINITION_BYTES).pickle_value(cls)  # It checks the size.
                capture = Capture(cls, set(), _MAX_DEFINITION_BYTES)
                if id(cls) in self._row_definitions or not _has_data(capture.definitions.values()):
                    capture = Capture(cls, self._module_names, _MAX_DEFINITION_BYTES)
                    data = self._pickle_program(cls, capture, {})
                    self._class_digests[data] = compute_class_digest(cls)
                    self._class_pickles[cls] = data
        return self._class_pickles.get(cls)


@contextlib.contextmanager
def record_stage_effects() -> Iterator[Callable[[str, object], bytes]]:
    """Yield a pickler of stages for this process. Later jobs ignore what they do in this block."""
    originals: list[tuple[object, dict[Location, Variable]]] = []

    def pickle_stage(stage_name: str, factory: object) -> bytes:
        with _report_pickling_error(stage_name):
            capture = Capture(factory, set(), _MAX_STAGE_BYTES)
            originals.append((factory, _stage_effects.restore_originals(capture.variables)))
            root = _DeferredCall(register_definitions, (factory, _PickledDefinitions(), stage_name))
            data = _StagePickler(set(), capture).pickle_value(root)
            state = (
                os.getpid(),
                threading.get_ident(),
                _compress_variables(capture.variables),
                read_settings(),
            )
            return pickle.dumps(_DeferredCall(_load_client_program, (data, *state)))

    try:
        with ignore_changed_settings():
            yield pickle_stage
    finally:
        for factory, variables in originals:
            for location, variable in Capture(factory, set(), _MAX_STAGE_BYTES).variables.items():
                _stage_effects.record_change(location, variables.get(location), variable)


def _load_client_program(
    data: bytes,
    client_pid: int,
    client_thread_id: int,
    variables: dict[Location, Variable],
    settings: dict[str, object],
) -> Any:
    """The client has `variables` and `settings` already, unlike a process that its stage starts."""
    if os.getpid() != client_pid:
        return apply_settings(load_program(variables, data), settings)
    if threading.get_ident() != client_thread_id:  # That of an async stage.
        copy_to_thread(settings)
    return load_program({}, data)


def _add_process_state(stage_name: str, factory: object) -> _DeferredCall:
    call = _DeferredCall(register_definitions, (factory, _PickledDefinitions(), stage_name))
    return _DeferredCall(apply_settings, (call, read_settings()))


def _preserve_settings(call: _DeferredCall) -> _DeferredCall:
    """Arguments are unpickled in order, so the first one precedes the imports of `call`."""
    earlier_values = _DeferredCall(read_settings, ())
    return _DeferredCall(undo_import_changes, (earlier_values, call, read_settings()))


def _compress_variables(variables: dict[Location, Variable]) -> dict[Location, Variable]:
    return {
        location: item._replace(data=item.data and zstandard.compress(item.data, level=1))
        for location, item in variables.items()
    }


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


def _has_data(definitions: Iterable[object]) -> bool:
    """Return whether the user's code in `definitions` holds or reads more than code and numbers."""
    values: list[object] = []
    for item in definitions:
        if isinstance(item, type) and not is_library_class(item):
            values += describe_class(item).values()
        elif type(item) is FunctionType and not is_library_module(item.__module__):
            if _has_text(item):
                return True
            values += [*(item.__defaults__ or ()), *(item.__kwdefaults__ or {}).values()]
            # The first variable of a read is pickled whole, unless it is a module.
            values += [scope.get(name) for read in list_reads(item) for scope, name in read.path]
    harmless_types = int | float | type | ModuleType | property | None
    return not all(isinstance(v, harmless_types) or inspect.isroutine(v) for v in values)


def _has_text(function: FunctionType) -> bool:
    """Return whether the code of `function` may have a string or bytes, other than a docstring."""
    if not (definition := find_definition(function.__code__, is_exact=True)):
        return True
    nodes = list(ast.walk(definition))
    docstrings = {node.value for node in nodes if isinstance(node, ast.Expr)}
    constants = (
        node for node in nodes if isinstance(node, ast.Constant) and node not in docstrings
    )
    return any(isinstance(node.value, str | bytes) for node in constants)


def _get_log_levels() -> Mapping[str, int]:
    """Return the level of each logger that has one, except the root logger's default."""
    loggers = [
        item for item in logging.root.manager.loggerDict.copy().items() if item[0] != "headrace"
    ]
    levels = {name: level for name, logger in loggers if (level := getattr(logger, "level", 0))}
    return levels if logging.root.level == logging.WARNING else levels | {"": logging.root.level}


def _find_imported_names(source: bytes) -> list[str]:
    """Return a superset of the names in the import statements of `source`."""
    lines = [line for line in source.split(b"\n") if b"import" in line]
    matches = _IMPORT_PATTERN.finditer(b"\n".join(lines).decode(errors="replace"))
    clauses = (clause for match in matches for clause in (match[1] or match[2]).split(","))
    return [clause.split()[0] for clause in clauses if clause.strip()]
