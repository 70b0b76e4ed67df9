"""The source rows of a few committed inputs, which a job replays if its manifest lacks them.

Each version is an immutable object that a record names. An entry counts only if the index has its
input's version. It is JSON, so that write access to a table does not run code on workers.
"""

import datetime
import decimal
import io
import json
import pickle
import re
import uuid
import zoneinfo
from collections.abc import Callable, Collection
from contextlib import suppress
from itertools import compress
from typing import Any

import msgspec
from msgspec import Struct

from headrace.batch.omitted_value import OmittedValue
from headrace.protocol.messages.job import InputRecord
from headrace.storage.failures import ObjectNotFoundError
from headrace.storage.uri import redact_text
from headrace.table.commit.record_chain import RecordChain
from headrace.table.delta.layout import PROGRESS_DIRECTORY
from headrace.table.delta.table_store import TableStore
from headrace.units import KIB

_MAX_ROW_BYTES = 64 * KIB
# Free text and connection strings must not match. Only a directory may have "=", as in Hive.
_URI_PATTERN = re.compile(r"(\w+://[\w.:@-]*)?/([\w.%+~=-]*/)*[\w.%+~-]+\.\w{2,5}")
_DIGEST_PATTERN = re.compile(r"(sha256:|md5:)?[0-9a-f]{32,64}", re.I)
# A number in a CSV manifest, such as the start of a segment. Longer ones may be confidential.
_NUMBER_PATTERN = re.compile(r"\s*[-+]?\d{0,6}(\.\d*)?\s*")
_SUBSTITUTES = {
    type(value).__name__: value for value in ("7919", b"7919", 7919, 7919.5, True, [7919], {"x": 1})
}

# The only globals that a row's pickle may name. pyarrow makes time zones of `zoneinfo` or `pytz`.
_DATA_GLOBALS: dict[tuple[str, str], Callable[..., Any]] = {
    **{
        (cls.__module__, cls.__name__): cls
        for cls in (
            *(datetime.date, datetime.datetime, datetime.time, datetime.timedelta),
            *(datetime.timezone, decimal.Decimal, uuid.UUID),
        )
    },
    ("zoneinfo", "ZoneInfo"): zoneinfo.ZoneInfo,
    ("zoneinfo", "ZoneInfo._unpickle"): lambda key, _: zoneinfo.ZoneInfo(key),
    ("builtins", "getattr"): lambda _, name: _DATA_GLOBALS["zoneinfo", f"ZoneInfo.{name}"],
    ("pytz", "_UTC"): lambda: zoneinfo.ZoneInfo("UTC"),
    ("pytz", "_p"): lambda key, *_: zoneinfo.ZoneInfo(key),
}
# Any value but a JSON scalar is a list of the name of its type and the arguments of this function.
_DECODERS: dict[str, Callable[..., Any]] = {
    "OmittedValue": OmittedValue,
    "list": lambda *items: list(items),
    "tuple": lambda *items: items,
    "dict": lambda *pairs: dict(pairs),
    "bytes": bytes.fromhex,
    "date": datetime.date.fromisoformat,
    "datetime": lambda text, zone: datetime.datetime.fromisoformat(text).replace(tzinfo=zone),
    "time": datetime.time.fromisoformat,
    "timedelta": datetime.timedelta,
    "timezone": datetime.timezone,
    "ZoneInfo": zoneinfo.ZoneInfo,
    "Decimal": decimal.Decimal,
    "UUID": uuid.UUID,
}


class StoredInput(Struct, frozen=True):
    input_id: str
    uri: str
    version: int
    # JSON text, because a row may have NaN.
    row: str
    # What `read_object_digests` has returned for `uri` at the end of its job, if anything.
    object_digest: str = ""

    def build_record(self, position: int, *, uses_substitutes: bool = False) -> InputRecord:
        """With `uses_substitutes`, an omitted column has an arbitrary value of its type."""
        row = dict(_decode_value(json.loads(self.row)))
        for name, value in row.items():
            if type(value) is OmittedValue:
                value.position = position
                row[name] = _SUBSTITUTES.get(value.type_name, value) if uses_substitutes else value
        return InputRecord(position, self.input_id, self.uri, pickle.dumps(row))


class StoredInputs(Struct, frozen=True):
    inputs: list[StoredInput] = []
    # For `read_results`: each Delta schema of the source columns, by the first epoch that read it.
    source_schemas: dict[int, str] = {}


def build_stored_input(
    record: InputRecord,
    version: int,
    is_named: Callable[[str], bool],
    is_in_output: Callable[[str, Any], bool],
) -> StoredInput | None:
    """Keep the values that the table has anyway, and named numbers, URIs and checksums.

    Return None if the code names another column, or the row is large, has other objects than plain
    data, or has a URL with a credential.
    """

    def select_value(name: str, value: Any) -> Any:
        is_key = isinstance(value, str | int) and str(value) in (record.input_id, record.uri)
        if value is None or is_key:
            return value
        patterns = (_URI_PATTERN, _NUMBER_PATTERN)
        is_plain_text = isinstance(value, str) and any(item.fullmatch(value) for item in patterns)
        is_allowed = is_named(name) and (is_plain_text or isinstance(value, int | float))
        # A digest is no secret, but only the option tells it from a key of the same length.
        is_digest = isinstance(value, str) and _DIGEST_PATTERN.fullmatch(value.strip())
        is_checksum = is_digest and is_named(f"checksum_column={name}")
        if is_allowed or is_checksum or is_in_output(name, value):
            return value
        if is_named(name):
            raise ValueError(f"column {name!r} may be confidential")
        return OmittedValue(type(value).__name__)

    if len(record.row) <= _MAX_ROW_BYTES:
        with suppress(Exception):
            row = load_plain_row(record)
            text = json.dumps(_encode_value({n: select_value(n, v) for n, v in row.items()}))
            return StoredInput(record.input_id, record.uri, version, text)
    return None


def load_plain_row(record: InputRecord) -> dict[str, Any]:
    """Return the row of `record`. This raises if it has other objects than plain data."""
    return dict(_DataUnpickler(io.BytesIO(record.row)).load())


def read_stored_inputs(store: TableStore, chain: RecordChain) -> StoredInputs:
    """Return no inputs if the object is missing or damaged."""
    try:
        stored = msgspec.json.decode(store.read(chain.stored_inputs_path), type=StoredInputs)
        for item in stored.inputs:
            item.build_record(0)
    except (ObjectNotFoundError, ArithmeticError, LookupError, TypeError, ValueError):
        return StoredInputs()
    return stored


def remove_deleted_inputs(
    store: TableStore, chain: RecordChain, inputs: list[StoredInput]
) -> list[StoredInput]:
    """Omit those without an output, which a fenced job of an earlier release may have stored."""
    from headrace.table.index.search import search_index  # It imports pyarrow.

    if chain.summary.stored_inputs_id or not inputs:
        return inputs
    input_ids = list(dict.fromkeys(item.input_id for item in inputs))
    states = search_index(
        store, chain, lambda index: index.find_ids(input_ids), selected_ids=set(input_ids)
    )
    output_ids = set(compress(input_ids, states.has_output))
    return [item for item in inputs if item.input_id in output_ids]


def stage_stored_inputs(chain: RecordChain, stored: StoredInputs) -> None:
    """Let the next record of `chain` name `stored`."""
    chain.stage_stored_inputs(msgspec.json.encode(stored))


def stage_input_removal(store: TableStore, chain: RecordChain, input_ids: Collection[str]) -> None:
    """Let the next record of `chain` name stored inputs without `input_ids`."""
    stored = read_stored_inputs(store, chain)
    if deleted_ids := {item.input_id for item in stored.inputs}.intersection(input_ids):
        inputs = [item for item in stored.inputs if item.input_id not in deleted_ids]
        stage_stored_inputs(chain, msgspec.structs.replace(stored, inputs=inputs))


def delete_unused_inputs(store: TableStore, chain: RecordChain) -> None:
    """Delete the objects with stored inputs that the committed head of `chain` does not name."""
    paths = [info.path for info in store.list_objects(PROGRESS_DIRECTORY)]
    if chain.is_head_listed(paths):
        store.delete(chain.list_unused_inputs(paths))


class _DataUnpickler(pickle.Unpickler):
    def find_class(self, module_name: str, name: str) -> Any:
        return _DATA_GLOBALS[module_name, name]


def _encode_value(value: Any) -> Any:
    items: Any
    match value:
        case str() if redact_text(value) != value:
            raise ValueError("value has a credential")
        case None | int() | float() | str():
            return value
        case OmittedValue():
            items = [value.type_name]
        case dict():
            items = value.items()
        case list() | tuple():
            items = value
        case bytes():
            items = [value.hex()]
        case datetime.datetime():
            items = [value.replace(tzinfo=None).isoformat(), value.tzinfo]
        case datetime.timedelta():
            items = [value.days, value.seconds, value.microseconds]
        case datetime.timezone():
            items = [value.utcoffset(None)]
        case _ if type(value).__name__ in _DECODERS:
            items = [str(value)]
        case _:
            raise TypeError(f"value has the type {type(value).__name__}")
    return [type(value).__name__, *map(_encode_value, items)]


def _decode_value(value: Any) -> Any:
    if type(value) is not list:
        return value
    return _DECODERS[value[0]](*map(_decode_value, value[1:]))
