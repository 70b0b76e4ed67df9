"""The script's seeds and a stage's constructor. See journal/bugs/global-seeds.md."""

import _random
import hashlib
import pickle
import random
import sys
from collections.abc import Callable, Iterator
from contextlib import ExitStack, contextmanager, nullcontext, suppress
from importlib.machinery import ModuleSpec
from types import ModuleType
from typing import Any, cast

import numpy.random

from headrace.errors import ConfigurationError
from headrace.executor.process.code_references import record_digest

# The type stubs lack the objects behind the global functions.
_RANDOM: Any = random
_NUMPY_RANDOM: Any = numpy.random


class _SeedHook(_random.Random):
    """It follows `random.Random` in the method order, since modules may hold its bound methods."""

    watch_seed: Any = nullcontext
    record_copy: Any = nullcontext

    def getstate(self) -> Any:
        self.record_copy()
        return super().getstate()

    def seed(self, value: object = None) -> None:
        with self.watch_seed():
            super().seed(value)

    def setstate(self, state: Any) -> None:
        with self.watch_seed():
            super().setstate(state)


class _WatchedRandom(random.Random, _SeedHook):  # type: ignore[misc]
    pass


class MT19937(_NUMPY_RANDOM.MT19937):  # type: ignore[misc]
    """numpy requires this name of the global bit generator."""

    watch_seed: Any = nullcontext
    record_copy: Any = nullcontext

    def _legacy_seeding(self, value: object) -> None:
        with self.watch_seed():
            super()._legacy_seeding(value)

    @property
    def state(self) -> Any:
        self.record_copy()
        return super().state

    @state.setter
    def state(self, value: object) -> None:
        with self.watch_seed():
            _NUMPY_RANDOM.MT19937.state.__set__(self, value)


class DrawDetector:
    """Refuses a constructor that draws from a global generator while that has no seed here.

    A draw may be a weight, which must be equal in all executors, or a name, which must differ.
    A copy of the state counts as a draw, unless the constructor restores the state.
    Create it before the stage's modules are imported, because they may set a seed too.
    """

    def __init__(self, module_name: str) -> None:
        self._module_name = module_name
        if module_name == "random":
            self._generator = _RANDOM._inst
            self._generator.__class__ = _WatchedRandom
        else:
            self._generator = MT19937()
            with suppress(ValueError):  # An earlier stage may have set another kind of generator.
                self._generator.state = _NUMPY_RANDOM.get_bit_generator().state
            _NUMPY_RANDOM.set_bit_generator(self._generator)
        self._unseeded_state = self._read_state()
        self._is_seeded = self._has_drawn = self._has_copy = False
        self._generator.watch_seed = self._watch_seed
        self._generator.record_copy = self._record_copy

    @contextmanager
    def check_constructor(self) -> Iterator[None]:
        self._record_draws()
        self._has_drawn = self._has_copy = False
        yield
        self._record_draws()
        self._generator.watch_seed = self._generator.record_copy = nullcontext
        if self._has_drawn or self._has_copy:
            name = self._module_name
            raise ConfigurationError(
                f"its constructor draws from {name}, which the script has seeded, but that "
                f"seed does not reach executors. Call {name}.seed(SEED) at the start of the "
                f"constructor for equal values in all executors, or {name}.seed() for "
                "distinct ones"
            )

    @contextmanager
    def _watch_seed(self) -> Iterator[None]:
        self._record_draws()
        yield
        self._is_seeded = self._read_state() != self._unseeded_state
        self._has_copy &= self._is_seeded

    def _record_copy(self) -> None:
        self._has_copy |= not self._is_seeded

    def _record_draws(self) -> None:
        if not self._is_seeded:
            self._has_drawn |= self._read_state() != self._unseeded_state
            self._unseeded_state = self._read_state()

    def _read_state(self) -> bytes:
        if self._module_name == "random":
            return pickle.dumps(_random.Random.getstate(self._generator))
        return pickle.dumps(_NUMPY_RANDOM.MT19937.state.__get__(self._generator))


@contextmanager
def apply_torch_state(state: bytes) -> Iterator[None]:
    """Give the generator `state`, and afterwards its own one, unless the block has seeded it.

    If the block imports torch, that happens at the end of the import.
    """
    with ExitStack() as stack:
        if "torch" in sys.modules:
            stack.enter_context(_set_torch_state(state))
        else:
            finder = _TorchFinder(lambda: stack.enter_context(_set_torch_state(state)))
            sys.meta_path.insert(0, finder)
            stack.callback(sys.meta_path.remove, finder)
        yield


class _TorchFinder:
    def __init__(self, handle_import: Callable[[], None]) -> None:
        self._handle_import = handle_import

    def find_spec(self, name: str, path: Any = None, target: Any = None) -> ModuleSpec | None:
        finders = (item for item in sys.meta_path if item is not self and name == "torch")
        spec = next(filter(None, (item.find_spec(name, path, target) for item in finders)), None)
        if spec and (loader := cast(Any, spec.loader)):

            def execute_module(module: ModuleType) -> None:
                del loader.exec_module
                loader.exec_module(module)
                self._handle_import()

            loader.exec_module = execute_module
        return spec


@contextmanager
def _set_torch_state(state: bytes) -> Iterator[None]:
    torch: Any = sys.modules["torch"]
    own_state, seed_generator, has_seeded = torch.get_rng_state(), torch.manual_seed, False

    def record_draws() -> None:
        """The rows depend on the script's seed only if the constructor has drawn from it."""
        if not has_seeded and bytes(torch.get_rng_state().tolist()) != state:
            record_digest("the script's seed of torch", hashlib.sha256(state).hexdigest()[:32])

    def record_seed(*args: Any, **kwargs: Any) -> Any:
        nonlocal has_seeded
        record_draws()
        has_seeded = True
        return seed_generator(*args, **kwargs)

    torch.set_rng_state(torch.ByteTensor(list(state)))
    torch.manual_seed = record_seed
    try:
        yield
    finally:
        record_draws()
        torch.manual_seed = seed_generator
        if not has_seeded:
            torch.set_rng_state(own_state)
