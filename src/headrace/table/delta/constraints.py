"""The rules that another program can impose on writers without changing the protocol version."""

import json
from collections.abc import Iterator
from typing import Any

from headrace.errors import TableError
from headrace.table.delta.delta_log import DeltaLog

_CHECK_PROPERTY_PREFIX = "delta.constraints."
_APPEND_ONLY_PROPERTY = "delta.appendOnly"


def check_constraints(log: DeltaLog) -> None:
    """Raise `TableError` if new rows must satisfy a constraint. Headrace evaluates none."""
    metadata = log.get_metadata()
    constraints = [
        *_find_constraints(json.loads(metadata.schema_string), ""),
        *(name for name in metadata.configuration if name.startswith(_CHECK_PROPERTY_PREFIX)),
    ]
    if constraints:
        raise TableError(
            f"{log.display_uri} has constraints that Headrace does not enforce: "
            f"{', '.join(constraints)}. Drop them, or use another table URI."
        )


def check_removal_allowed(log: DeltaLog) -> None:
    """Raise `TableError` if the table forbids the removal of rows."""
    if log.get_metadata().configuration.get(_APPEND_ONLY_PROPERTY, "").lower() == "true":
        raise TableError(
            f"{log.display_uri} sets {_APPEND_ONLY_PROPERTY}, so its rows cannot be replaced or "
            "deleted. Unset the property, or use another table URI."
        )


def _find_constraints(delta_type: Any, path: str) -> Iterator[str]:
    if isinstance(delta_type, str):
        return
    if not delta_type.get("containsNull", True) or not delta_type.get("valueContainsNull", True):
        yield f"NOT NULL on the elements of {path}"
    for key in ("elementType", "keyType", "valueType"):
        yield from _find_constraints(delta_type.get(key, ""), path)
    for field in delta_type.get("fields", []):
        field_path = f"{path}.{field['name']}".removeprefix(".")
        if not field.get("nullable", True):
            yield f"NOT NULL on {field_path}"
        if "delta.invariants" in (field.get("metadata") or {}):
            yield f"an invariant on {field_path}"
        yield from _find_constraints(field["type"], field_path)
