"""Column types, and the rules that combine two of them without changing any value."""

from dataclasses import dataclass
from typing import TypeAlias

# The type of None, and of the elements of an empty list. It merges with every type.
VOID = "void"
UINT64 = "decimal(20,0)"
DECIMAL = "decimal(38,18)"

_SIGNED_TYPES = ("byte", "short", "integer", "long")
_INTEGER_TYPES = (*_SIGNED_TYPES, UINT64)
_FLOAT_TYPES = ("float", "double")
_FRACTION_TYPES = (*_FLOAT_TYPES, DECIMAL)


@dataclass(frozen=True, slots=True)
class ArrayType:
    """A list of any length."""

    element: "ColumnType"


@dataclass(frozen=True, slots=True)
class IntegerRange:
    """Integers that are in no file yet, so any type that holds them exactly can store them."""

    default_type: str
    minimum: int
    maximum: int


# A str is the name of a Delta primitive type, and a dict is a struct.
ColumnType: TypeAlias = "str | IntegerRange | ArrayType | dict[str, ColumnType]"


class ColumnTypeError(Exception):
    """The values of a column have no lossless representation in one type."""

    def __init__(self, column: str, reason: str) -> None:
        super().__init__(f"column {column!r} {reason}")


class IntegerColumnError(ColumnTypeError):
    """A column is stored as integers, but also has fractions. Neither input is at fault."""


def join_column_name(parent: str, name: str) -> str:
    """Return the dotted name of a struct field. `parent` is empty for a top-level column."""
    return f"{parent}.{name}" if parent else name


def format_type(column_type: ColumnType) -> str:
    """Return the name of `column_type` for an error message."""
    match column_type:
        case str():
            return column_type
        case IntegerRange():
            return column_type.default_type
        case ArrayType():
            return f"array<{format_type(column_type.element)}>"
        case _:
            fields = (f"{name}: {format_type(field)}" for name, field in column_type.items())
            return f"struct<{', '.join(fields)}>"


def resolve_type(column_type: ColumnType) -> ColumnType:
    """Return the type to store: `column_type` with each IntegerRange replaced by its default."""
    match column_type:
        case str():
            return column_type
        case IntegerRange():
            return column_type.default_type
        case ArrayType():
            return ArrayType(resolve_type(column_type.element))
        case _:
            return {name: resolve_type(field) for name, field in column_type.items()}


def merge_types(
    old: ColumnType, new: ColumnType, column: str, can_widen: bool = True
) -> ColumnType:
    """Return the narrowest type that holds both `old` and `new`, or raise ColumnTypeError.

    Without `can_widen`, a primitive type in `old` must stay as it is.
    """
    if old == new or new == VOID:
        return old
    if old == VOID:
        return new
    if isinstance(old, ArrayType) and isinstance(new, ArrayType):
        return ArrayType(merge_types(old.element, new.element, f"{column}[]", can_widen))
    if isinstance(old, dict) and isinstance(new, dict):
        return merge_fields(old, new, column, can_widen)
    merged = _merge_numbers(old, new) or _merge_numbers(new, old)
    if old in _INTEGER_TYPES and new in _FRACTION_TYPES:
        raise IntegerColumnError(
            column,
            f"has type {new}, but is stored as {old} because its first values were integers; "
            "return one type from the last stage (0.0, not 0), and write to a new table or "
            "convert the stored column (docs/column-types.md)",
        )
    if old in _FRACTION_TYPES and new in _INTEGER_TYPES:
        raise IntegerColumnError(
            column,
            f"is stored as {old}, but a worker that had seen only integers wrote it as {new}; "
            "run the pipeline again to resume, and return one type (0.0, not 0) to prevent this",
        )
    if merged is None or not (can_widen or merged == old or isinstance(old, IntegerRange)):
        advice = "" if can_widen else ", or write to a new table"
        raise ColumnTypeError(
            column,
            f"has type {format_type(new)}, but other rows have type {format_type(old)}; "
            f"convert the values to one type in the last stage{advice}",
        )
    return merged


def merge_fields(
    old: dict[str, ColumnType], new: dict[str, ColumnType], parent: str, can_widen: bool = True
) -> dict[str, ColumnType]:
    """Return the union of two structs' fields, sorted by name."""
    return {
        name: merge_types(
            old.get(name, VOID), new.get(name, VOID), join_column_name(parent, name), can_widen
        )
        for name in sort_field_names(old.keys() | new.keys(), parent)
    }


def sort_field_names(names: set[str], parent: str) -> list[str]:
    """Validate and sort `names`, so that field order does not depend on which row came first."""
    spellings: dict[str, str] = {}
    for name in names:
        if not (isinstance(name, str) and name and name.isprintable()):
            raise ColumnTypeError(
                join_column_name(parent, str(name)),
                f"has the key {name!r} of type {type(name).__name__}; "
                "keys must be printable, non-empty strings",
            )
        if (other := spellings.setdefault(name.lower(), name)) != name:
            raise ColumnTypeError(
                join_column_name(parent, name),
                f"differs from {other!r} only in letter case, which Delta Lake does not allow",
            )
    return sorted(names)


def _merge_numbers(first: ColumnType, second: ColumnType) -> str | IntegerRange | None:
    match first, second:
        case IntegerRange() as left, IntegerRange() as right:
            return IntegerRange(
                max(left.default_type, right.default_type, key=_INTEGER_TYPES.index),
                min(left.minimum, right.minimum),
                max(left.maximum, right.maximum),
            )
        case IntegerRange() as integers, str(name):
            return _fit_integers(integers, name)
        case str(left_name), str(right_name):
            # Readers widen a file's values within a family, but not from integer to float.
            for family in (_SIGNED_TYPES, _FLOAT_TYPES):
                if left_name in family and right_name in family:
                    return max(left_name, right_name, key=family.index)
    return None


def _fit_integers(integers: IntegerRange, name: str) -> str | None:
    """Return the type `name`, or a wider one of its family, that holds `integers` exactly."""
    magnitude = max(-integers.minimum, integers.maximum)
    if name in (UINT64, DECIMAL):
        return name
    if name in _FLOAT_TYPES and magnitude <= 2**53:
        return name if magnitude <= 2**24 else "double"
    if name in _SIGNED_TYPES and integers.maximum < 2**63:
        signed_type = "long" if integers.default_type == UINT64 else integers.default_type
        return max(name, signed_type, key=_SIGNED_TYPES.index)
    return None
