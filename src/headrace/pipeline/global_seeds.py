"""Reads the states of the global random generators that the script has seeded."""

import pickle
import random
import sys
from collections.abc import Iterable

from headrace.pipeline.bytecode import list_names
from headrace.pipeline.process_values import describe_seed
from headrace.pipeline.source_file import read_source_file

# Without a seed, torch draws 64 bits from the operating system.
_MAX_TORCH_SEED = 2**32
_SEEDING_NAMES = {"seed", "set_seed", "seed_everything"}


def read_seeded_states(caller_paths: Iterable[str]) -> dict[str, bytes]:
    """Return `StageSpec.random_states` for a stage that the files at `caller_paths` have built."""
    states: dict[str, object] = {}
    if _is_random_seeded(caller_paths):
        states["random"] = random.getstate()
    numpy_random = sys.modules.get("numpy.random")
    if numpy_random and numpy_random.get_bit_generator().seed_seq is None:
        states["numpy.random"] = numpy_random.get_state()
    if (torch := sys.modules.get("torch.random")) and torch.initial_seed() < _MAX_TORCH_SEED:
        states["torch"] = bytes(torch.get_rng_state().tolist())
    return {name: pickle.dumps(state) for name, state in states.items()}


def _is_random_seeded(caller_paths: Iterable[str]) -> bool:
    (generator := random.Random()).setstate(state := random.getstate())
    if state[1][-1] == len(state[1]) - 1:
        return bool(describe_seed(generator))
    # After a draw, the state no longer shows whether there was a seed.
    sources = filter(None, map(read_source_file, caller_paths))
    return any(_SEEDING_NAMES.intersection(list_names(source.code)) for source in sources)
