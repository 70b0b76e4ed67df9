"""Signed requests to a bucket, for what `obstore` cannot send or does not check."""

from collections.abc import Iterator
from contextlib import contextmanager
from http.client import HTTPException, HTTPResponse
from urllib.error import HTTPError
from urllib.request import Request, urlopen
from xml.etree import ElementTree

from headrace.storage.backends.bucket_failures import Action, classify_response
from headrace.storage.backends.http_failures import SOCKET_TIMEOUT_S
from headrace.storage.failures import StoreUnavailableError, UnexpectedResponseError


@contextmanager
def open_signed_url(url: str | Request, action: Action, uri: str) -> Iterator[HTTPResponse]:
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


def request_listing(url: str | Request, uri: str, root_tag: str) -> ElementTree.Element:
    """Return one page of the listing of `uri`. Its tag must start with `root_tag`."""
    try:
        with open_signed_url(url, "list", uri) as response:
            page = ElementTree.fromstring(response.read())
    except ElementTree.ParseError:
        raise StoreUnavailableError(f"cannot list {uri}: the response is not XML") from None
    if not page.tag.rpartition("}")[2].startswith(root_tag):
        raise UnexpectedResponseError(f"cannot list {uri}: the response is not a listing")
    return page
