"""Write Delta checkpoints and delete expired log entries.

A checkpoint of 400,000 files takes seconds and over 200 MB, so it is a background task.
"""

import os
import tempfile
from collections.abc import Mapping
from functools import partial
from pathlib import Path

from headrace.table.delta.actions import get_timestamp_ms
from headrace.table.delta.delta_log import DeltaLog, LogListing
from headrace.table.delta.layout import LOG_DIRECTORY
from headrace.table.delta.retention import LOG_RETENTION_PROPERTY, read_retention_ms
from headrace.table.delta.table_store import COMMAND_TIMEOUT_S, TableStore, run_concurrently
from headrace.table.maintenance.background import BackgroundTask, run_background_task

CHECKPOINT_INTERVAL = 300


def create_checkpoint_task(table_uri: str, scratch_directory: Path) -> BackgroundTask:
    return BackgroundTask("checkpoint", __name__, table_uri, scratch_directory)


def list_log(store: TableStore, max_version: int) -> LogListing:
    return DeltaLog(store, max_version=max_version).list_files(0)


def write_checkpoint(store: TableStore, listing: LogListing) -> Mapping[str, str]:
    """Checkpoint the last version of `listing`, and return the table's properties.

    `deltalake` gets a local copy of the log. On its own, it would depend on the order of the
    store's listings, and would not sync a local file.
    """
    from deltalake import DeltaTable

    entry_paths = [
        path
        for path in listing.paths
        if path.endswith(".json") and _parse_version(path) > listing.checkpoint_version
    ]
    paths = [*listing.checkpoint_paths, *entry_paths]
    with tempfile.TemporaryDirectory() as directory:
        Path(directory, LOG_DIRECTORY).mkdir()
        run_concurrently(partial(_copy_file, store, path, directory) for path in paths)
        table = DeltaTable(directory)
        if entry_paths:
            table.create_checkpoint()
            store.stat(entry_paths[-1])  # This fails if an older backup has been restored since.
            for name in (f"{table.version():020d}.checkpoint.parquet", "_last_checkpoint"):
                path = f"{LOG_DIRECTORY}/{name}"
                store.put(path, Path(directory, path).read_bytes())
        return table.metadata().configuration


def _copy_file(store: TableStore, path: str, directory: str) -> None:
    Path(directory, path).write_bytes(store.read(path))


def _parse_version(path: str) -> int:
    return int(os.path.basename(path)[:20])


def _checkpoint_and_clean(table_uri: str) -> None:
    """Checkpoint the latest version and apply the table's `delta.logRetentionDuration`."""
    store = TableStore(table_uri, timeout_s=COMMAND_TIMEOUT_S)
    listing = DeltaLog(store).list_files(0)
    configuration = write_checkpoint(store, listing)
    retention_ms = read_retention_ms(configuration, LOG_RETENTION_PROPERTY, store.display_uri)
    cutoff_s, paths = (get_timestamp_ms() - retention_ms) / 1000, set(listing.paths)
    recent_versions = (
        _parse_version(info.path) - 1
        for info in store.list_objects(LOG_DIRECTORY)
        if info.path in paths and info.modified_s > cutoff_s
    )
    # Every version that was current since the cutoff stays readable, also for a copy in progress.
    first_version = min(recent_versions, default=_parse_version(listing.paths[-1]))
    checkpoint_version = list_log(store, first_version).checkpoint_version
    store.delete([path for path in listing.paths if _parse_version(path) < checkpoint_version])


if __name__ == "__main__":
    run_background_task(_checkpoint_and_clean)
