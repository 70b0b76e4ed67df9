"""Applying a command to some tables of a combined pipeline."""

from collections.abc import Sequence
from dataclasses import replace

import click

from headrace.pipeline.combination import combine
from headrace.pipeline.runnable import RunnablePipeline
from headrace.protocol.messages.job import OnChange
from headrace.protocol.messages.status import TableMapping
from headrace.storage.uri import redact_text

table_option = click.option(
    "--table",
    "table_uris",
    metavar="URI",
    multiple=True,
    help="Run only the pipeline of this table. Repeatable.  [default: all tables]",
)


def select_tables(
    pipeline: RunnablePipeline, table_uris: Sequence[str], on_change: OnChange | None = None
) -> RunnablePipeline:
    """Return the pipelines of `table_uris`, or all if it is empty, with `on_change` if given."""
    members = TableMapping({redact_text(item.table_uri or ""): item for item in pipeline.pipelines})
    if unknown_uris := [uri for uri in table_uris if uri not in members]:
        raise click.BadParameter(
            f"the pipeline writes {list(members)}, not {redact_text(unknown_uris[0])!r}",
            param_hint="--table",
        )
    selected = [
        replace(item, on_change=on_change or item.on_change)
        for item in pipeline.pipelines
        if not table_uris or any(item is members[uri] for uri in table_uris)
    ]
    return selected[0] if len(selected) == 1 else combine(*selected)
