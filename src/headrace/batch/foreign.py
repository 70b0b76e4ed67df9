"""Converting the arrays of other libraries to numpy, without changing a value or losing a null.

It imports none of those libraries, except Arrow for columns that numpy cannot represent.
"""

import io
import pickle
import sys
from collections.abc import Callable
from itertools import pairwise
from typing import Any

import numpy as np

_TABLE_LIBRARIES = ("pandas", "polars", "pyarrow")


def is_tensor(value: object) -> bool:
    """Return whether `value` is an array of a library such as PyTorch, JAX or CuPy."""
    value_type = type(value)
    return (
        hasattr(value_type, "__dlpack__")
        and not issubclass(value_type, np.ndarray)
        and _get_library(value) not in _TABLE_LIBRARIES
    )


def convert_array(values: Any) -> np.ndarray:
    """Return a tensor on any device, or a column of a data frame, as a numpy array.

    Floats that numpy lacks, such as bfloat16, become float32. A null becomes None.
    """
    if type(values) is not np.ndarray:
        if is_tensor(values) and hasattr(values, "detach"):  # PyTorch
            is_narrow = values.is_floating_point() and values.element_size() < 4
            values = values.detach().cpu()
            if is_narrow and str(values.dtype) != "torch.float16":
                values = values.float()
            values = values.numpy(force=True)
        elif hasattr(values, "__cuda_array_interface__") and hasattr(values, "get"):  # CuPy
            values = values.get()
        elif _get_library(values) in _TABLE_LIBRARIES:
            values = _convert_table_column(values)
    array = np.asarray(values)
    return array.astype(np.float32) if array.dtype.type.__module__ == "ml_dtypes" else array


def dump_values(values: Any, buffer_callback: Callable[[Any], None] | None = None) -> bytes:
    """Pickle the values of a row, with only the elements of each view of a torch tensor."""
    if "torch" not in sys.modules:
        return pickle.dumps(values, pickle.HIGHEST_PROTOCOL, buffer_callback=buffer_callback)
    with io.BytesIO() as file:
        _TensorPickler(file, pickle.HIGHEST_PROTOCOL, buffer_callback=buffer_callback).dump(values)
        return file.getvalue()


def reduce_tensor_view(value: Any) -> Any:
    """Return the reduction of a copy, or NotImplemented. That of a view has its whole storage."""
    torch = sys.modules.get("torch")
    if type(value) is not getattr(torch, "Tensor", None) or not (
        torch and value.layout == torch.strided
    ):
        return NotImplemented
    if value.is_nested or value.untyped_storage().nbytes() <= value.nbytes:
        return NotImplemented
    copy = value.detach().clone().requires_grad_(value.requires_grad)
    return copy.__reduce_ex__(pickle.HIGHEST_PROTOCOL)


class _TensorPickler(pickle.Pickler):
    def reducer_override(self, value: object) -> Any:
        return reduce_tensor_view(value)


def find_index_order(values: Any) -> np.ndarray | None:
    """Return the positions of the labels 0, 1, ... if they form the index of a pandas column."""
    labels = np.asarray(getattr(values, "index", ()) if _get_library(values) == "pandas" else ())
    if labels.dtype.kind not in "iu":
        return None
    order = labels.argsort()
    return order if np.array_equal(labels[order], np.arange(len(labels))) else None


def build_object_column(values: Any) -> np.ndarray:
    """Return an array with one object per element of the sequence `values`."""
    return np.fromiter(values, dtype=object, count=len(values))


def _get_library(value: object) -> str:
    return type(value).__module__.partition(".")[0]


def _convert_table_column(column: Any) -> Any:
    dtype = getattr(column, "dtype", None)
    if isinstance(dtype, np.dtype):
        if not dtype.hasobject:
            return column
        import pandas as pd

        values = build_object_column([None if v is pd.NA or v is pd.NaT else v for v in column])
        # pandas marks a missing object with NaN, as after `reindex` or a left merge.
        values[[isinstance(value, float) and value != value for value in values]] = None
        return values
    if hasattr(column, "columns"):
        return column  # A whole data frame, of which each row is an array.
    import pyarrow as pa

    if type(dtype).__name__ == "SparseDtype":
        return (
            _convert_table_column(column.sparse.to_dense()) if hasattr(column, "sparse") else column
        )
    is_chunked = _get_library(column) == "polars" or isinstance(column, pa.ChunkedArray)
    array = pa.chunked_array(column) if is_chunked else pa.array(column)
    return _convert_arrow_array(array.combine_chunks() if hasattr(array, "chunks") else array)


def _convert_arrow_array(array: Any) -> np.ndarray:
    import pyarrow as pa

    if pa.types.is_dictionary(array.type):
        if pa.types.is_string_view(array.type.value_type):  # Arrow cannot decode these.
            return build_object_column(array.to_pylist())
        return _convert_arrow_array(array.dictionary_decode())
    is_list = pa.types.is_list(array.type) or pa.types.is_large_list(array.type)
    is_list |= pa.types.is_fixed_size_list(array.type)
    if not (is_list or pa.types.is_primitive(array.type)) or pa.types.is_null(array.type):
        return build_object_column(array.to_pylist())
    if array.null_count:
        # Numpy scalars keep the column's type, which therefore does not depend on the batch.
        column = np.full(len(array), None)
        is_valid = array.is_valid().to_numpy(zero_copy_only=False)
        column[is_valid] = build_object_column(_convert_arrow_array(array.drop_null()))
        return column
    if not is_list:
        return np.asarray(array.to_numpy(zero_copy_only=False))
    elements = _convert_arrow_array(array.flatten())
    if elements.dtype.hasobject:  # A null in one row must not turn the others into objects.
        return build_object_column([_convert_arrow_array(row.values) for row in array])
    if pa.types.is_fixed_size_list(array.type):
        return elements.reshape(len(array), array.type.list_size, *elements.shape[1:])
    offsets = array.offsets.to_numpy()
    return build_object_column([elements[i:j] for i, j in pairwise(offsets - offsets[0])])
