"""`combine`: several pipelines as one job."""

import itertools
import os
from typing import Any

from headrace.errors import ConfigurationError
from headrace.pipeline.builder import Pipeline
from headrace.pipeline.file_storer import FileStorer
from headrace.pipeline.merging import MergedPipelines
from headrace.pipeline.runnable import RunnablePipeline
from headrace.protocol.messages.source import SourceSpec
from headrace.protocol.messages.status import TableMapping
from headrace.protocol.stage_tree import MAX_TABLE_COUNT
from headrace.sources.specs import require_uri_column
from headrace.storage.uri import (
    get_bucket_name,
    get_cloud,
    is_within,
    redact_text,
    split_bucket_uri,
)


class CombinedPipeline(RunnablePipeline):
    """The result of `combine`."""

    def __init__(self, source: SourceSpec, pipelines: tuple[Pipeline, ...]) -> None:
        self.source = source
        self._pipelines = pipelines

    def __repr__(self) -> str:
        return f"combine({', '.join(map(repr, self._pipelines))})"

    @property
    def pipelines(self) -> tuple[Pipeline, ...]:
        return self._pipelines

    @property
    def stage_names(self) -> list[str]:
        """The name of each stage in `--stages` and the status. A repeated one gets a suffix."""
        return MergedPipelines(self.source, self._pipelines).names

    def take(self, row_count: int = 5) -> TableMapping[list[dict[str, Any]]]:
        """Return `Pipeline.take` of each pipeline, by the URI of its table."""
        return TableMapping({_format_table(item): item.take(row_count) for item in self._pipelines})


def combine(*pipelines: RunnablePipeline) -> CombinedPipeline:
    """Return one job for `pipelines`, which read the same source and write different tables.

    The stages that they were built from in common run once per input. Each table commits
    independently, and is exactly the one that its pipeline would write alone.
    """
    for number, item in enumerate(pipelines, 1):
        if not isinstance(item, RunnablePipeline):
            raise ConfigurationError(
                f"combine() takes pipelines as separate arguments, but argument {number} is "
                f"a {type(item).__name__}"
            )
        if any(pipeline.table_uri is None for pipeline in item.pipelines):
            raise ConfigurationError(
                f"argument {number} of combine() has no output: end it with .write_delta(uri)"
            )
    members = tuple(pipeline for item in pipelines for pipeline in item.pipelines)
    if not 0 < len(members) <= MAX_TABLE_COUNT:
        raise ConfigurationError(
            f"combine() takes 1 to {MAX_TABLE_COUNT} pipelines, not {len(members)}"
        )
    source = _merge_sources(members)
    _check_tables(members)
    merged = MergedPipelines(source, members)
    _check_stored_files(merged)
    _check_ordered_stages(merged)
    return CombinedPipeline(source, members)


def _merge_sources(pipelines: tuple[Pipeline, ...]) -> SourceSpec:
    """Sources may differ only in whether their pipeline starts with `fetch`."""
    first, *others = pipelines
    for other in others:
        if require_uri_column(other.source) != require_uri_column(first.source):
            raise ConfigurationError(
                f"the pipelines of {_format_table(first)} and {_format_table(other)} have "
                "different sources. Build all pipelines of combine() from one reader, as in "
                "clips = hr.read_manifest(...), or run them as separate jobs."
            )
    is_uniform = all(other.source == first.source for other in others)
    return first.source if is_uniform else require_uri_column(first.source)


def _check_tables(pipelines: tuple[Pipeline, ...]) -> None:
    for inner, outer in itertools.permutations(pipelines, 2):
        inner_uri, outer_uri = inner.table_uri or "", outer.table_uri or ""
        if _is_inside(inner_uri, outer_uri):
            problem = f"the table {_format_table(inner)} is inside {_format_table(outer)}"
            if _is_inside(outer_uri, inner_uri):
                problem = f"two pipelines write to the same table, {_format_table(inner)}"
            raise ConfigurationError(f"{problem}; each pipeline of combine() needs its own table")
        for storer in (stage.fn for stage in inner.stages):
            if isinstance(storer, FileStorer) and _is_inside(storer.root_uri, outer_uri):
                raise ConfigurationError(
                    f"store_files writes to {redact_text(storer.root_uri)}, inside the table "
                    f"{_format_table(outer)}, where a vacuum would delete its files"
                )


def _check_stored_files(merged: MergedPipelines) -> None:
    for index, stage in enumerate(merged.stages):
        if isinstance(stage.fn, FileStorer) and merged.tree.get_table_mask(index).bit_count() > 1:
            raise ConfigurationError(
                f"store_files (stage {merged.names[index]!r}) precedes a fork, but a stored file "
                "belongs to one table, which deletes it with its input. Call store_files in each "
                "branch that needs the files."
            )


def _check_ordered_stages(merged: MergedPipelines) -> None:
    """Each of two ordered stages could await an input that the other has paused at their source.

    Before the first flat_map an input is one row, which all branches get at once.
    """
    tree = merged.tree
    indexes = [i for i, stage in enumerate(merged.stages) if stage.is_stateful]
    for first, second in itertools.combinations(indexes, 2):
        shared = set(tree.get_ancestors(first)).intersection(tree.get_ancestors(second))
        sources = sorted(index for index in shared if merged.stages[index].kind == "flat_map")
        if sources and not tree.is_ancestor(first, second):
            source_name = merged.names[sources[0]]
            raise ConfigurationError(
                f"the stages {merged.names[first]!r} and {merged.names[second]!r} both need the "
                f"rows of an input in order, in different branches after {source_name!r}, and "
                f"could wait for each other forever. Add {source_name!r} to each of the two "
                "branches separately, or move the ordered stage before the fork."
            )


def _is_inside(uri: str, directory_uri: str) -> bool:
    """Like `is_within`, for all spellings of a bucket. Only some name an Azure account."""
    accounts = {
        split_bucket_uri(item)[0].partition("@")[2].partition(".")[0]
        for item in (uri, directory_uri)
        if get_cloud(item)
    }
    return len(accounts - {""}) <= 1 and is_within(*map(_unify_spelling, (uri, directory_uri)))


def _unify_spelling(uri: str) -> str:
    if not (cloud := get_cloud(uri)):
        return uri
    key = os.path.normpath(f"/{split_bucket_uri(uri)[1].lstrip('/')}")
    return f"{cloud}://{get_bucket_name(uri)}{key}"


def _format_table(pipeline: Pipeline) -> str:
    return redact_text(pipeline.table_uri or "")
