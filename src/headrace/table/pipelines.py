"""The identity of the pipeline that writes a table, and the effect of a change to it."""

from typing import Self

from msgspec import Struct

from headrace.errors import TableError
from headrace.protocol.job import JobSpec, OnChange

_MAX_REPORTED_DIFFERENCE_COUNT = 10


class PipelineFingerprint(Struct, frozen=True):
    """The stage names, the user's `version=`, and each stage's `StageSpec.fingerprint`."""

    stages: list[str]
    version: str
    # Format version 1 stored no digests. They then match those of any pipeline.
    digests: list[dict[str, str]] | None = None

    @classmethod
    def from_job(cls, spec: JobSpec) -> Self:
        names = [stage.name for stage in spec.stages]
        return cls(names, spec.version, [stage.fingerprint for stage in spec.stages])


def list_differences(old: PipelineFingerprint, new: PipelineFingerprint) -> list[str]:
    """Describe each difference that can change an outcome."""
    differences = []
    if old.version != new.version:
        differences.append(f"version was {old.version!r} and is {new.version!r}")
    if old.stages != new.stages:
        differences.append(f"the stages were {old.stages} and are {new.stages}")
    elif old.digests is not None and new.digests is not None:
        for name, old_parts, new_parts in zip(new.stages, old.digests, new.digests, strict=True):
            parts = sorted({part for part, _ in old_parts.items() ^ new_parts.items()})
            differences += [f"stage {name!r} differs in {part}" for part in parts]
    return differences


def select_revision(
    pipelines: list[PipelineFingerprint],
    revision: int,
    pipeline: PipelineFingerprint,
    on_change: OnChange,
) -> tuple[list[PipelineFingerprint], int]:
    """Return a table's `pipelines` and `revision` for a job that runs `pipeline`.

    Outcomes of another revision are stale. A return to an earlier pipeline reuses its revision.

    Raises:
        TableError: `pipeline` differs from the current one, and `on_change` is "error".
    """
    differences = list_differences(pipelines[revision], pipeline) if pipelines else []
    if differences and on_change == "error":
        raise TableError(
            "the table holds the output of another pipeline: "
            f"{'; '.join(differences[:_MAX_REPORTED_DIFFERENCE_COUNT])}. Pass "
            'on_change="reprocess" (--on-change reprocess) to replace that output, "keep" if the '
            "change does not affect it, or use another table URI."
        )
    if differences and on_change == "reprocess":
        revision = pipelines.index(pipeline) if pipeline in pipelines else len(pipelines)
    return [*pipelines[:revision], pipeline, *pipelines[revision + 1 :]], revision
