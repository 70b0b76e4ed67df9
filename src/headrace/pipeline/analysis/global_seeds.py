"""Which global generators the script has seeded. See journal/bugs/global-seeds.md."""

import random
import sys
from typing import Any

from headrace.pipeline.process_values import reduce_generator
from headrace.random_state import INITIAL_STATE, is_reached_by_draws


def read_torch_state() -> bytes:
    """Return the state of the global generator of torch, or b"" if it has no seed."""
    torch = sys.modules.get("torch.random")
    # Without a seed, torch draws 64 bits from the operating system.
    is_seeded = torch and not 2**48 <= torch.initial_seed() < 2**64 - 2**48
    return bytes(torch.get_rng_state().tolist()) if torch and is_seeded else b""


def list_seeded_modules() -> tuple[str, ...]:
    """Return those of `random` and `numpy.random` whose global generator may have a seed."""
    numpy_random: Any = sys.modules.get("numpy.random")
    # `numpy.random.seed` discards the sequence that has the entropy of the operating system.
    is_numpy_seeded = numpy_random and numpy_random.get_bit_generator().seed_seq is None
    return ("random",) * (not _is_random_unseeded()) + ("numpy.random",) * bool(is_numpy_seeded)


def _is_random_unseeded() -> bool:
    """Return whether the state is from the operating system, or follows from one that is."""
    generator = random.Random()
    for start_state in (state := random.getstate(), INITIAL_STATE):
        generator.setstate(start_state)
        # Only a generator without a seed and without any draw has a reduction.
        if reduce_generator(generator) and is_reached_by_draws(start_state, state):
            return True
    return False
