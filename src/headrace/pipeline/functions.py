"""The code that pickled stages refer to. Executors import it, so its imports are light."""

import functools
import importlib
import logging
import os
import pickle
import sys
from collections.abc import Callable
from dataclasses import dataclass, field
from types import CodeType, FunctionType
from typing import Any

from headrace.errors import ConfigurationError, ManifestError
from headrace.protocol.messages.job import SCRIPT_MODULE_NAMES

Row = dict[str, Any]

# The classes and functions of the client's script, their pickles, or None if they are not sent.
_script_definitions: dict[str, Any] = {}


@dataclass(frozen=True)
class StageFactory:
    """A user's function or class with its extra arguments. Each executor calls it once."""

    fn: Callable[..., Any]
    args: tuple[Any, ...] = ()
    kwargs: dict[str, Any] = field(default_factory=dict)
    constructor_args: tuple[Any, ...] = ()
    constructor_kwargs: dict[str, Any] = field(default_factory=dict)
    split: Callable[[Row], Any] | None = None

    def __call__(self) -> Callable[[Any], Any]:
        function = self.fn
        if isinstance(function, type):
            function = function(*self.constructor_args, **self.constructor_kwargs)
        if self.args or self.kwargs:
            return lambda value: function(value, *self.args, **self.kwargs)
        return function


def restore_code(filename: str, build: Callable[..., CodeType], args: tuple[Any, ...]) -> CodeType:
    """Unpickle a code object with its `filename`, which cloudpickle drops and tracebacks need."""
    return build(*args).replace(co_filename=filename)


def bind_function(code: CodeType, module_name: str, closure: Any) -> FunctionType:
    """Unpickle a function whose globals are those of the module `module_name`."""
    return FunctionType(code, vars(importlib.import_module(module_name)), closure=closure)


def restore_script(value: Any, definitions: dict[str, Any], levels: dict[str, int]) -> Any:
    """Return `value`, after applying log `levels` and letting pickles refer to `definitions`."""
    for name, level in levels.items():
        logging.getLogger(name).setLevel(level)
    if levels and logging.lastResort:  # A handler would disable a stage's own `basicConfig`.
        logging.lastResort.setLevel(logging.NOTSET)
    for name, definition in definitions.items():
        if definition is not None or name not in _script_definitions:  # Fused stages share them.
            _script_definitions[name] = definition
    for name in SCRIPT_MODULE_NAMES if definitions else ():
        script = sys.modules.setdefault(name, sys.modules["__main__"])
        vars(script)["__getattr__"] = _load_script_definition
    return value


def _load_script_definition(name: str) -> Any:
    if name not in _script_definitions:
        raise AttributeError(f"the script has no class or function named {name!r}")
    if _script_definitions[name] is None:
        raise ConfigurationError(
            f"the script's {name!r} was not sent, because the stage does not refer to it. Name it "
            f"in the stage's code, as in `_ = {name}`."
        )
    if type(data := _script_definitions[name]) is bytes:
        _script_definitions[name] = pickle.loads(data)
    return _script_definitions[name]


def load_with_environment(class_name: str, parts: list[bytes], digest: bytes) -> Any:
    """Unpickle a class in a job that release 187154c has saved.

    Every second element of `parts` names an environment variable whose value belongs there.
    """
    import hashlib

    names = parts[1::2]
    parts[1::2] = [os.environb.get(name, b"") for name in names]
    if not hashlib.sha256(data := b"".join(parts)).digest().startswith(digest):
        raise ConfigurationError(
            f"the script's {class_name!r} holds the value of the environment variable "
            f"{', '.join(sorted(set(map(os.fsdecode, names))))}, which was not sent; set it for "
            "the workers, or refer to the class in the stage"
        )
    return pickle.loads(data)


def restore_cache(function: Callable[..., Any], parameters: dict[str, Any]) -> Any:
    """Unpickle a function that was decorated with `functools.lru_cache`, with an empty cache."""
    return functools.lru_cache(**parameters)(function)


def forward_row(row: Row) -> Row:
    """The function of a stage with `StageSpec.is_implicit`."""
    return row


def open_row_file(row: Row) -> Row:
    """Add "data", a seekable file with the contents of the object at `row["uri"]`."""
    from headrace.storage.store import open_input

    if not row.get("uri"):
        raise ManifestError(f"fetch needs a value in the column 'uri'; the row has {list(row)}")
    return {**row, "data": open_input(row["uri"])}
