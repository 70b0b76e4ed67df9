"""The `filter` of a manifest: a pyarrow expression, carried as an Arrow IPC file.

That file holds function names and literal values, so decoding it runs no code of the user's.
"""

import re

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
    schema = pa.ipc.open_file(buffer).schema
    column_names, skipped_count, path_length = [], 0, 1
    for kind, value in _NODE_PATTERN.findall(schema.to_string(truncate_metadata=False)):
        if kind == "call":
            _check_function(value)
        elif kind == "nested_field_ref":
            path_length = int(value)
        elif skipped_count:
            skipped_count -= 1
        else:
            column_names.append(value)
            skipped_count, path_length = path_length - 1, 1
    return RowFilter(buffer.to_pybytes(), tuple(dict.fromkeys(column_names)))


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
    if result.type not in (pa.bool_(), pa.null()):
        raise ValueError(f"its result has type {result.type}; expected bool")
    is_selected: NDArray[np.bool_] = result.cast(pa.bool_()).fill_null(False).to_numpy()
    return is_selected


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
