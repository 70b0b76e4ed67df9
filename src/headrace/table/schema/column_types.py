"""Column types, and the rules that combine two of them without changing any value.

`merge_types` is commutative and associative, so a table's schema depends only on its values: not
on their order, on which worker saw them, or on where a job was interrupted.
"""

from dataclasses import dataclass
from typing import TypeAlias

# The type of None, and of the elements of an empty list. It merges with every type.
VOID = "void"
UINT64 = "decimal(20,0)"
DECIMAL = "decimal(38,18)"

# Each type holds every value of those before it.
INTEGER_TYPES = ("byte", "short", "integer", "long", UINT64)
FLOAT_TYPES = ("float", "double")
OTHER_TYPES = (VOID, DECIMAL, "boolean", "string", "binary", "date", "timestamp")

# The Delta protocol forbids an array of void, and DuckDB opens no table that has a void column.
_STORED_VOID_TYPE = "string"


@dataclass(frozen=True, slots=True)
class ArrayType:
    """A list of any length."""

    element: "ColumnType"


@dataclass(frozen=True, slots=True)
class IntegerType:
    """Integers of the Delta type `name`.

    Attributes:
        float_type: The narrowest of FLOAT_TYPES that holds them all exactly, if there is one.
    """

    name: str
    float_type: str | None

    @classmethod
    def from_range(cls, name: str, minimum: int, maximum: int) -> "IntegerType":
        magnitude = max(-minimum, maximum)
        return cls(
            name, "float" if magnitude <= 2**24 else "double" if magnitude <= 2**53 else None
        )


# A str is the name of any other Delta primitive type, and a dict is a struct.
ColumnType: TypeAlias = "str | IntegerType | ArrayType | dict[str, ColumnType]"


class ColumnTypeError(Exception):
    """The values of a column have no lossless representation in one type."""

    def __init__(self, column: str, reason: str) -> None:
        super().__init__(f"column {column!r} {reason}")


def join_column_name(parent: str, name: str) -> str:
    """Return the dotted name of a struct field. `parent` is empty for a top-level column."""
    return f"{parent}.{name}" if parent else name


def format_type(column_type: ColumnType) -> str:
    """Return the name of `column_type` for an error message."""
    match column_type:
        case str():
            return column_type
        case IntegerType():
            return column_type.name
        case ArrayType():
            return f"array<{format_type(column_type.element)}>"
        case _:
            fields = (f"{name}: {format_type(field)}" for name, field in column_type.items())
            return f"struct<{', '.join(fields)}>"


def get_stored_type(column_type: ColumnType) -> ColumnType:
    """Return the type that the table declares, in which every primitive type is a str."""
    match column_type:
        case str():
            return _STORED_VOID_TYPE if column_type == VOID else column_type
        case IntegerType():
            return column_type.name
        case ArrayType():
            return ArrayType(get_stored_type(column_type.element))
        case _:
            return {name: get_stored_type(field) for name, field in column_type.items()}


def merge_types(old: ColumnType, new: ColumnType, column: str) -> ColumnType:
    """Return the narrowest type that holds both `old` and `new`, or raise ColumnTypeError."""
    if old == new or new == VOID:
        return old
    if old == VOID:
        return new
    if isinstance(old, ArrayType) and isinstance(new, ArrayType):
        return ArrayType(merge_types(old.element, new.element, f"{column}[]"))
    if isinstance(old, dict) and isinstance(new, dict):
        return merge_fields(old, new, column)
    if merged := _merge_numbers(old, new) or _merge_numbers(new, old):
        return merged
    raise ColumnTypeError(
        column,
        f"has type {format_type(new)}, but other rows have type {format_type(old)}, and no type "
        "holds both exactly; convert the values to one type in the last stage, declare it "
        "with write_delta(schema=)",
    )


def merge_fields(
    old: dict[str, ColumnType], new: dict[str, ColumnType], parent: str
) -> dict[str, ColumnType]:
    """Return the union of two structs' fields, sorted by name."""
    return {
        name: merge_types(old.get(name, VOID), new.get(name, VOID), join_column_name(parent, name))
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


def _merge_numbers(first: ColumnType, second: ColumnType) -> str | IntegerType | None:
    match first, second:
        case IntegerType() as left, IntegerType() as right:
            return IntegerType(
                max(left.name, right.name, key=INTEGER_TYPES.index),
                max(left.float_type, right.float_type, key=(*FLOAT_TYPES, None).index),
            )
        case IntegerType(), str(name) if name == DECIMAL:
            return name
        case IntegerType(float_type=str(left_name)) | str(left_name), str(right_name):
            if left_name in FLOAT_TYPES and right_name in FLOAT_TYPES:
                return max(left_name, right_name, key=FLOAT_TYPES.index)
    return None
