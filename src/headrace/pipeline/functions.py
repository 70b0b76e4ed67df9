"""The code that pickled stages refer to. Executors import it, so its imports are light."""

import functools
from collections.abc import Callable
from dataclasses import dataclass, field
from types import CodeType
from typing import Any

from headrace.errors import ManifestError

Row = dict[str, Any]


@dataclass(frozen=True)
class StageFactory:
    """A user's function or class with its extra arguments. Each executor calls it once."""

    fn: Callable[..., Any]
    args: tuple[Any, ...] = ()
    kwargs: dict[str, Any] = field(default_factory=dict)
    constructor_args: tuple[Any, ...] = ()
    constructor_kwargs: dict[str, Any] = field(default_factory=dict)

    def __call__(self) -> Callable[[Any], Any]:
        function = self.fn
        if isinstance(function, type):
            function = function(*self.constructor_args, **self.constructor_kwargs)
        if self.args or self.kwargs:
            return lambda value: function(value, *self.args, **self.kwargs)
        return function


def restore_code(filename: str, build: Callable[..., CodeType], args: tuple[Any, ...]) -> CodeType:
    """Unpickle a code object with its `filename`, which cloudpickle drops and tracebacks need."""
    return build(*args).replace(co_filename=filename)


def restore_cache(function: Callable[..., Any], parameters: dict[str, Any]) -> Any:
    """Unpickle a function that was decorated with `functools.lru_cache`, with an empty cache."""
    return functools.lru_cache(**parameters)(function)


def open_row_file(row: Row) -> Row:
    """Add "data", a seekable file with the contents of the object at `row["uri"]`."""
    from headrace.storage.store import open_input

    if not row.get("uri"):
        raise ManifestError(f"fetch needs a value in the column 'uri'; the row has {list(row)}")
    return {**row, "data": open_input(row["uri"])}
