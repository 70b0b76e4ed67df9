"""The contents of `--state`: per job, its definition or final status, events and found inputs."""

from typing import Any, TypeVar

import msgspec
from msgspec.structs import replace

from headrace.coordinator.commands import JobRecord
from headrace.coordinator.runtime.fenced_state import VALUE_DIRECTORY, FencedState
from headrace.coordinator.runtime.input_store import InputStore
from headrace.protocol.codec import encode_message
from headrace.protocol.messages.status import JobHistory

RECORD_VERSION = 2

_RECORD_SUFFIX = ".msgpack"
# The history of an unfinished job is stored apart from its definition, which can be large.
_HISTORY_SUFFIX = ".history"
# The keys of a watching job's `InputStore` go on with a number, or end here.
_INPUTS_SUFFIX = ".inputs"

T = TypeVar("T")


class _Envelope(msgspec.Struct):
    version: int
    record: msgspec.Raw


class JobStore:
    """Blocking access to job records. Every method retries through a store outage."""

    def __init__(self, state: FencedState) -> None:
        self.state = state

    def load_records(self) -> list[JobRecord]:
        values, records = self.state.read_values((_RECORD_SUFFIX, _HISTORY_SUFFIX)), []
        for key, data in values.items():
            if key.endswith(_RECORD_SUFFIX):
                record = self._decode_value(key, data, JobRecord)
                history_key = _build_key(record.sequence_number, _HISTORY_SUFFIX)
                if history_key in values:
                    history = self._decode_value(history_key, values[history_key], JobHistory)
                    record = replace(record, history=history)
                records.append(record)
        return records

    def save_record(self, record: JobRecord) -> None:
        has_ended = record.final_status is not None
        self._replace_record(record.sequence_number, _encode_value(record), has_ended=has_ended)

    def delete_record(self, sequence_number: int) -> None:
        self._replace_record(sequence_number, None, has_ended=True)

    def open_input_store(self, sequence_number: int) -> InputStore:
        return InputStore(self.state, _build_key(sequence_number, _INPUTS_SUFFIX))

    def save_history(self, sequence_number: int, history: JobHistory) -> None:
        key = _build_key(sequence_number, _HISTORY_SUFFIX)
        self.state.write_values({key: _encode_value(history)})

    def _replace_record(self, sequence_number: int, data: bytes | None, *, has_ended: bool) -> None:
        record_key = _build_key(sequence_number, _RECORD_SUFFIX)
        history_key = _build_key(sequence_number, _HISTORY_SUFFIX)
        input_prefix = _build_key(sequence_number, _INPUTS_SUFFIX)
        input_keys = self.state.list_keys(input_prefix) if has_ended else []
        self.state.write_values({record_key: data, history_key: None, **dict.fromkeys(input_keys)})

    def _decode_value(self, key: str, data: bytes, value_type: type[T]) -> T:
        try:
            envelope = msgspec.msgpack.decode(data, type=_Envelope)
            if envelope.version == RECORD_VERSION:
                return msgspec.msgpack.decode(envelope.record, type=value_type)
            if envelope.version == 1:
                value = _upgrade_value(msgspec.msgpack.decode(envelope.record))
                return msgspec.msgpack.decode(encode_message(value), type=value_type)
            cause = f"its format version is {envelope.version}, not {RECORD_VERSION}"
        except msgspec.DecodeError as error:
            cause = str(error)
        raise self.state.build_read_error(key, cause)


def _upgrade_value(value: Any) -> Any:
    """Convert a value of version 1, in which a job had the fields of its one table."""
    if isinstance(value, dict) and isinstance(spec := value.get("spec"), dict):
        spec["tables"] = [spec | {"uri": spec.get("table_uri")}]
    return value


def _encode_value(value: JobRecord | JobHistory) -> bytes:
    return encode_message({"version": RECORD_VERSION, "record": value})


def _build_key(sequence_number: int, suffix: str) -> str:
    return f"{VALUE_DIRECTORY}/{sequence_number:010d}{suffix}"
