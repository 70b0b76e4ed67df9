"""The id, URI and version columns: their lookup by name, and the text of an id."""

import operator
import re
import uuid
from collections import Counter
from collections.abc import Collection, Sequence
from typing import NamedTuple, SupportsIndex

from headrace.protocol.messages.source import ManifestSource

# Internal columns of converted sources, each of which holds a whole row.
JSON_COLUMN = "__headrace_json"
PICKLE_COLUMN = "__headrace_pickle"
# Internal columns of sources that know the versions or the sizes of their inputs.
VERSION_COLUMN = "__headrace_version"
SIZE_COLUMN = "__headrace_size"
WRITE_TIME_COLUMN = "__headrace_write_time"
# With "uri", the fields of a `ListedFile`.
LISTING_COLUMNS = (SIZE_COLUMN, VERSION_COLUMN, WRITE_TIME_COLUMN)


class _MissingColumnError(ValueError):
    """No column has the expected name."""


class KeyColumns(NamedTuple):
    """The names of the columns that identify an input. Without `id`, the URI is the id."""

    id: str | None
    uri: str | None


def find_key_columns(names: Collection[str], source: ManifestSource) -> KeyColumns:
    """Return the spelling in `names` of the columns that `source` names, or raise ValueError.

    The default URI column may be absent, unless it is fetched or serves as the id.
    """
    try:
        uri_name = find_column(names, "uri_column", source.uri_column)
    except _MissingColumnError as error:
        if source.requires_uri or source.uri_column != "uri":
            raise
        if source.id_column is None:
            raise ValueError(
                f"{error}; set uri_column, or id_column if there are no URIs"
            ) from None
        uri_name = None
    if source.id_column is None:
        return KeyColumns(None, uri_name)
    return KeyColumns(find_column(names, "id_column", source.id_column), uri_name)


def find_version_column(names: Collection[str], source: ManifestSource) -> str | None:
    """Return the spelling in `names` of the version column of `source`, or raise ValueError."""
    if source.version_column is None:
        return None
    return find_column(names, "version_column", source.version_column)


def build_renames(keys: KeyColumns, source: ManifestSource) -> dict[str, str]:
    """Map each of `keys` that `source` spells differently to that spelling."""
    pairs = zip(keys, (source.id_column, source.uri_column), strict=True)
    return {old: new for old, new in pairs if old and new and old != new}


def find_column(names: Collection[str], parameter: str, expected_name: str) -> str:
    """Return the one of `names` that is `expected_name`, apart from case and separators."""
    if expected_name in names:
        return expected_name
    matches = [name for name in names if normalize_name(name) == normalize_name(expected_name)]
    if len(matches) != 1:
        raise (ValueError if matches else _MissingColumnError)(
            f"{'more than one' if matches else 'no'} column matches "
            f"{parameter}={expected_name!r}; the columns are {str(list(names))[:1000]}"
        )
    return matches[0]


def normalize_name(name: str) -> str:
    return re.sub(r"[\s_-]+", "_", name.strip().casefold())


def check_column_names(names: Sequence[str]) -> None:
    """Raise ValueError for a repeated name, or one that would get user data unpickled."""
    for name, count in Counter(names).items():
        if name and count > 1:
            raise ValueError(f"{count} columns are named {name!r}")
        if name in (JSON_COLUMN, PICKLE_COLUMN, *LISTING_COLUMNS):
            raise ValueError(f"the column name {name!r} is reserved")


def format_id(value: object) -> str:
    """Return the text of an id. None becomes the empty id, which the audit refuses."""
    if isinstance(value, str | uuid.UUID):
        return str(value)
    if value is None:
        return ""
    if isinstance(value, int | SupportsIndex) and not isinstance(value, bool):
        return str(operator.index(value))
    raise ValueError(f"an id must be a string or an integer, not {type(value).__name__}")
