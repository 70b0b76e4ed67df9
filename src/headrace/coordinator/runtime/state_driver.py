"""Executes the commands for `--state` and renews its lease, on threads of their own."""

import asyncio
import contextlib
import logging
import threading
import time
from collections.abc import Callable
from functools import partial

from headrace.coordinator.commands import JobRecord
from headrace.coordinator.connectivity import ConnectivityMonitor
from headrace.coordinator.events import TICK_INTERVAL_S
from headrace.coordinator.machine import Coordinator
from headrace.coordinator.runtime.fenced_state import (
    LEASE_TIMEOUT_S,
    RENEWAL_INTERVAL_S,
    FencedState,
    SupersededError,
)
from headrace.coordinator.runtime.job_store import JobStore
from headrace.coordinator.runtime.run_driver import describe_error
from headrace.coordinator.runtime.threads import SerialThread, run_on_new_thread
from headrace.errors import StorageError
from headrace.protocol.messages.requests import Term
from headrace.protocol.messages.status import JobHistory
from headrace.protocol.transport.framing import KEEPALIVE_INTERVAL_S, MAX_SILENT_INTERVALS

logger = logging.getLogger(__name__)

_RETRY_INTERVAL_S = 0.5
# Workers leave a coordinator whose event loop has not run for this long.
STUCK_LOOP_TIMEOUT_S = MAX_SILENT_INTERVALS * KEEPALIVE_INTERVAL_S


async def load_records(job_store: JobStore, thread: SerialThread) -> list[JobRecord]:
    """Load the records on `thread`, and renew the lease for as long as that takes."""
    loading = asyncio.wrap_future(thread.submit_call(job_store.load_records))
    renew = partial(job_store.state.renew_lease, is_vacant=False)
    try:
        while not (await asyncio.wait([loading], timeout=RENEWAL_INTERVAL_S))[0]:
            with contextlib.suppress(StorageError):
                await run_on_new_thread("headrace-lease", renew)
        return loading.result()
    finally:
        loading.cancel()


class StateDriver:
    """Writes take effect in call order, and may raise `SupersededError`.

    Each returns None, or a message if it failed. Without a `job_store`, nothing is stored.
    """

    def __init__(self, job_store: JobStore | None) -> None:
        self.term = job_store.state.term if job_store else Term()
        self._job_store = job_store
        self._write_thread = SerialThread("headrace-state")
        # Renewals do not wait for the upload of a large job.
        self._lease_thread = SerialThread("headrace-lease")
        # By sequence number. During an outage, only the newest history of each job waits.
        self._unsaved_histories: dict[int, JobHistory] = {}
        self._unsaved_results: dict[int, JobRecord] = {}
        self._last_error: str | None = None
        # The event loop sets these for `_lease_thread`.
        self._loop_progress_s, self._is_isolated = 0.0, False

    def get_lease_overdue_time(self) -> float:
        """Return for how many seconds a takeover may have gone unnoticed too long, or 0."""
        return max(self._get_unconfirmed_time() - LEASE_TIMEOUT_S, 0.0)

    async def watch_term(self) -> None:
        """Look for a successor while renewals are slow or refused. That takes only one request."""
        while self._job_store:
            await asyncio.sleep(_RETRY_INTERVAL_S)
            if self._get_unconfirmed_time() > LEASE_TIMEOUT_S / 2:
                with contextlib.suppress(StorageError):
                    await run_on_new_thread("headrace-term", self._job_store.state.check_term)

    async def save_record(self, record: JobRecord) -> str | None:
        return await self._write_state(lambda store: store.save_record(record))

    async def save_result(self, record: JobRecord) -> None:
        """Repeat the write of an ended job's `record` until it succeeds or is obsolete."""
        number = record.sequence_number
        self._unsaved_results[number] = record
        while number in self._unsaved_results and await self.save_record(record):
            await asyncio.sleep(_RETRY_INTERVAL_S)
        self._unsaved_results.pop(number, None)

    async def delete_record(self, sequence_number: int) -> str | None:
        self._unsaved_results.pop(sequence_number, None)
        return await self._write_state(lambda store: store.delete_record(sequence_number))

    async def save_history(self, sequence_number: int, history: JobHistory) -> None:
        def save_newest(store: JobStore) -> None:
            if newest := self._unsaved_histories.pop(sequence_number, None):
                store.save_history(sequence_number, newest)

        if self._job_store:
            self._unsaved_histories[sequence_number] = history
            await self._write_state(save_newest)

    async def confirm_term(self) -> bool:
        """Return whether `--state` shows that no other coordinator has taken over."""
        if self._job_store is None:
            return False
        return await self._write_state(lambda store: store.state.write_values({})) is None

    async def renew_lease(self, machine: Coordinator) -> None:
        """Renew until cancelled. With too few workers, a standby is invited to take over.

        Renewals do not wait for the event loop, but pause while it is stuck.
        """
        if self._job_store is None:
            return
        state, stop = self._job_store.state, threading.Event()
        monitor = ConnectivityMonitor(state.connectivity, time.monotonic())
        self._loop_progress_s = time.monotonic()
        renew = partial(self._renew_until_stopped, state, stop)
        renewals = asyncio.wrap_future(self._lease_thread.submit_call(renew))
        try:
            while not (await asyncio.wait([renewals], timeout=TICK_INTERVAL_S))[0]:
                time_s, lost_count = time.monotonic(), machine.count_lost_workers()
                counts = machine.count_workers()
                self._is_isolated = monitor.check_isolation(*counts, time_s, lost_count)
                state.connectivity, self._loop_progress_s = monitor.connectivity, time_s
            renewals.result()
        finally:
            stop.set()
            renewals.cancel()

    async def release_lease(self) -> None:
        """Let a standby take over at once, after the writes that were started."""
        if self._job_store:
            with contextlib.suppress(StorageError, SupersededError):
                while self._unsaved_results:
                    await self.save_record(self._unsaved_results.popitem()[1])
                release = partial(self._job_store.state.renew_lease, is_vacant=True)
                await self._write_thread.run_call(release)

    def close(self) -> None:
        self._write_thread.close()
        self._lease_thread.close()

    def _renew_until_stopped(self, state: FencedState, stop: threading.Event) -> None:
        has_failed = False
        while not stop.wait(RENEWAL_INTERVAL_S):
            if time.monotonic() >= self._loop_progress_s + STUCK_LOOP_TIMEOUT_S:
                continue
            try:
                state.renew_lease(is_vacant=self._is_isolated)
                has_failed = False
            except StorageError as error:
                if not has_failed:
                    logger.warning("cannot renew the lease in --state: %s", error)
                has_failed = True

    def _get_unconfirmed_time(self) -> float:
        return time.monotonic() - self._job_store.state.confirmation_s if self._job_store else 0.0

    async def _write_state(self, write: Callable[[JobStore], None]) -> str | None:
        try:
            if self._job_store:
                await self._write_thread.run_call(partial(write, self._job_store))
        except SupersededError:
            raise
        except Exception as error:
            message = f"cannot write to --state: {describe_error(error)}"
            if self._last_error is None:
                logger.warning("%s", message)
            self._last_error = message
            return message
        self._last_error = None
        return None
