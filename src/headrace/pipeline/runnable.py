"""What a pipeline and a combination of pipelines have in common: each can run as one job."""

from abc import ABC, abstractmethod
from collections.abc import Callable, Mapping
from numbers import Integral, Real
from typing import TYPE_CHECKING, Any

from headrace.errors import ConfigurationError
from headrace.pipeline.merging import MergedPipelines
from headrace.pipeline.packaging import CodePackager
from headrace.pipeline.requirements import RequirementsOption, read_requirements
from headrace.pipeline.stage import validate_on_change, validate_optional_count
from headrace.protocol.messages.job import JobSpec, OnChange
from headrace.protocol.messages.source import SourceSpec
from headrace.protocol.messages.status import JobStatus

if TYPE_CHECKING:
    from headrace.pipeline.builder import Pipeline


class RunnablePipeline(ABC):
    source: SourceSpec

    @property
    @abstractmethod
    def pipelines(self) -> tuple["Pipeline", ...]:
        """The pipeline of each table."""

    def build_job_spec(
        self,
        *,
        limit: int | None = None,
        retry_errors: bool = False,
        priority: int = 0,
        on_change: OnChange | None = None,
        include_modules: bool = True,
        requirements: RequirementsOption = None,
        watch_s: float | None = None,
    ) -> JobSpec:
        """Pickle the stages and, with `include_modules`, archive the local modules they import.

        Args:
            limit, retry_errors, priority, requirements, watch_s: As for `Client.submit`.
            on_change: Overrides the option of each `write_delta`.
        """
        if any(pipeline.table_uri is None for pipeline in self.pipelines):
            raise ConfigurationError("the pipeline has no output: end it with .write_delta(uri)")
        if isinstance(priority, bool) or not isinstance(priority, Integral):
            raise ConfigurationError(f"priority must be an integer, not {priority!r}")
        if isinstance(watch_s, bool) or not isinstance(watch_s, Real | None):
            raise ConfigurationError(f"watch_s must be a number of seconds, not {watch_s!r}")
        merged = MergedPipelines(self.source, self.pipelines)
        merged.pin_snapshot()
        packager = CodePackager(set().union(*(item.item_classes for item in self.pipelines)))
        stages, tables = merged.package_stages(
            packager, on_change and validate_on_change(on_change)
        )
        spec = JobSpec(
            source=merged.source,
            stages=stages if include_modules else packager.pin_sources(stages),
            tables=tables,
            priority=int(priority),
            limit=validate_optional_count("limit", limit),
            retry_errors=bool(retry_errors),
            module_archive=packager.build_archive() if include_modules else b"",
            requirements=read_requirements(requirements),
            watch_s=None if watch_s is None else float(watch_s),
        )
        if message := spec.find_watch_error():
            raise ConfigurationError(message)
        return spec

    def run(
        self,
        *,
        workers: int = 1,
        memory: str | int | None = None,
        cpus: int | None = None,
        resources: Mapping[str, int] | None = None,
        limit: int | None = None,
        retry_errors: bool = False,
        requirements: RequirementsOption = None,
        watch_s: float | None = None,
        on_status: Callable[[JobStatus], None] | None = None,
        **cluster_options: Any,
    ) -> JobStatus:
        """Run the pipeline on a local cluster that this call starts and stops.

        Inputs that already have an outcome in the table are skipped, so a second run resumes.

        Args:
            workers, memory, cpus, cluster_options: As for `LocalCluster`.
            resources: What each worker offers. Each resource that is not named here defaults to
                the amount that one executor of every stage needs.
            limit, retry_errors, requirements: As for `Client.submit`.
            watch_s: As for `Client.submit`. The call then ends only with an exception, such as
                `KeyboardInterrupt`.
            on_status: As for `Job.wait`.

        Raises:
            JobFailedError: The job stopped before every input had an outcome.
        """
        # The only import from a higher layer: this method is shorthand for using the client.
        from headrace.client.local import LocalCluster, compute_required_resources

        # Local workers import the user's modules in place, next to their data files.
        spec = self.build_job_spec(
            limit=limit,
            retry_errors=retry_errors,
            include_modules=False,
            requirements=requirements,
            watch_s=watch_s,
        )
        with LocalCluster(
            workers,
            memory=memory,
            cpus=cpus,
            resources=compute_required_resources(spec.stages, resources),
            **cluster_options,
        ) as cluster:
            return cluster.client.submit_spec(spec).wait(on_status=on_status)
