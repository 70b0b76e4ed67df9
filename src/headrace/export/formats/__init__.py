"""The formats of an export. Each is imported when it is used, because some need an extra."""

import pkgutil
from typing import TYPE_CHECKING

from headrace.errors import ConfigurationError

if TYPE_CHECKING:
    from headrace.export.formats.base import TargetFormat

FORMAT_CLASSES = {
    "lance": "lance:LanceFormat",
    "iceberg": "iceberg:IcebergFormat",
    "parquet": "parquet:ParquetFormat",
    "webdataset": "webdataset:WebDatasetFormat",
}


def load_format(name: str) -> "type[TargetFormat]":
    if not isinstance(name, str) or name not in FORMAT_CLASSES:
        raise ConfigurationError(f"format must be one of {', '.join(FORMAT_CLASSES)}, not {name!r}")
    try:
        format_class: type[TargetFormat] = pkgutil.resolve_name(
            f"{__name__}.{FORMAT_CLASSES[name]}"
        )
    except ModuleNotFoundError as error:
        raise ConfigurationError(
            f"an export to {name} needs the module {error.name!r}: pip install 'headrace[{name}]'"
        ) from None
    return format_class
