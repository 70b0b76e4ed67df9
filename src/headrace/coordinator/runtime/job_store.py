"""The contents of `--state`: one object per job, with its definition or its final status."""

from functools import partial
from pathlib import Path

import msgspec

from headrace.coordinator.commands import JobRecord
from headrace.errors import ConfigurationError
from headrace.storage.failures import retry_while_unavailable
from headrace.storage.store import open_store
from headrace.storage.uri import normalize_uri, redact_text

FORMAT_VERSION = 1
OUTAGE_TIMEOUT_S = 600.0

_DIRECTORY = "jobs"
_SUFFIX = ".msgpack"


class _Envelope(msgspec.Struct):
    version: int
    record: msgspec.Raw


class JobStore:
    """Blocking access to job records. Every method retries through a store outage."""

    def __init__(self, state_uri: str) -> None:
        self._display_uri = redact_text(state_uri)
        self._store = open_store(state_uri)
        root = Path(normalize_uri(state_uri))
        # A definition contains the user's code, so local records are private.
        self._local_root = root if root.is_absolute() else None
        if self._local_root:
            try:
                root.mkdir(mode=0o700, parents=True, exist_ok=True)
                (root / _DIRECTORY).mkdir(mode=0o700, exist_ok=True)
            except OSError as error:
                raise ConfigurationError(f"cannot create --state {root}: {error}") from error

    def load_records(self) -> list[JobRecord]:
        def read_all() -> list[JobRecord]:
            paths = [info.path for info in self._store.list_objects(_DIRECTORY)]
            return [self._read_record(path) for path in paths if path.endswith(_SUFFIX)]

        return retry_while_unavailable(read_all, timeout_s=OUTAGE_TIMEOUT_S)

    def save_record(self, record: JobRecord) -> None:
        data = msgspec.msgpack.encode({"version": FORMAT_VERSION, "record": record})
        path = _build_path(record.sequence_number)
        retry_while_unavailable(partial(self._store.put, path, data), timeout_s=OUTAGE_TIMEOUT_S)
        if self._local_root:
            (self._local_root / path).chmod(0o600)

    def delete_record(self, sequence_number: int) -> None:
        delete = partial(self._store.delete, [_build_path(sequence_number)])
        retry_while_unavailable(delete, timeout_s=OUTAGE_TIMEOUT_S)

    def _read_record(self, path: str) -> JobRecord:
        try:
            envelope = msgspec.msgpack.decode(self._store.read(path), type=_Envelope)
            if envelope.version == FORMAT_VERSION:
                return msgspec.msgpack.decode(envelope.record, type=JobRecord)
            cause = f"its format version is {envelope.version}, not {FORMAT_VERSION}"
        except msgspec.DecodeError as error:
            cause = str(error)
        raise ConfigurationError(
            f"cannot read {path} in --state {self._display_uri}: {cause}. "
            "Delete the file and submit the job again, which resumes it."
        )


def _build_path(sequence_number: int) -> str:
    return f"{_DIRECTORY}/{sequence_number:010d}{_SUFFIX}"
