"""Scheduling and retrying remote fetches, on one thread with an event loop.

S3 objects are fetched through presigned URLs, because the asynchronous API of `obstore` starts up
to one thread per request. See journal/fetching.md.
"""

import asyncio
import resource
import threading
import time
from collections import deque
from concurrent.futures import CancelledError

from headrace.storage.backends.http_failures import (
    HostHealth,
    HostUnavailableError,
    create_retry_policy,
)
from headrace.storage.failures import StoreUnavailableError, generate_backoff_delays
from headrace.storage.fetch.http import Downloader
from headrace.storage.fetch.queue import ByteBudget, FetchRequest, FetchResult, ResultQueue
from headrace.storage.fetch.window import MAXIMUM_CONCURRENCY, RequestWindow
from headrace.storage.threads import SmallStackPool, use_small_stacks

_RESOLVER_THREAD_COUNT = 8


class RemoteFetcher:
    """Fetches s3:// and http(s):// requests. Public methods are called from the driving thread."""

    def __init__(self, budget: ByteBudget, results: ResultQueue) -> None:
        self._budget = budget
        self._results = results
        self._pending: deque[FetchRequest] = deque()
        self._tasks: dict[FetchRequest, asyncio.Task[bytearray]] = {}
        self._window = RequestWindow(budget.limit_bytes)
        self._downloader = Downloader(budget, self._window)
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
        self._tasks[request] = self._loop.create_task(self._fetch_with_retries(request))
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

    async def _fetch_with_retries(self, request: FetchRequest) -> bytearray:
        policy = None if request.uri.startswith("s3://") else create_retry_policy(request.uri)
        delays = generate_backoff_delays()
        while True:
            try:
                async with self._window.hold_slot():
                    body = await self._downloader.download_object(request)
                    self._window.record_size(len(body))
            except StoreUnavailableError as error:
                is_host_failure = isinstance(error, HostUnavailableError)
                if policy is not None:
                    policy.record_failure(error, time.monotonic())
            else:
                if policy is not None:
                    policy.host.record_success(request.uri)
                return body
            self._budget.release([request])
            await asyncio.sleep(next(delays))
            if policy is not None and not is_host_failure:
                await self._probe_host(policy.host)

    async def _probe_host(self, host: HostHealth) -> None:
        """Tell a broken URL from an outage when no other request shows the state of the host."""
        url = host.last_served_url
        if url and host.outage.last_failure_s is not None and await self._downloader.probe_url(url):
            host.record_success(url)
