"""TLS 1.3 keyed from the cluster token.

Every process derives the same Ed25519 key and self-signed certificate from the token, presents
that certificate and trusts no other. Session keys come from an ephemeral key exchange.
"""

import ssl
from datetime import UTC, datetime
from functools import cache

from cryptography import x509
from cryptography.hazmat.primitives.asymmetric.ed25519 import Ed25519PrivateKey
from cryptography.hazmat.primitives.serialization import Encoding, NoEncryption, PrivateFormat

from headrace.libc import create_memfd
from headrace.protocol.transport.security import Security


@cache
def get_tls_context(security: Security, *, is_server: bool) -> ssl.SSLContext:
    """Return a context that accepts only peers with the token of `security`."""
    key = Ed25519PrivateKey.from_private_bytes(security.derive_key(b"tls key"))
    certificate = _build_certificate(key).public_bytes(Encoding.PEM)
    context = ssl.SSLContext(ssl.PROTOCOL_TLS_SERVER if is_server else ssl.PROTOCOL_TLS_CLIENT)
    context.minimum_version = ssl.TLSVersion.TLSv1_3
    context.check_hostname = False
    context.verify_mode = ssl.CERT_REQUIRED
    context.load_verify_locations(cadata=certificate.decode())
    if is_server:
        context.num_tickets = 0
    # The ssl module loads keys only by path. A memfd keeps the key off the disk.
    with open(create_memfd("headrace-tls"), "wb", buffering=0) as file:
        file.write(key.private_bytes(Encoding.PEM, PrivateFormat.PKCS8, NoEncryption()))
        file.write(certificate)
        context.load_cert_chain(f"/proc/self/fd/{file.fileno()}")
    return context


def _build_certificate(key: Ed25519PrivateKey) -> x509.Certificate:
    """Return a certificate that depends only on `key` and is valid whatever the clock says."""
    name = x509.Name([x509.NameAttribute(x509.NameOID.COMMON_NAME, "headrace")])
    return (
        x509.CertificateBuilder()
        .subject_name(name)
        .issuer_name(name)
        .public_key(key.public_key())
        .serial_number(1)
        .not_valid_before(datetime(1970, 1, 1, tzinfo=UTC))
        .not_valid_after(datetime(9999, 12, 31, tzinfo=UTC))
        .sign(key, algorithm=None)
    )
