"""Listing of S3 keys that `obstore` cannot represent. One of them makes it discard a page."""

from collections.abc import Iterator
from datetime import datetime
from http.client import HTTPException
from urllib.error import HTTPError
from urllib.parse import quote, unquote_plus, urlencode
from urllib.request import urlopen
from xml.etree import ElementTree

from headrace.storage.backends.bucket import Bucket
from headrace.storage.backends.bucket_failures import classify_response
from headrace.storage.backends.http_failures import SOCKET_TIMEOUT_S
from headrace.storage.failures import StoreUnavailableError
from headrace.storage.interface import ObjectInfo


def list_all_keys(bucket: Bucket, prefix: str, start_after: str) -> Iterator[ObjectInfo]:
    """Yield the objects whose key starts with `prefix`, with the whole key as their path."""
    while True:
        page = _request_page(bucket, prefix, start_after)
        is_encoded = page.findtext("{*}EncodingType") == "url"
        for element in page.iterfind("{*}Contents"):
            key, size, modified, etag = (
                element.findtext("{*}" + name, "")
                for name in ("Key", "Size", "LastModified", "ETag")
            )
            start_after = unquote_plus(key) if is_encoded else key
            modified_s = datetime.fromisoformat(modified).timestamp()
            yield ObjectInfo(start_after, int(size), modified_s, etag)
        if page.findtext("{*}IsTruncated") != "true":
            return


def _request_page(bucket: Bucket, prefix: str, start_after: str) -> ElementTree.Element:
    # XML cannot hold most control characters, so keys are requested in encoded form.
    query = {"list-type": 2, "encoding-type": "url", "prefix": prefix, "start-after": start_after}
    url = bucket.sign_query(urlencode(query, quote_via=quote))
    description = f"cannot list {bucket.uri}/{prefix}"
    try:
        with urlopen(url, timeout=SOCKET_TIMEOUT_S) as response:
            return ElementTree.fromstring(response.read())
    except HTTPError as error:
        with error:
            body = error.read().decode(errors="replace")
        error_type, reason = classify_response(error.code, body, "list")
        raise error_type(f"{description}: {reason}") from None
    except (OSError, HTTPException, ElementTree.ParseError) as error:
        raise StoreUnavailableError(f"{description}: {type(error).__name__}") from None
