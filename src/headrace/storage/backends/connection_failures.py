"""Causes of a failed connection, in the text of OpenSSL, `http.client`, aiohttp or `obstore`."""

import re
from typing import NamedTuple


class ConnectionFailure(NamedTuple):
    """`is_permanent` holds for a server that has never responded, and not for one that restarts."""

    reason: str
    is_permanent: bool = True
    affects_all_hosts: bool = False


UNRESOLVED_HOST = ConnectionFailure("the host name does not exist", is_permanent=False)
# `obstore` hides the status, which may be that of an outage.
FAILED_TUNNEL = ConnectionFailure("the proxy has not connected", is_permanent=False)

_FAILURES_BY_PATTERN = {
    r"WRONG_VERSION_NUMBER|RECORD_LAYER_FAILURE|InvalidMessage\(\s*InvalidContentType": (
        ConnectionFailure("the server does not speak TLS; its URL may need the scheme http")
    ),
    r"ALERT_CERTIFICATE_REQUIRED|AlertReceived\(\s*CertificateRequired": (
        ConnectionFailure("the server requires a TLS client certificate, which is not supported")
    ),
    r"ALERT_(HANDSHAKE_FAILURE|PROTOCOL_VERSION|INSUFFICIENT_SECURITY)|UNRECOGNIZED_NAME"
    r"|UNSUPPORTED_PROTOCOL|DH_KEY_TOO_SMALL|UNSAFE_LEGACY_RENEGOTIATION|PeerIncompatible\("
    r"|AlertReceived\(\s*(HandshakeFailure|ProtocolVersion|InsufficientSecurity)"
    r"|AlertReceived\(\s*UnrecognisedName": (
        ConnectionFailure(
            "the TLS handshake failed: the server refuses this client's protocol versions, ciphers "
            "or host name, or requires a client certificate"
        )
    ),
    r"Tunnel connection failed: 407|ProxyAuthRequired": ConnectionFailure(
        "HTTP 407: the proxy requires valid credentials in its URL", affects_all_hosts=True
    ),
    r"Tunnel connection failed: 403": ConnectionFailure("HTTP 403: the proxy forbids this host"),
    r"source: TooManyRedirects": ConnectionFailure("too many redirects"),
    r"TunnelUnsuccessful": FAILED_TUNNEL,
    r"lookup address information: (Name or service not known|No address)": UNRESOLVED_HOST,
    r"kind: ConnectionRefused": ConnectionFailure("connection refused", is_permanent=False),
}


def classify_connection_failure(text: str) -> ConnectionFailure | None:
    # A URL has the user's text.
    text = re.sub(r"https?://\S+", "", text)
    items = _FAILURES_BY_PATTERN.items()
    return next((failure for pattern, failure in items if re.search(pattern, text)), None)
