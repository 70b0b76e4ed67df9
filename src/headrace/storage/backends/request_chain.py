"""What every HTTP client sends for one URL, through its redirects. No I/O happens here."""

import base64
import os
import re
import string
from collections.abc import Mapping
from email.message import Message
from types import SimpleNamespace
from typing import Any
from urllib.parse import quote, unquote, unquote_to_bytes, urljoin, urlsplit
from urllib.request import Request, proxy_bypass

from headrace.errors import StorageError
from headrace.storage.backends.http_failures import build_read_error
from headrace.storage.backends.redirects import BlockedRedirectError

MAX_REDIRECT_COUNT = 10

_DEFAULT_HEADERS = {"Accept": "*/*", "Accept-Encoding": "identity", "User-Agent": "headrace"}
_URL_PATTERN = re.compile(r"(https?)://(?:([^/?#]*)@)?([^/?#]+)([^#]*)", re.IGNORECASE)
# Nothing else is encoded, so that signatures stay valid.
_UNSAFE_PATTERN = re.compile(r"[^\x21-\x7e]+")


class RequestChain:
    """The next request for the object at `uri`, which messages name.

    Attributes:
        origin: The scheme, the host in ASCII, and any port.
        target: The path and the query.
        token: A secret that a server must not repeat in a redirect to another origin.

    Raises:
        ValueError: A URL is invalid.
    """

    def __init__(self, uri: str, url: str = "", headers: Mapping[str, str] | None = None) -> None:
        self.uri = uri
        self.token = ""
        self._common_headers = {**_DEFAULT_HEADERS, **(headers or {})}
        self._redirect_count = 0
        self._cookie_jar: Any = None
        self._set_url(url or uri)
        self._common_headers.pop("Authorization", None)

    @property
    def url(self) -> str:
        return self.origin + self.target

    def find_proxy_url(self) -> str | None:
        scheme, _, host = self.origin.partition("://")
        url = os.environ.get(f"{scheme}_proxy", os.environ.get(f"{scheme.upper()}_PROXY"))
        if not url or proxy_bypass(host):
            return None
        return url if "://" in url else f"http://{url}"

    def follow_redirect(self, status: int, location: bytes, cookies: list[str]) -> bool:
        """Return whether the response is a redirect, and if so, advance to its target.

        The userinfo stays within its origin. Cookies last only for this chain.
        """
        if status not in (301, 302, 303, 307, 308) or not location:
            return False
        self._redirect_count += 1
        if self._redirect_count > MAX_REDIRECT_COUNT:
            reason = f"more than {MAX_REDIRECT_COUNT} redirects"
            raise build_read_error(StorageError, self.uri, reason)
        self._store_cookies(cookies)
        # Servers send raw spaces and bytes above 127.
        url = urljoin(self.url, quote(location, string.punctuation))
        source, target = urlsplit(self.url), urlsplit(url)
        is_upgrade = (source.scheme, target.scheme, source.port) == ("http", "https", None)
        is_same_origin = (source.hostname, source.port) == (target.hostname, target.port) and (
            source.scheme == target.scheme or is_upgrade
        )
        if self.token and not is_same_origin and self.token in unquote(unquote(url)):
            raise BlockedRedirectError(f"cannot read {self.uri}: {BlockedRedirectError.reason}")
        self._set_url(url, self._userinfo if is_same_origin else "")
        return True

    def _set_url(self, url: str, default_userinfo: str = "") -> None:
        if not (match := _URL_PATTERN.match(url)):
            raise ValueError("invalid URL or redirect")
        scheme, userinfo, authority, target = match.groups()
        self._userinfo: str = userinfo or default_userinfo
        self.origin = f"{scheme.lower()}://{_encode_authority(authority)}"
        target = _UNSAFE_PATTERN.sub(lambda match: quote(match[0]), target)
        self.target: str = target if target.startswith("/") else f"/{target}"
        self.headers = dict(self._common_headers)
        if self._userinfo:
            self.headers["Authorization"] = encode_userinfo(self._userinfo)
        if self._cookie_jar:
            self._cookie_jar.add_cookie_header(request := Request(self.url))
            self.headers.update(request.header_items())

    def _store_cookies(self, cookies: list[str]) -> None:
        if not cookies:
            return
        from http.cookiejar import CookieJar

        self._cookie_jar, headers = self._cookie_jar or CookieJar(), Message()
        for cookie in cookies:
            headers["Set-Cookie"] = cookie
        self._cookie_jar.extract_cookies(SimpleNamespace(info=lambda: headers), Request(self.url))


def encode_userinfo(userinfo: str) -> str:
    """Return the value of the header for Basic authentication."""
    credentials = unquote_to_bytes(userinfo if ":" in userinfo else f"{userinfo}:")
    return f"Basic {base64.b64encode(credentials).decode()}"


def _encode_authority(authority: str) -> str:
    """Return the host and the port, with an international name in Punycode as browsers send it."""
    if authority.startswith("[") or (authority.isascii() and "%" not in authority):
        return authority
    import idna

    host, separator, port = authority.partition(":")
    labels = idna.uts46_remap(unquote(host), std3_rules=False).split(".")
    # `idna.encode` would refuse names that resolve, such as those with an underscore or an emoji.
    host = ".".join(
        label if label.isascii() else f"xn--{label.encode('punycode').decode()}" for label in labels
    )
    if not re.fullmatch(r"[\w.-]+", host):
        raise ValueError("invalid host name")
    return host + separator + port
