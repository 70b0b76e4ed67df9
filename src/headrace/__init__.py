"""Headrace: a streaming batch engine for media collections."""

import importlib
from typing import TYPE_CHECKING

# They record forks, and the initial state of `random`.
from headrace import delta_runtime, random_state  # noqa: F401
from headrace.errors import (
    AuthenticationError,
    ConfigurationError,
    CoordinatorUnreachableError,
    HeadraceError,
    JobFailedError,
    ManifestError,
)
from headrace.pipeline.analysis.imported_objects import start_recording_imports

start_recording_imports()

__all__ = [
    "AuthenticationError",
    "Client",
    "ClusterStatus",
    "CombinedPipeline",
    "ConfigurationError",
    "CoordinatorUnreachableError",
    "HeadraceError",
    "Job",
    "JobFailedError",
    "JobStatus",
    "LocalCluster",
    "ManifestError",
    "Pipeline",
    "combine",
    "delete_inputs",
    "export_table",
    "from_items",
    "read_delta",
    "read_files",
    "read_manifest",
    "read_outputs",
    "read_results",
    "read_webdataset",
]

# Every supervisor and executor imports this package, so the user-facing API loads on first use.
_LAZY_MODULES = {
    "Client": "client.client",
    "ClusterStatus": "protocol.messages.status",
    "CombinedPipeline": "pipeline.combination",
    "Job": "client.job",
    "JobStatus": "protocol.messages.status",
    "LocalCluster": "client.local",
    "Pipeline": "pipeline.builder",
    "combine": "pipeline.combination",
    "delete_inputs": "table.commit.deletion",
    "export_table": "export.api",
    "from_items": "pipeline.readers",
    "read_delta": "pipeline.readers",
    "read_files": "pipeline.readers",
    "read_manifest": "pipeline.readers",
    "read_outputs": "table.reading.lookup",
    "read_results": "pipeline.readers",
    "read_webdataset": "pipeline.readers",
}

if TYPE_CHECKING:
    from headrace.client.client import Client
    from headrace.client.job import Job
    from headrace.client.local import LocalCluster
    from headrace.export.api import export_table
    from headrace.pipeline.builder import Pipeline
    from headrace.pipeline.combination import CombinedPipeline, combine
    from headrace.pipeline.readers import (
        from_items,
        read_delta,
        read_files,
        read_manifest,
        read_results,
        read_webdataset,
    )
    from headrace.protocol.messages.status import ClusterStatus, JobStatus
    from headrace.table.commit.deletion import delete_inputs
    from headrace.table.reading.lookup import read_outputs

    __version__: str
else:

    def __getattr__(name: str) -> object:
        if name == "__version__":
            return importlib.import_module(f"{__name__}.protocol.release").VERSION
        if name not in _LAZY_MODULES:
            raise AttributeError(f"module {__name__!r} has no attribute {name!r}")
        return getattr(importlib.import_module(f"{__name__}.{_LAZY_MODULES[name]}"), name)


def __dir__() -> list[str]:
    return __all__
