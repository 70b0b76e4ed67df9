"""The script's seeds and a stage's constructor. See journal/bugs/global-seeds.md."""

import pickle
import random
import sys
from collections.abc import Iterator
from contextlib import contextmanager
from typing import Any

import numpy.random

from headrace.errors import ConfigurationError
from headrace.random_state import is_reached_by_draws

# Its type stubs lack the accessors of the global bit generator.
_NUMPY_RANDOM: Any = numpy.random


class DrawDetector:
    """Refuses a constructor that draws from a global generator which only the script has seeded.

    A draw may be a weight, which must be equal in all executors, or a name, which must differ.
    Create it before the stage's modules are imported, because they may set a seed too.
    """

    def __init__(self, module_names: tuple[str, ...]) -> None:
        self._module_names = module_names
        self._random_state = random.getstate()
        if "numpy.random" in module_names:  # This gives it a `seed_seq`, which `seed` discards.
            bit_generator = type(_NUMPY_RANDOM.get_bit_generator())()
            bit_generator.state = _NUMPY_RANDOM.get_bit_generator().state
            _NUMPY_RANDOM.set_bit_generator(bit_generator)

    @contextmanager
    def check_constructor(self) -> Iterator[None]:
        states = {name: _read_state(name) for name in self._module_names}
        yield
        for name, state in states.items():
            if _read_state(name) != state and not self._has_new_seed(name):
                raise ConfigurationError(
                    f"its constructor draws from {name}, which the script has seeded, but that "
                    f"seed does not reach executors. Call {name}.seed(SEED) at the start of the "
                    f"constructor for equal values in all executors, or {name}.seed() for "
                    "distinct ones"
                )

    def _has_new_seed(self, module_name: str) -> bool:
        if module_name == "random":
            return not is_reached_by_draws(self._random_state, random.getstate())
        return _NUMPY_RANDOM.get_bit_generator().seed_seq is None


def _read_state(module_name: str) -> bytes:
    return pickle.dumps(sys.modules[module_name].random.__self__.__getstate__())


@contextmanager
def apply_torch_state(state: bytes) -> Iterator[None]:
    """Give the generator `state`, and afterwards its own one, unless the block has seeded it."""
    torch: Any = sys.modules["torch"]
    own_state, seed_generator, has_seeded = torch.get_rng_state(), torch.manual_seed, False

    def record_seed(*args: Any, **kwargs: Any) -> Any:
        nonlocal has_seeded
        has_seeded = True
        return seed_generator(*args, **kwargs)

    torch.set_rng_state(torch.ByteTensor(list(state)))
    torch.manual_seed = record_seed
    try:
        yield
    finally:
        torch.manual_seed = seed_generator
        if not has_seeded:
            torch.set_rng_state(own_state)
