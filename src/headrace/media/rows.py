"""What all decoders share: the "data" column, `size`, `crop`, segments and optional libraries."""

import importlib.util
import math
from numbers import Integral
from typing import Any, BinaryIO, Literal

from headrace.errors import ConfigurationError, MediaError
from headrace.media.container.files import open_reader

Row = dict[str, Any]
Size = tuple[int, int]  # (height, width)
Crop = Literal["center"]
Quality = Literal["exact", "fast"]

_VERSION_1_NAMES = {"_fps": "fps", "_size": "size", "_sample_rate": "sample_rate"}


def extract_file(row: Row) -> tuple[BinaryIO, Row]:
    """Return `row["data"]` as a file with its own offset, without a copy, and the other columns."""
    columns = dict(row)
    if "data" not in columns:
        raise ConfigurationError(
            f"a decoder reads the column 'data', but the row has only {list(row)}. "
            "Add .fetch() before the decoder."
        )
    return open_reader(columns.pop("data")), columns


def read_segment(row: Row, start_column: str | None, end_column: str | None) -> tuple[float, float]:
    """Return the bounds in those columns, in seconds. A null or a missing option is infinite."""
    start_s = _read_bound(row, start_column, default_s=-math.inf)
    end_s = _read_bound(row, end_column, default_s=math.inf)
    if end_s < start_s:
        raise MediaError(
            f"the segment ends before it starts: {start_column}={start_s}, {end_column}={end_s}"
        )
    return start_s, end_s


def _read_bound(row: Row, column: str | None, default_s: float) -> float:
    if column is None:
        return default_s
    if column not in row:
        raise ConfigurationError(
            f"the decoder reads a segment bound from the column {column!r}, but the row has "
            f"only {list(row)}"
        )
    value = row[column]
    try:
        bound_s = math.nan if value is None or value == "" else float(value)
    except (TypeError, ValueError):
        raise MediaError(f"{column} must be a number of seconds or null, not {value!r}") from None
    return default_s if math.isnan(bound_s) else bound_s


class Decoder:
    """Restores the options of a job in `--state` format version 1, whose names start with "_"."""

    def __setstate__(self, state: dict[str, Any]) -> None:
        options = {_VERSION_1_NAMES.get(name, name): value for name, value in state.items()}
        if "_window_length" in options:
            options["window_s"] = options.pop("_window_length") / options["sample_rate"]
        self.__dict__.update(options)


def validate_geometry(size: Size | None, crop: Crop | None) -> Size | None:
    """Return `size` as a tuple of `int`, or raise `ConfigurationError`."""
    if crop not in (None, "center"):
        raise ConfigurationError(f"crop must be 'center' or None, not {crop!r}")
    if crop and size is None:
        raise ConfigurationError(f"crop={crop!r} needs a size, which gives the aspect ratio")
    candidate: object = size
    match candidate:
        case None:
            return None
        case (Integral() as height, Integral() as width) if min(int(height), int(width)) > 0:
            return int(height), int(width)
    raise ConfigurationError(f"size must be two positive integers (height, width), not {size!r}")


def validate_column_name(parameter: str, column: object) -> None:
    if not isinstance(column, str | None):
        raise ConfigurationError(f"{parameter} must be the name of a column, not {column!r}")


def validate_quality(quality: object) -> None:
    if quality not in ("exact", "fast"):
        raise ConfigurationError(f"quality must be 'exact' or 'fast', not {quality!r}")


def compute_center_margins(size: Size, shape: tuple[float, float]) -> tuple[float, float]:
    """Return the margins, at the top and at the left, that leave `size` proportional to `shape`."""
    scale = min(size[0] / shape[0], size[1] / shape[1])
    return max(0, size[0] - shape[0] * scale) / 2, max(0, size[1] - shape[1] * scale) / 2


def require_library(module_name: str) -> None:
    """Raise `ConfigurationError` unless `module_name` is installed. It is not imported."""
    if importlib.util.find_spec(module_name) is None:
        raise ConfigurationError(
            f"decoding needs the module {module_name!r}, which is not installed. Install the "
            "extra 'headrace[media]' on the client and on every worker that decodes."
        )
