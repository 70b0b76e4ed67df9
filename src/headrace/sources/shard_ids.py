"""The part of a sample's id that names its shard. See journal/bugs/webdataset-ids.md.

The rules here keep credentials out of ids, and stored ids depend on them. They do not decide
whether two URLs name one shard: `shard_registry` does.
"""

import hashlib
import re
from collections.abc import Callable, Collection
from itertools import filterfalse
from urllib.parse import unquote, urlsplit

from headrace.sources.versions import is_http, remove_query
from headrace.storage.signed_urls import SAS_FIELD_NAMES, remove_credentials

DIGEST_PARAMETER = "query-digest"
# The name under which the user of a URL counts as a parameter.
USER_PARAMETER = "@"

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
# What the SDKs add to a URL with a cloud's signature.
_SDK_PARAMETER_PATTERN = re.compile(
    r"(?:(?:x-amz|x-goog|x-oss|response)-.*|x-id|rsc[cdelt])=.*", re.I
)


def build_shard_id(uri: str) -> str:
    """Return `uri` without its userinfo and the query parameters that look like credentials.

    Opaque parameters, which may be credentials, are replaced by one digest.
    """
    if not is_http(uri):
        return uri
    return _format_id(uri, list_id_parameters(uri), _is_opaque)


def build_exact_id(url: str, parameters: list[str]) -> str:
    """Return an id for `url` that depends on every one of `parameters`, and on no other."""

    def is_secret(text: str) -> bool:
        is_credential = _REQUEST_PARAMETER_PATTERN.fullmatch(text) or text.startswith(
            USER_PARAMETER
        )
        return bool(is_credential) or _is_opaque(text)

    return _format_id(url, parameters, is_secret)


def list_id_parameters(url: str) -> list[str]:
    """Return the query parameters on which `build_shard_id` depends."""
    location, query = locate_shard(url), url.partition("?")[2]
    parameters = split_query(url)
    if any(text.startswith("sig=") for text in parameters) and re.search(r"\bsv=", query):
        parameters = [text for text in parameters if not _SAS_PARAMETER_PATTERN.fullmatch(text)]
    kept = [text for text in parameters if not _REQUEST_PARAMETER_PATTERN.fullmatch(text)]
    is_tar = location.lower().endswith(".tar")
    if is_tar:
        kept = [text for text in kept if not _VALIDITY_PARAMETER_PATTERN.fullmatch(text)]
        kept = [text for text in kept if not _SESSION_PARAMETER_PATTERN.fullmatch(text)]
    elif not (
        any(map(_names_shard, kept)) or re.search(r"[0-9][^/]*$", location.split("/", 3)[-1])
    ):
        # The token may name the shard, as in "/download?token=...".
        kept += [text for text in parameters if text.lower().startswith("token=")]
    dropped = set(parameters).difference(kept)
    if is_tar and dropped and all(map(_EXPIRY_PARAMETER_PATTERN.fullmatch, dropped)):
        kept = list(filterfalse(_SIGNATURE_PARAMETER_PATTERN.fullmatch, kept))
    return kept


def list_unsigned_parameters(url: str) -> list[str]:
    """Return the query parameters of `url`, other than the signature of a known cloud."""
    parameters = split_query(url)
    names = set(map(get_parameter_name, split_query(remove_credentials(url))))
    kept = select_parameters(parameters, names)
    if len(kept) == len(parameters):
        return parameters
    return list(filterfalse(_SDK_PARAMETER_PATTERN.fullmatch, kept))


def list_parameters(url: str) -> list[str]:
    """Return all that may select a shard at the path of `url`."""
    user_name = urlsplit(url).username
    return list_unsigned_parameters(url) + ([f"{USER_PARAMETER}={user_name}"] if user_name else [])


def split_query(url: str) -> list[str]:
    return sorted(filter(None, url.partition("?")[2].split("&")))


def get_parameter_name(parameter: str) -> str:
    """A parameter without "=", as in "?train", is a value with an empty name."""
    name, separator, _ = parameter.partition("=")
    return unquote(name) if separator else ""


def select_parameters(parameters: list[str], names: Collection[str]) -> list[str]:
    return [text for text in parameters if get_parameter_name(text) in names]


def locate_shard(url: str) -> str:
    """Return `url` without its userinfo and its query."""
    return _USERINFO_PATTERN.sub("", remove_query(url), count=1)


def _format_id(url: str, parameters: list[str], is_secret: Callable[[str], bool]) -> str:
    if secret_query := "&".join(filter(is_secret, parameters)):
        digest = hashlib.sha256(secret_query.encode()).hexdigest()[:16]
        parameters = [*filterfalse(is_secret, parameters), f"{DIGEST_PARAMETER}={digest}"]
    return locate_shard(url) + ("?" + "&".join(parameters) if parameters else "")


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
