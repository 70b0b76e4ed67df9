"""The part of a sample's id that names its shard. See journal/bug-webdataset-ids.md."""

import hashlib
import re
from collections import defaultdict
from itertools import filterfalse
from urllib.parse import unquote

import numpy as np
import pyarrow as pa

from headrace.digests import digest_array
from headrace.errors import ManifestError
from headrace.protocol.messages.outcome import unpack_input_ids
from headrace.sources.versions import MISSING_VALIDATOR_TAG, is_http, remove_query
from headrace.storage.signed_urls import SAS_FIELD_NAMES
from headrace.storage.uri import redact_input_id
from headrace.table.commit.record_chain import load_chain
from headrace.table.commit.records import Outcome
from headrace.table.delta.delta_log import DeltaLog
from headrace.table.delta.table_store import TableStore
from headrace.table.index.stored_urls import iterate_outcomes

_USERINFO_PATTERN = re.compile(r"(?<=://)[^/?#]*@")
# Parameters that authorize a request, or choose the form of the response or a later version.
_REQUEST_PARAMETER_PATTERN = re.compile(
    r"(?:(?:x-amz|x-goog|x-oss|response)-.*|x-id|awsaccesskeyid|googleaccessid|key-pair-id"
    r"|(?:.*(?:access|api|auth|bearer|csrf|private|secur(?:e|ity)|session))?[_-]*token_*"
    r"|.*(?:signature|secret|passw(?:or)?d)|(?:api|access)[_-]?key|auth(?:orization)?"
    r"|sig|hmac|jwt|hdnts|nonce|expir(?:es|y|ation).*|versionid)(?:=.*)?"
    r"|(?:policy|sign|generation)=.{16,}|exp=[0-9]{10,}|alt=media"
    r"|(?:download|dl|raw)(?:=true|=1)?",
    re.IGNORECASE,
)
# The other fields of an Azure shared access signature.
_SAS_PARAMETER_PATTERN = re.compile(rf"(?:{SAS_FIELD_NAMES}|rsc[cdelt])=.*")
# Seconds or milliseconds since 1970, in decimal or hexadecimal.
_TIME_PARAMETER_PATTERN = re.compile(r"(?:e|ex|is|t|ts|time|timestamp)=(1[0-9]{9,12}|[67]\w{7})")
# The validity period of a URL. Any other time may select a shard.
_VALIDITY_PARAMETER_PATTERN = re.compile(r"(?:e|ex|is)=(1[0-9]{9,12}|[67][0-9a-fA-F]{7})")
_EXPIRY_PARAMETER_PATTERN = re.compile(
    r"expir(?:es|y|ation).*=.*|exp?=(1[0-9]{9,12}|[67]\w{7})", re.I
)
_SESSION_PARAMETER_PATTERN = re.compile(r"(?:phpsessid|jsessionid)=.{16,}", re.I)
# These are signatures only beside an expiry time. Other names, such as "hash", may select a shard.
_SIGNATURE_PARAMETER_PATTERN = re.compile(r"(?:md5|hm|mac|st)=.{16,}", re.I)
_MIN_SIGNATURE_LENGTH = 16
# A shard's id with opaque parameters, at the start of a sample's id. Group 1 is the rest of the id.
_OPAQUE_ID_PATTERN = re.compile(r"(.*?)[?&]query-digest=[0-9a-f]{16}")


def build_shard_id(uri: str) -> str:
    """Return `uri` without its userinfo and the query parameters that do not select a shard.

    An unknown parameter stays: two shards with one id would replace each other's outputs. Opaque
    parameters, which may be credentials, are replaced by one digest.
    """
    if not is_http(uri):
        return uri
    url, _, query = _USERINFO_PATTERN.sub("", uri, count=1).partition("?")
    parameters = sorted(filter(None, query.split("&")))
    if any(text.startswith("sig=") for text in parameters) and re.search(r"\bsv=", query):
        parameters = [text for text in parameters if not _SAS_PARAMETER_PATTERN.fullmatch(text)]
    kept = [text for text in parameters if not _REQUEST_PARAMETER_PATTERN.fullmatch(text)]
    if url.lower().endswith(".tar"):
        kept = [text for text in kept if not _VALIDITY_PARAMETER_PATTERN.fullmatch(text)]
        kept = [text for text in kept if not _SESSION_PARAMETER_PATTERN.fullmatch(text)]
    elif not (any(map(_names_shard, kept)) or re.search(r"[0-9][^/]*$", url.split("/", 3)[-1])):
        # The token may name the shard, as in "/download?token=...".
        kept += [text for text in parameters if text.lower().startswith("token=")]
    dropped = set(parameters).difference(kept)
    is_signed = dropped and all(map(_EXPIRY_PARAMETER_PATTERN.fullmatch, dropped))
    if is_signed and url.lower().endswith(".tar"):
        kept = list(filterfalse(_SIGNATURE_PARAMETER_PATTERN.fullmatch, kept))
    if opaque_query := "&".join(filter(_is_opaque, kept)):
        digest = hashlib.sha256(opaque_query.encode()).hexdigest()[:16]
        kept = [*filterfalse(_is_opaque, kept), f"query-digest={digest}"]
    return url + ("?" + "&".join(kept) if kept else "")


def has_opaque_parameters(uri: str) -> bool:
    """Return whether the same shard may have another `build_shard_id` under a new credential."""
    return is_http(uri) and bool(_OPAQUE_ID_PATTERN.fullmatch(build_shard_id(uri)))


class StoredShardIds:
    """Keeps the ids that a table has for the same shards under other URLs.

    Those have other opaque parameters, or are from earlier releases: with userinfo and no query.
    """

    def __init__(self, uris: list[str], table_uri: str | None) -> None:
        self._ids_without_validator: set[str] = set()
        self._first_keys_by_url: dict[str, list[str]] = defaultdict(list)
        self._used_ids = set(map(build_shard_id, uris))
        urls = {_locate_shard(uri) for uri in uris if "@" in uri or "?" in build_shard_id(uri)}
        urls = set(filter(is_http, urls))
        self._samples: dict[str, dict[str, int]] = {}
        # The keys of ids with a plain query take memory only if there are ids to inherit.
        if table_uri and urls and _read_samples(table_uri, urls, set()):
            self._samples = _read_samples(table_uri, urls, self._used_ids)
        # The ids without a query, by URL.
        self._plain_ids: dict[str, set[str]] = defaultdict(set)
        # The ids with opaque parameters, by the rest of the id and the version.
        self._opaque_ids: dict[tuple[str, int], set[str]] = defaultdict(set)
        # Shards with different keys may share an id without a query.
        self._used_keys: dict[str, set[str]] = defaultdict(set)
        # The keys of such an id that a shard with a new id has in another version.
        self._changed_keys: dict[str, set[str]] = defaultdict(set)
        for shard_id, versions_by_key in self._samples.items():
            if match := _OPAQUE_ID_PATTERN.fullmatch(shard_id):
                for version in set(versions_by_key.values()):
                    self._opaque_ids[match[1], version].add(shard_id)
            elif "?" not in shard_id:
                self._plain_ids[_locate_shard(shard_id)].add(shard_id)

    def identify_shard(self, uri: str, version: str, keys: list[str]) -> tuple[str, str]:
        """Return the id and version to store. Call it once per shard, in the manifest's order."""
        shard_id, plain_version = build_shard_id(uri), version
        self._first_keys_by_url[_locate_shard(uri)].append(min(keys))
        if shard_id in self._samples or not self._samples:
            return shard_id, version
        if match := _OPAQUE_ID_PATTERN.fullmatch(shard_id):
            if stored_ids := self._opaque_ids[match[1], _digest_version(version)] - self._used_ids:
                self._used_ids.add(min(stored_ids))
                return min(stored_ids), version
            plain_version = version.rpartition("-")[0]  # `index_shard` has appended a digest.
        stored_ids = self._plain_ids[_locate_shard(uri)] - self._used_ids
        for stored_id in sorted(stored_ids, key=lambda text: (text != remove_query(uri), text)):
            if "?" not in shard_id:
                self._used_ids.add(stored_id)
                return stored_id, version
            if self._claim_keys(stored_id, plain_version, keys):
                return stored_id, plain_version
        for stored_id in stored_ids:
            self._changed_keys[stored_id].update(self._samples[stored_id].keys() & keys)
        return shard_id, version

    def check_changed_keys(self) -> None:
        """Raise `ManifestError` if a shard with a new id may be a rewrite of stored samples.

        Call it after the last `identify_shard`, because a later shard may keep those samples.
        """
        for stored_id in sorted(self._changed_keys.keys() - self._used_ids):
            if keys := self._changed_keys[stored_id] - self._used_keys[stored_id]:
                raise _build_ambiguity_error(
                    stored_id,
                    f"it has their key {min(keys)!r} but another size, ETag or time, so either "
                    "it was rewritten, or its query selects another shard and theirs is not listed",
                )

    def list_unproven_ids(self) -> list[str]:
        """Return the ids that a shard has kept only for its size and for keys that may recur."""

        def has_distinct_keys(shard_id: str) -> bool:
            keys = self._first_keys_by_url[_locate_shard(shard_id)]
            return len(keys) == len(set(keys)) > 1

        return sorted(filterfalse(has_distinct_keys, self._ids_without_validator))

    def _claim_keys(self, stored_id: str, version: str, keys: list[str]) -> bool:
        """Return whether a shard keeps `stored_id`, which may be that of any query."""
        stored_versions = set(map(self._samples[stored_id].get, keys)) - {None}
        if not stored_versions or not stored_versions <= {0, _digest_version(version)}:
            return False
        if not self._used_keys[stored_id].isdisjoint(keys):
            raise _build_ambiguity_error(stored_id, "two listed shards have their keys and version")
        self._used_keys[stored_id].update(keys)
        if 0 not in stored_versions and version.endswith(f"-{MISSING_VALIDATOR_TAG}"):
            self._ids_without_validator.add(stored_id)
        return True


def check_unproven_id(shard_id: str, table_uri: str, fingerprints: list[str]) -> None:
    """Raise `ManifestError` unless the manifest of the table's last job had the same queries."""
    log = DeltaLog(store := TableStore(table_uri))
    log.refresh()
    if load_chain(store, log).summary.manifest_fingerprint not in fingerprints:
        raise _build_ambiguity_error(shard_id, "the server sends neither ETag nor Last-Modified")


def _build_ambiguity_error(shard_id: str, reason: str) -> ManifestError:
    return ManifestError(
        f"the table has samples under {redact_input_id(shard_id)}/, without a query, and it is "
        f"unknown whether they are those of a listed shard: {reason}. List their shard too if it "
        "is another one. Otherwise delete those inputs and list it again, or write to a new table."
    )


def _digest_version(version: str) -> int:
    return max(int(digest_array(pa.array([version]))[0]), 1)


def _names_shard(parameter: str) -> bool:
    text = unquote(parameter).lower()
    return (
        text.endswith(".tar")
        or text.startswith("shard=")
        or bool(re.fullmatch(r"[a-z_-]{0,12}[0-9]+", text))
    )


def _is_opaque(parameter: str) -> bool:
    """Return whether `parameter` may be a credential. Stored ids depend on these rules."""
    name, separator, value = parameter.lower().partition("=")
    return not _names_shard(parameter) and (
        not separator
        or name in ("key", "s", "sid", "session", "ticket", "pw", "pwd")
        or name.rstrip("_").endswith("token")
        or len(value) >= _MIN_SIGNATURE_LENGTH
        or bool(_TIME_PARAMETER_PATTERN.fullmatch(parameter))
    )


def _locate_shard(uri: str) -> str:
    return _USERINFO_PATTERN.sub("", remove_query(uri), count=1)


def _find_shard_id(input_id: str, urls: set[str], listed_ids: set[str]) -> str:
    """Return the shard's part of `input_id`, unless it has a plain query and is not listed."""
    if "?" in input_id and _locate_shard(input_id) in urls:
        if match := _OPAQUE_ID_PATTERN.match(input_id):
            return match[0]
        while "?" in (input_id := input_id.rpartition("/")[0]):
            if input_id in listed_ids:
                return input_id
        return ""
    shard_id = input_id.partition("?")[0].rpartition("/")[0]
    while shard_id and _locate_shard(shard_id) not in urls:  # A key may have slashes.
        shard_id = shard_id.rpartition("/")[0]
    return shard_id


def _read_samples(
    table_uri: str, urls: set[str], listed_ids: set[str]
) -> dict[str, dict[str, int]]:
    """Return the table's shard ids for `urls`, each with the digest of the version of each key."""
    samples: dict[str, dict[str, int]] = defaultdict(dict)
    for entry in iterate_outcomes(TableStore(table_uri)):
        input_ids = unpack_input_ids(entry.packed_input_ids)
        versions = np.frombuffer(entry.packed_versions, "<u8").tolist() or [0] * len(input_ids)
        for input_id, version in zip(input_ids, versions, strict=True):
            if shard_id := _find_shard_id(input_id, urls, listed_ids):
                key = input_id[len(shard_id) + 1 :]
                samples[shard_id][key] = version
                if entry.outcome == Outcome.NONE:
                    del samples[shard_id][key]
    return {shard_id: versions for shard_id, versions in samples.items() if versions}
