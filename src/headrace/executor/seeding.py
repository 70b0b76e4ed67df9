"""Gives a constructor's random weights the script's seed, and leaves its random names unique.

See journal/bug-global-seeds.md.
"""

import gc
import pickle
import sys
import zlib
from collections.abc import Callable, Iterable, Iterator
from contextlib import AbstractContextManager, ExitStack, contextmanager, suppress
from itertools import islice
from pathlib import PurePath
from types import FunctionType, ModuleType
from typing import Any, NamedTuple, TypeVar

import numpy as np

from headrace.batch.foreign import convert_array, is_tensor
from headrace.errors import ConfigurationError

T = TypeVar("T")
_States = dict[str, Any]

# The functions that get the state of each module's generator, set it, and seed it.
_FUNCTION_NAMES = {
    "random": ("getstate", "setstate", "seed"),
    "numpy.random": ("get_state", "set_state", "seed"),
    "torch": ("get_rng_state", "set_rng_state", "manual_seed"),
}
_MAX_DEPTH, _MAX_ITEM_COUNT = 5, 64
# A float with a shorter text, or an array with fewer values, is usually a literal.
_MIN_FLOAT_LENGTH, _MIN_ARRAY_SIZE = 9, 4
_REMEDY = (
    "Draw the weights from a generator of their own, such as np.random.default_rng(0), or seed the "
    "global one in the constructor"
)


class _Value(NamedTuple):
    path: tuple[object, ...]
    is_weight: bool
    content: object


def construct_with_seeds(
    construct: Callable[[AbstractContextManager[Any]], T],
    get_function: Callable[[T], object],
    pickles: dict[str, bytes],
) -> T:
    """`construct` calls the constructor in a context. `pickles` is `StageSpec.random_states`."""
    states = {name: pickle.loads(data) for name, data in pickles.items()}
    # Every layer draws from the generator of torch, and no name does.
    torch_states = {"torch": states.pop("torch")} if "torch" in states else {}
    drawn_names = set()

    @contextmanager
    def record_draws() -> Iterator[None]:
        initial_pickles = {name: pickle.dumps(_get_state(name)) for name in states}
        with _apply_states(torch_states, watched_names=states) as seeded_names:
            yield
        for name in states.keys() - seeded_names:
            if pickle.dumps(_get_state(name)) != initial_pickles[name]:
                drawn_names.add(name)

    def repeat_construction(applied_states: _States) -> T:
        gc.collect()  # Two instances of a model may not fit.
        try:
            return construct(_apply_states(torch_states | applied_states))
        except Exception as error:
            raise ConfigurationError(
                "the constructor draws from a generator that the script has seeded, so it ran "
                f"again, and raised {type(error).__name__}: {error}. {_REMEDY}"
            ) from error

    def list_values(instance: T) -> set[_Value]:
        return set(_iterate_values(get_function(instance), (), set()))

    instance = construct(record_draws())
    states = {name: states[name] for name in drawn_names}
    first_values = list_values(instance) if states else set()
    if not any(value.is_weight for value in first_values):
        return instance
    del instance
    # A value is drawn if it repeats with the generators' states, and only with them.
    own_states = {name: _get_state(name) for name in states}
    drawn_values = list_values(repeat_construction(own_states)) - first_values
    instance = repeat_construction({})
    drawn_values &= list_values(instance)
    if not any(value.is_weight for value in drawn_values):
        return instance
    del instance
    with _apply_states(own_states):  # The result of `random()` may be a weight or a name.
        raw_values = {sys.modules[n].random() for n in states for _ in range(_MAX_ITEM_COUNT)}
    if paths := [v.path for v in drawn_values if not v.is_weight or v.content in raw_values]:
        raise ConfigurationError(
            f"the constructor draws {min('.'.join(map(str, path)) for path in paths)!r} from a "
            "generator that the script has seeded. Weights must be equal in all executors, but "
            f"that value may have to be unique. {_REMEDY}"
        )
    return repeat_construction(states)


def _get_state(name: str) -> Any:
    return getattr(sys.modules[name], _FUNCTION_NAMES[name][0])()


@contextmanager
def _apply_states(states: _States, watched_names: Iterable[str] = ()) -> Iterator[set[str]]:
    """Yield the names of the generators that the block seeds. The others get their states back."""
    seeded_names: set[str] = set()
    states = {name: state for name, state in states.items() if name in sys.modules}
    if "torch" in states:
        states["torch"] = sys.modules["torch"].ByteTensor(list(states["torch"]))

    @contextmanager
    def apply_state(name: str) -> Iterator[None]:
        module, (_, setter_name, seeder_name) = sys.modules[name], _FUNCTION_NAMES[name]
        previous_state, seed_generator = _get_state(name), getattr(module, seeder_name)

        def record_seed(*args: Any, **kwargs: Any) -> Any:
            seeded_names.add(name)
            return seed_generator(*args, **kwargs)

        getattr(module, setter_name)(states.get(name, previous_state))
        setattr(module, seeder_name, record_seed)
        try:
            yield
        finally:
            setattr(module, seeder_name, seed_generator)
            if name in states and name not in seeded_names:
                getattr(module, setter_name)(previous_state)

    with ExitStack() as stack:
        for name in {*states, *watched_names}:
            stack.enter_context(apply_state(name))
        yield seeded_names


def _iterate_values(value: Any, path: tuple[object, ...], seen_ids: set[int]) -> Iterator[_Value]:
    """Yield the numbers, arrays and names that the attributes and items of `value` lead to."""
    if isinstance(value, str | bytes | PurePath | int | np.integer):
        yield _Value(path, False, hash(value))
    elif isinstance(value, float | np.floating):
        yield _Value(path, len(str(value)) >= _MIN_FLOAT_LENGTH, value)
    elif (array := _convert_numbers(value)) is not None:
        sample = array.flat[:: 1 + array.size // 65_536]
        is_weight = array.size >= _MIN_ARRAY_SIZE or any(
            len(str(item)) >= _MIN_FLOAT_LENGTH for item in sample
        )
        yield _Value(path, is_weight, zlib.crc32(sample.tobytes()))
    elif len(path) < _MAX_DEPTH and id(value) not in seen_ids:
        seen_ids.add(id(value))
        for key, member in list(islice(_iterate_members(value), _MAX_ITEM_COUNT)):
            yield from _iterate_values(member, (*path, key), seen_ids)


def _convert_numbers(value: Any) -> np.ndarray | None:
    is_sequence = isinstance(value, list | tuple) and len(value) > 0
    is_numeric = is_sequence and isinstance(value[0], int | float | np.number)
    if is_numeric or isinstance(value, np.ndarray) or is_tensor(value):
        with suppress(Exception):  # It is ragged or sparse.
            array = np.asarray(convert_array(value) if is_tensor(value) else value)
            return array if array.dtype.kind in "biufc" else None
    return None


def _iterate_members(value: Any) -> Iterator[tuple[object, Any]]:
    if isinstance(value, dict | list | tuple):
        yield from enumerate(value.values() if isinstance(value, dict) else value)
    elif isinstance(value, FunctionType):
        cells = zip(value.__code__.co_freevars, value.__closure__ or (), strict=True)
        yield from ((name, item) for name, cell in cells for item in gc.get_referents(cell))
    elif not isinstance(value, type | ModuleType):
        attributes = getattr(value, "__dict__", {})
        # The layers of a torch module draw from torch.
        layer_names = ("_modules", "_parameters", "_buffers")
        yield from (item for item in list(attributes.items()) if item[0] not in layer_names)
