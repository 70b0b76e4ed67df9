"""Finding the state that a value would share with its deep copy.

`copy.deepcopy` returns functions, built-in methods and classes themselves, without an error.
"""

import io
import pickle
from types import BuiltinMethodType, FunctionType, ModuleType
from typing import Any

from headrace.batch.columns import IMMUTABLE_TYPES


def check_deep_copy(value: object) -> None:
    """Raise an exception unless a deep copy of `value` is known to be independent of it."""
    pickler = _StateChecker(io.BytesIO(), pickle.HIGHEST_PROTOCOL, buffer_callback=lambda _: None)
    pickler.dump(value)


class _StateChecker(pickle.Pickler):
    """Visits the objects that `copy.deepcopy` visits, since both use their reductions."""

    def persistent_id(self, value: object) -> int | None:
        if type(value) in IMMUTABLE_TYPES:
            return 0
        if not isinstance(value, FunctionType | BuiltinMethodType | type):
            return None
        if _has_bound_state(value):
            raise pickle.PicklingError(f"a deep copy would share the state of {value!r}")
        return 0


def _has_bound_state(value: FunctionType | BuiltinMethodType | type) -> bool:
    if isinstance(value, BuiltinMethodType):
        return not isinstance(value.__self__, ModuleType | type | None)
    if isinstance(value, type):
        return _has_local_attribute(value) or any(map(_has_bound_state, _list_local_methods(value)))
    defaults = [*(value.__defaults__ or ()), *(value.__kwdefaults__ or {}).values()]
    return bool(set(value.__code__.co_freevars) - {"__class__"}) or any(
        type(item) not in IMMUTABLE_TYPES for item in [*defaults, *vars(value).values()]
    )


def _has_local_attribute(cls: type) -> bool:
    """Return whether a function has defined `cls` with a class attribute that may be mutable."""
    return any(
        type(member) not in IMMUTABLE_TYPES
        and not (isinstance(member, cls) or hasattr(member, "__get__"))
        for base in cls.__mro__
        if "<locals>" in base.__qualname__
        for name, member in vars(base).items()
        if not name.endswith("_") and name != "_abc_impl"  # Those are the interpreter's.
    )


def _list_local_methods(cls: type) -> list[FunctionType]:
    """Return the methods of `cls` that can refer to the variables of an enclosing function."""
    methods: list[Any] = [
        getattr(member, "fget", None) or getattr(member, "__func__", member)
        for base in cls.__mro__
        if "<locals>" in base.__qualname__
        for name, member in vars(base).items()
        if isinstance(member, FunctionType | property | classmethod | staticmethod)
        and name != "__annotate_func__"  # From Python 3.14 on, annotations are a closure.
    ]
    # Generated methods, such as those of a dataclass, have closures without state.
    prefixes = tuple(f"{base.__qualname__}." for base in cls.__mro__)
    return [
        method
        for method in methods
        if isinstance(method, FunctionType) and method.__code__.co_qualname.startswith(prefixes)
    ]
