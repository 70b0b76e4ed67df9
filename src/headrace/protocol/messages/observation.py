"""What a stage reads besides its code and its rows: local files and installed libraries."""

import os
from collections import defaultdict
from collections.abc import Iterable, Sequence
from fnmatch import fnmatchcase
from functools import partial
from typing import Literal, NamedTuple

from msgspec import Struct

# construction: all files that the stage's constructor has read, compared without their paths.
# file:         one file that a call has read, compared by its path.
# own:          a file that the job has written. It is recorded as a "file", without a vote.
# volatile:     one file of `volatile_files`. Its size and time only inform replay.
# library:      one top-level module that was not sent with the job.
# code:         local code, or a seed, that the stage has reached although no fingerprint does.
ObservationKind = Literal["construction", "file", "own", "volatile", "library", "code"]
ObservationKey = tuple[int, ObservationKind, str]
# required: the file is older than the run, so every construction must read the same content.
# download: it has changed during the run, and the constructor has not computed it by itself. It is
#           compared with the downloads of the same name.
# optional: another construction may read it or not, as with a cache or a scratch file.
# installed: it is exempt. It is compared if the other side has the same `relative_path`.
# exempt:   a record of release ab58ba4 may require it. It matches that, and no table stores it.
FileRole = Literal["required", "download", "optional", "installed", "exempt"]
# Digests of a file's path and directory entries. Two opens that share one have the same file.
FileIds = tuple[int, ...]

# The identifiers of a stage's constructions. The first requires only the files that Python code
# has opened, which every worker sees. The second requires all, and only gated workers vote on it.
PYTHON_CONSTRUCTION, GATE_CONSTRUCTION = "", "gate"
# This one has the exempt data files. Workers must agree on them, but no table records them.
INSTALLED_CONSTRUCTION = "installed"
# By stage: how many sidecars a table records, and how many files that no single input names.
MAX_INPUT_FILE_COUNT, MAX_SHARED_FILE_COUNT = 64, 1024
# The value of a file that a call has looked for in vain.
MISSING_VALUE = "missing"
# The value of a file that the job's stages have turned out to rewrite. No table records it.
RETRACTED_VALUE = "retracted"


class FileDigest(Struct, frozen=True, array_like=True):
    path: str
    digest: str
    role: FileRole = "required"
    # The path as it was opened, if that is relative to the worker's directory. For an installed
    # file, what identifies it on all machines.
    relative_path: str = ""


class Observation(Struct, frozen=True, omit_defaults=True):
    """One fact on which the workers of a stage must agree."""

    stage_index: int
    kind: ObservationKind
    # The name of a module, the digest of a file's path, or the identifier of a construction.
    identifier: str = ""
    # The name of a distribution, or a file's path. A table stores no path, which may name an input.
    name: str = ""
    # A digest or a public version.
    value: str = ""
    # For a construction.
    files: tuple[FileDigest, ...] = ()
    # For a file: the checksums of the ids of the inputs that were running at each of its opens.
    # If none is left, several inputs share the file. None if the worker has not opened it.
    readers: frozenset[int] | None = None
    # For a file: no single input names it, so it cannot change with one.
    is_unnamed: bool = False
    # For a file: the stages have written it, or may append to it. They may do so again.
    is_own: bool = False
    # For a file, with `watch_s`: how often it has changed with its input during the job.
    revision: int = 0
    # For a file that one input names: the position of that input, which is new for each version.
    position: int | None = None
    # A source row names the file. It may be a long recording, so other workers are not asked.
    is_in_row: bool = False
    # The absolute path of a file in `StageSpec.partly_volatile_files`. A table does not store it.
    volatile_path: str = ""
    # In a table's record: the latest job that has accepted it, and for a library its release.
    job_id: str = ""

    @property
    def key(self) -> ObservationKey:
        return self.stage_index, self.kind, self.identifier

    @property
    def is_retractable(self) -> bool:
        """Whether a write by a stage makes the file a scratch file."""
        return self.is_own or self.value == MISSING_VALUE

    @property
    def is_missing_once(self) -> bool:
        """Whether only one input has looked for the file, as for an entry that a cache lacks."""
        return self.value == MISSING_VALUE and bool(self.readers)

    def is_binding_for(self, other: "Observation") -> bool:
        """Return whether rows from `other`, if it has another value, would mix two pipelines."""
        if self.kind == "file":  # The file of a single input may change with that input.
            readers = (self.readers or frozenset()) & (other.readers or frozenset())
            return self.is_unnamed or other.is_unnamed or not readers
        return self.kind in ("construction", "code")

    def agrees_with(self, other: "Observation") -> bool:
        if RETRACTED_VALUE in (self.value, other.value):
            return True
        has_same_files = self.files == other.files or not find_changed_file(self.files, other.files)
        return has_same_files and self.value == other.value


class FileQuota(NamedTuple):
    """A class of a stage's observations. Each has a `limit`, so that none displaces another."""

    stage_index: int
    name: str
    limit: int


def get_file_quota(observation: Observation) -> FileQuota:
    quota = partial(FileQuota, observation.stage_index)
    if observation.kind != "file":
        return quota(observation.kind, MAX_INPUT_FILE_COUNT)
    if not observation.readers:
        return quota(
            "missing" if observation.value == MISSING_VALUE else "shared", MAX_SHARED_FILE_COUNT
        )
    if observation.is_retractable:
        return quota("own" if observation.is_own else "missing once", MAX_INPUT_FILE_COUNT)
    if observation.is_unnamed:
        return quota("unnamed", MAX_SHARED_FILE_COUNT)
    return quota("named", MAX_INPUT_FILE_COUNT)


def find_changed_file(first: Sequence[FileDigest], second: Sequence[FileDigest]) -> str | None:
    """Return the path of a file in which two constructions differ, preferably one of `first`."""
    for files, other_files in ((first, second), (second, first)):
        digests = {file.digest for file in other_files}
        required = {file.path: file.digest for file in other_files if file.role == "required"}
        downloads = {os.path.basename(file.path) for file in other_files if file.role == "download"}
        installed = defaultdict[str, set[str]](set)
        for file in other_files:
            installed[file.relative_path].add(file.digest)
        for file in files:
            if file.role == "installed" and file.digest not in installed.get(
                file.relative_path, {file.digest}
            ):
                return file.path
            if file.role == "required" and required.get(file.path, file.digest) != file.digest:
                return file.path
            is_expected = file.role == "required" or (
                file.role == "download" and os.path.basename(file.path) in downloads
            )
            if is_expected and file.digest not in digests:
                return file.path
    return None


def is_volatile(path: str, patterns: Iterable[str]) -> bool:
    """Return whether one of `patterns` is `path`, a directory above it, or a glob of it."""
    return any(
        f"{path}/".startswith(f"{pattern.rstrip('/')}/")
        or _matches_glob(path.split("/"), pattern.split("/"))
        for pattern in patterns
    )


def _matches_glob(names: list[str], parts: list[str]) -> bool:
    if parts and parts[0] == "**":
        return any(_matches_glob(names[index:], parts[1:]) for index in range(len(names) + 1))
    if not (names and parts):
        return not (names or parts)
    return fnmatchcase(names[0], parts[0]) and _matches_glob(names[1:], parts[1:])
