"""The id of a URL with credentials. Stored ids depend on these rules, so they must not change."""

import hashlib
import re

# The fields of an Azure shared access signature, other than "sig".
SAS_FIELD_NAMES = r"s[eiprstv]|s(?:ip|pr|rt|dd|es|aoid|uoid|cid)|sk(?:[otu]id|[tesv])"

_V4_NAMES = "(?:algorithm|credential|date|expires|security-token|signature|signedheaders)"
_V2_NAMES = "signature|expires|policy|(?:x-amz-)?security-token"
# The parameters that prove a signing scheme, and all that belong to it.
_SCHEMES = [
    (frozenset(names), re.compile(pattern))
    for names, pattern in [
        (["x-amz-signature"], f"x-amz-{_V4_NAMES}"),
        (["x-goog-signature"], f"x-goog-{_V4_NAMES}"),
        (["sig", "sv"], f"sig|{SAS_FIELD_NAMES}"),
        *(
            (["signature", name], f"{name}|{_V2_NAMES}")
            for name in ("awsaccesskeyid", "googleaccessid", "key-pair-id", "ossaccesskeyid")
        ),
    ]
]
# Outside of those schemes, such a parameter may also select the object.
_SECRET_PATTERN = re.compile(
    r"(?<![^&])(sig|signature|jwt|(?:access_|auth_)?token|api_?key)=(?!sha256-)([^&]{16,})", re.I
)
_PASSWORD_PATTERN = re.compile(r"^([^/]*//[^/:]*):[^/]*@")
# Matches every URL that `remove_credentials` changes, in the syntax of both `re` and RE2.
CANDIDATE_PATTERN = r"(?is)^https?://([^/]*@|.*(sig|signature|jwt|token|api_?key)=)"


def remove_credentials(uri: str) -> str:
    """Return `uri` without its password and signature, and with digests in place of tokens."""
    if not uri[:8].lower().startswith(("http://", "https://")):
        return uri
    url, separator, fragment = uri.partition("#")
    location, query_separator, query = url.partition("?")
    if "@" in location:
        location = _PASSWORD_PATTERN.sub(r"\1@", location)  # The user may select the object.
    parameters = query.split("&")
    names = [text.partition("=")[0].lower() for text in parameters]
    for required_names, pattern in _SCHEMES:
        if required_names.issubset(names):
            pairs = zip(names, parameters, strict=True)
            query = "&".join(text for name, text in pairs if not pattern.fullmatch(name))
            query_separator = "?" if query else ""
            break
    query = _SECRET_PATTERN.sub(_digest_parameter, query)
    return location + query_separator + query + separator + fragment


def _digest_parameter(match: re.Match[str]) -> str:
    digest = hashlib.sha256(match[2].encode(errors="surrogatepass")).hexdigest()
    return f"{match[1]}=sha256-{digest[:32]}"
