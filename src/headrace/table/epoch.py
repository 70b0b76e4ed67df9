"""Take ownership of a table by committing its next epoch."""

import msgspec
from msgspec.structs import replace

from headrace.errors import TableError
from headrace.table.actions import Action, Transaction, build_create_actions
from headrace.table.delta_log import DeltaLog
from headrace.table.records import EPOCH_TRANSACTION, OUTPUT_COUNT_TRANSACTION
from headrace.table.schema import ENGINE_COLUMNS

PIPELINE_PROPERTY = "headrace.pipeline"


def claim_epoch(log: DeltaLog, stage_names: list[str], version: str) -> None:
    """Create or validate the table, and commit the next epoch.

    The commit fences the previous owner. A pipeline that is refused commits nothing, so it does
    not disturb a running job.
    """
    pipeline = msgspec.json.encode({"stages": stage_names, "version": version}).decode()
    while True:
        if log.state.metadata is None:
            # The first commit with files adds the other columns.
            actions = build_create_actions(ENGINE_COLUMNS, {PIPELINE_PROPERTY: pipeline})
        else:
            actions = _build_pipeline_actions(log, pipeline)
        epoch = log.state.transactions.get(EPOCH_TRANSACTION, 0) + 1
        actions.append(Action(txn=Transaction(EPOCH_TRANSACTION, epoch)))
        if log.try_append("START JOB", actions):
            return


def _build_pipeline_actions(log: DeltaLog, pipeline: str) -> list[Action]:
    metadata = log.get_metadata()
    table_pipeline = metadata.configuration.get(PIPELINE_PROPERTY)
    if table_pipeline == pipeline:
        return []
    if output_count := log.state.transactions.get(OUTPUT_COUNT_TRANSACTION):
        raise TableError(
            f"{log.display_uri} holds the output of {output_count} inputs from the pipeline "
            f"{table_pipeline}, but this job's pipeline is {pipeline}. Outputs of two pipeline "
            "versions cannot share a table: use another table URI, or the same stages and version."
        )
    configuration = metadata.configuration | {PIPELINE_PROPERTY: pipeline}
    return [Action(meta_data=replace(metadata, configuration=configuration))]
