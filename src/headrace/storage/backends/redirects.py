"""Keeps a bucket's token from the target of a redirect. See journal/bugs/redirected-tokens.md.

`obstore` and `deltalake` follow every redirect, with the S3 session token in its header and the
Azure SAS token in `Referer`. A proxy that refuses all other origins makes them fail instead.
"""

import os
import re

from headrace.storage.backends.certificates import read_ca_bundle
from headrace.storage.backends.origins import find_proxy_url, parse_origin
from headrace.storage.failures import UnexpectedResponseError

# The clouds' own services, which are as trusted as the default endpoints.
_CLOUD_ENDPOINT_PATTERN = re.compile(
    r"https://([\w-]+\.)*(s3(-fips|-accelerate)?(\.dualstack)?(\.[a-z]{2}(-[a-z]+)+-\d+)?(\.vpce)?"
    r"\.amazonaws\.com(\.cn)?|blob\.core\.(windows\.net|usgovcloudapi\.net|chinacloudapi\.cn))(/.*)?"
)
# The clients request credentials with the same proxy options.
_CREDENTIAL_URL_VARIABLES = (
    "AWS_ENDPOINT_URL_STS",
    "AWS_CONTAINER_CREDENTIALS_FULL_URI",
    "AZURE_AUTHORITY_HOST",
    "AZURE_STORAGE_AUTHORITY_HOST",
)
# How `obstore` reports the two refusals of `origin_proxy`.
_REFUSAL_PATTERN = re.compile(r"Parse\(\s*Status\b|AlertReceived\(\s*ExportRestriction\b")


class BlockedRedirectError(UnexpectedResponseError):
    """The endpoint has redirected a request with a token to another origin."""

    reason = (
        "the endpoint redirects to another origin, which would get the session token or SAS "
        "token; configure the final endpoint"
    )


def build_proxy_options(options: dict[str, str]) -> dict[str, str]:
    """Return the client options that block redirects, for the result of `read_cloud_options`."""
    endpoint = options.get("aws_endpoint") or options.get("azure_storage_endpoint", "")
    has_token = "aws_session_token" in options or "azure_storage_sas_key" in options
    has_role = "aws_endpoint" in options and "aws_access_key_id" not in options
    is_anonymous = options.get("aws_skip_signature", "").lower() in ("true", "1")
    is_trusted = not endpoint or _CLOUD_ENDPOINT_PATTERN.fullmatch(endpoint)
    if not (has_token or has_role) or is_anonymous or is_trusted:
        return {}
    from headrace.storage.backends.origin_proxy import register_urls

    urls = [endpoint, *filter(None, map(os.environ.get, _CREDENTIAL_URL_VARIABLES))]
    if has_role:
        sts_url = f"https://sts.{options['aws_region']}.amazonaws.com"
        urls += [sts_url, f"{sts_url}.cn", "http://169.254.170.2"]
        urls.append(options.get("aws_metadata_endpoint", "http://169.254.169.254"))
    elif "aws_endpoint" not in options:
        urls.append("https://login.microsoftonline.com")
    proxy_url = register_urls(urls, "AWS" if "aws_endpoint" in options else "AZURE")
    # No host is under the domain "invalid". The option overrides AWS_PROXY_EXCLUDES.
    return {"proxy_url": proxy_url, "proxy_excludes": "excluded.invalid"}


def build_foreign_options(uri: str, options: dict[str, str]) -> dict[str, str]:
    """Return `options` for `deltalake` and Lance, which add authorities only beside a proxy."""
    options = options | build_proxy_options(options)
    if not (ca_bundle := read_ca_bundle(uri)):
        return options
    default_url = f"https://s3.{options['aws_region']}.amazonaws.com"
    origin = parse_origin(options.get("aws_endpoint", default_url))
    proxy = {"proxy_url": find_proxy_url(origin, "AWS") if origin else ""}
    if not proxy["proxy_url"]:
        proxy = {"proxy_url": "http://unused.invalid", "proxy_excludes": "*,0.0.0.0/0,::/0"}
    return {**proxy, **options, "proxy_ca_certificate": ca_bundle}


def is_blocked_redirect(error: BaseException) -> bool:
    return bool(_REFUSAL_PATTERN.search(str(error).partition("\n\nDebug source:")[2]))
