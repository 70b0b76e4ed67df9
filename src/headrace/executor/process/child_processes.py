"""Lets `multiprocessing` pass a stage's functions and classes to its children.

It pickles them by name, but those of the script are copies that no module holds. So they get a
number instead, and a child that does not fork from the stage's process first loads the stage.
See journal/process-pools.md.
"""

import contextlib
import multiprocessing.spawn
import pickle
import sys
from collections.abc import Iterator, Sequence
from multiprocessing.reduction import ForkingPickler
from typing import Any

from cloudpickle.cloudpickle import _DYNAMIC_CLASS_TRACKER_BY_CLASS

from headrace.batch.pickler import pickle_value
from headrace.protocol.messages.job import StageSpec

# By stage name: the functions and classes in its pickle.
_definitions: dict[str, Sequence[object]] = {}
# The stage name and the index of each of them, by its id.
_references: dict[int, tuple[str, int]] = {}
_child_cleanup = contextlib.ExitStack()


def register_definitions(factory: Any, definitions: Sequence[object], stage_name: str) -> Any:
    """Return `factory`. The pickle of a stage calls this."""
    for definition in _definitions.get(stage_name, ()):
        if _references.get(id(definition), ("",))[0] == stage_name:
            del _references[id(definition)]
    _definitions[stage_name] = definitions
    _references.update({id(item): (stage_name, index) for index, item in enumerate(definitions)})
    return factory


def share_stages(stages: Sequence[StageSpec]) -> contextlib.AbstractContextManager[None]:
    """Return a context in which children can run the code of those `stages` that are the user's."""
    return _share_programs([stage.factory for stage in stages if stage.observes_files])


@contextlib.contextmanager
def _share_programs(programs: list[bytes]) -> Iterator[None]:
    spawn: Any = multiprocessing.spawn
    pickler_class: Any = ForkingPickler
    get_original_data = spawn.get_preparation_data
    original_reducer = vars(pickler_class).get("reducer_override")

    def get_preparation_data(name: str) -> dict[str, object]:
        data = get_original_data(name)
        # The script must not run again: it needs no `__main__` guard, and workers do not have it.
        data = {key: value for key, value in data.items() if not key.startswith("init_main_")}
        return data | {"headrace_stages": _ProgramLoader(list(sys.path), programs)}

    spawn.get_preparation_data = get_preparation_data
    pickler_class.reducer_override = _reduce_definition
    try:
        yield
    finally:
        spawn.get_preparation_data = get_original_data
        del pickler_class.reducer_override
        if original_reducer:
            pickler_class.reducer_override = original_reducer
        else:
            _references.clear()
            _definitions.clear()


class _ProgramLoader:
    def __init__(self, search_path: list[str], programs: list[bytes]) -> None:
        self._arguments = (search_path, programs)

    def __reduce__(self) -> tuple[Any, ...]:
        return _load_programs, self._arguments


def _load_programs(search_path: list[str], programs: list[bytes]) -> None:
    sys.path[:] = search_path
    _child_cleanup.enter_context(_share_programs(programs))
    for program in programs:
        pickle.loads(program)


def _reduce_definition(_: ForkingPickler, value: object) -> Any:
    if reference := _references.get(id(value)):
        return _get_definition, reference
    if (
        isinstance(value, type) and value in _DYNAMIC_CLASS_TRACKER_BY_CLASS
    ):  # A row has brought it.
        return pickle.loads, (pickle_value(value),)
    return NotImplemented


def _get_definition(stage_name: str, index: int) -> object:
    return _definitions[stage_name][index]
