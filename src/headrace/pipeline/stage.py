"""One stage as the user defined it, validated at the line that adds it."""

import functools
import inspect
import math
import os
import re
import traceback
from collections.abc import Callable, Iterable, Mapping, Sequence
from dataclasses import dataclass
from numbers import Integral, Real
from typing import Any, TypedDict, get_args

from headrace.errors import ConfigurationError
from headrace.pipeline.analysis.source_file import find_root_directory
from headrace.pipeline.functions import StageFactory
from headrace.protocol.messages.job import DEFAULT_TIMEOUT_S, OnChange, StageKind

# Stage and resource names appear in `--stages A,B` and `--resource NAME=COUNT`.
_NAME_PATTERN = re.compile(r"[\w.-]+")
_VARIABLE_PATTERN = re.compile(r"\w+(\.\w+|\[.+])*")


class ExecutionOptions(TypedDict, total=False):
    """The options of every stage.

    Attributes:
        name: The name in `--stages`, the status and the error table. Default: the function's.
        resources: The amount of each named resource that one executor holds: whole units, or a
            fraction of one unit, which executors then share.
        timeout_s: The time limit of one call, or of one step of a generator. Default: 600.
        max_concurrency: The most calls in flight on the whole cluster. Default: no limit.
    """

    name: str | None
    resources: Mapping[str, float] | None
    timeout_s: float
    max_concurrency: int | None


class StageOptions(ExecutionOptions, total=False):
    """The options of a stage that runs a user's function or class.

    Attributes:
        fn_args, fn_kwargs: Passed to every call, after the row or batch.
        fn_constructor_args, fn_constructor_kwargs: Passed to the constructor of a class.
    """

    fn_args: Iterable[Any] | None
    fn_kwargs: Mapping[str, Any] | None
    fn_constructor_args: Iterable[Any] | None
    fn_constructor_kwargs: Mapping[str, Any] | None


@dataclass(frozen=True)
class Stage:
    """A stage before it is pickled. `factory` is None where the engine provides the code."""

    kind: StageKind
    factory: StageFactory | None
    default_name: str
    name: str | None
    resources: dict[str, float]
    batch_size: int | None
    ragged_columns: tuple[str, ...]
    timeout_s: float
    max_concurrency: int | None
    # The function takes an iterator of the rows of an input.
    is_grouped: bool
    is_async: bool
    # The function may carry state from one row of an input to the next.
    is_stateful: bool
    # The directories from which the calling code builds paths with `__file__`.
    root_directories: frozenset[str]
    # The engine provides the function, which only its options determine.
    is_built_in: bool

    @property
    def method_name(self) -> str:
        return "flat_map_groups" if self.is_grouped else self.kind

    @property
    def fn(self) -> Callable[..., Any] | None:
        return self.factory.fn if self.factory else None


def build_stage(
    kind: StageKind,
    fn: Callable[..., Any] | None,
    options: Mapping[str, Any],
    *,
    default_name: str | None = None,
    batch_size: int | None = None,
    ragged_columns: Iterable[str] = (),
    is_grouped: bool = False,
    split: Callable[..., Any] | None = None,
) -> Stage:
    """Return the stage that `fn` and `options` describe, or raise `ConfigurationError`."""
    label = default_name or ("flat_map_groups" if is_grouped else kind)
    valid_options = (ExecutionOptions if default_name else StageOptions).__optional_keys__
    if unknown_options := sorted(options.keys() - valid_options):
        raise ConfigurationError(
            f"{label}() has no option {unknown_options[0]!r}; the options are "
            f"{', '.join(sorted(valid_options))}"
        )
    name, timeout_s = options.get("name"), options.get("timeout_s", DEFAULT_TIMEOUT_S)
    if name is not None:
        _check_name("stage", name)
    if not isinstance(timeout_s, int | float) or not 0 < timeout_s < math.inf:
        raise ConfigurationError(f"timeout_s must be a positive, finite number, not {timeout_s!r}")
    function = fn
    while isinstance(function, functools.partial):
        function = function.func
    function_name = _get_function_name(function)
    call = f"{label}({function_name or 'lambda'})"
    is_async = _has_property(function, inspect.iscoroutinefunction, inspect.isasyncgenfunction)
    if is_async and (is_grouped or kind not in ("map", "flat_map")):
        raise ConfigurationError(f"{call}: only map and flat_map accept an async function")
    is_generator = _has_property(function, inspect.isgeneratorfunction, inspect.isasyncgenfunction)
    if is_generator and kind != "flat_map":
        raise ConfigurationError(f"{call}: only flat_map accepts a generator function")
    if kind not in ("fetch", "write") and not callable(fn):
        raise ConfigurationError(f"{label}() needs a function or a class, not {type(fn).__name__}")
    if split is not None:
        _check_split(call, split, is_async=is_async)
    # A class, a callable object or a method.
    has_instance = not inspect.isfunction(function)
    namespaces = (frame.f_globals for frame, _ in traceback.walk_stack(inspect.currentframe()))
    return Stage(
        kind=kind,
        factory=None if fn is None else _build_factory(call, fn, options, split),
        default_name=default_name or function_name or label,
        name=name,
        resources=_validate_stage_resources(options.get("resources")),
        batch_size=validate_optional_count("batch_size", batch_size),
        ragged_columns=validate_column_names("ragged_columns", ragged_columns),
        timeout_s=float(timeout_s),
        max_concurrency=validate_optional_count("max_concurrency", options.get("max_concurrency")),
        is_grouped=is_grouped,
        is_async=is_async,
        is_stateful=is_grouped or (label == "flat_map" and not is_async and has_instance),
        root_directories=frozenset(filter(None, map(find_root_directory, namespaces))),
        is_built_in=default_name is not None,
    )


def assign_stage_names(stages: Sequence[Stage]) -> list[str]:
    """Return a unique name for each stage. A repeated default name gets a numeric suffix."""
    names: dict[int, str] = {}
    # Explicit names take precedence, then the names of the engine's own stages.
    for index, stage in sorted(
        enumerate(stages), key=lambda pair: (pair[1].name is None, pair[1].factory is not None)
    ):
        if stage.name in names.values():
            raise ConfigurationError(f"two stages have name={stage.name!r}; names must be unique")
        name, suffix = stage.name or stage.default_name, 2
        while name in names.values():
            name, suffix = f"{stage.default_name}_{suffix}", suffix + 1
        names[index] = name
    return [names[index] for index in range(len(stages))]


def validate_count(parameter: str, value: object) -> int:
    """Return `value` if it is a positive integer, or raise `ConfigurationError`."""
    if isinstance(value, bool) or not isinstance(value, Integral) or int(value) < 1:
        raise ConfigurationError(f"{parameter} must be a positive integer, not {value!r}")
    return int(value)


def validate_optional_count(parameter: str, value: object) -> int | None:
    return None if value is None else validate_count(parameter, value)


def validate_on_change(on_change: OnChange) -> OnChange:
    if on_change not in get_args(OnChange):
        raise ConfigurationError(
            f"on_change must be 'error', 'replay', 'reprocess' or 'keep', not {on_change!r}"
        )
    return on_change


def validate_column_names(parameter: str, names: object) -> tuple[str, ...]:
    """Return `names` as a tuple if it is a collection of strings, or raise `ConfigurationError`."""
    if isinstance(names, Iterable) and not isinstance(names, str):
        column_names = tuple(names)
        if all(isinstance(name, str) for name in column_names):
            return column_names
    raise ConfigurationError(f"{parameter} must be a list of column names, not {names!r}")


def validate_variable_names(names: object) -> tuple[str, ...]:
    """Return `volatile_values` as a tuple, or raise `ConfigurationError`."""
    if isinstance(names, Iterable) and not isinstance(names, str):
        paths = tuple(names)
        if all(isinstance(path, str) and _VARIABLE_PATTERN.fullmatch(path) for path in paths):
            return paths
    raise ConfigurationError(
        f"volatile_values must be a list of names, such as ['RUN_ID', 'args.limit'], not {names!r}"
    )


def validate_file_patterns(patterns: object) -> tuple[str, ...]:
    """Return `volatile_files` as normalized texts, or raise `ConfigurationError`."""
    if isinstance(patterns, Iterable) and not isinstance(patterns, str):
        paths = [os.fspath(item) if isinstance(item, os.PathLike) else item for item in patterns]
        if all(isinstance(path, str) and os.path.isabs(path) for path in paths):
            return tuple(map(os.path.normpath, paths))
    raise ConfigurationError(
        "volatile_files must be a list of absolute paths or globs, such as "
        f"['/data/labels.json', '/**/cache/*.db'], not {patterns!r}"
    )


def validate_resources(resources: object) -> dict[str, int]:
    """Return a copy of `resources` if it maps names to positive integers."""
    if resources is None:
        return {}
    if not isinstance(resources, Mapping):
        raise ConfigurationError(
            f"resources must be a dict such as {{'model': 1}}, not {resources!r}"
        )
    counts = {}
    for name, amount in resources.items():
        _check_name("resource", name)
        is_whole = isinstance(amount, float) and amount.is_integer()
        counts[name] = validate_count(f"resources[{name!r}]", int(amount) if is_whole else amount)
    return counts


def _validate_stage_resources(resources: object) -> dict[str, float]:
    """Return a copy of `resources` if it maps names to positive integers or fractions below 1."""
    if not isinstance(resources, Mapping):
        return dict(validate_resources(resources))
    fractions = {
        name: float(amount)
        for name, amount in resources.items()
        if isinstance(amount, Real) and 0 < float(amount) < 1
    }
    return validate_resources({**resources, **dict.fromkeys(fractions, 1)}) | fractions


def _check_name(category: str, name: object) -> None:
    if not isinstance(name, str) or not _NAME_PATTERN.fullmatch(name):
        raise ConfigurationError(
            f"invalid {category} name {name!r}: expected letters, digits, '_', '.' or '-'"
        )


def _get_function_name(fn: object) -> str | None:
    """Return the name of a function, class or callable object, or None for a lambda."""
    name: str = getattr(fn, "__name__", type(fn).__name__)
    return name if _NAME_PATTERN.fullmatch(name) else None


def _has_property(fn: object, *predicates: Callable[[object], bool]) -> bool:
    """Return whether one of `predicates` holds for `fn` or its `__call__` method."""
    functions = (fn, fn.__call__) if callable(fn) else ()
    return any(predicate(function) for predicate in predicates for function in functions)


def _check_split(label: str, split: Any, *, is_async: bool) -> None:
    if isinstance(split, type) or not callable(split):
        raise ConfigurationError(f"{label}: split must be a function of a row, not {split!r}")
    if is_async or _has_property(split, inspect.iscoroutinefunction, inspect.isasyncgenfunction):
        raise ConfigurationError(f"{label}: with split=, neither fn nor split may be async")
    _check_arguments(f"{label}: split must accept a row", split, ({},), {})


def _build_factory(
    label: str, fn: Callable[..., Any], options: Mapping[str, Any], split: Callable[..., Any] | None
) -> StageFactory:
    for option in ("fn_args", "fn_constructor_args"):
        value = options.get(option)
        if isinstance(value, str | bytes) or not isinstance(value, Iterable | None):
            raise ConfigurationError(f"{option} must be a tuple, not {type(value).__name__}")
    factory = StageFactory(
        fn,
        tuple(options.get("fn_args") or ()),
        dict(options.get("fn_kwargs") or {}),
        tuple(options.get("fn_constructor_args") or ()),
        dict(options.get("fn_constructor_kwargs") or {}),
        split,
    )
    if isinstance(fn, type):
        if "__call__" not in dir(fn):
            raise ConfigurationError(f"{label}: a stage class needs a __call__ method")
        description = f"{label}: fn_constructor_args and fn_constructor_kwargs do not fit the class"
        _check_arguments(description, fn, factory.constructor_args, factory.constructor_kwargs)
    elif factory.constructor_args or factory.constructor_kwargs:
        raise ConfigurationError(
            f"{label}: constructor arguments need a class; a function takes fn_args and fn_kwargs"
        )
    else:
        description = f"{label}: the function must accept a row or batch, fn_args and fn_kwargs"
        _check_arguments(description, fn, ({}, *factory.args), factory.kwargs)
    return factory


def _check_arguments(
    description: str, fn: Callable[..., Any], args: tuple[Any, ...], kwargs: dict[str, Any]
) -> None:
    try:
        # A decorator may supply arguments, so the signature of the wrapped function does not apply.
        inspect.signature(fn, follow_wrapped=False).bind(*args, **kwargs)
    except TypeError as error:
        raise ConfigurationError(f"{description}: {error}") from None
    except ValueError:
        pass  # Some functions of extension modules have no signature.
