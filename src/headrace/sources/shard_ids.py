"""The part of a sample's id that names its shard. See journal/bug-webdataset-ids.md."""

import hashlib
import re
from collections import defaultdict
from collections.abc import Iterator
from urllib.parse import unquote

import numpy as np
import pyarrow as pa

from headrace.digests import digest_array
from headrace.protocol.outcome import unpack_input_ids
from headrace.sources.versions import is_http, remove_query
from headrace.table.delta_log import DeltaLog
from headrace.table.record_chain import load_chain
from headrace.table.records import IndexEntry, Outcome
from headrace.table.table_store import TableStore

_USERINFO_PATTERN = re.compile(r"(?<=://)[^/?#]*@")
# Parameters that authorize a request, or choose the form of the response or a later version.
_REQUEST_PARAMETER_PATTERN = re.compile(
    r"(?:(?:x-amz|x-goog|x-oss|response)-.*|x-id|awsaccesskeyid|googleaccessid|key-pair-id"
    r"|.*(?:signature|token_*|secret|passw(?:or)?d)|(?:api|access)[_-]?key|auth(?:orization)?"
    r"|sig|hmac|jwt|hdnts|nonce|expir(?:es|y|ation).*|versionid)=.*"
    r"|(?:policy|sign|generation)=.{16,}|exp=[0-9]{10,}|(?:download|dl|raw)=(?:true|1)|alt=media",
    re.IGNORECASE,
)
# The other fields of an Azure shared access signature.
_SAS_PARAMETER_PATTERN = re.compile(
    r"(?:s[eiprstv]|s(?:ip|pr|rt|dd|es|aoid|uoid|cid)|sk(?:[otu]id|[tesv])|rsc[cdelt])=.*"
)
# Seconds or milliseconds since 1970, in decimal or hexadecimal.
_TIME_PARAMETER_PATTERN = re.compile(r"(?:e|ex|is|t|ts|time|timestamp)=(1[0-9]{9,12}|[67]\w{7})")
_MIN_SIGNATURE_LENGTH = 16


def build_shard_id(uri: str) -> str:
    """Return `uri` without its userinfo and the query parameters that do not select a shard.

    An unknown parameter stays: two shards with one id would replace each other's outputs.
    """
    if not is_http(uri):
        return uri
    url, _, query = _USERINFO_PATTERN.sub("", uri, count=1).partition("?")
    parameters = sorted(filter(None, query.split("&")))
    if any(text.startswith("sig=") for text in parameters) and re.search(r"\bsv=", query):
        parameters = [text for text in parameters if not _SAS_PARAMETER_PATTERN.fullmatch(text)]
    kept = [text for text in parameters if not _REQUEST_PARAMETER_PATTERN.fullmatch(text)]
    if url.lower().endswith(".tar"):
        kept = [text for text in kept if not _TIME_PARAMETER_PATTERN.fullmatch(text)]
        kept = [text for text in kept if _names_shard(text) or not _is_opaque(text)]
    elif not kept and not re.search(r"[0-9][^/]*$", url.split("/", 3)[-1]):
        # Nothing else can name the shard, as in "/download?token=...".
        kept = [text for text in parameters if text.lower().startswith("token=")]
    return url + ("?" + "&".join(map(_hide_credential, kept)) if kept else "")


class StoredShardIds:
    """Keeps the ids that earlier releases gave to a table's samples: with userinfo and no query."""

    def __init__(self, uris: list[str], table_uri: str | None) -> None:
        self._used_ids = set(map(build_shard_id, uris))
        urls = {_locate_shard(uri) for uri in uris if "@" in uri or "?" in build_shard_id(uri)}
        urls = set(filter(is_http, urls))
        self._versions_by_url = _read_stored_ids(table_uri, urls) if table_uri and urls else {}

    def select_id(self, uri: str, version: str) -> str:
        """Return the id of the shard at `uri`. Call it once per shard, in the manifest's order."""
        shard_id = build_shard_id(uri)
        versions_by_id = self._versions_by_url.get(_locate_shard(uri), {})
        if shard_id in versions_by_id:
            return shard_id
        stored_ids = [text for text in versions_by_id if text not in self._used_ids]
        if "?" in shard_id:
            # Such an id may be that of any query, so only the version identifies its shard.
            versions = {0, max(int(digest_array(pa.array([version]))[0]), 1)}
            stored_ids = [text for text in stored_ids if versions_by_id[text] & versions]
        if not stored_ids:
            return shard_id
        stored_id = remove_query(uri) if remove_query(uri) in stored_ids else min(stored_ids)
        self._used_ids.add(stored_id)
        return stored_id


def _names_shard(parameter: str) -> bool:
    return unquote(parameter).lower().endswith(".tar") or parameter.isdecimal()


def _is_opaque(parameter: str) -> bool:
    """Return whether `parameter` may be a credential. Stored ids depend on these rules."""
    name, separator, value = parameter.lower().partition("=")
    if not separator or name in ("key", "s", "sid", "session", "ticket", "token", "pw", "pwd"):
        return True
    return len(value) >= _MIN_SIGNATURE_LENGTH and not (name.endswith("id") or name == "shard")


def _hide_credential(parameter: str) -> str:
    if _names_shard(parameter) or "=" not in parameter or not _is_opaque(parameter):
        return parameter
    name, _, value = parameter.partition("=")
    return f"{name}=sha256-{hashlib.sha256(value.encode()).hexdigest()[:16]}"


def _locate_shard(uri: str) -> str:
    return _USERINFO_PATTERN.sub("", remove_query(uri), count=1)


def _read_stored_ids(table_uri: str, urls: set[str]) -> dict[str, dict[str, set[int]]]:
    """Return, for each of `urls`, the table's shard ids without a query and their versions."""
    samples: dict[str, tuple[str, int]] = {}
    for entry in _iterate_outcomes(table_uri):
        input_ids = unpack_input_ids(entry.packed_input_ids)
        versions = np.frombuffer(entry.packed_versions, "<u8").tolist() or [0] * len(input_ids)
        for input_id, version in zip(input_ids, versions, strict=True):
            shard_id = input_id.partition("?")[0].rpartition("/")[0]
            while shard_id and _locate_shard(shard_id) not in urls:  # A key may have slashes.
                shard_id = shard_id.rpartition("/")[0]
            if entry.outcome == Outcome.NONE:
                samples.pop(input_id, None)
            elif shard_id:
                samples[input_id] = (shard_id, version)
    versions_by_url: dict[str, dict[str, set[int]]] = defaultdict(lambda: defaultdict(set))
    for shard_id, version in samples.values():
        versions_by_url[_locate_shard(shard_id)][shard_id].add(version)
    return versions_by_url


def _iterate_outcomes(table_uri: str) -> Iterator[IndexEntry]:
    log = DeltaLog(store := TableStore(table_uri))
    log.refresh()
    if log.state.version >= 0:
        log.get_metadata()  # It refuses another program's table.
        yield from (entry for entry in load_chain(store, log).iterate_entries() if entry.outcome)
