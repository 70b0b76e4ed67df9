"""Write Delta checkpoints and delete expired log entries.

A checkpoint of 400,000 files takes seconds and over 200 MB, so it is a background task.
"""

from pathlib import Path

from headrace.storage.store import get_delta_location
from headrace.table.maintenance.background import BackgroundTask, run_background_task

CHECKPOINT_INTERVAL = 300


def create_checkpoint_task(table_uri: str, scratch_directory: Path) -> BackgroundTask:
    return BackgroundTask("checkpoint", __name__, table_uri, scratch_directory)


def write_checkpoint(table_uri: str) -> None:
    """Checkpoint the latest version and apply the table's `delta.logRetentionDuration`."""
    from deltalake import DeltaTable

    url, options = get_delta_location(table_uri)
    table = DeltaTable(url, storage_options=options)
    table.create_checkpoint()
    table.cleanup_metadata()


if __name__ == "__main__":
    run_background_task(write_checkpoint)
