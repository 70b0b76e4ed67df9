"""Requests to S3 through presigned URLs, for what `obstore` cannot send or does not check."""

from collections.abc import Iterator
from contextlib import contextmanager
from http.client import HTTPException, HTTPResponse
from urllib.error import HTTPError
from urllib.request import urlopen

from headrace.storage.backends.bucket_failures import Action, classify_response
from headrace.storage.backends.http_failures import SOCKET_TIMEOUT_S
from headrace.storage.failures import StoreUnavailableError


@contextmanager
def open_signed_url(url: str, action: Action, uri: str) -> Iterator[HTTPResponse]:
    """Yield a response with status 200, or raise a `StorageError` that names `uri`."""
    try:
        try:
            response = urlopen(url, timeout=SOCKET_TIMEOUT_S)
        except HTTPError as error:
            response = error
        with response:
            if response.status == 200:
                yield response
                return
            body = response.read().decode(errors="replace")
    except (OSError, HTTPException) as error:
        raise StoreUnavailableError(f"cannot {action} {uri}: {type(error).__name__}") from None
    error_type, reason = classify_response(response.status, body, action)
    raise error_type(f"cannot {action} {uri}: {reason}")
