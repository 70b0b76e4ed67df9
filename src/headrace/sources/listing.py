"""Expansion of files, directories and globs, with the same syntax on every store."""

import fnmatch
import functools
import os
import re
import time
from collections import deque
from collections.abc import Callable, Iterator
from concurrent.futures import Future, ThreadPoolExecutor
from contextlib import suppress
from itertools import chain, pairwise
from operator import attrgetter
from typing import NamedTuple, TypeVar

from headrace.errors import StorageError
from headrace.sources.failures import MissingSourceError, translate_errors
from headrace.sources.versions import (
    ListedFile,
    ObjectVersion,
    describe_info,
    describe_local_file,
    describe_object,
    get_version,
    is_http,
    is_local,
)
from headrace.storage.failures import (
    Backoff,
    ObjectNotFoundError,
    StoreAccessError,
    StoreUnavailableError,
    UnexpectedResponseError,
)
from headrace.storage.store import can_address_object, is_bucket_directory, list_bucket

REMOTE_THREAD_COUNT = 16

_BRACES = re.compile(r"\{(?:(\d+)\.\.(\d+)|([^{}]*,[^{}]*))\}")
_WILDCARD = re.compile(r"[*?\[]")
_HADOOP_MARKER_SUFFIX = "_$folder$"
_UNDECODED_BYTE = re.compile(r"[\udc80-\udcff]")

T = TypeVar("T")
VersionLookup = Callable[[str], ObjectVersion]


def expand_pattern(
    pattern: str, lookup_version: VersionLookup = get_version, *, is_shard: bool = False
) -> Iterator[ListedFile]:
    """Yield each file that the normalized `pattern` names, in a repeatable order.

    A name that exists is taken literally, even if it contains wildcard characters.

    Args:
        is_shard: The caller opens every tar file, so those in braces need no serial lookup.

    Raises:
        MissingSourceError: No file matches `pattern`, or a brace expansion names a missing file.
    """
    is_empty = True
    for file in _iterate_matches(pattern, lookup_version, is_shard):
        is_empty = False
        yield file
    if is_empty:
        is_glob = _has_wildcard(pattern)
        reason = "no file matches" if is_glob else "no such file, or an empty directory"
        raise MissingSourceError(reason)


def list_files(
    pattern: str, lookup_version: VersionLookup = get_version, *, is_shard: bool = False
) -> list[str]:
    """Return the URIs that `pattern` names, or raise `ManifestError`."""
    with translate_errors(pattern):
        return [file.uri for file in expand_pattern(pattern, lookup_version, is_shard=is_shard)]


def has_matches(pattern: str) -> bool:
    """Return whether `pattern` names any file, or raise `ManifestError`."""
    with translate_errors(pattern):
        return any(_iterate_matches(pattern, get_version, False))


def matches_pattern(pattern: str, uri: str) -> bool:
    """Return whether the directory or glob `pattern` would list a file that is created at `uri`."""
    if braces := _BRACES.search(pattern):
        prefix, suffix = pattern[: braces.start()], pattern[braces.end() :]
        return any(
            matches_pattern(prefix + text + suffix, uri) for text in _iterate_alternatives(braces)
        )
    root, glob = _split_pattern(pattern)
    if not uri.startswith(f"{root}/"):
        return False
    *directories, name = uri.removeprefix(f"{root}/").split("/")
    return bool(
        functools.reduce(_Glob.consume_name, directories, glob).compile_name_pattern().match(name)
    )


def has_pattern_syntax(text: str) -> bool:
    return bool(_BRACES.search(text) or _WILDCARD.search(text))


def access_file(function: Callable[[str], T], uri: str) -> T:
    """Return `function(uri)`, or raise a `ManifestError` that names `uri`."""
    with translate_errors(uri):
        return _retry_missing_url(function, uri) if is_http(uri) else function(uri)


def map_files(function: Callable[[str], T], uris: list[str]) -> Iterator[T]:
    """Yield `function(uri)` in order, with concurrent calls to hide a remote store's latency."""
    call_function = functools.partial(access_file, function)
    if all(map(is_local, uris)):
        yield from map(call_function, uris)
        return
    with ThreadPoolExecutor(REMOTE_THREAD_COUNT) as pool:
        futures: deque[Future[T]] = deque()
        for uri in uris:
            futures.append(pool.submit(call_function, uri))
            if len(futures) == REMOTE_THREAD_COUNT:
                yield futures.popleft().result()
        for future in futures:
            yield future.result()


def _retry_missing_url(function: Callable[[str], T], url: str) -> T:
    """Return `function(url)`. A gateway without a backend answers 404, so that is retried."""
    start_s, backoff = time.monotonic(), Backoff()
    while True:
        try:
            return function(url)
        except ObjectNotFoundError as error:
            if time.monotonic() >= start_s + UnexpectedResponseError.timeout_s:
                raise
            time.sleep(backoff.record_failure(StoreUnavailableError(str(error))))


def _iterate_matches(
    pattern: str, lookup_version: VersionLookup, is_shard: bool
) -> Iterator[ListedFile]:
    if is_local(pattern) and os.path.isdir(pattern):
        yield from _walk_directory(pattern, _Glob.parse("**"))
        return
    try:
        file = _find_regular_file(pattern, lookup_version) if _may_name_file(pattern) else None
    except StorageError as error:
        # A policy for "PREFIX/*" forbids the object "PREFIX". A forbidden name is no glob.
        files, first_file = _iterate_expansions(pattern, lookup_version, is_shard), None
        if not isinstance(error, StoreAccessError) and not _WILDCARD.search(pattern):
            with suppress(StorageError):
                first_file = next(files, None)
        if first_file is None:
            raise
        yield from chain([first_file], files)
    else:
        yield from [file] if file else _iterate_expansions(pattern, lookup_version, is_shard)


def _iterate_expansions(
    pattern: str, lookup_version: VersionLookup, is_shard: bool
) -> Iterator[ListedFile]:
    if braces := _BRACES.search(pattern):
        for alternative in _iterate_alternatives(braces):
            expansion = pattern[: braces.start()] + alternative + pattern[braces.end() :]
            if _has_wildcard(expansion):
                yield from _iterate_matches(expansion, lookup_version, is_shard)
            elif is_shard and expansion.endswith(".tar") and not _BRACES.search(expansion):
                yield ListedFile(expansion)
            else:
                with translate_errors(expansion):
                    yield from expand_pattern(expansion, lookup_version, is_shard=is_shard)
    elif is_http(pattern):
        yield ListedFile(pattern)
    else:
        root, glob = _split_pattern(pattern)
        if not is_local(pattern):
            yield from _list_prefix(root, glob)
        elif os.path.isdir(root or "/"):
            yield from _walk_directory(root or "/", glob)


def _may_name_file(pattern: str) -> bool:
    return is_local(pattern) or not (is_http(pattern) or "*" in pattern)


def _find_regular_file(uri: str, lookup_version: VersionLookup = get_version) -> ListedFile | None:
    """Like `_find_file`, but ignore an empty object that stands for a directory."""
    file = _find_file(uri, lookup_version)
    if file and not file.size_bytes and not is_local(uri) and is_bucket_directory(uri):
        return None
    return file


def _find_file(uri: str, lookup_version: VersionLookup = get_version) -> ListedFile | None:
    if is_local(uri):
        return describe_local_file(uri) if os.path.isfile(uri) else None
    if uri.endswith("/") or uri.count("/") < 3:
        return None
    try:
        return describe_object(uri, lookup_version(uri))
    except ObjectNotFoundError:
        return None


def _iterate_alternatives(braces: re.Match[str]) -> Iterator[str]:
    first, last, choices = braces.groups()
    if choices:
        return iter(choices.split(","))
    return (str(number).zfill(len(first)) for number in range(int(first), int(last) + 1))


def _has_wildcard(pattern: str) -> bool:
    root, _ = _split_pattern(pattern)
    return root != pattern.removesuffix("/")


def _split_pattern(pattern: str) -> tuple[str, "_Glob"]:
    """Return the longest literal directory of `pattern`, and the glob to apply below it."""
    segments = pattern.removesuffix("/").split("/")
    for index, segment in enumerate(segments):
        if _WILDCARD.search(segment) and not os.path.isdir("/".join(segments[: index + 1])):
            return "/".join(segments[:index]), _Glob.parse("/".join(segments[index:]))
    return "/".join(segments), _Glob.parse("**")


class _Glob(NamedTuple):
    """A partly matched glob: every sequence of segments that the rest of a path may match."""

    remainders: frozenset[tuple[str, ...]]

    @classmethod
    def parse(cls, text: str) -> "_Glob":
        segments = tuple(text.split("/"))
        return cls(frozenset([(*segments, "*") if segments[-1] == "**" else segments]))

    def get_literal_prefix(self) -> str:
        """Return the text with which every match of a newly parsed glob starts."""
        (segments,) = self.remainders
        return _WILDCARD.split(segments[0])[0]

    def compile_name_pattern(self) -> re.Pattern[str]:
        """Return the pattern for the names of the matching files in the current directory."""
        patterns = [
            ("" if last[:1] == "." else r"(?!\.)") + fnmatch.translate(last)
            for *directories, last in filter(None, self.remainders)
            if set(directories) <= {"**"}
        ]
        return re.compile("|".join(patterns) or "(?!)")

    def consume_name(self, name: str) -> "_Glob":
        """Enter one directory. As in a shell, a wildcard does not match a leading dot."""
        is_visible = not name.startswith(".") or name in (".", "..")
        remainders = set()
        for segments in self.remainders:
            for index, segment in enumerate(segments):
                if segment != "**":
                    if (is_visible or segment[:1] == ".") and fnmatch.fnmatchcase(name, segment):
                        remainders.add(segments[index + 1 :])
                    break
                if is_visible:
                    remainders.add(segments[index:])
        return _Glob(frozenset(remainders))


def _walk_directory(
    directory: str, glob: _Glob, ancestors: tuple[str, ...] = ()
) -> Iterator[ListedFile]:
    """Follow symbolic links and, unlike `glob.glob`, raise for an unreadable directory."""
    real_path = os.path.realpath(directory)
    if real_path in ancestors:
        return
    match_name = glob.compile_name_pattern().match
    for entry in sorted(os.scandir(directory), key=attrgetter("name")):
        if entry.is_dir():
            if any((remaining_glob := glob.consume_name(entry.name)).remainders):
                yield from _walk_directory(entry.path, remaining_glob, (*ancestors, real_path))
        elif match_name(entry.name) and (entry.is_file() or entry.is_symlink()):
            path = entry.path
            if not path.isascii() and _UNDECODED_BYTE.search(path):
                raise ValueError(f"the path {os.fsencode(path)!r} is not UTF-8; rename it")
            try:
                file = describe_local_file(path)
            except OSError:
                # A broken link or a deleted file gets its error entry when it is read.
                file = ListedFile(path)
            # A copy of a bucket has the bucket's directory markers as files.
            if file.size_bytes or not path.endswith(_HADOOP_MARKER_SUFFIX):
                yield file


def _list_prefix(root: str, glob: _Glob) -> Iterator[ListedFile]:
    @functools.lru_cache(maxsize=64)
    def compile_pattern(directory: str) -> re.Pattern[str]:
        names = directory.split("/")[:-1]
        return functools.reduce(_Glob.consume_name, names, glob).compile_name_pattern()

    objects = list_bucket(f"{root}/", glob.get_literal_prefix())
    for info, next_info in pairwise(chain(objects, [None])):
        assert info is not None
        name_index = info.path.rfind("/") + 1
        if compile_pattern(info.path[:name_index]).match(info.path[name_index:]):
            uri = f"{root}/{info.path}"
            # Consoles end the key of a marker with "/", which the listing omits.
            has_children = next_info and next_info.path.startswith(f"{info.path}/")
            is_file = bool(info.size_bytes) or not uri.endswith(_HADOOP_MARKER_SUFFIX)
            if is_file and (has_children or not info.size_bytes) and can_address_object(uri):
                is_file = bool(_find_file(uri) if info.size_bytes else _find_regular_file(uri))
            if is_file:
                yield describe_info(uri, info)
