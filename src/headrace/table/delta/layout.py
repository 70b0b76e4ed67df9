"""The paths inside an output table, relative to its root."""

import os
import re

# VACUUM skips directories whose names start with an underscore, so it cannot delete a file
# between its upload and its commit.
DATA_DIRECTORY = "_data"
ERROR_TABLE_DIRECTORY = "_errors"
LOG_DIRECTORY = "_delta_log"
PROGRESS_DIRECTORY = "_headrace"
INDEX_DIRECTORY = f"{PROGRESS_DIRECTORY}/index"
PART_DIRECTORY = f"{PROGRESS_DIRECTORY}/parts"
STORED_FILE_DIRECTORY = f"{PROGRESS_DIRECTORY}/files"
# When each unused file was last live, for a vacuum whose retention exceeds that of remove actions.
LAST_USE_PATH = f"{PROGRESS_DIRECTORY}/last-use.json"

# No job has this epoch, so none deletes a merged file that awaits its commit.
COMPACTION_EPOCH = 0

_DATA_PATH_PATTERN = re.compile(rf"{DATA_DIRECTORY}/(\d{{8}})/(?:(\d+)-)?")


def build_ticket_path(number: int) -> str:
    return f"{PROGRESS_DIRECTORY}/tickets/{number:010d}"


def build_data_prefix(epoch: int) -> str:
    """Return the directory of the data files written under `epoch`. Directories sort by epoch."""
    return f"{DATA_DIRECTORY}/{epoch:08d}"


def build_data_path(epoch: int) -> str:
    """Return a unique path for a new data file written under `epoch`."""
    return f"{build_data_prefix(epoch)}/{os.urandom(16).hex()}.parquet"


def build_copy_path(epoch: int, source_path: str) -> str:
    """Return a unique path under `epoch` that has the origin of `source_path`."""
    return f"{build_data_prefix(epoch)}/{parse_origin(source_path)}-{os.urandom(16).hex()}.parquet"


def parse_origin(path: str) -> int:
    """Return the epoch that first wrote the rows of a data file, or 0 if that is unknown."""
    match = _DATA_PATH_PATTERN.match(path)
    return int(match[2] or match[1]) if match else 0


def parse_data_epoch(path: str) -> int | None:
    """Return the epoch of a data file, or None if `path` is outside every epoch's directory."""
    match = _DATA_PATH_PATTERN.match(path)
    return int(match[1]) if match else None
