"""Merges the pipelines of a job into one tree of stages, and derives the specs of both."""

import dataclasses
import functools
from collections.abc import Callable, Iterator, Sequence
from typing import TYPE_CHECKING

from msgspec.structs import replace

from headrace.media.audio import AudioDecoder
from headrace.media.probe import MediaProber, remove_data
from headrace.media.video import VideoDecoder
from headrace.pipeline.analysis.global_seeds import list_seeded_modules, read_torch_state
from headrace.pipeline.checksums import ChecksumVerifier
from headrace.pipeline.file_storer import FileStorer
from headrace.pipeline.functions import StageFactory, forward_row, open_row_file
from headrace.pipeline.packaging import CodePackager
from headrace.pipeline.stage import Stage, build_stage
from headrace.protocol.messages.job import OnChange, StageIdentity, StageSpec, TableSpec
from headrace.protocol.messages.source import ResultSource, SourceSpec
from headrace.protocol.release import PYTHON_VERSION
from headrace.protocol.stage_tree import SOURCE_INDEX, Edge, StageTree, iterate_tables
from headrace.sources.specs import pin_source
from headrace.storage.mounts import identify_root_file_system

if TYPE_CHECKING:
    from headrace.pipeline.builder import Pipeline

_RETRIED_KINDS = ("map", "filter", "flat_map", "map_batches")
_STREAM_DECODERS = (VideoDecoder, AudioDecoder)
# These stages accept a file as "data", and pass it on.
_FILE_INSPECTORS = (ChecksumVerifier, MediaProber)


class MergedPipelines:
    """Pipelines share a stage if they were built from the same call of a builder method.

    Attributes:
        stages: In preorder. The last is the write stage, also of a pipeline that has none yet.
        names: The name of each in the job.
    """

    def __init__(self, source: SourceSpec, pipelines: Sequence["Pipeline"]) -> None:
        self.source = source
        self._pipelines = pipelines
        chains = [[stage for stage in item.stages if stage.kind != "write"] for item in pipelines]
        self._has_implicit_stage = len(chains) > 1 and not all(
            chain and chain[0] is chains[0][0] for chain in chains
        )
        self.stages: list[Stage] = []
        self._parent_indexes: list[int] = []
        self._leaf_indexes = [SOURCE_INDEX] * len(chains)
        root = [build_stage("map", forward_row, {}, default_name="fork")] * self._has_implicit_stage
        self._add_chains(SOURCE_INDEX, {i: [*root, *chain] for i, chain in enumerate(chains)})
        self.stages.append(build_stage("write", None, {"name": "write"}))
        self.tree = StageTree([self._build_node(index) for index in range(len(self.stages))])
        # For each table: the names that its pipeline gives to its stages, by their index here.
        self._own_names = [
            dict(zip(self.tree.get_path(i)[len(root) :], item.stage_names, strict=False))
            for i, item in enumerate(pipelines)
        ]
        self.names = self._assign_names()

    def pin_snapshot(self) -> None:
        """Make the job read the current version of its source, even after a restart."""
        source = self.source = pin_source(self.source)
        if isinstance(source, ResultSource) and source.snapshot:
            from headrace.sources.result_reader import ResultReader

            reader = ResultReader(source.columns, source.snapshot.table_id)
            reader.source = source
            for index, stage in enumerate(self.stages):
                if isinstance(stage.fn, ResultReader):
                    self.stages[index] = dataclasses.replace(stage, factory=StageFactory(reader))

    def build_stage_specs(self, pickle_stage: Callable[[str, object], bytes]) -> list[StageSpec]:
        """Return the specs of `stages`, without what `package_stages` adds."""
        specs = [self._build_spec(index, pickle_stage) for index in range(len(self.stages))]
        tree = StageTree(specs)
        for index, spec in enumerate(specs):
            if spec.is_splittable and (table_mask := tree.find_ordered_tables(index)):
                has_parts = table_mask != tree.get_table_mask(index)
                spec = replace(
                    spec,
                    is_splittable=has_parts,
                    is_retried=spec.is_retried and has_parts,
                    ordered_table_mask=table_mask * has_parts,
                )
            children = [specs[child_index] for child_index in self.tree.list_children(index)]
            is_fork = len(children) > 1 and any(child.is_fusible for child in children)
            specs[index] = replace(spec, ends_fusion=is_fork and spec.is_fusible)
        return specs

    def package_stages(
        self, packager: CodePackager, on_change: OnChange | None
    ) -> tuple[list[StageSpec], list[TableSpec]]:
        # It imports numpy, which a client that only watches jobs does not need.
        from headrace.pipeline.fingerprint import add_fingerprint

        specs = self.build_stage_specs(packager.pickle_stage)
        overrides: list[dict[int, StageIdentity]] = [{} for _ in self._pipelines]
        for index, (spec, stage) in enumerate(zip(specs, self.stages, strict=True)):
            if spec.is_implicit:
                continue
            fingerprint_stage = functools.cache(functools.partial(add_fingerprint, spec, stage))
            own_specs = {
                table_index: replace(
                    fingerprint_stage(self._pipelines[table_index].volatile_values),
                    name=self._own_names[table_index][index],
                    volatile_files=self._pipelines[table_index].volatile_files,
                )
                for table_index in iterate_tables(self.tree.get_table_mask(index))
            }
            earlier_names = [self.names[i] for i in self.tree.get_ancestors(index)]
            specs[index] = replace(
                _add_seeds(next(iter(own_specs.values())), stage),
                name=spec.name,
                volatile_files=spec.volatile_files,
                named_paths=tuple({p: None for s in own_specs.values() for p in s.named_paths}),
                needs_own_executor=spec.is_grouped
                and packager.has_thread_conflict(spec.name, earlier_names),
                source_paths=packager.list_source_paths() if spec.observes_files else (),
            )
            shared_identity = StageIdentity.from_stage(specs[index])
            for table_index, own_spec in own_specs.items():
                if (identity := StageIdentity.from_stage(own_spec)) != shared_identity:
                    overrides[table_index][index] = identity
        tables = [
            TableSpec(
                uri=pipeline.table_uri or "",
                version=pipeline.version,
                declared_schema=pipeline.declared_schema,
                volatile_columns=list(pipeline.volatile_columns),
                name_checksums=packager.list_name_checksums(self.names[i] for i in own_names),
                max_error_rate=pipeline.max_error_rate,
                on_change=on_change or pipeline.on_change,
                stage_overrides=stage_overrides,
            )
            for pipeline, own_names, stage_overrides in zip(
                self._pipelines, self._own_names, overrides, strict=True
            )
        ]
        return specs, tables

    def _add_chains(self, parent_index: int, chains: dict[int, list[Stage]]) -> None:
        """Add the stages that follow `parent_index`, which `chains` has by table index."""
        chains_by_stage: dict[int, tuple[Stage, dict[int, list[Stage]]]] = {}
        for table_index, chain in chains.items():
            if chain:
                chains_by_stage.setdefault(id(chain[0]), (chain[0], {}))[1][table_index] = chain[1:]
            else:
                self._leaf_indexes[table_index] = parent_index
        for stage, later_chains in chains_by_stage.values():
            self.stages.append(stage)
            self._parent_indexes.append(parent_index)
            self._add_chains(len(self.stages) - 1, later_chains)

    def _build_node(self, index: int) -> StageSpec:
        """Return a spec with only the position of a stage in the tree."""
        # The fetch executor opens many objects at once. The fingerprint still has the map.
        opens_files = self.stages[index].fn is open_row_file
        kind = "fetch" if opens_files else self.stages[index].kind
        spec = StageSpec(name="", kind=kind, opens_files=opens_files)
        if spec.kind == "write":
            is_linear = len(self._leaf_indexes) == 1
            return spec if is_linear else replace(spec, leaf_indexes=tuple(self._leaf_indexes))
        parent_index = self._parent_indexes[index]
        return spec if parent_index == index - 1 else replace(spec, parent_index=parent_index)

    def _assign_names(self) -> list[str]:
        """A stage keeps its name in its first pipeline, unless an earlier stage has that name."""
        first_names = {i: name for names in reversed(self._own_names) for i, name in names.items()}
        names: list[str] = []
        for index, stage in enumerate(self.stages):
            name = stem = first_names.get(index, stage.default_name)
            suffix = 2
            while name in names or (
                name != first_names.get(index) and name in first_names.values()
            ):
                name, suffix = f"{stem}_{suffix}", suffix + 1
            names.append(name)
        return names

    def _build_spec(self, index: int, pickle_stage: Callable[[str, object], bytes]) -> StageSpec:
        stage, name, tree = self.stages[index], self.names[index], self.tree
        pipelines = [self._pipelines[i] for i in iterate_tables(tree.get_table_mask(index))]
        is_expanded = tree.is_expanded(index)
        has_split = stage.factory is not None and stage.factory.split is not None
        can_split = has_split or isinstance(stage.fn, _STREAM_DECODERS)
        patterns = dict.fromkeys(pattern for item in pipelines for pattern in item.volatile_files)
        shared_patterns = [p for p in patterns if all(p in i.volatile_files for i in pipelines)]
        root_uri = stage.fn.root_uri if isinstance(stage.fn, FileStorer) else ""
        return replace(
            tree.stages[index],
            name=name,
            is_implicit=self._has_implicit_stage and not index,
            factory=pickle_stage(name, stage.factory) if stage.factory else b"",
            python_version=PYTHON_VERSION,
            resources=dict(stage.resources),
            batch_size=stage.batch_size,
            ragged_columns=stage.ragged_columns,
            timeout_s=stage.timeout_s,
            is_ordered=stage.is_stateful and is_expanded,
            is_retried=stage.method_name in _RETRIED_KINDS
            and (not stage.is_stateful if is_expanded else has_split),
            is_grouped=stage.is_grouped,
            observes_files=stage.factory is not None and not stage.is_built_in,
            volatile_files=tuple(shared_patterns),
            partly_volatile_files=tuple(p for p in patterns if p not in shared_patterns),
            is_async=stage.is_async,
            reads_files=self._may_emit_file(index) and stage.kind == "fetch",
            download_table_mask=self._find_download_tables(index),
            is_splittable=can_split and not is_expanded,
            is_deterministic=type(stage.fn) in _STREAM_DECODERS,
            # A subclass may keep its frames.
            fresh_column="frame" if type(stage.fn) is VideoDecoder else None,
            feeds_writer=pipelines[0].table_uri is not None
            and tree.list_children(index) == [tree.write_index],
            max_concurrency=stage.max_concurrency,
            output_directory=(directory := root_uri if root_uri.startswith("/") else ""),
            client_file_system=directory and identify_root_file_system(),
        )

    def _may_emit_file(self, index: int) -> bool:
        """Return whether a stage passes on what `fetch` has left for a decoder to read."""
        if index != SOURCE_INDEX and isinstance(self.stages[index].fn, _FILE_INSPECTORS):
            return self._may_emit_file(self.tree.get_parent(index))
        is_fetch = index != SOURCE_INDEX and self.stages[index].kind == "fetch"
        return is_fetch and any(map(self._reads_files, self.tree.list_children(index)))

    def _reads_files(self, index: int) -> bool:
        if isinstance(function := self.stages[index].fn, _FILE_INSPECTORS):
            return any(map(self._reads_files, self.tree.list_children(index)))
        return function is remove_data or isinstance(function, _STREAM_DECODERS)

    def _find_download_tables(self, index: int) -> int:
        """Return the `StageSpec.download_table_mask` of a stage."""
        edges = (edge for edge in self._iterate_file_edges() if edge.stage_index == index)
        return 0 if self._reads_files(index) else sum(edge.table_mask for edge in edges)

    def _iterate_file_edges(self) -> Iterator[Edge]:
        for index in filter(self._may_emit_file, range(len(self.stages))):
            yield from self.tree.get_edges(index)


def _add_seeds(spec: StageSpec, stage: Stage) -> StageSpec:
    if not isinstance(stage.fn, type) or stage.fn.__module__.startswith("headrace."):
        return spec
    return replace(spec, torch_state=read_torch_state(), seeded_modules=list_seeded_modules())
