"""The waits for digests and votes that suspend one executor."""

from collections.abc import Awaitable, Iterator
from contextlib import contextmanager
from typing import TypeVar

from headrace.protocol.messages.observation import Observation
from headrace.worker.observation.file_reader import Stamp
from headrace.worker.observation.run_observer import RunObserver

T = TypeVar("T")


class ExecutorWaits:
    def __init__(self, run_observer: RunObserver) -> None:
        self._run = run_observer
        self._files = run_observer.files
        self._digest_wait_count = self._acceptance_wait_count = 0

    @property
    def is_waiting(self) -> bool:
        """Whether the executor waits for a reason that must count against no timeout."""
        is_hashing = self._digest_wait_count > 0 and self._files.is_progressing
        return is_hashing or self._acceptance_wait_count > 0

    async def read_digest(self, path: str, stamp: Stamp | None = None) -> str | None:
        """Return the digest of a file that has had `stamp`, or None if it is missing by now."""
        if stamp := stamp or await self._files.read_stamp(path):
            if digest := await self.wait_for_digest(self._files.compute_digest(path, stamp)):
                return digest
            stamp = await self._files.read_stamp(path)
        if not stamp:
            return None
        return await self.wait_for_digest(self._files.compute_unchecked_digest(path, stamp))

    async def wait_for_digest(self, digest: Awaitable[T]) -> T:
        self._digest_wait_count += 1
        try:
            return await digest
        finally:
            self._digest_wait_count -= 1

    async def wait_for_acceptance(self, observations: list[Observation]) -> None:
        with self.count_acceptance_wait():
            await self._run.wait_for_acceptance(observations)

    @contextmanager
    def count_acceptance_wait(self) -> Iterator[None]:
        self._acceptance_wait_count += 1
        try:
            yield
        finally:
            self._acceptance_wait_count -= 1
