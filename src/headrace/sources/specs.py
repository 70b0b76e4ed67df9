"""Client-side construction of a source."""

import hashlib
import io
import pickle
from collections import Counter
from collections.abc import Callable, Iterable, Mapping
from enum import Enum
from itertools import chain
from typing import Any

import cloudpickle
from msgspec.structs import replace

from headrace.batch.pickler import pickle_value
from headrace.errors import ConfigurationError, ManifestError
from headrace.protocol.messages.source import (
    DeltaSource,
    ItemSource,
    ManifestSource,
    ResultSource,
    SourceSpec,
)
from headrace.sources.columns import format_id
from headrace.storage.signed_urls import remove_credentials
from headrace.storage.uri import normalize_uri

MAX_LITERAL_ID_LENGTH = 200
# The id of an item with a reference cycle through a set covers this many levels of nested sets.
_MAX_CYCLIC_SET_DEPTH = 3

RowConverter = Callable[[dict[str, Any]], dict[str, Any]]

_SCALAR_TYPES = frozenset([str, int, float, bool, type(None)])


def pin_source(source: SourceSpec) -> SourceSpec:
    """Return the source to submit, from which a restarted coordinator reads the same snapshot."""
    if isinstance(source, DeltaSource):
        from headrace.sources.delta import pin_snapshot

        return pin_snapshot(source)
    if isinstance(source, ResultSource):
        from headrace.sources.results import pin_results

        return pin_results(source)
    return source


def require_uri_column(source: SourceSpec) -> SourceSpec:
    """Return `source` for a pipeline that starts with `fetch`."""
    if isinstance(source, ManifestSource | DeltaSource):
        return replace(source, requires_uri=True)
    return source


def check_selected_column(source: SourceSpec, parameter: str, name: str) -> None:
    """Raise `ConfigurationError` if the `columns` of `source` omit the column `name`."""
    if isinstance(source, ManifestSource | DeltaSource):
        columns = source.selection.columns
        if columns is not None and name not in (*columns, "input_id", source.id_column):
            raise ConfigurationError(
                f"{parameter}={name!r} is not among the reader's columns={list(columns)}; add it"
            )


def build_item_source(
    items: Iterable[Any],
    id_column: str | None,
    compute_digest: Callable[[object], str],
    classes: set[type] | None = None,
    convert_row: RowConverter | None = None,
) -> ItemSource:
    """Pickle each of `items` as a row. An item that is not a mapping becomes {"item": item}.

    Without `id_column`, the id is the item's "input_id", else its "uri", else it is derived from
    the content. An index would make an edited list inherit the outcomes of the previous one.
    `compute_digest` returns the hexadecimal digest of any object. `classes` receives the classes
    of the objects in the rows. `convert_row` changes no id or version, since tables store those.
    """
    if isinstance(items, str | bytes | Mapping):
        raise ManifestError(f"items must be a list or an iterator, not {type(items).__name__}")
    source = ItemSource([], [], [], [])
    occurrence_counts: Counter[str] = Counter()
    first_rows: dict[str, bytes] = {}
    # The index in `source` of each URL with credentials, by its id.
    url_indexes: dict[str, int] = {}
    has_uri_ids = id_column is None
    for index, item in enumerate(items):
        row = dict(item) if isinstance(item, Mapping) else {"item": item}
        if isinstance(chosen_id := row.get("input_id"), str):
            has_uri_ids &= remove_credentials(chosen_id) == chosen_id
        try:
            if convert_row and "uri" in row:
                row["uri"] = convert_row(row)["uri"]
            if row.get("uri"):
                row["uri"] = normalize_uri(row["uri"])
            input_id = row["input_id"] = _choose_id(row, id_column, occurrence_counts)
            pickled_row, version = _encode_row(row, compute_digest, classes)
            if convert_row:
                pickled_row = _encode_row(row := convert_row(row), compute_digest, classes)[0]
        except (TypeError, ValueError, pickle.PicklingError) as error:
            raise ManifestError(f"items[{index}]: {error}") from error
        # The coordinator compares pickles, and equal values can have different ones.
        first_row = first_rows.setdefault(input_id, pickled_row)
        if first_row != pickled_row and _are_equal(pickle.loads(first_row), row):
            pickled_row = first_row
        position = len(source.rows)
        is_uri_id = has_uri_ids and input_id == row.get("uri")
        if is_uri_id and (url_id := remove_credentials(input_id)) != input_id:
            earlier_position = url_indexes.setdefault(url_id, position)
            keys = {"uri": input_id, "input_id": input_id}
            if earlier_position < position and _are_equal(
                pickle.loads(source.rows[earlier_position]) | keys, row
            ):
                position = earlier_position  # The earlier signature may have expired.
        target = slice(position, position + 1)
        source.input_ids[target], source.uris[target] = [input_id], [row.get("uri") or ""]
        source.rows[target], source.versions[target] = [pickled_row], [version]
    return replace(source, has_uri_ids=has_uri_ids)


def _encode_row(
    row: dict[str, Any], compute_digest: Callable[[object], str], classes: set[type] | None
) -> tuple[bytes, int]:
    """Return the pickle and the version of `row`."""
    if _SCALAR_TYPES.issuperset(map(type, chain(row, row.values()))):
        # This is several times faster, and most items are flat.
        text = "".join(sorted(map(ascii, row.items())))
        return pickle.dumps(row), int.from_bytes(hashlib.sha256(text.encode()).digest()[:8])
    return pickle_value(row, classes), int(compute_digest(row)[:16], 16)


def _are_equal(first_row: dict[str, Any], second_row: dict[str, Any]) -> bool:
    try:
        return first_row == second_row
    except (RuntimeError, ValueError):
        # A comparison of arrays has no truth value.
        return _hash_value(first_row) == _hash_value(second_row)


def _choose_id(row: dict[str, Any], id_column: str | None, occurrence_counts: Counter[str]) -> str:
    column = id_column or next((name for name in ("input_id", "uri") if name in row), None)
    if column is None:
        content_id = _derive_content_id(row)
        occurrence_counts[content_id] += 1
        count = occurrence_counts[content_id]
        return content_id if count == 1 else f"{content_id}#{count}"
    if column not in row:
        raise ValueError(f"no key matches id_column={column!r}; the keys are {list(row)}")
    return format_id(row[column])


def _derive_content_id(row: dict[str, Any]) -> str:
    if len(row) == 1:
        (value,) = row.values()
        text = str(value) if isinstance(value, str | int) else ""
        if text.strip() and len(text) <= MAX_LITERAL_ID_LENGTH and "#" not in text:
            return text
    return _hash_value(row)


class _SetHasher:
    """Hashes nested sets down to `max_depth`. If that is None, a cycle raises RecursionError."""

    def __init__(self, max_depth: int | None) -> None:
        self._max_depth = max_depth
        self._ancestor_ids: list[int] = []
        # By id and depth. The reference to the set prevents the reuse of its id.
        self._digests: dict[tuple[int, int], tuple[str, object]] = {}

    def hash_set(self, value: set[Any] | frozenset[Any]) -> str:
        if (depth := len(self._ancestor_ids)) == self._max_depth:
            return str(len(value))
        if self._max_depth is None and id(value) in self._ancestor_ids:
            raise RecursionError("value is part of a reference cycle")
        if (key := (id(value), depth)) not in self._digests:
            self._ancestor_ids.append(id(value))
            self._digests[key] = _hash_value(value, self), value
            self._ancestor_ids.pop()
        return self._digests[key][0]


class _ClassNamePickler(cloudpickle.Pickler):  # type: ignore[misc]
    set_hasher: _SetHasher

    def persistent_id(self, value: object) -> str | None:
        if isinstance(value, Enum):  # Its value may be its position in the class.
            return f"{type(value).__qualname__}.{value.name}"
        if isinstance(value, set | frozenset):
            return self.set_hasher.hash_set(value)
        return value.__qualname__ if isinstance(value, type) else None


def _pickle_with_class_names(value: object, set_hasher: _SetHasher) -> bytes:
    pickler = _ClassNamePickler(file := io.BytesIO())
    pickler.set_hasher = set_hasher
    pickler.dump(value)
    return file.getvalue()


def _hash_value(value: object, set_hasher: _SetHasher | None = None) -> str:
    """Return a digest that is independent of key order, set order and object identity."""
    if isinstance(value, Mapping | set | frozenset):
        members = value.items() if isinstance(value, Mapping) else value
        content = "".join(sorted(_hash_value(item, set_hasher) for item in members)).encode()
    elif isinstance(value, list | tuple):
        content = "".join(_hash_value(item, set_hasher) for item in value).encode()
    elif isinstance(value, str | int | float | None):
        content = ascii(value).encode()
    elif set_hasher:
        content = _pickle_with_class_names(value, set_hasher)
    else:
        content = cloudpickle.dumps(value)
        if b"_make_skeleton_" in content:  # A class that is pickled by value has a random id.
            try:
                content = _pickle_with_class_names(value, _SetHasher(None))
            except (RecursionError, pickle.PicklingError):  # cloudpickle converts the former.
                content = _pickle_with_class_names(value, _SetHasher(_MAX_CYCLIC_SET_DEPTH))
    return hashlib.sha256(f"{type(value).__name__}:".encode() + content).hexdigest()[:32]
