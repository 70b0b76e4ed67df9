"""The `obstore` clients of a bucket on S3, Google Cloud Storage or Azure, and their errors."""

import os
import re
import time
from collections.abc import Callable, Container, Iterator
from contextlib import contextmanager, suppress
from datetime import timedelta
from functools import lru_cache
from typing import TYPE_CHECKING, Any, TypeVar
from urllib.parse import quote, unquote

from obstore.store import AzureStore, GCSStore, S3Store

from headrace.errors import StorageError
from headrace.storage.backends.bucket_failures import (
    Action,
    classify_response,
    find_error_code,
    may_mean_wrong_region,
)
from headrace.storage.backends.certificates import describe_invalid_certificate, read_ca_bundle
from headrace.storage.backends.cloud_options import (
    CREDENTIAL_HINTS,
    build_container_url,
    check_cloud_options,
    get_endpoint,
    has_own_endpoint,
    needs_oauth_token,
    read_cloud_options,
    read_gcs_url,
)
from headrace.storage.backends.connection_failures import (
    FAILED_TUNNEL,
    UNRESOLVED_HOST,
    classify_connection_failure,
)
from headrace.storage.backends.http_failures import HOST_OUTAGE_TIMEOUT_S
from headrace.storage.backends.obstore_module import load_obstore
from headrace.storage.backends.redirects import (
    BlockedRedirectError,
    build_proxy_options,
    is_blocked_redirect,
)
from headrace.storage.backends.responses import WrongRegionError, check_object_response
from headrace.storage.backends.scheme_probe import SchemeProbe
from headrace.storage.failures import (
    AmbiguousNotFoundError,
    CredentialsUnavailableError,
    ObjectExistsError,
    ObjectNotFoundError,
    StoreAccessError,
    StoreUnavailableError,
    UnexpectedResponseError,
    is_transient_status,
)
from headrace.storage.uri import get_bucket_name, get_cloud, redact_text, split_bucket_uri

if TYPE_CHECKING:
    from obstore import GetOptions, GetResult
    from urllib3 import BaseHTTPResponse

Client = S3Store | GCSStore | AzureStore
T = TypeVar("T")

SIGNATURE_LIFETIME = timedelta(days=1)

_IDLE_CONNECTION_COUNT = 64
_CONNECTION_CLOSE_TIMEOUT_S = 1.0
_REQUEST_RETRY_COUNT = 5
_RESPONSE_TIMEOUT_S = 30.0
_MAX_RESPONSE_TIMEOUT_S = 7680.0
_BACKOFF = {"init_backoff": timedelta(seconds=0.05), "max_backoff": timedelta(seconds=0.5)}

# `obstore` exposes the HTTP status and the service's error code only in the text of its errors.
_STATUS_PATTERN = re.compile(r"(?:status |\()code: (\d{3})\b")
_TRANSPORT_PATTERN = re.compile(r"HTTP error: (?!builder error)")
_CERTIFICATE_PATTERN = re.compile(r"InvalidCertificate\(\s*(?:Other\(\s*OtherError\(\s*)?(\w+)")
# A request that the client could not build, as opposed to a response that it could not parse.
_CONFIGURATION_PATTERN = re.compile(r"builder error|not (yet )?(supported|implemented)", re.I)
_TOKEN_REQUEST_PATTERN = re.compile(
    # `obstore` redacts the URL of a request to STS, which holds the web identity token.
    r"Error performing token request|S3 error: Error performing POST REDACTED"
    r"|://[^/ ]+/(latest/(api/token|meta-data/iam/)|v[12]/credentials)"
)
_TOKEN_PARAMETER_PATTERN = re.compile(r"[?&](?:X-Amz-Security-Token|sig)=([^&]+)")
# STS reports throttling with the status 400.
_THROTTLING_CODES = ("RequestLimitExceeded", "Throttling", "ThrottlingException")
# A failed token request does not show whether the configuration is wrong, so it is retried.
_TOKEN_RETRY_TIMEOUT_S = 3.0
# `obstore` refuses keys with these, or strips the slash and so addresses another object.
_IRREGULAR_KEY_PATTERN = re.compile(r"//|^/|/$|(^|/)\.\.?(/|$)|[\x00-\x1f\x7f]")
# URL parsers remove these segments.
_DOT_SEGMENT_PATTERN = re.compile(r"(^|/)\.\.?(/|$)")


class Bucket:
    """The clients of one bucket, shared by all threads of a process."""

    def __init__(self, uri: str, options: dict[str, str], ca_bundle: str) -> None:
        check_cloud_options(uri, options)
        self.uri = uri
        self.cloud = get_cloud(uri)
        # Google Cloud and Azure compare an offset with each key. So does an S3 service that sorts.
        self.is_known_to_sort = self.cloud != "s3"
        # Those of `read_cloud_options`, with the region that the service has named.
        self.options = options
        self._ca_bundle = ca_bundle
        self._has_succeeded = self._has_new_region = False
        # Unlike `_has_succeeded`, this includes error responses, and excludes signing.
        self._has_responded = False
        # The service has reported a missing object with an error code.
        self._has_not_found_code = False
        self._last_found_key = ""
        self._variable_prefix = {"s3": "AWS", "gs": "GOOGLE", "az": "AZURE"}[self.cloud]
        endpoint = read_gcs_url() if self.cloud == "gs" else get_endpoint(options)
        self._scheme_probe = SchemeProbe(endpoint, self._variable_prefix)
        self._refusal_count = 0  # That of the origin proxy at the last `check_foreign_error`.
        # The response timeout of each key whose last request exceeded its timeout.
        self._timeouts_s: dict[str, float] = {}
        # When the current series of failed token requests began.
        self._first_token_failure_s: float | None = None
        self._is_anonymous = options.get("aws_skip_signature", "").lower() in ("true", "1")
        # A job starts by provoking a conflict, so it then needs no second conditional client.
        self._conflict_time_s = time.monotonic()
        self._get_cached_client = lru_cache(maxsize=64)(self._create_client_for)
        self._get_client()  # An invalid configuration fails here.

    @property
    def client(self) -> Client:
        return self._get_client()

    def select_client(self, key: str, *, is_conditional: bool = False) -> Client:
        """Return the client for the regular `key`, with a longer timeout after it exceeded one.

        Args:
            is_conditional: Reuse no connection shortly after a conflict. MinIO closes the
                connection after one, which would fail the next request on it.
        """
        if timeout_s := self._timeouts_s.get(key):
            return self._get_client(idle_connection_count=0, response_timeout_s=timeout_s)
        if not is_conditional:
            return self.client
        is_reusable = time.monotonic() > self._conflict_time_s + _CONNECTION_CLOSE_TIMEOUT_S
        return self._get_client(idle_connection_count=_IDLE_CONNECTION_COUNT if is_reusable else 0)

    @property
    def retrying_client(self) -> Client:
        """The client for listings and deletions, which one failed request would restart."""
        return self._get_client(retry_count=_REQUEST_RETRY_COUNT)

    def select_multipart_client(self, key: str) -> Client:
        """Return a client that retries each part of `key`, unless that has exceeded its timeout."""
        timeout_s = self._timeouts_s.get(key, _RESPONSE_TIMEOUT_S)
        return self._get_client(
            retry_count=_REQUEST_RETRY_COUNT,
            response_timeout_s=timeout_s,
            retry_timeout_s=timeout_s,
        )

    def can_address(self, key: str) -> bool:
        return is_regular_key(key) or (self.cloud == "s3" and not _DOT_SEGMENT_PATTERN.search(key))

    def locate_key(self, key: str) -> tuple[Client, str]:
        """Return a client, and the path under which it addresses the object at `key`.

        S3 allows keys that `obstore` does not. Such a key becomes part of a client's endpoint.
        """
        if key and is_regular_key(key):
            return self.select_client(key), key
        if not key or key.endswith("/"):
            raise ObjectNotFoundError(f"{self.uri}/{key} is not the URI of an object")
        if not self.can_address(key):
            raise StorageError(
                f"cannot address {f'{self.uri}/{key}'!r}: its key has a control character, or a "
                "segment that is empty, '.' or '..'; rename the object"
            )
        directory, _, name = key.rpartition("/")
        if is_regular_key(name):
            return self._get_client(**self._build_endpoint(f"/{quote(directory)}")), name
        return self._get_client(**self._build_endpoint(f"/{quote(key)}#")), "ignored"

    def request_object(self, key: str, options: "GetOptions | None" = None) -> "GetResult":
        """Send a GET, for `translate_errors`. The target of a redirect gets no credentials."""
        client, path = self.locate_key(key)
        try:
            return client.get(path, options=options)
        except load_obstore().exceptions.BaseError as error:
            if not is_blocked_redirect(error):
                raise
            from headrace.storage.backends.http_client import find_redirect_target

            if not (url := find_redirect_target(f"{self.uri}/{key}", self.sign_url(key))):
                raise
            target = load_obstore().store.HTTPStore(
                url,
                client_options=self._build_client_options(0, self._timeouts_s.get(key), True),
                retry_config={"max_retries": 0},
            )
            response: GetResult = target.get("", options=options)
            if self.cloud == "az" and not response.meta["e_tag"]:
                raise  # It may be a gateway's page, which the Azure client refuses too.
            return response

    def sign_url(self, key: str) -> str:
        """Return a URL from which any HTTP client can GET `key`, on S3 or with a SAS token."""
        if self.cloud == "az":
            token = self.options["azure_storage_sas_key"].removeprefix("?")
            return f"{build_container_url(self.uri, self.options)}/{quote(key)}?{token}"
        return self._sign_path(*self.locate_key(key))

    def sign_query(self, query: str) -> str:
        """Return a URL that sends `query` to an S3 bucket, or an unsigned one for Google Cloud."""
        if self.cloud == "gs":
            return f"{read_gcs_url()}/{get_bucket_name(self.uri)}?{query}"
        return self._sign_path(self._create_client(**self._build_endpoint(f"?{query}#")), "ignored")

    @contextmanager
    def open_url(
        self,
        url: str,
        action: Action,
        key: str,
        headers: dict[str, str] | None = None,
        statuses: Container[int] = (200,),
    ) -> Iterator["BaseHTTPResponse"]:
        """Send a request about `key` that `obstore` cannot send, or does not check."""
        from headrace.storage.backends import http_client, request_chain

        uri, headers = f"{self.uri}/{key}", headers or {}
        if needs_oauth_token(self.uri):
            headers["Authorization"] = self.read_bearer_header()
        try:
            with http_client.translate_errors(uri):
                chain = request_chain.RequestChain(uri, url, headers)
                if action == "list" and (match := _TOKEN_PARAMETER_PATTERN.search(url)):
                    chain.token = unquote(match[1])  # A gateway repeats the query of a listing.
                with http_client.send_request(chain, statuses=statuses, action=action) as response:
                    if action == "read":
                        check_object_response(uri, response.headers)
                    yield response
        except StorageError as error:
            self.record_failure(error)
            raise self.explain_closed_connection(error) from None

    def explain_closed_connection(self, error: StorageError, debug_text: str = "") -> StorageError:
        """Return `error`, or a finite one if the endpoint has a wrong scheme. This can block."""
        may_be_wrong = type(error) is StoreUnavailableError and not self._has_responded
        if may_be_wrong and self._scheme_probe.needs_https(debug_text or str(error)):
            # Some servers accept both protocols at one port, so the request is still repeated.
            return UnexpectedResponseError(f"{error}: the endpoint needs the scheme https")
        return error

    def record_failure(self, error: StorageError) -> None:
        if isinstance(error, WrongRegionError) and error.region:
            self.options = self.options | {"aws_region": error.region}
            self._has_new_region = True

    def read_bearer_header(self) -> str:
        """Return the Authorization header with a new OAuth token, or "" if it is unavailable."""
        from headrace.storage.backends.bearer_tokens import read_authorization

        def send_listing(url: str) -> None:
            name = "google_base_url" if self.cloud == "gs" else "azure_storage_endpoint"
            overrides: dict[str, Any] = {name: url, "allow_http": "true"}
            with self.translate_errors("list", ""):
                self._create_client(**overrides).list_with_delimiter()

        if self.cloud == "az" and "AZURE_USE_FABRIC_ENDPOINT" in os.environ:
            return ""  # `build_container_url` would name another host.
        header = read_authorization(send_listing)
        return header if re.match(r"Bearer \S", header) else ""

    def access_object(self, action: Action, key: str, send: Callable[[], T]) -> T:
        """Return `send()`, which reads or deletes `key`. A gateway's 404 is no missing object."""
        try:
            with self.translate_errors(action, key):
                result = send()
        except AmbiguousNotFoundError:
            # Azure deletes in batches, for whose failures `obstore` gives no error code.
            omits_code = self.cloud == "az" and action == "delete"
            if (self._has_not_found_code and not omits_code) or not self._is_reachable(key):
                raise
        else:
            self._last_found_key = key if action == "read" else ""
            return result
        try:  # An outage may have ended only now.
            with self.translate_errors(action, key):
                return send()
        except AmbiguousNotFoundError as error:
            raise ObjectNotFoundError(str(error)) from None

    @contextmanager
    def translate_errors(
        self, action: Action, key: str, *, is_request: bool = True
    ) -> Iterator[None]:
        """Raise the errors of a client as `StorageError`s that contain no credentials."""
        start_s, exceptions = time.monotonic(), load_obstore().exceptions
        try:
            yield
        except (ValueError, exceptions.InvalidPathError) as error:
            reason = _summarize_error(str(error))
            raise StorageError(f"cannot {action} {self.uri}/{key}: {reason}") from None
        except (exceptions.BaseError, OSError) as error:
            if is_blocked_redirect(error):
                raise self._build_redirect_error(action, key) from None
            # The key is the user's text and must not be mistaken for part of the response.
            text, _, debug_text = str(error).partition("\n\nDebug source:")
            text = re.sub(rf"^[\w ]*?(location|path) {re.escape(key)}", "", text)
            if _TRANSPORT_PATTERN.search(text) and (
                match := _CERTIFICATE_PATTERN.search(debug_text)
            ):
                reason = describe_invalid_certificate(self.uri, match[1])
                raise StoreAccessError(f"cannot {action} {self.uri}/{key}: {reason}") from None
            is_s3_response = self.cloud == "s3" and not _is_token_failure(text)
            if is_s3_response and may_mean_wrong_region(_find_status(text), text):
                self._request_region(key)
                if self._has_new_region:  # Another thread may have learned it since the request.
                    raise WrongRegionError(
                        f"cannot {action} {self.uri}/{key}: wrong region"
                    ) from None
            failure = self._build_error(text, action, f"{self.uri}/{key}")
            if not _is_token_failure(text):
                self._has_responded |= bool(_find_status(text))
                if _TRANSPORT_PATTERN.search(text):
                    failure = self._explain_transport_error(failure, debug_text, action, key)
            if isinstance(failure, ObjectExistsError):
                self._conflict_time_s = time.monotonic()
            self._has_not_found_code |= isinstance(failure, ObjectNotFoundError)
            if isinstance(failure, StoreUnavailableError) and not failure.status:
                failure.is_refused = "ConnectionRefused" in debug_text
                self._extend_timeout(key, time.monotonic() - start_s)
            raise failure from None
        self._has_succeeded, self._first_token_failure_s = True, None
        self._has_responded |= is_request
        self._timeouts_s.pop(key, None)

    def check_foreign_error(self, text: str, uri: str) -> None:
        """Raise a `StorageError` if `text`, from `deltalake`, reports a failed request for `uri`.

        Such a text quotes the response, which may echo credentials.
        """
        if _TRANSPORT_PATTERN.search(text) and build_proxy_options(self.options):
            from headrace.storage.backends.origin_proxy import get_refusal_count

            previous_count, self._refusal_count = self._refusal_count, get_refusal_count()
            if self._refusal_count > previous_count:  # The text does not show a refusal.
                raise BlockedRedirectError(f"cannot read {uri}: {BlockedRedirectError.reason}")
        if _find_status(text) or _TRANSPORT_PATTERN.search(text):
            error = self._build_error(text, "read", uri)
            if isinstance(error, AmbiguousNotFoundError) and not self._has_not_found_code:
                error.timeout_s = UnexpectedResponseError.timeout_s  # The file may be missing.
            if not isinstance(error, ObjectNotFoundError):
                raise error from None

    def _build_error(self, text: str, action: Action, uri: str) -> StorageError:
        error_type, reason = self._classify_error(text, action)
        error = error_type(f"cannot {action} {uri}: {reason}")
        if isinstance(error, StoreUnavailableError):
            error.status, error.has_error_code = _find_status(text), bool(find_error_code(text))
        if isinstance(error, UnexpectedResponseError) and error.status and self._has_succeeded:
            error.timeout_s = HOST_OUTAGE_TIMEOUT_S  # The endpoint is not wrong.
        return error

    def _explain_transport_error(
        self, error: StorageError, debug_text: str, action: Action, key: str
    ) -> StorageError:
        """Return `error` with its cause, which `obstore` has only in `debug_text`."""
        if not (failure := classify_connection_failure(debug_text)):
            return self.explain_closed_connection(error, debug_text)
        if not self._has_responded:
            if failure is FAILED_TUNNEL and (match := re.search(r"https://[^/\s,]+", debug_text)):
                from headrace.storage.backends.http_client import probe_tunnel

                failure = probe_tunnel(match[0], self._variable_prefix) or failure
            message = f"cannot {action} {self.uri}/{key}: {failure.reason}"
            if failure.is_permanent:
                return StoreAccessError(message)
            if failure is UNRESOLVED_HOST and not has_own_endpoint(self.uri, self.options):
                name = "AWS_REGION" if self.cloud == "s3" else "the storage account"
                return UnexpectedResponseError(f"{message}; {name} may be wrong")
        error.args = (f"{error}: {failure.reason}",)
        return error

    def _request_region(self, key: str) -> None:
        """Raise `WrongRegionError` if S3 names a region, which `obstore` would not show."""
        with (
            suppress(StoreAccessError),
            self.open_url(self.sign_query("list-type=2&max-keys=1"), "list", key),
        ):
            pass

    def _build_redirect_error(self, action: Action, key: str) -> BlockedRedirectError:
        error = BlockedRedirectError(
            f"cannot {action} {self.uri}/{key}: {BlockedRedirectError.reason}"
        )
        if self._has_succeeded:  # A gateway may redirect to a status page during an outage.
            error.timeout_s = HOST_OUTAGE_TIMEOUT_S
        return error

    def _extend_timeout(self, key: str, elapsed_s: float) -> None:
        """The timeout includes the upload of a request, which may need longer on a slow link."""
        if elapsed_s >= (timeout_s := self._timeouts_s.get(key, _RESPONSE_TIMEOUT_S)):
            self._timeouts_s[key] = min(2 * timeout_s, _MAX_RESPONSE_TIMEOUT_S)

    def _is_reachable(self, missing_key: str) -> bool:
        """Return whether the service itself answers a request that cannot get 404 from it."""
        if found_key := self._last_found_key:
            with suppress(StorageError), self.translate_errors("read", found_key):
                client, path = self.locate_key(found_key)
                client.head(path)
                return True
        try:
            with self.translate_errors("list", missing_key):
                next(iter(self.client.list(missing_key, chunk_size=1)), None)
        except StorageError as error:
            return not isinstance(error, StoreUnavailableError)
        return True

    def _sign_path(self, client: Client, path: str) -> str:
        with self.translate_errors("read", path, is_request=False):
            url: str = load_obstore().sign(client, "GET", path, SIGNATURE_LIFETIME)
        url = url.partition("#")[0]
        return re.sub(r"[?&]X-Amz-Algorithm=.*", "", url) if self._is_anonymous else url

    def _classify_error(self, text: str, action: Action) -> tuple[type[StorageError], str]:
        status = _find_status(text)
        is_transient = is_transient_status(status) or bool(_TRANSPORT_PATTERN.search(text))
        if _is_token_failure(text):
            is_throttled = status == 429 or find_error_code(text) in _THROTTLING_CODES
            if is_throttled or (is_transient and self._has_succeeded):
                reason = "the service that issues credentials is down or throttling"
                return CredentialsUnavailableError, reason
            now_s = time.monotonic()
            start_s = self._first_token_failure_s = self._first_token_failure_s or now_s
            is_persistent = now_s - start_s >= _TOKEN_RETRY_TIMEOUT_S
            reason = f"no valid credentials: {CREDENTIAL_HINTS[self.cloud]}"
            return StoreAccessError if is_persistent else CredentialsUnavailableError, reason
        self._first_token_failure_s = None
        if status or find_error_code(text):
            # Multipart completion and bulk deletion report errors with status 200.
            return classify_response(status or 200, text, action)
        reason = _summarize_error(text)
        if is_transient:
            return StoreUnavailableError, reason
        is_configuration = _CONFIGURATION_PATTERN.search(text)
        return StoreAccessError if is_configuration else UnexpectedResponseError, reason

    def _build_endpoint(self, suffix: str) -> dict[str, Any]:
        """Return the options for the bucket's URL plus `suffix`. A final "#" discards any path."""
        bucket_url = self.sign_url("key").partition("?")[0].removesuffix("/key")
        return {"aws_endpoint": bucket_url + suffix, "aws_virtual_hosted_style_request": "true"}

    def _get_client(self, **settings: Any) -> Client:
        return self._get_cached_client(os.getpid(), self.options.get("aws_region"), **settings)

    def _create_client_for(self, process_id: int, region: str | None, **settings: Any) -> Client:
        return self._create_client(**settings)

    def _build_client_options(
        self, idle_connection_count: int, response_timeout_s: float | None, allow_http: bool
    ) -> dict[str, Any]:
        return {
            "allow_http": allow_http,
            "connect_timeout": "5s",
            "pool_max_idle_per_host": str(idle_connection_count),
            "read_timeout": timedelta(seconds=response_timeout_s or _RESPONSE_TIMEOUT_S),
            # The total timeout includes the body, whose size is unbounded.
            "timeout": "7d",
        } | ({"root_certificate": self._ca_bundle} if self._ca_bundle else {})

    def _create_client(
        self,
        idle_connection_count: int = _IDLE_CONNECTION_COUNT,
        retry_count: int = 0,
        response_timeout_s: float | None = None,
        retry_timeout_s: float = 2.0,
        **overrides: Any,
    ) -> Client:
        options: dict[str, Any] = self.options | overrides
        if self._is_anonymous:
            # Only signing reveals the URL of an object, and signing needs some credentials.
            options |= dict.fromkeys(["aws_access_key_id", "aws_secret_access_key"], "none")
        allow_http = options.pop("allow_http", None) is not None
        client_options = self._build_client_options(
            idle_connection_count, response_timeout_s, allow_http
        )
        client_options |= build_proxy_options(self.options)
        if self.cloud == "gs":
            # Otherwise the service decompresses a gzip object, and omits its length.
            client_options["default_headers"] = {"Accept-Encoding": "gzip"}
        stores = (obstore := load_obstore()).store
        client_type = {"s3": stores.S3Store, "gs": stores.GCSStore, "az": stores.AzureStore}[
            self.cloud
        ]
        try:
            # A hidden retry of put-if-absent would report its own write as a conflict.
            client: Client = client_type(
                get_bucket_name(self.uri),
                client_options=client_options,
                retry_config={
                    "max_retries": retry_count,
                    "backoff": _BACKOFF,
                    "retry_timeout": timedelta(seconds=retry_timeout_s),
                },
                **options,
            )
        except (obstore.exceptions.BaseError, ValueError) as error:
            reason = _summarize_error(str(error))
            raise StoreAccessError(f"invalid configuration for {self.uri}: {reason}") from None
        return client


def is_regular_key(key: str) -> bool:
    """Return whether `obstore` accepts `key` as it is."""
    return not _IRREGULAR_KEY_PATTERN.search(key)


def locate_object(uri: str) -> tuple[Bucket, str]:
    """Return the bucket of `uri`, with clients for the current environment, and the key in it."""
    bucket_uri, key = split_bucket_uri(uri)
    options = read_cloud_options(bucket_uri)
    return _create_bucket(bucket_uri, tuple(options.items()), read_ca_bundle(uri)), key


@lru_cache(maxsize=64)
def _create_bucket(uri: str, options: tuple[tuple[str, str], ...], ca_bundle: str) -> Bucket:
    return Bucket(uri, dict(options), ca_bundle)


def _find_status(text: str) -> int:
    if "redirect without LOCATION" in text:
        return 301
    return int(match[1]) if (match := _STATUS_PATTERN.search(text)) else 0


def _is_token_failure(text: str) -> bool:
    """Return whether the error `text` is about a request for credentials, not one to the bucket."""
    container_url = os.environ.get("AWS_CONTAINER_CREDENTIALS_FULL_URI")
    return bool(_TOKEN_REQUEST_PATTERN.search(text) or (container_url and container_url in text))


def _summarize_error(text: str) -> str:
    return redact_text(text.partition("\n")[0])
