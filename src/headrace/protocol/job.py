"""The definition of a job. User code appears only as opaque bytes."""

from typing import Literal

from msgspec import Struct

StageKind = Literal["fetch", "map", "flat_map", "filter", "map_batches", "write"]

DEFAULT_TIMEOUT_S = 600.0


class StageSpec(Struct, frozen=True, kw_only=True):
    """One stage of a linear pipeline."""

    name: str
    kind: StageKind
    # A pickled callable without parameters. Each executor calls it once to get the stage function.
    factory: bytes = b""
    resources: dict[str, int] = {}
    batch_size: int | None = None
    timeout_s: float = DEFAULT_TIMEOUT_S


class ManifestSource(Struct, frozen=True, tag=True):
    """Manifest files. Each of `uris` is an absolute file, directory or glob."""

    uris: list[str]
    id_column: str | None = None
    uri_column: str = "uri"


class FileSource(Struct, frozen=True, tag=True):
    """Every object that an absolute prefix or glob matches."""

    pattern: str


class WebDatasetSource(Struct, frozen=True, tag=True):
    """Every sample in the tar shards that the absolute `patterns` match."""

    patterns: list[str]


class ItemSource(Struct, frozen=True, tag=True):
    """Rows that the client has pickled."""

    input_ids: list[str]
    uris: list[str]
    rows: list[bytes]


SourceSpec = ManifestSource | FileSource | WebDatasetSource | ItemSource


class JobSpec(Struct, frozen=True, kw_only=True):
    """Everything that a cluster needs to run a pipeline. The last stage is the write stage."""

    source: SourceSpec
    stages: list[StageSpec]
    table_uri: str
    version: str = ""
    # None stops the job only when nearly every input fails.
    max_error_rate: float | None = None
    # Process at most this many of the inputs that have no outcome yet.
    limit: int | None = None
    # Also process the inputs that have an error entry.
    retry_errors: bool = False
    # A zip archive of the user's local modules, which executors add to `sys.path`.
    module_archive: bytes = b""


class InputRecord(Struct, array_like=True, gc=False):
    """One input. `row` is the pickled dict, with "input_id", that the first stage receives."""

    position: int
    input_id: str
    uri: str
    row: bytes


class WorkerSpec(Struct, frozen=True, kw_only=True):
    """What a worker offers. `worker_id` is different after every restart."""

    worker_id: str
    address: str
    memory_bytes: int
    cpu_count: int
    resources: dict[str, int] = {}
    stage_names: list[str] | None = None

    def can_run(self, stage: StageSpec) -> bool:
        """Return whether `--stages` allows `stage` and the resources suffice for one executor."""
        return (self.stage_names is None or stage.name in self.stage_names) and all(
            self.resources.get(name, 0) >= amount for name, amount in stage.resources.items()
        )
