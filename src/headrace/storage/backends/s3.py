"""A store in an S3 bucket."""

from __future__ import annotations

import os
from collections.abc import Iterable, Iterator
from dataclasses import dataclass
from pathlib import Path
from typing import TYPE_CHECKING, BinaryIO

from headrace.errors import StorageError
from headrace.storage.backends.local import translate_os_error
from headrace.storage.backends.s3_client import get_bucket
from headrace.storage.failures import StoreUnavailableError, retry_while_unavailable
from headrace.storage.interface import ObjectInfo, ObjectWriter
from headrace.storage.reader import open_version
from headrace.storage.uri import split_s3_uri
from headrace.units import MIB

if TYPE_CHECKING:
    from obstore import ObjectMeta

_PART_BYTES = 5 * MIB
_MAXIMUM_PART_COUNT = 10_000
_CONCURRENT_PART_COUNT = 3


class S3Store:
    """Implements `Store` on any service with the S3 API."""

    def __init__(self, root_uri: str) -> None:
        bucket_name, root_key = split_s3_uri(root_uri)
        self._bucket = get_bucket(bucket_name)
        self._root_key = root_key.rstrip("/")

    def read(self, path: str) -> bytes:
        key = self._build_key(path)
        with self._bucket.translate_errors("read", key):
            return bytes(self._bucket.client.get(key).bytes())

    def put(self, path: str, data: bytes) -> None:
        key = self._build_key(path)
        with self._bucket.translate_errors("write", key):
            self._bucket.client.put(key, data, use_multipart=False)

    def put_if_absent(self, path: str, data: bytes) -> None:
        key = self._build_key(path)
        with self._bucket.translate_errors("write", key):
            self._bucket.conditional_client.put(key, data, mode="create", use_multipart=False)

    def stat(self, path: str) -> ObjectInfo:
        key = self._build_key(path)
        try:
            with self._bucket.translate_errors("read", key):
                return _build_info(path, self._bucket.client.head(key))
        except StoreUnavailableError:
            raise
        except StorageError:
            # Only the body of an error tells a missing key from a missing bucket, or a forbidden
            # object from invalid credentials, and the response to HEAD has none.
            with self._bucket.translate_errors("read", key):
                return _build_info(path, self._bucket.client.get(key).meta)

    def list_objects(
        self, prefix: str = "", *, start_after: str | None = None
    ) -> Iterator[ObjectInfo]:
        key = self._build_key(prefix.strip("/"))
        offset = self._build_key(start_after) if start_after else None
        with self._bucket.translate_errors("list", key):
            for page in self._bucket.client.list(key or None, offset=offset, chunk_size=1000):
                for metadata in page:
                    if metadata["path"] != key:
                        path = metadata["path"].removeprefix(self._root_key + "/")
                        yield _build_info(path, metadata)

    def delete(self, paths: Iterable[str]) -> None:
        if keys := [self._build_key(path) for path in paths]:
            with self._bucket.translate_errors("delete", keys[0]):
                self._bucket.client.delete(keys)

    def open_reader(self, path: str) -> BinaryIO:
        info = retry_while_unavailable(lambda: self.stat(path))
        uri = f"s3://{self._bucket.name}/{self._build_key(path)}"
        return open_version(_S3Version(uri, info.size_bytes, info.etag))

    def open_writer(self, path: str, scratch_directory: Path) -> ObjectWriter:
        local_path = Path(scratch_directory, f"upload-{os.urandom(8).hex()}")
        try:
            local_path.parent.mkdir(mode=0o700, parents=True, exist_ok=True)
            local_path.touch(mode=0o600, exist_ok=False)
        except OSError as error:
            raise translate_os_error(error, local_path, is_write=True) from None
        return _S3Writer(self._bucket.name, self._build_key(path), local_path)

    def _build_key(self, path: str) -> str:
        return "/".join(filter(None, (self._root_key, path)))


@dataclass
class _S3Writer:
    bucket_name: str
    key: str
    local_path: Path
    is_uploaded: bool = False

    def commit(self) -> None:
        if self.is_uploaded:
            return
        bucket = get_bucket(self.bucket_name)
        part_bytes = max(_PART_BYTES, self.local_path.stat().st_size // _MAXIMUM_PART_COUNT + 1)
        with bucket.translate_errors("write", self.key):
            bucket.client.put(
                self.key,
                self.local_path,
                chunk_size=part_bytes,
                max_concurrency=_CONCURRENT_PART_COUNT,
            )
        self.is_uploaded = True
        self.local_path.unlink()

    def abort(self) -> None:
        self.local_path.unlink(missing_ok=True)


@dataclass
class _S3Version:
    uri: str
    size_bytes: int
    etag: str

    def read_range(self, offset: int, size_bytes: int) -> bytes:
        bucket_name, key = split_s3_uri(self.uri)
        bucket = get_bucket(bucket_name)

        def request_range() -> bytes:
            with bucket.translate_errors("read", key):
                response = bucket.client.get(
                    key,
                    options={"range": (offset, offset + size_bytes), "if_match": self.etag or None},
                )
                return bytes(response.bytes())

        return retry_while_unavailable(request_range)

    def close(self) -> None:
        """Connections belong to the bucket's pool."""


def _build_info(path: str, metadata: ObjectMeta) -> ObjectInfo:
    modified_s = metadata["last_modified"].timestamp()
    return ObjectInfo(path, metadata["size"], modified_s, metadata["e_tag"] or "")
