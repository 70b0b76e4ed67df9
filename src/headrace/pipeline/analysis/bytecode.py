"""What a compiled function refers to, and a description of it for when its source is unknown."""

import contextlib
import dis
import functools
import inspect
import itertools
from collections.abc import Iterator
from types import CodeType, FunctionType, ModuleType
from typing import Any, Literal, NamedTuple

from headrace.pipeline.analysis.local_modules import is_library_module

_GLOBAL_LOADS = ("LOAD_GLOBAL", "LOAD_NAME", "LOAD_FROM_DICT_OR_GLOBALS")
_CLOSURE_LOADS = ("LOAD_DEREF", "LOAD_CLASSDEREF", "LOAD_FROM_DICT_OR_DEREF")
_CONSTANT_LOADS = ("LOAD_CONST", "LOAD_SMALL_INT")
# The compiler emits these for line numbers and for long argument tables.
_IGNORED_OPERATIONS = ("NOP", "EXTENDED_ARG")

Selector = tuple[Literal["attribute", "item"], Any]


class Read(NamedTuple):
    """A read of a global or closure variable, such as `config.SIZES["small"]`."""

    # The scope and the name of each variable on the way: `config`, then `SIZES`.
    path: list[tuple[dict[str, Any], str]]
    value: Any
    # The attributes and keys that lead from the last variable to `value`: "small".
    selectors: list[Selector]


def list_reads(function: FunctionType) -> Iterator[Read]:
    """Yield the reads of `function`, followed through local modules, dicts and plain attributes."""
    closure = get_closure(function)
    for name, is_global, selectors in _list_references(function.__code__):
        scope = function.__globals__ if is_global else closure
        path, value, applied = [(scope, name)], scope.get(name), list[Selector]()
        for kind, key in selectors:
            if isinstance(value, ModuleType):
                if is_library_module(value.__name__) or key not in vars(value):
                    break
                path.append((vars(value), key))
                value, applied = vars(value)[key], []
                continue
            if kind == "item" and type(value) is dict and key in value:
                value = value[key]
            elif kind == "attribute" and _is_data_attribute(value, key):
                value = vars(value)[key]
            else:
                break
            applied.append((kind, key))
        yield Read(path, value, applied)


def get_closure(function: FunctionType) -> dict[str, Any]:
    closure = {}
    for name, cell in zip(function.__code__.co_freevars, function.__closure__ or (), strict=True):
        with contextlib.suppress(ValueError):  # The variable has not been assigned.
            closure[name] = cell.cell_contents
    return closure


def iterate_code(code: CodeType) -> Iterator[CodeType]:
    """Yield `code` and the code of the functions, classes and comprehensions inside it."""
    yield code
    for constant in code.co_consts:
        if isinstance(constant, CodeType):
            yield from iterate_code(constant)


def list_names(code: CodeType) -> set[str]:
    """Return the global names, attribute names and string constants in `code`."""
    items = (item for part in iterate_code(code) for item in part.co_names + part.co_consts)
    return {item for item in items if type(item) is str}


def list_imports(code: CodeType, package: str) -> list[str]:
    """Return the absolute names of the modules that `code`, which is in `package`, may import."""
    names = set()
    for instructions in map(_list_instructions, iterate_code(code)):
        for index, instruction in enumerate(instructions):
            if instruction.opname == "IMPORT_NAME":
                level, members = (load.argval for load in instructions[index - 2 : index])
                parent = package.rsplit(".", level - 1)[0] if level else ""
                name = f"{parent}.{instruction.argval}".strip(".")
                names.update([name, *(f"{name}.{member}" for member in members or ())])
    return sorted(names)


def list_assignments(code: CodeType) -> list[tuple[str, str]]:
    """Return the global variable and the attribute of each `variable.attribute = ...`."""
    return [
        (load.argval, store.argval)
        for instructions in map(_list_instructions, iterate_code(code))
        for load, store in itertools.pairwise(instructions)
        if load.opname in _GLOBAL_LOADS and store.opname == "STORE_ATTR"
    ]


def describe_bytecode(code: CodeType) -> list[object]:
    """Return the instructions of `code`, without line numbers, file name or docstring."""
    argument_count = code.co_argcount + code.co_kwonlyargcount
    description: list[object] = [code.co_argcount, code.co_varnames[:argument_count]]
    instructions = _list_instructions(code)
    offsets = [instruction.offset for instruction in instructions]
    for instruction in instructions:
        argument = instruction.argval
        if instruction.opcode in dis.hasjrel:
            argument = sum(offset < argument for offset in offsets)
        elif instruction.opcode in dis.hasconst and instruction.arg is not None:
            argument = code.co_consts[instruction.arg]
        if isinstance(argument, CodeType):
            argument = describe_bytecode(argument)
        # The type tells 1 from 1.0 and True when descriptions are compared.
        description += [instruction.opname, type(argument).__name__, argument]
    return description


@functools.lru_cache(maxsize=4096)
def _list_instructions(code: CodeType) -> list[dis.Instruction]:
    return [i for i in dis.get_instructions(code) if i.opname not in _IGNORED_OPERATIONS]


def _list_references(code: CodeType) -> list[tuple[str, bool, tuple[Selector, ...]]]:
    """Return the distinct references of `code`, in an order that no compiler version affects."""
    references = set()
    # Only some Python versions compile `super()` to a read of `__class__`.
    closure_names = set(code.co_freevars) - {"__class__"}
    for instructions in map(_list_instructions, iterate_code(code)):
        for index, instruction in enumerate(instructions):
            name, is_global = instruction.argval, instruction.opname in _GLOBAL_LOADS
            if is_global or (instruction.opname in _CLOSURE_LOADS and name in closure_names):
                references.add((name, is_global, _read_selectors(instructions, index + 1)))
    return sorted(references, key=repr)


def _is_data_attribute(value: object, name: str) -> bool:
    if isinstance(value, type) or name not in getattr(value, "__dict__", ()):
        return False
    return not hasattr(inspect.getattr_static(type(value), name, None), "__get__")


def _read_selectors(instructions: list[dis.Instruction], index: int) -> tuple[Selector, ...]:
    """Return the attribute reads and constant subscripts that begin at `index`."""
    selectors: list[Selector] = []
    while index + 1 < len(instructions):
        first, second = instructions[index : index + 2]
        is_subscript = second.opname == "BINARY_SUBSCR" or second.argrepr == "[]"
        if first.opname in ("LOAD_ATTR", "LOAD_METHOD"):
            selectors.append(("attribute", first.argval))
            index += 1
        elif first.opname in _CONSTANT_LOADS and is_subscript:
            selectors.append(("item", first.argval))
            index += 2
        else:
            break
    return tuple(selectors)
