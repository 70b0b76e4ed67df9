"""`hr.export_table`."""

import os
from collections.abc import Callable
from dataclasses import dataclass
from functools import partial
from typing import TYPE_CHECKING, Literal

from headrace.errors import ConfigurationError
from headrace.storage.uri import is_object_store, is_within, normalize_uri, redact_text

if TYPE_CHECKING:
    from headrace.client.client import Client


@dataclass(frozen=True)
class ExportResult:
    """The Delta version that the target now has, its size, and how many of its files were new."""

    table_version: int
    row_count: int
    file_count: int
    copied_count: int


def export_table(
    uri: str | os.PathLike[str],
    target: str | os.PathLike[str],
    format: Literal["lance", "iceberg", "parquet", "webdataset"],
    *,
    client: "Client | None" = None,
    on_progress: Callable[[int, int], None] | None = None,
) -> ExportResult:
    """Make `target` a copy of the current version of the table at `uri`.

    Only the files that have changed since the last export are copied. The first export after a
    deletion also erases the target's older versions.

    Args:
        target: An empty directory or prefix, or an earlier export of this table in this `format`.
        client: Copy the files on this cluster. Default: on this machine's cores.
        on_progress: Called with the number of files copied so far, and the number to copy.

    Raises:
        TableError: There is no table at `uri`, or `target` has other content, which is unchanged.
    """
    # `from headrace import *` loads this module, and these import pyarrow.
    from headrace.export.copying import copy_in_threads, copy_on_cluster
    from headrace.export.exporter import Exporter
    from headrace.table.delta.table_store import COMMAND_TIMEOUT_S, TableStore

    table_uri, target_uri = (normalize_uri(item).rstrip("/") for item in (uri, target))
    if not (target_uri.startswith("/") or is_object_store(target_uri)):
        raise ConfigurationError(
            f"cannot export to {redact_text(os.fspath(target))!r}: expected a directory or an "
            "s3://, gs:// or az:// prefix"
        )
    if is_within(target_uri, table_uri):
        raise ConfigurationError(
            f"the target {redact_text(target_uri)} is in the table, where a vacuum could delete "
            "its files. Export to a directory beside the table."
        )
    exporter = Exporter(
        TableStore(table_uri, timeout_s=COMMAND_TIMEOUT_S),
        TableStore(target_uri, timeout_s=COMMAND_TIMEOUT_S),
        format,
        partial(copy_on_cluster, client) if client else copy_in_threads,
        on_progress or (lambda _, __: None),
    )
    record = exporter.run()
    return ExportResult(
        table_version=record.table_version,
        row_count=sum(copy.row_count for copy in record.copies.values()),
        file_count=len(record.copies),
        copied_count=len(exporter.copied_paths & record.copies.keys()),
    )
