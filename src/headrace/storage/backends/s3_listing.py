"""Listing of prefixes and keys that `obstore` cannot represent, on S3 and Google Cloud.

It ends every prefix with "/", and discards a whole page for one irregular key.
"""

from collections.abc import Iterator
from datetime import datetime
from urllib.parse import quote, unquote_plus, urlencode
from xml.etree import ElementTree

from headrace.storage.backends.bucket import Bucket
from headrace.storage.failures import StoreUnavailableError, UnexpectedResponseError
from headrace.storage.interface import ObjectInfo

Query = dict[str, str]


def list_all_keys(bucket: Bucket, prefix: str, start_after: str) -> Iterator[ObjectInfo]:
    """Yield the objects whose key starts with `prefix`, with the whole key as their path."""
    query = {"start-after": start_after} if start_after else {}
    while True:
        objects, query = _list_page(bucket, prefix, query)
        yield from objects
        if not query:
            return


def _list_page(bucket: Bucket, prefix: str, query: Query) -> tuple[list[ObjectInfo], Query]:
    """Return the page at which `query` starts, and the query of the next page if there is one."""
    page = _request_page(bucket, prefix, query)
    is_encoded = page.findtext("{*}EncodingType") == "url"
    objects = []
    for element in page.iterfind("{*}Contents"):
        key, size, modified, etag = (
            element.findtext("{*}" + name, "") for name in ("Key", "Size", "LastModified", "ETag")
        )
        key = unquote_plus(key) if is_encoded else key
        modified_s = datetime.fromisoformat(modified).timestamp()
        objects.append(ObjectInfo(key, int(size), modified_s, etag))
    # A page may have no object, for example if it covers only delete markers.
    if token := page.findtext("{*}NextContinuationToken"):
        return objects, {"continuation-token": token}
    if page.findtext("{*}IsTruncated") != "true":
        return objects, {}
    if objects:
        return objects, {"start-after": objects[-1].path}
    raise UnexpectedResponseError(f"cannot list {bucket.uri}/{prefix}: no NextContinuationToken")


def _request_page(bucket: Bucket, prefix: str, query: Query) -> ElementTree.Element:
    # XML cannot hold most control characters, so keys are requested in encoded form.
    query = {"list-type": "2", "encoding-type": "url", "prefix": prefix, **query}
    url = bucket.sign_query(urlencode(query, quote_via=quote))
    return request_listing(bucket, prefix, "ListBucket", url)


def request_listing(
    bucket: Bucket, prefix: str, root_tag: str, url: str, headers: dict[str, str] | None = None
) -> ElementTree.Element:
    """Return one page of the listing of `prefix`. Its tag must start with `root_tag`."""
    uri = f"{bucket.uri}/{prefix}"
    with bucket.open_url(url, "list", prefix, headers) as response:
        body = response.read()
    try:
        page = ElementTree.fromstring(body)
    except ElementTree.ParseError:
        raise StoreUnavailableError(f"cannot list {uri}: the response is not XML") from None
    if not page.tag.rpartition("}")[2].startswith(root_tag):
        raise UnexpectedResponseError(f"cannot list {uri}: the response is not a listing")
    return page
