"""A store in a local or shared directory. A write is durable before it returns."""

import errno
import os
import re
from collections.abc import Callable, Iterable, Iterator
from contextlib import AbstractContextManager, contextmanager, suppress
from pathlib import Path
from stat import S_ISDIR, S_ISREG
from typing import BinaryIO

from headrace.errors import StorageError
from headrace.storage.failures import (
    ObjectExistsError,
    ObjectNotFoundError,
    StoreUnavailableError,
    build_access_error,
    retry_while_unavailable,
)
from headrace.storage.interface import ObjectInfo, ObjectWriter
from headrace.storage.mounts import check_parent_directory
from headrace.storage.reader import open_version

# What a network mount returns while its server is unreachable.
_TRANSIENT_ERRNOS = frozenset(
    {errno.ESTALE, errno.ETIMEDOUT, errno.EHOSTDOWN, errno.EHOSTUNREACH, errno.ENETUNREACH}
)
# Faults of this machine, whichever file is read. ENOTCONN is a FUSE mount whose daemon exited.
_MACHINE_ERRNOS = frozenset({errno.ENOTCONN, errno.EMFILE, errno.ENFILE})
_PUT_STAGING_PATTERN = re.compile(r"\.[0-9a-f]{32}\.tmp")
# `store_files` creates a directory per input.
_MAX_DURABLE_DIRECTORY_COUNT = 1024

_OpenFile = tuple[BinaryIO, Path]


class LocalStore:
    """Implements `Store` on a POSIX file system with hard links."""

    def __init__(self, root: str) -> None:
        self._root = Path(root)
        # The permissions of the files that a put creates, before the umask.
        self.file_mode = 0o666
        self._durable_directories: set[Path] = set()

    def read(self, path: str) -> bytes:
        with _translate_errors(self._root / path):
            return (self._root / path).read_bytes()

    def put(self, path: str, data: bytes) -> None:
        with self._stage_data(self._root / path, data, _create_named_file) as staging_path:
            staging_path.replace(self._root / path)

    def put_if_absent(self, path: str, data: bytes) -> None:
        target = self._root / path
        with self._stage_data(target, data, _create_unnamed_file) as staging_path:
            try:
                # Only with a descriptor, which an absolute path ignores, is a link followed.
                os.link(staging_path.absolute(), target, src_dir_fd=0, follow_symlinks=True)
            except FileExistsError:
                # The caller acts on the existing object, whose writer may not have synced it.
                _sync_path(target.parent)
                raise ObjectExistsError(f"{target} already exists") from None

    def stat(self, path: str) -> ObjectInfo:
        with _translate_errors(self._root / path):
            status = (self._root / path).stat()
        if not S_ISREG(status.st_mode):
            raise ObjectNotFoundError(f"{self._root / path} is not a regular file")
        return _build_info(path, status)

    def list_objects(
        self, prefix: str = "", *, start_after: str | None = None
    ) -> Iterator[ObjectInfo]:
        prefix = prefix.strip("/")
        with _translate_errors(self._root / prefix):
            yield from self._walk_directory(prefix and prefix + "/", start_after or "", ())

    def list_names(self, directory: str) -> list[str]:
        with _translate_errors(self._root / directory), suppress(FileNotFoundError):
            return [entry.name for entry in os.scandir(self._root / directory) if entry.is_file()]
        return []

    def delete(self, paths: Iterable[str]) -> None:
        for path in paths:
            with _translate_errors(self._root / path, is_write=True):
                (self._root / path).unlink(missing_ok=True)

    def move(self, path: str, new_path: str) -> None:
        target = self._root / new_path
        with _translate_errors(target, is_write=True):
            self._create_directory(target.parent)
            try:
                (self._root / path).replace(target)
            except FileNotFoundError:
                raise ObjectNotFoundError(f"{self._root / path} does not exist") from None
            _sync_path(target.parent)

    def open_reader(self, path: str) -> BinaryIO:
        return open_version(retry_while_unavailable(lambda: LocalVersion(str(self._root / path))))

    def open_writer(self, path: str, scratch_directory: Path) -> ObjectWriter:
        target = self._root / path
        with _translate_errors(target, is_write=True):
            self._create_directory(target.parent)
        return _LocalWriter(target)

    @contextmanager
    def _stage_data(
        self,
        target: Path,
        data: bytes,
        create_file: Callable[[Path, int], AbstractContextManager[_OpenFile]],
    ) -> Iterator[Path]:
        """Yield a synced file beside `target`, then make the directory entries durable."""
        with _translate_errors(target, is_write=True):
            self._create_directory(target.parent)
            with create_file(target.parent, self.file_mode) as (file, staging_path):
                file.write(data)
                file.flush()
                os.fsync(file.fileno())
                yield staging_path
            _sync_path(target.parent)

    def _create_directory(self, directory: Path) -> None:
        # An existing directory in the store is synced too: its creator may have crashed first.
        is_durable = directory in self._durable_directories or self._root not in directory.parents
        if is_durable and directory.is_dir():
            return
        self._create_directory(directory.parent)
        directory.mkdir(exist_ok=True)
        _sync_path(directory.parent)
        if len(self._durable_directories) >= _MAX_DURABLE_DIRECTORY_COUNT:
            self._durable_directories.clear()
        self._durable_directories.add(directory)

    def _walk_directory(
        self, prefix: str, start_after: str, ancestors: tuple[os.stat_result, ...]
    ) -> Iterator[ObjectInfo]:
        try:
            with os.scandir(self._root / prefix) as entries:
                # With the trailing slash, this order equals the order of the full paths.
                names = sorted(entry.name + ("/" if entry.is_dir() else "") for entry in entries)
        except (FileNotFoundError, NotADirectoryError):
            return
        for name in names:
            path = prefix + name
            if path <= start_after and not (name.endswith("/") and start_after.startswith(path)):
                continue
            try:
                status = os.stat(f"{self._root}/{path}")
            except FileNotFoundError:
                continue
            if S_ISDIR(status.st_mode):
                # Symbolic links are followed, except those that form a cycle.
                ancestors = ancestors or (os.stat(self._root / prefix),)
                if not any(os.path.samestat(status, ancestor) for ancestor in ancestors):
                    yield from self._walk_directory(path, start_after, (*ancestors, status))
            elif S_ISREG(status.st_mode) and not _PUT_STAGING_PATTERN.fullmatch(name):
                yield _build_info(path, status)


def create_directory(path: str) -> None:
    """Create the directory at `path` and its parents, durably."""
    with _translate_errors(Path(path), is_write=True):
        LocalStore(path)._create_directory(Path(path))


class _LocalWriter:
    """Stages beside the target, under a listed name, so that orphan collection finds leftovers."""

    def __init__(self, target: Path) -> None:
        self.local_path = target.with_name(f"{target.name}.{os.urandom(8).hex()}.partial")
        self._target = target
        self._is_renamed = False

    def commit(self) -> None:
        with _translate_errors(self._target, is_write=True):
            if not self._is_renamed:
                try:
                    _sync_path(self.local_path)
                    self.local_path.replace(self._target)
                except FileNotFoundError:
                    raise ObjectNotFoundError(f"{self.local_path} does not exist") from None
                self._is_renamed = True
            _sync_path(self._target.parent)

    def upload_prefix(self) -> None:
        """Do nothing, because the file is already in the store."""

    def abort(self) -> None:
        with suppress(OSError):
            self.local_path.unlink()


class LocalVersion:
    can_prefetch = False

    def __init__(self, path: str, status: os.stat_result | None = None) -> None:
        self.uri = path
        self._descriptor: int | None = None
        if status is None:
            with _translate_errors(path):
                self._descriptor, status = open_regular_file(path)
        self.size_bytes = status.st_size
        self._etag = _build_etag(status)
        # The pickle names stored parts. This tells it from that of a replacement by `cp -p`.
        self._changed_ns = status.st_ctime_ns

    def __getstate__(self) -> dict[str, object]:
        return {**self.__dict__, "_descriptor": None}

    def read_range(self, offset: int, size_bytes: int) -> bytes:
        return retry_while_unavailable(lambda: self._read_once(offset, size_bytes))

    def close(self) -> None:
        descriptor, self._descriptor = self._descriptor, None
        if descriptor is not None:
            os.close(descriptor)

    def _read_once(self, offset: int, size_bytes: int) -> bytes:
        try:
            if self._descriptor is None:
                self._descriptor, _ = open_regular_file(self.uri)
            data = os.pread(self._descriptor, size_bytes, offset)
            etag = _build_etag(os.fstat(self._descriptor))
        except OSError as error:
            self.close()
            if isinstance(error, FileNotFoundError):
                check_parent_directory(self.uri)
            raise translate_os_error(error, self.uri) from None
        if len(data) != size_bytes or etag != self._etag:
            raise StorageError(f"{self.uri} changed while it was being read")
        return data


def open_regular_file(path: str) -> tuple[int, os.stat_result]:
    """Return a read-only descriptor and its status. Refuses directories, pipes and devices."""
    # Without O_NONBLOCK, opening a named pipe waits for a writer.
    descriptor = os.open(path, os.O_RDONLY | os.O_NONBLOCK)
    try:
        status = os.fstat(descriptor)
        if not S_ISREG(status.st_mode):
            raise StorageError(f"cannot read {path}: not a regular file")
    except BaseException:
        os.close(descriptor)
        raise
    return descriptor, status


def translate_os_error(error: OSError, path: str | Path, *, is_write: bool = False) -> StorageError:
    """Return the `StorageError` that attributes `error` to the object, the store or an outage."""
    action = f"write {path}" if is_write else f"read {error.filename or path}"
    message = f"cannot {action}: {error.strerror}"
    if error.errno in _TRANSIENT_ERRNOS:
        return StoreUnavailableError(message)
    if is_write or error.errno in _MACHINE_ERRNOS:
        return build_access_error(error, message)
    if error.errno in (errno.ENOENT, errno.ENOTDIR):
        return ObjectNotFoundError(message)
    return StorageError(message)


@contextmanager
def _translate_errors(path: str | Path, *, is_write: bool = False) -> Iterator[None]:
    try:
        yield
    except OSError as error:
        raise translate_os_error(error, path, is_write=is_write) from None


@contextmanager
def _create_named_file(directory: Path, mode: int) -> Iterator[_OpenFile]:
    path = directory / f".{os.urandom(16).hex()}.tmp"
    try:
        with open(os.open(path, os.O_CREAT | os.O_EXCL | os.O_WRONLY, mode), "wb") as file:
            yield file, path
    finally:
        with suppress(OSError):
            path.unlink()


@contextmanager
def _create_unnamed_file(directory: Path, mode: int) -> Iterator[_OpenFile]:
    """Yield a file that a crash does not leave behind, unless the file system, as NFS, has none."""
    try:
        descriptor = os.open(directory, os.O_TMPFILE | os.O_WRONLY, mode)
    except OSError:
        with _create_named_file(directory, mode) as named_file:
            yield named_file
    else:
        with open(descriptor, "wb") as file:
            yield file, Path(f"/proc/self/fd/{descriptor}")


def _sync_path(path: Path) -> None:
    descriptor = os.open(path, os.O_RDONLY)
    try:
        os.fsync(descriptor)
    finally:
        os.close(descriptor)


def _build_etag(status: os.stat_result) -> str:
    return f"{status.st_mtime_ns:x}-{status.st_size:x}"


def _build_info(path: str, status: os.stat_result) -> ObjectInfo:
    return ObjectInfo(path, status.st_size, status.st_mtime, _build_etag(status))
