"""Normalizing, joining and redacting URIs."""

import os
import re
from urllib.parse import unquote, urljoin

from headrace.errors import ConfigurationError

# Hadoop, Spark and Databricks have their own schemes for the same objects.
_CLOUDS_BY_SCHEME = {
    **dict.fromkeys(["s3", "s3a"], "s3"),
    "gs": "gs",
    **dict.fromkeys(["az", "abfs", "abfss", "wasb", "wasbs"], "az"),
}
_SCHEME_PATTERN = re.compile(r"([a-zA-Z][a-zA-Z0-9+.-]*)://")
# A path up to its last ".." segment.
_PARENT_PATTERN = re.compile(r"(?:.*/)?\.\.(?=/|\Z)", re.DOTALL)
_USERINFO_PATTERN = re.compile(
    # In "CONTAINER@ACCOUNT.dfs.core.windows.net", the name before the "@" is no credential.
    r"(?<=://)(?![\w$-]+@\w+\.(?:dfs|blob)\.core\.)"
    # A password may have any character without percent-encoding, but it is not a port.
    r"""(?:[^\s/?:\[]*:(?!\d+[/?#:\s'"),]|\s)[^\n@]{0,256}@(?:[^\s/?]*@)?|[^\s/?]*@)"""
)
# A query continues after a raw space or quote if another parameter follows.
_QUERY = r"""(?:[^\s"<>]*+[^\n&]{1,200}+(?=&[\w.;-]+=))*[^\s"<>]*[^\s"<>'),.:;]"""
# Manifests contain paths with raw spaces, so "?name=" or ".ext?" after "://" starts a query.
_QUERY_PATTERN = re.compile(
    rf"""(?P<url>://[^\s"<>?]*+)(?:\?{_QUERY})?|(?:\?(?=[^\s?&=]+=)|(?<=\.\w{{3}})\?){_QUERY}"""
)
# The path and query without a host, as in the messages of `urllib3`.
_REQUEST_TARGET_PATTERN = re.compile(r"""(?<![^\s'"(])/[^\s?]*+\?[^\s'")]+""")
# A parameter also starts after ";", as in "&amp;", and in the fragment.
_PARAMETER_PATTERN = re.compile(r"(?<=[?&;#])(?P<name>[^?&;#=]*)=(?P<value>[^&;#]*)")
_CREDENTIAL_NAME_PATTERN = re.compile(
    r"(?:auth|authorization|credential|hdnts|hmac|jwt|key|keyid|policy|pwd?|secret|ticket|token"
    r"|pass?(?:code|phrase|wd|word)?|\bs|sessid|session|sessionid|\bsid|sig|\bsign|_sign|signature)"
    r"(?:[\d_\]]|%5D)*(?:=|%3D)",
    re.IGNORECASE,
)
# A signature can have any name, such as "hm", so only values of these forms are shown.
_PLAIN_VALUE_PATTERN = re.compile(
    r"[\d.,:x-]*"  # A number, a date or dimensions.
    r"|.{0,15}"  # Too short for a secure signature.
    r"|[^?=]*\.(?:[a-z][a-z\d]{1,3}|[A-Z][A-Z\d]{1,3})"  # A file name.
    r"|/?(?:[a-z]{1,12}\d?|\d{1,10})(?:[/_-](?:[a-z]{1,12}\d?|\d{1,10}))+"  # Words and numbers.
)
_SECRET_VARIABLES = (
    "HEADRACE_TOKEN",
    "AWS_SECRET_ACCESS_KEY",
    "AWS_SESSION_TOKEN",
    "AWS_ACCESS_KEY_ID",
    "AZURE_CLIENT_SECRET",
    "AZURE_STORAGE_ACCOUNT_KEY",
    "AZURE_STORAGE_CONNECTION_STRING",
    "AZURE_STORAGE_KEY",
    "AZURE_STORAGE_SAS_TOKEN",
    "GOOGLE_SERVICE_ACCOUNT_KEY",
)
# Replacing a shorter value would mangle ordinary words, which also reveals the value.
_MINIMUM_SECRET_LENGTH = 6


def normalize_uri(uri: str | os.PathLike[str]) -> str:
    """Return an absolute path, or a URI with a lowercase scheme."""
    text = os.fspath(uri)
    match = _SCHEME_PATTERN.match(text)
    if match is None:
        if not text:
            raise ConfigurationError("expected a path or a URI, got an empty string")
        return normalize_path(os.path.expanduser(text))
    scheme, remainder = match[1].lower(), text[match.end() :]
    host, _, path = remainder.partition("/")
    if scheme == "file" and host in ("", "localhost"):
        return normalize_path("/" + unquote(path))
    if (scheme in _CLOUDS_BY_SCHEME or scheme in ("http", "https")) and host:
        return f"{scheme}://{remainder}"
    raise ConfigurationError(
        f"unsupported URI {redact_text(text)!r}: expected a path, file:///PATH, "
        "s3://BUCKET/KEY, gs://BUCKET/KEY, az://CONTAINER/KEY, "
        "abfss://CONTAINER@ACCOUNT.dfs.core.windows.net/KEY or http(s)://HOST/PATH"
    )


def normalize_path(path: str) -> str:
    """Like `os.path.abspath`, but ".." after a symbolic link leads where `open` would go.

    If that directory does not exist, ".." removes the link's name, as in a shell's `cd`.
    """
    plain_path = os.path.abspath(path)
    if not (match := _PARENT_PATTERN.match(path)):
        return plain_path
    parent = os.path.realpath(match[0])
    real_path = os.path.normpath(f"{parent.rstrip('/')}/{path[match.end() :].lstrip('/')}")
    if os.path.realpath(real_path) == os.path.realpath(plain_path):
        return plain_path
    literal_prefix = parent + re.split(r"[*?\[{]", real_path[len(parent) :])[0]
    return real_path if os.path.isdir(os.path.dirname(literal_prefix)) else plain_path


def is_object_store(uri: str) -> bool:
    """Return whether the normalized `uri` names a bucket, or a key in one."""
    return bool(get_cloud(uri))


def get_cloud(uri: str) -> str:
    """Return "s3", "gs" or "az" for a normalized `uri` in a bucket, or else an empty string."""
    return _CLOUDS_BY_SCHEME.get(uri.partition("://")[0], "")


def join_uri(base: str, relative: str) -> str:
    """Resolve `relative` against the directory `base`. An absolute `relative` replaces `base`."""
    if not relative:
        return base
    if relative.startswith("/") or _SCHEME_PATTERN.match(relative):
        return normalize_uri(relative)
    base = normalize_uri(base)
    if base.startswith("/"):
        return normalize_path(os.path.join(base, relative))
    if is_object_store(base):
        bucket_uri, key = split_bucket_uri(base)
        return bucket_uri + os.path.normpath(os.path.join("/", key, relative))
    return urljoin(base.partition("?")[0].rstrip("/") + "/", "./" + relative)


def is_within(uri: str, directory_uri: str) -> bool:
    """Return whether the normalized `uri` is `directory_uri` or lies under it."""
    if uri.startswith("/") and directory_uri.startswith("/"):
        uri, directory_uri = os.path.realpath(uri), os.path.realpath(directory_uri)
    return f"{uri}/".startswith(f"{directory_uri.rstrip('/')}/")


def split_bucket_uri(uri: str) -> tuple[str, str]:
    """Return the URI of the bucket, and the key. Keys are literal: they are not percent-decoded."""
    scheme, _, bucket_name, *key = uri.split("/", 3)
    return f"{scheme}//{bucket_name}", "".join(key)


def get_bucket_name(uri: str) -> str:
    """Return the name of the bucket or the container of `uri`, without an Azure account."""
    return uri.split("/")[2].partition("@")[0]


def redact_text(text: str) -> str:
    """Remove URL userinfo, and replace URL queries and secret environment values with a marker."""
    text = _redact_secret_variables(text)
    if "://" in text:
        text = re.sub(r"://.*", _redact_line, text)
    if "?" not in text:
        return text
    return _REQUEST_TARGET_PATTERN.sub(lambda match: redact_input_id(match[0]), text)


def redact_uri(uri: str) -> str:
    """Like `redact_text` for one URI, in which nothing ends the query. A URL gets no marker."""
    if not uri.lower().startswith(("http://", "https://")):
        return redact_text(uri)
    return _USERINFO_PATTERN.sub("", _redact_secret_variables(uri)).partition("?")[0]


def redact_input_id(input_id: str) -> str:
    """Like `redact_text`, but keep the query parameters that cannot be taken for a credential.

    Ids that are URLs often differ only in their query.
    """
    input_id = _USERINFO_PATTERN.sub("", _redact_secret_variables(input_id))
    if not (match := re.search(r"[?#]|://", input_id)):
        return input_id
    start = match.start()
    return input_id[:start] + _PARAMETER_PATTERN.sub(_redact_parameter, input_id[start:])


def _redact_line(match: re.Match[str]) -> str:
    return _QUERY_PATTERN.sub(_redact_query, _USERINFO_PATTERN.sub("", match[0]))


def _redact_query(match: re.Match[str]) -> str:
    return match[0] if match[0] == match["url"] else f"{match['url'] or ''}?[redacted]"


def _redact_parameter(match: re.Match[str]) -> str:
    name, value = match.groups()
    is_plain = name.lower().endswith("id") or _PLAIN_VALUE_PATTERN.fullmatch(value)
    # The value is searched too, because it may be a URL with parameters of its own.
    is_credential = not is_plain or _CREDENTIAL_NAME_PATTERN.search(match[0])
    return f"{name}=[redacted]" if is_credential else match[0]


def _redact_secret_variables(text: str) -> str:
    for name in _SECRET_VARIABLES:
        secret = os.environ.get(name, "").strip()
        if len(secret) >= _MINIMUM_SECRET_LENGTH:
            text = text.replace(secret, "[redacted]")
    return text
