"""Finds the code that a stage reaches by a name in its data, which no fingerprint can follow."""

import builtins
import contextlib
import functools
import importlib.util
import opcode
import sys
from collections.abc import Callable, Iterable, Iterator
from itertools import accumulate
from types import CodeType, FrameType, FunctionType, ModuleType
from typing import Any

# A module, and one of its variables, with any attributes, or "" for all.
Reference = tuple[str, str]
# Given new references and the names of new modules, it returns digests by their description.
CodeDigester = Callable[[Iterable[Reference], Iterable[str]], dict[str, str]]

# These load the stages and the rows, which the fingerprint covers.
_ENGINE_PACKAGES = ("headrace", "cloudpickle")
_CACHE_TYPE: type = type(functools.cache(len))
# A comprehension has a code object too, which no stage keeps.
_COMPREHENSION_NAMES = ("<listcomp>", "<setcomp>", "<dictcomp>", "<genexpr>")

_import_function = builtins.__import__
_digester: CodeDigester | None = None
_is_local_module: Callable[[str], bool] | None = None
# False in a client, which constructs stages for `take`.
_is_observing = False
_known_references: set[Reference] = set()
_new_references: list[Reference] = []
_new_digests: dict[str, str] = {}
# The definitions that the code of this executor's stages names. Their fingerprints cover them.
_named_references: set[Reference] = set()
# The other local definitions, by top-level name and id, and the reference count of each at the
# latest check.
_definitions: dict[tuple[Reference, int], object] = {}
_reference_counts: list[int] = []


def set_digester(
    digester: CodeDigester,
    is_local_module: Callable[[str], bool],
    named_references: Iterable[Reference],
) -> None:
    global _digester, _is_local_module
    _digester, _is_local_module = digester, is_local_module
    _named_references.update(named_references)


def record_digest(description: str, digest: str) -> None:
    _new_digests[description] = digest


def take_digests(new_module_names: Iterable[str]) -> dict[str, str]:
    """Return the digests of what the stages have reached since the previous call."""
    _record_retained_definitions()
    digests = dict(_new_digests)
    _new_digests.clear()
    if _digester and (_new_references or new_module_names):
        references = [_new_references.pop() for _ in range(len(_new_references))]
        digests |= _digester(references, new_module_names)
    return digests


def observe_references() -> None:
    """Record the classes that pickles name, and the modules that are imported by a string."""
    global _is_observing
    _is_observing = True
    import_module, pickled_module_names = importlib.import_module, set[str]()

    @functools.wraps(import_module)
    def import_and_record(name: str, package: str | None = None) -> ModuleType:
        module = import_module(name, package)
        _add_reference((importlib.util.resolve_name(name, package), ""), sys._getframe(1))
        return module

    def observe_event(event: str, arguments: tuple[Any, ...]) -> None:
        if event == "pickle.find_class":
            module_name, name = map(str, arguments)
            pickled_module_names.update(accumulate(module_name.split("."), "{}.{}".format))
            _add_reference((module_name, name.partition(".")[0]), sys._getframe().f_back)
        elif event == "exec" and (module := sys.modules.get("pydoc")):
            # Its `locate` calls this function. An import from this hook would raise another event.
            vars(module)["__import__"] = _import_and_record
        elif event == "import" and arguments[0] not in pickled_module_names:
            frame = sys._getframe().f_back
            while frame and frame.f_code.co_filename.startswith("<frozen importlib"):
                frame = frame.f_back
            if frame and _is_calling_import(frame):
                _add_reference((arguments[0], ""), frame)

    importlib.import_module = import_and_record
    sys.addaudithook(observe_event)


@contextlib.contextmanager
def watch_definitions() -> Iterator[None]:
    """Record each class and function that gains a reference after the block, which loads a stage.

    An instance refers to its class, so reference counts show what a stage holds, however it was
    found, without a walk of the model.
    """
    _record_retained_definitions()
    yield
    _definitions.clear()
    _definitions.update(_iterate_unnamed_definitions() if _is_observing else ())
    _reference_counts[:] = map(sys.getrefcount, _definitions.values())


def _record_retained_definitions() -> None:
    counts = list(map(sys.getrefcount, _definitions.values()))
    if counts != _reference_counts:
        for key, count, old_count in zip(_definitions, counts, _reference_counts, strict=True):
            if count > old_count:
                _add_reference(key[0], None)
        _reference_counts[:] = counts


def _iterate_unnamed_definitions() -> Iterator[tuple[tuple[Reference, int], object]]:
    """Yield the classes and functions of the loaded local modules."""
    for module_name, module in sys.modules.copy().items():
        is_local = type(module) is ModuleType and _is_local_module and _is_local_module(module_name)
        variables = vars(module) if is_local else {}
        for name, value in variables.copy().items():
            is_definition = issubclass(type(value), (type, FunctionType, _CACHE_TYPE))
            is_own = is_definition and getattr(value, "__module__", None) == module_name
            if is_own and getattr(value, "__name__", None) == name:
                for item in _iterate_nested_definitions(value, module_name, name):
                    yield ((module_name, name), id(item)), item


def _iterate_nested_definitions(value: Any, module_name: str, name: str) -> Iterator[object]:
    """Yield `value`, whose qualified name is `name`, and what a stage can hold without it.

    That is a nested class, a static method, or the code of a closure or of a local class's method.
    """
    if (module_name, name) in _named_references:
        return
    yield value
    function = getattr(value, "__wrapped__", None) if type(value) is _CACHE_TYPE else value
    code = function.__code__ if type(function) is FunctionType else function
    members: list[Any] = []
    if type(code) is CodeType:
        constants = (item for item in code.co_consts if type(item) is CodeType)
        members += (item for item in constants if item.co_name not in _COMPREHENSION_NAMES)
    elif issubclass(type(value), type):
        for member in vars(value).copy().values():
            if type(member) in (staticmethod, classmethod):
                members.append(member.__func__)
            elif issubclass(type(member), type):
                members.append(member)
    for member in members:
        # The code of a library's decorator, or an alias, belongs to another definition.
        if (member_name := get_qualified_name(member)).startswith(f"{name}."):
            yield from _iterate_nested_definitions(member, module_name, member_name)


def get_qualified_name(value: Any) -> str:
    """Return the source name of a class or of code, which `functools.wraps` cannot change."""
    code = value.__code__ if type(value) is FunctionType else value
    if type(code) is CodeType:
        return code.co_qualname
    return str(value.__qualname__) if issubclass(type(value), type) else ""


def observe_import_calls() -> None:
    """Record `__import__` also for a loaded module, which raises no audit event.

    Each import statement then has another frame, so only a stage that names the function gets this.
    """
    vars(builtins)["__import__"] = _import_and_record


def _import_and_record(name: str, *args: Any, **options: Any) -> ModuleType:
    module = _import_function(name, *args, **options)
    if (frame := sys._getframe().f_back) and _is_calling_import(frame):
        _add_reference((name, ""), frame)
    return module


def _add_reference(reference: Reference, frame: FrameType | None) -> None:
    caller = str(frame.f_globals.get("__name__")) if frame else ""
    if reference not in _known_references and caller.partition(".")[0] not in _ENGINE_PACKAGES:
        _known_references.add(reference)
        _new_references.append(reference)


def _is_calling_import(frame: FrameType) -> bool:
    """Return whether `frame` calls `__import__`, as opposed to running an import statement."""
    code = frame.f_code
    return (
        "__import__" in code.co_names and code.co_code[frame.f_lasti] != opcode.opmap["IMPORT_NAME"]
    )
