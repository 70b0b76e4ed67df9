"""`--state` as a key-value store that only the newest coordinator can change.

    terms/TERM                 a claim, created with put-if-absent and never deleted
    terms/TERM.REVISION        an index from keys to objects; each one renews the lease
    terms/TERM.REVISION.vacant the same, but a standby should take over at once
    terms/probe                written and deleted by a standby, to wait as long as a renewal takes
    KEY.TERM.REVISION          a value, never overwritten

A coordinator first claims a term and then reads the newest index. A writer first stores an index
and then looks for a higher claim. So a write that was confirmed precedes the successor's read, and
any later one goes to an index that nobody reads. Timing decides only when a standby claims a term.
"""

import contextlib
import logging
import re
import secrets
import threading
import time
from collections.abc import Callable, Mapping
from functools import partial
from pathlib import Path
from typing import NamedTuple, TypeVar

import msgspec

from headrace.coordinator.connectivity import Connectivity
from headrace.errors import ConfigurationError, HeadraceError
from headrace.protocol.messages.requests import Term
from headrace.protocol.release import get_release, is_later_release
from headrace.protocol.version import get_protocol_version
from headrace.storage.backends.local import LocalStore
from headrace.storage.failures import (
    ObjectExistsError,
    ObjectNotFoundError,
    StoreUnavailableError,
    retry_while_unavailable,
)
from headrace.storage.store import open_store
from headrace.storage.uri import normalize_uri, redact_text

logger = logging.getLogger(__name__)

FORMAT_VERSION = 4
READABLE_FORMAT_VERSIONS = (2, FORMAT_VERSION)
RENEWAL_INTERVAL_S = 1.5
LEASE_TIMEOUT_S = 6.0
OUTAGE_TIMEOUT_S = 600.0
# Every key is in this directory. Format version 1 had no index, and stored each value at its key.
VALUE_DIRECTORY = "jobs"

_REQUESTS_PER_RENEWAL = 3
_TERM_DIRECTORY = "terms"
_PROBE_PATH = f"{_TERM_DIRECTORY}/probe"
_ENTRY_PATTERN = re.compile(rf"{_TERM_DIRECTORY}/(\d+)(?:\.(\d+)(\.vacant)?)?")
_VALUE_PATTERN = re.compile(rf"{VALUE_DIRECTORY}/\d+\.[a-z]+\d*(?:\.(\d+)\.\d+)?")

T = TypeVar("T")


class SupersededError(HeadraceError):
    """Another coordinator has taken over `--state`."""


class _Index(msgspec.Struct):
    version: int
    state_id: str = ""
    paths: dict[str, str] = {}
    connectivity: Connectivity = Connectivity()
    release: str = msgspec.field(default_factory=get_release)
    protocol_version: int = msgspec.field(default_factory=get_protocol_version)


class _Writer(msgspec.Struct):
    """The fields of an index that no later format may change."""

    version: int
    release: str = ""
    protocol_version: int = 0


class _Entry(NamedTuple):
    """A claim, whose revision is 0, or an index."""

    term: int
    revision: int
    is_vacant: bool
    path: str


class FencedState:
    """Methods block and are thread-safe. After `take_over`, any may raise `SupersededError`."""

    def __init__(self, state_uri: str) -> None:
        self.display_uri = redact_text(state_uri)
        self.term = Term("", 0)
        # Stored with each index. After `take_over`, it is the predecessor's.
        self.connectivity = Connectivity()
        # A monotonic time at which no other coordinator had taken over.
        self.confirmation_s = time.monotonic()
        self._store = open_store(state_uri)
        self._lock = threading.Lock()
        self._paths: dict[str, str] = {}
        self._revision = 0
        self._is_vacant = False
        self._index_path = ""
        self._unconfirmed_index: tuple[bytes, bool] | None = None
        # Deleted once an index without them has been confirmed.
        self._obsolete_paths: list[str] = []
        # What a standby saw last, and since when.
        self._observed: _Entry | None = None
        self._expired: _Entry | None = None
        self._observed_since_s = self._slowest_poll_s = 0.0
        self._was_last_poll_slow = False
        self._reported_release = ""
        root = Path(normalize_uri(state_uri))
        # A definition contains the user's code, so local records are private.
        if isinstance(self._store, LocalStore):
            self._store.file_mode = 0o600
        if root.is_absolute():
            try:
                for directory in (root, root / VALUE_DIRECTORY, root / _TERM_DIRECTORY):
                    directory.mkdir(mode=0o700, parents=True, exist_ok=True)
            except OSError as error:
                raise ConfigurationError(f"cannot create --state {root}: {error}") from error

    def poll_vacancy(self, get_time_s: Callable[[], float] = time.monotonic) -> bool:
        """Return whether this standby may take the lease. Only its own clock is used."""
        previous, self._observed = self._observed, None
        start_s = get_time_s()
        try:
            newest = max(self._list_entries(previous.term if previous else 0), default=None)
        except StoreUnavailableError:
            return False  # The holder may be unable to renew, so the timeout starts again.
        self._observed = newest
        end_s = get_time_s()
        if newest != previous:
            self._observed_since_s, self._slowest_poll_s = end_s, 0.0
        # After one pause of the store, as after an outage, the holder's next renewal is quick.
        is_slow, was_slow = end_s - start_s > LEASE_TIMEOUT_S, self._was_last_poll_slow
        self._was_last_poll_slow = is_slow
        if is_slow and not was_slow:
            self._observed_since_s = start_s = end_s
        # A congested store delays each request of a renewal as much as it has delayed this one.
        self._slowest_poll_s = max(self._slowest_poll_s, end_s - start_s)
        timeout_s = LEASE_TIMEOUT_S + _REQUESTS_PER_RENEWAL * self._slowest_poll_s
        if newest is None:
            return True
        has_expired = start_s >= self._observed_since_s + timeout_s
        is_vacant = newest.is_vacant or (has_expired and self._confirm_expiry(newest))
        return is_vacant and self._can_resume_jobs()

    def _confirm_expiry(self, newest: _Entry) -> bool:
        """Make the writes of a renewal, which may be slow, and then look for the holder's again."""
        if self._expired != newest:
            try:
                self._store.put(_PROBE_PATH, b"")
                self._store.delete([_PROBE_PATH])
                if max(self._list_entries(newest.term), default=None) != newest:
                    return False
            except StoreUnavailableError:
                self._observed = None  # The holder may be unable to renew too.
                return False
            self._expired = newest
        return True

    def _can_resume_jobs(self) -> bool:
        """Return False if a later release has written what this one may misread, or on an error."""
        try:
            indexes = [entry for entry in self._list_entries(0) if entry.revision]
            data = self._store.read(max(indexes).path) if indexes else b""
            writer = msgspec.json.decode(data, type=_Writer)
        except (ObjectNotFoundError, StoreUnavailableError):
            return False
        except msgspec.DecodeError:  # `take_over` reports a missing or damaged index.
            return True
        has_same_formats = writer.version in READABLE_FORMAT_VERSIONS and (
            writer.protocol_version == get_protocol_version()
        )
        if has_same_formats or not is_later_release(writer.release):
            return True
        if writer.release != self._reported_release:
            self._reported_release = writer.release
            logger.warning(
                "not taking over --state %s from release %s, whose jobs release %s may misread. "
                "Upgrade this coordinator, or to go back start it once without --standby",
                *(self.display_uri, writer.release, get_release()),
            )
        return False

    @property
    def observed_path(self) -> str:
        """The claim or index that `poll_vacancy` saw last, or "". Each renewal changes it."""
        return self._observed.path if self._observed else ""

    def has_connected_workers(self) -> bool:
        """Return whether the holder of `observed_path` has workers, or True if that is unknown."""
        try:
            index = msgspec.json.decode(self._store.read(self.observed_path), type=_Index)
        except (ObjectNotFoundError, StoreUnavailableError, msgspec.DecodeError):
            return True
        return index.connectivity.worker_count > 0

    def take_over(self) -> None:
        """Claim the next term. After `poll_vacancy`, that is the one after the term it saw."""
        entries = [self._observed] if self._observed else _retry(partial(self._list_entries, 0))
        number = max((entry.term for entry in entries), default=0) + 1
        self._claim_term(number)
        entries = [entry for entry in _retry(partial(self._list_entries, 0)) if entry.revision]
        listing = _retry(lambda: list(self._store.list_objects(VALUE_DIRECTORY)))
        values = list(filter(None, (_VALUE_PATTERN.fullmatch(info.path) for info in listing)))
        self.term = Term("", number)
        if entries:
            index = self._read_index(max(entries).path)
        elif any(value[1] for value in values):
            _retry(self.check_term)  # A successor may have written them between the two listings.
            cause = "it is missing, as in a copy that was made while a coordinator was running"
            raise self.build_read_error(f"the index of the jobs ({_TERM_DIRECTORY}/*.*)", cause)
        else:
            paths = {value[0]: value[0] for value in values}
            index = _Index(FORMAT_VERSION, secrets.token_hex(8), paths)
        self.term, self._paths = Term(index.state_id, number), index.paths
        self.connectivity = index.connectivity
        old_paths = {value[0] for value in values if int(value[1] or 0) < number}
        self._obsolete_paths = [entry.path for entry in entries if entry.term < number]
        self._obsolete_paths += old_paths.difference(index.paths.values())
        self.write_values({})

    def read_values(self, suffixes: str | tuple[str, ...] = "") -> dict[str, bytes]:
        paths = {key: path for key, path in self._paths.items() if key.endswith(suffixes)}
        return {key: self._read_object(path) for key, path in paths.items()}

    def read_value(self, key: str) -> bytes | None:
        with self._lock:
            path = self._paths.get(key)
        return self._read_object(path) if path else None

    def list_keys(self, prefix: str) -> list[str]:
        with self._lock:
            return [key for key in self._paths if key.startswith(prefix)]

    def write_values(self, values: Mapping[str, bytes | None]) -> None:
        """Replace, or for None delete, all of `values` atomically. Retries through an outage."""
        paths = {}
        for key, data in values.items():
            if data is not None:
                with self._lock:
                    paths[key] = f"{key}.{self.term.number}.{self._increment_revision()}"
                _retry(partial(self._store.put, paths[key], data))
        with self._lock:
            self._obsolete_paths += [self._paths.pop(key) for key in values if key in self._paths]
            self._paths |= paths
        _retry(self._publish_index)

    def renew_lease(self, *, is_vacant: bool) -> None:
        """Make one attempt. `is_vacant` invites a standby to take over."""
        self._is_vacant = is_vacant
        self._publish_index()

    def _claim_term(self, number: int) -> None:
        path, nonce = _build_claim_path(number), secrets.token_bytes(16)
        try:
            _retry(partial(self._store.put_if_absent, path, nonce))
        except ObjectExistsError:
            if _retry(partial(self._store.read, path)) != nonce:
                raise self._build_superseded_error() from None

    def _publish_index(self) -> None:
        with self._lock:
            index = _Index(FORMAT_VERSION, self.term.state_id, self._paths, self.connectivity)
            data = msgspec.json.encode(index)
            # A retry repeats its request, so that an outage leaves no trail of objects.
            if self._unconfirmed_index != (data, self._is_vacant):
                self._unconfirmed_index = (data, self._is_vacant)
                self._obsolete_paths += filter(None, [self._index_path])
                path = f"{_build_claim_path(self.term.number)}.{self._increment_revision():012d}"
                self._index_path = path + (".vacant" if self._is_vacant else "")
            self._store.put(self._index_path, data)
            self.check_term()
            self._unconfirmed_index = None
            with contextlib.suppress(StoreUnavailableError):  # The next renewal tries again.
                self._store.delete(self._obsolete_paths)
                self._obsolete_paths = []

    def _increment_revision(self) -> int:
        self._revision += 1
        return self._revision

    def check_term(self) -> None:
        start_s = time.monotonic()
        if self._list_entries(self.term.number + 1):
            raise self._build_superseded_error()
        self.confirmation_s = max(self.confirmation_s, start_s)

    def _list_entries(self, first_term: int) -> list[_Entry]:
        # "~" sorts after the suffix of every index.
        start_after = _build_claim_path(first_term - 1) + "~" if first_term else None
        listing = self._store.list_objects(_TERM_DIRECTORY, start_after=start_after)
        matches = filter(None, (_ENTRY_PATTERN.fullmatch(info.path) for info in listing))
        return [_Entry(int(item[1]), int(item[2] or 0), bool(item[3]), item[0]) for item in matches]

    def _read_index(self, path: str) -> _Index:
        try:
            index = msgspec.json.decode(self._read_object(path), type=_Index)
        except msgspec.DecodeError as error:
            raise self.build_read_error(path, str(error)) from None
        if index.version not in READABLE_FORMAT_VERSIONS:
            cause = f"its format version is {index.version}, not {FORMAT_VERSION}"
            raise self.build_read_error(path, cause)
        return index

    def _read_object(self, path: str) -> bytes:
        try:
            return _retry(partial(self._store.read, path))
        except ObjectNotFoundError:
            _retry(self.check_term)
            raise self.build_read_error(path, "it does not exist") from None

    def build_read_error(self, path: str, cause: str) -> ConfigurationError:
        return ConfigurationError(
            f"cannot read {path} in --state {self.display_uri}: {cause}. Start with an empty "
            "--state and submit the unfinished jobs again, which resumes them."
        )

    def _build_superseded_error(self) -> SupersededError:
        return SupersededError(f"another coordinator has taken over --state {self.display_uri}")


def _build_claim_path(term_number: int) -> str:
    return f"{_TERM_DIRECTORY}/{term_number:010d}"


def _retry(operation: Callable[[], T]) -> T:
    return retry_while_unavailable(operation, timeout_s=OUTAGE_TIMEOUT_S)
