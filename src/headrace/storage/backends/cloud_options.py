"""Client options from each cloud's standard environment variables.

The options have the names that both `obstore` and `deltalake` accept. Both read further AWS_*,
GOOGLE_* and AZURE_* variables themselves.
"""

import json
import os
import re
from urllib.parse import urlsplit

from headrace.storage.backends.origins import parse_origin
from headrace.storage.failures import StoreAccessError
from headrace.storage.uri import get_bucket_name, get_cloud, redact_text, split_bucket_uri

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
# The clients use a source of credentials only if all of its variables are set.
_S3_CREDENTIAL_SOURCES = (
    ("AWS_ACCESS_KEY_ID",),
    ("AWS_WEB_IDENTITY_TOKEN_FILE", "AWS_ROLE_ARN"),
    ("AWS_CONTAINER_CREDENTIALS_RELATIVE_URI",),
    ("AWS_CONTAINER_CREDENTIALS_FULL_URI", "AWS_CONTAINER_AUTHORIZATION_TOKEN_FILE"),
)
_PRINTABLE_PATTERN = re.compile(r"[^\x00-\x20\x7f<>\"]+")
_AZURE_HOST_PATTERN = re.compile(r"(?P<account>[a-z0-9]+)\.(?:dfs|blob)\.(?P<suffix>.+)")
# The variables of each option, and its field in a connection string.
_AZURE_SETTINGS = {
    "azure_storage_account_name": (
        ("AZURE_STORAGE_ACCOUNT_NAME", "AZURE_STORAGE_ACCOUNT"),
        "AccountName",
    ),
    "azure_storage_account_key": (("AZURE_STORAGE_ACCOUNT_KEY", "AZURE_STORAGE_KEY"), "AccountKey"),
    "azure_storage_sas_key": (
        ("AZURE_STORAGE_SAS_TOKEN", "AZURE_STORAGE_SAS_KEY"),
        "SharedAccessSignature",
    ),
    "azure_storage_endpoint": (("AZURE_STORAGE_ENDPOINT", "AZURE_ENDPOINT"), "BlobEndpoint"),
}

# What to do about missing credentials, by cloud.
CREDENTIAL_HINTS = {
    "s3": "set AWS_ACCESS_KEY_ID and AWS_SECRET_ACCESS_KEY, or AWS_SKIP_SIGNATURE=true for a "
    "public bucket",
    "gs": "set GOOGLE_APPLICATION_CREDENTIALS, run `gcloud auth application-default login`, or "
    "set GOOGLE_SKIP_SIGNATURE=true for a public bucket",
    "az": "set AZURE_STORAGE_CONNECTION_STRING, or AZURE_STORAGE_ACCOUNT_NAME and "
    "AZURE_STORAGE_ACCOUNT_KEY",
}


def read_cloud_options(uri: str) -> dict[str, str]:
    """Return the options for the bucket of `uri`."""
    match get_cloud(uri):
        case "s3":
            options = _read_s3_options()
        case "gs":
            options = _read_gcs_options()
        case _:
            authority = uri.partition("://")[2].partition("/")[0]
            options = _read_azure_options(account_host=authority.partition("@")[2])
    if get_endpoint(options).startswith("http://"):
        options["allow_http"] = "true"
    return options


def check_cloud_options(uri: str, options: dict[str, str]) -> None:
    """Raise `StoreAccessError` for a value with which `obstore` would panic in each request."""
    endpoint = read_gcs_url() if get_cloud(uri) == "gs" else get_endpoint(options)
    if endpoint and not (parse_origin(endpoint) and _PRINTABLE_PATTERN.fullmatch(endpoint)):
        raise StoreAccessError(
            f"invalid configuration for {uri}: the endpoint {redact_text(endpoint)!r} is no valid "
            "HTTP URL, such as https://HOST:PORT"
        )
    for option in ("aws_region", "aws_access_key_id", "aws_session_token"):
        if re.search(r"[\r\n]", options.get(option, "")):
            raise StoreAccessError(
                f"invalid configuration for {uri}: {_S3_VARIABLES[option][0]} has a line break"
            )


def has_own_endpoint(uri: str, options: dict[str, str]) -> bool:
    """Return whether the host of `uri` is not one that the cloud's region or account determines."""
    endpoint = get_endpoint(options)
    return get_cloud(uri) == "gs" or bool(endpoint and ".blob.core." not in endpoint)


def get_endpoint(options: dict[str, str]) -> str:
    return options.get("aws_endpoint", options.get("azure_storage_endpoint", ""))


def needs_oauth_token(uri: str) -> bool:
    """Return whether the bucket of `uri` needs an OAuth token, which only `obstore` can get."""
    if get_cloud(uri) == "az":
        names = {"azure_storage_account_key", "azure_storage_sas_key"}
        return not _is_enabled("AZURE_SKIP_SIGNATURE") and names.isdisjoint(read_cloud_options(uri))
    is_public = os.environ.get("STORAGE_EMULATOR_HOST") or _is_enabled("GOOGLE_SKIP_SIGNATURE")
    return get_cloud(uri) == "gs" and not is_public


def read_gcs_url() -> str:
    """Return the endpoint of Google Cloud Storage."""
    if host := os.environ.get("STORAGE_EMULATOR_HOST"):
        return host.rstrip("/") if "://" in host else f"http://{host}"
    return os.environ.get("GOOGLE_BASE_URL", "https://storage.googleapis.com")


def build_container_url(uri: str, options: dict[str, str]) -> str:
    """Return the URL of the Azure container of `uri`, which has these `read_cloud_options`."""
    account = options["azure_storage_account_name"]
    endpoint = options.get("azure_storage_endpoint", f"https://{account}.blob.core.windows.net")
    return f"{endpoint.rstrip('/')}/{get_bucket_name(uri)}"


def build_account_uri(uri: str) -> str:
    """Return `uri`, with the Azure storage account in its authority as Hadoop's drivers need it."""
    if get_cloud(uri) != "az":
        return uri
    bucket_uri, key = split_bucket_uri(uri)
    if "@" in bucket_uri:
        return re.sub("^az:", "abfss:", uri)
    options = read_cloud_options(uri)
    host = urlsplit(options.get("azure_storage_endpoint", "")).hostname or ""
    match = re.search(r"\.(?:dfs|blob)\.(core\..+)", host)
    host = (
        f"{options['azure_storage_account_name']}.dfs.{match[1] if match else 'core.windows.net'}"
    )
    return f"abfss://{get_bucket_name(uri)}@{host}/{key}".removesuffix("/")


def _is_enabled(name: str) -> bool:
    return os.environ.get(name, "").lower() in ("true", "1")


def _read_s3_options() -> dict[str, str]:
    # Without credentials both clients query the instance metadata service, and `obstore` ignores
    # the standard variable that forbids it.
    if os.environ.get("AWS_EC2_METADATA_DISABLED", "").lower() == "true":
        _require_s3_credentials()
    options = {"aws_region": "us-east-1"}
    for option, names in _S3_VARIABLES.items():
        if value := _read_first_variable(names):
            options[option] = value
    return options


def _require_s3_credentials() -> None:
    if _is_enabled("AWS_SKIP_SIGNATURE"):
        return
    hint = CREDENTIAL_HINTS["s3"]
    for names in _S3_CREDENTIAL_SOURCES:
        if all(map(os.environ.get, names)):
            return
        if os.environ.get(names[0]):
            hint = f"{names[0]} needs {names[-1]}"
    raise StoreAccessError(f"no S3 credentials: {hint}")


def _read_gcs_options() -> dict[str, str]:
    if not os.environ.get("STORAGE_EMULATOR_HOST"):
        return {"allow_http": "true"} if read_gcs_url().startswith("http://") else {}
    # A service account without OAuth is the only way to set an endpoint that both clients know.
    account = {
        "gcs_base_url": read_gcs_url(),
        "disable_oauth": True,
        **dict.fromkeys(["client_email", "private_key", "private_key_id"], ""),
    }
    return {"google_service_account_key": json.dumps(account), "allow_http": "true"}


def _read_azure_options(account_host: str) -> dict[str, str]:
    """`account_host` is the host that the URI names after its container, or empty."""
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
    if account_host:
        options["azure_storage_account_name"] = _parse_azure_account(account_host, options)
    if "azure_storage_account_name" not in options:
        raise StoreAccessError(f"no Azure storage account: {CREDENTIAL_HINTS['az']}")
    return options


def _parse_azure_account(host: str, options: dict[str, str]) -> str:
    """Return the account of `host`, unless the keys and the endpoint in `options` are another's."""
    match = _AZURE_HOST_PATTERN.fullmatch(host)
    # Only the environment chooses another endpoint, or a manifest could have tokens sent anywhere.
    if not match or (
        match["suffix"] != "core.windows.net" and "azure_storage_endpoint" not in options
    ):
        raise StoreAccessError(
            f"expected the host ACCOUNT.dfs.core.windows.net, not {host!r}; "
            "for another Azure cloud, set AZURE_STORAGE_ENDPOINT"
        )
    account = options.get("azure_storage_account_name", match["account"])
    if account != match["account"]:
        raise StoreAccessError(
            f"the URI names the Azure storage account {match['account']!r}, "
            f"but the environment configures {account!r}"
        )
    return account


def _read_first_variable(names: tuple[str, ...]) -> str | None:
    return next(filter(None, map(os.environ.get, names)), None)
