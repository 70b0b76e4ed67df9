"""What a listing has shown of its order, which varies by service (journal/listing-order.md)."""

import time
from collections.abc import Callable, Iterator
from dataclasses import dataclass

from headrace.storage.failures import Backoff, StoreUnavailableError
from headrace.storage.interface import ObjectInfo

# A service that lists by hash gives this many ascending keys with a probability of 4e-36.
MIN_SORTED_PATH_COUNT = 32


@dataclass
class ListingOrder:
    """A summary of the paths listed so far. Two summaries of the same paths are equal."""

    path_count: int = 0
    last_path: str = ""
    is_ascending: bool = True
    path_hash_sum: int = 0

    @property
    def is_sorted(self) -> bool:
        return self.is_ascending and self.path_count >= MIN_SORTED_PATH_COUNT

    def add_path(self, path: str) -> None:
        self.is_ascending &= path > self.last_path
        self.last_path = path
        self.path_count += 1
        self.path_hash_sum += hash(path)

    def clear(self) -> None:
        vars(self).update(vars(ListingOrder()))


def resume_listing(
    list_objects: Callable[[], Iterator[ObjectInfo]], yielded: ListingOrder
) -> Iterator[ObjectInfo]:
    """Yield the objects that follow those in `yielded`, and add them to it.

    A new listing is skipped up to the last yielded path. That loses no object if both listings
    were sorted until then, or had the same paths. Otherwise all objects are yielded again.
    """
    objects, skipped = list_objects(), ListingOrder()
    while skipped.last_path != yielded.last_path and (info := next(objects, None)):
        skipped.add_path(info.path)
    are_sorted = skipped.is_sorted and yielded.is_sorted
    if not (skipped == yielded or (are_sorted and skipped.last_path == yielded.last_path)):
        objects = list_objects()
        yielded.clear()
    for info in objects:
        yielded.add_path(info.path)
        yield info


def retry_listing(list_objects: Callable[[], Iterator[ObjectInfo]]) -> Iterator[ObjectInfo]:
    """Yield the objects of a listing, which is resumed after each `StoreUnavailableError`."""
    backoff, yielded = Backoff(), ListingOrder()
    while True:
        try:
            yield from resume_listing(list_objects, yielded)
            return
        except StoreUnavailableError as error:
            time.sleep(backoff.record_failure(error))
