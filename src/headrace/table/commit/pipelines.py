"""The identity of the pipeline that writes a table, and the effect of a change to it."""

import glob
import os
import re
from collections import defaultdict
from typing import Self

from msgspec import Struct
from msgspec.structs import replace

from headrace.errors import TableError
from headrace.protocol.fingerprint_components import (
    ORDER_PREFIX,
    STATE_PREFIX,
    get_variable_name,
    list_changed_components,
)
from headrace.protocol.messages.job import JobSpec, OnChange
from headrace.protocol.messages.observation import (
    RETRACTED_VALUE,
    FileDigest,
    Observation,
    ObservationKey,
)

_MAX_REPORTED_DIFFERENCE_COUNT = 10
_VERSION_PREFIX = "version was "
_ROW_COUNT_PATTERN = re.compile(r" has \d+ rows, not \d+$")
_COLUMN_PATTERN = re.compile(r"column '([^'.]+)")
_ORDER_REMEDY = (
    " If the order of a dict varies between runs, as after group_by, build it with "
    'dict(sorted(...)) and pass "replay" once.'
)


class PipelineFingerprint(Struct, frozen=True):
    """The stage names, the user's `version=`, and each stage's `StageSpec.fingerprint`."""

    stages: list[str]
    version: str
    # Format version 1 stored no digests. They then match those of any pipeline.
    digests: list[dict[str, str]] | None = None
    # Earlier revisions whose outcomes `on_change="keep"` has made current for this pipeline.
    kept_revisions: list[int] = []
    # For such an earlier revision: it had the fingerprint of the pipeline that has kept it.
    equals_keeper: bool = False
    # The files and libraries that the stages have read. Format version 3 stored none.
    files: list[Observation] = []
    # Each stage's `StageSpec.legacy_digests`. Only the fingerprint of a job has them.
    legacy_digests: list[dict[str, str]] = []

    @classmethod
    def from_job(cls, spec: JobSpec) -> Self:
        """`spec` has one table."""
        names = [stage.name for stage in spec.stages]
        digests = [stage.fingerprint for stage in spec.stages]
        legacy_digests = [stage.legacy_digests for stage in spec.stages]
        return cls(names, spec.tables[0].version, digests, legacy_digests=legacy_digests)

    @property
    def has_state_digests(self) -> bool:
        """False for the fingerprint of an earlier release, or of only built-in stages."""
        return any(
            component.startswith(STATE_PREFIX)
            for components in self.digests or ()
            for component in components
        )

    def remove_legacy_digests(self) -> Self:
        return replace(self, legacy_digests=[])


def list_differences(old: PipelineFingerprint, new: PipelineFingerprint) -> list[str]:
    """Describe each difference that can change an outcome."""
    differences = []
    if old.version != new.version:
        differences.append(f"{_VERSION_PREFIX}{old.version!r} and is {new.version!r}")
    if old.stages != new.stages:
        differences.append(f"the stages were {old.stages} and are {new.stages}")
    # The digests of a job that was submitted under format version 1 are empty.
    elif old.digests and new.digests and any(old.digests) and any(new.digests):
        for index, name in enumerate(new.stages):
            old_components, new_components = old.digests[index], dict(new.digests[index])
            for component, digest in (
                new.legacy_digests[index].items() if new.legacy_digests else ()
            ):
                new_components[component] += f" {digest}"
            differences += [
                f"stage {name!r} differs in {component}"
                for component in list_changed_components(old_components, new_components)
            ]
    return differences


def build_refusal(differences: list[str]) -> TableError:
    """Return the error for a job whose fingerprint has `differences`."""
    may_replay = not differences[0].startswith(_VERSION_PREFIX)
    replay_remedy = 'Pass on_change="replay" (--on-change replay) if the change is harmless. '
    return TableError(
        f"{_describe_differences(differences)}. {replay_remedy if may_replay else ''}Pass "
        'on_change="reprocess" (--on-change reprocess) to replace that output, or use another '
        f"table URI.{_describe_remedies(differences)}"
    )


def build_replay_refusal(differences: list[str]) -> TableError:
    """Return the error for a job whose replay has found `differences`."""
    matches = filter(None, map(_COLUMN_PATTERN.match, differences))
    columns = list(dict.fromkeys(match[1] for match in matches))[:_MAX_REPORTED_DIFFERENCE_COUNT]
    if any(map(_ROW_COUNT_PATTERN.search, differences)):  # No column's name excuses that.
        columns = []
    column_remedy = (
        " If such a column may differ between runs, as a date or the bytes of a threaded encoder "
        f"do, pass write_delta(volatile_columns={columns})."
    )
    return TableError(
        f'{_describe_differences(differences)}. Pass on_change="reprocess" (--on-change reprocess) '
        'to replace that output, "keep" to add to it regardless, as after an UPDATE of its values, '
        f"or use another table URI.{column_remedy if columns else ''}"
    )


def _describe_differences(differences: list[str]) -> str:
    text = "; ".join(differences[:_MAX_REPORTED_DIFFERENCE_COUNT])
    return f"the table holds the output of another pipeline: {text}"


def describe_volatile_remedy(path: str) -> str:
    pattern = (
        glob.escape(path) if path.startswith("/") else f"/**/{glob.escape(os.path.basename(path))}"
    )
    return (
        f"pass write_delta(volatile_files={[pattern]}), or its directory, or a glob such as "
        "'/**/labels-*.csv', which also covers other dates and checkouts"
    )


def build_file_refusal(difference: str, path: str) -> TableError:
    """`path` is empty if `difference` is about code."""
    remedy = 'Pass on_change="replay" (--on-change replay) if the change is harmless, or else'
    if path:
        volatile_remedy = describe_volatile_remedy(path)
        remedy = f"If the file is data that changes between jobs, {volatile_remedy}. Otherwise pass"
    return TableError(
        f"the table holds the output of another pipeline: {difference}. {remedy} "
        'on_change="reprocess" (--on-change reprocess) to replace that output, "keep" if the '
        "change does not affect it, or use another table URI."
    )


def _describe_remedies(differences: list[str]) -> str:
    """Return the remedies for those of `differences` that name a variable."""
    components = [difference.partition("' differs in ")[2] for difference in differences]
    names = list(dict.fromkeys(filter(None, map(get_variable_name, components))))
    value_remedy = (
        " If such a value may differ between jobs, as a run's id or a cache does, pass "
        f"write_delta(volatile_values={names[:_MAX_REPORTED_DIFFERENCE_COUNT]})."
    )
    has_order = any(component.startswith(ORDER_PREFIX) for component in components)
    return (value_remedy if names else "") + (_ORDER_REMEDY if has_order else "")


def select_revision(
    pipelines: list[PipelineFingerprint],
    revision: int,
    pipeline: PipelineFingerprint,
    on_change: OnChange,
) -> tuple[list[PipelineFingerprint], int]:
    """Return a table's `pipelines` and `revision` for a job that runs `pipeline`.

    A return to an earlier pipeline reuses its revision. "keep" always starts a revision, so that
    later jobs are compared only with the rows that were written from then on.

    Raises:
        TableError: `pipeline` differs from the current one, and `on_change` does not allow that.
    """
    if not pipelines:
        return [pipeline.remove_legacy_digests()], 0
    equal_revisions = [
        index
        for index, item in enumerate(pipelines)
        if item.digests is not None
        and not list_differences(item, pipeline)
        # If a later revision matches it too, their difference is in a component that it lacks.
        and all(list_differences(item, later) for later in pipelines[index + 1 :])
    ]
    if on_change == "keep":
        kept_revisions = sorted({revision, *equal_revisions[-1:]})
        equal_indexes = {i for i in kept_revisions if not list_differences(pipelines[i], pipeline)}
        pipeline = update_fingerprint(pipelines[revision], pipeline)
        # Their outcomes now belong to `pipeline`, so no job can return to them.
        pipelines = [
            replace(item, stages=[], digests=None, equals_keeper=index in equal_indexes)
            if index in kept_revisions
            else item
            for index, item in enumerate(pipelines)
        ]
        return [*pipelines, replace(pipeline, kept_revisions=kept_revisions)], len(pipelines)
    if on_change == "reprocess":
        pipelines = [_release_changed_revisions(item, pipelines) for item in pipelines]
    if not (differences := list_differences(pipelines[revision], pipeline)):
        return pipelines, revision
    if on_change == "replay" and pipelines[revision].version == pipeline.version:
        return pipelines, revision  # `update_fingerprint` follows if the replay is equal.
    if on_change != "reprocess":
        raise build_refusal(differences)
    if equal_revisions:
        return pipelines, equal_revisions[-1]
    return [*pipelines, pipeline.remove_legacy_digests()], len(pipelines)


def _release_changed_revisions(
    keeper: PipelineFingerprint, pipelines: list[PipelineFingerprint]
) -> PipelineFingerprint:
    """Return `keeper` without the kept revisions that had another fingerprint, file or code."""
    files = {item.key: item for item in keeper.files}

    def has_changed(old: Observation) -> bool:
        new = files.get(old.key, old)
        return old.is_binding_for(new) and not old.agrees_with(new)

    kept_revisions = [
        index
        for index in keeper.kept_revisions
        if pipelines[index].equals_keeper and not any(map(has_changed, pipelines[index].files))
    ]
    return replace(keeper, kept_revisions=kept_revisions)


def update_fingerprint(old: PipelineFingerprint, new: PipelineFingerprint) -> PipelineFingerprint:
    """Return `new` with the `kept_revisions` and the `files` of `old`."""
    files = _move_files(old, new.stages)
    return replace(new.remove_legacy_digests(), kept_revisions=old.kept_revisions, files=files)


def relax_for_replay(observations: list[Observation]) -> list[Observation]:
    """Return the record that binds an edited pipeline, which a replay must accept.

    Its code may differ, and its constructors may read what its calls have read.
    """
    call_files = defaultdict[int, tuple[FileDigest, ...]](tuple)
    for item in observations:
        if item.kind == "file":
            call_files[item.stage_index] += (FileDigest("", item.value, "optional"),)
    return [
        replace(item, files=item.files + call_files[item.stage_index])
        if item.kind == "construction"
        else item
        for item in observations
        if item.kind != "code"
    ]


def record_files(
    pipeline: PipelineFingerprint, observations: list[Observation]
) -> PipelineFingerprint:
    """Return `pipeline` with `observations` in place of those with the same keys."""
    files = {item.key: item for item in pipeline.files}
    for item in observations:
        # The path of a call's file may name an input, and must not outlive that input's deletion.
        name = "" if item.kind == "file" else item.name
        digests = tuple(file for file in item.files if file.role != "exempt")
        files[item.key] = replace(item, name=name, files=digests)
        if item.value == RETRACTED_VALUE or item.is_missing_once:
            del files[item.key]
    return replace(pipeline, files=[files[key] for key in sorted(files)])


def _move_files(old: PipelineFingerprint, stages: list[str]) -> list[Observation]:
    """Return the files of `old` with the indexes of `stages`, which may have other names."""
    removed_names = [name for name in old.stages if name not in stages]
    added_names = [name for name in stages if name not in old.stages]
    files: dict[ObservationKey, Observation] = {}
    for item in old.files:
        if (name := old.stages[item.stage_index]) in stages:
            names = [name]
        elif len(removed_names) == len(added_names):
            names = [added_names[removed_names.index(name)]]
        else:  # Any new stage may be its successor, so each may read its files, but no others.
            names = added_names
            item = replace(item, files=tuple(replace(f, role="optional") for f in item.files))
        for moved in (replace(item, stage_index=stages.index(name)) for name in names):
            earlier_files = files[moved.key].files if moved.key in files else ()
            files[moved.key] = replace(moved, files=earlier_files + moved.files)
    return [files[key] for key in sorted(files)]
