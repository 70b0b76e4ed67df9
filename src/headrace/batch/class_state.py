"""The attributes of classes that are pickled by value, such as those of the user's script.

cloudpickle keeps one object for such a class in each process, and overwrites its attributes
whenever a pickle holds it. Here a row never overwrites them, and each stage instance has its own.
"""

import io
import pickle
import weakref
from collections.abc import Callable, Iterator
from contextlib import contextmanager
from contextvars import ContextVar
from typing import Any

# The attribute names of each class after it was first unpickled.
_initial_names: weakref.WeakKeyDictionary[type, set[str]] = weakref.WeakKeyDictionary()
# The state whose attributes each class has now.
_owners: weakref.WeakKeyDictionary[type, "weakref.ref[ClassState]"] = weakref.WeakKeyDictionary()
_loading_state: ContextVar["ClassState | None"] = ContextVar("loading_state", default=None)
# Pickles that restore the variables which the methods of a class read, by its module and name.
_programs: dict[tuple[str, str], bytes] = {}


class ClassState:
    """The class attributes and methods of one stage instance. A method includes its globals."""

    def __init__(self) -> None:
        # Those of a class that this state owns are out of date.
        self._attributes: dict[type, dict[str, Any]] = {}
        self._is_active = True

    @contextmanager
    def record_classes(self) -> Iterator[None]:
        """Give each class that is unpickled in this block the attributes of its first pickle."""
        token = _loading_state.set(self)
        try:
            yield
        finally:
            _loading_state.reset(token)

    def activate_classes(self) -> None:
        """Restore the attributes that the classes had when this state was last active."""
        if self._is_active:
            return
        for cls, attributes in list(self._attributes.items()):
            if self._take_class(cls):
                _delete_attributes(cls, vars(cls).keys() - attributes.keys())
                for name, value in attributes.items():
                    if name not in vars(cls) or vars(cls)[name] is not value:
                        setattr(cls, name, value)
        self._is_active = True

    def _take_class(self, cls: type) -> bool:
        """Save the attributes of `cls` for its owner. Return False if this state is the owner."""
        if (owner := _owners[cls]() if cls in _owners else None) is self:
            return False
        if owner is not None:
            owner._attributes[cls], owner._is_active = dict(vars(cls)), False
        _owners[cls], self._attributes[cls] = weakref.ref(self), {}
        return True


def set_class_state(cls: type, state: tuple[Callable[[type, Any], object], Any]) -> None:
    """Unpickle the attributes of `cls`. `state` has the setter and the state of cloudpickle."""
    loading_state = _loading_state.get()
    if loading_state._take_class(cls) if loading_state else cls not in _initial_names:
        _delete_attributes(cls, vars(cls).keys() - _initial_names.get(cls, vars(cls)))
        set_state, attributes = state
        set_state(cls, attributes)
        _initial_names.setdefault(cls, set(vars(cls)))
    if not loading_state:
        _load_program(cls.__module__, cls.__qualname__)


def find_or_build_class(build: Callable[..., type], arguments: tuple[Any, ...]) -> type:
    """Unpickle a class without its attributes. `build` and `arguments` are those of cloudpickle.

    `build` creates a class even if it then returns the existing one. `__init_subclass__` would
    register that empty class in place of the real one.
    """
    from cloudpickle.cloudpickle import _DYNAMIC_CLASS_TRACKER_BY_ID

    existing_class: type | None = _DYNAMIC_CLASS_TRACKER_BY_ID.get(arguments[-2])
    return build(*arguments) if existing_class is None else existing_class


def register_programs(value: Any, programs: dict[tuple[str, str], bytes]) -> Any:
    """Return `value`. `load_values` loads each of `programs` when it first meets its class."""
    _programs.update(programs)
    return value


def load_values(data: bytes | memoryview) -> Any:
    """Unpickle the values of a row."""
    return _ValueUnpickler(io.BytesIO(data)).load() if _programs else pickle.loads(data)


class _ValueUnpickler(pickle.Unpickler):
    def find_class(self, module_name: str, name: str) -> Any:
        _load_program(module_name, name)
        return super().find_class(module_name, name)


def _load_program(module_name: str, name: str) -> None:
    if program := _programs.get((module_name, name)):
        pickle.loads(program)  # If it raises, so does the next row.
        _programs.pop((module_name, name), None)


def _delete_attributes(cls: type, names: set[str]) -> None:
    for name in names:
        delattr(cls, name)
