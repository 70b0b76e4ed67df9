"""Opening stores and objects by URI. A remote backend is imported when it is first used."""

import os
from collections.abc import Iterator
from typing import BinaryIO
from urllib.parse import quote

from headrace.storage.backends.local import LocalStore
from headrace.storage.failures import retry_while_unavailable
from headrace.storage.interface import ObjectInfo, ObjectWriter, Store
from headrace.storage.listing_order import retry_listing
from headrace.storage.mounts import MountMonitor
from headrace.storage.uri import (
    get_bucket_name,
    get_cloud,
    is_object_store,
    normalize_uri,
)

__all__ = [
    "ObjectInfo",
    "ObjectWriter",
    "Store",
    "get_delta_location",
    "is_bucket_directory",
    "list_bucket",
    "open_input",
    "open_object",
    "open_store",
    "set_input_mounts",
]

# An executor process serves one job, so this holds no directory of an earlier job.
_input_mounts = MountMonitor()


def open_store(root_uri: str | os.PathLike[str]) -> Store:
    """Return the store rooted at `root_uri`, without any I/O."""
    root_uri = normalize_uri(root_uri)
    if root_uri.startswith("/"):
        return LocalStore(root_uri)
    if is_object_store(root_uri):
        from headrace.storage.backends.object_store import ObjectStore

        return ObjectStore(root_uri)
    from headrace.storage.backends.http import HttpStore

    return HttpStore(root_uri)


def list_bucket(root_uri: str, name_prefix: str) -> Iterator[ObjectInfo]:
    """Yield the objects under `root_uri` whose path starts with `name_prefix`, through outages."""
    from headrace.storage.backends.object_store import ObjectStore

    store = ObjectStore(root_uri)
    return retry_listing(lambda: store.list_by_prefix(name_prefix))


def can_address_object(uri: str) -> bool:
    """Return False for a key that a bucket may list, but that no request can name."""
    from headrace.storage.backends.bucket import locate_object

    bucket, key = locate_object(uri)
    return bucket.can_address(key)


def is_bucket_directory(uri: str) -> bool:
    """Return whether the empty object at `uri` stands for a directory. Waits through outages."""
    from headrace.storage.backends.object_store import ObjectStore

    return retry_while_unavailable(ObjectStore(uri).is_directory)


def open_object(uri: str) -> BinaryIO:
    """Return a seekable file for `uri`. A pickled copy reopens the same version and offset."""
    return open_store(uri).open_reader("")


def set_input_mounts(mounts: MountMonitor) -> None:
    """Set the monitor of `open_input`, whose caller is a stage function without a context."""
    global _input_mounts
    _input_mounts = mounts


def open_input(uri: str) -> BinaryIO:
    """Like `open_object`, but raise `StoreAccessError` if an earlier input's mount is gone."""
    uri = normalize_uri(uri)
    if not uri.startswith("/"):
        return open_object(uri)
    with _input_mounts.monitor_open(uri):
        return open_object(uri)


def get_delta_location(uri: str) -> tuple[str, dict[str, str]]:
    """Return the URL and the `storage_options` with which `deltalake` opens the table at `uri`."""
    uri = normalize_uri(uri)
    if not is_object_store(uri):
        return uri, {}
    from headrace.storage.backends.bucket import locate_object
    from headrace.storage.backends.redirects import build_foreign_options

    bucket, key = locate_object(uri)
    path = f"{get_bucket_name(uri)}/{key}"
    # `deltalake` parses a URL, in which "%", "#" and "?" are not ordinary characters.
    return f"{get_cloud(uri)}://{quote(path)}", build_foreign_options(uri, bucket.options)
