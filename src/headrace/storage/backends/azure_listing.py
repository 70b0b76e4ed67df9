"""Listing of Azure keys that `obstore` cannot represent. It discards a whole page for one."""

import base64
import hmac
from collections.abc import Iterator
from email.utils import formatdate
from urllib.parse import quote, unquote, urlencode, urlsplit
from urllib.request import Request
from xml.etree import ElementTree

from headrace.storage.backends.bucket import Bucket
from headrace.storage.backends.cloud_options import build_container_url, read_cloud_options
from headrace.storage.backends.http_failures import parse_date
from headrace.storage.backends.s3_requests import request_listing
from headrace.storage.interface import ObjectInfo

_API_VERSION = "2023-11-03"


def list_azure_keys(bucket: Bucket, prefix: str, start_after: str) -> Iterator[ObjectInfo]:
    """Yield the objects whose key starts with `prefix`, with the whole key as their path."""
    query = {"comp": "list", "restype": "container"} | ({"prefix": prefix} if prefix else {})
    while True:
        page = request_listing(
            _build_request(bucket, query), f"{bucket.uri}/{prefix}", "EnumerationResults"
        )
        objects = map(_parse_blob, page.iterfind("Blobs/Blob"))
        yield from (info for info in objects if info.path > start_after)
        if not (marker := page.findtext("NextMarker")):
            return
        query["marker"] = marker


def _parse_blob(blob: ElementTree.Element) -> ObjectInfo:
    key = unquote(blob.findtext("Name[@Encoded='true']", "")) or blob.findtext("Name", "")
    size, modified, etag = (
        blob.findtext(f"Properties/{name}", "")
        for name in ("Content-Length", "Last-Modified", "Etag")
    )
    return ObjectInfo(key, int(size), parse_date(modified), etag)


def _build_request(bucket: Bucket, query: dict[str, str]) -> Request:
    options = read_cloud_options(bucket.uri)
    account = options["azure_storage_account_name"]
    url = f"{build_container_url(bucket.uri, options)}?{urlencode(query, quote_via=quote)}"
    headers = {"x-ms-date": formatdate(usegmt=True), "x-ms-version": _API_VERSION}
    if not (key := options.get("azure_storage_account_key")):
        token = options.get("azure_storage_sas_key", "").removeprefix("?")
        return bucket.authorize_request(
            Request(f"{url}&{token}" if token else url, headers=headers)
        )
    # Shared Key authorization signs eleven standard headers, of which this request has none.
    lines = ["GET", *[""] * 11, *map(":".join, headers.items()), f"/{account}{urlsplit(url).path}"]
    lines += map(":".join, sorted(query.items()))
    signature = hmac.digest(base64.b64decode(key), "\n".join(lines).encode(), "sha256")
    request = Request(url, headers=headers)
    request.add_unredirected_header(
        "Authorization", f"SharedKey {account}:{base64.b64encode(signature).decode()}"
    )
    return request
