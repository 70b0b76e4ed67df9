"""Which global generators the script has seeded. See journal/bug-global-seeds.md."""

import random
import sys
from typing import Any

_WORD_COUNT = 624
# A generator that has given more blocks of `_WORD_COUNT` words since then counts as seeded.
_MAX_BLOCK_COUNT = 4096
# The package imports this module, so this precedes the draws of most scripts.
_initial_state = random.getstate()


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
    from headrace.pipeline.process_values import describe_seed

    words, generator = random.getstate()[1][:-1], random.Random()
    for state in (random.getstate(), _initial_state):
        generator.setstate(state)
        # Only a state without any draw shows whether it comes from a seed.
        if state[1][-1] == _WORD_COUNT and not describe_seed(generator):
            for _ in range(_MAX_BLOCK_COUNT):
                if generator.getstate()[1][:-1] == words:
                    return True
                generator.getrandbits(32 * _WORD_COUNT)
    return False
