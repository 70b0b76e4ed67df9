"""A store in a bucket on S3, Google Cloud Storage or Azure Blob Storage."""

from __future__ import annotations

import os
from collections.abc import Iterable, Iterator
from contextlib import AbstractContextManager, suppress
from dataclasses import dataclass
from functools import partial
from itertools import chain, islice
from pathlib import Path
from typing import TYPE_CHECKING, BinaryIO

from headrace.errors import StorageError
from headrace.storage.backends.bucket import is_regular_key, locate_object
from headrace.storage.backends.cloud_options import has_own_endpoint, needs_oauth_token
from headrace.storage.backends.local import translate_os_error
from headrace.storage.backends.obstore_module import load_obstore
from headrace.storage.backends.redirects import BlockedRedirectError
from headrace.storage.failures import (
    AmbiguousNotFoundError,
    ObjectNotFoundError,
    StoreAccessError,
    StoreUnavailableError,
    UnexpectedResponseError,
    retry_while_unavailable,
)
from headrace.storage.interface import ObjectInfo, ObjectWriter
from headrace.storage.listing_order import MIN_SORTED_PATH_COUNT, ListingOrder, resume_listing
from headrace.storage.reader import ObjectVersion, open_version
from headrace.storage.threads import SmallStackPool
from headrace.units import MIB

if TYPE_CHECKING:
    from obstore import GetOptions, GetResult, ObjectMeta, WritableFile
    from urllib3 import BaseHTTPResponse

_PART_BYTES = 5 * MIB
_MAXIMUM_PART_COUNT = 10_000
_CONCURRENT_PART_COUNT = 3
_CONCURRENT_DELETION_COUNT = 16
# The limit of CopyObject in S3.
_MAXIMUM_COPY_BYTES = 5 * 10**9
_PENDING_COPY_TIMEOUT_S = 60.0
_PAGE_OBJECT_COUNT = 1000


class ObjectStore:
    """Implements `Store` for s3://, gs:// and az:// URIs."""

    def __init__(self, root_uri: str) -> None:
        self._bucket, root_key = locate_object(root_uri)
        self._root_key = root_key.removesuffix("/")
        # Whether an attempt of `list_by_prefix` has found objects.
        self._has_listed_objects = False

    def read(self, path: str) -> bytes:
        key = self._build_key(path)
        response = self._request_object(key)
        if response.meta["e_tag"] or self._bucket.cloud != "s3":
            with self._bucket.translate_errors("read", key):
                return bytes(response.bytes())
        with self._open_signed_url(key) as checked_response:
            return checked_response.read()

    def put(self, path: str, data: bytes) -> None:
        key = self._build_writable_key(path)
        with self._bucket.translate_errors("write", key):
            self._bucket.select_client(key).put(key, data, use_multipart=False)

    def put_if_absent(self, path: str, data: bytes) -> None:
        key = self._build_writable_key(path)
        with self._bucket.translate_errors("write", key):
            client = self._bucket.select_client(key, is_conditional=True)
            client.put(key, data, mode="create", use_multipart=False)

    def stat(self, path: str) -> ObjectInfo:
        key = self._build_key(path)
        client, client_path = self._bucket.locate_key(key)
        try:
            with self._bucket.translate_errors("read", key):
                metadata = client.head(client_path)
        except StorageError as error:
            needs_get = isinstance(error, AmbiguousNotFoundError | BlockedRedirectError)
            if isinstance(error, StoreUnavailableError) and not needs_get:
                raise
            # Only the body of an error tells a missing key from a missing bucket, or a forbidden
            # object from invalid credentials, and the response to HEAD has none.
            metadata = self._request_object(key).meta
        info = _build_info(path, metadata)
        if info.etag or self._bucket.cloud != "s3":
            return info
        with self._open_signed_url(key) as response:
            size_bytes = int(response.headers.get("Content-Length", info.size_bytes))
            return info._replace(size_bytes=size_bytes, etag=response.headers.get("ETag", ""))

    def list_objects(
        self, prefix: str = "", *, start_after: str | None = None
    ) -> Iterator[ObjectInfo]:
        directory = self._build_key(prefix.strip("/"))
        offset = self._build_key(start_after) if start_after else ""
        root_length = len(self._root_key) + bool(self._root_key)
        for key, size_bytes, modified_s, etag in self._list_keys(directory, offset):
            # Consoles create an object for a directory. Some services ignore or include the offset.
            if key > offset and key != directory and not key.endswith("/"):
                yield ObjectInfo(key[root_length:], size_bytes, modified_s, etag)

    def list_names(self, directory: str) -> list[str]:
        key = self._build_writable_key(directory)
        try:
            with self._bucket.translate_errors("list", key):
                listing = self._bucket.retrying_client.list_with_delimiter(key)
            keys = [metadata["path"] for metadata in listing["objects"]]
        except BlockedRedirectError as error:
            keys = [info.path for info in self._follow_listing(error, key, "", ListingOrder())]
        paths = (item.rpartition("/") for item in keys)
        return [name for parent, _, name in paths if parent == key and name]

    def list_by_prefix(self, name_prefix: str) -> Iterator[ObjectInfo]:
        """Yield the objects whose path starts with `name_prefix`, which may end within a name."""

        # `obstore` lists only whole directories, and so do the directory buckets of S3.
        if not name_prefix or self._bucket.cloud != "s3" or self._bucket.uri.endswith("--x-s3"):
            yield from (info for info in self._list_to_end() if info.path.startswith(name_prefix))
            return
        from headrace.storage.backends.s3_listing import list_all_keys

        key_prefix = self._build_key(name_prefix)
        root_length = len(key_prefix) - len(name_prefix)
        for info in list_all_keys(self._bucket, key_prefix, ""):
            if not info.path.endswith("/"):
                yield info._replace(path=info.path[root_length:])

    def is_directory(self) -> bool:
        """Return whether the object at the root is marked as a directory or has others below it."""
        if self._bucket.cloud == "az":
            # Hadoop's driver, blobfuse and the hierarchical namespace all set this.
            response = self._request_object(self._root_key)
            attributes = {name.lower(): value for name, value in response.attributes.items()}
            if attributes.get("hdi_isfolder", "").lower() == "true":
                return True
        return next(self.list_objects(), None) is not None

    def delete(self, paths: Iterable[str]) -> None:
        if not (keys := [self._build_writable_key(path) for path in paths]):
            return
        bucket = self._bucket
        # Google Cloud takes one request per key.
        client = bucket.retrying_client if len(keys) > 1 else bucket.client
        try:
            bucket.access_object("delete", keys[0], partial(client.delete, keys))
        except ObjectNotFoundError:
            # Unlike S3, the other services report a missing object, which ends the batch.
            for key in keys:
                with suppress(ObjectNotFoundError):
                    bucket.access_object("delete", key, partial(client.delete, key))
        except StoreAccessError:
            if bucket.cloud != "az":
                raise
            from headrace.storage.backends.azure_requests import delete_blob

            with SmallStackPool(_CONCURRENT_DELETION_COUNT) as pool:
                list(pool.map(partial(delete_blob, bucket), keys))

    def move(self, path: str, new_path: str) -> None:
        bucket, new_key = self._bucket, self._build_writable_key(new_path)
        size_bytes = self.stat(path).size_bytes
        with bucket.translate_errors("write", new_key):
            if size_bytes <= _MAXIMUM_COPY_BYTES:
                bucket.select_client(new_key).copy(self._build_key(path), new_key)
            else:
                part_bytes = max(_PART_BYTES, size_bytes // _MAXIMUM_PART_COUNT + 1)
                with self.open_reader(path) as file:
                    client = bucket.select_multipart_client(new_key)
                    client.put(new_key, file, chunk_size=part_bytes)

        def check_size() -> None:
            if self.stat(new_path).size_bytes != size_bytes:
                raise StoreUnavailableError(f"the copy of {path!r} to {new_path!r} is incomplete")

        # S3 can report an error with the status 200, and Azure can copy after its response.
        try:
            retry_while_unavailable(check_size, timeout_s=_PENDING_COPY_TIMEOUT_S)
        except ObjectNotFoundError:
            raise StoreUnavailableError(f"the store has not copied {path!r}") from None
        self.delete([path])

    def open_reader(self, path: str) -> BinaryIO:
        info = retry_while_unavailable(lambda: self.stat(path))
        uri = f"{self._bucket.uri}/{self._build_key(path)}"
        return open_version(_ObjectVersion(uri, info.size_bytes, info.etag))

    def open_writer(self, path: str, scratch_directory: Path) -> ObjectWriter:
        uri = f"{self._bucket.uri}/{self._build_writable_key(path)}"
        local_path = Path(scratch_directory, f"upload-{os.urandom(8).hex()}")
        try:
            local_path.parent.mkdir(mode=0o700, parents=True, exist_ok=True)
            local_path.touch(mode=0o600, exist_ok=False)
        except OSError as error:
            raise translate_os_error(error, local_path, is_write=True) from None
        return _ObjectWriter(uri, local_path)

    def _list_to_end(self) -> Iterator[ObjectInfo]:
        """List the last objects again, because `obstore` takes a gateway's page for a last page."""
        order, offset = ListingOrder(), ""
        for info in self.list_objects():
            offset = order.last_path
            order.add_path(info.path)
            self._has_listed_objects = True
            yield info
        message = f"cannot list {self._bucket.uri}/{self._root_key}: its objects have vanished"
        if self._has_listed_objects and not order.path_count:
            raise UnexpectedResponseError(message)
        may_be_truncated = order.is_sorted and has_own_endpoint(
            self._bucket.uri, self._bucket.options
        )
        while may_be_truncated:
            object_count = 0
            for info in self.list_objects(start_after=offset):
                object_count += 1
                if info.path > order.last_path:
                    offset = order.last_path
                    order.add_path(info.path)
                    yield info
            if not object_count:
                raise UnexpectedResponseError(message)
            may_be_truncated = object_count >= _PAGE_OBJECT_COUNT

    def _request_object(self, key: str) -> GetResult:
        return self._bucket.access_object("read", key, partial(self._bucket.request_object, key))

    def _open_signed_url(self, key: str) -> AbstractContextManager[BaseHTTPResponse]:
        """Request `key` again after a response without an ETag, which may be a gateway's page.

        `obstore` accepts any status of 2xx. From the other clouds it requires an ETag.
        """
        return self._bucket.open_url(self._bucket.sign_url(key), "read", key)

    def _list_keys(self, directory: str, offset: str) -> Iterator[ObjectInfo]:
        """Yield at least the keys above `offset`. Only a service that sorts can skip the others."""
        if offset and not self._bucket.is_known_to_sort:
            listing = self._request_keys(directory, "")
            first_objects = list(islice(listing, MIN_SORTED_PATH_COUNT))
            keys = [info.path for info in first_objects]
            if len(keys) < MIN_SORTED_PATH_COUNT or not self._check_offset(directory, keys):
                yield from chain(first_objects, listing)
                return
            self._bucket.is_known_to_sort = True
        yield from self._request_keys(directory, offset)

    def _check_offset(self, directory: str, keys: list[str]) -> bool:
        """Return whether an offset splits the first `keys`. A service may sort only each page."""
        if keys != sorted(keys):
            return False
        offset, *expected_keys = keys[len(keys) // 2 :]
        later_keys = (info.path for info in self._request_keys(directory, offset))
        actual_keys = list(islice(filter(offset.__ne__, later_keys), len(expected_keys)))
        if not actual_keys:  # `obstore` takes a gateway's page for an empty listing.
            uri = f"{self._bucket.uri}/{directory}"
            raise UnexpectedResponseError(f"cannot list {uri}: its objects have vanished")
        return actual_keys == expected_keys

    def _request_keys(self, directory: str, offset: str) -> Iterator[ObjectInfo]:
        order = ListingOrder()
        try:
            yield from self._request_pages(directory, offset, order)
        except BlockedRedirectError as error:
            yield from self._follow_listing(error, directory, offset, order)

    def _follow_listing(
        self, error: BlockedRedirectError, directory: str, offset: str, order: ListingOrder
    ) -> Iterator[ObjectInfo]:
        """Follow the redirect without the token. Its target may be a gateway's status page."""
        try:
            yield from self._list_without_obstore(directory, offset, order)
        except StorageError as failure:
            if isinstance(failure, StoreUnavailableError) and failure.has_error_code:
                raise
            raise error from None

    def _request_pages(
        self, directory: str, offset: str, order: ListingOrder
    ) -> Iterator[ObjectInfo]:
        path_error_type = load_obstore().exceptions.InvalidPathError
        with self._bucket.translate_errors("list", directory):
            try:
                if not (is_regular_key(directory) and is_regular_key(offset)):
                    raise path_error_type("the prefix has an empty segment or a control character")
                pages = self._bucket.retrying_client.list(
                    directory or None, offset=offset or None, chunk_size=_PAGE_OBJECT_COUNT
                )
                for page in pages:
                    for metadata in page:
                        order.add_path(metadata["path"])
                        yield _build_info(metadata["path"], metadata)
                return
            except path_error_type as error:
                if needs_oauth_token(self._bucket.uri) and not self._bucket.read_bearer_header():
                    reason = str(error).partition("\n")[0]
                    raise ValueError(f"{reason}; rename that object") from None
        yield from self._list_without_obstore(directory, offset, order)

    def _list_without_obstore(
        self, directory: str, offset: str, order: ListingOrder
    ) -> Iterator[ObjectInfo]:
        from headrace.storage.backends.azure_requests import list_azure_keys
        from headrace.storage.backends.s3_listing import list_all_keys

        list_keys = list_azure_keys if self._bucket.cloud == "az" else list_all_keys
        list_objects = partial(list_keys, self._bucket, directory and directory + "/", offset)
        yield from resume_listing(list_objects, order)

    def _build_key(self, path: str) -> str:
        return "/".join(filter(None, (self._root_key, path)))

    def _build_writable_key(self, path: str) -> str:
        if not is_regular_key(key := self._build_key(path)):
            raise StorageError(
                f"cannot write {f'{self._bucket.uri}/{key}'!r}: its key has a control character, "
                "or a segment that is empty, '.' or '..'"
            )
        return key


@dataclass
class _ObjectWriter:
    uri: str
    local_path: Path
    is_uploaded: bool = False
    # The upload that `upload_prefix` has started, and its size.
    stream: WritableFile | None = None
    streamed_bytes: int = 0

    def upload_prefix(self) -> None:
        bucket, key = locate_object(self.uri)
        with bucket.translate_errors("write", key), self.local_path.open("r+b") as file:
            self.stream = self.stream or load_obstore().open_writer(
                bucket.select_multipart_client(key), key, buffer_size=_PART_BYTES, max_concurrency=1
            )
            file.seek(self.streamed_bytes)
            while data := file.read(MIB):
                self.stream.write(data)
            self.streamed_bytes = file.tell()
            file.truncate(0)
            file.truncate(self.streamed_bytes)

    def commit(self) -> None:
        if self.is_uploaded:
            return
        bucket, key = locate_object(self.uri)
        size_bytes = self.local_path.stat().st_size
        part_bytes = max(_PART_BYTES, size_bytes // _MAXIMUM_PART_COUNT + 1)
        is_multipart = size_bytes > part_bytes
        select_client = bucket.select_multipart_client if is_multipart else bucket.select_client
        with bucket.translate_errors("write", key):
            if self.stream:
                self.upload_prefix()
                self.stream.close()
            else:
                select_client(key).put(
                    key,
                    self.local_path,
                    chunk_size=part_bytes,
                    max_concurrency=_CONCURRENT_PART_COUNT,
                )
        self.is_uploaded = True
        self.local_path.unlink()

    def abort(self) -> None:
        self.local_path.unlink(missing_ok=True)


@dataclass
class _ObjectVersion:
    uri: str
    size_bytes: int
    etag: str
    can_prefetch: bool = True

    def read_range(self, offset: int, size_bytes: int) -> bytes:
        def request_range() -> bytes:
            bucket, key = locate_object(self.uri)
            options: GetOptions = {"range": (offset, offset + size_bytes)}
            if self.etag:
                options["if_match"] = self.etag
            return bucket.access_object(
                "read", key, lambda: bytes(bucket.request_object(key, options).bytes())
            )

        return retry_while_unavailable(request_range)

    def close(self) -> None:
        """Connections belong to the bucket's pool."""


def build_version(uri: str, size_bytes: int, etag: str | None) -> ObjectVersion | None:
    """Return the version that a response for `uri` describes, if it has an ETag."""
    return _ObjectVersion(uri, size_bytes, etag) if etag else None


def _build_info(path: str, metadata: ObjectMeta) -> ObjectInfo:
    modified_s = metadata["last_modified"].timestamp()
    return ObjectInfo(path, metadata["size"], modified_s, metadata["e_tag"] or "")
