"""S3 client options from the standard AWS environment variables."""

import os

from headrace.storage.failures import StoreAccessError

# The first variable that is set wins. The clients read all other AWS_* variables themselves.
_OPTION_VARIABLES = {
    "aws_endpoint": ("AWS_ENDPOINT_URL_S3", "AWS_ENDPOINT_URL", "AWS_ENDPOINT"),
    "aws_region": ("AWS_REGION", "AWS_DEFAULT_REGION"),
    "aws_access_key_id": ("AWS_ACCESS_KEY_ID",),
    "aws_secret_access_key": ("AWS_SECRET_ACCESS_KEY",),
    "aws_session_token": ("AWS_SESSION_TOKEN",),
    "aws_skip_signature": ("AWS_SKIP_SIGNATURE",),
    "aws_metadata_endpoint": ("AWS_EC2_METADATA_SERVICE_ENDPOINT", "AWS_METADATA_ENDPOINT"),
}
_CREDENTIAL_VARIABLES = (
    "AWS_ACCESS_KEY_ID",
    "AWS_WEB_IDENTITY_TOKEN_FILE",
    "AWS_CONTAINER_CREDENTIALS_RELATIVE_URI",
    "AWS_CONTAINER_CREDENTIALS_FULL_URI",
    "AWS_SKIP_SIGNATURE",
)

MISSING_CREDENTIALS_MESSAGE = (
    "no S3 credentials: set AWS_ACCESS_KEY_ID and AWS_SECRET_ACCESS_KEY, "
    "or AWS_SKIP_SIGNATURE=true for a public bucket"
)


def read_s3_options() -> dict[str, str]:
    """Return the options, under the names that both `obstore` and `deltalake` accept."""
    # Without credentials both clients query the instance metadata service, and `obstore` ignores
    # the standard variable that forbids it.
    is_metadata_disabled = os.environ.get("AWS_EC2_METADATA_DISABLED", "").lower() == "true"
    if is_metadata_disabled and _read_first_variable(_CREDENTIAL_VARIABLES) in (None, "false"):
        raise StoreAccessError(MISSING_CREDENTIALS_MESSAGE)
    options = {"aws_region": "us-east-1"}
    for option, names in _OPTION_VARIABLES.items():
        if value := _read_first_variable(names):
            options[option] = value
    if options.get("aws_endpoint", "").startswith("http://"):
        options["aws_allow_http"] = "true"
    return options


def _read_first_variable(names: tuple[str, ...]) -> str | None:
    return next(filter(None, map(os.environ.get, names)), None)
