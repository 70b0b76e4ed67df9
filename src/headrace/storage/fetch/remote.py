"""Scheduling and retrying remote fetches, on one thread with an event loop.

S3 objects are fetched through presigned URLs, which costs the least CPU time per object. See
journal/fetching.md.
"""

import asyncio
import resource
import threading
import time
from collections import deque
from concurrent.futures import CancelledError
from contextlib import AsyncExitStack, suppress

from headrace.errors import StorageError
from headrace.storage.backends.http_failures import (
    HostHealth,
    HostUnavailableError,
    RetryPolicy,
    build_read_error,
    get_host_health,
)
from headrace.storage.failures import (
    THROTTLING_STATUSES,
    UNAVAILABLE_STATUSES,
    AmbiguousNotFoundError,
    Backoff,
    CredentialsUnavailableError,
    ObjectNotFoundError,
    StoreUnavailableError,
)
from headrace.storage.fetch.deadline import suspend_timeout
from headrace.storage.fetch.deferred import DeferralLimits
from headrace.storage.fetch.download import Downloader
from headrace.storage.fetch.queue import (
    ByteBudget,
    FetchedObject,
    FetchRequest,
    FetchResult,
    ResultQueue,
)
from headrace.storage.fetch.window import MAXIMUM_CONCURRENCY, RequestWindow
from headrace.storage.threads import SmallStackPool, use_small_stacks
from headrace.storage.uri import is_object_store

_RESOLVER_THREAD_COUNT = 8
# How often a 404 without an error code must be followed by a response with another object.
_NOT_FOUND_CHECK_COUNT = 2
# After a host has answered 404 for an object that exists, no 404 counts for this long.
_FALSE_NOT_FOUND_INTERVAL_S = 5.0


class _Retries:
    """The failed attempts of one request. Without a `policy`, they may go on for ever."""

    def __init__(self, policy: RetryPolicy | None) -> None:
        self.policy = policy
        self.last_error: StoreUnavailableError | None = None
        self._failure_s = self._delay_s = 0.0
        # The timeout has passed and the store serves other objects, so one attempt is left.
        self.is_final = False
        self._backoff = Backoff()
        # The consecutive 404 responses after each of which the host served another object.
        self.not_found_count = 0
        self.has_seen_not_found = False

    def record_failure(self, error: StoreUnavailableError) -> None:
        """Schedule the next attempt, or raise if there must be none."""
        # Frames reference partial bodies, which must not outlive their reservations.
        error.__traceback__ = error.__context__ = None
        self.last_error = error
        if self.policy is not None:
            self.policy.record_failure(error, time.monotonic())
        self._failure_s, self._delay_s = time.monotonic(), self._backoff.record_failure(error)
        if self.is_final:
            raise TimeoutError

    async def wait_for_next_attempt(self, error: StoreUnavailableError) -> None:
        delay_s = error.retry_after_s if self.is_final else self._delay_s
        await asyncio.sleep(self._failure_s + delay_s - time.monotonic())


class RemoteFetcher:
    """Fetches from buckets and HTTP hosts. Public methods are called from the driving thread."""

    def __init__(
        self,
        budget: ByteBudget,
        limits: DeferralLimits,
        results: ResultQueue,
        timeout_s: float | None,
    ) -> None:
        self._timeout_s = timeout_s
        self._budget = budget
        self._results = results
        self._pending: deque[FetchRequest] = deque()
        self._tasks: dict[FetchRequest, asyncio.Task[FetchedObject]] = {}
        self._window = RequestWindow(budget.limit_bytes)
        self._downloader = Downloader(budget, limits, self._window)
        _, hard_limit = resource.getrlimit(resource.RLIMIT_NOFILE)
        resource.setrlimit(resource.RLIMIT_NOFILE, (hard_limit, hard_limit))
        self._loop = asyncio.SelectorEventLoop()
        self._loop.set_default_executor(SmallStackPool(_RESOLVER_THREAD_COUNT, "fetch-dns"))
        self._closing = asyncio.Event()
        self._thread = threading.Thread(target=self._run_loop, name="fetch-remote", daemon=True)
        with use_small_stacks():
            self._thread.start()

    def submit(self, request: FetchRequest) -> None:
        """Queue `request`. Its result goes to the result queue."""
        self._pending.append(request)
        self._loop.call_soon_threadsafe(self._start_pending)

    def cancel(self, request: FetchRequest) -> None:
        """Interrupt `request`, which is already marked as cancelled."""
        self._loop.call_soon_threadsafe(self._cancel_task, request)

    def close(self) -> None:
        """Close all connections and join the thread."""
        self._loop.call_soon_threadsafe(self._closing.set)
        self._thread.join()

    def _run_loop(self) -> None:
        with asyncio.Runner(loop_factory=lambda: self._loop) as runner:
            runner.run(self._closing.wait())
            runner.run(self._downloader.close())

    def _start_pending(self) -> None:
        while self._pending and len(self._tasks) < MAXIMUM_CONCURRENCY:
            request = self._pending.popleft()
            if not request.is_cancelled:
                self._start_task(request)

    def _start_task(self, request: FetchRequest) -> None:
        self._tasks[request] = self._loop.create_task(self._fetch_object(request))
        self._tasks[request].add_done_callback(lambda _: self._finish_task(request))

    def _cancel_task(self, request: FetchRequest) -> None:
        if request in self._tasks:
            self._tasks[request].cancel()

    def _finish_task(self, request: FetchRequest) -> None:
        result: FetchResult
        try:
            result = self._tasks.pop(request).result()
        except asyncio.CancelledError:
            # The fetcher discards the result and releases the reservation.
            result = CancelledError()
        except Exception as error:
            result = error
        self._results.put(request, result)
        self._start_pending()

    async def _fetch_object(self, request: FetchRequest) -> FetchedObject:
        """Fetch `request`. Its timeout starts again if the store was at fault for the delay."""
        host = get_host_health(request.uri)
        retries = _Retries(
            None if is_object_store(request.uri) else RetryPolicy(host, is_input=True)
        )
        try:
            while True:
                recovery_count = host.recovery_count
                with suppress(TimeoutError):
                    async with asyncio.timeout(self._timeout_s) as timeout:
                        return await self._fetch_with_retries(request, host, retries, timeout)
                self._budget.release([request])
                # A store is throttling if other failed requests succeed, and down if none does.
                is_store_at_fault = (
                    host.recovery_count > recovery_count
                    or _is_store_failure(retries.last_error, request.uri, host)
                    or (host.last_served_url is not None and not await self._probe_host(host))
                )
                if not is_store_at_fault and retries.is_final:
                    reason = f"not complete within timeout_s={self._timeout_s:g}"
                    if retries.last_error is not None:
                        reason += f"; the last failure was: {retries.last_error}"
                    raise build_read_error(TimeoutError, request.uri, reason)
                # An outage may have ended only now, or the client's start-up took the time.
                retries.is_final = not is_store_at_fault
        finally:
            host.refused_requests.discard(request)

    async def _fetch_with_retries(
        self, request: FetchRequest, host: HostHealth, retries: _Retries, timeout: asyncio.Timeout
    ) -> FetchedObject:
        while True:
            if retries.last_error is not None:
                if retries.policy and retries.policy.needs_probe:
                    await self._probe_host(host)
                await retries.wait_for_next_attempt(retries.last_error)
            try:
                async with AsyncExitStack() as stack:
                    with suspend_timeout(timeout):
                        await stack.enter_async_context(self._window.hold_slot())
                    result = await self._downloader.download_object(request, timeout)
            except (ObjectNotFoundError, AmbiguousNotFoundError) as error:
                self._budget.release([request])
                await self._check_missing_object(request, host, retries, error)
            except StoreUnavailableError as error:
                self._budget.release([request])
                host.refused_requests.discard(request)
                if error.status in UNAVAILABLE_STATUSES:
                    host.refused_requests.add(request)
                retries.record_failure(error)
            else:
                host.record_success(request.uri)
                host.recovery_count += retries.last_error is not None
                if retries.has_seen_not_found:
                    host.false_not_found_s = time.monotonic()
                return result

    async def _check_missing_object(
        self, request: FetchRequest, host: HostHealth, retries: _Retries, error: StorageError
    ) -> None:
        """Return to repeat `request`: a gateway without a backend answers 404 for every URL."""
        missing_error = ObjectNotFoundError(str(error))
        has_error_code = is_object_store(request.uri) and isinstance(error, ObjectNotFoundError)
        retries.has_seen_not_found = True
        # Only some of a host's gateways may be down.
        is_reliable = time.monotonic() > host.false_not_found_s + _FALSE_NOT_FOUND_INTERVAL_S
        if has_error_code or (is_reliable and retries.not_found_count == _NOT_FOUND_CHECK_COUNT):
            missing_error.is_input_fault = host.success_count > 0
            raise missing_error
        if host.last_served_url is None:
            raise missing_error
        # A served object may have been deleted since, so there are two to choose from.
        served_urls = dict.fromkeys([host.last_served_url, host.first_served_url])
        for url in filter(None, served_urls if is_reliable else ()):
            if (probe_error := await self._downloader.probe_object(url)) is None:
                host.record_success(url)
                retries.not_found_count += 1
                return
            if not isinstance(probe_error, ObjectNotFoundError | StoreUnavailableError):
                raise missing_error  # An expired signature, for example, is no evidence.
        retries.not_found_count = 0
        retries.policy = retries.policy or RetryPolicy(host, is_input=True)
        retries.record_failure(HostUnavailableError(f"{error}, as for objects that exist"))

    async def _probe_host(self, host: HostHealth) -> bool:
        url = host.last_served_url
        if url and await self._downloader.probe_object(url) is None:
            host.record_success(url)
            return True
        return False


def _is_store_failure(error: StoreUnavailableError | None, uri: str, host: HostHealth) -> bool:
    """Return whether `error` is the store's fault, even if the store serves other objects."""
    if error is None:
        return False
    if isinstance(error, CredentialsUnavailableError):
        return True
    if error.has_error_code and error.status in THROTTLING_STATUSES:
        return True  # A bucket throttles by prefix.
    is_refused = error.status in UNAVAILABLE_STATUSES
    if host.last_served_url is None:
        is_unreachable = is_object_store(uri) and not error.status
        return is_refused or is_unreachable or isinstance(error, HostUnavailableError)
    # A server that is unavailable for a single URL may have a defect that never ends.
    return is_refused and len(host.refused_requests) > 1
