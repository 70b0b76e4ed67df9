"""The refusals of a job that reads the table of an earlier one."""

from headrace.errors import TableError
from headrace.protocol.messages.job import JobSpec
from headrace.protocol.messages.source import ResultSource
from headrace.sources.manifest import Manifest
from headrace.storage.uri import redact_input_id, redact_text
from headrace.table.commit.preparation import PreparedTable


def check_other_table(spec: JobSpec, table: PreparedTable) -> None:
    """Refuse to replace the rows that the job reads, under whichever URI."""
    snapshot = spec.source.snapshot if isinstance(spec.source, ResultSource) else None
    if snapshot and (metadata := table.log.state.metadata) and metadata.id == snapshot.table_id:
        table.delete_probe()
        raise TableError(
            f"{table.store.display_uri} is the table that the pipeline reads, or a copy of it; "
            "write to another table"
        )


def check_withdrawn_ids(spec: JobSpec, manifest: Manifest, input_ids: list[str]) -> None:
    """Refuse to delete `input_ids`, which `manifest` lacks, unless its table has had them.

    `spec` has one table.
    """
    source = spec.source
    assert isinstance(source, ResultSource)
    unknown_ids = set(input_ids).difference(manifest.withdrawn_ids)
    if unknown_ids and spec.tables[0].on_change != "reprocess":
        raise TableError(
            f"the table has {len(unknown_ids):,} inputs that {redact_text(source.uri)} has "
            f"never had, such as {redact_input_id(min(unknown_ids))!r}, so that is another "
            'source table or was created again. Pass on_change="reprocess" (--on-change '
            "reprocess) to delete their outcomes, or write to a new table."
        )
