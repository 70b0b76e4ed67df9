"""The global random generators that the script has seeded, from which a constructor may draw.

Only constructors get their state. With one sequence in every executor, replay could not tell that
a column which each call draws is random.
"""

import ast
import contextlib
import importlib
import inspect
import random
import sys
import traceback
from collections.abc import Iterable, Iterator
from typing import Any

# The functions that get and set the state of each module's generator.
_ACCESSOR_NAMES = {
    "random": ("getstate", "setstate"),
    "numpy.random": ("get_state", "set_state"),
    "torch": ("get_rng_state", "set_rng_state"),
}
# Without a seed, torch draws 64 bits from the operating system.
_MAX_TORCH_SEED = 2**32
_TEXT_FUNCTIONS = ("format", "hex", "join", "str")


def read_seeded_states(*, uses_torch: bool) -> dict[str, Any]:
    """Return the state of each seeded generator, by the name of its module."""
    states: dict[str, Any] = {}
    if _is_random_seeded():
        states["random"] = random.getstate()
    numpy_random = sys.modules.get("numpy.random")
    if numpy_random and numpy_random.get_bit_generator().seed_seq is None:
        states["numpy.random"] = numpy_random.get_state()
    torch = sys.modules.get("torch") if uses_torch else None
    if torch and torch.initial_seed() < _MAX_TORCH_SEED:
        states["torch"] = torch.get_rng_state()
    return states


def draws_random_name(definitions: Iterable[object]) -> bool:
    """Return whether a function puts a draw into a string, which may name a private file."""
    from headrace.pipeline.source_file import find_definition

    trees = (find_definition(item.__code__) for item in definitions if inspect.isfunction(item))
    return any(
        isinstance(child, ast.Call) and "random" in ast.unparse(child.func).split(".")
        for tree in filter(None, trees)
        for node in ast.walk(tree)
        if isinstance(node, ast.JoinedStr)
        or (isinstance(node, ast.Call) and ast.unparse(node.func).split(".")[-1] in _TEXT_FUNCTIONS)
        for child in ast.walk(node)
    )


@contextlib.contextmanager
def use_states(states: dict[str, Any]) -> Iterator[None]:
    """Give the generators `states`, and their own ones again after the block."""
    with contextlib.ExitStack() as cleanup:
        for name, state in states.items():
            module = importlib.import_module(name)
            get_state, set_state = (getattr(module, item) for item in _ACCESSOR_NAMES[name])
            cleanup.callback(set_state, get_state())
            set_state(state)
        yield


def _is_random_seeded() -> bool:
    from headrace.pipeline.local_modules import is_library_module
    from headrace.pipeline.process_values import describe_seed

    (generator := random.Random()).setstate(state := random.getstate())
    if state[1][-1] == len(state[1]) - 1:
        return bool(describe_seed(generator))
    # After a draw, the state no longer shows whether there was a seed.
    return any(
        "seed" in name
        for frame, _ in traceback.walk_stack(inspect.currentframe())
        if not is_library_module(frame.f_globals.get("__name__"))
        for name in frame.f_code.co_names
    )
