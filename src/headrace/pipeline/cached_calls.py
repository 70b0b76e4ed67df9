"""The results that a `functools.cache` or `lru_cache` holds, which the script may have modified."""

import dataclasses
import functools
import gc
import inspect
from collections.abc import Callable
from typing import Any, NamedTuple

from headrace.errors import ConfigurationError

CACHED_FUNCTION_TYPE: Any = type(functools.cache(len))
_ARGUMENT_READERS = frozenset(["argv", "parse_args", "parse_known_args"])


class ResultDigest(NamedTuple):
    """Stands for a result that cannot be sent. The executor checks its own against it."""

    compute_digest: Callable[[Any], str]
    digest: str


def has_digest(value: object, compute_digest: Callable[..., str], digest: str) -> bool:
    """Return whether `value` has the client's `digest`, which release a55ee90 may have saved.

    Where the two forms of a digest differ, they hash another structure, so neither can match the
    other form for another value.
    """
    if compute_digest(value) == digest:
        return True
    has_legacy_form = "is_legacy" in inspect.signature(compute_digest).parameters
    return has_legacy_form and compute_digest(value, is_legacy=True) == digest


def read_mutable_results(function: Any) -> dict[Any, Any]:
    """Return the cached results that an executor may not compute again, by the cache's key.

    These can be modified in place, or come from the script's command line.
    """
    code = getattr(inspect.unwrap(function), "__code__", None)
    reads_arguments = code is not None and not _ARGUMENT_READERS.isdisjoint(code.co_names)
    return {
        key: result
        for key, result in _read_cache(function).items()
        if (reads_arguments or not _is_immutable(result)) and _is_immutable(key)
    }


def build_cache(function: Callable[..., Any], parameters: dict[str, Any]) -> Any:
    """Unpickle a cached `function`. Its `client_results` are set afterwards, as its state."""

    @functools.wraps(function)
    def call_function(*args: Any, **kwargs: Any) -> Any:
        results = vars(cached_function).get("client_results")
        if not results or (key := _build_key(parameters, args, kwargs)) not in results:
            return function(*args, **kwargs)
        if type(expected := results[key]) is not ResultDigest:
            return expected
        if not has_digest(result := function(*args, **kwargs), *expected):
            raise ConfigurationError(
                f"the cached result of {function.__module__}.{function.__qualname__} has another "
                "value on the client than on a worker, and cannot be sent. Load it in the "
                "constructor of a stage class."
            )
        return result

    cached_function = functools.lru_cache(**parameters)(call_function)
    return cached_function


def _read_cache(function: Any) -> dict[Any, Any]:
    """Return the entries of a cache, which only the garbage collector can list."""
    referents, info = gc.get_referents(function), function.cache_info()
    if info.maxsize is None:
        cache = next(item for item in referents if type(item) is dict)
    else:
        # After its type, the function lists the key, the result and the type of each list node.
        entries = referents[1 : 1 + 3 * info.currsize]
        cache = dict(zip(entries[::3], entries[1::3], strict=True))
    return {_convert_key(key): result for key, result in list(cache.items())}


def _convert_key(key: Any) -> Any:
    """Replace the `object()` that precedes keyword arguments, which differs in each process."""
    return tuple(... if type(v) is object else v for v in key) if type(key) is tuple else key


def _build_key(parameters: dict[str, Any], args: tuple[Any, ...], kwargs: dict[str, Any]) -> Any:
    probe = functools.lru_cache(None, parameters["typed"])(lambda *_, **__: None)
    probe(*args, **kwargs)
    return next(iter(_read_cache(probe)))


def _is_immutable(value: Any) -> bool:
    """By Python's convention, only an immutable object is hashed by its value."""
    if isinstance(value, tuple):
        return all(map(_is_immutable, value))
    if value is None or value is ... or isinstance(value, type):
        return True
    if dataclasses.is_dataclass(value) and type(value).__hash__ not in (None, object.__hash__):
        fields = dataclasses.fields(value)
        return all(_is_immutable(getattr(value, field.name, None)) for field in fields)
    hash_method: object = type(value).__hash__
    # A tensor has a method of its own, which hashes its id.
    return hash_method not in (None, object.__hash__) and not hasattr(value, "__setitem__")
