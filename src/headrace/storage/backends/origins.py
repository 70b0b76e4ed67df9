"""The origin of an HTTP URL, and the proxy that the environment selects for it."""

import os
from contextlib import suppress
from ipaddress import ip_address, ip_network
from typing import NamedTuple
from urllib.parse import urlsplit


class Origin(NamedTuple):
    scheme: str
    host: str
    port: int


def parse_origin(url: str) -> Origin | None:
    """Return the normalized origin of `url`, or None if it is no valid HTTP URL."""
    with suppress(ValueError):
        parts = urlsplit(url)
        if parts.scheme in ("http", "https") and parts.hostname:
            host = parts.hostname
            host = str(ip_address(host)) if ":" in host else host.encode("idna").decode()
            return Origin(parts.scheme, host, parts.port or (80 if parts.scheme == "http" else 443))
    return None


def find_proxy_url(origin: Origin, variable_prefix: str) -> str:
    """Return the proxy that `obstore` would use for `origin`, or "".

    Unlike `urllib`, it prefers variables in upper case, and accepts networks in NO_PROXY.
    """
    url = _read_variable(f"{variable_prefix}_PROXY_URL")
    exclusions = _read_variable(f"{variable_prefix}_PROXY_EXCLUDES" if url else "NO_PROXY")
    url = url or _read_variable(f"{origin.scheme.upper()}_PROXY") or _read_variable("ALL_PROXY")
    if not url or any(_matches_host(text.strip(), origin.host) for text in exclusions.split(",")):
        return ""
    return url if "://" in url else f"http://{url}"


def _read_variable(name: str) -> str:
    return os.environ.get(name, os.environ.get(name.lower(), ""))


def _matches_host(exclusion: str, host: str) -> bool:
    with suppress(ValueError):
        return ip_address(host) in ip_network(exclusion, strict=False)
    return exclusion == "*" or f".{host}".endswith("." + exclusion.lower().removeprefix("."))
