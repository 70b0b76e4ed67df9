"""Helper threads. A default stack charges 8 MiB to the worker's memory budget."""

import threading
from collections.abc import Callable, Generator, Iterator
from concurrent.futures import Future, ThreadPoolExecutor
from contextlib import contextmanager
from itertools import islice
from typing import ParamSpec, TypeVar

from headrace.units import KIB

P = ParamSpec("P")
T = TypeVar("T")

_STACK_BYTES = 256 * KIB


@contextmanager
def use_small_stacks() -> Iterator[None]:
    """Apply the small stack size to the threads that are started in the block."""
    previous_bytes = threading.stack_size(_STACK_BYTES)
    try:
        yield
    finally:
        threading.stack_size(previous_bytes)


class SmallStackPool(ThreadPoolExecutor):
    """A pool that starts its threads on demand, with small stacks."""

    def submit(self, function: Callable[P, T], /, *args: P.args, **kwargs: P.kwargs) -> Future[T]:
        with use_small_stacks():
            return super().submit(function, *args, **kwargs)


def start_call(function: Callable[P, T], /, *args: P.args, **kwargs: P.kwargs) -> Future[T]:
    """Run `function` on a thread of its own, which ends with the call."""
    pool = SmallStackPool(1)
    future = pool.submit(function, *args, **kwargs)
    pool.shutdown(wait=False)
    return future


def prefetch_items(items: Iterator[T]) -> Generator[T, None, None]:
    """Yield `items`, while another thread produces the next one. It stops with the generator."""
    with ThreadPoolExecutor(1, "headrace-prefetch") as pool:
        future: Future[list[T]] = pool.submit(list, islice(items, 1))
        while result := future.result():
            future = pool.submit(list, islice(items, 1))
            yield result.pop()
