"""The one classifier of HTTP responses that do not carry what was requested. It does no I/O."""

import re

from headrace.errors import StorageError
from headrace.storage.backends.bucket_failures import (
    Action,
    classify_response,
    find_error_code,
    may_mean_wrong_region,
)
from headrace.storage.backends.http_failures import (
    Headers,
    HostUnavailableError,
    apply_retry_after,
    build_read_error,
)
from headrace.storage.failures import (
    CredentialsUnavailableError,
    ObjectNotFoundError,
    StoreAccessError,
    StoreUnavailableError,
    UnexpectedResponseError,
    is_transient_status,
)
from headrace.storage.uri import is_object_store

# How much of a response's body `build_response_error` needs.
ERROR_BODY_BYTES = 4096

_REGION_PATTERN = re.compile(r"(?<=<Region>)[^<]*|$")
_DIGEST_PATTERN = re.compile(r"[0-9a-fA-F]{32}")
_CONTENT_RANGE_PATTERN = re.compile(r"bytes[ =]([0-9]{1,20})-([0-9]{1,20})/([0-9]{1,20}|\*)")


class WrongRegionError(UnexpectedResponseError):
    """S3 has named the bucket's `region`, for which the next attempt must be signed."""

    region = ""


def correct_status(status: int, headers: Headers, request_headers: Headers) -> int:
    """Return 206 for a 200 whose headers show a partial body, as from a proxy or its cache."""
    if status != 200 or not (
        match := _CONTENT_RANGE_PATTERN.match(headers.get("Content-Range", ""))
    ):
        return status
    first, last, total = match.groups()
    if total == "*":
        return 206 if "Range" in request_headers else 200
    is_whole = int(last) + 1 - int(first) >= int(total) or headers.get("Content-Length") == total
    return 200 if is_whole else 206


def check_object_response(uri: str, headers: Headers) -> None:
    """Raise `UnexpectedResponseError` for HTML that a gateway sends in place of an S3 object.

    An HTML object has a header of S3, or an ETag that is a digest, or an ETag and a matching name.
    """
    if not headers.get("Content-Type", "").lower().startswith("text/html"):
        return
    etag, has_html_name = headers.get("ETag", ""), uri.lower().endswith((".html", ".htm"))
    has_s3_header = any(name.lower().startswith("x-amz-") for name in headers)
    if not (has_s3_header or _DIGEST_PATTERN.search(etag) or (etag and has_html_name)):
        raise UnexpectedResponseError(f"cannot read {uri}: the response is a gateway's HTML page")


def needs_error_body(uri: str, headers: Headers) -> bool:
    return is_object_store(uri) or "xml" in headers.get("Content-Type", "")


def build_response_error(
    uri: str, status: int, headers: Headers, body: str, action: Action = "read"
) -> StorageError:
    """Return the error for a response about `uri`, which is in a bucket or on an HTTP host."""
    error_type, reason = classify_response(status, body, action)
    region = headers.get("x-amz-bucket-region") or _REGION_PATTERN.findall(body)[0]
    error: StorageError
    if not is_object_store(uri):
        # A presigned URL has credentials of its own, but shares the key service with other URLs.
        if error_type is not CredentialsUnavailableError:
            error_type, reason = _classify_status(status), f"HTTP {status}"
        error = build_read_error(error_type, uri, reason)
    elif may_mean_wrong_region(status, body) and re.fullmatch(r"[\w-]+", region, re.ASCII):
        error = WrongRegionError(
            f"cannot {action} {uri}: HTTP {status}: the bucket is in the region {region}, which "
            "AWS_ENDPOINT_URL must serve if it is set"
        )
        error.region = region
    else:
        error = error_type(f"cannot {action} {uri}: {reason}")
    if isinstance(error, StoreUnavailableError):
        error.status = status
        error.has_error_code = is_object_store(uri) and bool(find_error_code(body))
    return apply_retry_after(error, headers)


def _classify_status(status: int) -> type[StorageError]:
    if status in (404, 410):
        return ObjectNotFoundError
    if status == 407:
        return StoreAccessError
    if status in (429, 502, 503, 504):
        return HostUnavailableError
    # With 202, the object is not ready yet.
    return StoreUnavailableError if is_transient_status(status) or status == 202 else StorageError
