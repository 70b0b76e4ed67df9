"""The `filter` of a manifest: a pyarrow expression, carried as an Arrow IPC file.

That file holds function names and literal values, so decoding it runs no code of the user's.
"""

import re
from itertools import islice

import numpy as np
import pyarrow as pa
import pyarrow.compute as pc
from numpy.typing import NDArray

from headrace.errors import ConfigurationError
from headrace.protocol.messages.source import RowFilter

# The file's schema metadata lists the expression's nodes in prefix order. Its keys repeat, and only
# the text of a schema shows all of them.
_NODE_PATTERN = re.compile(r"^(call|field_ref|nested_field_ref): '(.*)'$", re.MULTILINE)
# A filter is applied to one batch at a time, and again after a restart of the coordinator.
_RANDOM_FUNCTION = "random"


def encode_filter(expression: object) -> RowFilter:
    """Return `expression` as a message, or raise `ConfigurationError`."""
    if not isinstance(expression, pc.Expression):
        expression_type = type(expression)
        raise ConfigurationError(
            "filter must be a pyarrow expression such as pyarrow.compute.field('width') >= 640, "
            f"not {expression_type.__module__}.{expression_type.__qualname__}"
        )
    try:
        _, (buffer,) = expression.__reduce__()
    except pa.ArrowException as error:
        raise ConfigurationError(
            f"filter={expression} cannot be serialized; refer to its columns by name: {error}"
        ) from None
    data = buffer.to_pybytes()
    for kind, value in _list_nodes(data):
        if kind == "call":
            _check_function(value)
    return RowFilter(data, tuple(dict.fromkeys(path[0] for path in list_field_paths(data))))


def list_field_paths(expression: bytes) -> list[tuple[str, ...]]:
    """Return each column that `expression` names, with the names of its nested fields."""
    nodes, paths = iter(_list_nodes(expression)), []
    for kind, value in nodes:
        if kind == "nested_field_ref":
            paths.append(tuple(name for _, name in islice(nodes, int(value))))
        elif kind == "field_ref":
            paths.append((value,))
    return paths


def decode_filter(row_filter: RowFilter) -> pc.Expression:
    return pc.Expression._deserialize(pa.py_buffer(row_filter.expression))


def evaluate_filter(expression: pc.Expression, rows: pa.Table) -> NDArray[np.bool_]:
    """Return whether `expression` is true for each of `rows`. Null counts as false."""
    from pyarrow import acero

    nodes = [
        acero.Declaration("table_source", acero.TableSourceNodeOptions(rows)),
        acero.Declaration("project", acero.ProjectNodeOptions([expression])),
    ]
    result = acero.Declaration.from_sequence(nodes).to_table(use_threads=False).column(0)
    if result.null_count == len(result):  # pandas stores a column without values as float64.
        return np.zeros(len(result), np.bool_)
    if result.type != pa.bool_():
        raise ValueError(f"its result has type {result.type}; expected bool")
    is_selected: NDArray[np.bool_] = result.fill_null(False).to_numpy()
    return is_selected


def _list_nodes(expression: bytes) -> list[tuple[str, str]]:
    schema = pa.ipc.open_file(pa.py_buffer(expression)).schema
    return _NODE_PATTERN.findall(schema.to_string(truncate_metadata=False))


def _check_function(name: str) -> None:
    if name == _RANDOM_FUNCTION:
        raise ConfigurationError(
            "filter must select the same rows each time, so it cannot call 'random'"
        )
    try:
        kind = pc.get_function(name).kind
    except pa.ArrowKeyError:
        raise ConfigurationError(f"filter calls {name!r}, which pyarrow lacks") from None
    if kind not in ("scalar", "meta"):
        raise ConfigurationError(
            f"filter calls the {kind} function {name!r}; it must depend on one row alone"
        )
