"""Tells a TLS server that closes plain HTTP connections from a server that is restarting."""

import re
import socket
import ssl
import time
from contextlib import suppress

from headrace.storage.backends.origins import find_proxy_url, parse_origin

_PROBE_INTERVAL_S = 2.0
_PROBE_TIMEOUT_S = 2.0
# The texts of the operating system, `http.client`, aiohttp and `obstore`. A TLS alert is no HTTP.
_CLOSED_PATTERN = re.compile(
    r"reset by peer|closed (the )?connection|is malformed|IncompleteMessage|Parse\(\s*Version"
)


class SchemeProbe:
    """Checks `endpoint` of a bucket, whose proxy variables start with `variable_prefix`."""

    def __init__(self, endpoint: str, variable_prefix: str) -> None:
        self._origin = parse_origin(endpoint)
        self._variable_prefix = variable_prefix
        self._next_probe_s = time.monotonic() + _PROBE_INTERVAL_S
        self._has_tls = False

    def needs_https(self, error_text: str) -> bool:
        """Return whether a plain request has failed with `error_text` at a port that has TLS."""
        origin = self._origin
        if not (origin and origin.scheme == "http" and _CLOSED_PATTERN.search(error_text)):
            return False
        is_due = not self._has_tls and time.monotonic() >= self._next_probe_s
        if is_due and not find_proxy_url(origin, self._variable_prefix):
            self._next_probe_s = time.monotonic() + _PROBE_TIMEOUT_S + _PROBE_INTERVAL_S
            self._has_tls = _has_certificate(origin.host, origin.port)
        return self._has_tls


def _has_certificate(host: str, port: int) -> bool:
    """Return whether the server presents any certificate. No request is sent."""
    context = ssl.SSLContext(ssl.PROTOCOL_TLS_CLIENT)  # It trusts no authority.
    with suppress(OSError), socket.create_connection((host, port), _PROBE_TIMEOUT_S) as connection:
        try:
            context.wrap_socket(connection, server_hostname=host).close()
        except ssl.SSLCertVerificationError:
            return True
    return False
