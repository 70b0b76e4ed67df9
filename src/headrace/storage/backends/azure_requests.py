"""Requests to Azure that `obstore` cannot send.

It discards a whole page of a listing for one irregular key, and deletes only with Blob Batch,
which OneLake and some gateways lack.
"""

import base64
import hmac
from collections.abc import Iterator
from contextlib import suppress
from email.utils import formatdate
from urllib.parse import quote, unquote, urlencode, urlsplit
from xml.etree import ElementTree

from headrace.storage.backends.bucket import Bucket
from headrace.storage.backends.cloud_options import build_container_url
from headrace.storage.backends.http_failures import parse_date
from headrace.storage.backends.s3_listing import request_listing
from headrace.storage.failures import ObjectNotFoundError
from headrace.storage.interface import ObjectInfo

_API_VERSION = "2023-11-03"


def list_azure_keys(bucket: Bucket, prefix: str, start_after: str) -> Iterator[ObjectInfo]:
    """Yield the objects whose key starts with `prefix`, with the whole key as their path."""
    query = {"comp": "list", "restype": "container"} | ({"prefix": prefix} if prefix else {})
    while True:
        request = _build_request(bucket, "GET", "", query)
        page = request_listing(bucket, prefix, "EnumerationResults", *request)
        objects = map(_parse_blob, page.iterfind("Blobs/Blob"))
        yield from (info for info in objects if info.path > start_after)
        if not (marker := page.findtext("NextMarker")):
            return
        query["marker"] = marker


def delete_blob(bucket: Bucket, key: str) -> None:
    """Delete `key` with a request of its own. A missing blob is ignored."""
    url, headers = _build_request(bucket, "DELETE", f"/{quote(key)}", {})
    with (
        suppress(ObjectNotFoundError),
        bucket.open_url(url, "delete", key, headers, statuses=(202,)) as response,
    ):
        response.read()


def _parse_blob(blob: ElementTree.Element) -> ObjectInfo:
    key = unquote(blob.findtext("Name[@Encoded='true']", "")) or blob.findtext("Name", "")
    size, modified, etag = (
        blob.findtext(f"Properties/{name}", "")
        for name in ("Content-Length", "Last-Modified", "Etag")
    )
    return ObjectInfo(key, int(size), parse_date(modified), etag)


def _build_request(
    bucket: Bucket, method: str, path: str, query: dict[str, str]
) -> tuple[str, dict[str, str]]:
    """Return the URL and the headers."""
    options, url = bucket.options, build_container_url(bucket.uri, bucket.options) + path
    headers = {"x-ms-date": formatdate(usegmt=True), "x-ms-version": _API_VERSION}
    parameters = [urlencode(query, quote_via=quote)]
    if key := options.get("azure_storage_account_key"):
        account = options["azure_storage_account_name"]
        # Shared Key authorization signs eleven standard headers, of which this request has none.
        lines = [method, *[""] * 11, *map(":".join, headers.items())]
        lines += [f"/{account}{urlsplit(url).path}", *map(":".join, sorted(query.items()))]
        signature = hmac.digest(base64.b64decode(key), "\n".join(lines).encode(), "sha256")
        headers["Authorization"] = f"SharedKey {account}:{base64.b64encode(signature).decode()}"
    else:
        parameters.append(options.get("azure_storage_sas_key", "").removeprefix("?"))
    return f"{url}?{'&'.join(filter(None, parameters))}".removesuffix("?"), headers
