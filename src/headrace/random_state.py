"""Telling the draws of the `random` module's generator from a new seed."""

import random
from typing import Any

_CHUNK_BYTES, _MAX_CHUNK_COUNT = 1 << 20, 64
_PATTERN_BYTES = 16

# The package imports this module, so this precedes the draws of most scripts.
INITIAL_STATE = random.getstate()


def is_reached_by_draws(start_state: tuple[Any, ...], state: tuple[Any, ...]) -> bool:
    """Return whether drawing at most 64 MiB, or 8 million floats, gives `state`."""
    generator = random.Random()
    generator.setstate(state)
    pattern, output = generator.randbytes(_PATTERN_BYTES), b""
    generator.setstate(start_state)
    for _ in range(_MAX_CHUNK_COUNT):
        output = output[-_PATTERN_BYTES:] + generator.randbytes(_CHUNK_BYTES)
        if pattern in output:
            return True
    return False
