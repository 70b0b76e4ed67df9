"""The script's seeds and a stage's constructor. See journal/bug-global-seeds.md."""

import importlib
import pickle
import random
import sys
from collections.abc import Iterator
from contextlib import contextmanager
from functools import partial
from typing import Any

from headrace.errors import ConfigurationError


class DrawDetector:
    """Refuses a constructor that draws from a global generator which only the script has seeded.

    A draw may be a weight, which must be equal in all executors, or a name, which must differ.
    Enter the context before the stage's modules are imported, because they may set a seed too.
    """

    def __init__(self, module_name: str) -> None:
        self._module: Any = importlib.import_module(module_name)
        self._seed_generator = self._module.seed
        self._has_seeded = False
        # The state at the start of the constructor, or None outside it.
        self._initial_state: bytes | None = None

    def __enter__(self) -> "DrawDetector":
        seed_instance = self._seed_instance = random.Random.seed

        def record_method(generator: Any, *args: Any, **kwargs: Any) -> None:
            is_global = generator is self._module.random.__self__
            (self._record_seed if is_global else partial(seed_instance, generator))(*args, **kwargs)

        self._module.seed = self._record_seed
        # A pickle refers to the `seed` of `from random import seed` by its class.
        random.Random.seed = record_method  # type: ignore[assignment, method-assign]
        return self

    def __exit__(self, error_type: object, *_: object) -> None:
        self._module.seed = self._seed_generator
        random.Random.seed = self._seed_instance  # type: ignore[method-assign]
        if error_type is None:
            self._check_state()

    def begin_constructor(self) -> None:
        self._initial_state = self._read_state()

    def _record_seed(self, *args: Any, **kwargs: Any) -> None:
        self._check_state()
        self._has_seeded = True
        self._seed_generator(*args, **kwargs)

    def _read_state(self) -> bytes:
        return pickle.dumps(self._module.random.__self__.__getstate__())

    def _check_state(self) -> None:
        if not self._has_seeded and self._initial_state not in (None, self._read_state()):
            name = self._module.__name__
            raise ConfigurationError(
                f"its constructor draws from {name}, which the script has seeded, but that seed "
                f"does not reach executors. Call {name}.seed(SEED) at the start of the "
                f"constructor for equal values in all executors, or {name}.seed() for distinct ones"
            )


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
