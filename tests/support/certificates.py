"""A private certificate authority, and a server context with a certificate from it."""

import ssl
from datetime import UTC, datetime, timedelta
from ipaddress import ip_address

from cryptography import x509
from cryptography.hazmat.primitives import hashes
from cryptography.hazmat.primitives.asymmetric import ec
from cryptography.hazmat.primitives.serialization import Encoding, NoEncryption, PrivateFormat


def create_tls_context(directory, valid_days=1):
    """Return the context of a server at 127.0.0.1, and the path of the authority's certificate."""
    now, day = datetime.now(UTC), timedelta(days=1)
    authority_key, server_key = (ec.generate_private_key(ec.SECP256R1()) for _ in range(2))

    def build_certificate(name, key, end_time, *critical_extensions):
        subject, issuer = (x509.Name.from_rfc4514_string(f"CN={text}") for text in (name, "ca"))
        builder = x509.CertificateBuilder(
            issuer, subject, key.public_key(), x509.random_serial_number(), now - 9 * day, end_time
        )
        for extension in (
            x509.SubjectKeyIdentifier.from_public_key(key.public_key()),
            x509.AuthorityKeyIdentifier.from_issuer_public_key(authority_key.public_key()),
            x509.SubjectAlternativeName([x509.IPAddress(ip_address("127.0.0.1"))]),
            *critical_extensions,
        ):
            builder = builder.add_extension(extension, extension in critical_extensions)
        return builder.sign(authority_key, hashes.SHA256()).public_bytes(Encoding.PEM)

    authority_path, server_path = directory / "authority.pem", directory / "server.pem"
    constraints = x509.BasicConstraints(ca=True, path_length=None)
    usage = x509.KeyUsage(*[False] * 5, True, *[False] * 3)  # Only key_cert_sign.
    authority_path.write_bytes(
        build_certificate("ca", authority_key, now + day, constraints, usage)
    )
    server_path.write_bytes(
        build_certificate("server", server_key, now + valid_days * day)
        + server_key.private_bytes(Encoding.PEM, PrivateFormat.PKCS8, NoEncryption())
    )
    context = ssl.SSLContext(ssl.PROTOCOL_TLS_SERVER)
    context.load_cert_chain(server_path)
    return context, authority_path
