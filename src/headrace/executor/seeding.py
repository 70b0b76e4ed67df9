"""Applies the script's `torch.manual_seed` to constructors. See journal/bug-global-seeds.md."""

import sys
from collections.abc import Iterator
from contextlib import contextmanager
from typing import Any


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
