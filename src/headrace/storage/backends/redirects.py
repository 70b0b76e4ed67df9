"""Keeps a bucket's token from the target of a redirect. See journal/bug-redirected-tokens.md.

`obstore` and `deltalake` follow every redirect, with the S3 session token in its header and the
Azure SAS token in `Referer`. An unusable proxy for all other hosts makes them fail instead.
"""

import os
import re

from headrace.storage.failures import UnexpectedResponseError

# No socket can listen on port 0.
_PROXY_ADDRESS = "127.0.0.1:0"
# The default hosts that issue credentials, which the clients reach with the same proxy options.
_CREDENTIAL_HOSTS = ("amazonaws.com", "amazonaws.com.cn", "169.254.0.0/16", "microsoftonline.com")
_HOST_PATTERN = re.compile(r"https?://(?:[^/]*@)?(\[[^\]]+\]|[^:/?#]+)")


class BlockedRedirectError(UnexpectedResponseError):
    """The endpoint has redirected a request with a token to another host."""


def build_proxy_options(options: dict[str, str]) -> dict[str, str]:
    """Return the client options that block redirects, for the result of `read_cloud_options`."""
    endpoint = options.get("aws_endpoint") or options.get("azure_storage_endpoint", "")
    has_token = "aws_session_token" in options or "azure_storage_sas_key" in options
    has_role = "aws_endpoint" in options and "aws_access_key_id" not in options
    is_anonymous = options.get("aws_skip_signature", "").lower() in ("true", "1")
    if not (has_token or has_role) or is_anonymous or not (host := parse_host(endpoint)):
        return {}
    if any(re.fullmatch("(?i)(https?|all)_proxy", name) for name in os.environ):
        from urllib.request import proxy_bypass

        # These options would replace the user's proxy.
        if has_role or not proxy_bypass(host):
            return {}
    urls = [value for name, value in os.environ.items() if name.startswith(("AWS_", "AZURE_"))]
    hosts = [host, *filter(None, map(parse_host, urls)), *_CREDENTIAL_HOSTS]
    return {"proxy_url": f"http://{_PROXY_ADDRESS}", "proxy_excludes": ",".join(hosts)}


def is_blocked_redirect(error: BaseException) -> bool:
    return f" {_PROXY_ADDRESS}," in str(error).partition("\n\nDebug source:")[2]


def parse_host(url: str) -> str:
    """Return the host of `url`, or "" if it is no HTTP URL."""
    return match[1].strip("[]") if (match := _HOST_PATTERN.match(url.lower())) else ""
