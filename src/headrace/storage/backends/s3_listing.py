"""Listing of S3 prefixes and keys that `obstore` cannot represent.

It ends every prefix with "/", and discards a whole page for one irregular key.
"""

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
    is_truncated = True
    while is_truncated:
        objects, is_truncated = list_page(bucket, prefix, start_after)
        for info in objects:
            start_after = info.path
            yield info


def list_page(bucket: Bucket, prefix: str, start_after: str) -> tuple[list[ObjectInfo], bool]:
    """Return the first page of `list_all_keys`, and whether more objects follow."""
    page = _request_page(bucket, prefix, start_after)
    is_encoded = page.findtext("{*}EncodingType") == "url"
    objects = []
    for element in page.iterfind("{*}Contents"):
        key, size, modified, etag = (
            element.findtext("{*}" + name, "") for name in ("Key", "Size", "LastModified", "ETag")
        )
        key = unquote_plus(key) if is_encoded else key
        modified_s = datetime.fromisoformat(modified).timestamp()
        objects.append(ObjectInfo(key, int(size), modified_s, etag))
    return objects, page.findtext("{*}IsTruncated") == "true"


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
