"""Client options from each cloud's standard environment variables.

The options have the names that both `obstore` and `deltalake` accept. Both read further AWS_*,
GOOGLE_* and AZURE_* variables themselves.
"""

import json
import os

from headrace.storage.failures import StoreAccessError

# The first variable that is set wins.
_S3_VARIABLES = {
    "aws_endpoint": ("AWS_ENDPOINT_URL_S3", "AWS_ENDPOINT_URL", "AWS_ENDPOINT"),
    "aws_region": ("AWS_REGION", "AWS_DEFAULT_REGION"),
    "aws_access_key_id": ("AWS_ACCESS_KEY_ID",),
    "aws_secret_access_key": ("AWS_SECRET_ACCESS_KEY",),
    "aws_session_token": ("AWS_SESSION_TOKEN",),
    "aws_skip_signature": ("AWS_SKIP_SIGNATURE",),
    "aws_metadata_endpoint": ("AWS_EC2_METADATA_SERVICE_ENDPOINT", "AWS_METADATA_ENDPOINT"),
}
_S3_CREDENTIAL_VARIABLES = (
    "AWS_ACCESS_KEY_ID",
    "AWS_WEB_IDENTITY_TOKEN_FILE",
    "AWS_CONTAINER_CREDENTIALS_RELATIVE_URI",
    "AWS_CONTAINER_CREDENTIALS_FULL_URI",
    "AWS_SKIP_SIGNATURE",
)
# The variables of each option, and its field in a connection string.
_AZURE_SETTINGS = {
    "azure_storage_account_name": (
        ("AZURE_STORAGE_ACCOUNT_NAME", "AZURE_STORAGE_ACCOUNT"),
        "AccountName",
    ),
    "azure_storage_account_key": (("AZURE_STORAGE_ACCOUNT_KEY", "AZURE_STORAGE_KEY"), "AccountKey"),
    "azure_storage_sas_key": (("AZURE_STORAGE_SAS_TOKEN",), "SharedAccessSignature"),
    "azure_storage_endpoint": (("AZURE_STORAGE_ENDPOINT",), "BlobEndpoint"),
}

# What to do about missing credentials, by scheme.
CREDENTIAL_HINTS = {
    "s3": "set AWS_ACCESS_KEY_ID and AWS_SECRET_ACCESS_KEY, or AWS_SKIP_SIGNATURE=true for a "
    "public bucket",
    "gs": "set GOOGLE_APPLICATION_CREDENTIALS, run `gcloud auth application-default login`, or "
    "set GOOGLE_SKIP_SIGNATURE=true for a public bucket",
    "az": "set AZURE_STORAGE_CONNECTION_STRING, or AZURE_STORAGE_ACCOUNT_NAME and "
    "AZURE_STORAGE_ACCOUNT_KEY",
}


def read_cloud_options(scheme: str) -> dict[str, str]:
    """Return the options for the buckets of `scheme`, which is "s3", "gs" or "az"."""
    options = {"s3": _read_s3_options, "gs": _read_gcs_options, "az": _read_azure_options}[scheme]()
    if options.get("aws_endpoint", options.get("azure_storage_endpoint", "")).startswith("http://"):
        options["allow_http"] = "true"
    return options


def _read_s3_options() -> dict[str, str]:
    # Without credentials both clients query the instance metadata service, and `obstore` ignores
    # the standard variable that forbids it.
    is_metadata_disabled = os.environ.get("AWS_EC2_METADATA_DISABLED", "").lower() == "true"
    if is_metadata_disabled and _read_first_variable(_S3_CREDENTIAL_VARIABLES) in (None, "false"):
        raise StoreAccessError(f"no S3 credentials: {CREDENTIAL_HINTS['s3']}")
    options = {"aws_region": "us-east-1"}
    for option, names in _S3_VARIABLES.items():
        if value := _read_first_variable(names):
            options[option] = value
    return options


def _read_gcs_options() -> dict[str, str]:
    if not (host := os.environ.get("STORAGE_EMULATOR_HOST")):
        return {}
    # A service account without OAuth is the only way to set an endpoint that both clients know.
    account = {
        "gcs_base_url": host.rstrip("/") if "://" in host else f"http://{host}",
        "disable_oauth": True,
        **dict.fromkeys(["client_email", "private_key", "private_key_id"], ""),
    }
    return {"google_service_account_key": json.dumps(account), "allow_http": "true"}


def _read_azure_options() -> dict[str, str]:
    pairs = os.environ.get("AZURE_STORAGE_CONNECTION_STRING", "").split(";")
    fields = dict(pair.strip().partition("=")[::2] for pair in pairs)
    if "BlobEndpoint" in fields:
        host = fields["BlobEndpoint"].partition("://")[2]
        fields.setdefault("AccountName", host.partition(".")[0])
    elif {"AccountName", "EndpointSuffix"} <= fields.keys():
        fields["BlobEndpoint"] = "https://{AccountName}.blob.{EndpointSuffix}".format_map(fields)
    options = {}
    for option, (names, field) in _AZURE_SETTINGS.items():
        if value := fields.get(field) or _read_first_variable(names):
            options[option] = value
    if "azure_storage_account_name" not in options:
        raise StoreAccessError(f"no Azure storage account: {CREDENTIAL_HINTS['az']}")
    return options


def _read_first_variable(names: tuple[str, ...]) -> str | None:
    return next(filter(None, map(os.environ.get, names)), None)
