"""The certificate authorities that the clients trust: the system's, and for S3 AWS_CA_BUNDLE."""

import os
import ssl
from functools import lru_cache
from pathlib import Path

from headrace.storage.failures import StoreAccessError
from headrace.storage.uri import get_cloud


def read_ca_bundle(uri: str) -> str:
    """Return the further authorities for `uri` in the format PEM, or ""."""
    path = os.environ.get("AWS_CA_BUNDLE")
    return _read_certificates(path) if path and get_cloud(uri) == "s3" else ""


def get_tls_context(uri: str) -> ssl.SSLContext:
    return _create_context(read_ca_bundle(uri), os.environ.get("SSL_CERT_FILE"))


def describe_invalid_certificate(uri: str, cause: str) -> str:
    variable = "AWS_CA_BUNDLE" if get_cloud(uri) == "s3" else "SSL_CERT_FILE"
    return (
        f"the server's TLS certificate is invalid ({cause}); to trust a private certificate "
        f"authority, set {variable} to its PEM file on every machine"
    )


@lru_cache(maxsize=4)
def _read_certificates(path: str) -> str:
    try:
        text = Path(path).expanduser().read_bytes().decode("ascii", errors="ignore")
        ssl.SSLContext(ssl.PROTOCOL_TLS_CLIENT).load_verify_locations(cadata=text)
    except (OSError, ValueError) as error:
        raise StoreAccessError(f"AWS_CA_BUNDLE={path} is no PEM certificate: {error}") from None
    return text


@lru_cache(maxsize=4)
def _create_context(ca_bundle: str, default_file: str | None) -> ssl.SSLContext:
    """OpenSSL reads `default_file` from the environment itself."""
    context = ssl.create_default_context()
    if ca_bundle:
        context.load_verify_locations(cadata=ca_bundle)
    return context
