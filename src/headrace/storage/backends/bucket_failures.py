"""The classification of the error responses of S3, Google Cloud Storage and Azure Blob Storage.

The services have hundreds of error codes, nearly all about credentials, keys, accounts or the
request. So only the codes that are listed here count against an object.
"""

import re
from typing import Literal

from headrace.errors import StorageError
from headrace.storage.failures import (
    AmbiguousNotFoundError,
    CredentialsUnavailableError,
    ObjectExistsError,
    ObjectNotFoundError,
    StoreAccessError,
    StoreFullError,
    StoreUnavailableError,
    UnexpectedResponseError,
    is_transient_status,
)

Action = Literal["read", "write", "list", "delete"]

_CODE_PATTERN = re.compile(r"(?:<Code>|\(code: )([A-Za-z][\w.]*)")
_MESSAGE_PATTERN = re.compile(r"<(?:Message|Details)>([^<]*)")
# Only the message of an AccessDenied shows these causes.
_CLOCK_SKEW_PATTERN = re.compile(r"Request (has expired|is not (yet valid|valid yet))")
_KEY_SERVICE_PATTERN = re.compile(r"\bkms:|\bKMS\b|customer master key")

_PLAIN_REQUEST_PATTERN = re.compile(r"HTTP request (was sent )?to (an )?HTTPS")

_REGION_CODES = frozenset(
    {
        "AuthorizationHeaderMalformed",
        "AuthorizationQueryParametersError",
        "IllegalLocationConstraintException",
        "InvalidRegion",
    }
)
_NOT_FOUND_CODES = frozenset({"BlobNotFound", "NoSuchKey"})
_CONFLICT_CODES = frozenset({"", "BlobAlreadyExists", "ConditionNotMet", "PreconditionFailed"})
_OBJECT_CODES = frozenset(
    {
        "AccessDenied",
        "BlobArchived",
        "BlobBeingRehydrated",
        "InvalidObjectName",
        "InvalidObjectState",
        "InvalidRange",
        "KeyTooLongError",
        "XMinioInvalidObjectName",
    }
)
_TRANSIENT_CODES = frozenset(
    {
        "ConditionalRequestConflict",
        "IncompleteBody",
        "InternalError",
        "InvalidBlockList",
        "NoSuchUpload",
        "OperationAborted",
        "RequestTimeout",
        "ServiceUnavailable",
        "SlowDown",
    }
)


def find_error_code(body: str) -> str:
    return match[1] if (match := _CODE_PATTERN.search(body)) else ""


def may_mean_wrong_region(status: int, body: str) -> bool:
    return status == 301 or find_error_code(body) in _REGION_CODES


def classify_response(status: int, body: str, action: Action) -> tuple[type[StorageError], str]:
    """Return the error type and reason. The body may echo credentials, so it is never quoted."""
    code = find_error_code(body)
    message = " ".join(_MESSAGE_PATTERN.findall(body))
    reason = f"HTTP {status} {code}".rstrip()
    if code.startswith("KMS.") and (code == "KMS.ThrottlingException" or status >= 500):
        return CredentialsUnavailableError, reason
    if code == "XMinioStorageFull":
        return StoreFullError, reason
    if code in _TRANSIENT_CODES or is_transient_status(status):
        return StoreUnavailableError, reason
    if _CLOCK_SKEW_PATTERN.search(message):
        return StoreAccessError, f"{reason}: this machine's clock differs from the store's"
    if status == 403 and _KEY_SERVICE_PATTERN.search(message):
        return StoreAccessError, f"{reason}: the KMS key cannot be used"
    if status == 404 and not code:
        is_lookup = action in ("read", "delete")
        return AmbiguousNotFoundError if is_lookup else UnexpectedResponseError, reason
    # S3 answers 409 to a put that it has not applied, and a proxy may have replaced the body.
    if not code and (status == 409 or 200 <= status < 300):
        return UnexpectedResponseError, reason
    if status in (304, 409, 412) and code in _CONFLICT_CODES:
        if action == "read":
            return StorageError, "the object changed while it was being read"
        return ObjectExistsError, reason
    if status == 404 and code in _NOT_FOUND_CODES and action in ("read", "delete"):
        return ObjectNotFoundError, reason
    if action == "read" and (code in _OBJECT_CODES or (status == 403 and not code)):
        return StorageError, reason
    if may_mean_wrong_region(status, body):
        reason += ": the endpoint, or the region in AWS_REGION for S3, may be wrong"
    elif _PLAIN_REQUEST_PATTERN.search(body):
        reason += ": the endpoint needs the scheme https"
    return StoreAccessError, reason
