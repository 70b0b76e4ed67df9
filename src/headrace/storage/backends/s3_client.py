"""The `obstore` client of a bucket, and the classification of its errors."""

import re
from collections.abc import Iterator
from contextlib import contextmanager
from datetime import timedelta
from functools import cached_property, lru_cache
from typing import Any, Literal

from obstore import exceptions, sign
from obstore.store import S3Store

from headrace.errors import StorageError
from headrace.storage.backends.s3_options import MISSING_CREDENTIALS_MESSAGE, read_s3_options
from headrace.storage.failures import (
    ObjectExistsError,
    ObjectNotFoundError,
    StoreAccessError,
    StoreUnavailableError,
    is_transient_status,
)
from headrace.storage.uri import redact_text

Action = Literal["read", "write", "list", "delete"]

# `obstore` exposes the HTTP status and the S3 error code only in the text of its errors.
_STATUS_PATTERN = re.compile(r"status code: (\d{3})")
_CODE_PATTERN = re.compile(r"(?:<Code>|\(code: )(\w+)")
_TRANSPORT_PATTERN = re.compile(r"HTTP error: (?!builder error)")
_METADATA_PATTERN = re.compile(r"://[^/ ]+/latest/(?:api/token|meta-data/iam/)")
# For a presigned URL, a skewed clock is an AccessDenied that only its message distinguishes.
_CLOCK_SKEW_PATTERN = re.compile(r"<Message>Request (has expired|is not (yet valid|valid yet))")
_UNSUPPORTED_KEY_PATTERN = re.compile(r"//|(^|/)\.\.?(/|$)|[\x00-\x1f\x7f]")
SIGNATURE_LIFETIME = timedelta(days=1)

_ACCESS_CODES = frozenset(
    {
        "AccountProblem",
        "AllAccessDisabled",
        "AuthorizationHeaderMalformed",
        "AuthorizationQueryParametersError",
        "ExpiredToken",
        "InvalidAccessKeyId",
        "InvalidBucketName",
        "InvalidToken",
        "InvalidTokenId",
        "NoSuchBucket",
        "PermanentRedirect",
        "RequestTimeTooSkewed",
        "SignatureDoesNotMatch",
        "XMinioStorageFull",
    }
)
_TRANSIENT_CODES = frozenset(
    {
        "ConditionalRequestConflict",
        "IncompleteBody",
        "InternalError",
        "NoSuchUpload",
        "OperationAborted",
        "RequestTimeout",
        "SlowDown",
    }
)


class Bucket:
    """The clients of one bucket, shared by all threads of a process."""

    def __init__(self, name: str, options: dict[str, str]) -> None:
        self.name = name
        self.client = self._signer = _create_client(name, options)
        self._options = options
        self._has_succeeded = False
        if options.get("aws_skip_signature", "").lower() in ("true", "1"):
            # Only signing reveals the URL of an object, and signing needs some credentials.
            placeholders = {"aws_access_key_id": "anonymous", "aws_secret_access_key": "anonymous"}
            self._signer = _create_client(name, options | placeholders)

    @cached_property
    def conditional_client(self) -> S3Store:
        """The client for put-if-absent, which does not reuse connections.

        MinIO closes the connection after a conflict, which would fail the next request on it.
        """
        return _create_client(self.name, self._options, idle_connection_count=0)

    def sign_url(self, key: str) -> str:
        """Return a URL from which any HTTP client can GET the object."""
        with self.translate_errors("read", key):
            url = sign(self._signer, "GET", key, SIGNATURE_LIFETIME)
        return url if self._signer is self.client else url.partition("?")[0]

    @contextmanager
    def translate_errors(self, action: Action, key: str) -> Iterator[None]:
        """Raise the errors of `client` as `StorageError`s that contain no credentials."""
        description = f"cannot {action} s3://{self.name}/{key}"
        # `obstore` strips outer slashes, which would address another object.
        if action != "list" and (not key or key != key.strip("/")):
            raise ObjectNotFoundError(f"{description}: not the key of an object")
        if _UNSUPPORTED_KEY_PATTERN.search(key):
            raise StorageError(
                f"{description}: keys with control characters or with empty, '.' or '..' "
                "segments are not supported"
            )
        try:
            yield
        except (ValueError, exceptions.InvalidPathError) as error:
            raise StorageError(f"{description}: {_summarize_error(str(error))}") from None
        except (exceptions.BaseError, OSError) as error:
            # The key is the user's text and must not be mistaken for part of the response.
            text = str(error).partition("\n\nDebug source:")[0]
            text = re.sub(rf"^[\w ]*?(location|path) {re.escape(key)}", "", text)
            if _METADATA_PATTERN.search(text) and not self._has_succeeded:
                raise StoreAccessError(f"{description}: {MISSING_CREDENTIALS_MESSAGE}") from None
            error_type, reason = _classify_error(text, action)
            raise error_type(f"{description}: {reason}") from None
        self._has_succeeded = True


def get_bucket(name: str) -> Bucket:
    """Return the bucket's client for the current environment."""
    return _create_bucket(name, tuple(read_s3_options().items()))


@lru_cache(maxsize=64)
def _create_bucket(name: str, options: tuple[tuple[str, str], ...]) -> Bucket:
    return Bucket(name, dict(options))


def classify_response(status: int, body: str, action: Action) -> tuple[type[StorageError], str]:
    """Return the error type and reason. The body may echo credentials, so it is never quoted."""
    code = match[1] if (match := _CODE_PATTERN.search(body)) else ""
    reason = f"HTTP {status} {code}".rstrip()
    if code in _ACCESS_CODES or status == 401:
        return StoreAccessError, reason
    if _CLOCK_SKEW_PATTERN.search(body):
        return StoreAccessError, f"{reason}: this machine's clock differs from the store's"
    if code in _TRANSIENT_CODES or is_transient_status(status):
        return StoreUnavailableError, reason
    if action != "read":
        return ObjectExistsError if status in (304, 412) else StoreAccessError, reason
    if status == 412:
        return StorageError, "the object changed while it was being read"
    return ObjectNotFoundError if status == 404 else StorageError, reason


def _create_client(name: str, options: dict[str, Any], idle_connection_count: int = 64) -> S3Store:
    options = dict(options)
    allow_http = options.pop("aws_allow_http", None) is not None
    try:
        return S3Store(
            name,
            client_options={
                "allow_http": allow_http,
                "connect_timeout": "5s",
                "pool_max_idle_per_host": str(idle_connection_count),
                "read_timeout": "30s",
                # The total timeout includes the body, whose size is unbounded.
                "timeout": "7d",
            },
            # A hidden retry of put-if-absent would report its own write as a conflict.
            retry_config={"max_retries": 0},
            **options,
        )
    except exceptions.BaseError as error:
        reason = _summarize_error(str(error))
        raise StoreAccessError(f"invalid S3 configuration: {reason}") from None


def _classify_error(text: str, action: Action) -> tuple[type[StorageError], str]:
    status_match = _STATUS_PATTERN.search(text)
    if status_match or _CODE_PATTERN.search(text):
        # Multipart completion and bulk deletion report errors with status 200.
        return classify_response(int(status_match[1]) if status_match else 200, text, action)
    is_transient = _TRANSPORT_PATTERN.search(text)
    return StoreUnavailableError if is_transient else StoreAccessError, _summarize_error(text)


def _summarize_error(text: str) -> str:
    return redact_text(text.partition("\n")[0])
