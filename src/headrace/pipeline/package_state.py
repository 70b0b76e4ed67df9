"""The variables of installed packages in which a stage may remember rows."""

import sys
from collections.abc import Iterable
from types import CodeType, FunctionType, ModuleType
from typing import Any

from headrace.pipeline.local_modules import is_library_module
from headrace.pipeline.modifications import list_modifications

_IGNORED_PACKAGES = sys.stdlib_module_names | {"headrace", "cloudpickle"}


def list_package_variables(definitions: Iterable[Any], names: set[str]) -> set[tuple[str, str]]:
    """Return what the installed ones of `definitions` modify, each within its own module.

    Of a module, the functions and classes in `names` count.
    """
    variable_names = set()
    for item in definitions:
        is_module = isinstance(item, ModuleType)
        for value in [vars(item)[n] for n in names & vars(item).keys()] if is_module else [item]:
            module_name = value.__module__ if _is_definition(value) else ""
            if (
                is_library_module(module_name)
                and module_name.split(".")[0] not in _IGNORED_PACKAGES
            ):
                variable_names |= {(module_name, key) for key in _list_variables(value, names)}
    return variable_names


def _list_variables(definition: Any, names: set[str]) -> set[str]:
    variables = vars(sys.modules[definition.__module__])
    is_class = isinstance(definition, type)
    members = vars(definition) if is_class else {}
    functions = [*members.values(), *variables.values()]
    codes: list[CodeType] = [
        item.__code__
        for item in functions
        if type(item) is FunctionType and item.__globals__ is variables
    ]
    entry_names = {"__call__", *(names & members.keys())} if is_class else {definition.__name__}
    modifications = list_modifications(codes, entry_names).values()
    modified_names = {name.partition("[")[0] for item in modifications for name in item}
    if any(f".{name}" in modified_names for name in members):
        modified_names.add(definition.__name__)
    # Libraries keep flags, such as that with which Pillow loads its plugins for a damaged image.
    return {key for key in modified_names & variables.keys() if not isinstance(variables[key], int)}


def _is_definition(value: object) -> bool:
    return issubclass(type(value), type | FunctionType)
